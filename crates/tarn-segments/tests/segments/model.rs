//! Random histories, against a map.

use crate::support::{self, SMALL, Subject, folder_in};
use tarn_segments::{Budget, Merge, Store};

/// `MODEL_SEEDS` sets how many histories there are.
#[test]
fn every_view_has_the_rows_of_its_moment_whatever_happens_later() {
    let seeds = std::env::var("MODEL_SEEDS").map_or(24, |count| count.parse().unwrap());
    (0..seeds).for_each(|seed| history(seed, Budget { file_bytes_min: 512 << (seed % 7), ..SMALL }, 200));
}

#[test]
fn direct_reads_give_the_same_through_a_ring_and_through_threads() {
    [2, 11].into_iter().for_each(|seed| history(seed, Budget { page_cache_bytes: 0, ..SMALL }, 40));
}

fn history(seed: u64, budget: Budget, steps: usize) {
    println!("seed {seed}");
    let budget = Budget { memory_bytes: if seed % 5 == 4 { 2000 } else { budget.memory_bytes }, ..budget };
    let (keys, body_bytes_max) = ([5, 100, 1200][seed as usize % 3], [12, 300, 6000][seed as usize / 3 % 3]);
    let (mut subject, mut merge, mut past) = (Subject::new(seed, budget), None::<Merge>, Vec::new());
    for _ in 0..steps {
        if seed % 2 == 1 {
            subject.folder.read_by_threads();
        }
        match subject.rng.u8(..100) {
            0..45 => {
                let count = subject.rng.usize(..=keys as usize) >> subject.rng.u8(..8);
                subject.change(count, keys, body_bytes_max);
            }
            45..48 => (0..30).for_each(|_| subject.change(2, keys, body_bytes_max)),
            48..80 => {
                merge = merge.or_else(|| subject.store.next_merge());
                let step_bytes = 1 << subject.rng.u8(10..24);
                merge.take_if(|merge| !merge.step(step_bytes).unwrap()).into_iter().for_each(|it| it.commit().unwrap());
            }
            80..83 => {
                merge = None;
                subject.settle();
            }
            83..85 => {
                let modulus = subject.rng.u8(2..9);
                subject.keep(modulus);
            }
            85..87 => {
                if let Some((view, rows)) = past.pop() {
                    subject.store.switch(view).unwrap();
                    subject.rows = rows;
                }
            }
            87 => subject.store.unload(),
            88..93 => subject.store.load().unwrap(),
            93..95 => {
                merge = None;
                past.drain(..).for_each(|(view, rows)| support::check(&view, &rows, keys));
                restart(&mut subject, budget);
            }
            _ => {
                subject.check(keys);
                past.push((subject.store.view(), subject.rows.clone()));
            }
        }
    }
    drop(merge);
    subject.check(keys);
    subject.store.fold_all().unwrap();
    subject.check(keys);
    past.into_iter().for_each(|(view, rows)| support::check(&view, &rows, keys));
    subject.folder.remove_released().unwrap();
    assert_eq!(subject.files_on_disk(), subject.store.view().stats().files);
}

/// Goes on as a new process would, from the encoded list.
fn restart(subject: &mut Subject, budget: Budget) {
    let list = postcard::to_stdvec(&subject.store.view().list()).unwrap();
    subject.folder = folder_in(&subject.dir);
    subject.store = Store::new(&subject.folder);
    subject.store.set_budget(budget);
    subject.store.switch(subject.folder.view(&postcard::from_bytes(&list).unwrap()).unwrap()).unwrap();
    subject.store.load().unwrap();
    subject.folder.remove_unused().unwrap();
}

/// XXH3 multiplies the two halves of each 16 bytes, after mixing in its published secret. So if the first half equals the
/// secret, the second has no effect on the hash.
#[test]
fn keys_with_the_same_hash_stay_apart() {
    let secret = [0xb8, 0xfe, 0x6c, 0x39, 0x23, 0xa4, 0x4b, 0xbe];
    let keys = Vec::from_iter((0..60u64).map(|number| [&secret[..], &number.to_le_bytes(), &[7; 16]].concat()));
    assert!(keys.iter().all(|key| xxhash_rust::xxh3::xxh3_64(key) == xxhash_rust::xxh3::xxh3_64(&keys[0])));
    let mut subject = Subject::new(0, SMALL);
    for round in 0..60 {
        let changed = Vec::from_iter((0..30).map(|_| keys[subject.rng.usize(..keys.len())].clone()));
        subject.change_keys(&changed, 900);
        if round % 7 == 6 {
            subject.settle();
        }
        assert!(support::scanned(&subject.store.view()).unwrap() == subject.rows);
        assert!(support::read_keys(&subject.store.view(), &keys).unwrap() == subject.rows);
    }
}

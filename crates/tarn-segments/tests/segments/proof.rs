//! A proof passes every view that can be read, and no other.

use crate::support::{SMALL, Subject, key};
use std::collections::HashSet;
use tarn_segments::{Error, record};

const KEYS: u32 = 200;

#[test]
fn a_proof_fails_just_when_a_new_patch_needs_a_byte_more_than_its_row_has() {
    let mut outcomes = HashSet::new();
    for seed in 0..60 {
        let mut subject = Subject::new(seed, SMALL);
        let body_bytes_max = [100, 3000, 40_000][seed as usize % 3];
        for _ in 0..subject.rng.usize(1..8) {
            subject.change(100, KEYS, body_bytes_max);
            match subject.rng.u8(..8) {
                0 => subject.store.fold_all().unwrap(),
                1 => drop(subject.settle()),
                2 => subject.keep(3),
                _ => {}
            }
        }
        let (before, memory_bytes) = (subject.store.view().unloaded(), [0, 1 << 20][seed as usize % 2]);
        before.prove(|_| false, memory_bytes, &|| ()).unwrap();
        let proved = HashSet::<_>::from_iter(before.list().files().iter().map(|file| file.name));
        for (number, excess_bytes) in (0..KEYS).step_by(13).flat_map(|number| [(number, 0), (number, 1)]) {
            let (key, mut batch) = (key(number), Vec::new());
            let row_bytes = subject.rows.get(&key).map_or(0, Vec::len);
            let end = row_bytes + excess_bytes;
            record::write_patch(&mut batch, &key, &vec![7; end + 1], Some(end..end + 1));
            subject.store.switch(before.clone()).unwrap();
            subject.store.append(&batch).unwrap();
            // A read no longer meets the patch, but a merge that leaves this run out would.
            batch.clear();
            record::write_whole(&mut batch, &key, b"later");
            subject.store.append(&batch).unwrap();
            let proof = subject.store.view().unloaded().prove(|file| proved.contains(&file), memory_bytes, &|| ());
            let fits = row_bytes > 0 && excess_bytes == 0;
            assert!(
                if fits { proof.is_ok() } else { matches!(proof, Err(Error::Invalid(_))) },
                "seed {seed}: {proof:?}"
            );
            outcomes.insert((fits, row_bytes > 2048));
        }
    }
    assert_eq!(outcomes.len(), 4);
}

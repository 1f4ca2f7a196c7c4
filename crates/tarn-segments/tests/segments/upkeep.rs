//! What merging keeps within bounds: disk, memory, files, reads and the bytes that it writes.

use crate::support::{SMALL, Source, Subject, key, member};
use std::collections::HashSet;
use std::sync::{Arc, Mutex};
use tarn_segments::{Budget, Name, Remote, RemoteRange, Reply, record};

const KEYS: u32 = 4000;

fn loaded(row_bytes: usize, budget: Budget) -> (Subject, u64) {
    let mut subject = Subject::new(0, budget);
    subject.put(0..KEYS, row_bytes);
    subject.store.fold_all().unwrap();
    let stored_bytes = subject.store.view().stats().stored_bytes;
    (subject, stored_bytes)
}

fn patch(subject: &mut Subject, count: usize) {
    let mut batch = Vec::new();
    for _ in 0..count {
        let key = key(subject.rng.u32(..KEYS));
        let body = subject.rows.get_mut(&key).unwrap();
        let start = subject.rng.usize(..body.len() - 8);
        subject.rng.fill(&mut body[start..start + 8]);
        record::write_patch(&mut batch, &key, body, Some(start..start + 8));
    }
    subject.store.append(&batch).unwrap();
}

#[test]
fn a_patch_costs_a_fraction_of_its_row_and_no_more_reads() {
    let ((mut subject, first_bytes), mut written_bytes) = (loaded(2048, SMALL), 0);
    for _ in 0..150 {
        patch(&mut subject, 400);
        written_bytes += subject.settle();
        let stats = subject.store.view().stats();
        assert!(
            stats.stored_bytes < first_bytes / 100 * 108 && stats.memory_bytes < first_bytes / 100 * 8,
            "{stats:?}"
        );
    }
    assert!((100..600).contains(&(written_bytes / (150 * 400))), "{written_bytes}");
    let bodies = subject.store.view().read(&Vec::from_iter((0..KEYS).map(key))).unwrap();
    assert_eq!(bodies.blocks_read(), KEYS as usize);
    subject.check(KEYS);
}

#[test]
fn patches_stay_within_a_small_budget() {
    let (mut subject, _) = loaded(1000, Budget { memory_bytes: 100_000, ..SMALL });
    for _ in 0..100 {
        patch(&mut subject, 100);
        subject.settle();
        assert!(subject.store.view().stats().memory_bytes < 110_000, "{:?}", subject.store.view());
    }
}

#[test]
fn a_fold_frees_its_patches_though_their_file_is_still_in_use() {
    const COUNT: u32 = 40_000;
    let (mut subject, mut batch) = (Subject::new(0, SMALL), Vec::new());
    subject.put(0..COUNT, 40);
    subject.store.fold_all().unwrap();
    let index_bytes = subject.store.view().stats().memory_bytes;
    for (key, body) in &mut subject.rows {
        subject.rng.fill(&mut body[..8]);
        record::write_patch(&mut batch, key, body, Some(0..8));
    }
    // So the patches go into one file, of many pages.
    subject.store.unload();
    subject.store.append(&batch).unwrap();
    subject.store.load().unwrap();
    let before = subject.store.view().unloaded();

    let mut least_bytes = u64::MAX;
    while let Some(fold) = subject.store.next_merge() {
        least_bytes = least_bytes.min(subject.store.view().stats().memory_bytes);
        fold.commit().unwrap();
    }
    assert!(least_bytes < index_bytes + batch.len() as u64 / 2, "{least_bytes} for {} of patches", batch.len());
    subject.check(COUNT);
    // The earlier view has to read the pages that have been freed.
    subject.store.switch(before).unwrap();
    subject.check(COUNT);
}

#[test]
fn rewritten_rows_take_bounded_disk_and_writes() {
    let ((mut subject, first_bytes), mut written_bytes) = (loaded(500, SMALL), 0);
    for _ in 0..300 {
        let numbers = Vec::from_iter((0..40).map(|_| subject.rng.u32(..KEYS)));
        subject.put(numbers, 500);
        written_bytes += subject.settle();
        let stats = subject.store.view().stats();
        assert!(stats.stored_bytes < first_bytes / 10 * 15 && stats.runs <= 40, "{stats:?}");
        assert!(stats.row_bytes.abs_diff(first_bytes) < first_bytes / 10, "{stats:?}");
    }
    assert!(written_bytes < 4 * 300 * 40 * 500, "{written_bytes}");
}

#[test]
fn a_few_hot_rows_do_not_have_the_images_rewritten() {
    let (mut subject, _) = loaded(500, SMALL);
    let images = subject.store.view().list();
    for _ in 0..60 {
        subject.put(0..KEYS / 20, 500);
        subject.settle();
    }
    assert!(subject.store.view().list().files().starts_with(&images.files()));
}

#[test]
fn one_more_row_never_has_much_of_a_load_merged() {
    for runs in [10, 19, 20, 21, 39] {
        let (mut subject, _) = loaded(500, SMALL);
        for run in 0..runs {
            subject.put((KEYS + run..2 * KEYS - 200).step_by(runs as usize), 500);
            subject.settle();
        }
        let stored_bytes = subject.store.view().stats().stored_bytes;
        for number in 0..60 {
            subject.put([number], 500);
            let written_bytes = subject.settle();
            assert!(written_bytes < stored_bytes / 9, "{written_bytes} of {stored_bytes} bytes, after {runs} runs");
        }
        subject.check(2 * KEYS);
    }
}

#[test]
fn deleting_rows_frees_their_disk() {
    let (mut subject, first_bytes) = loaded(1000, SMALL);
    for part in 0..10 {
        subject.put(part * KEYS / 10..(part + 1) * KEYS / 10, 0);
        subject.settle();
        let left_bytes = first_bytes * u64::from(9 - part) / 10;
        assert!(subject.store.view().stats().stored_bytes <= left_bytes / 2 * 3, "{:?}", subject.store.view());
    }
}

#[test]
fn a_queue_of_large_rows_among_small_ones_does_not_grow() {
    let (mut subject, first_bytes) = loaded(20, SMALL);
    for number in KEYS + 10..KEYS + 300 {
        subject.put([number], 30_000);
        subject.put([number - 10], 0);
        subject.settle();
        let stats = subject.store.view().stats();
        assert!(stats.stored_bytes < 2 * (first_bytes + 10 * 30_000) && stats.files < 120, "{stats:?}");
    }
}

/// Notes which ranges are read.
struct Watched(Source, Mutex<HashSet<(Name, u64)>>);

impl Remote for Watched {
    fn fetch(&self, ranges: Vec<RemoteRange>, is_awaited: bool, reply: Reply) {
        self.1.lock().unwrap().extend(ranges.iter().map(|it| (it.segment.info().name, it.range.start)));
        self.0.fetch(ranges, is_awaited, reply);
    }
}

#[test]
fn the_entries_of_a_small_map_or_of_a_long_list_share_blocks() {
    let (subject, copy, mut batch) = (Subject::new(0, SMALL), Subject::new(0, SMALL), Vec::new());
    let maps = Vec::from_iter((0..10_000u32).map(|number| member(number / 100, &number.to_le_bytes())));
    let list = Vec::from_iter((0..10_000u32).map(|number| member(u32::MAX, &number.to_be_bytes())));
    maps.iter().chain(&list).for_each(|key| record::write_whole(&mut batch, key, &[1; 20]));
    subject.store.append(&batch).unwrap();
    let watched = Arc::new(Watched(Source(subject.store.view()), Mutex::default()));
    copy.folder.set_remote(watched.clone());
    copy.store.switch(copy.folder.view(&subject.store.view().list()).unwrap()).unwrap();
    for keys in [&maps[500..600], &list[600..700]] {
        watched.1.lock().unwrap().clear();
        copy.store.view().read(keys).unwrap();
        assert!((2..=4).contains(&watched.1.lock().unwrap().len()));
    }
}

#[test]
fn absent_keys_seldom_cost_a_read() {
    let (mut subject, _) = loaded(20, SMALL);
    (0..24).for_each(|run| subject.put(KEYS + run * 500..KEYS + (run + 1) * 500, 20));
    let bodies = subject.store.view().read(&Vec::from_iter((100_000..110_000).map(key))).unwrap();
    assert!(bodies.blocks_read() < 600, "{}", bodies.blocks_read());
}

#[test]
fn a_store_that_is_not_loaded_takes_no_memory_and_merges_nothing() {
    let (mut subject, _) = loaded(100, SMALL);
    subject.store.unload();
    (0..60).for_each(|_| patch(&mut subject, 100));
    assert!(crate::support::scanned(&subject.store.view()).unwrap() == subject.rows);
    assert_eq!(subject.store.view().stats().memory_bytes, 0);
    assert!(subject.store.next_merge().is_none() && !subject.store.is_behind());
    subject.store.load().unwrap();
    assert!(subject.store.is_behind());
    subject.settle();
    subject.check(KEYS);
}

#[test]
fn when_a_budget_shrinks_an_append_waits_only_for_its_own_share_of_the_merges() {
    let mut subject = Subject::new(0, Budget { is_bulk_load: true, ..SMALL });
    (0..200).for_each(|run| subject.put(run * 20..(run + 1) * 20, 100));
    subject.store.set_budget(SMALL);
    while subject.store.is_behind() {
        subject.store.next_merge().unwrap().commit().unwrap();
    }
    assert!((100..200).contains(&subject.store.view().stats().runs));
    subject.settle();
    assert!(subject.store.view().stats().runs <= 40);
    subject.check(4000);
}

#[test]
fn a_bulk_load_merges_nothing_until_it_is_folded() {
    let mut subject = Subject::new(0, Budget { is_bulk_load: true, ..SMALL });
    for run in 0..100 {
        subject.put(run * 20..(run + 1) * 20, 100);
        assert!(subject.settle() == 0 && !subject.store.is_behind());
    }
    subject.store.fold_all().unwrap();
    subject.store.set_budget(SMALL);
    assert!(subject.store.next_merge().is_none());
    subject.check(2000);
}

mod known_issues {
    use super::*;

    /// wide-31. Merging is the largest part of what slows a job down once its state has outgrown memory.
    #[test]
    #[should_panic(expected = "bytes were merged")]
    fn rows_that_are_overwritten_take_no_more_merging_than_spilling() {
        let ((mut subject, _), mut spilled_bytes, mut merged_bytes) = (loaded(500, SMALL), 0, 0);
        for batch in 0..100 {
            let before_bytes = subject.store.view().stats().stored_bytes;
            subject.put((batch % 20..KEYS).step_by(20), 500);
            spilled_bytes += subject.store.view().stats().stored_bytes - before_bytes;
            merged_bytes += subject.settle();
        }
        assert!(merged_bytes <= spilled_bytes, "{merged_bytes} bytes were merged for {spilled_bytes} spilled");
    }
}

//! What a state costs in memory, on disk and in cuts.

use crate::support::*;
use futures::FutureExt;
use tarn_state::{Error, State};

fn cut_bytes(state: &mut State) -> usize {
    state.cut(true).iter().map(|chunk| chunk.len()).sum()
}

#[test]
fn a_small_state_is_small_and_leaves_the_disk_alone() {
    let worker = Worker::new(ROOMY);
    let mut state = worker.create();
    assert!(state.stats().cached_bytes < 100);
    write(&mut state, 0..3, 1).unwrap();
    assert!(worker.pool.used_bytes() < 10 << 10);
    assert!(files_under(worker.disk.path()).is_empty());
}

#[test]
fn a_cut_carries_a_row_once_and_only_the_part_that_changed() {
    let worker = Worker::new(ROOMY);
    let mut state = worker.create();
    write(&mut state, 0..10, 1).unwrap();
    assert!(cut_bytes(&mut state) > 5000);
    (0..50).for_each(|_| poke(&mut state, 3..4));
    assert!(cut_bytes(&mut state) < 40);
    write(&mut state, 4..10, 1).unwrap();
    assert_eq!(cut_bytes(&mut state), 0, "setting the same values changes nothing");
}

#[test]
fn a_snapshot_adds_only_the_words_that_changed_however_large_the_rows() {
    for memory_bytes in [ROOMY, 4 << 20] {
        let (first, second) = (Worker::new(ROOMY), Worker::new(memory_bytes));
        let mut state = first.create();
        in_steps(&mut state, 0..100, |state, _, row| state.set(row, 0, &[7; 100_000])).unwrap();
        let before = snapshot(&mut state);
        let mut opened = second.seed(&before);
        (0..3).for_each(|_| poke(&mut opened, 0..20));
        assert!(cut_bytes(&mut opened) < 3 * 20 * 24);
        assert!(snapshot(&mut opened).size_bytes() < before.size_bytes() + 10_000);
    }
}

#[test]
fn a_cut_that_is_not_wanted_is_forgotten() {
    let worker = Worker::new(CRAMPED);
    let mut state = worker.create();
    write(&mut state, 0..2000, 1).unwrap();
    assert!(state.cut(false).is_empty());
    assert!(state.cut(true).is_empty());
}

#[test]
fn a_row_that_was_cold_on_the_primary_costs_the_standby_no_read() {
    let (first, second) = (Worker::new(CRAMPED), Worker::new(CRAMPED));
    let (mut primary, mut standby) = (first.create(), second.create());
    write(&mut primary, 0..2000, 1).unwrap();
    poke(&mut primary, 0..1);
    for chunk in primary.cut(true) {
        standby.apply(&chunk).and_then(|()| relieve(&mut standby)).unwrap();
    }
    assert!(standby.stats().evictions > 0);
    assert_eq!(standby.stats().store_reads, 0);
}

#[test]
fn a_standby_that_missed_a_chunk_refuses_a_patch_to_a_row_that_it_lacks() {
    let worker = Worker::new(ROOMY);
    let (mut primary, mut standby) = (worker.create(), worker.create());
    write(&mut primary, 0..1, 1).unwrap();
    primary.cut(true);
    poke(&mut primary, 0..1);
    assert!(matches!(standby.apply(&primary.cut(true)[0]), Err(Error::Transfer(_))));
}

#[test]
fn states_that_outgrow_the_pool_stay_within_it_and_the_small_one_keeps_its_rows() {
    let budget_bytes = 4 << 20;
    let worker = Worker::new(budget_bytes);
    let (mut small, mut large) = (worker.create(), [worker.create(), worker.create()]);
    write(&mut small, 0..500, 1).unwrap();
    for start in (0..20_000).step_by(100) {
        for state in &mut large {
            write(state, start..start + 100, 1).unwrap();
            state.cut(false);
        }
        relieve(&mut small).unwrap();
        let cached_bytes: u64 = large.iter().chain([&small]).map(|state| state.stats().cached_bytes).sum();
        assert!(cached_bytes <= budget_bytes as u64, "{cached_bytes} bytes are cached");
    }
    assert_eq!(small.stats().evictions, 0);
    large.iter_mut().try_for_each(|state| verify(state, 0..20_000, 1)).unwrap();
}

#[test]
fn rows_that_come_and_go_leave_nothing_behind_on_primary_standby_or_disk() {
    for follows in [false, true] {
        let worker = Worker::new(ROOMY);
        let (mut primary, mut standby) = (worker.create(), worker.create());
        for start in (0..40_000).step_by(200) {
            write(&mut primary, start + 200..start + 400, 1).unwrap();
            in_steps(&mut primary, start..start + 200, |state, _, row| state.clear(row, 0)).unwrap();
            primary.cut(true).iter().try_for_each(|chunk| standby.apply(chunk)).unwrap();
            let snapshot = snapshot(&mut primary);
            assert!(snapshot.size_bytes() < 500_000);
            if follows {
                let mark = standby.mark();
                standby.follow(mark, snapshot);
            }
            standby.settle().unwrap();
        }
        for stats in [primary.stats(), standby.stats()] {
            assert_eq!(stats.cached_rows, 200);
            assert!(stats.cached_bytes < 1 << 20, "{stats:?}");
        }
    }
}

#[test]
fn snapshots_are_exact_although_every_row_changes_while_they_are_swept() {
    for memory_bytes in [ROOMY, 8 << 20] {
        let worker = Worker::new(memory_bytes);
        let mut state = worker.create();
        let mut pending = Vec::new();
        for version in 1..=4 {
            // Against the sweep's direction, so that most rows change before it gets to them.
            (0..20).rev().try_for_each(|part| write(&mut state, part * 1000..(part + 1) * 1000, version)).unwrap();
            pending.push((state.snapshot(), version));
        }
        for (pending, version) in pending {
            let other = Worker::new(ROOMY);
            verify(&mut other.seed(&finish(&mut state, pending).unwrap()), 0..20_000, version).unwrap();
        }
    }
}

#[test]
fn rows_and_keys_may_be_larger_than_the_whole_budget() {
    let (key, mut value) = (vec![7; 300 << 10], vec![1; 5 << 20]);
    let worker = Worker::new(CRAMPED);
    let (mut primary, mut standby) = (worker.create(), worker.create());
    for round in 0..3 {
        let mut rows = Vec::new();
        primary.resolve(&[&key, b"small"], &mut rows).unwrap();
        value.push(round);
        primary.set(rows[0], 9, &value);
        primary.set(rows[1], 9, &[round]);
        primary.cut(true).iter().try_for_each(|chunk| standby.apply(chunk)).unwrap();
        relieve(&mut primary).and_then(|()| relieve(&mut standby)).unwrap();
    }
    for mut state in [worker.seed(&snapshot(&mut primary)), primary, standby] {
        let mut rows = Vec::new();
        state.resolve(&[&key], &mut rows).unwrap();
        assert!(state.get(rows[0], 9) == Some(&value));
    }
}

#[test]
fn a_snapshot_opens_on_a_worker_with_more_memory_or_less() {
    for (from, to) in [(ROOMY, CRAMPED), (CRAMPED, ROOMY)] {
        let (first, second) = (Worker::new(from), Worker::new(to));
        let mut state = first.create();
        write(&mut state, 0..2000, 1).unwrap();
        let mut opened = second.seed(&snapshot(&mut state));
        assert!(opened.stats().cached_bytes <= to as u64);
        verify(&mut opened, 0..2000, 1).unwrap();
        assert_eq!(opened.stats().store_reads == 0, to == ROOMY);
    }
}

#[test]
fn a_snapshot_outlives_its_state_and_then_the_disk_and_the_pool_are_empty() {
    for memory_bytes in [ROOMY, CRAMPED] {
        let (worker, other) = (Worker::new(memory_bytes), Worker::new(ROOMY));
        let mut state = worker.create();
        write(&mut state, 0..2000, 1).unwrap();
        let (done, unfinished) = (snapshot(&mut state), state.snapshot());
        drop(state);
        assert!(matches!(unfinished.ready().now_or_never(), Some(Err(Error::Abandoned))));
        verify(&mut other.seed(&done), 0..2000, 1).unwrap();
        drop(done);
        eventually(|| worker.folder.remove_released().ok().filter(|()| files_under(worker.disk.path()).is_empty()));
        assert_eq!(worker.pool.used_bytes(), 0);
    }
}

#[test]
fn rows_give_way_to_what_is_kept_beside_them_but_never_altogether() {
    const BUDGET_BYTES: usize = 16 << 20;
    let worker = Worker::new(BUDGET_BYTES);
    let mut state = worker.create();
    write(&mut state, 0..15_000, 1).unwrap();
    assert!(state.stats().evictions == 0 && state.stats().cached_bytes as usize > BUDGET_BYTES / 2);

    worker.pool.leave_room_for(usize::MAX);
    let cached_bytes = eventually(|| {
        while state.maintain().unwrap() {}
        Some(state.stats().cached_bytes as usize).filter(|cached_bytes| *cached_bytes <= BUDGET_BYTES / 100 * 38)
    });
    assert!(cached_bytes > BUDGET_BYTES / 4 && !state.is_congested());
    // The files' indexes must not take the room that the rows have left.
    let files = snapshot(&mut state);
    files.view().load(u64::MAX).unwrap();
    let index_bytes = files.view().stats().memory_bytes as usize;
    assert!(index_bytes > 0 && cached_bytes + index_bytes < BUDGET_BYTES / 100 * 46, "{cached_bytes} + {index_bytes}");
    verify(&mut state, 0..15_000, 1).unwrap();
}

/// A state that spilled beside a neighbour which is gone now, and has rows `0..500` left, of which some are on disk alone.
fn spilled_and_shrunk(worker: &Worker) -> State {
    let (mut neighbour, mut state) = (worker.create(), worker.create());
    write(&mut neighbour, 0..10_000, 1).unwrap();
    write(&mut state, 0..4000, 1).unwrap();
    eventually(|| state.maintain().map(|_| (state.stats().evictions > 0).then_some(())).unwrap());
    drop(neighbour);
    in_steps(&mut state, 500..4000, |state, _, row| state.clear(row, 0)).unwrap();
    state
}

fn assert_new_keys_are_not_looked_for(state: &mut State) {
    snapshot(state);
    let before = state.stats().store_reads;
    write(state, 4000..4100, 1).unwrap();
    let reads = state.stats().store_reads - before;
    assert!(reads == 0, "{reads} new keys were looked for on disk");
}

#[test]
fn a_state_that_has_spilled_leaves_the_disk_alone_once_every_row_is_back() {
    let worker = Worker::new(4 << 20);
    let mut state = spilled_and_shrunk(&worker);
    verify(&mut state, 0..500, 1).unwrap();
    assert_new_keys_are_not_looked_for(&mut state);
}

/// Uses keys that have no rows, as new keys do, until they are no longer looked for on disk.
fn await_refill(state: &mut State) {
    eventually(|| {
        let before = state.stats().store_reads;
        in_steps(state, 1_000_000..1_000_020, |state, _, row| assert!(state.get(row, 0).is_none())).unwrap();
        state.cut(false);
        (state.stats().store_reads == before).then_some(())
    });
}

#[test]
fn a_state_that_has_spilled_leaves_the_disk_alone_once_it_fits_again() {
    let worker = Worker::new(4 << 20);
    let mut state = spilled_and_shrunk(&worker);
    await_refill(&mut state);
    assert_new_keys_are_not_looked_for(&mut state);
    verify(&mut state, 0..500, 1).unwrap();
    in_steps(&mut state, 500..4000, |state, key, row| assert!(state.get(row, 0).is_none(), "row {key}")).unwrap();
}

#[test]
fn so_does_one_that_was_opened_with_its_rows_on_disk() {
    let (first, second) = (Worker::new(CRAMPED), Worker::new(ROOMY));
    let mut state = first.create();
    write(&mut state, 0..2000, 1).unwrap();
    let mut opened = second.open_cold(&snapshot(&mut state));
    await_refill(&mut opened);
    let before = opened.stats().store_reads;
    verify(&mut opened, 0..2000, 1).unwrap();
    assert_eq!(opened.stats().store_reads, before);
}

#[test]
fn a_state_that_has_spilled_costs_what_any_other_does_once_it_fits_again() {
    let worker = Worker::new(4 << 20);
    let mut state = spilled_and_shrunk(&worker);
    await_refill(&mut state);
    state.settle().unwrap();
    assert_eq!(worker.pool.used_bytes() as u64, state.stats().cached_bytes, "its store keeps no index in memory");
    // Its files are written afresh from memory when they are stale, and never merged. Deleted rows leave no trace.
    for version in 2..8 {
        write(&mut state, 0..500, version).unwrap();
        assert!(snapshot(&mut state).size_bytes() < 4 * 500 * 550);
    }
    assert_eq!(state.stats().cached_rows, 500);
}

#[test]
fn the_hash_of_a_change_tells_each_byte_apart_and_ignores_the_other_slots() {
    let worker = Worker::new(ROOMY);
    let mut state = worker.create();
    let row = state.resolve_one(b"key").unwrap();
    for length in [1, 31, 32, 33, 100, 2048] {
        let mut hash_of = |place: usize, other_bytes: usize| {
            let mut value = vec![0; length];
            state.set(row, 0, &vec![7; other_bytes]);
            state.set(row, 1, &value);
            value.get_mut(place).into_iter().for_each(|byte| *byte = 1);
            let hash = state.set_and_hash(row, 1, &value);
            assert_eq!(state.get(row, 1), Some(&value[..]));
            hash
        };
        let hashes = Vec::from_iter((0..=length).map(|place| hash_of(place, 0)));
        assert!((0..=length).all(|place| hash_of(place, 1 + place % 70) == hashes[place]));
        assert_eq!(std::collections::BTreeSet::from_iter(hashes).len(), length + 1);
    }
}

/// A replay may take either way where the original took the other.
#[test]
fn overwriting_a_small_value_does_what_setting_it_would() {
    let worker = Worker::new(ROOMY);
    let [(mut setter, mut its_standby), (mut overwriter, mut standby)] =
        [(); 2].map(|()| (worker.create(), worker.create()));
    let mut random = fastrand::Rng::with_seed(1);
    let mut overwritten = 0;
    for turn in 0..4000 {
        let (key, slot) = (random.u8(..70), random.u8(..3));
        let mut value = vec![0; usize::from(key + slot * u8::from(random.u8(..9) == 0))];
        value.get_mut(random.usize(..80)).into_iter().for_each(|byte| *byte = 1);
        let [row, own_row] = [&mut setter, &mut overwriter].map(|state| state.resolve_one(&[key]).unwrap());
        let spot = overwriter.find(own_row, slot).map(|(_, spot)| spot);
        if turn % 7 == 0 {
            let other = vec![9; random.usize(..200)];
            setter.set(row, (slot + 1) % 3, &other);
            overwriter.set(own_row, (slot + 1) % 3, &other);
        }
        let hash = spot.and_then(|spot| overwriter.overwrite(spot, &value)).inspect(|_| overwritten += 1);
        let hash = hash.unwrap_or_else(|| overwriter.set_and_hash(own_row, slot, &value));
        assert_eq!(hash, setter.set_and_hash(row, slot, &value));
        if turn % 100 == 99 {
            setter.cut(true).iter().for_each(|chunk| its_standby.apply(chunk).unwrap());
            overwriter.cut(true).iter().for_each(|chunk| standby.apply(chunk).unwrap());
            for (key, slot) in (0..70).flat_map(|key| (0..3).map(move |slot| (key, slot))) {
                assert_eq!(standby.read(&[key], slot).unwrap(), its_standby.read(&[key], slot).unwrap());
            }
        }
    }
    assert!(overwritten > 1000, "{overwritten}");
}

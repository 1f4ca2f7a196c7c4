//! Rows that are read before they are needed.

use crate::support::*;
use bytes::Bytes;
use std::ops::Range;
use std::sync::{Arc, Mutex, mpsc};
use tarn_state::{Pool, Remote, RemoteRange, Reply, Snapshot, State};

/// Rows that have long left the cache of a [`spilled`] state.
const COLD: Range<u32> = 0..10;

fn spilled(worker: &Worker) -> State {
    let mut state = worker.create();
    write(&mut state, 0..2000, 1).unwrap();
    state
}

/// Returns once they have come.
fn read_ahead(worker: &Worker, state: &mut State, size_bytes: usize) {
    let (waker, woken) = mpsc::channel();
    worker.pool.wake_with(move || _ = waker.send(()));
    let keys: Vec<_> = COLD.map(u32::to_le_bytes).collect();
    state.read_ahead(&keys.iter().map(|key| &key[..]).collect::<Vec<_>>(), size_bytes);
    woken.recv().unwrap();
}

fn apply(standby: &mut State, chunks: Vec<Bytes>) {
    chunks.iter().try_for_each(|chunk| standby.apply(chunk).and_then(|()| relieve(standby))).unwrap();
}

#[test]
fn a_step_does_not_wait_for_rows_that_were_read_ahead() {
    let worker = Worker::new(CRAMPED);
    let mut state = spilled(&worker);
    let before = state.stats();
    read_ahead(&worker, &mut state, 100);
    assert_eq!(state.ready_bytes(1000), 100);
    verify(&mut state, COLD, 1).unwrap();
    assert_eq!(state.stats().store_reads, before.store_reads + 10);
    assert_eq!(state.stats().awaited_reads, before.awaited_reads);
}

#[test]
fn a_state_that_fits_in_memory_reads_nothing_ahead_and_holds_nothing_back() {
    let worker = Worker::new(ROOMY);
    let mut state = spilled(&worker);
    assert!(!state.can_read_ahead());
    state.read_ahead(&[b"absent"], 100);
    assert_eq!((state.ready_bytes(1000), state.stats().store_reads), (1000, 0));
}

#[test]
fn a_row_that_changes_and_is_evicted_after_it_was_read_ahead_is_read_again() {
    let worker = Worker::new(CRAMPED);
    let mut state = spilled(&worker);
    read_ahead(&worker, &mut state, 100);
    write(&mut state, 0..2000, 2).unwrap();
    verify(&mut state, COLD, 2).unwrap();
}

#[test]
fn so_is_one_that_a_standby_is_sent_whole() {
    let (worker, other) = (Worker::new(CRAMPED), Worker::new(CRAMPED));
    let (mut primary, mut standby) = (spilled(&worker), other.create());
    apply(&mut standby, primary.cut(true));
    read_ahead(&other, &mut standby, 100);
    write(&mut primary, 0..2000, 2).unwrap();
    apply(&mut standby, primary.cut(true));
    verify(&mut standby, COLD, 2).unwrap();
}

#[test]
fn so_is_one_that_a_standby_is_sent_a_patch_for() {
    let (worker, other) = (Worker::new(CRAMPED), Worker::new(CRAMPED));
    let (mut primary, mut standby) = (spilled(&worker), other.create());
    apply(&mut standby, primary.cut(true));
    read_ahead(&other, &mut standby, 100);
    poke(&mut primary, COLD);
    apply(&mut standby, primary.cut(true));
    in_steps(&mut standby, COLD, |state, _, row| assert_eq!(state.get(row, 0).unwrap()[200], 2)).unwrap();
}

#[test]
fn so_is_one_that_is_made_while_every_row_is_back_in_memory() {
    let worker = Worker::new(CRAMPED);
    let mut state = worker.create();
    write(&mut state, 100..2000, 1).unwrap();
    read_ahead(&worker, &mut state, 100);
    // In one step, so that nothing is evicted meanwhile.
    let keys = Vec::from_iter((100..2000).map(u32::to_le_bytes));
    state.resolve(&Vec::from_iter(keys.iter().map(|key| &key[..])), &mut Vec::new()).unwrap();
    assert!(!state.can_read_ahead());
    write(&mut state, 0..4000, 2).unwrap();
    verify(&mut state, 0..4000, 2).unwrap();
}

/// Serves another worker's files, and says for each read whether the pool tells of a step that waits.
struct Witness(Snapshot, Pool, mpsc::Sender<bool>);

impl Remote for Witness {
    fn fetch(&self, ranges: Vec<RemoteRange>, _: bool, reply: Reply) {
        let Witness(snapshot, pool, seen) = self;
        seen.send(pool.is_awaiting_rows()).unwrap();
        let files = snapshot.view().segments();
        let find = |info| files.iter().find(|file| file.info() == info).unwrap();
        reply(ranges.iter().map(|it| find(it.segment.info()).read(it.range.clone())).collect());
    }
}

#[test]
fn a_step_that_waits_for_the_object_store_can_be_told_from_one_that_hangs() {
    let (primary, lazy, (sender, seen)) = (Worker::new(CRAMPED), Worker::new(CRAMPED), mpsc::channel());
    let whole = snapshot(&mut spilled(&primary));
    let without_files = Snapshot::open(&lazy.folder, &whole.list()).unwrap();
    lazy.folder.set_remote(Arc::new(Witness(whole, lazy.pool.clone(), sender)));
    let mut state = State::open(&lazy.pool, &without_files).unwrap();
    assert!(!seen.try_iter().any(|is_awaited| is_awaited), "no step waits while it opens");

    verify(&mut state, COLD, 1).unwrap();
    assert_eq!(seen.try_recv(), Ok(true));
    assert!(!lazy.pool.is_awaiting_rows());
}

/// Answers nothing until the sender is dropped.
struct SlowStore(Witness, Arc<Mutex<Option<mpsc::Receiver<()>>>>);

impl Remote for SlowStore {
    fn fetch(&self, ranges: Vec<RemoteRange>, is_awaited: bool, reply: Reply) {
        self.1.lock().unwrap().iter().for_each(|gate| _ = gate.recv());
        self.0.fetch(ranges, is_awaited, reply);
    }
}

#[test]
fn input_is_held_back_for_as_long_as_its_rows_are_coming_from_the_object_store() {
    let (primary, lazy, (sender, _seen)) = (Worker::new(CRAMPED), Worker::new(CRAMPED), mpsc::channel());
    let (whole, gate, (opener, closed)) = (snapshot(&mut spilled(&primary)), Arc::default(), mpsc::channel());
    let without_files = Snapshot::open(&lazy.folder, &whole.list()).unwrap();
    lazy.folder.set_remote(Arc::new(SlowStore(Witness(whole, lazy.pool.clone(), sender), Arc::clone(&gate))));
    let mut state = State::open(&lazy.pool, &without_files).unwrap();
    *gate.lock().unwrap() = Some(closed);

    state.read_ahead(&[&COLD.start.to_le_bytes()], 100);
    std::thread::sleep(std::time::Duration::from_millis(300));
    let ready_bytes = state.ready_bytes(100);
    drop(opener);
    verify(&mut state, COLD, 1).unwrap();
    assert_eq!(ready_bytes, 0, "a step would wait for the object store");
}

#[test]
fn one_input_does_not_have_more_read_ahead_than_memory_holds() {
    let worker = Worker::new(CRAMPED);
    let mut state = spilled(&worker);
    let (before, keys) = (state.stats().store_reads, Vec::from_iter((0..1000).map(u32::to_le_bytes)));
    state.read_ahead(&Vec::from_iter(keys.iter().map(|key| &key[..])), 100);
    assert!((state.stats().store_reads - before) as usize * value(0, 1).len() < CRAMPED / 10);
    verify(&mut state, 0..1000, 1).unwrap();
}

#[test]
fn rows_that_a_step_loads_only_to_delete_them_share_their_room() {
    const ROWS: u32 = 300;
    let (worker, other, large) = (Worker::new(CRAMPED), Worker::new(CRAMPED), [7; 10_000]);
    let (mut state, mut standby) = (worker.create(), other.create());
    in_steps(&mut state, 0..ROWS, |state, _, row| state.set(row, 0, &large)).unwrap();
    apply(&mut standby, state.cut(true));
    // Some are put back, as the writes of a dead letter are.
    let kept = |key: u32| key.is_multiple_of(50).then_some(&large[..]);
    for key in 0..ROWS {
        let row = state.resolve_one(&key.to_le_bytes()).unwrap();
        state.clear(row, 0);
        kept(key).inspect(|value| state.set(row, 0, value));
    }
    assert!((state.stats().cached_bytes as usize) < ROWS as usize * large.len() / 4);
    apply(&mut standby, state.cut(true));
    let third = Worker::new(CRAMPED);
    let restored = third.seed(&snapshot(&mut state));
    for mut copy in [state, standby, restored] {
        in_steps(&mut copy, 0..ROWS, |copy, key, row| assert!(copy.get(row, 0) == kept(key), "row {key}")).unwrap();
    }
}

/// This is what `iter` does to a collection's rows.
#[test]
fn rows_that_a_step_only_walks_over_need_not_fit_in_memory() {
    let worker = Worker::new(CRAMPED);
    let mut state = spilled(&worker);
    for key in 0..2000u32 {
        assert!(state.read(&key.to_le_bytes(), 0).unwrap() == Some(&value(key, 1)), "row {key}");
    }
    assert!((state.stats().cached_bytes as usize) < 5 * CRAMPED, "every row is in memory");
}

mod known_issues {
    use super::*;

    /// store-2: a step takes its records before anything knows how large their keys' rows are.
    #[test]
    #[should_panic(expected = "every row is in memory")]
    fn the_rows_of_one_steps_keys_need_not_fit_in_memory() {
        let worker = Worker::new(CRAMPED);
        let mut state = spilled(&worker);
        for key in 0..2000u32 {
            state.resolve_one(&key.to_le_bytes()).unwrap();
        }
        assert!((state.stats().cached_bytes as usize) < 5 * CRAMPED, "every row is in memory");
    }
}

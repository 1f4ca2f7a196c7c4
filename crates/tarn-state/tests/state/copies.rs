//! Standbys that fetch their primaries' files, and a naive model of a task's life to check them and its checkpoints against.

use crate::checkpoints::{META, Place, TASK, snapshot_of, tick};
use crate::support::*;
use std::collections::BTreeMap;
use std::io::{self, Read, Write};
use std::ops::Range;
use std::os::unix::net::UnixStream;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use tarn_protocol::{TaskId, Tick};
use tarn_state::{Error, Fetch, Result, Snapshot, State, StoredFiles, Transfer};

const KEYS: u32 = 4000;
/// Half of what those keys take.
const SPILLING: usize = 1 << 20;

/// Passes what it reads through a function, which is given the offset too.
struct Tapped<Tap>(UnixStream, usize, Tap);

impl<Tap: FnMut(usize, &mut [u8]) -> io::Result<()>> Read for Tapped<Tap> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let count = self.0.read(buffer)?;
        self.1 += count;
        self.2(self.1 - count, &mut buffer[..count]).map(|()| count)
    }
}

impl<Tap> Write for Tapped<Tap> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.0.write(bytes)
    }

    fn flush(&mut self) -> io::Result<()> {
        self.0.flush()
    }
}

/// Gives how each end fared: the primary's, and the standby's with the bytes of files that it fetched.
fn fetch_through(
    snapshot: &Snapshot,
    to: &Worker,
    held: &[Snapshot],
    tap: impl FnMut(usize, &mut [u8]) -> io::Result<()>,
) -> (Result<()>, Result<(Snapshot, u64)>) {
    let ((near, mut far), transfer) = (UnixStream::pair().unwrap(), Transfer::default());
    std::thread::scope(|scope| {
        let serving = scope.spawn(move || snapshot.serve(&mut far));
        let fetched = Fetch::begin(Tapped(near, 0, tap), &to.folder).and_then(|mut fetch| {
            fetch.shorten(held)?;
            fetch.take(|_| true, &transfer).map(|()| (fetch.end(), transfer.done_bytes.load(Relaxed)))
        });
        (serving.join().unwrap(), fetched)
    })
}

fn fetch(snapshot: &Snapshot, to: &Worker) -> (Snapshot, u64) {
    fetch_through(snapshot, to, &[], |_, _| Ok(())).1.unwrap()
}

/// The length of the files that `later` has and `earlier` has not.
fn new_bytes(later: &Snapshot, earlier: &Snapshot) -> u64 {
    let known = earlier.list();
    later.list().files().iter().filter(|file| !known.files().contains(file)).map(|file| file.size_bytes).sum()
}

struct Replica {
    state: State,
    /// It keeps files on the disk, as a worker's local copy does.
    copy: Snapshot,
    worker: Worker,
}

/// Each key's version.
type Rows = BTreeMap<u32, u8>;

/// One task's primary and standby, and the rows that they should have.
struct Task {
    place: Place,
    primary: Replica,
    standby: Replica,
    rows: Rows,
    span: u32,
    complete: Vec<(Tick, Rows)>,
}

impl Task {
    /// One that has a complete checkpoint, which its standby has followed.
    async fn new(memory_bytes: usize) -> Task {
        let [primary, standby] = [memory_bytes; 2].map(Worker::new).map(|worker| {
            let copy = snapshot(&mut worker.create());
            Replica { state: worker.create(), copy, worker }
        });
        let complete = vec![(Tick::ZERO, Rows::new())];
        let mut task = Task { place: Place::folder(), primary, standby, rows: Rows::new(), span: 0, complete };
        task.change(0..KEYS, 1);
        task.checkpoint(true).await;
        task
    }

    /// The same, but its files were written while it had room. So they do not depend on how threads ran, and no merge is near.
    async fn with_tidy_files(memory_bytes: usize) -> Task {
        let mut task = Task::new(ROOMY).await;
        [task.primary, task.standby] = [memory_bytes; 2].map(Worker::new).map(|worker| {
            let copy = fetch(&task.primary.copy, &worker).0;
            Replica { state: State::open(&worker.pool, &copy).unwrap(), copy, worker }
        });
        assert_eq!(task.primary.state.stats().cached_rows == u64::from(KEYS), memory_bytes == ROOMY);
        task
    }

    /// Version 0 deletes.
    fn change(&mut self, keys: Range<u32>, version: u8) {
        match version {
            0 => in_steps(&mut self.primary.state, keys.clone(), |state, _, row| state.clear(row, 0)).unwrap(),
            _ => write(&mut self.primary.state, keys.clone(), version).unwrap(),
        }
        self.rows.extend(keys.map(|key| (key, version)));
        for chunk in self.primary.state.cut(true) {
            self.standby.state.apply(&chunk).and_then(|()| relieve(&mut self.standby.state)).unwrap();
        }
    }

    fn cut(&mut self) -> (Tick, Snapshot) {
        (self.span, self.primary.copy) = (self.span + 1, snapshot(&mut self.primary.state));
        (tick(1, self.span), self.primary.copy.clone())
    }

    fn last(&self) -> Tick {
        self.complete.last().unwrap().0
    }

    /// Completes one, which the standby `follows` or misses. Gives the bytes that were uploaded.
    async fn checkpoint(&mut self, follows: bool) -> u64 {
        let ((cut, snapshot), uploaded_bytes) = (self.cut(), Arc::new(AtomicU64::new(0)));
        let store = self.place.checkpoints.clone().with_count(uploaded_bytes.clone());
        store.upload(TASK, cut, self.last(), &snapshot, META).await.unwrap();
        self.complete.push((cut, self.rows.clone()));
        if follows {
            let Replica { state, copy, worker } = &mut self.standby;
            let mark = state.mark();
            *copy = fetch(&snapshot, worker).0;
            state.follow(mark, copy.clone());
            eventually(|| state.maintain().map(|_| (!state.is_writing()).then_some(())).unwrap());
        }
        uploaded_bytes.load(Relaxed)
    }

    fn trade(&mut self) {
        std::mem::swap(&mut self.primary, &mut self.standby);
    }

    /// Makes the standby anew on its worker. Gives the bytes that were fetched.
    fn rejoin(&mut self) -> u64 {
        let (snapshot, held) = (self.cut().1, [self.standby.copy.clone()]);
        let (copy, fetched_bytes) = fetch_through(&snapshot, &self.standby.worker, &held, |_, _| Ok(())).1.unwrap();
        (self.standby.state, self.standby.copy) = (State::open(&self.standby.worker.pool, &copy).unwrap(), copy);
        fetched_bytes
    }

    async fn restore(&self, worker: &Worker) -> Result<State> {
        let mut state = self.place.restore(self.last(), worker).await?;
        check(&mut state, &self.complete.last().unwrap().1);
        Ok(state)
    }

    async fn roll_back(&mut self) -> Result<()> {
        self.primary.state = self.restore(&self.primary.worker).await?;
        self.rows = self.complete.last().unwrap().1.clone();
        self.rejoin();
        Ok(())
    }
}

fn check(state: &mut State, rows: &Rows) {
    let expected = |key| rows.get(&key).filter(|version| **version > 0).map(|version| value(key, *version));
    in_steps(state, 0..2 * KEYS, |state, key, row| assert!(state.get(row, 0) == expected(key).as_deref(), "row {key}"))
        .unwrap();
}

const WAYS: Range<u8> = 0..4;

/// Changes a few rows, gives the task a new primary in one of the [`WAYS`], and gives the bytes of its first checkpoint.
async fn first_checkpoint_bytes(task: &mut Task, way: u8) -> u64 {
    task.change(0..20, 2);
    task.change(20..30, 0);
    match way {
        0 => {}
        1 => _ = task.rejoin(),
        2 => {
            write(&mut task.primary.state, 100..110, 9).unwrap();
            task.trade();
            task.change(105..120, 3);
            task.rejoin();
        }
        _ => task.roll_back().await.unwrap(),
    }
    task.change(KEYS..KEYS + 10, 2);
    task.trade();
    task.change(30..40, 2);
    let uploaded_bytes = task.checkpoint(true).await;
    task.place.prune(task.last()).await;
    task.restore(&Worker::new(ROOMY)).await.unwrap();
    uploaded_bytes
}

#[tokio::test]
async fn however_a_primary_came_by_its_state_its_first_checkpoint_costs_what_has_changed() {
    for (memory_bytes, way) in [ROOMY, SPILLING].into_iter().flat_map(|memory| WAYS.map(move |way| (memory, way))) {
        let mut task = Task::with_tidy_files(memory_bytes).await;
        let slight_bytes = task.primary.copy.size_bytes() / 50;
        let uploaded_bytes = first_checkpoint_bytes(&mut task, way).await;
        assert!(uploaded_bytes < slight_bytes, "{uploaded_bytes} bytes, in way {way}");
        // Nor has a rewrite only been put off.
        task.primary.state.settle().unwrap();
        assert!(task.checkpoint(true).await < slight_bytes, "in way {way}");
    }
}

#[tokio::test]
async fn a_new_primary_that_is_still_merging_uploads_only_new_files() {
    for way in WAYS {
        let mut task = Task::new(SPILLING).await;
        let stored = task.primary.copy.clone();
        let uploaded_bytes = first_checkpoint_bytes(&mut task, way).await;
        let allowed_bytes = new_bytes(&task.primary.copy, &stored) + stored.size_bytes() / 25;
        assert!(uploaded_bytes < allowed_bytes, "{uploaded_bytes} bytes, in way {way}");
    }
}

#[tokio::test]
async fn a_deposed_primary_is_sent_little_and_keeps_nothing_of_what_it_did_alone() {
    for memory_bytes in [ROOMY, SPILLING] {
        let mut task = Task::with_tidy_files(memory_bytes).await;
        write(&mut task.primary.state, KEYS - 20..KEYS + 20, 9).unwrap();
        task.cut();
        task.trade();
        task.change(0..20, 2);
        assert!(task.rejoin() < task.primary.copy.size_bytes() / 50);
        check(&mut task.standby.state, &task.rows);
    }
}

#[tokio::test]
async fn a_standby_is_sent_nothing_after_a_restart_in_place() {
    for memory_bytes in [ROOMY, SPILLING] {
        let mut task = Task::with_tidy_files(memory_bytes).await;
        task.primary.state = task.restore(&task.primary.worker).await.unwrap();
        assert_eq!(task.rejoin(), 0);
    }
}

#[tokio::test]
async fn a_task_that_an_upgrade_has_renumbered_uses_the_files_that_it_had() {
    let (task, heir, cut) = (Task::new(ROOMY).await, TaskId(3), tick(2, 1));
    let (store, worker) = (&task.place.checkpoints, Worker::new(ROOMY));
    let (snapshot, before) = (snapshot(&mut task.restore(&worker).await.unwrap()), task.place.size_bytes().await);
    store.upload(heir, cut, task.last(), &snapshot, META).await.unwrap();
    assert!(task.place.size_bytes().await < before + before / 10);
    store.prune(cut, &[heir]).await.unwrap();
    let other = Worker::new(ROOMY);
    let (snapshot, _) = store.download(heir, cut, &other.folder).await.unwrap();
    check(&mut State::open(&other.pool, &snapshot).unwrap(), &task.rows);
}

/// Anything may happen between checkpoints, uploads and prunings may be late, and the last complete checkpoint must
/// always restore.
async fn live(seed: u64) -> Result<()> {
    let mut random = fastrand::Rng::with_seed(seed);
    let (mut task, mut late) = (Task::new(if seed.is_multiple_of(2) { ROOMY } else { SPILLING }).await, Vec::new());
    for _ in 0..40 {
        let first = random.u32(..2 * KEYS - 200);
        let (keys, version) = (first..first + random.u32(..200), random.u8(..3));
        match random.u32(..12) {
            0 | 1 => task.trade(),
            2 => _ = task.rejoin(),
            3 => {
                write(&mut task.primary.state, keys.clone(), 9).unwrap();
                late.push((task.cut(), task.last()));
                task.trade();
                task.rejoin();
            }
            4 => task.roll_back().await?,
            5 => late.push((task.cut(), task.last())),
            _ => _ = task.checkpoint(random.u8(..3) > 0).await,
        }
        task.change(keys, version);
        if let Some(((cut, snapshot), base)) = late.pop_if(|_| random.bool()) {
            task.place.checkpoints.upload(TASK, cut, base, &snapshot, META).await?;
        }
        let lag = [0, 0, 1, 2][random.usize(..4)];
        task.place.prune(task.complete[task.complete.len().saturating_sub(1 + lag)].0).await;
        task.restore(&Worker::new(ROOMY)).await?;
    }
    check(&mut task.standby.state, &task.rows);
    Ok(())
}

#[tokio::test]
async fn the_last_complete_checkpoint_always_restores() {
    for seed in 0..12 {
        live(seed).await.unwrap_or_else(|error| panic!("seed {seed}: {error}"));
    }
}

#[tokio::test]
async fn a_part_that_builds_on_a_guessed_base_loses_its_files() {
    for (base, is_whole) in [(tick(1, 2), true), (tick(1, 1), false)] {
        let (task, other) = (Task::new(ROOMY).await, Worker::new(ROOMY));
        let (store, unrelated) = (&task.place.checkpoints, snapshot_of(&mut other.create(), 100, 2));
        store.upload(TASK, tick(1, 2), tick(1, 1), &unrelated, META).await.unwrap();
        store.upload(TASK, tick(1, 3), base, &task.primary.copy, META).await.unwrap();
        task.place.prune(tick(1, 2)).await;
        assert_eq!(task.place.restore(tick(1, 3), &other).await.is_ok(), is_whole);
    }
}

#[test]
fn a_large_state_that_is_waited_for_steps_at_once_and_loads_its_rows_even_with_no_slack() {
    const KEYS: u32 = 60_000;
    let (primary, heir) = (Worker::new(ROOMY), Worker::new(ROOMY));
    let mut state = primary.create();
    write(&mut state, 0..KEYS, 1).unwrap();
    let files = heir.receive(&snapshot(&mut state)).unwrap();
    heir.pool.slack().set_share(tarn_state::Chore::Rebuild, 1e-9);
    futures::executor::block_on(heir.pool.slack().admit_bytes(tarn_state::Chore::Rebuild, 1 << 30));

    let mut state = tarn_state::State::open_promptly(&heir.pool, &files).unwrap();
    assert!(state.is_warming() && state.stats().cached_rows == 0);
    write(&mut state, 0..1000, 2).unwrap();
    eventually(|| (!state.maintain().unwrap() && !state.is_warming()).then_some(()));
    assert_eq!(state.stats().cached_rows, u64::from(KEYS));
    verify(&mut state, 0..1000, 2).and_then(|()| verify(&mut state, 1000..KEYS, 1)).unwrap();
}

#[test]
fn a_stream_that_is_damaged_or_broken_off_leaves_no_wrong_file() {
    let worker = Worker::new(ROOMY);
    let snapshot = snapshot_of(&mut worker.create(), 400, 1);
    // Damage to a length would leave each end waiting for the other, until a worker's timeout.
    for place in (4..40).chain([snapshot.size_bytes() as usize / 2, snapshot.size_bytes() as usize]) {
        for is_broken_off in [false, true] {
            let other = Worker::new(ROOMY);
            let tap = |offset, bytes: &mut [u8]| match place.checked_sub(offset).and_then(|at| bytes.get_mut(at)) {
                Some(_) if is_broken_off => Err(io::ErrorKind::ConnectionReset.into()),
                byte => {
                    byte.into_iter().for_each(|byte| *byte ^= 0x80);
                    Ok(())
                }
            };
            assert!(matches!(fetch_through(&snapshot, &other, &[], tap).1, Err(Error::Transfer(_))));
            verify(&mut State::open(&other.pool, &fetch(&snapshot, &other).0).unwrap(), 0..400, 1).unwrap();
        }
    }
}

#[test]
fn a_file_that_was_damaged_on_disk_is_not_sent() {
    for damage in [flip_middle, truncate] {
        let worker = Worker::new(ROOMY);
        let snapshot = snapshot_of(&mut worker.create(), 400, 1);
        damage(snapshot.view().segments()[0].path());
        let outcomes = fetch_through(&snapshot, &Worker::new(ROOMY), &[], |_, _| Ok(()));
        assert!(matches!(outcomes, (Err(Error::Disk { .. }), Err(Error::Transfer(_)))));
    }
}

#[tokio::test]
async fn a_download_fetches_only_the_files_that_are_not_there() {
    let (mut task, worker) = (Task::new(ROOMY).await, Worker::new(ROOMY));
    let (earlier, _) = task.place.checkpoints.download(TASK, task.last(), &worker.folder).await.unwrap();
    task.change(0..100, 2);
    task.checkpoint(true).await;
    let (part, transfer) = (task.place.checkpoints.part(TASK, task.last()).await.unwrap(), Transfer::default());
    let snapshot = part.snapshot(&worker.folder, &transfer).await.unwrap();
    part.fetch(snapshot.view().missing(), &transfer).await.unwrap();
    assert_eq!(transfer.downloaded_bytes.load(Relaxed), snapshot.size_bytes() - earlier.size_bytes());
    check(&mut State::open(&worker.pool, &snapshot).unwrap(), &task.rows);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_state_reads_from_the_store_the_files_that_it_lacks_for_as_long_as_pruning_spares_their_checkpoint() {
    let (task, worker, other) = (Task::new(SPILLING).await, Worker::new(CRAMPED), Worker::new(ROOMY));
    let (store, stored) = (&task.place.checkpoints, Arc::new(StoredFiles::new(tokio::runtime::Handle::current())));
    let part = Arc::new(store.part(TASK, task.last()).await.unwrap());
    stored.add(&part);
    worker.folder.set_remote(stored);
    let lazy = part.snapshot(&worker.folder, &Transfer::default()).await.unwrap();
    let (in_store, inline): (Vec<_>, _) = lazy.view().missing().into_iter().partition(|file| part.stores(file));
    part.fetch(inline, &Transfer::default()).await.unwrap();
    let mut state = State::open(&worker.pool, &lazy).unwrap();

    // These checkpoints have none of its files.
    let unrelated = snapshot_of(&mut other.create(), 100, 2);
    for span in 2..=4 {
        store.upload(TASK, tick(1, span), tick(1, span - 1), &unrelated, META).await.unwrap();
        check(&mut state, &task.rows);
        task.place.prune(if span < 4 { part.origin().1 } else { tick(1, span) }).await;
    }
    assert!(matches!(part.fetch(in_store, &Transfer::default()).await, Err(Error::Checkpoint { .. })));
}

/// Changes twenty rows under each new primary, until that makes compaction due. `cost` gives the bytes that each sends.
async fn expect_small_cost(memory_bytes: usize, cost: impl AsyncFn(&mut Task) -> u64) {
    let mut task = Task::with_tidy_files(memory_bytes).await;
    let held_bytes = task.primary.copy.size_bytes();
    for first in (0..KEYS).step_by(20) {
        task.trade();
        task.change(first..first + 20, 2);
        task.cut();
        task.primary.state.settle().unwrap();
        let sent_bytes = cost(&mut task).await;
        if task.primary.worker.pool.compacted_bytes() > 0 {
            assert!(sent_bytes < held_bytes / 50, "twenty rows cost {sent_bytes} of {held_bytes} bytes");
            return;
        }
    }
    panic!("no compaction came due");
}

#[tokio::test]
async fn a_worker_that_returns_is_always_sent_only_what_has_changed() {
    expect_small_cost(SPILLING, async |task| task.rejoin()).await;
}

#[tokio::test]
async fn so_is_one_whose_state_fits_in_memory() {
    expect_small_cost(ROOMY, async |task| task.rejoin()).await;
}

/// The standby misses checkpoints, each of which adds, changes and deletes a row, until its primary has compacted.
async fn stay_away_through_compaction(memory_bytes: usize) -> Task {
    let mut task = Task::with_tidy_files(memory_bytes).await;
    for key in 0.. {
        [(KEYS + key, 1), (key + 1, 2), (key, 0)]
            .into_iter()
            .for_each(|(key, version)| task.change(key..key + 1, version));
        task.checkpoint(false).await;
        task.primary.state.settle().unwrap();
        if key >= 30 && task.primary.worker.pool.compacted_bytes() > 0 {
            break;
        }
    }
    task
}

#[tokio::test]
async fn so_is_one_that_has_missed_many_checkpoints_and_it_can_take_over_at_once() {
    for memory_bytes in [ROOMY, SPILLING] {
        let mut task = stay_away_through_compaction(memory_bytes).await;
        let (changed_bytes, sent_bytes) = (u64::from(task.span) * 2 * 500, task.rejoin());
        assert!(sent_bytes < changed_bytes * 3 / 2, "{changed_bytes} bytes of changes cost {sent_bytes}");
        task.trade();
        task.change(100..120, 3);
        // The former primary has the same rows in other files.
        assert!(task.rejoin() < task.primary.copy.size_bytes() / 50);
        check(&mut task.standby.state, &task.rows);
        task.checkpoint(true).await;
        task.place.prune(task.last()).await;
        task.restore(&Worker::new(ROOMY)).await.unwrap();
    }
}

#[tokio::test]
async fn one_that_returns_after_a_purge_goes_on_from_none_of_its_files() {
    for memory_bytes in [ROOMY, SPILLING] {
        let mut task = Task::with_tidy_files(memory_bytes).await;
        let old = task.standby.state.files();
        task.change(0..1, 0);
        let state = &mut task.primary.state;
        let purge = state.purge();
        eventually(|| state.maintain().map(|_| state.poll_purge(&purge).then_some(())).unwrap());
        task.rejoin();
        assert!(task.standby.state.files().iter().all(|name| !old.contains(name)));
        check(&mut task.standby.state, &task.rows);
    }
}

/// A restored control store uses ticks again, so two histories can each have a checkpoint of one task at one tick.
#[tokio::test]
async fn a_local_copy_of_another_history_is_not_taken() {
    let (mut ours, mut theirs) = (Task::new(ROOMY).await, Task::new(ROOMY).await);
    for (task, version) in [(&mut ours, 2), (&mut theirs, 3)] {
        task.change(0..100, version);
        task.checkpoint(true).await;
    }
    assert_eq!(ours.last(), theirs.last());
    ours.restore(&theirs.primary.worker).await.unwrap();
    ours.standby = theirs.standby;
    assert_eq!(ours.rejoin(), ours.primary.copy.size_bytes());
    check(&mut ours.standby.state, &ours.rows);
}

/// state-47. A checkpoint uploads whole every file that the store lacks, whatever rows are in it.
mod known_issues {
    use super::*;

    #[tokio::test]
    #[should_panic(expected = "twenty rows cost")]
    async fn a_new_primarys_first_checkpoint_always_costs_only_what_has_changed() {
        expect_small_cost(SPILLING, async |task| task.checkpoint(true).await).await;
    }

    #[tokio::test]
    #[should_panic(expected = "no change cost")]
    async fn so_does_that_of_a_standby_that_had_yet_to_fetch_the_last_checkpoint() {
        let mut task = Task::with_tidy_files(ROOMY).await;
        task.change(KEYS..2 * KEYS, 1);
        task.checkpoint(false).await;
        task.trade();
        let uploaded_bytes = task.checkpoint(false).await;
        assert!(uploaded_bytes < task.primary.copy.size_bytes() / 50, "no change cost {uploaded_bytes} bytes");
    }
}

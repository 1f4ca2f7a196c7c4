//! Checkpoints of states whose files the store lacks, and a naive model of a task's life to check them against.

use crate::checkpoints::{META, Place, TASK, tick};
use crate::support::*;
use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use tarn_protocol::{TaskId, Tick};
use tarn_state::{CheckpointId, Checkpoints, Chore, LocalCheckpoint, Materializer, Resend, Snapshot, State, Uploaded};

const KEYS: u32 = 4000;
/// Half of what those keys take.
const SPILLING: usize = 1 << 20;

/// One task's primary and standby, and the rows that they should have.
struct Task {
    place: Place,
    store: Checkpoints,
    uploaded: Arc<Uploaded>,
    memory_bytes: usize,
    /// Each state has a worker of its own, which must outlive it.
    workers: Vec<Worker>,
    primary: State,
    standby: State,
    rows: BTreeMap<u32, u8>,
    now: Tick,
    /// The complete checkpoints, and their rows.
    complete: Vec<(Tick, BTreeMap<u32, u8>)>,
}

fn snapshot_at(state: &mut State, cut: Tick) -> Snapshot {
    let pending = state.snapshot_of_cut(TASK, cut, Chore::Checkpoint);
    finish(state, pending).unwrap()
}

impl Task {
    /// With one complete checkpoint.
    async fn new(place: Place, memory_bytes: usize) -> Task {
        Task::of_size(place, memory_bytes, KEYS).await
    }

    /// For counting bytes. Its tables are too large to be inline, and so sent with every part.
    async fn large(place: Place, memory_bytes: usize) -> Task {
        Task::of_size(place, 5 * memory_bytes, 5 * KEYS).await
    }

    async fn of_size(mut place: Place, memory_bytes: usize, keys: u32) -> Task {
        let (workers, uploaded) = (vec![Worker::new(memory_bytes), Worker::new(memory_bytes)], Arc::default());
        place.checkpoints = place.checkpoints.with_counts(Arc::clone(&uploaded));
        let (store, primary, standby) = (place.checkpoints.clone(), workers[0].create(), workers[1].create());
        let (rows, now, complete) = Default::default();
        let mut task = Task { place, store, uploaded, memory_bytes, workers, primary, standby, rows, now, complete };
        task.change(0..keys, 1);
        task.checkpoint().await;
        task
    }

    fn worker(&mut self) -> &Worker {
        self.workers.push_mut(Worker::new(self.memory_bytes))
    }

    fn next_cut(&mut self) -> Tick {
        self.now = tick(1, self.now.span + 1);
        self.now
    }

    /// Version 0 deletes the rows.
    fn change(&mut self, keys: Range<u32>, version: u8) {
        self.rows.extend(keys.clone().map(|key| (key, version)));
        set_or_clear(&mut self.primary, keys, version);
        self.feed(State::apply);
    }

    fn feed(&mut self, apply: fn(&mut State, &[u8]) -> tarn_state::Result<()>) {
        for chunk in self.primary.cut(true) {
            apply(&mut self.standby, &chunk).and_then(|()| relieve(&mut self.standby)).unwrap();
        }
    }

    fn trade(&mut self) {
        std::mem::swap(&mut self.primary, &mut self.standby);
    }

    fn copy_standby(&mut self) {
        let cut = self.next_cut();
        let snapshot = snapshot_at(&mut self.primary, cut);
        self.standby = self.worker().copy(&snapshot);
    }

    /// The new standby has the old one's files, if that had spilled.
    fn mend_standby(&mut self) {
        let cut = self.next_cut();
        let (snapshot, worker) = (snapshot_at(&mut self.primary, cut), Worker::new(self.memory_bytes));
        let has_left = worker.leave(std::mem::replace(&mut self.standby, worker.create()));
        self.standby = if has_left { worker.mend(&snapshot).unwrap().0 } else { worker.copy(&snapshot) };
        self.workers.push(worker);
    }

    /// The primary is deposed, goes on to a cut of its own, and returns after its successor has made a checkpoint.
    async fn depose_and_return(&mut self, spoiled: Range<u32>, missed: Range<u32>, version: u8) {
        self.trade();
        self.standby.take_changed_keys();
        set_or_clear(&mut self.standby, spoiled, 255);
        self.standby.cut(false);
        let cut = self.next_cut();
        snapshot_at(&mut self.standby, cut);

        self.primary.take_changed_keys();
        self.rows.extend(missed.clone().map(|key| (key, version)));
        set_or_clear(&mut self.primary, missed, version);
        self.primary.cut(false);
        let cut = self.next_cut();
        let snapshot = snapshot_at(&mut self.primary, cut);
        self.complete(cut, &snapshot).await;

        let mut resend = Resend::default();
        resend.add([self.primary.take_changed_keys(), self.standby.take_changed_keys()].map(Option::unwrap));
        while !resend.is_done() {
            self.primary.resend_some(&mut resend).unwrap();
        }
        self.feed(State::apply_to_stale);
    }

    /// The standby starts again from the last complete checkpoint, and is sent the rows that the primary has logged since.
    async fn restart_standby(&mut self) -> tarn_state::Result<bool> {
        let Some(keys) = self.primary.keys_since(TASK, self.complete.last().unwrap().0, usize::MAX) else {
            return Ok(false);
        };
        self.standby = self.restore().await?;
        let mut resend = Resend::default();
        resend.add([keys]);
        while !resend.is_done() {
            self.primary.resend_some(&mut resend)?;
        }
        self.feed(State::apply_to_stale);
        check_rows(&mut self.standby, &self.rows, self.now)?;
        Ok(true)
    }

    fn cut(&mut self) -> (Tick, Snapshot) {
        let cut = self.next_cut();
        snapshot_at(&mut self.standby, cut);
        (cut, snapshot_at(&mut self.primary, cut))
    }

    async fn complete(&mut self, cut: Tick, snapshot: &Snapshot) {
        self.place.upload(cut, snapshot).await;
        self.complete.push((cut, self.rows.clone()));
        [&mut self.primary, &mut self.standby].into_iter().for_each(|state| state.forget_before(cut));
    }

    /// Completes one, prunes for it, and gives its snapshot and what it had to wait for.
    async fn checkpoint(&mut self) -> (Snapshot, u64) {
        let ((cut, snapshot), before) = (self.cut(), self.uploaded.awaited_bytes.load(Relaxed));
        self.complete(cut, &snapshot).await;
        self.place.prune(cut).await;
        (snapshot, self.uploaded.awaited_bytes.load(Relaxed) - before)
    }

    /// Sends up to this many of the files that a chain did without.
    async fn materialize(&self, snapshot: &Snapshot, files: usize) {
        let materializer = Materializer::default();
        materializer.follow(snapshot.clone());
        for _ in 0..files {
            if materializer.has_caught_up() {
                return;
            }
            materializer.send_next(&self.store).await.unwrap();
        }
    }

    /// The state of the last complete checkpoint, whose rows have been checked.
    async fn restore(&mut self) -> tarn_state::Result<State> {
        let ((cut, rows), worker) = (self.complete.last().unwrap(), Worker::new(self.memory_bytes));
        let mut state = self.place.restore(*cut, &worker).await?;
        state.begin_at(TASK, *cut);
        check_rows(&mut state, rows, *cut)?;
        self.workers.push(worker);
        Ok(state)
    }

    async fn roll_back(&mut self) -> tarn_state::Result<()> {
        (self.primary, self.rows) = (self.restore().await?, self.complete.last().unwrap().1.clone());
        self.copy_standby();
        Ok(())
    }
}

fn check_rows(state: &mut State, rows: &BTreeMap<u32, u8>, cut: Tick) -> tarn_state::Result<()> {
    in_steps(state, 0..rows.keys().copied().fold(2 * KEYS, u32::max) + 1, |state, key, row| {
        let expected = rows.get(&key).filter(|version| **version > 0).map(|version| value(key, *version));
        assert!(state.get(row, 0) == expected.as_deref(), "row {key} of checkpoint {cut}");
    })?;
    state.cut(false);
    Ok(())
}

fn set_or_clear(state: &mut State, keys: Range<u32>, version: u8) {
    let change = |state: &mut State, key, row| match version {
        0 => state.clear(row, 0),
        _ => state.set(row, 0, &value(key, version)),
    };
    in_steps(state, keys, change).unwrap();
}

#[tokio::test]
async fn however_a_primary_came_by_its_state_its_first_checkpoint_costs_what_has_changed() {
    for (memory_bytes, way) in [ROOMY, SPILLING].into_iter().flat_map(|it| (0..5).map(move |way| (it, way))) {
        for place in Place::all() {
            let mut task = Task::large(place, memory_bytes).await;
            task.change(0..20, 2);
            task.change(20..30, 0);
            match way {
                0 => {}
                1 => task.copy_standby(),
                2 => task.mend_standby(),
                3 => task.depose_and_return(100..110, 105..120, 3).await,
                _ => task.roll_back().await.unwrap(),
            }
            task.change(5 * KEYS..5 * KEYS + 20, 2);
            task.trade();
            let (snapshot, uploaded_bytes) = task.checkpoint().await;
            assert!(uploaded_bytes < snapshot.size_bytes() / 50, "way {way}: {uploaded_bytes} bytes");
            task.restore().await.unwrap();
        }
    }
}

#[tokio::test]
async fn files_that_go_up_in_the_background_outlive_prunings_and_then_replace_the_chain() {
    for place in Place::all() {
        let mut task = Task::new(place, ROOMY).await;
        task.trade();
        for version in 2..5 {
            task.change(0..100, version);
            let (snapshot, _) = task.checkpoint().await;
            task.materialize(&snapshot, if version < 4 { 0 } else { usize::MAX }).await;
        }
        // The last pruning comes again, late.
        task.place.prune(task.now).await;
        task.change(0..100, 5);
        let (snapshot, uploaded_bytes) = task.checkpoint().await;
        assert_eq!(task.uploaded.chained_parts.load(Relaxed), 3);
        assert!(uploaded_bytes < 100_000 && task.place.size_bytes().await < snapshot.size_bytes() + (32 << 10));
        task.restore().await.unwrap();
    }
}

#[tokio::test]
async fn a_chain_stays_bounded_if_no_primary_lasts_long_enough_to_replace_it() {
    for changed in [1, 200] {
        let mut task = Task::new(Place::folder(), ROOMY).await;
        for version in 1..=80 {
            task.copy_standby();
            task.change(0..changed, version);
            task.trade();
            let (snapshot, _) = task.checkpoint().await;
            assert!(task.place.size_bytes().await < 2 * snapshot.size_bytes() + (200 << 10));
        }
        assert!((70..80).contains(&task.uploaded.chained_parts.load(Relaxed)));
        task.restore().await.unwrap();
    }
}

#[tokio::test]
async fn a_task_that_an_upgrade_has_renumbered_uses_the_files_that_it_had() {
    let (mut task, heir) = (Task::new(Place::folder(), SPILLING).await, TaskId(3));
    let (mut state, base, cut) = (task.restore().await.unwrap(), task.now, task.next_cut());
    let pending = state.snapshot_of_cut(heir, cut, Chore::Checkpoint);
    let (snapshot, before) = (finish(&mut state, pending).unwrap(), task.place.size_bytes().await);
    task.store.upload(heir, cut, base, &snapshot, META).await.unwrap();
    assert!(task.place.size_bytes().await < before + before / 10);
    task.store.prune(cut, &[heir]).await.unwrap();
    let worker = Worker::new(ROOMY);
    task.store.download(heir, cut, &worker.dir()).await.unwrap();
    verify(&mut worker.open().unwrap(), 0..KEYS, 1).unwrap();
}

#[tokio::test]
async fn a_state_from_a_local_copy_sends_no_file_again_if_it_was_the_primarys_and_is_a_chain_if_not() {
    for (memory_bytes, is_primarys) in [(ROOMY, true), (ROOMY, false), (SPILLING, true), (SPILLING, false)] {
        let (mut task, worker) = (Task::large(Place::folder(), memory_bytes).await, Worker::new(5 * memory_bytes));
        let id = CheckpointId { instance: 1, tick: task.next_cut(), task: TASK, leader: Default::default() };
        let [standbys, primarys] = [&mut task.standby, &mut task.primary].map(|state| snapshot_at(state, id.tick));
        let kept = if is_primarys { &primarys } else { &standbys };
        let copy = LocalCheckpoint::of_snapshot(worker.disk.path(), id, is_primarys, kept).unwrap();
        task.complete(id.tick, &primarys).await;
        task.materialize(&primarys, usize::MAX).await;
        copy.note_objects(kept);

        task.primary = copy.open(&worker.pool, worker.dir()).unwrap();
        task.change(0..20, 2);
        let chained_parts = task.uploaded.chained_parts.load(Relaxed);
        let (snapshot, uploaded_bytes) = task.checkpoint().await;
        assert!(uploaded_bytes < snapshot.size_bytes() / 50, "{uploaded_bytes} bytes");
        assert_eq!(task.uploaded.chained_parts.load(Relaxed) == chained_parts, is_primarys);
        task.restore().await.unwrap();
    }
}

/// Anything may happen between checkpoints, uploads and prunings may be late, and the last complete checkpoint must
/// always restore. Unless it `knows_base`, a primary may not have heard that the last checkpoint has completed.
async fn live(seed: u64, knows_base: bool) -> tarn_state::Result<u64> {
    let mut random = fastrand::Rng::with_seed(seed);
    let mut task = Task::new(Place::folder(), if seed.is_multiple_of(2) { ROOMY } else { SPILLING }).await;
    let mut late = Vec::new();
    for _ in 0..40 {
        let mut some_keys = || [random.u32(..2 * KEYS - 40)].map(|first| first..first + random.u32(..40))[0].clone();
        let (keys, other_keys, version) = (some_keys(), some_keys(), random.u8(..3));
        match random.u32(..12) {
            0 | 1 => task.trade(),
            2 => task.copy_standby(),
            3 => task.mend_standby(),
            4 => task.depose_and_return(keys.clone(), other_keys, version).await,
            5 => task.roll_back().await?,
            6 => late.push(task.cut()),
            _ => {
                let (cut, snapshot) = task.cut();
                task.complete(cut, &snapshot).await;
                if let [.., (stale, _), _, _] = task.complete[..]
                    && !knows_base
                {
                    task.store.upload(TASK, cut, stale, &snapshot, META).await?;
                }
                task.materialize(&snapshot, [0, 1, usize::MAX][random.usize(..3)]).await;
            }
        }
        task.change(keys, version);
        if let Some((cut, snapshot)) = late.pop_if(|_| random.bool()) {
            task.place.upload_in_vain(cut, &snapshot).await;
            task.materialize(&snapshot, random.usize(..3)).await;
        }
        let lag = [0, 0, 1, 2][random.usize(..4)];
        task.place.prune(task.complete[task.complete.len().saturating_sub(1 + lag)].0).await;
        task.restore().await?;
    }
    Ok(task.uploaded.chained_parts.load(Relaxed))
}

#[tokio::test]
async fn however_a_primary_came_by_its_state_its_logged_keys_bring_the_last_checkpoint_up_to_date() {
    let mut restarts = 0;
    for seed in 0..6 {
        let mut random = fastrand::Rng::with_seed(seed);
        let mut task = Task::new(Place::folder(), if seed.is_multiple_of(2) { ROOMY } else { SPILLING }).await;
        for _ in 0..40 {
            let mut some_keys = || [random.u32(..KEYS + 200)].map(|first| first..first + random.u32(..40))[0].clone();
            let (keys, other_keys, version) = (some_keys(), some_keys(), random.u8(..3));
            match random.u32(..10) {
                0 => task.copy_standby(),
                1 => task.mend_standby(),
                2 => task.depose_and_return(keys.clone(), other_keys, version).await,
                3 => task.roll_back().await.unwrap(),
                4 => drop(task.cut()),
                5 => drop(task.checkpoint().await),
                _ => restarts += u32::from(task.restart_standby().await.unwrap()),
            }
            task.change(keys, version);
            if random.bool() {
                task.trade();
            }
        }
    }
    assert!(restarts > 60, "only {restarts} times were the keys known");
}

#[tokio::test]
async fn the_last_complete_checkpoint_always_restores() {
    let mut chained_parts = 0;
    for seed in 0..12 {
        chained_parts += live(seed, true).await.unwrap_or_else(|error| panic!("seed {seed}: {error}"));
    }
    assert!(chained_parts > 24, "only {chained_parts} parts were chains");
}

#[tokio::test]
async fn a_part_that_builds_on_a_guessed_base_loses_its_files() {
    for seed in 0..100 {
        if let Err(error) = live(seed, false).await {
            return assert!(error.to_string().contains("is missing"), "{error}");
        }
    }
    panic!("no seed needs the true base");
}

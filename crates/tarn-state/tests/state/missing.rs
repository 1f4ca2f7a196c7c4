//! A state that has started without its files, and reads them from other workers and from the store.

use crate::checkpoints::{META, TASK, snapshot_of, tick};
use crate::support::*;
use bytes::Bytes;
use futures::FutureExt;
use futures::future::{BoxFuture, pending, ready};
use parking_lot::Mutex;
use std::ops::Range;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use tarn_protocol::Tick;
use tarn_state::*;
use tempfile::TempDir;
use tokio::runtime::Runtime;

const KEYS: u32 = 12_000;
/// It affords all the rows that may be read ahead.
const MEMORY_BYTES: usize = 128 << 20;

#[derive(Clone, Copy, PartialEq, Debug)]
enum Conduct {
    Sound,
    Empty,
    Failing,
    Silent,
    Lying,
}

struct Peer {
    files: Snapshot,
    conduct: Conduct,
    ranges_asked: AtomicUsize,
    verdicts: Mutex<Vec<&'static str>>,
}

impl Holder for Peer {
    fn read(&self, ranges: Vec<(Name, Range<u64>)>, _: bool) -> BoxFuture<'static, Result<Vec<Option<Bytes>>, String>> {
        assert!(ranges.len() <= 1024 && ranges.iter().map(|(_, it)| it.end - it.start).sum::<u64>() <= 1 << 20);
        self.ranges_asked.fetch_add(ranges.len(), Relaxed);
        let answer = |(name, range)| {
            let mut bytes = read(&self.files, name, range).to_vec();
            bytes[0] ^= u8::from(self.conduct == Conduct::Lying);
            (self.conduct != Conduct::Empty).then(|| bytes.into())
        };
        match self.conduct {
            Conduct::Failing => ready(Err("it is down".to_owned())).boxed(),
            Conduct::Silent => pending().boxed(),
            _ => ready(Ok(ranges.into_iter().map(answer).collect())).boxed(),
        }
    }

    fn is_late(&self) {
        self.verdicts.lock().push("late");
    }

    fn is_wrong(&self, _: &str) {
        self.verdicts.lock().push("wrong");
    }
}

fn read(files: &Snapshot, name: Name, range: Range<u64>) -> Bytes {
    files.view().segments().iter().find(|file| file.info().name == name).unwrap().read(range).unwrap()
}

#[derive(Default)]
struct Peers(Mutex<Vec<Arc<Peer>>>);

impl Holders for Peers {
    fn of(&self, _: Name, _: &Range<u64>) -> Vec<Arc<dyn Holder>> {
        let peers = self.0.lock();
        peers.iter().filter(|peer| peer.verdicts.lock().is_empty()).map(|peer| peer.clone() as _).collect()
    }

    fn are_any(&self) -> bool {
        !self.0.lock().is_empty()
    }
}

/// A checkpoint in a folder, and a worker that has none of its objects.
struct Scene {
    whole: Snapshot,
    lazy: Snapshot,
    part: Arc<StoredPart>,
    peers: Arc<Peers>,
    stored: Arc<StoredFiles>,
    worker: Worker,
    store: TempDir,
    runtime: Runtime,
    _primary: Worker,
}

impl Scene {
    fn new() -> Scene {
        Scene::with_memory(MEMORY_BYTES)
    }

    fn with_memory(memory_bytes: usize) -> Scene {
        let (runtime, store) = (Runtime::new().unwrap(), TempDir::new().unwrap());
        let (primary, worker, peers) = (Worker::new(ROOMY), Worker::new(memory_bytes), Arc::<Peers>::default());
        let whole = snapshot_of(&mut primary.create(), KEYS, 1);
        let (part, lazy) = runtime.block_on(async {
            let checkpoints = Checkpoints::new(store.path().to_str().unwrap(), "job", 1).unwrap();
            checkpoints.upload(TASK, tick(1, 1), Tick::ZERO, &whole, META).await.unwrap();
            let part = Arc::new(checkpoints.part(TASK, tick(1, 1)).await.unwrap());
            let lazy = part.snapshot(&worker.folder, &Transfer::default()).await.unwrap();
            let inline = lazy.view().missing().into_iter().filter(|file| !part.stores(file)).collect();
            part.fetch(inline, &Transfer::default()).await.unwrap();
            (part, lazy)
        });
        let stored = Arc::new(StoredFiles::new(runtime.handle().clone()));
        stored.add(&part);
        stored.set_holders(peers.clone());
        worker.folder.set_remote(stored.clone());
        Scene { whole, lazy, part, peers, stored, worker, store, runtime, _primary: primary }
    }

    fn open(&self) -> State {
        let state = State::open_cold(&self.worker.pool, &self.lazy).unwrap();
        assert!(!state.has_all_files());
        state
    }

    fn add_peer(&self, conduct: Conduct) -> Arc<Peer> {
        let (files, ranges_asked, verdicts) = (self.whole.clone(), 0.into(), Mutex::default());
        let peer = Arc::new(Peer { files, conduct, ranges_asked, verdicts });
        self.peers.0.lock().push(peer.clone());
        peer
    }

    fn objects(&self) -> Vec<PathBuf> {
        files_under(self.store.path()).into_iter().filter(|it| it.to_string_lossy().contains("/files/")).collect()
    }

    /// Makes every read of the store fail in a way that may pass, until the result is called.
    fn take_store_away(&self) -> impl FnOnce() + use<> {
        let folder = self.objects()[0].parent().unwrap().to_owned();
        let aside = folder.with_extension("aside");
        std::fs::rename(&folder, &aside).unwrap();
        // A link to itself is an error, and not a missing file.
        std::os::unix::fs::symlink(&folder, &folder).unwrap();
        move || {
            let link = folder.with_extension("link");
            std::os::unix::fs::symlink(aside, &link).unwrap();
            std::fs::rename(link, folder).unwrap();
        }
    }
}

fn read_ahead(state: &mut State, keys: Range<u32>) {
    let keys = Vec::from_iter(keys.map(u32::to_le_bytes));
    state.read_ahead(&Vec::from_iter(keys.iter().map(|key| &key[..])), 1);
}

#[test]
fn holders_that_are_empty_dead_silent_or_wrong_cost_only_time() {
    use Conduct::*;
    for reads_tails in [true, false] {
        let scene = Scene::new();
        let early = (!reads_tails).then(|| scene.open());
        let peers = [Empty, Failing, Silent, Lying].map(|conduct| scene.add_peer(conduct));
        verify(&mut early.unwrap_or_else(|| scene.open()), 0..200, 1).unwrap();
        let verdicts = peers.map(|peer| peer.verdicts.lock().first().copied());
        assert_eq!(verdicts, [None, None, Some("late"), Some("wrong")]);
    }
}

#[test]
fn a_sound_holder_is_asked_after_a_wrong_one_and_the_store_is_not_needed() {
    let scene = Scene::new();
    let _away = scene.take_store_away();
    let [_, sound] = [Conduct::Lying, Conduct::Sound].map(|conduct| scene.add_peer(conduct));
    let mut state = scene.open();
    verify(&mut state, 0..200, 1).unwrap();
    let mut rows = 0;
    let count = |_: &[u8], _, _: &[u8]| {
        rows += 1;
        Ok::<_, Error>(())
    };
    state.scan(count).unwrap();
    assert_eq!((rows, sound.verdicts.lock().len()), (KEYS, 0));
}

#[test]
fn a_read_that_waits_for_the_store_is_ended_by_its_return_by_a_new_holder_or_by_the_file() {
    for rescue in 0..3 {
        let scene = Scene::new();
        let (mut state, empty, bring_back) = (scene.open(), scene.add_peer(Conduct::Empty), scene.take_store_away());
        read_ahead(&mut state, 0..10);
        eventually(|| (empty.ranges_asked.load(Relaxed) > 0).then_some(()));
        assert!(!state.are_inputs_ready(1));
        match rescue {
            0 => bring_back(),
            1 => drop(scene.add_peer(Conduct::Sound)),
            _ => drop(scene.worker.receive(&scene.whole).unwrap()),
        }
        eventually(|| state.are_inputs_ready(1).then_some(()));
        verify(&mut state, 0..10, 1).unwrap();
        assert_eq!((state.stats().awaited_reads, state.has_all_files()), (0, rescue == 2));
    }
}

#[test]
fn no_step_is_taken_until_the_store_has_answered() {
    let scene = Scene::new();
    let (state, empty, bring_back) = (scene.open(), scene.add_peer(Conduct::Empty), scene.take_store_away());
    eventually(|| {
        assert!(!state.can_reach_files());
        (empty.ranges_asked.load(Relaxed) > 0).then_some(())
    });
    bring_back();
    eventually(|| state.can_reach_files().then_some(()));
}

#[test]
fn an_object_that_is_lost_or_spoilt_fails_the_read_and_gives_no_wrong_row() {
    for damage in [flip_all, remove] {
        let scene = Scene::new();
        let mut state = scene.open();
        scene.objects().iter().for_each(|object| damage(object));
        let error = verify(&mut state, 0..10, 1).unwrap_err();
        assert!(matches!(error, Error::Checkpoint { .. }) && state.tails().folder().has_met_damage(), "{error}");
    }
}

#[test]
fn a_step_that_waits_for_a_missing_file_shows_that_it_is_alive() {
    let scene = Scene::new();
    let (mut state, bring_back) = (scene.open(), Mutex::new(Some(scene.take_store_away())));
    with_keep_alive(&|| bring_back.lock().take().into_iter().for_each(|it| it()), || verify(&mut state, 0..10, 1))
        .unwrap();
    assert!(!scene.worker.pool.take_remote_wait().is_zero());

    scene.runtime.block_on(scene.part.fetch(scene.lazy.view().missing(), &Transfer::default())).unwrap();
    with_keep_alive(&|| panic!("a slow disk is no excuse"), || verify(&mut state, 10..200, 1)).unwrap();
    assert!(scene.worker.pool.take_remote_wait().is_zero());
}

#[test]
fn a_download_waits_for_the_workers_restores() {
    let (scene, transfer) = (Scene::new(), Transfer::default());
    let restoring = scene.stored.note_restore();
    scene.runtime.block_on(async {
        let mut download =
            std::pin::pin!(scene.part.fetch_behind(&scene.stored, scene.lazy.view().missing(), &transfer));
        // A download that did not wait would end first, since it has started first.
        let other = Worker::new(ROOMY);
        let restore = async {
            for _ in 0..3 {
                let files = scene.part.snapshot(&other.folder, &Transfer::default()).await.unwrap().view().missing();
                scene.part.fetch(files.clone(), &Transfer::default()).await.unwrap();
                files.iter().for_each(|file| file.discard().unwrap());
            }
        };
        tokio::select! { biased; _ = &mut download => panic!("it did not wait"), () = restore => {} }
        assert_eq!(transfer.done_bytes.load(Relaxed), 0);
        drop(restoring);
        download.await.unwrap();
    });
    assert!(scene.lazy.view().has_all_files());
}

#[test]
fn a_purge_waits_for_the_files_and_starts_by_itself_when_they_have_come() {
    let scene = Scene::new();
    let mut state = scene.open();
    verify(&mut state, 0..10, 1).unwrap();
    let purge = state.purge();
    state.settle().unwrap();
    assert!(!state.poll_purge(&purge) && scene.worker.pool.compacted_bytes() == 0);
    scene.worker.receive(&scene.whole).unwrap();
    eventually(|| (state.maintain().unwrap(), state.poll_purge(&purge)).1.then_some(()));
    verify(&mut state, 0..KEYS, 1).unwrap();
}

/// A merge reads many blocks at a time, and a step one for each row.
struct RowsOnly(Snapshot);

impl Remote for RowsOnly {
    fn fetch(&self, ranges: Vec<RemoteRange>, _: bool, reply: Reply) {
        let answer = |it: &RemoteRange| match it.range.end - it.range.start {
            ..4096 => Ok(read(&self.0, it.segment.info().name, it.range.clone())),
            _ => Err(it.segment.damaged("a merge has read it")),
        };
        reply(ranges.iter().map(answer).collect());
    }
}

#[test]
fn a_task_that_rewrites_or_patches_far_more_than_its_memory_merges_no_missing_file() {
    const MEMORY_BYTES: usize = 2 << 20;
    // Half of each row, which is still worth a patch.
    let patched = |key, round: u8| [&value(key, 1)[..260], &[round; 240]].concat();
    for patches in [false, true] {
        let scene = Scene::with_memory(MEMORY_BYTES);
        let mut state = scene.open();
        scene.worker.folder.set_remote(Arc::new(RowsOnly(scene.whole.clone())));
        let expected = |key, round| if patches { patched(key, round) } else { value(key, round) };
        for round in 2..8 {
            in_steps(&mut state, 0..KEYS, |state, key, row| state.set(row, 0, &expected(key, round))).unwrap();
            state.absorb().unwrap();
            // The indexes of such small rows take much.
            assert!(scene.worker.pool.used_bytes() <= MEMORY_BYTES / 2 * 3, "{}", scene.worker.pool.used_bytes());
            assert!(state.stats().stored_bytes < 4 * scene.whole.size_bytes(), "{:?}", state.stats());
        }
        scene.worker.receive(&scene.whole).unwrap();
        let check = |state: &mut State, key, row| assert!(state.get(row, 0) == Some(&expected(key, 7)));
        in_steps(&mut state, 0..KEYS, check).unwrap();
        state.settle().unwrap();
        assert!(state.stats().stored_bytes < 2 * scene.whole.size_bytes(), "{:?}", state.stats());
    }
}

#[test]
fn a_primary_sends_its_standby_a_missing_file_when_that_has_come_and_does_not_relay_it() {
    let (scene, standby) = (Scene::new(), Worker::new(ROOMY));
    let ((mut near, far), asked) = (std::os::unix::net::UnixStream::pair().unwrap(), scene.add_peer(Conduct::Sound));
    let transfer = Transfer::default();
    std::thread::scope(|scope| {
        scope.spawn(|| scene.lazy.serve(&mut near).unwrap());
        scope.spawn(|| {
            let mut fetch = Fetch::begin(far, &standby.folder).unwrap();
            fetch.take(|_| true, &transfer).unwrap();
            assert!(fetch.end().view().has_all_files());
        });
        eventually(|| (transfer.total_bytes.load(Relaxed) > 0).then_some(()));
        scene.runtime.block_on(scene.part.fetch(scene.lazy.view().missing(), &Transfer::default())).unwrap();
    });
    assert_eq!(asked.ranges_asked.load(Relaxed), 0);
}

#[test]
fn a_standby_does_not_ask_its_primary_for_files_that_have_come_from_the_store() {
    let (scene, standby) = (Scene::new(), Worker::new(ROOMY));
    let (mut near, far) = std::os::unix::net::UnixStream::pair().unwrap();
    std::thread::scope(|scope| {
        // It lacks those files, and would fail if it were asked.
        scope.spawn(|| scene.lazy.serve(&mut near).unwrap());
        let (mut fetch, transfer) = (Fetch::begin(far, &standby.folder).unwrap(), Transfer::default());
        let files = fetch.snapshot().view().missing();
        let stored = Vec::from_iter(files.iter().filter(|file| scene.part.stores(file)).cloned());
        assert!(!stored.is_empty());
        scene.runtime.block_on(scene.part.fetch(stored, &Transfer::default())).unwrap();
        fetch.take_in_turn(files, &transfer).unwrap();
        assert_eq!(transfer.done_bytes.load(Relaxed), transfer.total_bytes.load(Relaxed));
        assert!(fetch.end().view().has_all_files());
    });
}

/// Answers only when it is told to. Each backlog holds its second part.
#[derive(Default)]
struct Held(Mutex<Vec<(Vec<RemoteRange>, Reply)>>, Arc<()>);

impl Remote for Held {
    fn fetch(&self, ranges: Vec<RemoteRange>, _: bool, reply: Reply) {
        self.0.lock().push((ranges, reply));
    }

    fn note_backlog(&self) -> tarn_segments::Backlogged {
        Box::new(self.1.clone())
    }
}

#[test]
fn rows_of_missing_files_are_read_far_ahead_and_come_in_any_order() {
    let scene = Scene::new();
    let (mut state, held, mut inputs) = (scene.open(), Arc::<Held>::default(), 0);
    // These tell it how large rows are.
    verify(&mut state, KEYS - 100..KEYS, 1).unwrap();
    scene.worker.folder.set_remote(held.clone());
    while state.can_read_ahead() {
        read_ahead(&mut state, 100 * inputs..100 * (inputs + 1));
        inputs += 1;
    }
    assert_eq!(inputs, 82);
    eventually(|| (held.0.lock().len() == 82).then_some(()));
    let answer = |(ranges, reply): (Vec<RemoteRange>, Reply)| {
        reply(Ok(ranges.iter().map(|it| read(&scene.whole, it.segment.info().name, it.range.clone())).collect()));
    };
    let answer_all = || std::mem::take(&mut *held.0.lock()).into_iter().for_each(answer);

    // The second input's rows are last. So a logged step of two frames is not ready, and a live step takes one.
    let second = held.0.lock().remove(1);
    eventually(|| (answer_all(), state.are_inputs_ready(1)).1.then_some(()));
    assert_eq!((state.ready_bytes(100), state.are_inputs_ready(2)), (1, false));
    verify(&mut state, 0..100, 1).unwrap();
    state.pass(2);
    eventually(|| (answer_all(), state.are_inputs_ready(80)).1.then_some(()));
    verify(&mut state, 200..8200, 1).unwrap();
    assert_eq!(state.stats().awaited_reads, 100);
    answer(second);
}

#[test]
fn a_state_tells_of_its_backlog_until_it_has_taken_that_input_or_gone() {
    let scene = Scene::new();
    let (mut state, held) = (scene.open(), Arc::<Held>::default());
    verify(&mut state, KEYS - 100..KEYS, 1).unwrap();
    scene.worker.folder.set_remote(held.clone());
    let backlogs = || Arc::strong_count(&held.1) - 1;
    read_ahead(&mut state, 0..10);
    state.pass(1);
    assert_eq!(backlogs(), 0);
    (0..20).for_each(|input| read_ahead(&mut state, 100 * input..100 * (input + 1)));
    assert_eq!(backlogs(), 1);
    state.pass(20);
    assert_eq!(backlogs(), 0);
    read_ahead(&mut state, 0..2000);
    assert_eq!(backlogs(), 1);
    drop(state);
    assert_eq!(backlogs(), 0);
}

//! Random histories of a primary, its standby and their snapshots, against a plain map.

use crate::support::{ROOMY, Worker, eventually, finish, relieve};
use bytes::Bytes;
use futures::FutureExt;
use proptest::collection::vec;
use proptest::prelude::*;
use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;
use tarn_state::{Error, Mark, PendingSnapshot, Snapshot, State};

const KEYS: u16 = 400;
const SLOTS: [u8; 3] = [0, 1, 255];

type Model = BTreeMap<(u16, u8), Vec<u8>>;

#[derive(Clone, Debug)]
enum Edit {
    Read,
    Fill { length: usize, byte: u8 },
    Poke { place: usize, byte: u8 },
    Stretch { by: isize },
    Clear,
    Delete,
}

#[derive(Clone, Debug)]
enum Event {
    Step(Vec<(u16, u8, Edit)>),
    /// Both read ahead for these keys, whether or not anything is about to use them.
    ReadAhead(Vec<u16>),
    /// Both drop what they read ahead for this many of those.
    Pass(usize),
    /// The primary reads every key in one step, so that for a moment it has no row on disk alone.
    ReadAll,
    /// The primary reads only the keys that have rows, one in each step, from this one on. So no later key is read
    /// together with the one that it takes for the last on disk.
    ReadEach(u16),
    /// Both list their rows, which takes none into memory and so hides no miscount.
    Scan,
    /// The primary drops the keys that this divides, as in a change of parallelism, and gets a new standby.
    Retain(u16),
    Maintain,
    /// Waits for the disk, so that eviction keeps up.
    Relieve,
    TakeEarlyChunks,
    Cut,
    Snapshot,
    CheckOldestSnapshot,
    /// A cut, at which the primary starts a snapshot and the standby sets a mark. It may keep a reserve, which is checked if it comes to lead.
    Checkpoint {
        has_reserve: bool,
    },
    /// The files of one of the checkpoints so far reach the state that set its mark, whatever role that has by now.
    Follow(usize),
    /// Both look at some rows, which takes none into memory.
    Peek(Vec<u16>),
    /// Each worker's memory is halved or restored.
    Squeeze([bool; 2]),
    /// The primary is lost, with whatever it did since the last cut. Its worker gets the new standby.
    Promote,
    /// The two change places at a cut, with whatever snapshots are still pending.
    Trade,
    /// Both start again from a snapshot.
    Restore,
    /// Both start again from a snapshot, with its rows left on disk, and then change places.
    RestoreCold,
    /// Both are maintained for a while, in which pages of their rows may come back.
    Refill,
}

fn pokes() -> impl Strategy<Value = Edit> {
    (0..6000usize, any::<u8>()).prop_map(|(place, byte)| Edit::Poke { place, byte })
}

fn edits() -> impl Strategy<Value = Edit> {
    let length = prop_oneof![8 => 0..40usize, 8 => 100..700usize, 1 => 1000..6000usize];
    prop_oneof![
        2 => Just(Edit::Read),
        6 => (length, any::<u8>()).prop_map(|(length, byte)| Edit::Fill { length, byte }),
        4 => pokes(),
        3 => (-20..20isize).prop_map(|by| Edit::Stretch { by }),
        1 => Just(Edit::Clear),
        2 => Just(Edit::Delete),
    ]
}

fn events() -> impl Strategy<Value = Event> {
    let key = prop_oneof![0..12u16, 0..KEYS];
    let step = || vec((key.clone(), prop::sample::select(&SLOTS[..]), edits()), 0..80);
    prop_oneof![
        30 => step().prop_map(Event::Step),
        10 => vec((key.clone(), Just(0), pokes()), 0..200).prop_map(Event::Step),
        6 => any::<bool>().prop_map(|has_reserve| Event::Checkpoint { has_reserve }),
        6 => (0..3usize).prop_map(Event::Follow),
        3 => vec(key.clone(), 0..50).prop_map(Event::Peek),
        3 => any::<[bool; 2]>().prop_map(Event::Squeeze),
        8 => vec(key.clone(), 0..200).prop_map(Event::ReadAhead),
        2 => (0..4usize).prop_map(Event::Pass),
        3 => Just(Event::ReadAll),
        3 => (0..KEYS).prop_map(Event::ReadEach),
        6 => Just(Event::Scan),
        1 => (1..4u16).prop_map(Event::Retain),
        12 => Just(Event::Maintain),
        10 => Just(Event::Relieve),
        2 => Just(Event::TakeEarlyChunks),
        8 => Just(Event::Cut),
        4 => Just(Event::Snapshot),
        2 => Just(Event::CheckOldestSnapshot),
        1 => Just(Event::Promote),
        2 => Just(Event::Trade),
        1 => Just(Event::Restore),
        2 => Just(Event::RestoreCold),
        8 => Just(Event::Refill),
    ]
}

/// Keys of many lengths, the empty one among them, many of which share a long prefix.
fn key_bytes(key: u16) -> Vec<u8> {
    if key == 0 { Vec::new() } else { [&vec![0; usize::from(key % 7).pow(3)][..], &key.to_le_bytes()].concat() }
}

fn key_of(bytes: &[u8]) -> u16 {
    bytes.last_chunk().map_or(0, |last| u16::from_le_bytes(*last))
}

fn edited(old: Option<&Vec<u8>>, edit: &Edit) -> Option<Vec<u8>> {
    let mut value = old.cloned().unwrap_or_default();
    match *edit {
        Edit::Fill { length, byte } => value = (0..length).map(|place| byte.wrapping_mul(place as u8)).collect(),
        Edit::Poke { place, byte } => drop(place.checked_rem(value.len()).map(|place| value[place] = byte)),
        Edit::Stretch { by } => value.resize(value.len().saturating_add_signed(by), 0),
        Edit::Read | Edit::Clear | Edit::Delete => return None,
    }
    Some(value)
}

fn step(state: &mut State, model: &mut Model, edits: &[(u16, u8, Edit)]) {
    let mut handles = BTreeMap::new();
    for edits in edits.chunks(50) {
        let (keys, mut rows): (Vec<_>, _) = (edits.iter().map(|edit| key_bytes(edit.0)).collect(), Vec::new());
        state.resolve(&keys.iter().map(Vec::as_slice).collect::<Vec<_>>(), &mut rows).unwrap();
        for (&(key, slot, ref edit), row) in edits.iter().zip(rows) {
            assert_eq!(*handles.entry(key).or_insert(row), row, "equal keys give equal rows");
            assert_eq!(state.get(row, slot), model.get(&(key, slot)).map(Vec::as_slice), "key {key}, slot {slot}");
            if let Some(value) = edited(model.get(&(key, slot)), edit) {
                state.set(row, slot, &value);
                model.insert((key, slot), value);
            }
            let cleared: &[u8] = match edit {
                Edit::Clear => &[slot],
                Edit::Delete => &SLOTS,
                _ => &[],
            };
            for &slot in cleared {
                state.clear(row, slot);
                model.remove(&(key, slot));
            }
        }
    }
    state.end_step();
}

fn check(state: &mut State, model: &Model) {
    let reads: Vec<_> = (0..KEYS).flat_map(|key| SLOTS.map(|slot| (key, slot, Edit::Read))).collect();
    step(state, &mut model.clone(), &reads);
}

fn check_scan(state: &mut State, model: &Model) {
    let mut found = Vec::new();
    let visit = |key: &[u8], slot, value: &[u8]| {
        found.push(((key_of(key), slot), value.to_vec()));
        Ok::<_, Error>(())
    };
    state.scan(visit).unwrap();
    found.sort();
    assert!(found.iter().map(|(place, value)| (place, value)).eq(model), "a scan differs from the model");
}

struct World {
    primary: State,
    standby: State,
    /// The primary's worker, then the standby's.
    workers: [Worker; 2],
    now: Model,
    at_cut: Model,
    early_chunks: Vec<Bytes>,
    snapshots: Vec<(PendingSnapshot, Model)>,
    /// Each with whether the state that set the mark is the primary now.
    checkpoints: VecDeque<(PendingSnapshot, Mark, bool)>,
    reserve: Option<(PendingSnapshot, Model)>,
}

impl World {
    fn new(budgets: [usize; 2]) -> World {
        let workers = budgets.map(Worker::new);
        World {
            primary: workers[0].create(),
            standby: workers[1].create(),
            workers,
            now: Model::new(),
            at_cut: Model::new(),
            early_chunks: Vec::new(),
            snapshots: Vec::new(),
            checkpoints: VecDeque::new(),
            reserve: None,
        }
    }

    fn happen(&mut self, event: &Event) {
        match event {
            Event::Step(edits) => step(&mut self.primary, &mut self.now, edits),
            Event::ReadAhead(keys) => self.read_ahead(keys),
            Event::Pass(count) => [&mut self.primary, &mut self.standby].into_iter().for_each(|it| it.pass(*count)),
            Event::ReadAll => check(&mut self.primary, &self.now),
            Event::ReadEach(first) => self.read_each(*first),
            Event::Scan => self.scan(),
            Event::Retain(divisor) => self.retain(*divisor),
            Event::Maintain => drop((self.primary.maintain().unwrap(), self.standby.maintain().unwrap())),
            Event::Relieve => relieve(&mut self.primary).and_then(|()| relieve(&mut self.standby)).unwrap(),
            Event::TakeEarlyChunks => self.early_chunks.extend(self.primary.take_early_chunks()),
            Event::Cut => self.cut(),
            Event::Snapshot => self.snapshots.push((self.primary.snapshot(), self.now.clone())),
            Event::CheckOldestSnapshot => self.check_snapshots(1),
            Event::Promote => self.promote(),
            Event::Checkpoint { has_reserve } => {
                self.cut();
                let (mark, (promise, reserve)) = (self.standby.mark(), PendingSnapshot::new());
                self.checkpoints.push_front((self.primary.snapshot(), mark, false));
                self.reserve = has_reserve.then(|| {
                    self.standby.reserve(mark, promise);
                    (reserve, self.now.clone())
                });
            }
            Event::Follow(age) => self.follow(*age),
            Event::Peek(keys) => self.peek(keys),
            Event::Squeeze(are_squeezed) => self.workers.iter().zip(are_squeezed).for_each(|(worker, is_squeezed)| {
                worker.pool.leave_room_for(if *is_squeezed { usize::MAX } else { 0 });
            }),
            Event::Trade => self.trade(),
            Event::Restore => self.restore(Worker::seed),
            Event::RestoreCold => {
                self.restore(Worker::open_cold);
                self.trade();
            }
            Event::Refill => (0..8).for_each(|_| {
                self.happen(&Event::Maintain);
                std::thread::sleep(Duration::from_micros(200));
            }),
        }
    }

    fn read_ahead(&mut self, keys: &[u16]) {
        let keys: Vec<_> = keys.iter().copied().map(key_bytes).collect();
        for state in [&mut self.primary, &mut self.standby] {
            state.read_ahead(&keys.iter().map(Vec::as_slice).collect::<Vec<_>>(), 1);
        }
    }

    fn read_each(&mut self, first: u16) {
        let mut places = Vec::from_iter(self.now.keys().copied());
        places.sort_by_key(|(key, _)| key.wrapping_sub(first));
        places.into_iter().for_each(|(key, slot)| step(&mut self.primary, &mut self.now, &[(key, slot, Edit::Read)]));
    }

    fn scan(&mut self) {
        check_scan(&mut self.primary, &self.now);
        check_scan(&mut self.standby, &self.at_cut);
    }

    fn retain(&mut self, divisor: u16) {
        self.reserve = None;
        self.cut();
        self.check_snapshots(usize::MAX);
        self.checkpoints.clear();
        self.primary.retain(|key, _| !key_of(key).is_multiple_of(divisor)).unwrap();
        self.now.retain(|(key, _), _| !key.is_multiple_of(divisor));
        self.at_cut = self.now.clone();
        let pending = self.primary.snapshot();
        self.standby = self.workers[1].seed(&finish(&mut self.primary, pending).unwrap());
    }

    fn cut(&mut self) {
        for chunk in self.early_chunks.drain(..).chain(self.primary.cut(true)) {
            self.standby.apply(&chunk).unwrap();
        }
        self.at_cut = self.now.clone();
    }

    /// The snapshot may be of either state, since they may have traded places.
    fn finish(&mut self, pending: PendingSnapshot) -> Snapshot {
        let mut ready = Box::pin(pending.ready());
        let outcome = eventually(|| {
            self.happen(&Event::Maintain);
            ready.as_mut().now_or_never()
        });
        outcome.unwrap()
    }

    /// A former primary's must be as they were, whatever it has applied since.
    fn check_snapshots(&mut self, count: usize) {
        for (pending, then) in Vec::from_iter(self.snapshots.drain(..count.min(self.snapshots.len()))) {
            let worker = Worker::new(ROOMY);
            check(&mut worker.seed(&self.finish(pending)), &then);
        }
    }

    fn follow(&mut self, age: usize) {
        let age = age.min(self.checkpoints.len().saturating_sub(1));
        let Some((pending, mark, is_primary)) = self.checkpoints.remove(age) else { return };
        let snapshot = self.finish(pending);
        let (state, worker) = if is_primary { (&mut self.primary, 0) } else { (&mut self.standby, 1) };
        state.follow(mark, self.workers[worker].receive(&snapshot).unwrap());
    }

    fn peek(&self, keys: &[u16]) {
        for (state, model) in [(&self.primary, &self.now), (&self.standby, &self.at_cut)] {
            for (&key, peek) in Vec::from_iter(keys.iter().map(|key| (key, state.peek(&key_bytes(*key))))) {
                assert_eq!(peek.value(0).unwrap(), model.get(&(key, 0)).map(Vec::as_slice), "key {key}");
            }
        }
    }

    fn promote(&mut self) {
        self.check_snapshots(usize::MAX);
        self.checkpoints.clear();
        self.early_chunks.clear();
        self.now = self.at_cut.clone();
        self.workers.swap(0, 1);
        std::mem::swap(&mut self.primary, &mut self.standby);
        assert!(self.primary.cut(true).is_empty(), "what a standby applied is not its own change");
        self.snapshots.extend(self.reserve.take());
        let pending = self.primary.snapshot();
        self.standby = self.workers[1].seed(&finish(&mut self.primary, pending).unwrap());
    }

    fn trade(&mut self) {
        self.cut();
        self.checkpoints.iter_mut().for_each(|(_, _, is_primary)| *is_primary ^= true);
        self.workers.swap(0, 1);
        std::mem::swap(&mut self.primary, &mut self.standby);
        if let Some(reserve) = self.reserve.take() {
            step(&mut self.primary, &mut self.now, &[(0, 0, Edit::Read)]);
            self.snapshots.push(reserve);
        }
    }

    fn restore(&mut self, open: fn(&Worker, &Snapshot) -> State) {
        self.reserve = None;
        self.cut();
        self.check_snapshots(usize::MAX);
        self.checkpoints.clear();
        let pending = self.primary.snapshot();
        let snapshot = finish(&mut self.primary, pending).unwrap();
        [self.primary, self.standby] = self.workers.each_ref().map(|worker| open(worker, &snapshot));
    }
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 48, max_shrink_time: 20_000, ..ProptestConfig::default() })]

    #[test]
    fn a_primary_its_standby_and_its_snapshots_agree_with_a_map(
        budgets in prop::array::uniform2(prop::sample::select(vec![0, 50 << 10, 150 << 10, 400 << 10, ROOMY])),
        events in vec(events(), 0..120),
    ) {
        let mut world = World::new(budgets);
        events.iter().for_each(|event| world.happen(event));
        world.cut();
        world.reserve.is_some().then(|| world.trade());
        world.check_snapshots(usize::MAX);
        check(&mut world.primary, &world.now);
        check(&mut world.standby, &world.now);
    }
}

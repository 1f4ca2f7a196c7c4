//! The events of one seed, and what must hold after each.

use super::gates::Held;
use super::node::Node;
use crate::replica::Replica;
use futures::{StreamExt, TryStreamExt};
use object_store::memory::InMemory;
use object_store::{ObjectStore, ObjectStoreExt};
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};
use tarn_protocol::worker::{Checkpointing, Replication};
use tarn_protocol::{Assignment, Epoch, Placement, Record, Role, TaskId, Tick};
use tarn_state::{Checkpoints, Chore, Folder, Pool, State};

const TASK: TaskId = TaskId(0);
const KEYS: u16 = 400;
/// After this many rounds a wait lets the primary and the uploader read the bucket, since that may be what it waits for.
const GATED_ROUNDS_MAX: usize = 150;
const SETTLING_ROUNDS: usize = 60;
const STUCK_AFTER: Duration = Duration::from_secs(120);

type Rows = BTreeMap<u16, Vec<u8>>;

#[derive(Clone, Copy)]
struct Seat {
    role: Role,
    is_thin: bool,
}

pub struct World<'a> {
    pub nodes: &'a mut [Node; 3],
    seed: u64,
    random: fastrand::Rng,
    story: Vec<String>,
    bucket: Arc<InMemory>,
    /// The test's own way to the bucket, which nothing holds up.
    store: Checkpoints,
    record: Record,
    seats: [Option<Seat>; 3],
    primary: usize,
    tick: Tick,
    now: Rows,
    at_cut: Rows,
    /// Of the last complete checkpoint, and of the one that is being uploaded, with its uploader.
    complete: Rows,
    uploading: Option<(Rows, usize)>,
    /// Whether that is an heir.
    is_inherited: bool,
    /// A former primary that goes on with its upload, and may replace its heir's part at any time until the next checkpoint.
    rival: Option<usize>,
}

impl<'a> World<'a> {
    /// A job with a primary that has its rows, and nothing else.
    pub fn new(nodes: &'a mut [Node; 3], seed: u64) -> World<'a> {
        // No late note of the last seed's is taken for this one's, since roles and instances are never used again.
        let former = nodes[0].driver.assignment.clone();
        let assignment = Arc::new(Assignment {
            instance: former.instance + 1,
            epoch: Epoch(former.epoch.0 + 1000),
            members: nodes.iter().map(|node| node.process().me.clone()).collect(),
            tasks: vec![Placement::default()],
            ..Assignment::default()
        });
        let bucket = Arc::new(InMemory::new());
        nodes.iter_mut().for_each(|node| node.enter(&assignment, &bucket));
        let mut world = World {
            nodes,
            seed,
            random: fastrand::Rng::with_seed(seed),
            story: Vec::new(),
            store: Checkpoints::in_store(bucket.clone()),
            bucket,
            record: Record { assignment, ..Record::default() },
            seats: [None; 3],
            primary: 0,
            tick: Tick::ZERO,
            now: Rows::new(),
            at_cut: Rows::new(),
            complete: Rows::new(),
            uploading: None,
            is_inherited: false,
            rival: None,
        };
        world.roll_back(0);
        for first in (0..KEYS).step_by(20) {
            world.step((first..first + 20).collect(), fill);
        }
        world
    }

    pub fn take_event(&mut self) {
        let (place, other) = (self.random.usize(..3), (self.primary + self.random.usize(1..3)) % 3);
        let has_checkpoint = self.record.progress.checkpoint != Tick::ZERO;
        match self.random.usize(..100) {
            0..15 => self.take_steps(),
            15..19 => _ = self.cut(),
            19..23 => self.begin_checkpoint(),
            23..35 => self.pass_a_checkpoint(),
            35..60 if self.seats[other].is_none() => {
                let is_thin = has_checkpoint && self.random.u8(..5) == 0;
                self.held_up(other, |world| world.join(other, is_thin));
            }
            35..45 => self.await_joining(other),
            45..60 if self.has_joined(other) => {
                self.held_up(other, World::take_steps);
                self.take_over(other);
                (self.random.u8(..4) == 0).then(|| self.lose_an_object());
            }
            60..64 if self.has_joined(other) => self.take_over(other),
            64..69 if self.has_joined(other) => self.trade(other),
            69..71 if self.has_joined(other) => self.change_thinness(other),
            71..75 => self.end_role(other),
            75..78 if has_checkpoint => self.roll_back(place),
            78..81 => self.lose_an_object(),
            81..87 => self.set_gates(place),
            87..95 if self.has_joined(other) => self.fail_during_a_checkpoint(other),
            _ => self.open_gates(),
        }
        self.pause();
        self.check_replicas();
    }

    fn take_steps(&mut self) {
        for _ in 0..self.random.usize(2..8) {
            // A few keys are patched again and again, and seldom written whole. So their patches pile up in a standby's backlog.
            let (count, among) = (self.random.usize(1..30), if self.random.bool() { KEYS / 20 } else { KEYS });
            let mut keys = |among| Vec::from_iter((0..count).map(|_| self.random.u16(..among)));
            let (patched, replaced) = (keys(among), keys(KEYS));
            match self.random.u8(..8) {
                0..2 => self.step(patched, poke),
                2..4 => self.step(patched, resize),
                4..7 => self.step(replaced, fill),
                _ => self.step(replaced, |_, value| value.clear()),
            }
            self.random.bool().then(|| self.cut());
        }
    }

    /// The heir may have its primary's files of that checkpoint, or have gone on for some cuts without them.
    fn fail_during_a_checkpoint(&mut self, heir: usize) {
        self.take_steps();
        self.set_gates(heir);
        self.begin_checkpoint();
        for _ in 0..self.random.usize(..3) {
            self.take_steps();
            self.cut();
            // The primary's upload makes no headway unless it takes rounds too.
            if self.random.bool() { self.pause() } else { self.take_round_on(heir) }
        }
        self.take_over(heir);
        self.random.bool().then(|| self.take_steps());
    }

    fn pass_a_checkpoint(&mut self) {
        self.take_steps();
        self.complete_a_checkpoint();
    }

    /// Holds a worker's transfers up from before `event`, and through up to two checkpoints.
    fn held_up(&mut self, place: usize, event: impl FnOnce(&mut Self)) {
        self.set_gates(place);
        event(self);
        (0..self.random.usize(..3)).for_each(|_| self.pass_a_checkpoint());
        (self.random.u8(..3) > 0).then(|| self.nodes[place].open_bucket());
        self.pause();
    }

    fn await_joining(&mut self, place: usize) {
        self.open_gates();
        self.wait("a standby has joined", |world| world.has_joined(place));
    }

    /// Once nothing holds it up, the job gets two whole standbys and a checkpoint, and all have every row.
    pub fn heal(mut self) {
        self.nodes.iter().for_each(|node| _ = node.bucket.send_replace(Held::default()));
        self.open_gates();
        for place in self.others() {
            if self.seats[place].is_none() {
                self.join(place, false);
            }
            self.await_joining(place);
            if self.seats[place].is_some_and(|seat| seat.is_thin) {
                self.change_thinness(place);
            }
        }
        // The first may have been begun by a former primary.
        (0..2).for_each(|_| self.complete_a_checkpoint());
        self.cut();
        let is_whole =
            |node: &Node| node.driver.counts_on().is_none() && node.driver.replicas.values().all(Replica::is_readable);
        self.wait("every replica has its files", |world| world.nodes.iter().all(is_whole));
        for place in 0..3 {
            assert!(rows_of(self.state(place)) == self.now, "worker {place} has other rows than the map");
        }
        self.prune();
        let parts = self.nodes[0].process().stores.block_on(self.bucket.list(Some(&"job/parts".into())).count());
        assert_eq!(parts, 1, "all checkpoints but the last are pruned");
        (0..3).for_each(|place| self.end_role(place));
        self.nodes.iter().for_each(|node| drop(node.process().local.keep_only_from(Tick::MAX)));
    }

    fn tell(&mut self, what: impl Into<String>) {
        self.story.push(what.into());
    }

    fn others(&self) -> [usize; 2] {
        [1, 2].map(|step| (self.primary + step) % 3)
    }

    pub fn role_on(&self, place: usize) -> Role {
        self.seats[place].expect("it has a role").role
    }

    fn replica(&self, place: usize) -> Option<&Replica> {
        self.nodes[place].driver.replicas.values().next()
    }

    pub fn state(&mut self, place: usize) -> &mut State {
        self.nodes[place]
            .driver
            .replicas
            .values_mut()
            .next()
            .and_then(|it| it.state.as_mut())
            .expect("it has its state")
    }

    pub fn has_joined(&self, place: usize) -> bool {
        self.replica(place).is_some_and(|replica| !replica.is_joining)
    }

    fn next_role(&mut self, place: usize, is_thin: bool) -> Role {
        let assignment = Arc::make_mut(&mut self.record.assignment);
        assignment.epoch.0 += 1;
        self.tick = Tick { epoch: assignment.epoch, ..Tick::ZERO };
        let role = Role { task: TASK, since: assignment.epoch };
        self.seats[place] = Some(Seat { role, is_thin });
        self.announce();
        role
    }

    fn announce(&mut self) {
        self.nodes.iter_mut().for_each(|node| node.hear_of(&self.record));
    }

    fn take_round(&mut self) {
        (0..3).for_each(|place| self.take_round_on(place));
        std::thread::sleep(Duration::from_micros(200));
    }

    fn take_round_on(&mut self, place: usize) {
        let is_stored = self.nodes[place].take_round().is_some_and(|cut| cut == self.record.progress.uploading);
        if is_stored && self.uploading.as_ref().is_some_and(|(_, uploader)| *uploader == place) {
            self.on_uploaded();
        }
    }

    /// Work in the background either hardly moves, or most likely gets as far as its gates allow.
    fn pause(&mut self) {
        let rounds = if self.random.bool() { self.random.usize(..5) } else { SETTLING_ROUNDS };
        self.take_rounds(rounds);
    }

    fn take_rounds(&mut self, rounds: usize) {
        (0..rounds).for_each(|_| self.take_round());
    }

    pub fn wait(&mut self, what: &str, is_so: impl Fn(&mut World) -> bool) {
        let (began, mut rounds) = (Instant::now(), 0..);
        while !is_so(self) {
            assert!(began.elapsed() < STUCK_AFTER, "it never came about that {what}");
            if rounds.next() == Some(GATED_ROUNDS_MAX) {
                let uploader = self.uploading.as_ref().map(|(_, uploader)| *uploader);
                uploader.into_iter().chain([self.primary]).for_each(|place| self.nodes[place].open_bucket());
            }
            self.take_round();
        }
    }

    fn set_gates(&mut self, place: usize) {
        let held = Held { parts: self.random.bool(), downloads: self.random.bool(), all: false };
        let bytes_max = [1, 12 << 10, 100 << 10, 200 << 10, usize::MAX][self.random.usize(..5)];
        self.tell(format!("worker {place} has {held:?}, and the primary sends {bytes_max} bytes"));
        self.nodes[place].bucket.send_replace(held);
        self.nodes[self.primary].line.send_modify(|line| line.bytes_max = bytes_max);
    }

    fn open_gates(&mut self) {
        self.tell("the gates open");
        for node in self.nodes.iter() {
            node.open_bucket();
            node.line.send_modify(|line| line.bytes_max = usize::MAX);
        }
    }

    /// An empty value stands for no row.
    fn step(&mut self, keys: Vec<u16>, edit: fn(&mut fastrand::Rng, &mut Vec<u8>)) {
        self.wait("the primary can step", |world| world.replica(world.primary).is_some_and(Replica::may_step));
        let (mut rows, mut now, mut random) = (Vec::new(), std::mem::take(&mut self.now), self.random.fork());
        let (state, names) = (self.state(self.primary), Vec::from_iter(keys.iter().map(|key| key.to_le_bytes())));
        state.resolve(&Vec::from_iter(names.iter().map(|name| &name[..])), &mut rows).unwrap();
        for (key, row) in keys.into_iter().zip(rows) {
            let mut value = now.remove(&key).unwrap_or_default();
            assert!(state.get(row, 0).unwrap_or_default() == value, "the primary has a wrong row for key {key}");
            edit(&mut random, &mut value);
            if value.is_empty() {
                state.clear(row, 0);
            } else {
                state.set(row, 0, &value);
                now.insert(key, value);
            }
        }
        state.end_step();
        self.now = now;
    }

    pub fn patch_every_row(&mut self) {
        for first in (0..KEYS).step_by(50) {
            self.step((first..first + 50).collect(), |random, value| {
                let start = random.usize(..value.len() / 8 * 7);
                let end = start + value.len() / 8;
                random.fill(&mut value[start..end]);
            });
        }
    }

    /// Gives the size of its changes.
    pub fn cut(&mut self) -> usize {
        let chunks = self.state(self.primary).cut(true);
        let size_bytes = chunks.iter().map(|chunk| chunk.len()).sum();
        for (place, Seat { role, .. }) in self.standbys() {
            chunks.iter().for_each(|chunk| self.nodes[place].driver.hold(role, chunk.clone()));
            self.nodes[place].driver.apply(role, size_bytes);
        }
        self.at_cut = self.now.clone();
        size_bytes
    }

    fn standbys(&self) -> Vec<(usize, Seat)> {
        self.others().into_iter().filter_map(|place| Some((place, self.seats[place]?))).collect()
    }

    fn snapshot(&mut self, chore: Chore) -> Tick {
        self.tick = self.tick.next_span(chore == Chore::Checkpoint);
        let primary = self.role_on(self.primary);
        self.nodes[self.primary].driver.keep_snapshot(primary, self.tick, chore);
        self.tick
    }

    pub fn join(&mut self, place: usize, is_thin: bool) {
        self.tell(format!("worker {place} joins, thin: {is_thin}"));
        self.cut();
        let (standby, from) = (self.next_role(place, is_thin), self.nodes[self.primary].process().me.id);
        let (cut, checkpoint) = (self.snapshot(Chore::Rebuild), self.record.progress.checkpoint);
        self.nodes[place].driver.copy_snapshot(standby, from, cut, checkpoint, is_thin);
    }

    fn begin_checkpoint(&mut self) {
        if self.uploading.is_some() {
            return;
        }
        self.cut();
        self.is_inherited = false;
        self.rival.take().into_iter().for_each(|rival| self.nodes[rival].driver.cancel_upload(TASK));
        let (cut, primary) = (self.snapshot(Chore::Checkpoint), self.role_on(self.primary));
        self.tell(format!("checkpoint {cut} begins"));
        (self.record.progress.uploading, self.uploading) = (cut, Some((self.now.clone(), self.primary)));
        self.announce();
        let driver = &mut self.nodes[self.primary].driver;
        let from = driver.process.me.id;
        driver.upload(primary, cut, "meta".into());
        driver.name_base(TASK, self.record.progress.checkpoint);
        driver.release_snapshot(primary, cut);
        for (place, Seat { role, is_thin }) in self.standbys() {
            match is_thin {
                true => self.nodes[place].driver.mark_checkpoint(role, cut),
                false => self.nodes[place].driver.follow_files(role, from, cut),
            }
            self.nodes[place].driver.keep_reserve(role);
        }
    }

    pub fn complete_a_checkpoint(&mut self) {
        self.begin_checkpoint();
        self.wait("a checkpoint completes", |world| world.uploading.is_none());
    }

    /// Opens the checkpoint on an empty disk, and then does as the leader would.
    fn on_uploaded(&mut self) {
        let (progress, runtime) = (&mut self.record.progress, self.nodes[0].process().stores.clone());
        let (before, cut) = (progress.checkpoint, std::mem::take(&mut progress.uploading));
        (progress.checkpoint, self.complete) = (cut, self.uploading.take().expect("it was being uploaded").0);
        self.tell(format!("checkpoint {cut} is complete"));
        self.nodes.iter_mut().for_each(|node| node.driver.drop_reserve(TASK));
        self.announce();
        for (place, seat) in self.standbys().into_iter().filter(|(_, seat)| seat.is_thin) {
            self.nodes[place].driver.follow_checkpoint(seat.role, cut);
        }
        let seated = self.nodes.iter().filter(|node| !node.driver.replicas.is_empty());
        seated.for_each(|node| drop(node.process().local.keep_only_from(before)));
        self.prune();

        let dir = tempfile::tempdir().unwrap();
        let (snapshot, _) = runtime.block_on(self.store.download(TASK, cut, &Folder::new(dir.path().into()))).unwrap();
        let mut state = State::open(&Pool::new(1 << 30).unwrap(), &snapshot).unwrap();
        assert!(rows_of(&mut state) == self.complete, "checkpoint {cut} has other rows than the map had");
    }

    fn prune(&mut self) {
        let in_use = self.nodes.iter().filter_map(|node| node.driver.counts_on());
        let oldest = in_use.fold(self.record.progress.checkpoint, Tick::min);
        self.nodes[0].process().stores.block_on(self.store.prune(oldest, &[TASK])).unwrap();
    }

    /// Its worker may lose its disk too. Otherwise it has local copies to return with.
    fn end_role(&mut self, place: usize) {
        let Some(Seat { role, .. }) = self.seats[place].take() else { return };
        if self.is_inherited {
            self.cancel_upload_of(place);
        }
        let (keeps_disk, node) = (self.random.bool(), &mut self.nodes[place]);
        node.driver.retire(role);
        node.line.send_modify(|line| line.severed += 1);
        if !keeps_disk {
            node.process().local.keep_only_from(Tick::MAX);
            self.cancel_upload_of(place);
        }
        self.tell(format!("worker {place} loses its role, and keeps its disk: {keeps_disk}"));
    }

    fn cancel_upload_of(&mut self, place: usize) {
        if self.uploading.take_if(|(_, uploader)| *uploader == place).is_some() {
            self.nodes[place].driver.cancel_upload(TASK);
            self.record.progress.uploading = Tick::ZERO;
        }
    }

    fn take_over(&mut self, place: usize) {
        let (former, cut, owed) = (self.primary, self.record.progress.uploading, self.uploading.clone());
        self.end_role(former);
        self.now = self.at_cut.clone();
        let has_reserve = self.nodes[place].driver.uploads.reserves.contains_key(&TASK);
        let Some((rows, _)) = owed.filter(|(_, uploader)| *uploader == former && has_reserve) else {
            return self.promote(place);
        };
        self.tell(format!("worker {place} inherits checkpoint {cut}"));
        self.rival = self.rival.or(self.uploading.is_some().then_some(former));
        (self.record.progress.uploading, self.uploading, self.is_inherited) = (cut, Some((rows, place)), true);
        let (heir, base) = (self.appoint(place), self.record.progress.checkpoint);
        self.nodes[place].driver.upload_reserve(heir, cut, base, "meta".into());
        self.await_start(place);
    }

    fn trade(&mut self, place: usize) {
        self.cut();
        let (former, primary) = (self.primary, self.role_on(self.primary));
        let standby = self.next_role(former, false);
        self.tell(format!("worker {former} is demoted"));
        self.nodes[former].driver.demote(primary, standby);
        self.promote(place);
    }

    fn promote(&mut self, place: usize) {
        self.appoint(place);
        self.await_start(place);
    }

    fn appoint(&mut self, place: usize) -> Role {
        self.tell(format!("worker {place} is promoted"));
        if self.seats[place].is_some_and(|seat| seat.is_thin) {
            self.change_thinness(place);
        }
        let standby = self.role_on(place);
        let primary = self.next_role(place, false);
        self.primary = place;
        self.nodes[place].driver.forget(standby);
        self.nodes[place].driver.promote(standby, primary);
        for (other, seat) in self.standbys() {
            if self.has_joined(other) { self.nodes[other].driver.forget(seat.role) } else { self.end_role(other) }
        }
        primary
    }

    fn await_start(&mut self, place: usize) {
        self.wait("the new primary can start", |world| world.replica(place).is_some_and(Replica::can_start));
        if self.random.bool() {
            // Its downloads end before it has written anything.
            self.nodes[place].open_bucket();
            self.take_rounds(SETTLING_ROUNDS);
            self.wait("the downloads end", |world| !world.nodes[place].process().stored_files.are_in_use());
        }
        self.pause();
    }

    fn change_thinness(&mut self, place: usize) {
        let (seat, driver) = (self.seats[place].as_mut().expect("it has a seat"), &mut self.nodes[place].driver);
        seat.is_thin ^= true;
        match seat.is_thin {
            true => driver.follow_checkpoint(seat.role, self.record.progress.checkpoint),
            false => driver.fill(seat.role),
        }
        self.tell(format!("worker {place} changes its thinness"));
    }

    fn roll_back(&mut self, place: usize) {
        for place in 0..3 {
            self.cancel_upload_of(place);
            self.end_role(place);
        }
        self.tell(format!("worker {place} restores the checkpoint"));
        (self.primary, self.now, self.at_cut) = (place, self.complete.clone(), self.complete.clone());
        let primary = self.next_role(place, false);
        self.nodes[place].driver.restore_from(primary, self.record.progress.checkpoint, None, None);
        self.wait("the primary is restored", |world| world.replica(place).is_some_and(Replica::can_start));
    }

    /// Only while every replica has all its files. The next checkpoint must then mend the loss.
    fn lose_an_object(&mut self) {
        let is_whole =
            |node: &Node| node.driver.counts_on().is_none() && node.driver.replicas.values().all(Replica::is_readable);
        if self.uploading.is_some() || self.rival.is_some() || !self.nodes.iter().all(is_whole) {
            return;
        }
        let runtime = self.nodes[0].process().stores.clone();
        let objects: Vec<_> = runtime.block_on(self.bucket.list(Some(&"job/files".into())).try_collect()).unwrap();
        let Some(largest) = objects.into_iter().max_by_key(|object| object.size) else { return };
        self.tell(format!("{} is lost", largest.location));
        runtime.block_on(self.bucket.delete(&largest.location)).unwrap();
        self.complete_a_checkpoint();
    }

    fn check_replicas(&mut self) {
        self.prune();
        for place in 0..3 {
            let Some(state) = self.replica(place).and_then(|replica| replica.state.as_ref()) else { continue };
            let is_thin = self.seats[place].is_some_and(|seat| seat.is_thin);
            let is_protecting = !is_thin && !self.nodes[place].driver.lacks_files();
            assert!(!is_protecting || state.has_all_files(), "worker {place} lacks files, and does not say so");
            for file in state.tails().missing() {
                file.read(0..1).unwrap_or_else(|error| panic!("worker {place} cannot reach a file: {error}"));
            }
            if place != self.primary && self.replica(place).is_some_and(Replica::is_up_to_date) {
                let mut random = self.random.clone();
                for key in (0..10).map(|_| random.u16(..KEYS)) {
                    let row = state.peek(&key.to_le_bytes());
                    let is_right = row.value(0).unwrap() == self.at_cut.get(&key).map(Vec::as_slice);
                    assert!(is_right, "worker {place} has a wrong row for key {key}");
                }
            }
        }
    }
}

impl Drop for World<'_> {
    fn drop(&mut self) {
        if std::thread::panicking() {
            eprintln!("seed {} has failed, after:\n  {}", self.seed, self.story.join("\n  "));
        }
    }
}

fn rows_of(state: &mut State) -> Rows {
    let mut rows = Rows::new();
    let note = |key: &[u8], _, value: &[u8]| {
        rows.insert(u16::from_le_bytes(key.try_into().unwrap()), value.to_vec());
        Ok::<_, tarn_state::Error>(())
    };
    state.scan(note).map(|()| rows).unwrap()
}

/// Some rows share a block, and some have one to themselves.
fn fill(random: &mut fastrand::Rng, value: &mut Vec<u8>) {
    value.resize(if random.u8(..4) == 0 { random.usize(200..900) } else { random.usize(2000..3500) }, 0);
    random.fill(value);
}

fn poke(random: &mut fastrand::Rng, value: &mut Vec<u8>) {
    value.resize(value.len().max(1), 0);
    let place = random.usize(..value.len());
    value[place] = random.u8(..);
}

/// It ends in a patch that fits only the length before.
fn resize(random: &mut fastrand::Rng, value: &mut Vec<u8>) {
    value.resize(value.len().saturating_add_signed(random.isize(-40..20)), 0);
}

//! One worker's part in a *wave*, in which all the input of one tick crosses the whole job.
//!
//! A task's *depth* is the number of shuffles before it. The tasks of one depth step once, and when their frames have
//! left, the worker [says so](Signal::Passed) on every link. The next depth steps as soon as all its peers have said the
//! same. So a wave costs one step for each task and one packet for each link and shuffle, and is as quick as the machines.
//!
//! Nothing but speed depends on it. Each depth has a deadline, and a frame that misses its wave goes with the next.

use super::Attends;
use std::collections::BTreeMap;
use std::time::{Duration, Instant};
use tarn_protocol::message::Signal;
use tarn_protocol::worker::Polled;
use tarn_protocol::{Assignment, TaskId, Topology, WorkerId};

/// A source is waited for if it has had input in all of the last eight waves.
const STEADY_INPUT: u8 = u8::MAX;
/// A depth is announced if it has sent frames to other workers in this many of them.
const SHUFFLES_MIN: u32 = 4;
/// A peer is waited for if it has announced that depth in one of this many last waves.
const EXPECTED_WAVES: u64 = 2;

pub(super) struct Wave {
    topology: Topology,
    /// That of each vertex.
    depths: Vec<usize>,
    levels: Vec<Level>,
    tasks: BTreeMap<TaskId, Task>,
    standbys: BTreeMap<TaskId, Standby>,
    /// The number of this worker's latest wave, and the highest that a peer has announced.
    number: u64,
    newest: u64,
    /// While a wave is under way: when it began, and the time that each depth gets.
    times: Option<(Instant, Duration)>,
    /// How many depths this worker has been through.
    passed: usize,
}

/// All that concerns one depth.
#[derive(Clone, Default)]
struct Level {
    /// How many of this worker's tasks are not yet [done](Progress::Done).
    unfinished: usize,
    /// A bit for each recent wave in which it sent frames to other workers, with the latest lowest.
    shuffles: u8,
    /// The latest wave in which each peer has announced it.
    announced: BTreeMap<WorkerId, u64>,
}

struct Task {
    depth: usize,
    progress: Progress,
    /// A bit for each earlier wave in which it stepped, and whether it has in this one.
    steps: u8,
    has_stepped: bool,
    standbys: Vec<WorkerId>,
}

/// One of this worker's standbys. Its primary waits for an answer in each wave in which it steps.
struct Standby {
    depth: usize,
    primary: WorkerId,
    /// Whether it has answered in this wave.
    has_answered: bool,
}

#[derive(Clone, Copy, PartialEq)]
enum Progress {
    AwaitsTurn,
    /// It waits for its rows or its input, or its frames wait for a standby.
    Begun,
    Done,
}

impl Wave {
    pub fn new(topology: Topology) -> Wave {
        let mut depths: Vec<usize> = Vec::new();
        for vertex in topology.vertices() {
            depths.push(vertex.upstreams.iter().map(|upstream| depths[upstream.0] + 1).max().unwrap_or(0));
        }
        let levels = vec![Level::default(); depths.iter().max().map_or(1, |depth| depth + 1)];
        Wave {
            topology,
            depths,
            levels,
            tasks: BTreeMap::new(),
            standbys: BTreeMap::new(),
            number: 0,
            newest: 0,
            times: None,
            passed: 0,
        }
    }

    /// Takes the assignment of a new epoch, which ends any wave.
    pub fn follow(&mut self, assignment: &Assignment, me: WorkerId) {
        (self.tasks, self.standbys) = Default::default();
        for (task, placement) in (0..).map(TaskId).zip(&assignment.tasks) {
            let (depth, primary) = (self.depth_of(task), placement.primary);
            if primary == me {
                let standbys = placement.standbys.iter().map(|seat| seat.worker).collect();
                self.tasks
                    .insert(task, Task { depth, progress: Progress::Done, steps: 0, has_stepped: false, standbys });
            } else if placement.seat(me).is_some() {
                self.standbys.insert(task, Standby { depth, primary, has_answered: false });
            }
        }
        self.levels.iter_mut().for_each(|level| level.announced.clear());
        self.end();
    }

    fn depth_of(&self, task: TaskId) -> usize {
        self.depths[self.topology.locate(task).0.0]
    }

    /// Begins a wave that may last `time`.
    pub fn begin(&mut self, now: Instant, time: Duration) {
        self.number = self.newest.max(self.number.saturating_add(1));
        (self.times, self.passed) = (Some((now, time / self.levels.len() as u32)), 0);
        self.levels.iter_mut().for_each(|level| (level.unfinished, level.shuffles) = (0, level.shuffles << 1));
        self.standbys.values_mut().for_each(|standby| standby.has_answered = false);
        for task in self.tasks.values_mut() {
            task.steps = task.steps << 1 | u8::from(std::mem::take(&mut task.has_stepped));
            task.progress = Progress::AwaitsTurn;
            self.levels[task.depth].unfinished += 1;
        }
    }

    pub fn end(&mut self) {
        self.times = None;
    }

    pub fn is_under_way(&self) -> bool {
        self.times.is_some()
    }

    /// Whether a peer has begun a later wave than this worker.
    pub fn is_overtaken(&self) -> bool {
        self.newest > self.number
    }

    pub fn on_announced(&mut self, peer: WorkerId, wave: u64, depth: u32) {
        if let Some(level) = self.levels.get_mut(depth as usize) {
            level.announced.insert(peer, wave);
            self.newest = self.newest.max(wave);
        }
    }

    /// Notes that a standby here has been sent steps.
    pub fn note_answer(&mut self, task: TaskId) {
        self.standbys.entry(task).and_modify(|standby| standby.has_answered = true);
    }

    /// Whether any task may step now.
    pub fn has_turns(&self, now: Instant) -> bool {
        self.tasks.values().any(|task| self.has_turn(task, now))
    }

    fn has_turn(&self, task: &Task, now: Instant) -> bool {
        let is_open = || (0..task.depth).all(|depth| self.is_complete(depth, now));
        self.is_under_way() && task.progress != Progress::Done && !task.has_stepped && is_open()
    }

    /// Whether `task` has had its turn in the wave under way, and is not yet done.
    pub fn has_begun(&self, task: TaskId) -> bool {
        self.tasks.get(&task).is_some_and(|own| own.progress == Progress::Begun)
    }

    /// Whether `task` may step now.
    pub fn take_turn(&mut self, task: TaskId, now: Instant) -> bool {
        let has_turn = self.tasks.get(&task).is_some_and(|own| self.has_turn(own, now));
        if has_turn {
            self.tasks.entry(task).and_modify(|own| own.progress = Progress::Begun);
        }
        has_turn
    }

    pub fn note_polled(&mut self, task: TaskId, polled: Polled) {
        let Some(own) = self.tasks.get_mut(&task).filter(|own| own.progress != Progress::Done) else { return };
        if let Polled::Live { has_stepped, has_frames, holds_frames } = polled {
            own.has_stepped |= has_stepped && own.progress == Progress::Begun;
            let expects_step = has_frames || own.depth == 0 && own.steps == STEADY_INPUT;
            if own.progress == Progress::AwaitsTurn || holds_frames || expects_step && !own.has_stepped {
                return;
            }
        }
        own.progress = Progress::Done;
        self.levels[own.depth].unfinished -= 1;
    }

    /// Notes that `task` has sent frames to another worker.
    pub fn note_shuffle(&mut self, task: TaskId) {
        self.tasks.get(&task).into_iter().for_each(|own| self.levels[own.depth].shuffles |= 1);
    }

    /// Ends a round that began `now`. Gives what all peers should be told, and ends the wave after its last depth.
    pub fn advance(&mut self, now: Instant) -> Vec<Signal> {
        let mut signals = Vec::new();
        while self.is_under_way() && self.has_passed(self.passed, now) {
            let signal = Signal::Passed { wave: self.number, depth: self.passed as u32 };
            signals.extend((self.levels[self.passed].shuffles.count_ones() >= SHUFFLES_MIN).then_some(signal));
            self.passed += 1;
            if self.passed == self.levels.len() {
                self.end();
            }
        }
        signals
    }

    /// In a wave: until when this worker waits at most, and for whom.
    pub fn awaited(&self, now: Instant) -> (Instant, Attends) {
        // A task may come before one of a lower depth in a round, and then needs another.
        let has_missed_turn =
            self.tasks.values().any(|it| it.progress == Progress::AwaitsTurn && self.has_turn(it, now));
        let depth = (0..self.levels.len()).find(|depth| !self.is_complete(*depth, now));
        let Some(depth) = depth.filter(|_| !has_missed_turn) else { return (now, Attends::AllFrom(now)) };
        let begun = self.tasks.values().filter(|task| task.progress == Progress::Begun);
        let may_ask = |it: &&Standby| {
            let has_passed = |level: &Level| level.announced.get(&it.primary) >= Some(&self.number);
            it.depth <= depth && !it.has_answered && !self.levels[it.depth..].iter().any(has_passed)
        };
        let askers = self.standbys.values().filter(may_ask).map(|standby| standby.primary);
        let any = begun.flat_map(|task| task.standbys.iter().copied()).chain(askers).collect();
        let all = self.late_peers(depth).filter(|_| self.levels[depth].unfinished == 0).collect();
        (self.deadline(depth).unwrap_or(now), Attends::Peers { any, all })
    }

    /// Whether a source has had its turn, and waits for the input that it usually has.
    pub fn awaits_input(&self) -> bool {
        self.passed == 0
            && self.tasks.values().any(|it| it.depth == 0 && it.progress == Progress::Begun && !it.has_stepped)
    }

    fn has_passed(&self, depth: usize, now: Instant) -> bool {
        self.is_overdue(depth, now) || self.levels[depth].unfinished == 0
    }

    fn is_complete(&self, depth: usize, now: Instant) -> bool {
        self.is_overdue(depth, now) || self.levels[depth].unfinished == 0 && self.late_peers(depth).next().is_none()
    }

    fn is_overdue(&self, depth: usize, now: Instant) -> bool {
        self.deadline(depth).is_none_or(|deadline| now >= deadline)
    }

    fn deadline(&self, depth: usize) -> Option<Instant> {
        self.times.filter(|_| !self.is_overtaken()).map(|(began, each)| began + each * (depth as u32 + 1))
    }

    fn late_peers(&self, depth: usize) -> impl Iterator<Item = WorkerId> {
        let lately = self.number.saturating_sub(EXPECTED_WAVES)..self.number;
        self.levels[depth].announced.iter().filter(move |(_, wave)| lately.contains(wave)).map(|(peer, _)| *peer)
    }
}

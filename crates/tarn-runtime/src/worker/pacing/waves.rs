//! In which slot each of a small worker's tasks steps.
//!
//! A step and a packet cost far more than a record. So records cross the job in *waves*, one in each period: the sources
//! step in the first slot, their consumers in the next, and so on. A task then steps once in a period and not once in a
//! slot, while a record still waits only one slot at each shuffle. Timers and answers go along with the next wave.
//!
//! The leader ends each tick just after a wave has passed. So the time that a record waits for its wave is the time
//! that its output would otherwise have waited for the tick.

use super::cadence::{Cadence, Moment};
use std::time::{Duration, Instant};
use tarn_protocol::{TaskId, Topology, VertexId};

/// A source that has fed only one task for this long is taken to feed its partner, which is on the same worker.
const SHUFFLE_MEMORY: Duration = Duration::from_secs(1);

pub(super) struct Waves {
    topology: Topology,
    /// For each vertex, how many shuffles lie before it, and until when it counts as sending to other workers.
    depths: Vec<u32>,
    shuffles_until: Vec<Option<Instant>>,
    /// The tasks that have stepped within the last period or so. A small worker has few.
    rests: Vec<Rest>,
}

struct Rest {
    task: TaskId,
    is_source: bool,
    /// When it may step for frames again, and when for anything else.
    next_slot: Instant,
    next_wave: Instant,
}

/// Why a task might step.
#[derive(Clone, Copy)]
pub(crate) enum Need {
    /// Waiting for a wave would lower its throughput.
    Pressing,
    Frames,
    /// It may have messages, answers or timers.
    Other,
}

impl Waves {
    pub fn new(topology: Topology) -> Waves {
        let shuffles_until = vec![None; topology.vertices().len()];
        Waves { depths: depths(&topology, |_| false), shuffles_until, topology, rests: Vec::new() }
    }

    pub fn begin_round(&mut self, now: Instant) {
        self.rests.retain(|rest| rest.next_wave > now);
    }

    /// The time from which `task` may step.
    pub fn turn_of(&self, task: TaskId, need: Need, moment: &Moment) -> Instant {
        let rest = self.rests.iter().find(|rest| rest.task == task);
        let (next_slot, next_wave) = rest.map_or((moment.now, moment.now), |rest| (rest.next_slot, rest.next_wave));
        match need {
            Need::Pressing => next_slot,
            // Frames that come early wait for the rest of their wave. Those that come late run after it.
            Need::Frames => next_slot.max(moment.at(self.phase_of(self.topology.locate(task).0, moment.cadence))),
            Need::Other => next_wave,
        }
    }

    pub fn note_step(&mut self, task: TaskId, frames_made: usize, moment: &Moment) {
        let vertex = self.topology.locate(task).0;
        let is_source = self.topology.vertices()[vertex.0].upstreams.is_empty();
        if is_source {
            self.note_source_step(vertex, frames_made > 1, moment.now);
        }
        // A task that is very late skips a wave. Otherwise a source could go on stepping just before each.
        let gap = (moment.cadence.period - moment.cadence.slot()) / 2;
        let next_wave = moment.next(self.phase_of(vertex, moment.cadence), gap);
        self.rests.retain(|rest| rest.task != task);
        self.rests.push(Rest { task, is_source, next_slot: moment.next_slot(), next_wave });
    }

    fn note_source_step(&mut self, vertex: VertexId, has_shuffled: bool, now: Instant) {
        let before = self.shuffles_until[vertex.0];
        let until = if has_shuffled { Some(now + SHUFFLE_MEMORY) } else { before.filter(|until| *until > now) };
        self.shuffles_until[vertex.0] = until;
        if until.is_some() != before.is_some() {
            self.depths = depths(&self.topology, |source| self.shuffles_until[source.0].is_some());
        }
    }

    /// When the first of the tasks that have lately stepped has its next wave.
    pub fn next_wave(&self) -> Option<Instant> {
        self.rests.iter().map(|rest| rest.next_wave).min()
    }

    /// Whether input is being gathered for the next wave.
    pub fn is_gathering(&self) -> bool {
        self.rests.iter().any(|rest| rest.is_source)
    }

    fn phase_of(&self, vertex: VertexId, cadence: Cadence) -> Duration {
        cadence.slot() * (self.depths[vertex.0] % cadence.slots)
    }
}

/// How far into a period the last tasks of a wave step, at the latest.
pub(crate) fn last_phase(topology: &Topology, cadence: Cadence) -> Duration {
    cadence.slot()
        * (super::cadence::x("X_D", depths(topology, |_| true).into_iter().max().unwrap_or(0)) % cadence.slots)
}

/// How many shuffles lie before each vertex. A source that `shuffles` does not only feed its partner.
fn depths(topology: &Topology, shuffles: impl Fn(VertexId) -> bool) -> Vec<u32> {
    let partner_of = |vertex| Some(topology.locate(topology.partner(topology.tasks_of(vertex).next()?)?).0);
    let mut depths = Vec::new();
    for (index, vertex) in topology.vertices().iter().enumerate() {
        let is_local = |upstream| partner_of(upstream) == Some(VertexId(index)) && !shuffles(upstream);
        let through = |upstream: &VertexId| depths[upstream.0] + u32::from(!is_local(*upstream));
        depths.push(vertex.upstreams.iter().map(through).max().unwrap_or(0));
    }
    depths
}

#[cfg(test)]
pub(super) mod tests {
    use super::super::cadence::tests::{MS, cadence};
    use super::*;
    use tarn_protocol::Vertex;

    /// A source, and three vertices after it, each with one task.
    pub fn chain() -> Topology {
        let upstreams = |index: usize| index.checked_sub(1).map(VertexId).into_iter().collect();
        Topology::new((0..4).map(|index| Vertex { parallelism: 1, upstreams: upstreams(index), sink: false }).collect())
    }

    struct Story(Waves, Instant);

    impl Story {
        fn new() -> Story {
            Story(Waves::new(chain()), Instant::now())
        }

        fn at(&mut self, ms: u32) -> Moment {
            self.0.begin_round(self.1 + MS * ms);
            cadence(8, 48).moment(self.1 + MS * ms, u64::from(ms) * 1000)
        }

        fn step(&mut self, ms: u32, task: u32, frames_made: usize) {
            let moment = self.at(ms);
            self.0.note_step(TaskId(task), frames_made, &moment);
        }

        fn turn_ms(&mut self, ms: u32, task: u32, need: Need) -> u128 {
            let moment = self.at(ms);
            (self.0.turn_of(TaskId(task), need, &moment) - self.1).as_millis()
        }
    }

    #[test]
    fn a_sources_partner_steps_with_it_unless_the_source_shuffles() {
        let mut story = Story::new();
        story.step(0, 0, 1);
        assert_eq!([1, 2, 3].map(|task| story.turn_ms(0, task, Need::Frames)), [0, 2, 4]);
        story.step(10, 0, 8);
        assert_eq!([1, 2, 3].map(|task| story.turn_ms(10, task, Need::Frames)), [12, 14, 16]);
        story.step(2000, 0, 1);
        assert_eq!(story.turn_ms(2000, 1, Need::Frames), 2000);
    }

    #[test]
    fn late_frames_run_after_their_wave_and_timers_wait_for_the_next() {
        let mut story = Story::new();
        story.step(2, 2, 8);
        assert_eq!([Need::Frames, Need::Pressing, Need::Other].map(|need| story.turn_ms(3, 2, need)), [4, 4, 12]);
    }

    #[test]
    fn an_idle_source_steps_at_once_and_then_falls_into_phase() {
        let mut story = Story::new();
        assert_eq!(story.turn_ms(9, 0, Need::Other), 9);
        story.step(9, 0, 1);
        assert_eq!(story.turn_ms(10, 0, Need::Other), 20);
    }

    #[test]
    fn a_worker_whose_tasks_have_nothing_to_do_is_not_woken_again() {
        let mut story = Story::new();
        story.step(0, 0, 1);
        assert!(story.0.is_gathering());
        story.at(10);
        assert_eq!((story.0.next_wave(), story.0.is_gathering()), (None, false));
    }
}

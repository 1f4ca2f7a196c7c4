use super::super::Attends;
use super::*;
use tarn_protocol::worker::Polled;
use tarn_protocol::{Assignment, Placement, TaskId, Vertex, VertexId, WorkerId};

const PERIOD: Duration = Duration::from_millis(16);
const ME: WorkerId = WorkerId(1);
const PEER: WorkerId = WorkerId(2);
const SOURCE: TaskId = TaskId(0);
const CONSUMER: TaskId = TaskId(1);

/// A worker with a source and its consumer.
struct Story {
    waves: Waves,
    now: Instant,
    ticks: u32,
}

impl Story {
    /// It has been through ten waves with its peer, and the tick of the eleventh has just come.
    fn new() -> Story {
        let vertex = |upstreams| Vertex { parallelism: 1, upstreams, sink: false };
        let (topology, now) = (Topology::new(vec![vertex(vec![]), vertex(vec![VertexId(0)])]), Instant::now());
        let mut story = Story { waves: Waves::new(topology, PERIOD, now), now, ticks: 0 };
        let tasks = vec![Placement { primary: ME, ..Placement::default() }; 2];
        story.waves.wave.follow(&Assignment { tasks, ..Assignment::default() }, ME);
        story.waves.ballot.on_vote(PEER, true, now);
        story.waves.begin_round(now, true);
        for _ in 0..10 {
            story.tick();
            story.hear_peer();
            assert!(story.step(SOURCE, false) && story.step(CONSUMER, false));
            assert_eq!(story.end_round().1, 1);
        }
        story.tick();
        story
    }

    fn tick(&mut self) {
        (self.now, self.ticks) = (self.now + PERIOD, self.ticks + 1);
        let beat = Beat { tick: Tick { beat: self.ticks, ..Tick::ZERO }, ..Beat::default() };
        assert_eq!(self.waves.on_beat(beat, self.now), None);
    }

    fn hear_peer(&mut self) {
        self.waves.wave.on_announced(PEER, self.ticks.into(), 0);
    }

    /// Has the task step if it is its turn, and says whether it was.
    fn step(&mut self, task: TaskId, holds_frames: bool) -> bool {
        let has_stepped = self.waves.wave.take_turn(task, self.now);
        if has_stepped && task == SOURCE {
            self.waves.wave.note_shuffle(task);
        }
        self.waves.wave.note_polled(task, Polled::Live { has_stepped, has_frames: false, holds_frames });
        has_stepped
    }

    /// Gives how many signals are sent, and how many beats are heard.
    fn end_round(&mut self) -> (usize, usize) {
        (self.waves.wave.advance(self.now).len(), self.waves.take_beats().len())
    }
}

#[test]
fn a_consumer_steps_once_when_every_workers_frames_have_left_and_the_tick_is_heard_after_that() {
    let mut story = Story::new();
    assert!(story.step(SOURCE, true) && !story.step(CONSUMER, false));
    assert_eq!(story.end_round(), (0, 0));
    // The standby has answered.
    assert!(!story.step(SOURCE, false) && !story.step(CONSUMER, false));
    assert_eq!(story.end_round(), (1, 0));
    assert_eq!(story.waves.wave.awaited(story.now).1, Attends::Peers { any: vec![], all: vec![PEER] });
    story.hear_peer();
    assert!(story.step(CONSUMER, false) && !story.step(CONSUMER, false));
    assert_eq!(story.end_round(), (0, 1));
}

#[test]
fn a_silent_peer_holds_up_two_waves_until_their_deadlines_and_then_no_more() {
    let mut story = Story::new();
    let waits = [(); 3].map(|()| {
        assert!(story.step(SOURCE, false));
        let (began, deadline) = (story.now, story.waves.wave.awaited(story.now).0);
        story.now = deadline;
        assert!(story.step(CONSUMER, false));
        assert_eq!(story.end_round(), (1, 1));
        story.tick();
        (deadline - began).as_millis()
    });
    assert_eq!(waits, [7, 7, 0]);
}

#[test]
fn a_silent_standby_keeps_no_tick_from_being_heard_within_the_period() {
    let mut story = Story::new();
    assert!(story.step(SOURCE, true));
    story.now += PERIOD;
    assert!(story.step(CONSUMER, true));
    assert_eq!(story.end_round(), (1, 1));
}

#[test]
fn a_source_that_always_has_input_is_waited_for() {
    let mut story = Story::new();
    assert!(story.waves.wave.take_turn(SOURCE, story.now));
    story.waves.wave.note_polled(SOURCE, Polled::Live { has_stepped: false, has_frames: false, holds_frames: false });
    assert!(story.end_round() == (0, 0) && story.waves.wave.awaits_input() && story.step(SOURCE, false));
}

#[test]
fn a_worker_that_is_overtaken_ends_its_wave_at_once_and_joins_the_next() {
    let mut story = Story::new();
    story.waves.wave.on_announced(PEER, 40, 0);
    assert!(story.step(SOURCE, true) && story.step(CONSUMER, false));
    assert_eq!(story.end_round(), (1, 1));
    story.waves.begin_round(story.now, true);
    assert!(story.step(SOURCE, false));
    assert_eq!(story.waves.wave.advance(story.now), [Signal::Passed { wave: 40, depth: 0 }]);
}

#[test]
fn waves_go_on_without_ticks_and_a_held_tick_is_heard_when_they_end() {
    let mut story = Story::new();
    story.waves.begin_round(story.now, false);
    assert_eq!(story.end_round(), (0, 1));
    story.now += PERIOD * 2;
    story.waves.begin_round(story.now, true);
    assert!(story.step(SOURCE, false));
}

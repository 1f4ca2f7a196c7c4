//! All that is outside the processes: the clock, the network, the stores and the input.

mod network;
mod output;
mod packet;
mod stores;

pub use network::BarrierId;
pub(crate) use network::{Effect, Weather};
pub(crate) use packet::{Call, Cargo, Reply};
pub use packet::{Node, Packet, Store};

use crate::setup::up_to;
use crate::{Failure, Moment, Setup};
use fastrand::Rng;
use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::fmt;
use std::io::Write;
use std::time::Duration;
use tarn_protocol::{TaskId, Time};

pub(crate) struct World {
    pub setup: Setup,
    pub now: Time,
    pub rng: Rng,
    pub weather: Weather,
    pub stores: stores::Stores,
    pub output: output::Output,
    /// How many inputs each task's partition holds.
    pub input_ends: Vec<u32>,
    /// The version of the job's code that processes are started with.
    pub version: u64,
    /// The most output that any step has made.
    pub largest_step_bytes: usize,
    /// Whether workers say that input is piling up.
    pub is_overloaded: bool,
    pub moments: Vec<(Moment, Option<TaskId>)>,
    /// The first promise to be broken, which ends the run.
    pub failure: Option<Failure>,
    /// How much to print: 1 for faults and records, 2 for marks too, and 3 for every packet.
    pub verbosity: u8,
    barriers: network::Barriers,
    agenda: Agenda,
}

/// Something that is due at some time.
pub(crate) enum Due {
    Arrival(Packet),
    /// A worker's round, or a coordinator's poll.
    Turn(Node),
    Heartbeat(usize),
    Input,
}

/// What is due, by microsecond and then in the order in which it was put here.
#[derive(Default)]
struct Agenda {
    order: BinaryHeap<Reverse<(u64, u32, u32)>>,
    slots: Vec<Option<Due>>,
    free_slots: Vec<u32>,
    added: u32,
}

impl World {
    pub fn new(setup: Setup) -> World {
        World {
            now: Time::ZERO,
            rng: Rng::with_seed(setup.seed),
            weather: Weather::default(),
            stores: stores::Stores::default(),
            output: output::Output::default(),
            input_ends: vec![0; setup.topology.task_count()],
            version: 0,
            largest_step_bytes: 0,
            is_overloaded: false,
            moments: Vec::new(),
            failure: None,
            verbosity: 0,
            barriers: network::Barriers::default(),
            agenda: Agenda::default(),
            setup,
        }
    }

    pub fn schedule(&mut self, delay: Duration, due: Due) {
        let Agenda { order, slots, free_slots, added } = &mut self.agenda;
        let slot = free_slots.pop().unwrap_or_else(|| {
            slots.push(None);
            slots.len() as u32 - 1
        });
        slots[slot as usize] = Some(due);
        *added += 1;
        order.push(Reverse(((self.now + delay).as_nanos().div_ceil(1000) as u64, *added, slot)));
    }

    /// Moves the clock to the next thing that is due and gives it, or else to `deadline` if that comes first.
    pub fn advance(&mut self, deadline: Time) -> Option<Due> {
        let Agenda { order, slots, free_slots, .. } = &mut self.agenda;
        let next = order.peek().map(|Reverse((micros, _, slot))| (Time::from_micros(*micros), *slot));
        let Some((at, slot)) = next.filter(|(at, _)| *at <= deadline) else {
            self.now = self.now.max(deadline);
            return None;
        };
        order.pop();
        free_slots.push(slot);
        self.now = at;
        slots[slot as usize].take()
    }

    /// Appends an input to a source's partition.
    pub fn feed(&mut self, source: TaskId) {
        let end = &mut self.input_ends[source.index()];
        self.output.audit.expect(&self.setup.topology, source, *end);
        *end += 1;
    }

    pub fn chance(&mut self, permille: u32) -> bool {
        permille > 0 && self.rng.u32(..1000) < permille
    }

    pub fn up_to(&mut self, longest: Duration) -> Duration {
        up_to(&mut self.rng, longest)
    }

    pub fn note(&mut self, moment: Moment, task: Option<TaskId>) {
        self.trace(2, format_args!("{moment} {task:?}"));
        self.moments.push((moment, task));
    }

    pub fn fail(&mut self, failure: Failure) {
        self.failure.get_or_insert(failure);
    }

    pub fn trace(&self, verbosity: u8, words: fmt::Arguments) {
        if self.verbosity >= verbosity {
            _ = writeln!(std::io::stdout(), "{:9.3} ms  {words}", self.now.as_secs_f64() * 1000.0);
        }
    }
}

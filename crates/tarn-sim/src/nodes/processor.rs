//! A worker's one core, which its steps share with its background work as the protocol's policy allows.
//!
//! The cargo that would end a piece of background work is kept back until that work has had its time.

use crate::Costs;
use crate::world::{Cargo, Node, Reply};
use std::collections::VecDeque;
use std::time::Duration;
use tarn_protocol::background::{Allowance, Chore};
use tarn_protocol::{Time, Worker};

const TURN_TIME: Duration = Duration::from_millis(1);

#[derive(Default)]
pub(super) struct Processor {
    /// When the last round's work ends, by the worker's clock.
    pub busy_until: Time,
    chores: [Queue; Chore::ALL.len()],
    done: Vec<(Node, Cargo)>,
}

#[derive(Default)]
struct Queue {
    allowance: Allowance,
    /// Each with the time that it still needs.
    work: VecDeque<(Duration, (Node, Cargo))>,
}

impl Processor {
    /// Takes what has arrived, and gives what the round may deal with.
    pub fn admit(&mut self, costs: Option<Costs>, arrived: Vec<(Node, Cargo)>) -> Vec<(Node, Cargo)> {
        let Some(costs) = costs else { return arrived };
        for (from, cargo) in arrived {
            let work = match cargo {
                Cargo::Fetch(..) | Cargo::Reply(Reply::Fetched(..)) => Some((Chore::Rebuild, costs.copy)),
                Cargo::Upload(..) => Some((Chore::Checkpoint, costs.upload)),
                _ => None,
            };
            match work {
                Some((chore, cost)) => self.chores[chore as usize].work.push_back((cost, (from, cargo))),
                None => self.done.push((from, cargo)),
            }
        }
        std::mem::take(&mut self.done)
    }

    /// Ends a round whose steps took so many records. As threads would, each chore that has time left gets as much as they did.
    pub fn end_round(&mut self, now: Time, costs: Costs, machine: &Worker, records: u32) {
        let stepping = costs.record * records;
        self.busy_until = now + stepping;
        for (chore, Queue { allowance, work }) in Chore::ALL.into_iter().zip(&mut self.chores) {
            if !costs.ignores_shares {
                allowance.set_share(now, machine.share_for(now, chore));
            }
            let deadline = self.busy_until + stepping.max(TURN_TIME);
            while self.busy_until < deadline
                && allowance.wait(self.busy_until).is_zero()
                && let Some((left, _)) = work.front_mut()
            {
                (*left, self.busy_until) = (left.saturating_sub(TURN_TIME), self.busy_until + TURN_TIME);
                allowance.charge(self.busy_until, TURN_TIME);
                self.done.extend(work.pop_front_if(|(left, _)| left.is_zero()).map(|(_, cargo)| cargo));
            }
        }
    }

    pub fn has_work(&self) -> bool {
        !self.done.is_empty() || self.chores.iter().any(|queue| !queue.work.is_empty())
    }
}

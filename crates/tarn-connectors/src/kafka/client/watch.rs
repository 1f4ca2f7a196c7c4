//! Which brokers answer this process.
//!
//! Any response counts, so a broker that is in use is asked nothing more. Time is counted in rounds, which stand still
//! while this process is paused or starved: that is no sign of a broker's silence.
//!
//! A worker of a large job uses few of the brokers. It greets the others only in its turn, so that what a broker
//! answers does not grow with the job, and yet some workers can always vouch for it.

use super::Client;
use std::collections::BTreeMap;
use std::hash::{BuildHasher, RandomState};
use std::sync::Arc;
use std::time::Duration;
use tarn_protocol::message::{Broker, Reach, StoreReach};
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

const ROUNDS_PER_SILENCE: u32 = 4;
/// A broker is first asked after one quiet round, and then has a silence in which to answer.
const LOST_ROUNDS: u32 = 1 + ROUNDS_PER_SILENCE;
const GOOD_ROUNDS: u32 = 2;
/// Questions overlap, so that a slow answer still counts and a healed network is noticed at once.
const ROUNDS_PER_QUESTION: u32 = 2;
const QUESTION_SILENCES: u32 = 4;
/// About how many of a job's workers have their turn with a broker in one round.
const WORKERS_PER_TURN: u32 = 8;

/// Why a broker should answer in some round.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
enum Interest {
    #[default]
    None,
    /// It is this worker's turn. Turns come at different times, so a loss that several hosts share would look like one
    /// host's after another, and none may be blamed for it.
    Turn,
    Need,
}

/// How many rounds a broker has been quiet, for how many of those it has owed an answer, and why.
#[derive(Clone, Copy, Default)]
struct Quiet {
    rounds: u32,
    owing_rounds: u32,
    interest: Interest,
}

impl Quiet {
    /// A broker that has only just been listed, or listed again, has not been heard.
    const UNHEARD: Quiet = Quiet { rounds: GOOD_ROUNDS, owing_rounds: 0, interest: Interest::None };
    /// One that an earlier client of this process had lost. It is asked again in the next round.
    const LOST: Quiet = Quiet {
        rounds: LOST_ROUNDS,
        owing_rounds: LOST_ROUNDS.next_multiple_of(ROUNDS_PER_QUESTION),
        interest: Interest::Need,
    };

    fn after_round(self, has_answered: bool, interest: Interest) -> Quiet {
        let interest = interest.max(self.interest);
        let owing_rounds = self.owing_rounds.saturating_add((interest > Interest::None).into());
        if has_answered {
            Quiet::default()
        } else {
            Quiet { rounds: self.rounds.saturating_add(1), owing_rounds, interest }
        }
    }

    /// Of a broker that it does not need, a worker says nothing but good.
    fn reach(self) -> Option<Reach> {
        match self.owing_rounds {
            _ if self.rounds <= GOOD_ROUNDS => Some(Reach::Good),
            _ if self.interest < Interest::Need => None,
            LOST_ROUNDS.. => Some(Reach::Lost),
            _ => Some(Reach::Unknown),
        }
    }
}

impl Client {
    /// Calls `tell` a few times in each `silence`, for ever. About `workers` processes do the same.
    ///
    /// What was lost at the `last` hearing stays so until it answers. An evicted worker makes a new client, and would
    /// otherwise be let back in before that had found out for itself.
    pub async fn watch(
        self: &Arc<Client>,
        silence: Duration,
        workers: u32,
        last: StoreReach,
        mut tell: impl FnMut(StoreReach),
    ) {
        let lost = last.0.into_iter().filter(|(_, reach)| *reach == Reach::Lost);
        let (mut quiets, mut questions) = (BTreeMap::from_iter(lost.map(|(it, _)| (it, Quiet::LOST))), JoinSet::new());
        let rounds_per_turn = u64::from(workers / WORKERS_PER_TURN).max(1);
        for round in RandomState::new().hash_one(()) % rounds_per_turn.. {
            sleep(silence / ROUNDS_PER_SILENCE).await;
            self.nudge_if_wanted();
            while questions.try_join_next().is_some() {}
            let (asked, answered) = self.pool.take_round();
            let before = std::mem::take(&mut quiets);
            let brokers = self.brokers();
            if brokers.is_empty() {
                // Nothing yet says that any has left the cluster.
                quiets.clone_from(&before);
            }
            let known = brokers.into_iter().map(|broker| (Broker::Numbered(broker.id), Some(broker.address)));
            for (turn, (broker, address)) in (round..).zip(known.chain([(Broker::Any, None)])) {
                let has_answered = address.as_ref().map_or(!answered.is_empty(), |it| answered.contains(it));
                let is_needed = rounds_per_turn == 1 || address.as_ref().is_none_or(|it| asked.contains(it));
                let interest = match turn % rounds_per_turn {
                    _ if is_needed => Interest::Need,
                    0 => Interest::Turn,
                    _ => Interest::None,
                };
                let before = before.get(&broker).copied().unwrap_or(Quiet::UNHEARD);
                let quiet = before.after_round(has_answered, interest);
                quiets.insert(broker, quiet);
                if has_answered && before.reach() == Some(Reach::Lost) {
                    address.iter().for_each(|address| self.pool.peer(address).note_return());
                }
                if quiet.owing_rounds % ROUNDS_PER_QUESTION == 1 {
                    let question = self.clone().rouse(address, quiet.owing_rounds, silence);
                    questions.spawn(timeout(silence * QUESTION_SILENCES, question));
                }
            }
            tell(StoreReach(quiets.iter().filter_map(|(broker, quiet)| Some((*broker, quiet.reach()?))).collect()));
        }
    }

    /// Tries for an answer from a quiet broker, or with no `address`, from any.
    async fn rouse(self: Arc<Client>, address: Option<Arc<str>>, owing_rounds: u32, silence: Duration) {
        let greeting = async {
            if let Some(address) = &address {
                self.pool.greet(address).await;
            }
        };
        let search = async {
            // It may have left the cluster or moved, or no broker may be known yet.
            if owing_rounds > GOOD_ROUNDS {
                let _ = self.refresh_if_older(silence).await;
            }
        };
        tokio::join!(greeting, search);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_broker_that_has_been_needed_is_called_lost_and_it_stays_so_until_it_answers() {
        let pass = |quiet: Quiet, rounds| (0..rounds).fold(quiet, |quiet, _| quiet.after_round(false, Interest::None));
        let unasked = pass(Quiet::default(), 50);
        assert_eq!([pass(Quiet::default(), 2), unasked].map(Quiet::reach), [Some(Reach::Good), None]);
        assert_eq!(pass(unasked.after_round(false, Interest::Turn), 50).reach(), None);

        assert_eq!(Quiet::UNHEARD.after_round(false, Interest::Need).reach(), Some(Reach::Unknown));

        let needed = unasked.after_round(false, Interest::Need);
        assert_eq!([3, 4].map(|rounds| pass(needed, rounds).reach()), [Some(Reach::Unknown), Some(Reach::Lost)]);
        assert_eq!(pass(needed, 50).after_round(true, Interest::None).reach(), Some(Reach::Good));
    }
}

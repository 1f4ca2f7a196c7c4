//! Which brokers answer this process.
//!
//! Any response counts, so a broker that is in use is asked nothing more. Time is counted in rounds, which stand still
//! while this process is paused or starved: that is no sign of a broker's silence.

use super::Client;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;
use tarn_protocol::message::{Broker, Hearing, Reach};
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

const ROUNDS_PER_SILENCE: u32 = 4;
/// A broker is first asked after one quiet round, and then has a silence in which to answer.
const LOST_ROUNDS: u32 = 1 + ROUNDS_PER_SILENCE;
const GOOD_ROUNDS: u32 = 2;
/// Questions overlap, so that a slow answer still counts and a healed network is noticed at once.
const ROUNDS_PER_QUESTION: u32 = 2;
const QUESTION_SILENCES: u32 = 4;

impl Client {
    /// Calls `tell` a few times in each `silence`, for ever.
    pub async fn watch(self: &Arc<Client>, silence: Duration, mut tell: impl FnMut(Hearing)) {
        let (mut quiet_rounds, mut questions) = (BTreeMap::<Broker, u32>::new(), JoinSet::new());
        loop {
            sleep(silence / ROUNDS_PER_SILENCE).await;
            while questions.try_join_next().is_some() {}
            let (answered, before) = (self.pool.take_answered(), std::mem::take(&mut quiet_rounds));
            let known = self.brokers().into_iter().map(|broker| (Broker::Numbered(broker.id), Some(broker.address)));
            for (broker, address) in known.chain([(Broker::Any, None)]) {
                let has_answered = address.as_ref().map_or(!answered.is_empty(), |it| answered.contains(it));
                let rounds = if has_answered { 0 } else { before.get(&broker).map_or(1, |it| it.saturating_add(1)) };
                quiet_rounds.insert(broker, rounds);
                if has_answered && before.get(&broker).is_some_and(|rounds| reach_after(*rounds) == Reach::Lost) {
                    address.iter().for_each(|address| self.pool.note_return(address));
                }
                if rounds % ROUNDS_PER_QUESTION == 1 {
                    let question = self.clone().rouse(address, rounds, silence);
                    questions.spawn(timeout(silence * QUESTION_SILENCES, question));
                }
            }
            tell(Hearing(quiet_rounds.iter().map(|(broker, rounds)| (*broker, reach_after(*rounds))).collect()));
        }
    }

    /// Tries for an answer from a quiet broker, or with no `address`, from any.
    async fn rouse(self: Arc<Client>, address: Option<Arc<str>>, quiet_rounds: u32, silence: Duration) {
        let greeting = async {
            if let Some(address) = &address {
                self.pool.greet(address).await;
            }
        };
        let search = async {
            // It may have left the cluster or moved, or no broker may be known yet.
            if quiet_rounds > GOOD_ROUNDS {
                let _ = self.refresh_if_older(silence).await;
            }
        };
        tokio::join!(greeting, search);
    }
}

fn reach_after(quiet_rounds: u32) -> Reach {
    match quiet_rounds {
        ..=GOOD_ROUNDS => Reach::Good,
        LOST_ROUNDS.. => Reach::Lost,
        _ => Reach::Unknown,
    }
}

//! Putting the questions that one task asks of one broker at the same moment into one request.
//!
//! A sink that opens asks the same few things about each of its partitions. So its code can deal with one partition at a
//! time, and still cost a busy broker a few requests in all.

use super::Partition;
use super::failure::Attempt;
use super::metadata::Broker;
use parking_lot::Mutex;
use std::collections::HashMap;
use std::sync::{Arc, Weak};
use tokio::sync::oneshot;
use tokio::task;

/// The questions `Q` that are about to be asked, each of which has an answer `A`.
pub(super) struct Gatherings<Q, A>(Mutex<HashMap<Key, Weak<Gathering<Q, A>>>>);

/// A task and a broker. Tasks share no request, so that one which is busy holds up no other.
type Key = (Option<task::Id>, i32);
type Asked<Q, A> = (Partition, Q, oneshot::Sender<Attempt<A>>);
/// It belongs to the call that will send it. If that call is dropped, the others gather again.
type Gathering<Q, A> = Mutex<Vec<Asked<Q, A>>>;

impl<Q, A> Default for Gatherings<Q, A> {
    fn default() -> Self {
        Gatherings(Mutex::default())
    }
}

impl<Q: Clone, A> Gatherings<Q, A> {
    /// `send` may be given other calls' questions too, in order of topic. It answers them in the same order.
    pub async fn ask<F: Future<Output = Attempt<Vec<Attempt<A>>>>>(
        &self,
        broker: &Broker,
        partition: &Partition,
        question: Q,
        send: impl Fn(Vec<(Partition, Q)>) -> F,
    ) -> Attempt<A> {
        let key = (task::try_id(), broker.id);
        loop {
            let (reply, answer) = oneshot::channel();
            if let Some(gathering) = self.join(key, (partition.clone(), question.clone(), reply)) {
                task::yield_now().await;
                let mut asked = self.close(gathering);
                asked.sort_by(|a, b| a.0.topic.name.cmp(&b.0.topic.name));
                let (questions, replies): (Vec<_>, Vec<_>) =
                    asked.into_iter().map(|(partition, question, reply)| ((partition, question), reply)).unzip();
                match send(questions).await {
                    Ok(answers) => replies.into_iter().zip(answers).for_each(|(reply, it)| drop(reply.send(it))),
                    Err(failure) => replies.into_iter().for_each(|reply| drop(reply.send(Err(failure.clone())))),
                }
            }
            if let Ok(answer) = answer.await {
                return answer;
            }
        }
    }

    /// Gives a new gathering if the caller must send it. A request asks about a partition once at most.
    fn join(&self, key: Key, asked: Asked<Q, A>) -> Option<Arc<Gathering<Q, A>>> {
        let mut all = self.0.lock();
        let is_twin = |other: &Partition| other.index == asked.0.index && other.topic.name == asked.0.topic.name;
        let open = all.get(&key).and_then(Weak::upgrade);
        if let Some(open) = open.filter(|open| !open.lock().iter().any(|(other, ..)| is_twin(other))) {
            open.lock().push(asked);
            return None;
        }
        let new = Arc::new(Mutex::new(vec![asked]));
        all.insert(key, Arc::downgrade(&new));
        Some(new)
    }

    fn close(&self, gathering: Arc<Gathering<Q, A>>) -> Vec<Asked<Q, A>> {
        let mut all = self.0.lock();
        let asked = std::mem::take(&mut *gathering.lock());
        drop(gathering);
        all.retain(|_, open| open.strong_count() > 0);
        asked
    }
}

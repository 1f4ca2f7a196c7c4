//! A bank that keeps its side of the bargain: it acts once for each key, and says 409 while it is at work on that key.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};
use tarn::{CallId, Service};

pub const TIMEOUT: Duration = Duration::from_millis(150);
pub const LEASE: Duration = Duration::from_millis(40);

/// An account, the payment's number in that account, and its cents. One of 0 cents only reads.
pub type Payment = (u8, u8, i64);

#[derive(Clone, Copy, Debug, PartialEq, serde::Serialize, serde::Deserialize)]
pub enum Answer {
    Done,
    Overdraft,
    Conflict,
    /// A bit for each of the account's payments that the bank has acted on.
    Statement(u64),
}

pub struct Act {
    pub payment: Payment,
    pub id: CallId,
    pub answer: Answer,
    busy_until: Instant,
}

pub struct Bank {
    random: fastrand::Rng,
    pub acts: Vec<Act>,
    /// Each key and amount that a payment has been sent with.
    pub asked: BTreeMap<(u8, u8), BTreeSet<(CallId, i64)>>,
    pub breaches: BTreeSet<&'static str>,
}

impl Bank {
    pub fn new(seed: u64) -> Arc<Mutex<Bank>> {
        let (acts, asked, breaches) = Default::default();
        Arc::new(Mutex::new(Bank { random: fastrand::Rng::with_seed(seed), acts, asked, breaches }))
    }

    /// Gives the answer and when it is ready. The work counts as begun at `begun_at`.
    fn serve(
        &mut self,
        payment @ (account, number, cents): Payment,
        id: CallId,
        begun_at: Instant,
    ) -> (Answer, Instant) {
        let (own, now) = (self.acts.iter().filter(|act| act.payment.0 == account), Instant::now());
        if cents == 0 {
            return (Answer::Statement(own.fold(0, |bits, act| bits | 1 << act.payment.1)), now);
        }
        if let Some(act) = self.acts.iter().find(|act| act.id == id) {
            return (if now < act.busy_until { Answer::Conflict } else { act.answer }, now);
        }
        let balance: i64 = own.filter(|act| act.answer == Answer::Done).map(|act| act.payment.2).sum();
        let answer = match number % 7 {
            6 => Answer::Conflict,
            _ if balance + cents < 0 => Answer::Overdraft,
            _ => Answer::Done,
        };
        let longest = if self.random.u8(..4) == 0 { TIMEOUT } else { TIMEOUT / 30 };
        let busy_until = begun_at + longest.mul_f64(self.random.f64());
        self.acts.push(Act { payment, id, answer, busy_until });
        (answer, busy_until)
    }
}

/// What the bank is told of one primary, so that it can judge that primary's attempts.
pub struct Standing {
    pub lease_end: Instant,
    /// From then on no predecessor's attempt can be under way.
    pub is_alone_at: Instant,
    late_attempts: usize,
    failed: BTreeSet<CallId>,
    needless_conflicts: BTreeMap<CallId, usize>,
}

impl Standing {
    pub fn new() -> Arc<Mutex<Standing>> {
        let (now, (failed, needless_conflicts)) = (Instant::now(), Default::default());
        Arc::new(Mutex::new(Standing {
            lease_end: now,
            is_alone_at: now,
            late_attempts: 0,
            failed,
            needless_conflicts,
        }))
    }
}

/// One primary's way to the bank.
pub struct Teller(pub Arc<Mutex<Bank>>, pub Arc<Mutex<Standing>>);

impl Service for Teller {
    type Request = Payment;
    type Answer = Answer;

    async fn call(&self, payment: &Payment, id: CallId) -> Result<Answer, tarn::Error> {
        let (&(account, number, cents), attempted_at) = (payment, Instant::now());
        let (travel_ms, fate) = {
            let (mut bank, mut caller) = (self.0.lock().unwrap(), self.1.lock().unwrap());
            if cents != 0 {
                bank.asked.entry((account, number)).or_default().insert((id, cents));
                caller.late_attempts += usize::from(attempted_at >= caller.lease_end);
                // The thread may have stood still between its look at the lease and one attempt.
                bank.breaches.extend((caller.late_attempts > 1).then_some("an attempt without a lease"));
            }
            (bank.random.u64(..4), bank.random.u8(..10))
        };
        tokio::time::sleep(Duration::from_millis(travel_ms)).await;
        let fail = |why: &str| {
            self.1.lock().unwrap().failed.insert(id);
            Err(why.into())
        };
        if fate == 0 {
            return fail("503");
        }
        // However slow this machine is, the work ends within a timeout of the attempt's start.
        let begun_at = attempted_at.min(self.1.lock().unwrap().lease_end);
        let (answer, ready_at) = self.0.lock().unwrap().serve(*payment, id, begun_at);
        if fate == 1 {
            return fail("the answer was lost");
        }
        tokio::time::sleep_until(ready_at.into()).await;
        let (mut bank, mut caller) = (self.0.lock().unwrap(), self.1.lock().unwrap());
        if answer == Answer::Conflict && attempted_at > caller.is_alone_at && !caller.failed.contains(&id) {
            let count = caller.needless_conflicts.entry(id).or_default();
            *count += 1;
            bank.breaches.extend((*count > 2).then_some("a true 409 was doubted for no reason"));
        }
        Ok(answer)
    }

    fn only_reads(&self, (.., cents): &Payment) -> bool {
        *cents == 0
    }

    fn may_mean_busy(&self, answer: &Answer) -> bool {
        *answer == Answer::Conflict
    }
}

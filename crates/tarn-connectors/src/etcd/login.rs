//! When a process logs in to etcd. It does no I/O.
//!
//! etcd spends up to a tenth of a second of a core on each password, and goes on even if the caller has left. So a process
//! seldom has more than one login under way, never abandons one early, and lets the job's other processes take turns with it.
//! `journal/etcd-logins.md` has the figures.

use crate::Error;
use std::collections::BTreeSet;
use std::time::{Duration, Instant};

/// How much of one of etcd's cores a login takes.
const COST: Duration = Duration::from_millis(100);
/// By default a token lapses after five minutes at each member that has not seen it. With one that is younger, a process can
/// turn to another member without logging in. It is renewed at a random age between half of this and all of it.
const AGE_MAX: Duration = Duration::from_mins(4);
/// A login that takes this long may be lost with its member, so another member may be asked as well.
const OVERDUE_AFTER: Duration = Duration::from_secs(2);
/// The pause after a failed login doubles with each failure, so many times.
const PAUSE_FIRST: Duration = Duration::from_millis(500);
const DOUBLINGS_MAX: u32 = 3;

/// Whether a call can wait until it is this process's turn to log in.
#[derive(Clone, Copy, PartialEq)]
pub enum Urgency {
    Routine,
    Urgent,
}

/// One process's token, and its plans to get another.
pub struct Login {
    /// How long one core of etcd takes to let all of the job's workers in.
    round: Duration,
    token: Option<String>,
    refused_at: Option<Instant>,
    /// When the next login is due, unless an urgent call needs it sooner. There is none until etcd has asked for a token.
    turn: Option<Instant>,
    /// Not even an urgent call starts a login before this.
    paused_until: Option<Instant>,
    /// The members at which a login is under way.
    asked: BTreeSet<usize>,
    failures: u32,
    error: Option<Error>,
}

impl Login {
    pub fn new(workers: u32) -> Login {
        let (token, refused_at, turn, paused_until, asked, failures, error) = Default::default();
        Login { round: COST * workers, token, refused_at, turn, paused_until, asked, failures, error }
    }

    pub fn token(&self) -> Option<String> {
        self.token.clone()
    }

    /// Why the last login failed, if it did.
    pub fn error(&self) -> Option<Error> {
        self.error.clone()
    }

    /// If etcd has refused the token since `began`, and no login has failed, gives the time of the next login.
    pub fn awaited_turn(&self, began: Instant) -> Option<Instant> {
        self.turn.filter(|_| self.refused_at >= Some(began) && self.error.is_none())
    }

    /// Notes that a member has refused a call with `token`. The token is kept, since a member that has restarted is the only
    /// one to have forgotten it.
    pub fn on_refusal(&mut self, token: &Option<String>, now: Instant) {
        if *token == self.token && self.refused_at.replace(now).is_none() {
            // A renewal that failed while the token was still good says nothing of the next login, unless it was refused.
            self.error.take_if(|error| matches!(error, Error::Unavailable(_)));
            if self.error.is_some() {
                return;
            }
            let turn = now + random_part(self.round);
            self.turn = Some(self.turn.map_or(turn, |planned| planned.min(turn)));
        }
    }

    /// Says whether to log in at `member`, which has just answered a call. If so, call [`Login::on_outcome`] afterwards.
    pub fn try_start(&mut self, member: usize, urgency: Urgency, now: Instant) -> bool {
        let is_needed = urgency == Urgency::Urgent && self.refused_at.is_some();
        let is_due = is_needed || self.turn.is_some_and(|turn| turn <= now);
        let starts = is_due && self.paused_until.is_none_or(|until| until <= now) && self.asked.insert(member);
        if starts {
            self.paused_until = Some(now + OVERDUE_AFTER);
        }
        starts
    }

    pub fn on_outcome(&mut self, member: usize, outcome: Result<String, Error>, now: Instant) {
        assert!(self.asked.remove(&member), "no login was under way at member {member}");
        match outcome {
            Ok(token) => {
                (self.token, self.turn) = (Some(token), Some(now + AGE_MAX - random_part(AGE_MAX / 2)));
                (self.refused_at, self.paused_until, self.failures, self.error) = (None, None, 0, None);
            }
            // A wrong password costs etcd as much as the right one.
            Err(error) => {
                let factor = 1 << self.failures.min(DOUBLINGS_MAX);
                self.paused_until = Some(now + PAUSE_FIRST * factor - random_part(PAUSE_FIRST * factor / 2));
                self.turn = Some(now + random_part(self.round * 2 * factor));
                (self.failures, self.error) = (self.failures.saturating_add(1), Some(error));
            }
        }
    }
}

fn random_part(whole: Duration) -> Duration {
    whole.mul_f64(fastrand::f64())
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::collections::VecDeque;

    const WORKERS: u32 = 600;

    /// Has the workers call an etcd of one core every two seconds, which knows none of their tokens at first. Gives the
    /// number of logins that began in each second, and the longest that one had to wait.
    fn herd(seconds: u32, outcome: Result<String, Error>) -> (Vec<u32>, Duration) {
        fastrand::seed(1);
        let (start, mut workers) = (Instant::now(), Vec::from_iter((0..WORKERS).map(|_| Login::new(WORKERS))));
        let (mut queue, mut counts, mut longest) = (VecDeque::new(), vec![0; seconds as usize], Duration::ZERO);
        for slot in 0..seconds * 10 {
            let now = start + COST * slot;
            if let Some((index, began)) = queue.pop_front() {
                Login::on_outcome(&mut workers[index], 0, outcome.clone(), now);
                longest = longest.max(now - began);
            }
            for (index, worker) in workers.iter_mut().enumerate().skip(slot as usize % 20).step_by(20) {
                if worker.token().is_none() {
                    worker.on_refusal(&None, now);
                }
                if worker.try_start(0, Urgency::Routine, now) {
                    queue.push_back((index, now));
                    counts[slot as usize / 10] += 1;
                }
            }
        }
        (counts, longest)
    }

    #[test]
    fn six_hundred_workers_take_turns_and_renew_their_tokens_before_they_lapse() {
        let (counts, longest) = herd(305, Ok("token".into()));
        assert!(longest < Duration::from_secs(5), "a login waited for {longest:?}");
        let [first, idle, renewals] = [0..65, 65..120, 120..305].map(|seconds| counts[seconds].iter().sum::<u32>());
        assert_eq!((first, idle), (WORKERS, 0));
        assert!((WORKERS..WORKERS * 3 / 2).contains(&renewals), "there were {renewals} renewals");
    }

    #[test]
    fn a_wrong_password_is_tried_ever_less_often() {
        let (counts, _) = herd(1200, Err(Error::Fatal("wrong".into())));
        let busy = COST * counts[600..].iter().sum();
        assert!((1..120).contains(&busy.as_secs()), "etcd was busy for {busy:?} of the last ten minutes");
    }

    #[test]
    fn an_urgent_call_skips_the_turn_and_asks_another_member_only_once_the_first_is_overdue() {
        let (mut login, now) = (Login::new(WORKERS), Instant::now());
        assert!(!login.try_start(0, Urgency::Urgent, now), "etcd has not asked for a token");
        login.on_refusal(&None, now);
        let mut start = |member, after| login.try_start(member, Urgency::Urgent, now + after);
        let tries = [(0, 0), (0, 1), (1, 1), (0, 9), (1, 9)];
        assert_eq!(tries.map(|(member, s)| start(member, Duration::from_secs(s))), [true, false, false, false, true]);
    }

    #[test]
    fn a_failed_renewal_is_not_held_against_a_token_that_is_refused_later() {
        let (mut login, now) = (Login::new(WORKERS), Instant::now());
        login.on_refusal(&None, now);
        for (after, outcome) in [(Duration::ZERO, Ok("old".into())), (AGE_MAX, Err(Error::Unavailable("away".into())))]
        {
            assert!(login.try_start(0, Urgency::Urgent, now + after));
            login.on_outcome(0, outcome, now + after);
        }
        login.on_refusal(&Some("old".into()), now + AGE_MAX);
        assert_eq!(login.error(), None);
        assert!(login.awaited_turn(now + AGE_MAX).is_some_and(|turn| turn <= now + AGE_MAX + login.round));
    }

    #[test]
    fn a_late_refusal_of_an_older_token_starts_no_login() {
        let (mut login, now) = (Login::new(1), Instant::now());
        login.on_refusal(&None, now);
        assert!(login.try_start(0, Urgency::Urgent, now));
        login.on_outcome(0, Ok("new".into()), now);
        login.on_refusal(&None, now);
        assert!(!login.try_start(0, Urgency::Urgent, now + OVERDUE_AFTER));
    }
}

//! What an endpoint remembers of each id, in its first stage and in its last.
//!
//! The first stage alone decides whether a request is new. It tells the last of each request, and those letters arrive in
//! order. An answer takes another way, so it may arrive before or after them, and it has only the id. The last stage gives
//! an answer to a request only where it cannot be that of an earlier request with the same id and another body.

use crate::{Either, Timer, TimerContext};
use serde::{Deserialize, Serialize};
use tarn_runtime::gateway::messages::{Digest, Missed, Verdict, error_json};

/// How much longer each stage remembers than the one before it, for requests on their way and for clocks that differ.
const GRACE_US: u64 = 10_000_000;
/// How long an unanswered request's id is kept from other requests, after it would have been forgotten.
const OVERDUE_US: u64 = 600_000_000;

type Cx<'a, 'b> = &'a mut TimerContext<'b, String>;

#[derive(Clone, Serialize, Deserialize)]
pub struct Request<T> {
    pub id: String,
    pub digest: Digest,
    /// By the gateway's clock.
    pub sent_us: u64,
    /// What its gateway says of earlier callers.
    pub missed: Option<Missed>,
    /// Or why the body is no `T`.
    pub record: Result<T, String>,
}

/// For the last stage.
#[derive(Clone, Serialize, Deserialize)]
pub struct Letter {
    pub id: String,
    pub event: Event,
}

#[derive(Clone, Serialize, Deserialize)]
pub enum Event {
    /// This request has gone to the job's stages.
    Admitted(Seen),
    Retried(Digest),
    Refused(Reply),
    /// From the job's stages, as JSON.
    Answer(String),
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Reply {
    pub digest: Digest,
    pub verdict: Verdict,
    pub body: String,
}

/// The request that has an id.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Seen {
    digest: Digest,
    /// Whatever is sent later with this id is a new request.
    until_us: u64,
}

/// The first stage's state.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Admission {
    request: Option<Seen>,
    /// Only the timer that is due then counts.
    forget_at_us: u64,
}

/// The last stage's state.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Outcome {
    request: Option<Seen>,
    answer: Option<String>,
    /// An answer that has overtaken the letter of its request's admission.
    early_answer: Option<String>,
    /// Whether it is kept only because its answer may still come.
    is_overdue: bool,
    /// Whether another request was admitted while this one had no answer. An answer could be for either, so none counts.
    is_ambiguous: bool,
    forget_at_us: u64,
}

pub fn admit<T>(
    Request { id, digest, sent_us, record, .. }: Request<T>,
    state: &mut Admission,
    remember_us: u64,
    cx: Cx,
) -> impl Iterator<Item = Either<Letter, T>> + use<T> {
    // A retry that was sent in time is a retry, however long it has waited for the job.
    let earlier = state.request.filter(|earlier| sent_us.min(cx.now_us()) <= earlier.until_us);
    let (event, record) = match (earlier, record) {
        // Even if this version of the job could not read it.
        (Some(earlier), _) if earlier.digest == digest => (Event::Retried(digest), None),
        (_, Err(why)) => (Event::Refused(Reply { digest, verdict: Verdict::Invalid, body: error_json(&why) }), None),
        (Some(_), Ok(_)) => (Event::Refused(conflict(&id, digest)), None),
        (None, Ok(record)) => {
            let seen = *state.request.insert(Seen { digest, until_us: cx.now_us() + remember_us });
            keep_until(seen.until_us + GRACE_US, &mut state.forget_at_us, cx);
            (Event::Admitted(seen), Some(record))
        }
    };
    std::iter::once(Either::Left(Letter { id, event })).chain(record.map(Either::Right))
}

pub fn forget_request<T>(state: &mut Admission, remember_us: u64, cx: Cx) -> Option<T> {
    if is_time_to_forget(&mut state.forget_at_us, remember_us + GRACE_US, cx) {
        *state = Admission::default();
    }
    None
}

pub fn answer(Letter { id, event }: Letter, state: &mut Outcome, remember_us: u64, cx: Cx) -> Option<Reply> {
    let verdict = match (event, state.request) {
        (Event::Refused(reply), _) => return Some(reply),
        (Event::Retried(digest), Some(request)) if request.digest == digest => Verdict::Repeated,
        (Event::Retried(digest), Some(_)) => return Some(conflict(&id, digest)),
        (Event::Retried(_), None) => return None,
        (Event::Admitted(new), Some(old))
            if state.is_ambiguous || state.answer.is_none() && new.digest != old.digest =>
        {
            (state.is_ambiguous, state.is_overdue) = (true, false);
            keep_until(new.until_us + 2 * GRACE_US, &mut state.forget_at_us, cx);
            return Some(conflict(&id, new.digest));
        }
        (Event::Admitted(request), _) => {
            *state = Outcome { request: Some(request), answer: state.early_answer.take(), ..Outcome::default() };
            keep_until(request.until_us + 2 * GRACE_US, &mut state.forget_at_us, cx);
            Verdict::Answered
        }
        (Event::Answer(_), _) if state.is_ambiguous => return None,
        (Event::Answer(json), Some(_)) if state.answer.is_none() => {
            state.answer = Some(json);
            Verdict::Answered
        }
        // The id cannot have been admitted again yet, so this is a second answer to one request. If this clock is behind,
        // a new request may lose its answer by this. Any allowance for that would give it the old request's answer.
        (Event::Answer(_), Some(request)) if cx.now_us() <= request.until_us => return None,
        (Event::Answer(json), _) => {
            state.early_answer.get_or_insert(json);
            keep_until(cx.now_us() + remember_us + 2 * GRACE_US, &mut state.forget_at_us, cx);
            return None;
        }
    };
    Some(Reply { digest: state.request?.digest, verdict, body: state.answer.clone()? })
}

pub fn forget_answer(state: &mut Outcome, remember_us: u64, cx: Cx) -> Option<Reply> {
    if is_time_to_forget(&mut state.forget_at_us, remember_us + 2 * GRACE_US, cx) {
        if state.request.is_some() && state.answer.is_none() && !state.is_overdue {
            state.is_overdue = true;
            keep_until(cx.now_us() + OVERDUE_US, &mut state.forget_at_us, cx);
        } else {
            *state = Outcome::default();
        }
    }
    None
}

fn conflict(id: &str, digest: Digest) -> Reply {
    let error =
        format!("the id {id} was used for a request with another body; retry that one unchanged, or use a new id");
    Reply { digest, verdict: Verdict::Conflict, body: error_json(&error) }
}

fn keep_until(time_us: u64, forget_at_us: &mut u64, cx: Cx) {
    *forget_at_us = time_us;
    cx.set_timer_at_us(time_us);
}

/// A timer that is late shows that the job has stood still. Retries may then be waiting in its input, so the id is kept for
/// `again_us` more.
fn is_time_to_forget(forget_at_us: &mut u64, again_us: u64, cx: Cx) -> bool {
    if cx.timer() != Some(Timer::ProcessingTime(*forget_at_us)) {
        return false;
    }
    let is_late = cx.now_us() > *forget_at_us + GRACE_US / 2;
    if is_late {
        keep_until(cx.now_us() + again_us, forget_at_us, cx);
    }
    !is_late
}

#[cfg(test)]
tarn_fuzz::golden!(Stored, golden_serving: Admission, Outcome);

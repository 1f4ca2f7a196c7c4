//! What an endpoint remembers of each id, in its first stage and in its last.
//!
//! The first stage alone decides whether a request is new. It tells the last of each request, and those letters arrive in
//! order. An answer takes another way, so it may arrive before or after them. Its [`Cause`] says which request it is for.
//! But a stage may keep a request, and answer it when another comes. Such an answer has only the id, and counts only where
//! it cannot be that of an earlier request with the same id and another body.
//!
//! Both stages' timers wait for the read mark, so no id is forgotten while a retry waits in the input.
//!
//! `remember` counts from a request's scoring, of which the first stage hears nothing. So an id has two timers. The first fires
//! a minute after the admission or, after an outage, once the job runs again. The second is dated with that moment, and counts
//! from it by whatever settings the job has when it fires.
//!
//! A retry replaces the second timer by one that is dated a minute ahead. So an id is kept for as long as its caller asks,
//! whatever keeps its request waiting, and costs at most one timer a minute.

use super::turns::{Passed, Turn};
use crate::interpreter::fail_record;
use crate::step::lineage::Cause;
use crate::{Either, Timer, TimerContext};
use serde::{Deserialize, Serialize};
use tarn_plan::endpoint::DEADLINE_MAX;
use tarn_plan::endpoint::messages::{Digest, Missed, STALE_REASON, Verdict, error_json};
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// How long a request may take from its gateway to the store. Ids are kept for this much longer than `remember`. It is well
/// over any deadline, so no request is stale whose caller was told that it is stored.
const TRANSIT_US: u64 = 2 * DEADLINE_MAX.as_micros() as u64;
/// When an id's first timer is due. By then its request has been scored, unless a stage keeps it.
const SCORING_US: u64 = TRANSIT_US / 2;
/// How far two workers' clocks may differ.
const SKEW_US: u64 = 1_000_000;
/// How much longer a request is kept that a stage may have kept waiting, and one that is still unanswered.
const OVERDUE_US: u64 = 600_000_000 - TRANSIT_US;
/// How much longer the last stage keeps an id than the first. If it forgot first, retries would renew an id that has no answer.
const OUTLIVING_US: u64 = SCORING_US;
/// An id that is used again and again would otherwise gather the late answers of all its requests.
const EARLY_ANSWERS_MAX: usize = 8;

type Cx<'a, 'b> = &'a mut TimerContext<'b, String>;

/// An endpoint's settings, as far as its stages need them.
#[derive(Clone, Copy)]
pub struct Rules {
    pub remember_us: u64,
    pub is_answered_by_streams: bool,
    /// Keeps its causes apart from those of the job's other endpoints.
    pub salt: u64,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Request<T> {
    pub id: String,
    pub digest: Digest,
    /// When it came to its gateway, by that one's clock.
    pub sent_us: u64,
    /// What its gateway says of earlier callers.
    pub missed: Option<Missed>,
    pub turn: Turn,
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
    /// The same, and the first stage keeps its id for longer.
    Renewed(Digest),
    Refused(Reply),
    /// From the job's stages, as JSON.
    Answer(String),
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Reply {
    pub digest: Digest,
    pub verdict: Verdict,
    pub body: String,
    /// When the job made it.
    pub job_us: u64,
    /// The stamp of the one try that it refuses. Another try with the same body may fare otherwise.
    pub refused_us: Option<u64>,
}

/// The request that has an id.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Seen {
    digest: Digest,
    /// Another body that is sent later with this id is a new request.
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
    /// The answers that may have overtaken the letters of their requests' admissions, as a JSON array of [`Early`].
    early_answer: Option<String>,
    /// Whether it is kept only because its answer may still come.
    is_overdue: bool,
    /// Whether it was admitted while one with another body had no answer. An answer with only the id could be for either.
    is_ambiguous: bool,
    forget_at_us: u64,
}

#[derive(Serialize, Deserialize)]
struct Early {
    /// None if it has only the id.
    cause: Option<Cause>,
    came_us: u64,
    json: String,
}

/// What the first stage gives.
#[derive(Clone, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Decision<T> {
    Letter(Letter),
    Passed(Passed<T>),
    /// It may be the retry of a request that has been forgotten.
    Stale(T),
}

impl Rules {
    pub fn admit<T>(
        self,
        may_wait: bool,
        Request { id, digest, sent_us, turn, record, .. }: Request<T>,
        state: &mut Admission,
        cx: Cx,
    ) -> impl Iterator<Item = Decision<T>> + use<T> {
        let (job_us, refused_us) = (cx.now_us(), Some(sent_us));
        let refusal = |verdict, body| Event::Refused(Reply { digest, verdict, body, job_us, refused_us });
        // The same body is a retry for as long as its id is kept, since its stamp may be wrong.
        let earlier =
            state.request.filter(|earlier| earlier.digest == digest || sent_us.min(cx.now_us()) <= earlier.until_us);
        let (kept_us, mut stale) = (self.kept_us(may_wait), None);
        let (event, record) = match (earlier, record) {
            // Even if this version of the job could not read it.
            (Some(earlier), _) if earlier.digest == digest => {
                if earlier.is_first_timer(state.forget_at_us) || state.forget_at_us >= cx.now_us() + kept_us {
                    (Event::Retried(digest), None)
                } else {
                    renew(kept_us, &mut state.forget_at_us, cx);
                    (Event::Renewed(digest), None)
                }
            }
            (_, Err(why)) => (refusal(Verdict::Invalid, error_json(&why)), None),
            (Some(_), Ok(_)) => (refusal(Verdict::Conflict, conflict(&id)), None),
            (None, Ok(record)) if sent_us.saturating_add(TRANSIT_US) <= cx.progress.fired_us.min(cx.now_us()) => {
                stale = Some(Decision::Stale(record));
                (refusal(Verdict::Stale, error_json(STALE_REASON)), None)
            }
            (None, Ok(record)) => {
                let seen = *state.request.insert(Seen { digest, until_us: cx.now_us() + self.remember_us });
                keep_until(cx.now_us() + SCORING_US, &mut state.forget_at_us, cx);
                cx.cause = self.cause_of(&id, seen);
                (Event::Admitted(seen), Some(record))
            }
        };
        // The ids of lookups' calls come of a record's place here, so an admitted one must stay the second.
        let passed = Passed::of(turn, &id, record).map(Decision::Passed);
        std::iter::once(Decision::Letter(Letter { id, event })).chain(passed).chain(stale)
    }

    pub fn answer(self, may_wait: bool, Letter { id, event }: Letter, state: &mut Outcome, cx: Cx) -> Option<Reply> {
        let verdict = match event {
            Event::Refused(reply) => return Some(reply),
            Event::Retried(digest) => (state.request?.digest == digest).then_some(Verdict::Repeated)?,
            Event::Renewed(digest) => {
                state.request.filter(|request| request.digest == digest)?;
                state.is_overdue = false;
                renew(self.kept_us(may_wait) + OUTLIVING_US, &mut state.forget_at_us, cx);
                Verdict::Repeated
            }
            Event::Admitted(request) => {
                self.note_admission(&id, request, state, cx);
                Verdict::Answered
            }
            Event::Answer(json) => self.take_answer(&id, json, state, cx).then_some(Verdict::Answered)?,
        };
        Some(Reply {
            digest: state.request?.digest,
            verdict,
            body: state.answer.clone()?,
            job_us: cx.now_us(),
            refused_us: None,
        })
    }

    fn note_admission(self, id: &str, request: Seen, state: &mut Outcome, cx: Cx) {
        let is_unanswered = |old: Seen| state.answer.is_none() && old.digest != request.digest;
        let is_ambiguous = state.is_ambiguous || state.request.is_some_and(is_unanswered);
        let is_own = |early: &Early| match early.cause {
            Some(cause) => cause == self.cause_of(id, request),
            // What came before the request was admitted cannot be its answer.
            None => !is_ambiguous && early.came_us + SKEW_US + self.remember_us >= request.until_us,
        };
        let mut early = state.early();
        let answer = early.iter().position(is_own).map(|place| early.remove(place).json);
        *state = Outcome { request: Some(request), answer, is_ambiguous, ..Outcome::default() };
        early.retain(|it| it.cause.is_some());
        state.set_early(&early);
        keep_until(cx.now_us() + SCORING_US, &mut state.forget_at_us, cx);
    }

    /// Gives whether it has become the answer of the id's request.
    fn take_answer(self, id: &str, json: String, state: &mut Outcome, cx: Cx) -> bool {
        if cx.cause == Cause::STREAM && !self.is_answered_by_streams {
            fail_record(format!(
                "the answer with the id {id} comes of another source's record, and not of a request, so no caller gets it. \
                 Filter such records out before reply or, if they are meant to answer requests, give the endpoint \
                 answered_by_streams"
            ));
        }
        let cause = Some(cx.cause).filter(|cause| cause.has_id(self.salt, id));
        if let Some(request) = state.request {
            let is_own = cause.map_or(!state.is_ambiguous, |cause| cause == self.cause_of(id, request));
            if is_own && state.answer.is_none() {
                state.answer = Some(json);
                return true;
            }
            // If the id cannot have been admitted again yet, this is a second answer too.
            if cause.map_or(cx.now_us() <= request.until_us, |_| is_own) {
                return false;
            }
        }
        // Of those that have only the id, the older ones are for no request that is still to be heard of.
        let (mut early, came_us) = (state.early(), cx.now_us());
        early.retain(|it| it.cause.is_some() || cause.is_some() || it.came_us + SKEW_US >= came_us);
        if early.iter().all(|it| it.cause != cause) {
            early.push(Early { cause, came_us, json });
            state.set_early(&early);
            keep_until(state.forget_at_us.max(came_us + TRANSIT_US), &mut state.forget_at_us, cx);
        }
        false
    }

    /// For how long an id is kept after its first timer.
    pub fn kept_us(self, may_wait: bool) -> u64 {
        let waiting_us = if may_wait || self.is_answered_by_streams { OVERDUE_US } else { 0 };
        TRANSIT_US - SCORING_US + waiting_us + self.remember_us
    }

    fn cause_of(self, id: &str, Seen { digest, until_us }: Seen) -> Cause {
        Cause::of_request(self.salt, id, xxh3_64_with_seed(&u128::from(digest).to_le_bytes(), self.salt ^ until_us))
    }
}

impl Seen {
    /// The timers of stored formats up to 23 count as first ones too.
    fn is_first_timer(self, due_us: u64) -> bool {
        due_us < self.least_us()
    }

    /// Until when it is kept, whatever the settings have become.
    fn least_us(self) -> u64 {
        self.until_us + TRANSIT_US
    }
}

impl Outcome {
    /// Stored formats up to 23 had one bare answer here. No letter is on its way in a stopped job, so that is for nobody.
    fn early(&self) -> Vec<Early> {
        self.early_answer.as_ref().and_then(|json| serde_json::from_str(json).ok()).unwrap_or_default()
    }

    fn set_early(&mut self, early: &[Early]) {
        let latest = &early[early.len().saturating_sub(EARLY_ANSWERS_MAX)..];
        self.early_answer = (!early.is_empty()).then(|| serde_json::to_string(latest).expect("it is numbers and text"));
    }
}

pub fn dispatch<T>(decision: Decision<T>) -> Either<Letter, Passed<T>> {
    match decision {
        Decision::Letter(letter) => Either::Left(letter),
        Decision::Passed(passed) => Either::Right(passed),
        Decision::Stale(_) => fail_record(STALE_REASON.to_owned()),
    }
}

pub fn forget_request<T>(kept_us: u64, state: &mut Admission, cx: Cx) -> Option<T> {
    if is_time_to_forget(kept_us, state.request, &mut state.forget_at_us, cx) {
        *state = Admission::default();
    }
    None
}

pub fn forget_answer(kept_us: u64, state: &mut Outcome, cx: Cx) -> Option<Reply> {
    if is_time_to_forget(kept_us + OUTLIVING_US, state.request, &mut state.forget_at_us, cx) {
        if state.request.is_some() && (state.answer.is_none() || state.is_ambiguous) && !state.is_overdue {
            state.is_overdue = true;
            keep_until(cx.now_us() + OVERDUE_US, &mut state.forget_at_us, cx);
        } else {
            *state = Outcome::default();
        }
    }
    None
}

fn conflict(id: &str) -> String {
    error_json(&format!(
        "the id {id} was used for a request with another body; retry that one unchanged, or use a new id"
    ))
}

fn keep_until(time_us: u64, forget_at_us: &mut u64, cx: Cx) {
    if std::mem::replace(forget_at_us, time_us) != time_us {
        cx.set_timer_at_us(time_us);
    }
    if cx.timer().is_none() {
        cx.time_us = cx.now_us();
    }
}

fn renew(kept_us: u64, forget_at_us: &mut u64, cx: Cx) {
    let date_us = cx.now_us() + SCORING_US;
    keep_until(date_us + kept_us, forget_at_us, cx);
    cx.time_us = date_us;
}

fn is_time_to_forget(kept_us: u64, request: Option<Seen>, forget_at_us: &mut u64, cx: Cx) -> bool {
    if cx.timer() != Some(Timer::ProcessingTime(*forget_at_us)) {
        return false;
    }
    let Some(request) = request else { return true };
    if request.is_first_timer(*forget_at_us) {
        cx.time_us = cx.now_us();
    }
    let due_us = request.least_us().max(cx.time_us.saturating_add(kept_us));
    let is_due = due_us <= *forget_at_us;
    if !is_due {
        keep_until(due_us, forget_at_us, cx);
    }
    is_due
}

#[cfg(test)]
tarn_fuzz::golden!(Stored, golden_serving: Admission, Outcome);

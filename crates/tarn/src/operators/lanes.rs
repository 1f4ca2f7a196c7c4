//! The records that wait in a lookup, in a *lane* for each key that has any. The front of a lane is always unanswered.
//!
//! Most lanes hold one record, for a millisecond. So all of them are linked lists in one slab, and none allocates.

use super::stamps::Stamp;
use crate::api::service::{CallId, Outcome};
use crate::step::KeyBytes;
use crate::step::fault::{Fault, Result};
use crate::step::lineage::Lineage;
use foldhash::HashMap;
use serde::{Deserialize, Serialize};
use slab::Slab;
use std::collections::BTreeMap;
use tarn_state::prefetch_value;

/// Empty lanes keep room for this many records.
const SPARE_PLACES_MAX: usize = 1024;
/// Bits in a waiting call's clock reading, of which it has one. A call that stored format 28 has left has neither.
pub(super) const READS: u64 = 1 << 62;
pub(super) const WRITES: u64 = 1 << 61;
const LISTED: &str = "a call is listed until it is settled";

pub(super) struct Lanes<T, A> {
    places: Slab<Place<T, A>>,
    /// The place of each lane's last record.
    backs: HashMap<KeyBytes, usize>,
    /// The place of each unanswered call's record. Numbers rise with time, so the earliest call comes first.
    unanswered: BTreeMap<u64, usize>,
    pub next_call: u64,
    /// The sums over all places.
    size_bytes: usize,
    answer_bytes: usize,
    /// How many records are [in a backlog](Progress::InBacklog).
    backlog_count: usize,
}

struct Place<T, A> {
    key: KeyBytes,
    ahead: Option<usize>,
    behind: Option<usize>,
    waiting: Waiting<T, A>,
    /// What its record and any answer take when they are encoded, and what an answer has added to that.
    size_bytes: usize,
    answer_bytes: usize,
}

#[derive(Serialize, Deserialize)]
pub(super) struct Waiting<T, A> {
    pub record: T,
    pub lineage: Lineage,
    /// If it is a changelog's entry.
    pub stamp: Option<Box<Stamp>>,
    /// The number of its call or, if it made none, of the last call before it. So numbers never fall along a lane,
    /// and a call is the first with its number.
    pub call: u64,
    pub progress: Progress<A>,
}

#[derive(Serialize, Deserialize)]
pub(super) enum Progress<A> {
    /// Since this reading of the step's clock, and with a request that has this fingerprint.
    Asking(u64, u64),
    Done(Ending<A>),
    /// The same as asking, but the call has this id from its author's name for it. Any other keeps the id of its lineage,
    /// whatever code finds it in a savepoint.
    AskingByName(u64, u64, Box<CallId>),
    /// A record of a backlog on its way to `features`. It has a call's number even if it asks nothing, and while any such
    /// waits, answers are logged in the order of their numbers. So these records leave in the order in which they came.
    InBacklog(Box<InBacklog>),
}

#[derive(Serialize, Deserialize)]
pub(super) struct InBacklog {
    pub since_us: u64,
    /// Its [moment](crate::backlog::Moment).
    pub time_us: u64,
    /// The fingerprint of its request, if it has one.
    pub request: Option<u64>,
    pub named: Option<CallId>,
}

impl<A> Progress<A> {
    /// The clock reading and the fingerprint, while its call is unanswered.
    pub fn asked(&self) -> Option<(u64, u64)> {
        self.marked().map(|(since_us, request)| (since_us & !(READS | WRITES), request))
    }

    /// Whether its unanswered call may write, if that is known.
    pub fn may_write(&self) -> Option<bool> {
        self.marked()
            .map(|(since_us, _)| since_us & (READS | WRITES))
            .filter(|bits| *bits != 0)
            .map(|bits| bits == WRITES)
    }

    fn marked(&self) -> Option<(u64, u64)> {
        match self {
            Progress::Asking(since_us, request) | Progress::AskingByName(since_us, request, _) => {
                Some((*since_us, *request))
            }
            Progress::InBacklog(it) => Some((it.since_us, it.request.unwrap_or(0))),
            Progress::Done(_) => None,
        }
    }

    pub fn backlog_us(&self) -> Option<u64> {
        if let Progress::InBacklog(it) = self { Some(it.time_us) } else { None }
    }
}

/// A call's outcome, or the panic of its service.
pub(super) type Ending<A> = Result<Outcome<A>, String>;

/// A record that has left its lane, and has yet to be [taken](Lanes::take).
pub(super) struct Freed(usize);

impl<T, A> Lanes<T, A> {
    pub fn new() -> Self {
        let (places, backs, unanswered, next_call, size_bytes, answer_bytes, backlog_count) = Default::default();
        Lanes { places, backs, unanswered, next_call, size_bytes, answer_bytes, backlog_count }
    }

    pub fn waiting_count(&self) -> usize {
        self.places.len()
    }

    pub fn size_bytes(&self) -> usize {
        self.size_bytes
    }

    pub fn answer_bytes(&self) -> usize {
        self.answer_bytes
    }

    #[inline]
    pub fn has_lane(&self, key: &[u8]) -> bool {
        self.backs.contains_key(key)
    }

    #[inline]
    pub fn join(&mut self, key: &[u8], waiting: Waiting<T, A>, size_bytes: usize) {
        let (place, key) = (self.places.vacant_key(), KeyBytes::from_slice(key));
        if waiting.progress.asked().is_some() {
            self.unanswered.insert(waiting.call, place);
        }
        self.backlog_count += usize::from(waiting.progress.backlog_us().is_some());
        let ahead = self.backs.insert(KeyBytes::from_slice(&key), place);
        ahead.into_iter().for_each(|ahead| self.places[ahead].behind = Some(place));
        self.places.insert(Place { key, ahead, behind: None, waiting, size_bytes, answer_bytes: 0 });
        self.size_bytes += size_bytes;
    }

    /// The key of an unanswered call, and whether that call may write, if that is known.
    pub fn find(&self, call: u64) -> Option<(KeyBytes, Option<bool>)> {
        let Place { key, waiting, .. } = &self.places[*self.unanswered.get(&call)?];
        Some((key.clone(), waiting.progress.may_write()))
    }

    /// Whether an unanswered call is the first such of its key.
    pub fn is_first(&self, call: u64) -> bool {
        self.unanswered.get(&call).is_some_and(|place| self.places[*place].ahead.is_none())
    }

    /// The records whose calls are unanswered, earliest first, each with its key and the clock of the step that asked.
    pub fn unanswered(&self) -> impl ExactSizeIterator<Item = (&[u8], u64, &Waiting<T, A>)> {
        self.unanswered.values().map(|place| {
            let Place { key, waiting, .. } = &self.places[*place];
            (&key[..], waiting.progress.asked().expect(LISTED).0, waiting)
        })
    }

    /// Each lane with its key, in the order of their first calls.
    pub fn all(&self) -> impl Iterator<Item = (&[u8], impl Iterator<Item = &Waiting<T, A>>)> {
        let fronts = self.unanswered.values().map(|place| &self.places[*place]).filter(|place| place.ahead.is_none());
        fronts.map(|front| {
            let lane = std::iter::successors(Some(front), |place| Some(&self.places[place.behind?]));
            (&front.key[..], lane.map(|place| &place.waiting))
        })
    }

    /// The moment of the first record that is [in a backlog](Progress::InBacklog).
    pub fn backlog_us(&self) -> Option<u64> {
        let mut unanswered = (self.backlog_count > 0).then(|| self.unanswered())?;
        unanswered.find_map(|(.., waiting)| waiting.progress.backlog_us())
    }

    /// The unanswered call whose record must leave before that of `call`, and is the nearest such.
    pub fn call_before(&self, call: u64) -> Option<u64> {
        if self.backlog_count > 0 {
            return self.unanswered.range(..call).next_back().map(|(before, _)| *before);
        }
        let own = &self.places[*self.unanswered.get(&call)?];
        let mut earlier = std::iter::successors(Some(own), |place| Some(&self.places[place.ahead?])).skip(1);
        earlier.find(|place| place.waiting.progress.asked().is_some()).map(|place| place.waiting.call)
    }

    /// Starts loading the records of calls that are about to be [settled](Self::settle), so that those waits overlap.
    pub fn prefetch(&self, calls: impl Iterator<Item = u64>) {
        calls.filter_map(|call| self.unanswered.get(&call)).for_each(|place| prefetch_value(&self.places[*place]));
    }

    /// Notes how a call ended, and gives `leave` the records that this frees, in order, with their key and the call's
    /// moment. Gives the clock of the step that asked and, if the call's own record must go on waiting, the fingerprint of the request.
    pub fn settle(
        &mut self,
        call: u64,
        ending: Ending<A>,
        encoded_bytes: impl FnOnce(&Progress<A>) -> usize,
        mut leave: impl FnMut(&[u8], Option<u64>, &Waiting<T, A>, Freed),
    ) -> Result<(u64, Option<u64>)> {
        let mut front = self.unanswered.remove(&call).ok_or_else(|| {
            Fault::new("its log answers a call that it did not make; does a stage read a clock or a random source?")
        })?;
        let own = &mut self.places[front];
        let progress = std::mem::replace(&mut own.waiting.progress, Progress::Done(ending));
        let (since_us, request) = progress.asked().expect(LISTED);
        let backlog_us = progress.backlog_us();
        self.backlog_count -= usize::from(backlog_us.is_some());
        if own.ahead.is_some() {
            let answer_bytes = encoded_bytes(&own.waiting.progress);
            (own.size_bytes, own.answer_bytes) = (own.size_bytes + answer_bytes, answer_bytes);
            self.size_bytes += answer_bytes;
            self.answer_bytes += answer_bytes;
            return Ok((since_us, Some(request)));
        }
        while let Place { key, behind, waiting: waiting @ Waiting { progress: Progress::Done(_), .. }, .. } =
            &self.places[front]
        {
            leave(key, backlog_us, waiting, Freed(front));
            let Some(behind) = behind else {
                self.backs.remove(key);
                break;
            };
            front = *behind;
        }
        self.places[front].ahead = None;
        Ok((since_us, None))
    }

    #[inline]
    pub fn take(&mut self, Freed(place): Freed) -> (Ending<A>, T) {
        let Place { waiting, size_bytes, answer_bytes, .. } = self.places.remove(place);
        self.answer_bytes -= answer_bytes;
        self.size_bytes -= size_bytes;
        match waiting {
            Waiting { record, progress: Progress::Done(ending), .. } => (ending, record),
            _ => unreachable!("a record is freed only once it is done"),
        }
    }

    /// Ends a step.
    pub fn tidy(&mut self) {
        if self.places.is_empty() {
            assert_eq!(self.size_bytes, 0);
            // Numbers need only tell apart calls that wait together. So an idle stage has nothing to put in a meta.
            self.next_call = 0;
            if self.places.capacity() > SPARE_PLACES_MAX {
                self.places = Slab::with_capacity(SPARE_PLACES_MAX);
            }
        }
    }
}

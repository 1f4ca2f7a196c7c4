//! What the operators of a task share during one step.

pub(crate) mod counters;
pub(crate) mod fault;
pub(crate) mod fusion;
mod keys;
pub(crate) mod lineage;
pub(crate) mod packed;
pub(crate) mod pipe;
pub(crate) mod rank;
pub(crate) mod rows;
pub(crate) mod station;

use crate::api::context::Context;
use crate::api::message_keys::MessageKeys;
use crate::dead_letter::gaps::Notices;
use crate::operators::sink::Unranked;
use crate::operators::stamps::Stamps;
use crate::operators::timers::STEP_TIMERS_MAX;
use crate::step::fault::Result;
use crate::step::lineage::Lineage;
use crate::step::rows::Rows;
use crate::step::station::Station;
use crate::task::spot_check::SpotChecks;
use rand_xoshiro::Xoshiro256PlusPlus;
use smallvec::SmallVec;
use tarn_connectors::StreamId;
use tarn_plan::program::{LongRound, StepInput, StepOutput};
use tarn_protocol::Watermark;

pub(crate) use crate::step::keys::{KeyId, Keys, Resolved};

/// An encoded key that outlives a step. Short ones need no allocation.
pub(crate) type KeyBytes = SmallVec<[u8; 24]>;

pub(crate) struct Step<'a> {
    /// Each lookup takes its own answers off the front of `input.answers`.
    pub input: StepInput<'a>,
    pub output: &'a mut StepOutput,
    pub rows: Rows<'a>,
    pub keys: &'a mut Keys,
    pub message_keys: &'a mut MessageKeys,
    /// One for each station, so that a stage's words do not depend on which stages are fused, or on what those draw.
    pub randoms: &'a mut [Xoshiro256PlusPlus],
    /// That of the running operator's input. One that holds records back lowers it for the operators that it feeds.
    pub watermark: Watermark,
    /// If later stages fire timers between the running operator's records: when the first of those timers is due.
    pub horizon_us: Option<u64>,
    /// If a stage that has run in this step is [midway](crate::operators::midway): the time from which it may have given only
    /// some of a key's peers.
    pub unfinished_us: Option<u64>,
    /// Whether no timer may fire, not even before a record of its key, since a table that an upgrade has added is not loaded.
    pub timers_await_loading: bool,
    /// What a record's rank must be raised by as it leaves the round, so that it comes after those of earlier rounds.
    pub rank_offset: u64,
    /// That of the operator that is running, and those of all.
    pub station: &'a Station,
    pub stations: &'a [Station],
    pub dead_letters: Option<StreamId>,
    pub checks: &'a mut SpotChecks,
    /// If its records have no lineages, the last that it has made up.
    pub made_up_lineage: Option<Lineage>,
    pub notices: Notices,
    pub stamps: Stamps,
    pub moments: crate::backlog::Moments<'a>,
    pub unranked: Unranked,
}

impl Step<'_> {
    /// Finds the rows of all the keys that have been mentioned so far.
    pub fn resolve_keys(&mut self) -> Result<()> {
        self.keys.resolve(&mut self.rows)
    }

    /// The lineage to store with a record that has `own`. A later version may add a lookup while the record still waits,
    /// so it needs one that no other record has, even if nothing reads that now.
    #[inline]
    pub fn lineage_to_store(&mut self, own: Lineage) -> Lineage {
        self.made_up_lineage = self.made_up_lineage.map(|last| last.child(0));
        self.made_up_lineage.unwrap_or(own)
    }

    /// How many timers the running stage may fire. `set_count` is how many the step may set.
    pub fn timers_max(&self, set_count: usize) -> usize {
        self.input.timers_max.map_or(STEP_TIMERS_MAX + set_count, |most| most as usize)
    }

    /// Whether the running operator has run before in this step.
    pub fn is_in_later_round(&self) -> bool {
        self.rank_offset > 0
    }

    /// Notes how many timers the running stage has fired.
    pub fn count_timers(&mut self, count: usize) {
        self.output.timers = self.output.timers.max(count);
    }

    /// Called between two records. If the step is taking long, it shows the worker's peers that the worker is alive.
    #[inline(always)]
    pub fn keep_alive(&mut self) {
        if LongRound::is_flagged() {
            self.answer_pings();
        }
    }

    #[cold]
    fn answer_pings(&mut self) {
        if let Some(keep_alive) = self.input.keep_alive {
            keep_alive(self.rows.unwatched().reads().1);
        }
    }

    /// Counts a record that came too late for the running stage, for the status and the metrics.
    pub fn count_late(&mut self) {
        self.station.counters.late_records.update(|count| count + 1);
    }

    #[inline(always)]
    pub fn context<K>(&mut self, key: KeyId) -> Context<'_, K> {
        Context::new(
            self.input.clock_us,
            &mut self.randoms[self.station.index],
            self.keys.bytes_if_asked(key),
            &self.station.counters,
        )
    }
}

//! What a step notes about each operator of its task.
//!
//! [Fused](crate::step::fusion) operators take turns on every record, so whatever is counted or blamed by stage goes to the
//! station of the operator that is running.

use crate::dead_letter::gaps::Notifier;
use crate::step::Step;
use crate::step::counters::Counters;
use crate::task::spot_check::Quota;
use std::cell::Cell;
use tarn_plan::program::StageMarker;
use xxhash_rust::xxh3::xxh3_64;

pub(crate) struct Station {
    /// Its place among the task's.
    pub index: usize,
    /// The name that the operator's failures go by.
    pub stage: String,
    /// Keeps its random words, and the lineages that it makes, apart from those of other stages.
    pub salt: u64,
    marker: StageMarker,
    pub notifier: Notifier,
    pub quota: Cell<Quota>,
    /// Its [`kept`](tarn_plan::program::StepOutput::kept) so far in this step.
    pub kept: Cell<u32>,
    pub counters: Counters,
}

pub(crate) fn salt_of(stage: &str) -> u64 {
    xxh3_64(stage.as_bytes())
}

impl Station {
    pub fn new(index: usize, stage: &str, notifier: Notifier) -> Station {
        let (quota, kept, counters) = Default::default();
        Station {
            index,
            stage: stage.to_owned(),
            salt: salt_of(stage),
            marker: StageMarker::of(stage),
            notifier,
            quota,
            kept,
            counters,
        }
    }
}

impl<'a> Step<'a> {
    /// The name of the operator that is running.
    pub fn stage(&self) -> &'a str {
        &self.station.stage
    }

    /// Ends the running operator's turn, and starts that of the operator at `station`.
    #[inline(always)]
    pub fn enter(&mut self, station: &'a Station) {
        self.end_turn();
        self.station = station;
        station.marker.enter();
    }

    /// Credits the running operator with what has been noted since its turn began.
    #[inline(always)]
    pub fn end_turn(&mut self) {
        self.report_type_in_hash_order();
        self.station.kept.set(self.station.kept.get().wrapping_add(self.rows.take_kept()));
    }
}

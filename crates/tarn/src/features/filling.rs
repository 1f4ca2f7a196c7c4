//! Features that an upgrade has added, or given a longer range, and that lack the records from before it.

use super::schema::Schema;
use super::values::FeatureValues;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use tarn_plan::program::{IMPORTED_US, Plan};

/// Among a [`Filling`]'s features, it stands for the last upgrade after which a key's own traces may reach into a range.
/// No feature has this name.
const ANY: &str = "";
/// Before the name of one of a [`Filling`]'s features, it stands for the last upgrade that added the feature. No name has it.
const ADDED: char = '\0';

/// What a value is for as long as its range reaches back to before the upgrade that added it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum WhileFilling {
    /// `None`, even for a count.
    Unknown,
    /// What the records since the upgrade give.
    Partial,
}

/// What the description of a job notes of one stage with features.
#[derive(Clone)]
pub(crate) struct Needs {
    /// Each feature's longest range.
    pub longest_us: BTreeMap<String, u64>,
    pub lag_us: u64,
    pub goes_by_clock: bool,
    /// Those that give it records.
    pub sources: Vec<String>,
    pub choice: Option<WhileFilling>,
}

impl Needs {
    /// The features of `stage` that need more history than `former` has kept, each with how much it has.
    fn unmet<'a>(&'a self, stage: &str, former: &Plan, heirs: &BTreeSet<String>) -> BTreeMap<&'a String, u64> {
        let kept_us = |feature: &String| match former.terms.histories_us.get(stage) {
            // With sources that all start afresh, it has all the records that it would in a new job.
            _ if !heirs.contains(stage) => {
                self.sources.iter().any(|it| heirs.contains(it) || former.terms.moved_sources.contains(it)).then_some(0)
            }
            Some(kept_us) => Some(kept_us.get(feature).copied().unwrap_or(0)),
            // An import or an early release does not say how much it has of a feature.
            None => former.shape(stage, &format!("feature {feature:?}")).is_none().then_some(0),
        };
        let unmet =
            |(feature, longest_us): (&'a String, &u64)| Some((feature, kept_us(feature).filter(|it| it < longest_us)?));
        self.longest_us.iter().filter_map(unmet).collect()
    }

    /// Refuses to go on from `former` with a feature that has to fill, unless the job has chosen what it gives meanwhile.
    pub fn check(&self, stage: &str, former: &Plan, heirs: &BTreeSet<String>) -> Result<(), String> {
        let unmet = self.unmet(stage, former, heirs).into_keys().next().filter(|_| self.choice.is_none());
        unmet.map_or(Ok(()), |feature| {
            Err(format!(
                "in stage \"{stage}\" feature {feature:?} is new or has a longer range, and lacks the records from before now. \
                 For None until its range is full, give the stage while_filling=\"unknown\" in Python, or \
                 Features::while_filling(WhileFilling::Unknown) in Rust. For the values of the records so far, give \
                 \"partial\" or WhileFilling::Partial. Or start with its history, by --import {stage}=FILES"
            ))
        })
    }

    /// What the stage lacks as it goes on from `former`. That is noted whatever the choice, which a later version may change.
    pub fn filling(&self, stage: &str, former: &Plan, heirs: &BTreeSet<String>) -> Filling {
        let unmet = self.unmet(stage, former, heirs).into_iter().map(|(it, kept_us)| (it.clone(), kept_us));
        let was_kept = |(feature, longest_us): (&String, &u64)| {
            let kept_us = former.terms.histories_us.get(stage).and_then(|it| it.get(feature));
            kept_us.is_some_and(|kept_us| (longest_us + self.lag_us..IMPORTED_US).contains(kept_us))
        };
        let has_grown = heirs.contains(stage) && !self.longest_us.iter().all(was_kept);
        // An import's keys may have been seen at any time, so it ends the note of each addition.
        let addition = |feature: &String| match former.terms.histories_us.get(stage)?.get(feature) {
            None => Some((format!("{ADDED}{feature}"), 0)),
            Some(kept_us) => (*kept_us == IMPORTED_US).then(|| (format!("{ADDED}{feature}"), IMPORTED_US)),
        };
        let additions = self.longest_us.keys().filter_map(addition).filter(|_| heirs.contains(stage));
        // A later range must not count on a longer lag before that has filled. Records with times have traces for this, since
        // the clock says nothing of theirs, but a key that goes by the clock leaves none when it is removed.
        let growth = |(feature, longest_us): (&String, &u64)| {
            let kept_us = *former.terms.histories_us.get(stage)?.get(feature)?;
            (kept_us < longest_us + self.lag_us).then(|| (feature.clone(), kept_us))
        };
        let growths = self.longest_us.iter().filter_map(growth).filter(|_| self.goes_by_clock && heirs.contains(stage));
        let pending = unmet.chain(growths).chain(additions).chain(has_grown.then(|| (ANY.into(), 0))).collect();
        Filling { pending, ..Filling::default() }
    }
}

/// Which of a key's dropped records make a value `None`.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Caution {
    /// Those in a range that the feature had when it dropped them, since the job has chosen partial values.
    FormerRanges,
    /// Any in the range. Only a late record's can have some, since no history has been shorter lately.
    LateRecords,
    /// Any in the range, of any record.
    AllRecords,
}

/// What one task knows of the records that its features lack.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Filling {
    /// How much history each feature had at an upgrade whose time is not known yet, since the task has taken no step.
    pending: BTreeMap<String, u64>,
    /// The time from which each has all records. It stays, since a late record may ask at any time.
    whole_from_us: BTreeMap<String, u64>,
}

impl Filling {
    /// Whether it wants a step, so that a quiet task does not take its first record's time for the upgrade's.
    pub fn is_pending(&self) -> bool {
        !self.pending.is_empty()
    }

    #[inline]
    pub fn begin_step(&mut self, clock_us: u64) {
        while let Some((feature, kept_us)) = self.pending.pop_first() {
            match kept_us {
                IMPORTED_US => drop(self.whole_from_us.remove(&feature)),
                _ => self.raise(feature, clock_us.saturating_sub(kept_us)),
            }
        }
    }

    /// The features that upgrades have added, each with the time of the last that did.
    #[inline]
    pub(super) fn additions(&self) -> impl Iterator<Item = (&str, u64)> {
        self.whole_from_us.iter().filter_map(|(name, added_us)| Some((name.strip_prefix(ADDED)?, *added_us)))
    }

    pub fn absorb(&mut self, other: Filling) {
        for (feature, kept_us) in other.pending {
            let combine = if feature.starts_with(ADDED) { |_, later_us| later_us } else { u64::min };
            self.pending.entry(feature).and_modify(|own_us| *own_us = combine(*own_us, kept_us)).or_insert(kept_us);
        }
        other.whole_from_us.into_iter().for_each(|(feature, from_us)| self.raise(feature, from_us));
    }

    fn raise(&mut self, feature: String, from_us: u64) {
        let own_us = self.whole_from_us.entry(feature).or_default();
        *own_us = from_us.max(*own_us);
    }

    /// How far to look for what a key has dropped, for a record of this time in a stage that gives no partial values.
    #[inline]
    pub(super) fn caution(&self, schema: &Schema, time_us: u64) -> Caution {
        match self.whole_from_us.get(ANY) {
            Some(grown_us) if time_us.saturating_sub(schema.longest_us) <= *grown_us => Caution::AllRecords,
            _ => Caution::LateRecords,
        }
    }

    /// Takes out of the answer for a record of this time the values whose ranges are not full.
    #[inline]
    pub(super) fn withhold(&self, schema: &Schema, time_us: u64, answer: &mut FeatureValues) {
        for (feature, from_us) in
            self.whole_from_us.iter().filter(|it| time_us.saturating_sub(schema.longest_us) < *it.1)
        {
            let ranges = schema.columns.iter().filter(|column| column.name == *feature).flat_map(|it| &it.ranges);
            let lacking = ranges.filter(|(range_us, _)| time_us.saturating_sub(*range_us) < *from_us);
            lacking.for_each(|(_, place)| answer.values[*place] = None);
        }
    }
}

#[cfg(test)]
tarn_fuzz::golden!(Stored, golden_filling: Filling);

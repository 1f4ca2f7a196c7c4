//! Every case in which a mode may differ from the reference. `docs/known-issues.md` has the same names.

use crate::Mode::{self, *};
use crate::pipelines::Probe;
use crate::reference::Kind;

#[derive(PartialEq)]
pub enum Reason {
    /// The mode lacks what it would need to know, or the guides do not promise it.
    ByDesign,
    /// Some seed must still show it, so a fix removes its entry.
    OpenBug,
}

pub struct Exclusion {
    pub name: &'static str,
    pub reason: Reason,
    pub modes: &'static [Mode],
    pub applies: fn(Kind, &Probe) -> bool,
}

impl Exclusion {
    pub fn covers_all_of(&self, probe: &Probe) -> bool {
        (self.applies)(probe.kind, probe)
    }
}

pub const EXCLUSIONS: &[Exclusion] = &[
    // Only a backfill has a made-up clock.
    Exclusion {
        name: "the real clock",
        reason: Reason::ByDesign,
        modes: &[Live, StoppedLive, CatchUp, StoppedCatchUp, OldTimestamps, History],
        applies: |kind, _| kind == Kind::Clock,
    },
    // A table keeps one row for each key, and counts a change from its arrival.
    Exclusion {
        name: "tables in a catch-up",
        reason: Reason::ByDesign,
        modes: &[Live, StoppedLive, CatchUp, StoppedCatchUp, OldTimestamps, History],
        applies: |kind, _| kind == Kind::Row,
    },
    // A live record waits for no other, so only those that one watermark has released have an order.
    Exclusion {
        name: "the order of arrival",
        reason: Reason::ByDesign,
        modes: &[Live, StoppedLive],
        applies: |kind, it| kind == Kind::Count && !it.trail.is_released_together(),
    },
    // Nothing says for how long a partition that holds the watermark will be quiet, so the other records do not wait.
    Exclusion {
        name: "a quiet partition",
        reason: Reason::ByDesign,
        modes: &[CatchUp, StoppedCatchUp],
        applies: |kind, it| {
            kind == Kind::Count && it.has_late_watermark && it.trail.has_waited && !it.trail.is_released_together()
        },
    },
    // Its results must keep their order, so they cannot be merged again.
    Exclusion {
        name: "a process among waits",
        reason: Reason::ByDesign,
        modes: &[Live, StoppedLive, CatchUp, StoppedCatchUp, OldTimestamps, History],
        applies: |kind, it| kind == Kind::Count && it.trail.is_mixed_by_a_stage,
    },
    // The first records of history look like live ones that are late.
    Exclusion {
        name: "edges of a merge",
        reason: Reason::ByDesign,
        modes: &[History],
        applies: |kind, it| kind == Kind::Count && !it.trail.is_released_together(),
    },
];

//! What upgrades have left the stages of a compiled job without, and until which event time.
//!
//! A stage that starts empty lacks the records that its sources had read, and only their metas say how far that was. So a task
//! consults those as it inherits. Each task keeps all the job's gaps, since a stage's results have those of the stages before it.

use super::succession::Succession;
use crate::operators::source::extent_in;
use crate::step::fault::{Result, blame};
use crate::task::Meta;
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;
use tarn_plan::program::{Plan, Renames};
use tarn_plan::task_meta::SourceMeta;
use tarn_protocol::{TaskId, VertexId};

/// Their place among the parts of a task's meta. No stage of a compiled job has this name.
pub(crate) const META_PART: &str = "\0gaps";

thread_local! {
    /// Those of the task that last took a step on this thread.
    static CURRENT: RefCell<Rc<Gaps>> = RefCell::default();
}

/// For each stage, the latest event time of each thing that it lacks. Those go by the compiler's words.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Gaps(pub BTreeMap<String, BTreeMap<String, u64>>);

/// A gap that an upgrade opens, unless the source has read nothing.
pub struct Opening {
    /// The one that has the gap.
    pub stage: String,
    /// What it lacks.
    pub what: String,
    /// One that goes on from where it was.
    pub source: String,
    /// How long after that source's highest watermark the gap ends.
    pub after_us: u64,
}

/// What the metas of a former job's sources say.
#[derive(Default)]
pub struct Past {
    /// Those that earlier upgrades have left, under the stages' present names.
    pub gaps: Gaps,
    /// For each source.
    pub extents: BTreeMap<String, Extent>,
}

/// How far a source has read.
#[derive(Clone, Copy, Default)]
pub struct Extent {
    /// The highest watermark of any partition, or the time at which a backfill's files end if that is later.
    pub highest_us: u64,
    /// The lowest of any partition that is not idle.
    pub lowest_us: Option<u64>,
}

/// For a stage's code: the event time until which `stage` lacks `what`, if it has ever lacked that.
#[inline]
pub fn gap_end_us(stage: &str, what: &str) -> Option<u64> {
    CURRENT.with_borrow(|gaps| gaps.0.get(stage)?.get(what).copied())
}

impl Gaps {
    pub(crate) fn of(part: Option<&Bytes>) -> Result<Gaps> {
        Ok(part.map(|part| postcard::from_bytes(part)).transpose()?.unwrap_or_default())
    }

    /// Its part of a meta, if it needs one.
    pub(crate) fn part(&self) -> Option<(String, Bytes)> {
        let bytes = || postcard::to_stdvec(self).expect("it is text and numbers").into();
        (!self.0.is_empty()).then(|| (META_PART.to_owned(), bytes()))
    }

    /// Comes before each step.
    #[inline]
    pub(crate) fn enter(self: &Rc<Self>) {
        CURRENT.set(self.clone());
    }

    pub(crate) fn renamed(self, renames: &Renames) -> Gaps {
        Gaps(self.0.into_iter().map(|(stage, it)| (renames.get(&stage).cloned().unwrap_or(stage), it)).collect())
    }

    /// Takes on those of the stages that `go_on`.
    pub(crate) fn absorb(&mut self, other: Gaps, go_on: impl Fn(&str) -> bool) {
        for (stage, all) in other.0.into_iter().filter(|(stage, _)| go_on(stage)) {
            all.into_iter().for_each(|(what, end_us)| self.raise(&stage, what, end_us));
        }
    }

    fn raise(&mut self, stage: &str, what: String, end_us: u64) {
        let own_us = self.0.entry(stage.to_owned()).or_default().entry(what).or_default();
        *own_us = end_us.max(*own_us);
    }
}

impl Succession {
    /// The tasks of the sources of `former`, if the job has been compiled.
    pub fn sources_in(&self, former: &Plan) -> Vec<TaskId> {
        // The vertices of an import do not all say that they are sources.
        let is_source = |stage: &String| self.compiler.as_ref().is_some_and(|it| it.is_source(stage));
        let sources = former.vertices.iter().enumerate().filter(|(_, it)| it.stages.first().is_some_and(is_source));
        let topology = former.topology();
        sources.flat_map(|(id, _)| topology.tasks_of(VertexId(id))).collect()
    }

    pub fn openings(&self, former: &Plan) -> Vec<Opening> {
        self.compiler.as_ref().map(|it| it.openings(former)).unwrap_or_default()
    }

    pub fn keeps_gaps(&self, stage: &str, former_version: u32) -> bool {
        self.state.contains_key(stage) && !self.discards(stage, former_version)
    }

    /// `former` has been renamed, and `metas` are those of its [sources](Self::sources_in).
    pub fn past(&self, former: &Plan, renames: &Renames, metas: &[SourceMeta]) -> Result<Past, String> {
        let (mut past, topology) = (Past::default(), former.topology());
        for (task, meta) in self.sources_in(former).into_iter().zip(metas).filter(|(_, it)| !it.stages.is_empty()) {
            let source = &former.vertices[topology.locate(task).0.0].stages[0];
            let read = || {
                let Meta { parts, .. } = postcard::from_bytes(&meta.stages)?;
                Ok((Gaps::of(parts.get(META_PART))?, parts.get(source).map(|it| extent_in(it)).transpose()?))
            };
            let (gaps, extent) = blame(source, read).map_err(|failure| failure.to_string())?;
            past.gaps.absorb(gaps.renamed(renames), |stage| self.keeps_gaps(stage, former.version));
            // Its records have had no times, and so only the clock says how late those can be.
            let by_clock = Extent { highest_us: meta.read_by_us.unwrap_or(0), lowest_us: None };
            let Extent { highest_us, lowest_us } = extent.flatten().unwrap_or(by_clock);
            let whole = past.extents.entry(source.clone()).or_default();
            whole.highest_us = whole.highest_us.max(highest_us);
            whole.lowest_us = whole.lowest_us.into_iter().chain(lowest_us).min();
        }
        Ok(past)
    }

    /// All that the job has once it has gone on from `former`.
    pub fn gaps_after(&self, former: &Plan, Past { mut gaps, extents }: Past) -> Gaps {
        for Opening { stage, what, source, after_us } in self.openings(former) {
            if let Some(extent) = extents.get(&source).filter(|it| it.highest_us > 0) {
                gaps.raise(&stage, what, extent.highest_us.saturating_add(after_us));
            }
        }
        gaps
    }
}

#[cfg(test)]
tarn_fuzz::golden!(Stored, golden_gaps: Gaps);

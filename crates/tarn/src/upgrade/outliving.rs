//! The records that outlive a discard.
//!
//! An as-of join and `rolling` keep two things under one name: a table or aggregates, which a new version may have to discard,
//! and input that has been acknowledged and still waits for the watermark. A discard takes only the first, unless the records
//! can no longer be read.

use super::succession::{EXTRACTS, KEY, ROLLING, Succession, WAITING};
use crate::plan::graph::Graph;
use crate::step::fault::{Fault, Result};
use std::any::Any;
use std::collections::BTreeSet;
use tarn_plan::program::{Plan, VERSIONS};

impl Graph {
    /// Says that the records which wait in `stage`, and come to it at `port`, outlive its discard.
    pub fn note_outliving(&mut self, stage: &str, port: usize) {
        self.succession.outliving.insert(stage.to_owned(), self.ports.keys_of(port));
    }
}

impl Succession {
    /// The stages that are discarded, and take on the records that wait in their namesakes.
    pub fn outlived(&self, former: &Plan) -> BTreeSet<String> {
        let outlives = |stage: &&String| self.discards(stage, former.version) && self.would_outlive(stage, former);
        former.state.keys().filter(outlives).cloned().collect()
    }

    /// Whether the records that wait in a stage of `former` would outlive its discard.
    pub fn would_outlive(&self, stage: &str, former: &Plan) -> bool {
        let is_both = |kind: &&str| former.state[stage].starts_with(kind) && self.state[stage].starts_with(kind);
        self.outliving.contains_key(stage)
            && [VERSIONS, ROLLING].iter().any(is_both)
            && [KEY, WAITING.0, EXTRACTS.0].iter().all(|what| self.check_shape(stage, what, former) == Some(Ok(())))
            && self.compiler.as_ref().is_none_or(|it| it.can_use_records(stage, former))
    }

    /// Fails if the job would no longer give `record` the `key` under which it waits in `stage`.
    pub fn check_outliving(&self, stage: &str, record: &dyn Any, key: &[u8]) -> Result<()> {
        let keys_of = &self.outliving[stage];
        match keys_of.is_empty() || keys_of.iter().any(|key_of| key_of(record, false).as_deref() == Some(key)) {
            true => Ok(()),
            false => Err(Fault::new("a record that waits in it would now have another key")),
        }
    }
}

pub(crate) fn with_remedy(fault: Fault) -> Fault {
    fault.followed_by(
        ". A discard leaves the records that wait. To give those up too, give the stage another name, and discard the old one",
    )
}

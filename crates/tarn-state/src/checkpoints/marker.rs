//! Empty objects by which two processes can tell that they were given the same store.
//!
//! A *marker* is written once, and so shows whose checkpoints a store has. A copy of the store has it too. A *probe* is
//! written for one question, so only the very same store has it.

use super::layout::{PARTS, part_name};
use super::{Checkpoints, unavailable};
use crate::error::Result;
use object_store::path::Path as ObjectPath;
use object_store::{ObjectStoreExt, PutPayload};
use tarn_protocol::{TaskId, Tick};

/// It passes for an old part, so that pruning removes a probe that its writer has left.
pub(super) fn fresh_probe_name() -> String {
    format!("{}_{:016x}", part_name(TaskId(0), Tick::ZERO), crate::folder::random_word())
}

impl Checkpoints {
    pub(super) fn marker_path(&self, place: usize, stores: usize) -> ObjectPath {
        self.root.clone().join(format!("marker-{place}-of-{stores}"))
    }

    pub(super) fn probe_path(&self, name: &str) -> ObjectPath {
        self.root.clone().join(PARTS).join(name)
    }

    pub(super) async fn write_empty(&self, object: ObjectPath) -> Result<()> {
        self.store.put(&object, PutPayload::new()).await.map(drop).map_err(unavailable)
    }

    pub(super) async fn has(&self, object: ObjectPath) -> Result<bool> {
        match self.store.head(&object).await {
            Ok(_) => Ok(true),
            Err(object_store::Error::NotFound { .. }) => Ok(false),
            Err(error) => Err(unavailable(error)),
        }
    }
}

//! The files of models, at `JOB/models/DIGEST`. They belong to no instance, and no pruning removes them.

use super::{Checkpoints, unavailable};
use crate::error::Result;
use bytes::Bytes;
use object_store::ObjectStoreExt;
use object_store::path::Path as ObjectPath;

impl Checkpoints {
    /// Stores a model's file under its digest.
    pub async fn write_model(&self, digest: &str, file: Bytes) -> Result<()> {
        self.patiently().store.put(&self.model_path(digest), file.into()).await.map(drop).map_err(unavailable)
    }

    /// What is stored under that digest. The caller checks that it has it.
    pub async fn read_model(&self, digest: &str) -> Result<Bytes> {
        let path = self.model_path(digest);
        let file = async { self.store.get(&path).await?.bytes().await }.await;
        file.map_err(|error| self.unreadable(&path, error))
    }

    fn model_path(&self, digest: &str) -> ObjectPath {
        self.root.parent().unwrap_or_default().join("models").join(digest)
    }
}

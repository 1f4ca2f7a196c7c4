//! An empty object by which two processes can tell that they were given the same store.

use super::{Checkpoints, unavailable};
use crate::error::Result;
use object_store::{ObjectStoreExt, PutPayload};

impl Checkpoints {
    pub(super) async fn write_marker(&self, name: &str) -> Result<()> {
        self.store.put(&self.root.clone().join(name), PutPayload::new()).await.map(drop).map_err(unavailable)
    }

    pub(super) async fn has_marker(&self, name: &str) -> Result<bool> {
        match self.store.head(&self.root.clone().join(name)).await {
            Ok(_) => Ok(true),
            Err(object_store::Error::NotFound { .. }) => Ok(false),
            Err(error) => Err(unavailable(error)),
        }
    }
}

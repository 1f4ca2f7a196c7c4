//! Objects by which the tasks of a job that is being rescaled hand rows to each other: `JOB/INSTANCE/exchange/EPOCH_NAME`.
//!
//! The epoch is that in which the rescaling began. They are of no use once a checkpoint of that epoch or a later one is complete.

use super::{Checkpoints, unavailable};
use crate::error::Result;
use bytes::Bytes;
use futures::TryStreamExt;
use object_store::path::Path as ObjectPath;
use object_store::{GetOptions, ObjectStoreExt};
use std::ops::Range;
use std::sync::Arc;
use tarn_protocol::{Epoch, Tick};

const EXCHANGE: &str = "exchange";

impl Checkpoints {
    fn exchange_path(&self, epoch: Epoch, name: &str) -> ObjectPath {
        self.root.clone().join(EXCHANGE).join(format!("{epoch}_{name}"))
    }

    /// Stores `pieces` as one object, in place of any that has the name.
    pub async fn write_exchanged(&self, epoch: Epoch, name: &str, pieces: &[Bytes]) -> Result<()> {
        let path = self.exchange_path(epoch, name);
        self.store.put(&path, pieces.iter().cloned().collect()).await.map(drop).map_err(unavailable)
    }

    /// An object, or a range of it. Gives `None` if there is no such object.
    pub async fn read_exchanged(&self, epoch: Epoch, name: &str, range: Option<Range<u64>>) -> Result<Option<Bytes>> {
        let (path, options) = (self.exchange_path(epoch, name), GetOptions::new().with_range(range));
        match async { self.store.get_opts(&path, options).await?.bytes().await }.await {
            Err(object_store::Error::NotFound { .. }) => Ok(None),
            read => read.map(Some).map_err(unavailable),
        }
    }

    /// Removes an object, if it is there.
    pub async fn remove_exchanged(&self, epoch: Epoch, name: &str) -> Result<()> {
        self.delete(vec![self.exchange_path(epoch, name)]).await
    }

    pub(super) async fn prune_exchange(&self, checkpoint: Tick) -> Result<()> {
        let objects = self.store.list(Some(&self.root.clone().join(EXCHANGE))).map_ok(|object| object.location);
        let mut old: Vec<_> = objects.try_collect().await.map_err(unavailable)?;
        let is_old = move |name: &str| {
            name.split_once('_')
                .and_then(|(epoch, _)| epoch.parse().ok())
                .is_some_and(|it| Epoch(it) <= checkpoint.epoch)
        };
        old.retain(|object: &ObjectPath| object.filename().is_some_and(is_old));
        self.delete(old).await?;
        self.remove_unfinished(EXCHANGE, Arc::new(is_old)).await
    }
}

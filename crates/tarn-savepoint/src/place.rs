//! A folder, or a prefix in a bucket.

use anyhow::{Context, Result, anyhow};
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt};
use object_store::path::Path;
use object_store::{GetResultPayload, ObjectStore, ObjectStoreExt, PutMode};
use std::io::Write;
use std::path::PathBuf;
use std::sync::Arc;
use tokio::runtime::Handle;

/// Names are relative to it, and the empty name is the place itself. Each call blocks.
#[derive(Clone)]
pub struct Place {
    /// As it was given, without a slash at its end.
    pub url: String,
    store: Arc<dyn ObjectStore>,
    root: Path,
    runtime: Handle,
}

impl Place {
    /// It touches nothing yet.
    pub fn new(url: &str) -> Result<Place> {
        let (store, root) = tarn_state::Checkpoints::place(url).map_err(|error| match error {
            tarn_state::Error::Url { reason, .. } => {
                anyhow!("cannot use {url:?}: {reason}; give a folder, or s3://bucket/prefix")
            }
            other => other.into(),
        })?;
        Ok(Place { url: url.trim_end_matches('/').to_owned(), store, root, runtime: Handle::current() })
    }

    /// What people call a file.
    pub fn address(&self, name: &str) -> String {
        if name.is_empty() { self.url.clone() } else { format!("{}/{name}", self.url) }
    }

    /// How many folders are above it, the root of its bucket among them.
    pub(crate) fn depth(&self) -> usize {
        self.root.parts().count()
    }

    fn call<T>(&self, request: impl Future<Output = T>) -> T {
        #[cfg(test)]
        crate::export::races::await_turn();
        self.runtime.block_on(request)
    }

    fn path(&self, name: &str) -> Result<Path> {
        Ok(Path::parse(format!("{}/{name}", self.root))?)
    }

    /// The names of up to `limit` of its files, at any depth.
    pub fn list(&self, limit: usize) -> Result<Vec<String>> {
        let name = |path: Path| path.as_ref()[self.root.as_ref().len()..].trim_start_matches('/').to_owned();
        let list =
            async { self.store.list(Some(&self.root)).take(limit).map_ok(|it| name(it.location)).try_collect().await };
        self.call(list).with_context(|| format!("cannot list {}", self.url))
    }

    /// Gives `None` if there is no such file.
    pub fn read(&self, name: &str) -> Result<Option<Bytes>> {
        let path = self.path(name)?;
        self.unless_missing(name, self.call(async { self.store.get(&path).await?.bytes().await }))
    }

    /// Where a file is on this machine, if there is such a file. One in a bucket is downloaded to `spare` first.
    pub fn localize(&self, name: &str, spare: PathBuf) -> Result<Option<PathBuf>> {
        let path = self.path(name)?;
        let found = self.unless_missing(name, self.call(self.store.get(&path)))?;
        let mut pieces = match found.map(|found| found.payload) {
            None => return Ok(None),
            Some(GetResultPayload::File(_, path)) => return Ok(Some(path)),
            Some(GetResultPayload::Stream(pieces)) => pieces,
        };
        let mut download = || {
            let mut file = std::fs::File::create(&spare)?;
            while let Some(piece) = self.call(pieces.try_next())? {
                file.write_all(&piece)?;
            }
            anyhow::Ok(())
        };
        download().with_context(|| format!("cannot download {} to {}", self.address(name), spare.display()))?;
        Ok(Some(spare))
    }

    fn unless_missing<T>(&self, name: &str, outcome: object_store::Result<T>) -> Result<Option<T>> {
        match outcome {
            Err(object_store::Error::NotFound { .. }) => Ok(None),
            outcome => outcome.map(Some).with_context(|| format!("cannot read {}", self.address(name))),
        }
    }

    /// The file is durable afterwards, and is never seen in part.
    pub fn write(&self, name: &str, bytes: Vec<u8>) -> Result<()> {
        let written = self.call(self.store.put(&self.path(name)?, bytes.into()));
        written.map(drop).with_context(|| format!("cannot write {}", self.address(name)))
    }

    /// As [`write`](Self::write), but fails if there is such a file already with other bytes.
    pub fn create(&self, name: &str, bytes: Vec<u8>) -> Result<()> {
        let bytes = Bytes::from(bytes);
        match self.call(self.store.put_opts(&self.path(name)?, bytes.clone().into(), PutMode::Create.into())) {
            // A bucket may have taken a first request whose answer was lost.
            Err(_) if self.read(name).is_ok_and(|found| found == Some(bytes)) => Ok(()),
            written => written.map(drop).with_context(|| format!("cannot write {}", self.address(name))),
        }
    }

    /// Deletes a file.
    pub fn remove(&self, name: &str) -> Result<()> {
        self.call(self.store.delete(&self.path(name)?)).with_context(|| format!("cannot remove {}", self.address(name)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_repeated_creation_succeeds_and_another_fails() {
        let (runtime, folder) = (tokio::runtime::Runtime::new().unwrap(), tempfile::tempdir().unwrap());
        let place = runtime.block_on(async { Place::new(folder.path().to_str().unwrap()) }).unwrap();
        assert_eq!(["one", "one", "other"].map(|it| place.create("file", it.into()).is_ok()), [true, true, false]);
        assert_eq!(place.read("file").unwrap().unwrap(), "one");
    }
}

//! A folder, or a prefix in a bucket.

use anyhow::{Context, Result, anyhow};
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt};
use object_store::path::Path;
use object_store::{GetOptions, GetResult, GetResultPayload, ObjectMeta, ObjectStore, ObjectStoreExt, PutMode};
use std::io::Write;
use std::path::PathBuf;
use std::pin::pin;
use std::sync::Arc;
use tokio::runtime::Handle;

const CREATION_TRIES_MAX: usize = 5;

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
        let list = async {
            let (mut objects, mut names) = (pin!(self.store.list(Some(&self.root)).peekable()), Vec::new());
            while names.len() < limit
                && let Some(ObjectMeta { location, size, .. }) = objects.try_next().await?
            {
                if size > 0 || !self.is_folder(&location, objects.as_mut().peek().await).await? {
                    names.push(location.as_ref()[self.root.as_ref().len()..].trim_start_matches('/').to_owned());
                }
            }
            Ok::<_, object_store::Error>(names)
        };
        self.call(list).with_context(|| format!("cannot list {}", self.url))
    }

    /// Many tools stand for a folder by an empty object whose key ends in a slash, and a listing drops that slash.
    async fn is_folder(
        &self,
        empty: &Path,
        next: Option<&object_store::Result<ObjectMeta>>,
    ) -> object_store::Result<bool> {
        if *empty == self.root || next.is_some_and(|it| it.as_ref().is_ok_and(|it| it.location.prefix_matches(empty))) {
            return Ok(true);
        }
        match self.store.head(empty).await {
            Err(object_store::Error::NotFound { .. }) => Ok(true),
            found => found.map(|_| false),
        }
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
        let Some(GetResult { payload, meta, .. }) = found else { return Ok(None) };
        let mut pieces = match payload {
            GetResultPayload::File(_, path) => return Ok(Some(path)),
            GetResultPayload::Stream(pieces) => pieces,
        };
        let mut download = || {
            let (mut file, mut began_at, mut size_bytes) = (std::fs::File::create(&spare)?, 0, 0);
            loop {
                match self.call(pieces.try_next()) {
                    Ok(None) => return anyhow::Ok(()),
                    Ok(Some(piece)) => {
                        file.write_all(&piece)?;
                        size_bytes += piece.len() as u64;
                    }
                    // The library takes up a broken download only in its first minute.
                    Err(_) if size_bytes > began_at && meta.e_tag.is_some() => {
                        began_at = size_bytes;
                        let rest = GetOptions::new().with_range(Some(began_at..)).with_if_match(meta.e_tag.clone());
                        pieces = self.call(self.store.get_opts(&path, rest))?.into_stream();
                    }
                    Err(error) => return Err(error.into()),
                }
            }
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
        let (bytes, path, mut tries) = (Bytes::from(bytes), self.path(name)?, 1..CREATION_TRIES_MAX);
        while let Err(error) = self.call(self.store.put_opts(&path, bytes.clone().into(), PutMode::Create.into())) {
            match self.read(name) {
                // A bucket may have taken a first request whose answer was lost.
                Ok(Some(found)) if found == bytes => break,
                // The library does not repeat a conditional write after a reset or a timeout.
                Ok(None) if matches!(error, object_store::Error::Generic { .. }) && tries.next().is_some() => {}
                _ => return Err(error).with_context(|| format!("cannot write {}", self.address(name))),
            }
        }
        Ok(())
    }

    /// Deletes a file.
    pub fn remove(&self, name: &str) -> Result<()> {
        self.call(self.store.delete(&self.path(name)?)).with_context(|| format!("cannot remove {}", self.address(name)))
    }
}

#[cfg(test)]
#[path = "../../tarn-state/tests/state/scripted.rs"]
mod scripted;

#[cfg(test)]
mod tests {
    use super::scripted::*;
    use super::*;
    use object_store::RetryConfig;
    use object_store::aws::AmazonS3Builder;
    use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
    use tokio::runtime::Runtime;

    /// Its client repeats nothing, as one does whose time for that has run out.
    fn in_bucket(runtime: &Runtime, settings: AmazonS3Builder) -> Place {
        let store = settings.with_retry(RetryConfig { max_retries: 0, ..RetryConfig::default() }).build().unwrap();
        Place {
            url: "s3://bucket/top".into(),
            store: Arc::new(store),
            root: "top".into(),
            runtime: runtime.handle().clone(),
        }
    }

    #[test]
    fn a_buckets_folders_are_not_files_and_its_empty_files_are() {
        let bucket = scripted(|request, client| match request {
            _ if request.contains("list-type") => {
                let keys = ["top/", "top/a/", "top/a/empty", "top/a/full", "top/b/"];
                answer(client, 200, &listing(&keys.map(|key| (key, usize::from(key == "top/a/full")))))
            }
            _ => answer(client, if request.starts_with("HEAD /bucket/top/a/empty ") { 200 } else { 404 }, ""),
        });
        let runtime = Runtime::new().unwrap();
        let place = in_bucket(&runtime, bucket);
        assert_eq!(place.list(9).unwrap(), ["a/empty", "a/full"]);
        assert_eq!(place.list(1).unwrap(), ["a/empty"]);
    }

    #[test]
    fn a_creation_outlasts_a_broken_connection() {
        let has_broken = AtomicBool::new(false);
        let bucket = scripted(move |request, client| match request.starts_with("PUT") {
            true if !has_broken.swap(true, Relaxed) => Ok(()),
            is_write => answer(client, if is_write { 200 } else { 404 }, ""),
        });
        in_bucket(&Runtime::new().unwrap(), bucket).create("file", b"bytes".into()).unwrap();
    }

    #[test]
    fn a_download_that_breaks_off_goes_on_from_there_unless_the_file_has_changed() {
        for has_changed in [false, true] {
            let bucket = scripted(move |request, mut client| {
                if !request.contains("range: bytes=3-") {
                    return begin_answer(client, 200, "etag: 1\r\n", 6).and_then(|()| client.write_all(b"abc"));
                }
                let status = if has_changed && request.contains("if-match: 1") { 412 } else { 206 };
                begin_answer(client, status, "content-range: bytes 3-5/6\r\n", 3)
                    .and_then(|()| client.write_all(b"def"))
            });
            let (runtime, folder) = (Runtime::new().unwrap(), tempfile::tempdir().unwrap());
            let path = in_bucket(&runtime, bucket).localize("file", folder.path().join("spare"));
            let contents = path.ok().map(|path| std::fs::read_to_string(path.unwrap()).unwrap());
            assert_eq!(contents.as_deref(), (!has_changed).then_some("abcdef"));
        }
    }

    #[test]
    fn a_repeated_creation_succeeds_and_another_fails() {
        let (runtime, folder) = (Runtime::new().unwrap(), tempfile::tempdir().unwrap());
        let place = runtime.block_on(async { Place::new(folder.path().to_str().unwrap()) }).unwrap();
        assert_eq!(["one", "one", "other"].map(|it| place.create("file", it.into()).is_ok()), [true, true, false]);
        assert_eq!(place.read("file").unwrap().unwrap(), "one");
    }
}

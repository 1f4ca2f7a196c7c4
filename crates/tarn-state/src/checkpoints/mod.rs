//! Snapshots in an object store.
//!
//! ```text
//! JOB/INSTANCE/parts/TICK_TASK          a task's part of one checkpoint: its meta, its list, and each file or its object
//! JOB/INSTANCE/files/PREFIX/TICK_TASK_NAME   one large file, with the checkpoint that first needed it
//! JOB/INSTANCE/files/PREFIX-N/TICK_TASK_NAME the same in store N of several, wherever its part is
//! JOB/INSTANCE/files/PREFIX/TICK_TASK_META   the meta of that part, if it is large
//! JOB/INSTANCE/marker-N-of-M            empty; every process of the job must find it
//! JOB/INSTANCE/parts/0_0_RANDOM         empty; a probe, for the moment in which a process joins
//! JOB/INSTANCE/parts/TICK_0_contested   empty; two workers may write a part of that checkpoint, so nothing is pruned for it
//! JOB/INSTANCE/claims/VERSION           which history the checkpoints belong to, if no other store says so
//! JOB/INSTANCE/claims/VERSION_RANDOM    empty; a bid to write that version
//! JOB/INSTANCE/control/NAME             a backup of something in the control store
//! JOB/models/DIGEST                     the file of a model that has been set
//! ```
//!
//! A checkpoint's *base* is the last one that completes before it. A file has the same name on every worker, so any
//! primary finds in the base's part the objects of the files that it shares with the base. Only the others are sent.
//!
//! # Why pruning needs no lock
//!
//! Pruning for a complete checkpoint removes the objects that are older than it and that none of its parts names. And
//! **a part names only objects that its base names or that are newer than its base.**
//!
//! Take an object that a complete checkpoint names, and go back from base to base. That passes every earlier complete
//! checkpoint, and each one names the object, until one is older than the object. So no pruning for an earlier checkpoint
//! removes it, whoever prunes and however late. A checkpoint that is given up is nobody's base and is never pruned for,
//! so what a zombie or a replaced primary uploads for one is only litter. An unfinished upload is aborted by the same
//! rule: if it were finished, the same pruning would remove its object.
//!
//! This needs the true base, which a primary cannot know when it records the cut: the checkpoint before may have
//! completed or been given up, and the news be on its way. So the protocol names the base later, from the record in
//! which this checkpoint is the only one that can complete next.
//!
//! A replica that lacks files may read a checkpoint that is no longer the last. Its worker says so, and the leader prunes for that one.

#[cfg(feature = "s3")]
mod absences;
mod backups;
mod base;
#[cfg(feature = "s3")]
mod buckets;
mod claim;
#[cfg(feature = "s3")]
mod connections;
mod contest;
mod download;
mod exchange;
mod inventory;
mod layout;
mod lending;
mod marker;
mod meta;
mod models;
mod passwords;
mod proving;
mod prune;
mod scatter;
mod scrub;
mod send;
mod spread;
#[cfg(feature = "s3")]
mod unfinished;
mod upload;

pub use download::StoredPart;
pub use inventory::Flaw;
pub use passwords::{check_address, holds_password};
pub use scrub::Scrub;
pub use spread::SpreadCheckpoints;
pub use upload::ReadyPart;

use crate::error::{Error, Result};
use crate::{Name, Pool, Slack};
use bytes::Bytes;
use object_store::local::LocalFileSystem;
use object_store::path::Path as ObjectPath;
use object_store::{ObjectStore, ObjectStoreExt};
#[cfg(feature = "s3")]
use object_store::{aws::AmazonS3Builder, azure::MicrosoftAzureBuilder, gcp::GoogleCloudStorageBuilder};
use std::collections::{BTreeSet, HashMap};
use std::ops::Range;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::time::Instant;
use tarn_protocol::{TaskId, Tick};
use tarn_threads::Mutex;
use tokio::sync::Semaphore;

/// Files move in pieces of this size. S3 takes none under 5 MiB.
const PIECE_BYTES: u64 = 8 << 20;
/// How many files move at once in each direction, over all tasks. Each has one piece in memory.
pub(crate) const TRANSFERS_MAX: usize = 8;
/// How many parts are read at once, or objects looked for.
const LOOKS_MAX: usize = 32;
/// One job's checkpoints. Clones share their connections and their limits.
#[derive(Clone, Debug)]
pub struct Checkpoints {
    store: Arc<dyn ObjectStore>,
    /// The same store, through a client that repeats a request for much longer. See [`Checkpoints::patiently`].
    patient_store: Arc<dyn ObjectStore>,
    /// What comes before an object's path in its address.
    origin: Arc<str>,
    root: ObjectPath,
    /// Where `root` is, if the store is a folder.
    folder: Option<PathBuf>,
    #[cfg(feature = "s3")]
    unfinished: Option<Arc<unfinished::UnfinishedUploads>>,
    /// All the job's stores in order, if it has several.
    all_stores: Arc<[Checkpoints]>,
    uploads: Arc<Semaphore>,
    /// Apart from `uploads`, so that a rollback never queues behind a checkpoint that it has voided.
    downloads: Arc<Semaphore>,
    /// One permit for each byte of the pieces that uploads hold.
    upload_memory: Arc<Semaphore>,
    slack: Slack,
    /// That of the worker whose snapshots it uploads.
    pool: Option<Pool>,
    /// How much an upload reads back of the objects that show no sign of damage.
    scrub_bytes: u64,
    /// An upload uses no object again that has not been read back since.
    distrusts_before: Option<Instant>,
    /// Whether another worker may be writing the part that it uploads.
    is_contesting: bool,
    uploaded_bytes: Arc<AtomicU64>,
    /// The parts of the latest checkpoint that it has restored from.
    parts_read: Arc<Mutex<BTreeSet<(Tick, TaskId)>>>,
    /// The files that are being downloaded.
    fetching: Arc<Mutex<HashMap<Name, Arc<tokio::sync::Mutex<()>>>>>,
}

impl Checkpoints {
    /// `url` is a folder, `file:///folder` or `s3://bucket/prefix`, for which the `AWS_*` variables give the endpoint
    /// and the keys. `http://server/bucket/prefix`, or `https://`, names an S3 endpoint too. `gs://bucket/prefix` takes the
    /// `GOOGLE_*` variables, and `az://container/prefix` the `AZURE_*` ones.
    ///
    /// `instance` tells apart jobs that had the same name. Nothing is read or written yet.
    pub fn new(url: &str, job: &str, instance: u64) -> Result<Checkpoints> {
        check_address(url)?;
        match url.split_once("://").unwrap_or(("file", url)) {
            (_, "") => Err(refusal(url, "it names no place")),
            ("file", folder) => {
                let folder = resolve(folder).map_err(|error| refusal(url, error))?;
                let prefix = ObjectPath::from_absolute_path(folder).map_err(|error| refusal(url, error))?;
                let (store, root) = (LocalFileSystem::new().with_fsync(true), root_under(prefix, job, instance));
                let folder = store.path_to_filesystem(&root).map_err(|error| refusal(url, error))?;
                Ok(Checkpoints::on(store, "/", root, Some(folder)))
            }
            (_, place) if place.contains('?') => Err(Error::Password(passwords::ADDRESS.into())),
            #[cfg(feature = "s3")]
            ("s3" | "http" | "https", _) => {
                Checkpoints::with_s3_settings(url, job, instance, AmazonS3Builder::from_env())
            }
            #[cfg(feature = "s3")]
            ("gs", _) => Checkpoints::with_google_settings(url, job, instance, GoogleCloudStorageBuilder::from_env()),
            #[cfg(feature = "s3")]
            ("az", _) => Checkpoints::with_azure_settings(url, job, instance, MicrosoftAzureBuilder::from_env()),
            #[cfg(not(feature = "s3"))]
            ("s3" | "http" | "https" | "gs" | "az", _) => Err(refusal(
                url,
                "the job was built without s3; run `cargo add tarn --features s3`, and build it again",
            )),
            (scheme, _) => Err(refusal(url, format!("{scheme}:// is not supported"))),
        }
    }

    /// The store that a URL of [`new`](Checkpoints::new) names and the path in it, for files that are no checkpoints.
    pub fn place(url: &str) -> Result<(Arc<dyn ObjectStore>, ObjectPath)> {
        let Checkpoints { patient_store, root, .. } = Checkpoints::new(url, "job", 0)?;
        Ok((patient_store, root.parent().and_then(|job| job.parent()).unwrap_or_default()))
    }

    /// Checkpoints under `job/` in a store of the caller's own, such as one that a test controls.
    pub fn in_store(store: impl ObjectStore) -> Checkpoints {
        Checkpoints::on(store, "", "job".into(), None)
    }

    fn on(store: impl ObjectStore, origin: &str, root: ObjectPath, folder: Option<PathBuf>) -> Checkpoints {
        let limit = || Arc::new(Semaphore::new(TRANSFERS_MAX));
        let store = Arc::new(store);
        Checkpoints {
            patient_store: store.clone(),
            store,
            origin: origin.into(),
            root,
            folder,
            #[cfg(feature = "s3")]
            unfinished: None,
            all_stores: Arc::default(),
            uploads: limit(),
            downloads: limit(),
            slack: Slack::default(),
            scrub_bytes: 0,
            pool: None,
            distrusts_before: None,
            is_contesting: false,
            uploaded_bytes: Arc::default(),
            parts_read: Arc::default(),
            fetching: Arc::default(),
            upload_memory: upload_memory(PIECE_BYTES * TRANSFERS_MAX as u64),
        }
    }

    /// For work of many requests, which would otherwise start again whenever a busy store refused one. The first
    /// request of an upload, a download or an inspection goes without, so that a store that is away is reported at once.
    fn patiently(&self) -> Checkpoints {
        Checkpoints { store: self.patient_store.clone(), ..self.clone() }
    }

    fn damaged(&self, object: &ObjectPath, reason: impl Into<String>) -> Error {
        Error::Checkpoint { file: format!("{}{object}", self.origin), reason: reason.into() }
    }

    async fn read_range(&self, object: &ObjectPath, range: Range<u64>) -> Result<Bytes> {
        self.store.get_range(object, range).await.map_err(|error| self.unreadable(object, error))
    }

    /// For a failure to read an object that should be there.
    fn unreadable(&self, object: &ObjectPath, error: object_store::Error) -> Error {
        match error {
            object_store::Error::NotFound { .. } => self.damaged(object, "is missing"),
            error => unavailable(error),
        }
    }
}

fn root_under(prefix: ObjectPath, job: &str, instance: u64) -> ObjectPath {
    prefix.join(job).join(format!("{instance:016x}"))
}

fn refusal(url: &str, reason: impl std::fmt::Display) -> Error {
    Error::Url { url: url.to_owned(), reason: reason.to_string() }
}

fn unavailable(error: object_store::Error) -> Error {
    Error::Unavailable(error.to_string())
}

/// The absolute path of a folder that may not exist yet, without the `..` that object paths cannot have.
fn resolve(folder: &str) -> std::io::Result<PathBuf> {
    let mut resolved = PathBuf::new();
    for component in std::path::absolute(folder)?.components() {
        resolved.push(component);
        resolved = resolved.canonicalize().unwrap_or(resolved);
    }
    Ok(resolved)
}

/// Runs work on the local disk off the async threads.
async fn blocking<T: Send + 'static>(work: impl FnOnce() -> Result<T> + Send + 'static) -> Result<T> {
    tokio::task::spawn_blocking(work).await.unwrap_or_else(|stopped| Err(Error::Unavailable(stopped.to_string())))
}

/// The stretches in which a file of this size is moved.
fn pieces(size_bytes: u64) -> impl Iterator<Item = Range<u64>> {
    (0..size_bytes).step_by(PIECE_BYTES as usize).map(move |start| start..size_bytes.min(start + PIECE_BYTES))
}

/// Room for about `size_bytes`, but for one piece at least.
fn upload_memory(size_bytes: u64) -> Arc<Semaphore> {
    Arc::new(Semaphore::new(size_bytes.max(PIECE_BYTES) as usize))
}

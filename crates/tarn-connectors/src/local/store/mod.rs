//! The store itself, without its sockets.
//!
//! Streams, sinks and the ledger share one database and one [`Committer`], which is what makes a sink's messages and
//! its position atomic. The control store has a database of its own, so that it never waits for them.

mod appends;
mod committer;
mod control;
mod database;
mod ledger;
mod resuming;
mod retention;
mod sinks;
mod stream;
mod table;

pub use appends::{Admission, Appended, Receipt, Refusal};
pub use stream::Stream;

use crate::{Error, Result};
use committer::Committer;
use control::Control;
use database::Database;
use parking_lot::RwLock;
use std::collections::BTreeMap;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use stream::Layout;
use table::Table;
use tokio::sync::{OnceCell, Semaphore};

const STREAMS_MAX: usize = 1024;

/// How a store lays out new streams, and when it refuses input.
#[derive(Clone, Copy, Debug)]
pub struct Limits {
    /// How many partitions a new stream has, for good.
    pub partitions: u32,
    /// How many messages of a stream the job may have yet to read.
    pub backlog_messages: u64,
    /// How much of the disk to keep free, so that the job can finish with the input that it has.
    pub disk_reserve_bytes: u64,
    /// How much input may be on its way to the disk.
    pub queue_bytes: usize,
}

/// An open store. Clones share it, and it closes when the last of them is dropped.
#[derive(Clone)]
pub struct Store(Arc<Shared>);

struct Shared {
    limits: Limits,
    database: Arc<Database>,
    committer: Committer<Tables>,
    streams: RwLock<BTreeMap<String, Arc<Stream>>>,
    control: Arc<Control>,
    /// Bytes of [`Limits::queue_bytes`] that are free.
    queue_room: Arc<Semaphore>,
    /// Spreads the keyless messages of anonymous clients.
    next_keyless: AtomicU64,
    refused_commits: AtomicU64,
    /// Whether retention has counted what was there when the store was opened.
    measured: OnceCell<()>,
}

/// What only the committer's thread sees. It runs ahead of the disk by the group that is being written.
struct Tables {
    layouts: Table<String, Layout>,
    /// The next offset of each partition, by stream number.
    ends: BTreeMap<u32, Vec<u64>>,
    marks: retention::Marks,
    clients: appends::Clients,
    resumptions: resuming::Resumptions,
    sinks: sinks::Sinks,
    ledger_end: Table<(), u64>,
    /// The mark up to which each instance has trimmed.
    ledger_starts: Table<u64, u64>,
}

impl Store {
    /// Opens the store in `dir`, or makes one there. It blocks, and refuses a store that has lost anything.
    pub fn open(dir: &Path, limits: Limits) -> Result<Store> {
        let control = Arc::new(Control::open(&dir.join("control"))?);
        let database = Arc::new(Database::open(&dir.join("data"))?);
        let mut tables = Tables {
            layouts: Table::load(&database, "layouts")?,
            ends: BTreeMap::new(),
            marks: retention::Marks::load(&database)?,
            clients: appends::Clients::default(),
            resumptions: resuming::Resumptions::load(&database)?,
            sinks: sinks::Sinks::load(&database)?,
            ledger_end: Table::load(&database, "ledger-end")?,
            ledger_starts: Table::load(&database, "ledger-starts")?,
        };
        let mut streams = BTreeMap::new();
        for (name, layout) in tables.layouts.rows() {
            let stream = Stream::load(database.clone(), name, *layout, tables.marks.starts(layout.number))?;
            tables.ends.insert(layout.number, stream.ends());
            streams.insert(name.clone(), Arc::new(stream));
        }
        Ok(Store(Arc::new(Shared {
            limits,
            committer: Committer::start(database.clone(), tables)?,
            database,
            streams: RwLock::new(streams),
            control,
            queue_room: Arc::new(Semaphore::new(limits.queue_bytes)),
            next_keyless: AtomicU64::new(0),
            refused_commits: AtomicU64::new(0),
            measured: OnceCell::new(),
        })))
    }

    /// Returns once the store will take no write until it is opened again, and gives why.
    pub async fn broken(&self) -> Error {
        tokio::select! {
            error = self.0.database.broken() => error,
            error = self.0.control.database.broken() => error,
        }
    }

    /// The stream called `name`, which is made if this is its first use.
    pub async fn stream(&self, name: &str) -> Result<Arc<Stream>> {
        if let Some(stream) = self.0.streams.read().get(name) {
            return Ok(stream.clone());
        }
        let (key, partitions) = (name.to_owned(), self.0.limits.partitions);
        let creation = self.0.committer.write(move |tables, group| {
            if let Some(layout) = tables.layouts.get(&key) {
                return Ok(*layout);
            }
            if tables.layouts.len() >= STREAMS_MAX {
                return Err(Error::fatal(format!("no room for stream {key:?}: the store has {STREAMS_MAX} already")));
            }
            let layout = Layout { number: tables.layouts.len() as u32, partitions };
            tables.layouts.put(&mut group.batch, key, layout);
            tables.ends.insert(layout.number, vec![0; partitions as usize]);
            Ok(layout)
        });
        let layout = creation.await??;
        // Nobody can have appended to a stream that is not in the map, so an empty one is right.
        let empty = || Arc::new(Stream::empty(self.0.database.clone(), name, layout));
        Ok(self.0.streams.write().entry(name.into()).or_insert_with(empty).clone())
    }

    pub(super) async fn control<T: Send + 'static>(
        &self,
        call: impl FnOnce(&Control) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let control = self.0.control.clone();
        blocking(move || call(&control)).await
    }
}

/// Does work that may wait for the disk on a thread that is meant for it.
async fn blocking<T: Send + 'static>(work: impl FnOnce() -> Result<T> + Send + 'static) -> Result<T> {
    tokio::task::spawn_blocking(work).await.map_err(|_| closing())?
}

fn closing() -> Error {
    Error::Unavailable("the launcher's store is closing".into())
}

//! Group commit: one thread applies writes in order, and all that arrived during one sync share the next.

use super::closing;
use super::database::Database;
use crate::{Error, Result};
use parking_lot::Mutex;
use rocksdb::WriteBatch;
use std::sync::Arc;
use std::thread::JoinHandle;
use std::time::Duration;
use tokio::sync::{mpsc, oneshot};

/// Those who send writes bound their bytes.
const WRITES_QUEUED_MAX: usize = 4096;
/// A group takes no more writes once it is this large, so that the first of them are not kept waiting.
const GROUP_BYTES_MAX: usize = 4 << 20;
const RETRY_INTERVAL: Duration = Duration::from_millis(250);

type Write<T> = Box<dyn FnOnce(&mut T, &mut Group<'_>) + Send>;

/// The thread that owns the tables `T`, and alone writes to their database.
pub struct Committer<T> {
    /// Absent only while being dropped.
    running: Option<(mpsc::Sender<Write<T>>, JoinHandle<()>)>,
    /// Why the disk takes no writes, for as long as that lasts.
    trouble: Arc<Mutex<Option<String>>>,
}

/// Writes that reach the disk together.
pub struct Group<'a> {
    pub database: &'a Database,
    pub batch: WriteBatch,
    /// All groups with lower numbers are in the database.
    pub number: u64,
    once_durable: Vec<Box<dyn FnOnce()>>,
}

impl Group<'_> {
    /// Puts off an effect until the group is synced. Effects happen in the order in which they were put off.
    pub fn once_durable(&mut self, effect: impl FnOnce() + 'static) {
        self.once_durable.push(Box::new(effect));
    }
}

impl<T: Send + 'static> Committer<T> {
    pub fn start(database: Arc<Database>, tables: T) -> Result<Committer<T>> {
        let (writes, queued) = mpsc::channel(WRITES_QUEUED_MAX);
        let trouble = Arc::new(Mutex::new(None));
        let shared_trouble = trouble.clone();
        let thread = std::thread::Builder::new()
            .name("committer".into())
            .spawn(move || commit_groups(&database, tables, queued, &shared_trouble))
            .map_err(|error| Error::fatal(format!("cannot start the store's thread: {error}")))?;
        Ok(Committer { running: Some((writes, thread)), trouble })
    }

    /// Runs `change` after every earlier one, and gives its result once all that it did *or saw* is durable.
    pub async fn write<R: Send + 'static>(
        &self,
        change: impl FnOnce(&mut T, &mut Group<'_>) -> R + Send + 'static,
    ) -> Result<R> {
        if let Some(trouble) = self.trouble.lock().clone() {
            return Err(Error::Unavailable(trouble));
        }
        let (caller, answer) = oneshot::channel();
        let write: Write<T> = Box::new(move |tables, group| {
            let result = change(tables, group);
            // The caller may have stopped waiting.
            group.once_durable(move || drop(caller.send(result)));
        });
        let (writes, _) = self.running.as_ref().ok_or_else(closing)?;
        writes.send(write).await.map_err(|_| closing())?;
        answer.await.map_err(|_| closing())
    }
}

impl<T> Drop for Committer<T> {
    /// Waits for the thread, so that the database is closed, and can be opened again, when the store is gone.
    fn drop(&mut self) {
        if let Some((writes, thread)) = self.running.take() {
            drop(writes);
            let _ = thread.join();
        }
    }
}

fn commit_groups<T>(
    database: &Database,
    mut tables: T,
    mut queued: mpsc::Receiver<Write<T>>,
    trouble: &Mutex<Option<String>>,
) {
    for number in 0.. {
        let Some(first) = queued.blocking_recv() else { return };
        let mut group = Group { database, batch: WriteBatch::new(), number, once_durable: Vec::new() };
        first(&mut tables, &mut group);
        for _ in 1..WRITES_QUEUED_MAX {
            if group.batch.size_in_bytes() >= GROUP_BYTES_MAX {
                break;
            }
            let Ok(write) = queued.try_recv() else { break };
            write(&mut tables, &mut group);
        }
        // The tables already hold this group's changes, so it cannot be skipped. RocksDB takes writes again by
        // itself once a full disk has room.
        while !group.batch.is_empty()
            && let Err(error) = database.write(&group.batch)
        {
            if trouble.lock().replace(error.to_string()).is_none() {
                tracing::error!("{error}; nothing is confirmed until it can");
            }
            if queued.is_closed() {
                return;
            }
            std::thread::sleep(RETRY_INTERVAL);
        }
        if trouble.lock().take().is_some() {
            tracing::info!("the store can write again");
        }
        group.once_durable.into_iter().for_each(|effect| effect());
    }
}

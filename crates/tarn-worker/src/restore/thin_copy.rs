//! Rule 11: a thin standby has its task's tails and changes, and leaves the rows in the checkpoint store.
//!
//! It moves on to each checkpoint once that is complete, and reads no row. When it is promoted or made whole, it borrows and
//! downloads its files, as a [lazy copy](super::lazy_copy) does. Until they have come, the leader prunes nothing that it [counts on](ThinCopy::counts_on).

use super::lazy_copy::is_awaited;
use super::loading::{Tally, download};
use crate::Process;
use crate::checkpoint::store_io::off_the_loop;
use crate::inbox::Note;
use crate::lending::Borrowing;
use std::collections::BTreeMap;
use std::sync::{Arc, Weak};
use std::time::Duration;
use tarn_protocol::{Halt, Role, Tick};
use tarn_runtime::status::Work;
use tarn_runtime::threads::{BackgroundTask, die};
use tarn_state::{Checkpoints, Mark, Segment, Snapshot, SnapshotId, StoredPart, Transfer, View};
use tokio::sync::watch;
use tokio::time::{Instant, timeout};

/// How often it looks whether its state has let go of an older checkpoint's files.
const REVIEW_INTERVAL: Duration = Duration::from_millis(100);
/// Its state has switched by then, and shares the tails.
const TAILS_KEPT: Duration = Duration::from_secs(10);

/// What a replica has from when it is first thin. Dropping it ends its work.
pub(crate) struct ThinCopy {
    books: watch::Sender<Books>,
    _keeping: BackgroundTask,
}

struct Books {
    standby: Role,
    /// The last complete one, as far as it has been told.
    checkpoint: Tick,
    /// Where the cuts of that checkpoint and later ones lie among its changes.
    marks: BTreeMap<Tick, Mark>,
    is_filling: bool,
    /// Whether it has yet to get its first state, which may lack the files of its first checkpoint.
    is_joining: bool,
    /// By their checkpoints.
    holdings: BTreeMap<Tick, Holding>,
    counts_on: Option<Tick>,
}

/// A part whose objects stand in for files.
struct Holding {
    part: Arc<StoredPart>,
    /// A file is no longer wanted once no view or local copy holds it.
    files: Vec<Weak<Segment>>,
}

/// By which a thin standby's first copy leaves files out.
#[derive(Clone)]
pub(crate) struct Joining(watch::Sender<Books>);

impl ThinCopy {
    /// `id` is of the last complete checkpoint, and `store` the task's own.
    pub fn begin(process: &Arc<Process>, standby: Role, id: SnapshotId, store: Checkpoints) -> ThinCopy {
        let (checkpoint, (marks, holdings, is_filling, is_joining)) = (id.tick, Default::default());
        let books = Books { standby, checkpoint, marks, is_filling, is_joining, holdings, counts_on: Some(checkpoint) };
        let keeper = Keeper { process: process.clone(), id, store, books: watch::Sender::new(books) };
        ThinCopy { books: keeper.books.clone(), _keeping: BackgroundTask::start(&process.transfers, keeper.run()) }
    }

    /// For a standby that has no state yet.
    pub fn joining(&self) -> Joining {
        self.books.send_modify(|books| books.is_joining = true);
        Joining(self.books.clone())
    }

    /// Gives what notes that the state is at the cut of `checkpoint`.
    pub fn marker(&self, checkpoint: Tick) -> impl FnOnce(Mark) + use<> {
        let books = self.books.clone();
        move |mark| books.send_modify(|books| _ = books.marks.insert(checkpoint, mark))
    }

    pub fn follow(&self, standby: Role, checkpoint: Tick) {
        self.books.send_modify(|books| {
            (books.standby, books.checkpoint, books.is_filling) = (standby, checkpoint, false);
            books.marks.retain(|cut, _| *cut >= checkpoint);
            books.counts_on.get_or_insert(checkpoint);
        });
    }

    pub fn fill(&self) {
        self.books.send_modify(|books| (books.is_filling, books.marks) = (true, BTreeMap::new()));
    }

    /// Whether it is thin no longer, and has yet to get all its files.
    pub fn is_filling(&self) -> bool {
        let books = self.books.borrow();
        books.is_filling && books.counts_on.is_some()
    }

    /// The oldest checkpoint that it may read.
    pub fn counts_on(&self) -> Option<Tick> {
        self.books.borrow().counts_on
    }
}

impl Joining {
    /// Has `part` stand in for the files that `snapshot` lacks.
    pub fn hold(&self, process: &Process, part: &Arc<StoredPart>, snapshot: &Snapshot) {
        self.0.send_modify(|books| books.hold(process, part, snapshot));
    }

    /// The state has been opened, with or without all its files.
    pub fn end(&self) {
        self.0.send_modify(|books| books.is_joining = false);
    }
}

impl Books {
    fn hold(&mut self, process: &Process, part: &Arc<StoredPart>, snapshot: &Snapshot) {
        process.stored_files.add(part);
        let stored = snapshot.view().missing().into_iter().filter(|file| part.stores(file));
        let files = stored.map(|file| Arc::downgrade(&file)).collect();
        self.holdings.insert(part.origin().1, Holding { part: part.clone(), files });
    }

    /// Each file that it lacks and has a use for, with the latest part that has it.
    fn lacking(&self) -> Vec<(Arc<StoredPart>, Vec<Arc<Segment>>)> {
        let lacking = self.holdings.iter().map(|(checkpoint, Holding { part, files })| {
            let later = || self.holdings.range(checkpoint..).skip(1).map(|(_, holding)| &holding.part);
            let is_own = |file: &Arc<Segment>| !file.is_here() && !later().any(|part| part.stores(file));
            (part.clone(), Vec::from_iter(files.iter().filter_map(Weak::upgrade).filter(is_own)))
        });
        lacking.filter(|(_, files)| !files.is_empty()).collect()
    }

    /// Lets go of the checkpoints that it no longer needs. Nothing may be reading a part meanwhile.
    fn review(&mut self) {
        if !self.is_joining {
            let needed = Vec::from_iter(self.lacking().into_iter().map(|(part, _)| part.origin().1));
            self.holdings.retain(|checkpoint, _| needed.contains(checkpoint));
            self.counts_on = needed.first().copied().or((!self.is_filling).then_some(self.checkpoint));
        }
    }
}

struct Keeper {
    process: Arc<Process>,
    id: SnapshotId,
    store: Checkpoints,
    books: watch::Sender<Books>,
}

impl Keeper {
    async fn run(self) {
        let (mut news, mut followed, mut tails) = (self.books.subscribe(), (self.id.tick, None), None);
        loop {
            self.books.send_if_modified(|books| {
                books.review();
                false
            });
            let (is_joining, is_filling, standby, next) = {
                let books = news.borrow_and_update();
                let next = (books.checkpoint, books.marks.get(&books.checkpoint).copied());
                (books.is_joining, books.is_filling && books.counts_on.is_some(), books.standby, next)
            };
            tails.take_if(|(_, loaded_at): &mut (View, Instant)| loaded_at.elapsed() >= TAILS_KEPT);
            if is_filling && !is_joining {
                tails = None;
                self.fill().await;
            } else if next != followed && !is_joining && !self.books.borrow().is_filling {
                followed = next;
                let promoted = async { drop(news.wait_for(|books| books.is_filling).await) };
                tokio::select! { loaded = self.follow(standby, next) => tails = loaded, () = promoted => {} }
            } else if self.books.borrow().counts_on.is_some() {
                let _ = timeout(REVIEW_INTERVAL, news.changed()).await;
            } else {
                let _ = news.changed().await;
            }
        }
    }

    /// If it fails, the standby goes on with its own changes until the next checkpoint.
    async fn follow(&self, standby: Role, (tick, mark): (Tick, Option<Mark>)) -> Option<(View, Instant)> {
        let followed = self.try_to_follow(standby, SnapshotId { tick, ..self.id }, mark).await;
        let tell =
            |why: &Halt| tracing::warn!("task {}'s thin standby does without checkpoint {tick}: {why}", self.id.task);
        Some((followed.inspect_err(tell).ok()??, Instant::now()))
    }

    /// Even with no mark, the part takes over the files that it shares with earlier ones.
    async fn try_to_follow(&self, standby: Role, id: SnapshotId, mark: Option<Mark>) -> Result<Option<View>, Halt> {
        let (process, transfer) = (&self.process, Transfer::default());
        let _tally = Tally(process, &transfer);
        let part = Arc::new(download(process, id, "read a checkpoint", || self.store.part(id.task, id.tick)).await?);
        let snapshot =
            download(process, id, "read a checkpoint", || part.snapshot(&process.local.folder, &transfer)).await?;
        self.books.send_modify(|books| books.hold(process, &part, &snapshot));
        let Some(mark) = mark else { return Ok(None) };
        let awaited = || snapshot.view().missing().into_iter().filter(|file| is_awaited(&part, file)).collect();
        download(process, id, "download a checkpoint", || part.fetch(awaited(), &transfer)).await?;
        // The threads that write all of the worker's states must not wait for the store, so they find the tails in memory.
        let (tails, memory_bytes) = (snapshot.view().unloaded(), process.job.state_memory_bytes() as u64 / 2);
        let (local, kept) = (process.local.clone(), snapshot.clone());
        let load = move || tails.load(memory_bytes).map(|()| tails).inspect(|_| drop(local.keep(id, false, &kept)));
        let tails = off_the_loop(process, load).await.map_err(|error| error.to_string())?;
        process.inbox.post(Note::Followed(standby, mark, snapshot));
        Ok(Some(tails))
    }

    async fn fill(&self) {
        let lacking = self.books.borrow().lacking();
        let fills = lacking.into_iter().map(|(part, files)| self.fill_from(part, files));
        // The task may have other copies that are whole, so this is no reason to stop the job.
        futures::future::try_join_all(fills).await.unwrap_or_else(|reason| die(reason));
        self.process.inbox.wake();
    }

    async fn fill_from(&self, part: Arc<StoredPart>, files: Vec<Arc<Segment>>) -> Result<(), Halt> {
        let process = &self.process;
        let transfer = process.pending_metrics.with(|it| it.begin(self.id.task, Work::Download));
        let (_tally, _borrowing) =
            (Tally(process, &transfer), Borrowing::begin(process, self.id.task, &part, files.iter().cloned()));
        let missing = || files.iter().filter(|file| !file.is_here()).cloned().collect();
        let fetch = || part.fetch_behind(&process.stored_files, missing(), &transfer);
        download(process, self.id, "download a checkpoint", fetch).await
    }
}

//! Rules 6 and 11: the one keeper of the files that a replica lacks, whatever roles that replica goes through.
//!
//! **Each file of a replica's state is on its disk, or in a checkpoint that its keeper holds.** The leader prunes nothing that a
//! keeper [counts on](Keeper::counts_on). So a state may be given a snapshot without a file only if the keeper
//! has that file in its books.
//!
//! A keeper borrows and downloads all that is missing, unless its replica is a thin standby. That one has only its task's tails and
//! changes, and moves on to each checkpoint once that is complete.

mod books;
mod filling;
mod following;

use super::lazy_copy::is_awaited;
use crate::Process;
use books::Books;
use std::collections::HashSet;
use std::sync::Arc;
use tarn_protocol::{Role, Tick};
use tarn_runtime::threads::BackgroundTask;
use tarn_state::{Checkpoints, Mark, Name, Segment, Snapshot, SnapshotId, StoredPart};
use tarn_threads::at_ordinary_priority;
use tokio::sync::watch;

/// Dropping it ends its work.
pub(crate) struct Keeper {
    books: watch::Sender<Books>,
    process: Arc<Process>,
    _keeping: BackgroundTask,
}

/// By which a restore or a copy leaves files to a keeper. A lowered thread may use it.
#[derive(Clone)]
pub(crate) struct Holder {
    books: watch::Sender<Books>,
    process: Arc<Process>,
}

/// While this lasts, a new standby may come to use the last checkpoint, and its primary is sending it files.
pub(crate) struct Copying(pub Holder);

/// A keeper's work in the background.
struct Keeping {
    process: Arc<Process>,
    id: SnapshotId,
    store: Checkpoints,
    books: watch::Sender<Books>,
}

impl Keeper {
    /// `id` is of the last complete checkpoint, and `store` the task's own.
    pub fn begin(process: &Arc<Process>, role: Role, id: SnapshotId, store: Checkpoints) -> Keeper {
        let books = watch::Sender::new(Books::new(role, id.tick));
        let keeping = Keeping { process: process.clone(), id, store, books: books.clone() };
        let work = async move { _ = tokio::join!(keeping.follow_checkpoints(), keeping.fill_when_whole()) };
        Keeper { books, process: process.clone(), _keeping: BackgroundTask::start(&process.transfers, work) }
    }

    /// For a primary that is restored, or that inherits from the job with this description. No other copy can stand in for it, so
    /// a lost file fails the job.
    pub fn restoring(&self, former_job: &str) -> Holder {
        self.books.send_modify(|books| books.restored_from = Some(former_job.to_owned()));
        self.holder()
    }

    /// For a standby that has no state yet.
    pub fn copying(&self, is_thin: bool) -> Copying {
        self.books.send_modify(|books| (books.is_copying, books.is_thin) = (true, is_thin));
        Copying(self.holder())
    }

    pub fn holder(&self) -> Holder {
        Holder { books: self.books.clone(), process: self.process.clone() }
    }

    /// The replica has been promoted or demoted, so the task may have other copies that are whole.
    pub fn change_role(&self, role: Role) {
        self.books.send_modify(|books| (books.role, books.restored_from) = (role, None));
    }

    /// Gives what notes that a thin standby's state is at the cut of `checkpoint`.
    pub fn marker(&self, checkpoint: Tick) -> impl FnOnce(Mark) + use<> {
        let books = self.books.clone();
        move |mark| books.send_modify(|books| _ = books.marks.insert(checkpoint, mark))
    }

    /// From now on it leaves rows in the store. `checkpoint` is the last complete one.
    pub fn be_thin(&self, checkpoint: Tick) {
        self.books.send_modify(|books| {
            books.is_thin = true;
            books.note_complete(checkpoint);
        });
    }

    pub fn be_whole(&self) {
        self.books.send_modify(|books| (books.is_thin, books.marks) = (false, Default::default()));
    }

    pub fn is_thin(&self) -> bool {
        self.books.borrow().is_thin
    }

    /// Whether it is not thin, and has yet to get all its files.
    pub fn is_filling(&self) -> bool {
        self.books.borrow().is_filling()
    }

    /// The same for a primary that was [restored](Keeper::restoring).
    pub fn is_filling_for_restore(&self) -> bool {
        let books = self.books.borrow();
        books.is_filling() && books.restored_from.is_some()
    }

    /// The oldest checkpoint that it may read.
    pub fn counts_on(&self) -> Option<Tick> {
        self.books.borrow().counts_on()
    }

    /// For files that a state is being given.
    pub fn assert_has(&self, missing: Vec<Arc<Segment>>) {
        let books = self.books.borrow();
        // In this order, since a file leaves the books when it comes.
        let orphans = Vec::from_iter(missing.into_iter().filter(|file| !books.has(file) && !file.is_here()));
        assert!(orphans.is_empty(), "nobody keeps {orphans:?}, which {:?} lacks", books.role);
    }
}

impl Holder {
    /// Has `part` stand in for those files of `snapshot` that it stores. False if it may have been pruned.
    pub fn hold(&self, part: &Arc<StoredPart>, snapshot: &Snapshot) -> bool {
        let (reads, missing) = (&self.process.stored_files, snapshot.view().missing());
        at_ordinary_priority(|| self.books.send_if_modified(|books| books.hold(reads, part, &missing)))
    }

    /// The files of `snapshot` that must be fetched before a state is given it: those that it lacks, unless the keeper has them
    /// and they need not be [awaited](is_awaited). The answer stays true for as long as the snapshot is kept.
    pub fn unkept(&self, snapshot: &Snapshot) -> HashSet<Name> {
        let missing = snapshot.view().missing();
        at_ordinary_priority(|| {
            let books = self.books.borrow();
            let is_left =
                |file: &Segment| books.has(file) && books.part_of(file).is_some_and(|it| !is_awaited(it, file));
            missing.iter().filter(|file| !is_left(file)).map(|file| file.info().name).collect()
        })
    }
}

impl Drop for Copying {
    fn drop(&mut self) {
        self.0.books.send_modify(|books| books.is_copying = false);
    }
}

//! One replica's loans: does what its [`Borrower`] says, and tells the reader who has what.

use super::line::Line;
use super::messages::Request;
use crate::Process;
use std::collections::HashMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};
use tarn_protocol::lending::{Action, Borrower, Coverage, Piece, StoredFile};
use tarn_protocol::{TaskId, Time, WorkerId};
use tarn_runtime::threads::BackgroundTask;
use tarn_state::{FileInfo, Holder, Name, Segment, SnapshotId, StoredPart};
use tarn_threads::Mutex;
use tokio::sync::Notify;

const POLL_INTERVAL: Duration = Duration::from_millis(100);

/// The lenders drop their pieces when this is dropped.
pub(crate) struct Borrowing {
    _tending: BackgroundTask,
}

pub(super) struct Loans {
    pub process: Arc<Process>,
    pub id: SnapshotId,
    /// Each with the name of its object.
    files: Vec<(Arc<Segment>, String)>,
    places: HashMap<Name, usize>,
    began: Instant,
    books: Mutex<Books>,
    has_news: Notify,
}

struct Books {
    borrower: Borrower,
    lines: HashMap<WorkerId, (Arc<Line>, BackgroundTask)>,
    tally: (usize, Coverage),
}

impl Borrowing {
    /// Finds lenders for those of a `borrower`'s files that `part` has in the store. That may be a forebear's part.
    pub fn begin(
        process: &Arc<Process>,
        borrower: TaskId,
        part: &StoredPart,
        files: impl Iterator<Item = Arc<Segment>>,
    ) -> Borrowing {
        let ((task, tick), instance) = (part.origin(), process.lending.assignment().instance);
        let id = SnapshotId { instance, tick, task };
        let with_object = |file: Arc<Segment>| part.object_name(file.info().name).map(|object| (file, object));
        let files = Vec::from_iter(files.filter_map(with_object));
        let places = files.iter().zip(0..).map(|((file, _), place)| (file.info().name, place)).collect();
        let stored = |file: &FileInfo| StoredFile { size_bytes: file.size_bytes, store: part.store_of(file.name) };
        let stored = Vec::from_iter(files.iter().map(|(file, _)| stored(file.info())));
        let borrower = Borrower::new(process.me.id, borrower, &stored, process.job.settings.lenders as usize);
        let books = Books { tally: (0, borrower.coverage()), borrower, lines: HashMap::new() }.into();
        let (began, has_news) = (Instant::now(), Notify::new());
        let loans = Arc::new(Loans { process: process.clone(), id, files, places, began, books, has_news });
        process.lending.borrowed.with(|borrowed| borrowed.push(Arc::downgrade(&loans)));
        Borrowing { _tending: BackgroundTask::start(&process.transfers, loans.tend()) }
    }
}

impl Loans {
    async fn tend(self: Arc<Loans>) {
        let mut interval = tokio::time::interval(POLL_INTERVAL);
        interval.set_missed_tick_behavior(tokio::time::MissedTickBehavior::Delay);
        loop {
            tokio::select! { _ = interval.tick() => self.take_stock(), () = self.has_news.notified() => {} }
            self.poll();
        }
    }

    fn take_stock(&self) {
        let here = Vec::from_iter((0..self.files.len()).filter(|place| self.files[*place].0.is_here()));
        let Books { borrower, tally, .. } = &mut *self.books.lock();
        here.into_iter().for_each(|place| borrower.on_file_here(place));
        *tally = (borrower.lenders(), borrower.coverage());
    }

    fn poll(self: &Arc<Loans>) {
        let assignment = self.process.lending.assignment();
        let Books { borrower, lines, .. } = &mut *self.books.lock();
        for action in borrower.poll(self.began.elapsed(), &assignment) {
            match action {
                Action::Open(worker) => {
                    let member = assignment.member(worker).expect("only members are called");
                    lines.insert(worker, Line::open(self, member.clone()));
                }
                Action::Fetch(worker, Piece { number, file, range }) => {
                    let (file, object) = &self.files[file];
                    let request =
                        Request::Fetch { piece: number, file: file.info().name, object: object.clone(), range };
                    lines[&worker].0.send(request);
                }
                Action::Ping(worker) => lines[&worker].0.send(Request::Read(Vec::new())),
                Action::Close(worker) => drop(lines.remove(&worker)),
            }
        }
    }

    /// Tells the borrower of something that it need not act on at once.
    pub fn note(&self, tell: impl FnOnce(&mut Borrower, Time)) {
        tell(&mut self.books.lock().borrower, self.began.elapsed());
    }

    /// The same, and it is polled.
    pub fn report(&self, tell: impl FnOnce(&mut Borrower, Time)) {
        self.note(tell);
        self.has_news.notify_one();
    }

    pub fn names(&self) -> Vec<Name> {
        self.files.iter().map(|(file, _)| file.info().name).collect()
    }

    pub fn place_of(&self, file: Name) -> Option<usize> {
        self.places.get(&file).copied()
    }

    /// For a read that needs these bytes. If nobody has them, they are fetched next.
    pub fn holders(&self, file: Name, range: &Range<u64>) -> Vec<Arc<dyn Holder>> {
        let Some(place) = self.place_of(file) else { return Vec::new() };
        let Books { borrower, lines, .. } = &mut *self.books.lock();
        borrower.on_wanted(place, range);
        borrower.holders(place, range).map(|worker| lines[&worker].0.clone() as Arc<dyn Holder>).collect()
    }

    /// How many lenders it had a moment ago, and what they had.
    pub fn tally(&self) -> (usize, Coverage) {
        self.books.lock().tally
    }
}

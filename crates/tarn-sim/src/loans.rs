//! One [`Borrower`] among made-up lenders, on a virtual clock. Loans touch none of the job's rules, so they are simulated apart.

use fastrand::Rng;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;
use tarn_protocol::lending::{Action, Borrower, Coverage, OVERLAP_BYTES, Piece, StoredFile};
use tarn_protocol::{Assignment, Epoch, Member, Placement, StandbySlot, TaskId, Time, WorkerId};

const LINK_DELAY: Time = Time::from_millis(1);
const STORE_DELAY: Time = Time::from_millis(20);
const POLL_INTERVAL: Time = Time::from_millis(100);
/// How long the reader waits before it calls a lender late.
const READ_PATIENCE: Time = Time::from_millis(50);

/// A worker, as far as lending goes.
#[derive(Clone, Debug, Default)]
pub struct SimLender {
    /// The speed of its link to the store.
    pub bytes_per_second: u64,
    /// It declines what would take it past this.
    pub room_bytes: u64,
    /// The files that it has whole.
    pub whole: BTreeSet<usize>,
    /// It does nothing until then.
    pub paused_until: Time,
    /// Whether its connections are reset.
    pub is_dead: bool,
    /// Whether the bytes that it serves fail their check.
    pub is_wrong: bool,
    /// All that it has taken from the store.
    pub fetched_bytes: u64,
    /// When its link will have brought all that it has been asked for.
    pub link_free_at: Time,
}

impl SimLender {
    /// One that is sound, and has room for anything.
    pub fn with_speed(bytes_per_second: u64) -> SimLender {
        SimLender { bytes_per_second, room_bytes: u64::MAX, ..SimLender::default() }
    }
}

#[derive(Default)]
struct Loan {
    /// Tells what comes on its connection from what came on an earlier one.
    serial: usize,
    /// The files that the lender had whole at first.
    offered: Vec<usize>,
    pieces: Vec<Piece>,
    size_bytes: u64,
}

enum News {
    Opened,
    Pong,
    Fetched(Piece),
    Declined(usize),
}

/// A standby of task 0 on worker 0, whose primary is on worker 1. It panics if the borrower breaks a promise.
pub struct Loans {
    /// The virtual time.
    pub now: Time,
    /// By their ids.
    pub workers: Vec<SimLender>,
    /// What the borrower is shown.
    pub assignment: Assignment,
    /// The files whose objects the store has lost.
    pub lost_files: BTreeSet<usize>,
    /// How many connections the borrower has tried.
    pub calls: usize,
    /// The most fetches that each of [several stores](Loans::spread_over) has had under way.
    pub longest_queues: Vec<usize>,
    /// Each with its speed, and when its fetches end. With none, the store feeds all lenders at once.
    stores: Vec<(u64, Vec<Time>)>,
    /// Whether blocks are read at random.
    is_restless: bool,
    borrower: Borrower,
    sizes_bytes: Vec<u64>,
    lenders_max: usize,
    loans: BTreeMap<WorkerId, Loan>,
    agenda: BTreeMap<(Time, usize), (WorkerId, usize, News)>,
    sent: usize,
    rng: Rng,
}

impl Loans {
    /// Each host has `per_host` of the `workers`, but for the first two workers, whose hosts are their own.
    pub fn new(seed: u64, workers: Vec<SimLender>, per_host: u64, sizes_bytes: &[u64], lenders_max: usize) -> Loans {
        let host = |id: u64| if id < 2 { format!("own-{id}") } else { format!("host-{}", id / per_host) };
        let member = |id| Member { id: WorkerId(id), host: host(id), ..Member::default() };
        let standbys = vec![StandbySlot { worker: WorkerId(0), since: Epoch(1), listed: None, is_thin: false }];
        let tasks = vec![Placement { primary: WorkerId(1), standbys, ..Placement::default() }];
        let members = (0..workers.len() as u64).map(member).collect();
        Loans {
            now: Time::ZERO,
            workers,
            assignment: Assignment { members, tasks, ..Assignment::default() },
            lost_files: BTreeSet::new(),
            calls: 0,
            longest_queues: Vec::new(),
            stores: Vec::new(),
            is_restless: true,
            borrower: borrower_of(sizes_bytes, 1, lenders_max),
            sizes_bytes: sizes_bytes.to_vec(),
            lenders_max,
            loans: BTreeMap::new(),
            agenda: BTreeMap::new(),
            sent: 0,
            rng: Rng::with_seed(seed),
        }
    }

    /// The same with the files dealt to stores of these speeds, each of which serves one fetch after another.
    pub fn spread_over(self, bytes_per_second: &[u64]) -> Loans {
        Loans {
            borrower: borrower_of(&self.sizes_bytes, bytes_per_second.len(), self.lenders_max),
            stores: bytes_per_second.iter().map(|speed| (*speed, Vec::new())).collect(),
            longest_queues: vec![0; bytes_per_second.len()],
            ..self
        }
    }

    /// A task takes input in order, and reads its rows only from lenders, up to `ahead` at once. Gives the longest that any waited.
    pub fn serve_task(&mut self, rows_per_second: u32, ahead: usize, time: Time) -> Time {
        let due = |row: usize| Time::from_secs(1) * row as u32 / rows_per_second;
        let (mut taken, mut waiting, mut longest) = (0, VecDeque::new(), Time::ZERO);
        self.is_restless = false;
        while due(taken) < time {
            while waiting.len() < ahead && due(taken + waiting.len()) <= self.now {
                waiting.push_back(self.any_block());
            }
            waiting.iter().for_each(|(file, range)| self.borrower.on_wanted(*file, range));
            self.run_for(POLL_INTERVAL);
            longest = longest.max(self.now - due(taken));
            assert!(longest < 100 * time, "a row is never served");
            while waiting.pop_front_if(|(file, range)| self.is_served(*file, range)).is_some() {
                taken += 1;
            }
        }
        longest
    }

    /// What the borrower believes that lenders have.
    pub fn coverage(&self) -> Coverage {
        self.borrower.coverage()
    }

    /// The workers to which it has a connection.
    pub fn lenders(&self) -> Vec<usize> {
        self.loans.keys().map(|worker| worker.0 as usize).collect()
    }

    /// A file has come to the borrower's disk.
    pub fn deliver(&mut self, file: usize) {
        self.borrower.on_file_here(file);
    }

    /// Gives how long it took until lenders had all but `unlent_bytes`, unless that was longer than `limit`.
    pub fn run_until_lent(&mut self, unlent_bytes: u64, limit: Time) -> Option<Time> {
        let began = self.now;
        while self.now < began + limit {
            self.run_for(POLL_INTERVAL);
            if self.coverage().unlent_bytes <= unlent_bytes {
                return Some(self.now - began);
            }
        }
        None
    }

    /// Blocks are read at random meanwhile.
    pub fn run_for(&mut self, time: Time) {
        for _ in 0..time.div_duration_f64(POLL_INTERVAL).ceil() as u32 {
            let end = self.now + POLL_INTERVAL;
            for worker in Vec::from_iter(self.loans.keys().copied().filter(|it| self.workers[it.0 as usize].is_dead)) {
                self.borrower.on_lost(self.now, worker);
            }
            (0..if self.is_restless { 20 } else { 0 }).for_each(|_| self.read_a_block());
            self.poll();
            while let Some(entry) = self.agenda.first_entry().filter(|entry| entry.key().0 <= end) {
                let ((at, _), (worker, serial, news)) = entry.remove_entry();
                self.now = at;
                self.take(worker, serial, news);
            }
            self.now = end;
        }
    }

    fn any_block(&mut self) -> (usize, Range<u64>) {
        let file = self.rng.usize(..self.sizes_bytes.len());
        let start = self.rng.u64(..self.sizes_bytes[file]);
        (file, start..self.sizes_bytes[file].min(start + self.rng.u64(1..=OVERLAP_BYTES)))
    }

    fn read_a_block(&mut self) {
        let (file, range) = self.any_block();
        self.borrower.on_wanted(file, &range);
        for holder in Vec::from_iter(self.borrower.holders(file, &range)) {
            let worker = &self.workers[holder.0 as usize];
            let holds = |it: &Piece| it.file == file && contains(&it.range, &range);
            if worker.paused_until > self.now + READ_PATIENCE {
                self.borrower.on_late(holder);
            } else if worker.is_wrong {
                self.borrower.on_wrong(holder);
            } else if !self.loans[&holder].pieces.iter().any(holds) && !worker.whole.contains(&file) {
                assert!(
                    self.loans[&holder].offered.contains(&file),
                    "a read goes to a lender that never had its bytes"
                );
                self.borrower.on_lacking(holder, file);
            } else {
                return self.borrower.on_answer(self.now, holder);
            }
        }
    }

    /// Whether a sound lender has these bytes, and the borrower knows it.
    pub fn is_served(&self, file: usize, range: &Range<u64>) -> bool {
        self.borrower.holders(file, range).any(|holder| {
            let worker = &self.workers[holder.0 as usize];
            let in_piece = self.loans[&holder].pieces.iter().any(|it| it.file == file && contains(&it.range, range));
            (in_piece || worker.whole.contains(&file)) && !worker.is_dead && worker.paused_until <= self.now
        })
    }

    fn take(&mut self, id: WorkerId, serial: usize, news: News) {
        let worker = &self.workers[id.0 as usize];
        let Some(loan) = self.loans.get_mut(&id).filter(|loan| loan.serial == serial && !worker.is_dead) else {
            return;
        };
        match news {
            _ if worker.paused_until > self.now => return self.send(worker.paused_until, id, news),
            News::Opened => {
                loan.offered.extend(&worker.whole);
                self.borrower.on_opened(self.now, id, &loan.offered);
            }
            News::Pong => self.borrower.on_answer(self.now, id),
            News::Declined(piece) => self.borrower.on_declined(self.now, id, piece),
            News::Fetched(piece) => {
                self.borrower.on_fetched(self.now, id, piece.number);
                loan.pieces.push(piece);
            }
        }
        self.poll();
    }

    fn send(&mut self, at: Time, from: WorkerId, news: News) {
        self.sent += 1;
        self.agenda.insert((at, self.sent), (from, self.loans[&from].serial, news));
    }

    fn poll(&mut self) {
        let host = |assignment: &Assignment, worker: WorkerId| assignment.member(worker).map(|it| it.host.clone());
        for action in self.borrower.poll(self.now, &self.assignment) {
            match action {
                Action::Open(worker) => {
                    let taken = self.loans.keys().copied().chain([WorkerId(0), self.assignment.tasks[0].primary]);
                    let own = host(&self.assignment, worker).expect("only members are called");
                    assert!(
                        taken.filter_map(|it| host(&self.assignment, it)).all(|it| it != own),
                        "a host lends twice"
                    );
                    self.calls += 1;
                    self.loans.insert(worker, Loan { serial: self.calls, ..Loan::default() });
                    assert!(self.loans.len() <= self.lenders_max, "it has too many lenders");
                    self.send(self.now + 3 * LINK_DELAY, worker, News::Opened);
                }
                Action::Fetch(worker, piece) => self.fetch(worker, piece),
                Action::Ping(worker) => self.send(self.now + LINK_DELAY, worker, News::Pong),
                Action::Close(worker) => assert!(self.loans.remove(&worker).is_some(), "only what is open is closed"),
            }
        }
    }

    fn fetch(&mut self, id: WorkerId, piece: Piece) {
        let (worker, size_bytes) = (&mut self.workers[id.0 as usize], piece.range.end - piece.range.start);
        let loan = self.loans.get_mut(&id).expect("only a lender is asked to fetch");
        if loan.size_bytes + size_bytes > worker.room_bytes || self.lost_files.contains(&piece.file) {
            return self.send(self.now + STORE_DELAY, id, News::Declined(piece.number));
        }
        let time = Time::from_secs_f64(size_bytes as f64 / worker.bytes_per_second as f64);
        let mut done_at = worker.link_free_at.max(self.now + STORE_DELAY) + time;
        (worker.link_free_at, worker.fetched_bytes) = (done_at, worker.fetched_bytes + size_bytes);
        if let Some(store) = piece.file.checked_rem(self.stores.len()) {
            let (speed, ends) = &mut self.stores[store];
            ends.retain(|end| *end > self.now);
            let end = *ends.last().unwrap_or(&self.now) + Time::from_secs_f64(size_bytes as f64 / *speed as f64);
            ends.push(end);
            (done_at, self.longest_queues[store]) = (done_at.max(end), self.longest_queues[store].max(ends.len()));
        }
        loan.size_bytes += size_bytes;
        self.send(done_at + LINK_DELAY, id, News::Fetched(piece));
    }
}

fn borrower_of(sizes_bytes: &[u64], stores: usize, lenders_max: usize) -> Borrower {
    let files = sizes_bytes.iter().zip((0..stores).cycle());
    let files = Vec::from_iter(files.map(|(&size_bytes, store)| StoredFile { size_bytes, store }));
    Borrower::new(WorkerId(0), TaskId(0), &files, lenders_max)
}

fn contains(outer: &Range<u64>, inner: &Range<u64>) -> bool {
    outer.start <= inner.start && inner.end <= outer.end
}

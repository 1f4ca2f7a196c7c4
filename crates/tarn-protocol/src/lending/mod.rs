//! Lenders: while a replica lacks files, other workers each fetch a share of them from the checkpoint store, and serve its reads.
//!
//! One link takes a minute over 13 GB, and 64 links take a second. The replica, or *borrower*, finds its lenders by itself, and
//! a *loan* lasts as long as its connection. Neither the leader nor the assignment knows of loans, and they need no fence:
//! files never change, and the borrower checks every block. So safety depends on nothing here. See `journal/lenders.md`.
//!
//! A lender is given its next piece when it has fetched one. So a slow one gets few, and shares need no planning.
//! The pieces that reads are waiting for go first.

mod choice;
mod pieces;
mod stores;

pub use pieces::{Coverage, OVERLAP_BYTES, PIECE_BYTES, Piece, StoredFile};

use crate::{Assignment, TaskId, Time, WorkerId};
use pieces::Pieces;
use std::collections::BTreeMap;
use std::ops::Range;

/// One request does not fill a link to an object store.
const FETCHES_PER_LENDER: usize = 4;
const PING_INTERVAL: Time = Time::from_millis(500);
/// A lender that leaves a ping unanswered for this long is given up, and others fetch its share.
const SILENCE_MAX: Time = Time::from_secs(2);
/// A worker that has declined a piece, or been given up, is left alone for this long.
const REST: Time = Time::from_secs(2);
/// A full set of lenders may be called at once. Beyond that, calls keep to this pace, since every worker may be calling.
const CALL_INTERVAL: Time = Time::from_millis(100);

/// What a [`Borrower`] wants done.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Action {
    /// Connect, and ask which of the files it has whole. That ends in [`Borrower::on_opened`] or [`Borrower::on_lost`].
    Open(WorkerId),
    /// Have it fetch a piece. That ends in [`Borrower::on_fetched`] or [`Borrower::on_declined`].
    Fetch(WorkerId, Piece),
    /// Send it a read of nothing.
    Ping(WorkerId),
    /// End the connection, and report nothing more that came on it.
    Close(WorkerId),
}

/// One replica's loans. Files are known by their places in the list that it was made with.
pub struct Borrower {
    me: WorkerId,
    task: TaskId,
    lenders_max: usize,
    pieces: Pieces,
    lenders: BTreeMap<WorkerId, Lender>,
    /// Until when each worker is asked for nothing new.
    rests: BTreeMap<WorkerId, Time>,
    /// When the calls so far will have been paid for.
    calls_paid_at: Time,
}

#[derive(Default)]
struct Lender {
    is_open: bool,
    /// Each piece with when it was asked for.
    fetching: Vec<(usize, Time)>,
    /// Whether it has had any piece or file.
    has_lent: bool,
    /// Whether it has left a read waiting, and answered none since.
    is_late: bool,
    is_lost: bool,
    heard_at: Time,
    /// When the ping was sent, or the call made, that it has yet to answer.
    asked_at: Option<Time>,
}

impl Borrower {
    /// For a replica of `task` on `me`, which lacks these files.
    pub fn new(me: WorkerId, task: TaskId, files: &[StoredFile], lenders_max: usize) -> Borrower {
        let (pieces, (lenders, rests, calls_paid_at)) = (Pieces::new(files), Default::default());
        Borrower { me, task, lenders_max, pieces, lenders, rests, calls_paid_at }
    }

    /// The workers that can serve these bytes of a file at once.
    pub fn holders(&self, file: usize, range: &Range<u64>) -> impl Iterator<Item = WorkerId> {
        self.pieces.holders(file, range).filter(|worker| !self.lenders[worker].is_late)
    }

    /// A read needs these bytes of a file. If nobody has them or is fetching them, they go before what no read needs.
    pub fn on_wanted(&mut self, file: usize, range: &Range<u64>) {
        self.pieces.want(file, range);
    }

    /// How many workers have something for it.
    pub fn lenders(&self) -> usize {
        self.lenders.values().filter(|lender| lender.has_lent).count()
    }

    /// How much of what it still lacks they have. It looks at every piece.
    pub fn coverage(&self) -> Coverage {
        self.pieces.coverage()
    }

    /// A worker has answered the call, and has these `files` whole.
    pub fn on_opened(&mut self, now: Time, worker: WorkerId, files: &[usize]) {
        let Some(lender) = lender_of(&mut self.lenders, worker) else { return };
        (lender.is_open, lender.has_lent) = (true, !files.is_empty());
        files.iter().for_each(|file| self.pieces.add_peer(*file, worker));
        self.on_answer(now, worker);
    }

    /// It has answered a read or a ping.
    pub fn on_answer(&mut self, now: Time, worker: WorkerId) {
        let Some(lender) = lender_of(&mut self.lenders, worker) else { return };
        (lender.heard_at, lender.asked_at, lender.is_late) = (now, None, false);
    }

    /// It has left a read waiting. Its pieces are not given up so soon, since it may only have lost its core for a moment.
    pub fn on_late(&mut self, worker: WorkerId) {
        lender_of(&mut self.lenders, worker).into_iter().for_each(|lender| lender.is_late = true);
    }

    /// It can serve the piece of this number.
    pub fn on_fetched(&mut self, now: Time, worker: WorkerId, piece: usize) {
        if let Some((lender, asked_at)) = self.end_fetch(worker, piece) {
            lender.has_lent = true;
            self.pieces.add_holder(piece, worker, now.saturating_sub(asked_at));
        }
    }

    /// It will not fetch that piece, or could not.
    pub fn on_declined(&mut self, now: Time, worker: WorkerId, piece: usize) {
        if self.end_fetch(worker, piece).is_some() {
            self.rest(worker, now + REST);
        }
    }

    /// It has turned out to lack a file, as when its own replica has moved on to others.
    pub fn on_lacking(&mut self, worker: WorkerId, file: usize) {
        self.pieces.forget(worker, file..file + 1);
    }

    /// The connection has failed, or could not be made.
    pub fn on_lost(&mut self, now: Time, worker: WorkerId) {
        self.give_up(worker, now + REST);
    }

    /// It has served bytes that failed their check, and is not asked again.
    pub fn on_wrong(&mut self, worker: WorkerId) {
        self.give_up(worker, Time::MAX);
    }

    /// A file has come to the borrower's own disk.
    pub fn on_file_here(&mut self, file: usize) {
        self.pieces.note_here(file);
    }

    /// Call it after any of the above, and ten times a second.
    pub fn poll(&mut self, now: Time, assignment: &Assignment) -> Vec<Action> {
        let mut actions = Vec::new();
        self.watch(now, assignment, &mut actions);
        self.deal(now, choice::other_primary(assignment, self.me, self.task).is_none(), &mut actions);
        let is_covered = !self.pieces.has_unasked() && self.overdue_piece(now).is_none();
        let (rests, is_idle) = (&self.rests, |it: &Lender| it.is_open && !it.has_lent && it.fetching.is_empty());
        let is_done = is_covered && self.lenders.values().all(|lender| lender.fetching.is_empty());
        let is_useless = |worker: &WorkerId, lender: &mut Lender| {
            lender.is_lost || is_idle(lender) && (is_done || is_resting(rests, *worker, now))
        };
        actions.extend(self.lenders.extract_if(.., is_useless).map(|(worker, _)| Action::Close(worker)));
        if !is_covered {
            self.call(now, assignment, &mut actions);
        }
        actions
    }

    fn watch(&mut self, now: Time, assignment: &Assignment, actions: &mut Vec<Action>) {
        let mut lost = Vec::new();
        for (&worker, lender) in self.lenders.iter_mut().filter(|(_, lender)| !lender.is_lost) {
            let is_silent = lender.asked_at.is_some_and(|at| now >= at + SILENCE_MAX);
            if is_silent || choice::fails_with_primary(assignment, self.me, self.task, worker) {
                lost.push(worker);
            } else if lender.asked_at.is_none() && (lender.is_late || now >= lender.heard_at + PING_INTERVAL) {
                lender.asked_at = Some(now);
                actions.push(Action::Ping(worker));
            }
        }
        lost.into_iter().for_each(|worker| self.on_lost(now, worker));
    }

    /// In rounds, so that few pieces still go to many lenders.
    fn deal(&mut self, now: Time, is_primary: bool, actions: &mut Vec<Action>) {
        let fetches_max = FETCHES_PER_LENDER * self.lenders.values().filter(|it| it.is_open && !it.is_lost).count();
        for round in 0..FETCHES_PER_LENDER {
            let is_due = |(worker, it): &(&WorkerId, &Lender)| {
                it.is_open && !it.is_lost && it.fetching.len() == round && !is_resting(&self.rests, **worker, now)
            };
            for worker in Vec::from_iter(self.lenders.iter().filter(is_due).map(|(worker, _)| *worker)) {
                let overdue = |borrower: &Borrower| borrower.overdue_piece(now).filter(|_| round == 0);
                let Some(piece) = self.pieces.next_unasked(fetches_max, is_primary).or_else(|| overdue(self)) else {
                    return;
                };
                self.lenders.get_mut(&worker).expect("it has just been found").fetching.push((piece, now));
                actions.push(Action::Fetch(worker, self.pieces.begin_fetch(piece, now)));
            }
        }
    }

    fn overdue_piece(&self, now: Time) -> Option<usize> {
        let mut fetching = self.lenders.values().flat_map(|lender| &lender.fetching).map(|(piece, _)| *piece);
        fetching.find(|piece| self.pieces.is_overdue(*piece, now))
    }

    fn call(&mut self, now: Time, assignment: &Assignment, actions: &mut Vec<Action>) {
        let unpaid = self.calls_paid_at.saturating_sub(now).div_duration_f64(CALL_INTERVAL).ceil() as usize;
        let count = self.lenders_max.min(self.pieces.len()).saturating_sub(unpaid.max(self.lenders.len()));
        if count == 0 {
            return;
        }
        let mut ranked = choice::ranked(assignment, self.me, self.task);
        ranked.retain(|member| !is_resting(&self.rests, member.id, now));
        // Those that have never declined or failed come first, and then those that did so longest ago.
        ranked.sort_by_key(|member| self.rests.get(&member.id));
        for worker in choice::on_other_hosts(assignment, ranked, self.lenders.keys().copied()).into_iter().take(count) {
            self.lenders.insert(worker, Lender { asked_at: Some(now), ..Lender::default() });
            self.calls_paid_at = self.calls_paid_at.max(now) + CALL_INTERVAL;
            actions.push(Action::Open(worker));
        }
    }

    fn end_fetch(&mut self, worker: WorkerId, piece: usize) -> Option<(&mut Lender, Time)> {
        let lender = lender_of(&mut self.lenders, worker)?;
        let (_, asked_at) = lender.fetching.swap_remove(lender.fetching.iter().position(|it| it.0 == piece)?);
        self.pieces.end_fetch(piece);
        Some((lender, asked_at))
    }

    fn give_up(&mut self, worker: WorkerId, until: Time) {
        self.rest(worker, until);
        let Some(lender) = lender_of(&mut self.lenders, worker) else { return };
        (lender.is_lost, lender.has_lent) = (true, false);
        lender.fetching.drain(..).for_each(|(piece, _)| self.pieces.end_fetch(piece));
        self.pieces.forget(worker, 0..usize::MAX);
    }

    fn rest(&mut self, worker: WorkerId, until: Time) {
        let rest = self.rests.entry(worker).or_default();
        *rest = until.max(*rest);
    }
}

/// Nothing counts that a lender says after it has been given up.
fn lender_of(lenders: &mut BTreeMap<WorkerId, Lender>, worker: WorkerId) -> Option<&mut Lender> {
    lenders.get_mut(&worker).filter(|lender| !lender.is_lost)
}

fn is_resting(rests: &BTreeMap<WorkerId, Time>, worker: WorkerId, now: Time) -> bool {
    rests.get(&worker).is_some_and(|until| now < *until)
}

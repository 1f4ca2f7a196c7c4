//! A primary's standbys, as it sees them, and the two flows that feed them: steps, and the pieces of cuts.
//!
//! They are apart so that a large cut never stands between a decision and its acknowledgement for long.

use super::debts::Debts;
use crate::cut::Piece;
use crate::flow::{Outflow, Receipt, take_bytes};
use crate::log::{Log, Steps};
use crate::message::{Body, ToStandby};
use crate::replica::Cx;
use crate::{Epoch, TaskId, Tick, WorkerId};
use std::collections::VecDeque;

/// How many messages' worth of pieces may be in flight to one standby.
const PIECE_WINDOW_MESSAGES: usize = 16;

pub(super) struct Standbys {
    task: TaskId,
    standbys: Vec<Flows>,
    /// The pieces that some standby has not confirmed, numbered from `first_piece`.
    pieces: VecDeque<Piece>,
    first_piece: u64,
    pub unheld_bytes: usize,
}

/// Those of one standby.
struct Flows {
    worker: WorkerId,
    since: Epoch,
    /// `None` until it is listed. From then on it is waited for.
    steps: Option<Outflow>,
    /// How many steps it had been sent when it last asked for some again. It may have refused them for their debts.
    refused_end: u64,
    /// `None` until a cut gives it somewhere to start.
    pieces: Option<Outflow>,
    joining: Joining,
    /// What it last said of its disk.
    lacks_room: bool,
}

/// How far a standby is in coming by its state.
enum Joining {
    /// It has yet to ask to be fed.
    Unheard,
    /// It has asked, and waits for the next cut.
    AwaitsCut,
    /// It copies the snapshot of this cut.
    Copies(Tick),
    /// It is listed.
    Done,
}

impl Standbys {
    pub fn new(task: TaskId) -> Standbys {
        Standbys { task, standbys: Vec::new(), pieces: VecDeque::new(), first_piece: 0, unheld_bytes: 0 }
    }

    /// Rule 11: the assignment alone says whom a primary waits on.
    pub fn follow_assignment(&mut self, cx: &Cx, log_first: u64) {
        let placement = cx.placement(self.task);
        let mut known = std::mem::take(&mut self.standbys);
        for seat in &placement.standbys {
            let index = known.iter().position(|known| (known.worker, known.since) == (seat.worker, seat.since));
            let mut standby = index.map(|index| known.swap_remove(index)).unwrap_or_else(|| {
                // A fellow of the standby that this primary was is at the same cut, and needs no snapshot.
                let pieces = (seat.since < placement.incarnation).then(Outflow::default);
                Flows {
                    worker: seat.worker,
                    since: seat.since,
                    steps: None,
                    refused_end: 0,
                    pieces,
                    joining: Joining::Unheard,
                    lacks_room: false,
                }
            });
            if seat.listed.is_some() {
                standby.steps.get_or_insert(Outflow::starting_at(log_first));
                standby.joining = Joining::Done;
            }
            self.standbys.push(standby);
        }
        self.drop_held_pieces();
    }

    /// How much of the log each listed standby has acknowledged.
    pub fn steps_acked(&self) -> impl Iterator<Item = (u64, WorkerId)> {
        self.standbys.iter().filter_map(|standby| Some((standby.steps.as_ref()?.acked, standby.worker)))
    }

    /// Whether every listed standby holds the pieces below `end`.
    pub fn hold(&self, end: u64) -> bool {
        let mut listed = self.standbys.iter().filter(|standby| standby.steps.is_some());
        listed.all(|standby| standby.pieces.as_ref().is_some_and(|flow| flow.acked >= end))
    }

    /// Whether a listed standby has no room for the changes that more steps would make.
    pub fn lack_room(&self) -> bool {
        self.standbys.iter().any(|standby| standby.lacks_room && standby.steps.is_some())
    }

    /// Whether any standby is being fed cuts.
    pub fn any_fed(&self) -> bool {
        self.standbys.iter().any(|standby| standby.pieces.is_some())
    }

    pub fn on_joins(&mut self, worker: WorkerId) {
        let is_new = |standby: &&mut Flows| standby.worker == worker && matches!(standby.joining, Joining::Unheard);
        if let Some(standby) = self.standbys.iter_mut().find(is_new) {
            standby.joining = Joining::AwaitsCut;
        }
    }

    /// Whether a standby needs a cut, even one with no changes, in order to join.
    pub fn await_cut(&self) -> bool {
        self.standbys.iter().any(|standby| matches!(standby.joining, Joining::AwaitsCut))
    }

    /// Starts feeding the standbys that are new, from the next piece on. They begin with the snapshot of `cut`.
    pub fn start_feeding(&mut self, cut: Tick) {
        let first = self.pieces_end();
        for standby in self.standbys.iter_mut().filter(|standby| matches!(standby.joining, Joining::AwaitsCut)) {
            (standby.pieces, standby.joining) = (Some(Outflow::starting_at(first)), Joining::Copies(cut));
        }
    }

    pub fn needs_snapshot(&self, cut: Tick) -> bool {
        self.standbys.iter().any(|standby| matches!(standby.joining, Joining::Copies(own) if own == cut))
    }

    pub fn push(&mut self, piece: Piece) {
        self.unheld_bytes += piece.size_bytes();
        self.pieces.push_back(piece);
    }

    pub fn pieces_end(&self) -> u64 {
        self.first_piece + self.pieces.len() as u64
    }

    pub fn on_steps_receipt(&mut self, worker: WorkerId, receipt: Receipt) {
        if let Some(standby) = self.standbys.iter_mut().find(|standby| standby.worker == worker)
            && let Some(flow) = &mut standby.steps
        {
            if receipt.resend {
                standby.refused_end = standby.refused_end.max(flow.sent);
            }
            flow.on_receipt(receipt);
        }
    }

    pub fn on_pieces_receipt(&mut self, worker: WorkerId, receipt: Receipt, lacks_room: bool) {
        if let Some(standby) = self.standbys.iter_mut().find(|standby| standby.worker == worker)
            && let Some(flow) = &mut standby.pieces
        {
            flow.on_receipt(receipt);
            standby.lacks_room = lacks_room;
        }
        self.drop_held_pieces();
    }

    pub fn send_steps(&mut self, cx: &mut Cx, log: &Log, shared_end: u64, debts: &Debts) {
        let is_sole = self.steps_acked().count() == 1;
        for standby in &mut self.standbys {
            let Some(flow) = &mut standby.steps else { continue };
            // A cut that completed before it was listed has let the log go without its word.
            flow.on_floor(log.first());
            // Rule 2: steps with debts go only to a sole standby, and not again once it may have refused them.
            let takes_debts = is_sole && debts.replicable_end() >= standby.refused_end;
            let end = if takes_debts { shared_end } else { debts.replicable_end().min(shared_end) };
            if flow.sent >= end {
                continue;
            }
            let mut flying: usize = log.range(flow.acked, flow.sent).map(|step| step.size_bytes()).sum();
            while flow.sent < end && flying < cx.config().limits.log_window_bytes() {
                let steps = log.copy_bytes(flow.sent, end, cx.config().limits.message_bytes);
                (flow.sent, flying) = (steps.end(), flying + steps.size_bytes());
                let after = debts.before(steps.end());
                tell(cx, self.task, standby.worker, ToStandby::Steps { floor: flow.acked, steps, after });
            }
        }
    }

    pub fn send_pieces(&mut self, cx: &mut Cx) {
        let (end, message_bytes) = (self.pieces_end(), cx.config().limits.message_bytes);
        let index = |number: u64| (number.min(end) - self.first_piece) as usize;
        for standby in &mut self.standbys {
            let Some(flow) = standby.pieces.as_mut().filter(|flow| flow.sent < end) else { continue };
            let mut flying: usize = self.pieces.range(index(flow.acked)..index(flow.sent)).map(Piece::size_bytes).sum();
            while flow.sent < end && flying < PIECE_WINDOW_MESSAGES * message_bytes {
                let next = self.pieces.range(index(flow.sent)..).cloned();
                let pieces: Vec<Piece> = take_bytes(next, message_bytes, Piece::size_bytes).collect();
                let first = flow.sent;
                flow.sent += pieces.len() as u64;
                flying += pieces.iter().map(Piece::size_bytes).sum::<usize>();
                tell(cx, self.task, standby.worker, ToStandby::Pieces { floor: flow.acked, first, pieces });
            }
        }
    }

    pub fn sweep(&mut self, cx: &mut Cx) {
        let (now, patience) = (cx.now, cx.config().probe_neighbour_after());
        let overdue = |flow: &mut Option<Outflow>, awaits_word: bool| {
            let flow = flow.as_mut()?;
            flow.probe_is_due(now, flow.acked < flow.sent || awaits_word, patience).then_some((flow.acked, flow.sent))
        };
        for standby in &mut self.standbys {
            let steps = overdue(&mut standby.steps, false).map(|(floor, first)| ToStandby::Steps {
                floor,
                steps: Steps { first, steps: Vec::new() },
                after: Vec::new(),
            });
            // The word that it has room again may have been lost.
            let pieces = overdue(&mut standby.pieces, standby.lacks_room).map(|(floor, first)| ToStandby::Pieces {
                floor,
                first,
                pieces: Vec::new(),
            });
            for probe in steps.into_iter().chain(pieces) {
                tell(cx, self.task, standby.worker, probe);
                cx.doubt_copy(standby.worker);
            }
        }
    }

    fn drop_held_pieces(&mut self) {
        let slowest = self.standbys.iter().filter_map(|standby| Some(standby.pieces.as_ref()?.acked)).min();
        while self.first_piece < slowest.unwrap_or(u64::MAX)
            && let Some(piece) = self.pieces.pop_front()
        {
            self.unheld_bytes -= piece.size_bytes();
            self.first_piece += 1;
        }
    }
}

pub(super) fn tell(cx: &mut Cx, task: TaskId, standby: WorkerId, message: ToStandby) {
    cx.send(standby, task, task, Body::ToStandby(message));
}

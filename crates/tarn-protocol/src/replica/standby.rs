//! A standby. It holds its task's last complete cut, later ones that may yet complete, and the log since.
//! It runs no stage.
//!
//! Its state is a list of its primary's files and the changes since. It begins with the list of its first cut, and moves on
//! to that of each checkpoint. A thin one does so only once that checkpoint is complete, since it leaves the rows there.

use crate::cut::{Cut, Piece, Revision};
use crate::flow::{Inflow, Receipt};
use crate::log::Fragments;
use crate::message::{Body, FromStandby, ToStandby};
use crate::replica::{Backlog, Cx};
use crate::{Epoch, Role, Safeguard, Tick, Time, TraceEvent, WorkerId};
use bytes::Bytes;
use std::collections::VecDeque;
use std::mem::take;

pub(crate) struct Standby {
    pub role: Role,
    /// Whether the driver has copied the state and nearly caught up.
    pub caught_up: bool,
    /// The cut that the driver's state is at, or will be once it has done all that it was told.
    applied: Option<Cut>,
    /// When it last told its primary that it joins.
    joined_at: Option<Time>,
    /// While the driver has it for thin, the last complete checkpoint that the driver was told of.
    thin_at: Option<Tick>,
    log: Fragments,
    feed: Feed,
}

/// All that comes from one incarnation and is void if another takes over.
#[derive(Default)]
struct Feed {
    from: Epoch,
    primary: WorkerId,
    steps: Inflow,
    pieces: Inflow,
    /// How many pieces the primary has been told of. It is told of no more while the driver is behind.
    confirmed: u64,
    /// What the primary was last told of the disk.
    lacks_room: bool,
    /// The cut that is arriving. The driver holds its changes.
    change_bytes: usize,
    tails: Vec<(usize, Vec<Bytes>)>,
    slices: Vec<u8>,
    /// Whole cuts that are not known to be complete, each with the size of the changes that lead up to it.
    held: VecDeque<(usize, Revision)>,
}

impl Standby {
    pub fn new(role: Role) -> Standby {
        let (log, feed) = Default::default();
        Standby { role, caught_up: false, applied: None, joined_at: None, thin_at: None, log, feed }
    }

    /// One that was the primary until a trade, and whose driver's state is still at `cut`.
    pub fn after_trade(role: Role, cut: Cut) -> Standby {
        Standby { caught_up: true, applied: Some(cut), ..Standby::new(role) }
    }

    /// Rule 6: applies what has become complete. If the primary has been replaced, the rest never will be.
    pub fn follow(&mut self, cx: &mut Cx) {
        self.follow_thinness(cx);
        while let Some((size_bytes, cut)) = self.feed.held.pop_front_if(|(_, cut)| cut.tick <= cx.progress().cut) {
            let is_exact = cx.config().keeps(Safeguard::StandbyAtCut);
            if cut.tick.is_checkpoint() && !is_exact {
                self.follow_files(cx, cut.tick);
            }
            cx.driver.apply(self.role, size_bytes);
            if cut.tick.is_checkpoint() && is_exact {
                self.follow_files(cx, cut.tick);
            }
            self.log.drop_before(cut.offset);
            let applied = self.applied.as_mut().expect("a cut is held only after the first");
            applied.revise(cut);
            if applied.tick == cx.progress().uploading {
                cx.post.uploads.reserve(cx.driver, self.role, applied, self.feed.primary);
            }
        }
        let from = cx.placement(self.role.task).incarnation;
        if from != self.feed.from {
            self.feed = Feed { from, primary: cx.placement(self.role.task).primary, ..Feed::default() };
            if self.applied.is_some() {
                cx.driver.forget(self.role);
            }
        }
    }

    /// The last complete checkpoint, if its seat is a thin one.
    fn thin_seat(&self, cx: &Cx) -> Option<Tick> {
        let seat = cx.placement(self.role.task).seat(cx.shared.me);
        seat.filter(|seat| seat.is_thin && seat.since == self.role.since).map(|_| cx.progress().checkpoint)
    }

    fn follow_thinness(&mut self, cx: &mut Cx) {
        let thin_at = self.thin_seat(cx).filter(|_| self.has_state());
        match thin_at {
            _ if std::mem::replace(&mut self.thin_at, thin_at) == thin_at => {}
            Some(checkpoint) => cx.driver.follow_checkpoint(self.role, checkpoint),
            None => cx.driver.fill(self.role),
        }
    }

    /// A primary that has taken over since does not have the files of that checkpoint.
    fn follow_files(&self, cx: &mut Cx, checkpoint: Tick) {
        let placement = cx.placement(self.role.task);
        if let Some(complete) = self.thin_at {
            cx.driver.mark_checkpoint(self.role, checkpoint);
            // One that is joining holds up no checkpoint, and one that was paused may hear of both at once.
            if complete == checkpoint {
                cx.driver.follow_checkpoint(self.role, checkpoint);
            }
        } else if placement.incarnation == self.feed.from {
            cx.driver.follow_files(self.role, placement.primary, checkpoint);
        }
    }

    pub fn has_caught_up(&self) -> bool {
        self.caught_up && self.applied.is_some()
    }

    /// Asks to be fed until it is, and confirms the pieces that came while the driver was behind, once it no longer is.
    /// Says when the disk runs out of room, and when it has room again.
    pub fn poll(&mut self, cx: &mut Cx) {
        if !self.has_state() && self.joined_at.is_none_or(|at| cx.now >= at + cx.config().probe_after()) {
            if self.joined_at.replace(cx.now).is_some() {
                cx.doubt_copy(cx.placement(self.role.task).primary);
            }
            self.reply(cx, FromStandby::Joins);
        }
        let has_unconfirmed = self.feed.confirmed < self.feed.pieces.received;
        if has_unconfirmed && !self.is_behind(cx) || self.feed.lacks_room != cx.driver.lacks_room() {
            let reply = self.confirm_pieces(cx);
            self.reply(cx, reply);
        }
    }

    /// Whether the driver knows of this role.
    fn has_state(&self) -> bool {
        self.applied.is_some()
    }

    fn is_behind(&self, cx: &mut Cx) -> bool {
        self.has_state() && cx.driver.is_behind(self.role)
    }

    /// One that is behind still answers, so that it is not taken for dead, but says nothing new.
    fn confirm_pieces(&mut self, cx: &mut Cx) -> FromStandby {
        let receipt = match self.is_behind(cx) {
            true => Receipt { received: self.feed.confirmed, resend: false },
            false => self.feed.pieces.receipt(),
        };
        (self.feed.confirmed, self.feed.lacks_room) = (receipt.received, cx.driver.lacks_room());
        FromStandby::Pieces { receipt, lacks_room: self.feed.lacks_room }
    }

    /// What a new primary starts from, if this standby is at the cut that the assignment names.
    pub fn into_inheritance(self, named: Tick) -> Option<(Cut, Fragments)> {
        Some((self.applied.filter(|cut| cut.tick == named)?, self.log))
    }

    pub fn applied(&self) -> Option<&Cut> {
        self.applied.as_ref()
    }

    pub fn backlog(&self) -> Backlog {
        let held_bytes: usize = self.feed.held.iter().map(|(size_bytes, _)| size_bytes).sum();
        let cut_bytes = held_bytes + self.feed.change_bytes;
        Backlog { steps: self.log.len(), log_bytes: self.log.memory_bytes(), cut_bytes, ..Backlog::default() }
    }

    /// Whether it holds the log of this incarnation of its task up to `end`.
    pub fn holds_log(&self, primary: Role, end: u64) -> bool {
        self.feed.from == primary.since && self.feed.steps.received >= end
    }

    /// Rule 2: turns away steps that have come ahead of another task's, on which they depend.
    pub fn refuse_steps(&mut self, cx: &mut Cx) {
        cx.driver.mark(self.role.task, TraceEvent::StepsOutOfOrder);
        self.feed.steps.refuse();
        let receipt = self.feed.steps.receipt();
        self.reply(cx, FromStandby::Steps(receipt));
    }

    /// An error stops the job: the packets were sound, so the primary itself is not.
    pub fn handle(&mut self, cx: &mut Cx, message: ToStandby) -> Result<(), String> {
        let reply = match message {
            ToStandby::Steps { floor, steps, .. } => {
                let flow = &mut self.feed.steps;
                flow.received = flow.received.max(floor);
                if flow.accept(steps.first, steps.steps.len()).is_some() {
                    self.log.add(steps);
                }
                FromStandby::Steps(flow.receipt())
            }
            ToStandby::Pieces { floor, first, pieces } => {
                let flow = &mut self.feed.pieces;
                flow.received = flow.received.max(floor);
                if let Some(repeats) = flow.accept(first, pieces.len()) {
                    pieces.into_iter().skip(repeats).try_for_each(|piece| self.take_piece(cx, piece))?;
                    // One that is joining holds up no cut, so this one may be complete already.
                    self.follow(cx);
                }
                self.confirm_pieces(cx)
            }
            ToStandby::Ask(held) => {
                let (steps, is_all) = self.log.beyond(&held, cx.config().limits.commit_bytes);
                FromStandby::Answer { steps, is_all }
            }
        };
        self.reply(cx, reply);
        Ok(())
    }

    fn reply(&self, cx: &mut Cx, reply: FromStandby) {
        let task = self.role.task;
        cx.send(cx.placement(task).primary, task, task, Body::FromStandby(reply));
    }

    fn take_piece(&mut self, cx: &mut Cx, piece: Piece) -> Result<(), String> {
        match piece {
            Piece::Changes(chunk) => {
                self.feed.change_bytes += chunk.len();
                cx.driver.hold(self.role, chunk);
            }
            Piece::Tail { index, frames } => self.feed.tails.push((index, frames)),
            Piece::Cut { bytes, last } => {
                self.feed.slices.extend_from_slice(&bytes);
                if last {
                    let (bytes, frames) = (take(&mut self.feed.slices), take(&mut self.feed.tails));
                    Revision::assemble(&bytes, frames).and_then(|cut| self.hold(cx, cut)).map_err(|error| {
                        let task = self.role.task;
                        format!("task {task} sent its standby a bad cut ({error}); run one build of the job everywhere")
                    })?;
                }
            }
        }
        Ok(())
    }

    fn hold(&mut self, cx: &mut Cx, cut: Revision) -> Result<(), String> {
        if let Some(applied) = &self.applied {
            applied.check(self.feed.held.iter().map(|(_, held)| held), &cut)?;
            self.feed.held.push_back((take(&mut self.feed.change_bytes), cut));
            return Ok(());
        }
        let mut first = Cut::blank(&cx.shared.topology, self.role.task);
        first.check(std::iter::empty(), &cut)?;
        if !cut.replaces(&first) {
            return Err(format!("cut {} is the first, and leaves out channels", cut.tick));
        }
        // A new standby's flow starts at a cut for which its primary keeps a snapshot. That cut need never complete:
        // any later one includes it, and a standby that is not yet promotable goes when its primary does.
        self.thin_at = self.thin_seat(cx);
        let (primary, checkpoint) = (cx.placement(self.role.task).primary, cx.progress().checkpoint);
        cx.driver.copy_snapshot(self.role, primary, cut.tick, checkpoint, self.thin_at.is_some());
        first.revise(cut);
        self.applied = Some(first);
        Ok(())
    }
}

//! A task's primary: it takes steps, logs them, and sends their output on when the rules allow.
//!
//! It begins from a cut and a log, which come from its standby self or from a checkpoint and the ledger. It replays
//! that log, checks that nobody has seen more than the log explains, and only then makes decisions of its own.

mod arrivals;
mod calls;
mod carry;
mod cuts;
mod debts;
mod inputs;
mod ledger_reader;
mod origins;
mod outputs;
mod report;
mod seal;
mod sent_log;
mod sink;
mod standbys;
mod stepping;
mod tails;
mod takeover;
mod trade;
mod watermarks;

pub(crate) use debts::Ends;
pub(crate) use ledger_reader::Survey;
pub use ledger_reader::first_offset_in;

use crate::cut::Cut;
use crate::driver::Event;
use crate::log::{Fragments, Log, Steps};
use crate::message::{Ack, Body, Frames, FromStandby};
use crate::replica::{Backlog, Cx};
use crate::{Epoch, Halt, Role, Safeguard, Settling, TaskId, Tick, Time, TraceEvent, WorkerId};
use bytes::Bytes;
use cuts::Cuts;
use debts::{Debt, Debts};
use inputs::Inputs;
use ledger_reader::Rereading;
use origins::Origins;
use outputs::Outputs;
use seal::Seal;
use sink::Sink;
use standbys::Standbys;
use std::ops::Range;
use takeover::Gathering;
use trade::Standstill;
use watermarks::Promises;

pub(crate) struct Primary {
    pub role: Role,
    phase: Phase,
    log: Log,
    seal: Seal,
    /// After a rollback, while the ledger has more of the inherited log.
    rereading: Option<Rereading>,
    /// How many steps have been run, and who chose the last of them.
    offset: u64,
    by: Epoch,
    /// How many of those steps are known to be final.
    final_offset: u64,
    /// How much of the log has been given to the ledger, and how much it has confirmed.
    to_ledger: u64,
    in_ledger: u64,
    /// No later step has a lower tick.
    clock: Tick,
    inputs: Inputs,
    debts: Debts,
    outputs: Outputs,
    sink: Option<Sink>,
    origins: Origins,
    standbys: Standbys,
    cuts: Cuts,
    standstill: Standstill,
    /// If a later task goes by event time.
    promises: Option<Promises>,
    /// The tick of its last step that made a call which may write, and the tick through which calls have been released since.
    last_call: Tick,
    released: Tick,
    /// What the leader had said by its last poll, unless anything has happened to it since.
    polled_at: Option<(Tick, Tick, Settling)>,
}

enum Phase {
    /// Asking others what they hold of the log.
    Gathering(Gathering),
    Replaying {
        /// How many frames each consumer said that it needs.
        needs: Vec<u64>,
        /// The offsets of the steps to be replayed.
        steps: Range<u64>,
        stepped_at: Time,
        /// The step whose frames the driver is to be shown next, and how many of them it has seen.
        previewed: (u64, usize),
    },
    Live,
    /// Rule 8's check failed, or a consumer that was restored again cannot catch up. Only a rollback can help.
    LostDecisions,
    /// After a rollback, this consumer's log needs frames or a watermark that this task's did not make.
    LostLedger(TaskId),
}

impl Primary {
    /// Rule 7: starts from a standby's cut and log, and sets about gathering the rest.
    pub fn take_over(cx: &mut Cx, role: Role, cut: Cut, log: Fragments) -> Primary {
        let mut primary = Primary::new(cx, role, cut);
        primary.phase = Phase::Gathering(Gathering::new(log, primary.outputs.len()));
        primary
    }

    /// Starts from another job's stopping point, with no log and every count at zero. The ledger may still have that
    /// job's steps under this task's number, and the seal hides them as it would a zombie's (rule 10).
    pub fn inherit(cx: &mut Cx, role: Role, meta: Bytes) -> Primary {
        Primary::without_log(cx, role, Cut { meta, ..Cut::default() })
    }

    fn without_log(cx: &mut Cx, role: Role, cut: Cut) -> Primary {
        let mut primary = Primary::new(cx, role, cut);
        primary.settle(cx, Fragments::default(), Vec::new());
        primary.follow_assignment(cx);
        primary
    }

    fn new(cx: &mut Cx, role: Role, cut: Cut) -> Primary {
        let Cut { offset, by, taken, tails, promised, meta, .. } = cut;
        cx.driver.start(role, meta);
        // The empty cut in which a job starts lists no inputs and no channels.
        let mut tails = tails.into_iter().chain(std::iter::repeat_with(Default::default));
        let outputs = Outputs::new(cx, role, &mut tails);
        let is_sink = cx.shared.topology.is_sink(role.task);
        Primary {
            role,
            phase: Phase::LostDecisions,
            log: Log::starting_at(offset),
            seal: Seal::new(cx.config()),
            rereading: None,
            offset,
            by,
            final_offset: offset,
            to_ledger: offset,
            in_ledger: offset,
            clock: Tick::start_of(role.since),
            inputs: Inputs::new(cx, role.task, &taken),
            debts: Debts::default(),
            outputs,
            sink: tails.next().filter(|_| is_sink).map(|tail| Sink::open(cx, role, tail)),
            origins: Origins::new(cx),
            standbys: Standbys::new(role.task),
            cuts: Cuts::default(),
            standstill: Standstill::default(),
            promises: cx.driver.has_watermarks(role.task).then(|| Promises::new(promised)),
            last_call: Tick::ZERO,
            released: Tick::ZERO,
            polled_at: None,
        }
    }

    pub fn follow_assignment(&mut self, cx: &mut Cx) {
        self.polled_at = None;
        self.inputs.follow_assignment(cx);
        let replaced = self.outputs.follow_assignment(cx);
        self.standbys.follow_assignment(cx, self.log.first());
        self.release_snapshots(cx);
        self.ask_anew(cx, &replaced);
    }

    pub fn handle(&mut self, cx: &mut Cx, sender: WorkerId, from: TaskId, body: Body) {
        self.polled_at = None;
        match body {
            Body::Frames(frames) => self.on_frames(cx, from, frames),
            Body::Ack(ack) => self.on_ack(cx, from, ack),
            Body::Ask => self.on_ask(cx, from),
            Body::Answer { carried, needs } => self.on_consumer_answer(cx, from, carried, needs),
            Body::NoMoreThan(frames) => self.inputs.on_no_more_than(from, frames),
            Body::FromStandby(FromStandby::Joins) => self.standbys.on_joins(sender),
            Body::FromStandby(FromStandby::Answer { steps, is_all }) => {
                self.on_fellow_answer(cx, sender, steps, is_all)
            }
            Body::FromStandby(FromStandby::Steps(receipt)) => self.standbys.on_steps_receipt(sender, receipt),
            Body::FromStandby(FromStandby::Pieces { receipt, lacks_room }) => {
                self.standbys.on_pieces_receipt(sender, receipt, lacks_room);
            }
            Body::AtCut(tick, word) => self.on_at_cut(cx, from, tick, word),
            Body::ToStandby(_) => {}
        }
    }

    fn on_frames(&mut self, cx: &mut Cx, producer: TaskId, frames: Frames) {
        if let Some(log_end) = frames.unsafe_end {
            let producer = Role { task: producer, since: cx.placement(producer).incarnation };
            self.debts.add(Debt { producer, log_end, tick: frames.tick, first_step: self.offset });
        }
        self.inputs.on_frames(cx, producer, frames);
    }

    /// Rule 12: a rollback asks nobody what they need, so a consumer's wait is the only sign of a log that is too short.
    /// Under local finality that need be no loss, and the consumer's log [ends there](Primary::drop_orphans) instead.
    fn on_ack(&mut self, cx: &mut Cx, consumer: TaskId, ack: Ack) {
        let too_few = self.outputs.made_for(consumer).filter(|made| *made < ack.credited);
        if let Some(made) = too_few.filter(|_| self.is_live() && !cx.shared.record.has_cut()) {
            match cx.config().keeps_local(Safeguard::DropOrphans) {
                true => cx.tell(self.role.task, consumer, Body::NoMoreThan(made)),
                false => self.phase = Phase::LostLedger(consumer),
            }
        }
        self.outputs.on_ack(cx, consumer, ack);
        if self.outputs.is_stranded(consumer) && !matches!(self.phase, Phase::LostDecisions | Phase::LostLedger(_)) {
            cx.driver.mark(self.role.task, TraceEvent::RestoreAbandoned);
            self.phase = Phase::LostDecisions;
        }
    }

    pub fn on_event(&mut self, cx: &mut Cx, event: Event) {
        self.polled_at = None;
        match event {
            Event::Unarchived { channel, first, frames, .. } => self.outputs.on_unarchived(cx, channel, first, frames),
            Event::ReadAfterSeal(..) => self.establish_seal(cx),
            event => {
                if let Some(sink) = &mut self.sink {
                    sink.on_event(cx, event);
                }
            }
        }
    }

    /// Takes a step or a few if it `has_turn`, and sends what is ready. Returns whether there is more to do at once, or else why the
    /// job must stop.
    pub fn poll(&mut self, cx: &mut Cx, has_turn: bool) -> Result<bool, Halt> {
        let ticks = Some((cx.shared.heard, cx.shared.frontier, cx.shared.settling));
        if std::mem::replace(&mut self.polled_at, ticks) == ticks
            && !cx.driver.is_step_time()
            && self.awaits_only_news()
        {
            return Ok(false);
        }
        self.finish_gathering(cx);
        self.advance_seal(cx);
        let busy = match self.phase {
            Phase::Replaying { .. } => has_turn && cx.driver.is_ready(self.role) && self.replay(cx)?,
            Phase::Live => self.work(cx, has_turn)?,
            Phase::Gathering(_) => false,
            Phase::LostDecisions => return Ok(false),
            Phase::LostLedger(consumer) => {
                return Err(Halt::ledger_loss(format!(
                    "task {consumer} consumed more than task {}'s \
                     log explains",
                    self.role.task
                )));
            }
        };
        self.pass_on(cx)?;
        Ok(busy)
    }

    /// Whether it needs no poll between its steps until it is told something. Debts are settled by another task's news,
    /// and a seal moves on by one stage in each poll.
    fn awaits_only_news(&self) -> bool {
        self.is_live()
            && self.seal.allows_steps()
            && self.debts.free_end() == u64::MAX
            && self.sink.as_ref().is_none_or(|sink| !sink.is_preparing)
    }

    fn pass_on(&mut self, cx: &mut Cx) -> Result<(), Halt> {
        // A successor must acknowledge as much as its predecessor did, or its producers' replays would pass their limits.
        let is_new = cx.shared.frontier.epoch < self.role.since;
        self.count_final(if is_new { cx.shared.highest_frontier() } else { cx.shared.frontier });
        if let Some(promises) = &mut self.promises {
            match cx.config().keeps(Safeguard::WatermarkWait) {
                true => promises.settle(self.final_offset, || self.outputs.consumed_log_end()),
                false => promises.settle(self.offset, || self.offset),
            }
        }
        self.release_calls(cx);
        self.debts.settle(cx);
        self.standbys.send_steps(cx, &self.log, self.shared_end(), &self.debts);
        let rule = carry::Rule::new(cx, self.role.task, &self.log, &self.standbys, self.gate(cx.config()));
        let replicated = rule.on_standbys().min(self.debts.replicable_end()).min(self.log.end());
        let ends = Ends { role: self.role, replicated, safe: rule.stable().min(self.log.end()) };
        cx.post.ends.insert(self.role.task, ends);
        self.outputs.send(cx, &rule);
        self.inputs.send_acks(cx, self.seal.stage());
        if cx.driver.is_step_time() {
            self.feed_early_changes(cx);
            self.review_joining(cx);
        }
        self.review_held_cut(cx);
        self.standbys.send_pieces(cx);
        self.outputs.shed(cx, self.cuts.none_recorded() && !cx.shared.record.has_cut());
        let safe_end = self.committable_end(cx.config());
        self.sink.as_mut().map_or(Ok(()), |sink| sink.commit(cx, safe_end))
    }

    /// Rule 5: a consumer acknowledges only what final steps consumed, so it never takes that back.
    fn count_final(&mut self, frontier: Tick) {
        for step in self.log.range(self.final_offset, self.offset).take_while(|step| step.tick <= frontier) {
            self.inputs.count_final(step.consumed());
            self.final_offset += 1;
        }
    }

    /// Sends what has been put off, and asks after what is overdue.
    pub fn sweep(&mut self, cx: &mut Cx) {
        self.polled_at = None;
        self.inputs.sweep(cx);
        self.outputs.sweep(cx);
        self.standbys.sweep(cx);
        self.ask_again_if_overdue(cx);
        self.ask_after_seals(cx);
    }

    fn uncommitted_bytes(&self) -> usize {
        self.sink.as_ref().map_or(0, |sink| sink.log().bytes_from(0))
    }

    pub fn backlog(&self) -> Backlog {
        Backlog {
            input_bytes: self.inputs.arrivals.size_bytes(),
            first_arrival: self.inputs.arrivals.first_arrival(),
            unsent_bytes: self.outputs.sizes.unsent,
            output_bytes: self.outputs.sizes.unconsumed + self.outputs.sizes.kept + self.uncommitted_bytes(),
            steps: (self.log.end() - self.log.first()) as usize + self.inputs.carried_steps(),
            log_bytes: self.log_bytes(),
            cut_bytes: self.standbys.unheld_bytes,
        }
    }

    /// Whether the ledger has yet to be given a step below `tick`.
    pub fn owes_ledger_below(&self, tick: Tick) -> bool {
        self.to_ledger < self.shared_end() && self.log.get(self.to_ledger).is_none_or(|step| step.tick < tick)
    }

    /// The next of the steps that the ledger has not been given, about `limit_bytes` of them.
    pub fn take_for_ledger(&mut self, limit_bytes: usize) -> Option<Steps> {
        let end = self.shared_end();
        let run = (self.to_ledger < end).then(|| self.log.copy_bytes(self.to_ledger, end, limit_bytes))?;
        self.to_ledger = run.end();
        Some(run)
    }

    pub fn on_in_ledger(&mut self, end: u64) {
        (self.in_ledger, self.polled_at) = (self.in_ledger.max(end), None);
    }
}

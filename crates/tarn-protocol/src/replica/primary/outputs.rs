//! The sending ends of a task's channels.
//!
//! A frame is *unsent*, then *unconsumed*, and then *kept* until a complete cut shows that no replay can need it.
//! Kept frames move to the driver's archive when there are too many, so only a replay ever reads the disk.

use super::carry::{Rule, Verdict};
use super::sent_log::{FRAME_OVERHEAD_BYTES, Sent, SentLog};
use crate::cut::Promised;
use crate::cut::Tail;
use crate::flow::{Outflow, take_bytes};
use crate::message::{Ack, Body, Frames, SealStage};
use crate::replica::Cx;
use crate::topology::place_of;
use crate::{Epoch, Reliance, Role, Stamp, TaskId, Tick, TraceEvent};
use bytes::Bytes;
use fixedbitset::FixedBitSet;
use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

/// So a channel whose frames really were lost waits for two silences at most.
const PROBES_SPARED_MAX: u8 = 3;
/// A consumer that has taken no frame for so many sweeps may have stalled.
const STALLED_SWEEPS: u8 = 2;

#[derive(Default)]
pub(super) struct Outputs {
    role: Role,
    outputs: Vec<OutputChannel>,
    /// The channels that may have something to send, so that a round never visits them all.
    active: Vec<usize>,
    /// Those whose frames wait for the standbys. They are left alone while the rule is at this version.
    held: Vec<usize>,
    held_at: (Epoch, u64, u64),
    /// Those that may be waiting for the consumer's word, and those whose tail may have changed since the last cut.
    /// In a wide job they are few, and nothing that is done periodically looks at the rest.
    unsettled: FixedBitSet,
    uncut: FixedBitSet,
    /// Those whose consumer has been restored again, and has yet to take all that its predecessor had consumed.
    restored_again: BTreeSet<usize>,
    /// For each channel, the offset of the step that made its first unconsumed frame. Together they are quick to search.
    unconsumed_from: Vec<u64>,
    has_archive: bool,
    /// Whether it has dropped frames that a consumer which was restored again would need.
    has_dropped_frames: bool,
    pub sizes: Sizes,
}

/// Bytes held, over one channel or all.
#[derive(Clone, Copy, Default)]
pub(super) struct Sizes {
    pub unsent: usize,
    /// Those of the unsent that wait for credit from a consumer which is at work, and is only slower than this task.
    pub surplus: usize,
    /// Includes the unsent.
    pub unconsumed: usize,
    pub kept: usize,
}

struct OutputChannel {
    consumer: TaskId,
    credit_bytes: usize,
    log: SentLog,
    /// What final steps have consumed. It holds across the consumer's incarnations.
    consumed: u64,
    /// Frames below this are gone. Those from here up to the log's first are in the archive.
    floor: u64,
    /// As they were last counted.
    sizes: Sizes,
    is_active: bool,
    is_held: bool,
    peer: Peer,
}

/// What is known of one incarnation of the consumer.
#[derive(Default)]
struct Peer {
    incarnation: Epoch,
    /// Whether it has said where it is. Until then nothing is sent.
    located: bool,
    flow: Outflow,
    /// How much of this task's log it has been sent.
    carried_end: u64,
    /// The frames that count against its credit, with their sizes, and the sum of those.
    owed: VecDeque<(u64, usize)>,
    owed_bytes: usize,
    credited: u64,
    /// How many sweeps have found it owing credit since `credited` last rose.
    idle_sweeps: u8,
    relied: Reliance,
    /// It has no step below this left to replay.
    replayed_below: Tick,
    seal: SealStage,
    unarchiving: bool,
    /// How many probes have been left out since the last. Its word changes nothing, since a waiting replay repeats it.
    probes_spared: u8,
}

impl Outputs {
    pub fn new(cx: &Cx, role: Role, tails: impl Iterator<Item = Tail>) -> Outputs {
        let topology = &cx.shared.topology;
        let output = |(consumer, tail): (TaskId, Tail)| OutputChannel {
            consumer,
            credit_bytes: cx.config().limits.credit_bytes(topology, role.task, consumer),
            consumed: tail.first,
            floor: tail.first,
            log: SentLog::from_tail(tail),
            sizes: Sizes::default(),
            is_active: false,
            is_held: false,
            peer: Peer::default(),
        };
        let mut outputs: Vec<_> = topology.consumers(role.task).into_iter().zip(tails).map(output).collect();
        let mut sizes = Sizes::default();
        outputs.iter_mut().for_each(|output| output.recount(&mut sizes));
        let mut all = FixedBitSet::with_capacity(outputs.len());
        all.insert_range(..);
        let unconsumed_from = outputs.iter().map(OutputChannel::unconsumed_from).collect();
        Outputs { role, outputs, unconsumed_from, unsettled: all.clone(), uncut: all, sizes, ..Outputs::default() }
    }

    pub fn len(&self) -> usize {
        self.outputs.len()
    }

    pub fn consumer(&self, channel: usize) -> TaskId {
        self.outputs[channel].consumer
    }

    pub fn channel_to(&self, consumer: TaskId) -> Option<usize> {
        place_of(&self.outputs, consumer, |output| output.consumer)
    }

    /// A channel's sent log, with the first frame that is not known to be consumed.
    pub fn log(&self, channel: usize) -> (&SentLog, u64) {
        (&self.outputs[channel].log, self.outputs[channel].consumed)
    }

    pub fn logs(&self) -> impl Iterator<Item = (&SentLog, u64)> {
        (0..self.len()).map(|channel| self.log(channel))
    }

    /// The channels whose tails may have changed since this was last called, or else `all`.
    pub fn take_uncut(&mut self, all: bool) -> Vec<usize> {
        let channels = if all { (0..self.len()).collect() } else { self.uncut.ones().collect() };
        self.uncut.clear();
        channels
    }

    /// Leaves it to the next cut to free what an abandoned one would have.
    pub fn cut_again(&mut self, firsts: &[(usize, u64)]) {
        firsts.iter().for_each(|(channel, _)| self.uncut.insert(*channel));
    }

    /// Whether, after a [`send`](Outputs::send), frames are left waiting for rule 2.
    pub fn are_held(&self) -> bool {
        !self.held.is_empty()
    }

    /// Whether the archive has frames that no cut has let go yet.
    pub fn has_archive(&self) -> bool {
        self.has_archive
    }

    /// Whether every consumer has spoken.
    pub fn are_located(&self) -> bool {
        self.outputs.iter().all(|output| output.peer.located)
    }

    /// Rule 10: whether every consumer has said that its seal has reached `stage`.
    pub fn have_seals_at(&self, stage: SealStage) -> bool {
        self.outputs.iter().all(|output| output.peer.seal >= stage)
    }

    pub fn probe_seals_below(&self, cx: &mut Cx, stage: SealStage) {
        for output in self.outputs.iter().filter(|output| output.peer.seal < stage) {
            output.probe(cx, self.role.task);
            cx.doubt(output.consumer);
        }
    }

    /// Whether it has made every frame that a consumer says it has.
    pub fn has_made_all_received(&self) -> bool {
        self.outputs.iter().all(|output| output.peer.flow.acked <= output.log.end())
    }

    /// Rule 9: a cut leaves out the frames that count as consumed, so the restore may not end before they are again.
    pub fn await_restored_consumers(&self) -> bool {
        !self.restored_again.is_empty()
    }

    /// Whether a consumer that was restored again never will take those frames: they have been dropped, or its replay has
    /// ended without them because the ledger has lost steps.
    pub fn is_stranded(&self, consumer: TaskId) -> bool {
        let channel = self.channel_to(consumer).filter(|channel| self.restored_again.contains(channel));
        channel
            .map(|channel| &self.outputs[channel])
            .is_some_and(|output| output.peer.flow.acked < output.floor || output.peer.replayed_below == Tick::MAX)
    }

    /// Whether any frames are held for a consumer that may still have to replay a step below `tick`.
    pub fn await_replay_below(&self, tick: Tick) -> bool {
        let mut outputs = self.unsettled.ones().map(|channel| &self.outputs[channel]);
        outputs.any(|output| output.sizes.unconsumed > 0 && output.peer.replayed_below < tick)
    }

    /// A consumer whose log relies on a watermark that was never promised.
    pub fn relying_beyond(&self, promised: Promised) -> Option<TaskId> {
        self.outputs.iter().find(|output| !promised.covers(output.peer.relied)).map(|output| output.consumer)
    }

    /// How much of the log has no frame that is not known to be consumed.
    pub fn consumed_log_end(&self) -> u64 {
        self.unconsumed_from.iter().copied().min().unwrap_or(u64::MAX)
    }

    /// The earliest origin among the frames that are next to be sent.
    pub fn oldest_unsent(&self) -> Stamp {
        let outputs = self.unsettled.ones().take_while(|_| self.sizes.unsent > 0).map(|channel| &self.outputs[channel]);
        let next = outputs.filter_map(|output| output.log.from(output.consumed.max(output.peer.flow.sent)).next());
        next.map(|sent| sent.origin).min().unwrap_or_default()
    }

    /// How many frames have been made for `consumer`.
    pub fn made_for(&self, consumer: TaskId) -> Option<u64> {
        Some(self.outputs[self.channel_to(consumer)?].log.end())
    }

    /// Starts afresh with each consumer that is new to this task, and returns their channels.
    pub fn follow_assignment(&mut self, cx: &mut Cx) -> Vec<usize> {
        let is_new = |output: &OutputChannel| cx.placement(output.consumer).incarnation != output.peer.incarnation;
        let replaced: Vec<usize> = (0..self.len()).filter(|channel| is_new(&self.outputs[*channel])).collect();
        for &channel in &replaced {
            let incarnation = cx.placement(self.consumer(channel)).incarnation;
            let (is_restoring, has_spoken) = (cx.shared.record.is_restoring(), self.outputs[channel].peer.located);
            self.restored_again.extend((is_restoring && has_spoken).then_some(channel));
            self.change(channel, |output| output.peer = Peer { incarnation, ..Peer::default() });
            // In a rollback it may have spoken while this task was still restoring.
            if self.role.since == incarnation || is_restoring {
                self.outputs[channel].probe(cx, self.role.task);
            }
        }
        for output in self.outputs.iter().filter(|output| output.peer.flow.acked < output.peer.flow.sent) {
            if cx.post.links.is_rerouted(cx.placement(output.consumer).primary) {
                cx.driver.mark(self.role.task, TraceEvent::Rerouted);
                output.probe(cx, self.role.task);
            }
        }
        replaced
    }

    pub fn push(&mut self, channel: usize, payload: Bytes, tick: Tick, log_end: u64, origins: [Stamp; 2]) {
        self.uncut.insert(channel);
        self.change(channel, |output| {
            // The consumer may have said that it has this frame before the replay had made it, and so knew its size.
            let number = output.log.end();
            if number < output.peer.flow.sent {
                output.peer.owe(number, &payload);
            }
            output.log.push(payload, tick, log_end, origins);
        });
    }

    pub fn on_ack(&mut self, cx: &mut Cx, consumer: TaskId, ack: Ack) {
        let Some(channel) = self.channel_to(consumer) else { return };
        let peer = &self.outputs[channel].peer;
        if ack.receipt.resend && peer.flow.sent > ack.receipt.received {
            cx.driver.mark(self.role.task, TraceEvent::Resent);
        }
        if ack.consumed > self.outputs[channel].consumed {
            self.uncut.insert(channel);
        }
        self.change(channel, |output| {
            output.consumed = output.consumed.max(ack.consumed);
            let is_first = !output.peer.located;
            output.peer.on_ack(ack);
            if is_first {
                output.owe_for_predecessor();
            }
        });
        // Credit is also lent for frames that a logged step is still waiting for.
        let OutputChannel { peer, consumed, .. } = &self.outputs[channel];
        if peer.credited.min(peer.flow.acked) >= *consumed {
            self.restored_again.remove(&channel);
        }
    }

    pub fn on_unarchived(&mut self, cx: &mut Cx, channel: usize, first: u64, payloads: Vec<Bytes>) {
        let task = self.role.task;
        self.change(channel, |output| {
            output.peer.unarchiving = false;
            if output.peer.located && output.peer.flow.sent == first && !payloads.is_empty() {
                // Final steps consumed these, so their ticks and decisions no longer matter.
                output.transmit(cx, task, Frames { first, payloads: payloads.into(), ..Frames::default() });
            }
        });
    }

    /// Sends whatever credit and rule 2 allow.
    pub fn send(&mut self, cx: &mut Cx, rule: &Rule) {
        if std::mem::replace(&mut self.held_at, rule.version(cx)) != self.held_at {
            self.held.iter().for_each(|channel| self.outputs[*channel].release());
            self.active.append(&mut self.held);
        }
        for channel in self.active.drain(..) {
            let output = &mut self.outputs[channel];
            output.is_active = false;
            // An early frame keeps all its consumer's output from carrying decisions, which a few records are not worth.
            let is_main = output.sizes.unconsumed > self.sizes.unconsumed / 2;
            let is_early = is_main && rule.shares_fate_with(cx, output.consumer);
            if output.send(cx, self.role, channel, rule, is_early) && !std::mem::replace(&mut output.is_held, true) {
                self.held.push(channel);
            }
            output.recount(&mut self.sizes);
        }
    }

    /// Rule 6: drops the frames before a complete cut's tails, given the first of each that it has moved.
    pub fn trim(&mut self, cx: &mut Cx, firsts: &[(usize, u64)]) {
        for &(channel, first) in firsts {
            self.change(channel, |output| {
                output.floor = output.floor.max(first);
                output.log.drop_before(first);
            });
        }
        if self.has_archive {
            cx.driver.trim_archive(self.role, &self.outputs.iter().map(|output| output.floor).collect::<Vec<_>>());
            self.has_archive = self.outputs.iter().any(|output| output.floor < output.log.first());
        }
    }

    /// Frees memory when too many frames are kept. They are `needless` if no takeover could start from before them.
    /// During a restore it archives them all the same while there is room, in case their consumer must be restored again.
    pub fn shed(&mut self, cx: &mut Cx, needless: bool) {
        let lacks_room = needless && cx.driver.archive_needs_cut();
        if self.sizes.kept <= cx.config().limits.kept_bytes && !(lacks_room && self.has_archive) {
            return;
        }
        if needless && (lacks_room || self.has_dropped_frames || !cx.shared.record.is_restoring()) {
            self.has_dropped_frames = true;
            let consumed: Vec<_> = self.logs().map(|(log, consumed)| consumed.min(log.end())).enumerate().collect();
            return self.trim(cx, &consumed);
        }
        let role = self.role;
        self.has_archive = true;
        for channel in 0..self.len() {
            self.change(channel, |output| {
                let first = output.log.first();
                let frames: Vec<Bytes> = output.log.take_before(output.consumed).collect();
                if !frames.is_empty() {
                    cx.driver.archive(role, channel, first, frames);
                }
            });
        }
    }

    pub fn sweep(&mut self, cx: &mut Cx) {
        // The word that ends this wait may have been lost, on a channel that otherwise counts as settled.
        let awaited = self.restored_again.iter().map(|channel| &self.outputs[*channel]);
        awaited.filter(|output| !output.is_unsettled()).for_each(|output| output.probe(cx, self.role.task));
        for channel in self.unsettled.clone().ones() {
            let output = &mut self.outputs[channel];
            self.unsettled.set(channel, output.is_unsettled());
            if output.peer.owed_bytes > 0 && output.peer.idle_sweeps < STALLED_SWEEPS {
                output.peer.idle_sweeps += 1;
                output.recount(&mut self.sizes);
            }
            let patience = output.patience(cx);
            if output.peer.flow.probe_is_due(cx.now, output.is_unsettled(), patience) {
                output.probe_within_limit(cx, self.role.task);
                cx.doubt(output.consumer);
            }
        }
    }

    /// Changes one channel, keeping the totals and the lists true.
    fn change(&mut self, channel: usize, change: impl FnOnce(&mut OutputChannel)) {
        let output = &mut self.outputs[channel];
        change(output);
        output.recount(&mut self.sizes);
        self.unconsumed_from[channel] = output.unconsumed_from();
        if output.is_unsettled() {
            self.unsettled.insert(channel);
        }
        if !output.is_active && output.peer.flow.sent < output.log.end() {
            output.is_active = true;
            self.active.push(channel);
        }
    }
}

impl OutputChannel {
    /// Frames that an earlier incarnation sent, and that the consumer has not taken, still count against the credit.
    fn owe_for_predecessor(&mut self) {
        let first = self.peer.credited.max(self.log.first());
        for (number, sent) in (first..self.peer.flow.sent).zip(self.log.from(first)) {
            self.peer.owe(number, &sent.payload);
        }
    }

    fn unconsumed_from(&self) -> u64 {
        self.log.from(self.consumed).next().map_or(u64::MAX, |sent| sent.log_end.saturating_sub(1))
    }

    fn is_undelivered(&self) -> bool {
        !self.peer.located || self.peer.flow.acked < self.log.end()
    }

    fn is_unsettled(&self) -> bool {
        self.is_undelivered() || self.consumed < self.log.end()
    }

    /// How long it waits for the consumer's word before it probes.
    fn patience(&self, cx: &Cx) -> Duration {
        let config = cx.config();
        if self.is_undelivered() {
            if cx.assignment().grid.relays { config.probe_after() } else { config.probe_neighbour_after() }
        } else if self.log.last_tick() > cx.shared.frontier {
            // While the frontier stands still nothing is consumed anywhere, which is no reason for a storm of probes.
            config.silence * 4
        } else if self.peer.probes_spared == 0 {
            // The word that all is consumed may have been lost with a connection, and the watermark waits for it.
            config.silence * 2
        } else {
            config.probe_after()
        }
    }

    /// Brings its share of the task's `totals` up to date.
    fn recount(&mut self, totals: &mut Sizes) {
        let unconsumed = self.log.bytes_from(self.consumed);
        let unsent = self.log.bytes_from(self.consumed.max(self.peer.flow.sent));
        let is_outrun = self.peer.owed_bytes >= self.credit_bytes && self.peer.idle_sweeps < STALLED_SWEEPS;
        let surplus = if is_outrun { unsent } else { 0 };
        let new = Sizes { unsent, surplus, unconsumed, kept: self.log.bytes_from(0) - unconsumed };
        let old = std::mem::replace(&mut self.sizes, new);
        totals.unsent = totals.unsent - old.unsent + new.unsent;
        totals.surplus = totals.surplus - old.surplus + new.surplus;
        totals.unconsumed = totals.unconsumed - old.unconsumed + new.unconsumed;
        totals.kept = totals.kept - old.kept + new.kept;
    }

    /// Also touches the frame that was held. Done for many channels in a row, that lets their cache misses overlap.
    fn release(&mut self) {
        self.is_held = false;
        std::hint::black_box(self.log.from(self.peer.flow.sent).next().and_then(|sent| sent.payload.first().copied()));
    }

    /// Returns whether frames are left waiting for the standbys. Any other wait ends with a message on this channel.
    fn send(&mut self, cx: &mut Cx, role: Role, channel: usize, rule: &Rule, is_early: bool) -> bool {
        while self.peer.located && self.peer.owed_bytes < self.credit_bytes && self.peer.flow.sent < self.log.end() {
            let (first, room_bytes) = (self.peer.flow.sent, self.credit_bytes - self.peer.owed_bytes);
            if first < self.log.first() {
                // Below the floor, what is known of the consumer is out of date, and a probe will mend that.
                if first >= self.floor && !std::mem::replace(&mut self.peer.unarchiving, true) {
                    cx.driver.mark(role.task, TraceEvent::ReadArchive);
                    cx.driver.unarchive(role, channel, first, room_bytes);
                }
                return false;
            }
            let limit_bytes = room_bytes.min(cx.config().limits.message_bytes);
            let within = |reach| self.next_frames(cx, rule, reach, limit_bytes);
            let frames = match is_early {
                true => self.early_frames(rule, limit_bytes),
                false if !rule.may_afford(cx, self.peer.carried_end, self.unsent_payload_bytes()) => {
                    within(rule.stable())
                }
                false => within(rule.reach(cx, self.consumer)).or_else(|| within(rule.stable())),
            };
            let Some(frames) = frames else { return true };
            if frames.unsafe_end.is_some() {
                cx.driver.mark(role.task, TraceEvent::LeftEarly);
            }
            if let Some(carried) = &frames.carried {
                self.peer.carried_end = carried.end();
                cx.driver.mark(role.task, TraceEvent::Carried);
            }
            self.transmit(cx, role.task, frames);
        }
        false
    }

    fn unsent_payload_bytes(&self) -> usize {
        let first = self.peer.flow.sent;
        self.log.bytes_from(first) - (self.log.end() - first) as usize * FRAME_OVERHEAD_BYTES
    }

    /// About `limit_bytes` of the unsent frames that were made within the first `reach` steps.
    fn unsent(&self, reach: u64, limit_bytes: usize) -> impl Iterator<Item = &Sent> {
        let within = self.log.from(self.peer.flow.sent).take_while(move |sent| sent.log_end <= reach);
        take_bytes(within, limit_bytes, |sent| sent.payload.len() + FRAME_OVERHEAD_BYTES)
    }

    /// The message for those frames, with nothing carried.
    fn frames_within(&self, reach: u64, limit_bytes: usize) -> Option<Frames> {
        let next = || self.unsent(reach, limit_bytes);
        let (tick, origin) = (next().last()?.tick, next().map(|sent| sent.origin).min()?);
        let payloads = next().map(|sent| sent.payload.clone()).collect();
        let guessed = next().map(|sent| sent.guessed).min().filter(|guessed| *guessed < origin);
        Some(Frames { first: self.peer.flow.sent, payloads, tick, origin, guessed, ..Frames::default() })
    }

    /// The next frames, whether or not their decisions are safe.
    fn early_frames(&self, rule: &Rule, limit_bytes: usize) -> Option<Frames> {
        let log_end = self.unsent(u64::MAX, limit_bytes).last()?.log_end;
        let unsafe_end = (log_end > rule.stable()).then_some(log_end);
        Some(Frames { unsafe_end, ..self.frames_within(u64::MAX, limit_bytes)? })
    }

    /// The next frames that were made within the first `reach` steps, if rule 2 lets them go.
    fn next_frames(&self, cx: &Cx, rule: &Rule, reach: u64, limit_bytes: usize) -> Option<Frames> {
        let next = || self.unsent(reach, limit_bytes);
        let (last, payload_bytes) = (next().last()?, next().map(|sent| sent.payload.len()).sum());
        let Verdict::Go(carried) = rule.judge(cx, self.peer.carried_end, last.log_end, payload_bytes) else {
            return None;
        };
        Some(Frames { carried, ..self.frames_within(reach, limit_bytes)? })
    }

    fn transmit(&mut self, cx: &mut Cx, from: TaskId, frames: Frames) {
        let peer = &mut self.peer;
        for payload in &frames.payloads {
            peer.owe(peer.flow.sent, payload);
            peer.flow.sent += 1;
        }
        cx.tell(from, self.consumer, Body::Frames(frames));
    }

    /// Many channels that are late together are seldom lost. More likely the workers are overloaded, and a probe and an
    /// answer for each would keep them so.
    fn probe_within_limit(&mut self, cx: &mut Cx, from: TaskId) {
        let peer = &mut self.peer;
        let can_send = peer.located && peer.owed_bytes < self.credit_bytes;
        if can_send && cx.post.probes >= cx.config().limits.probes && peer.probes_spared < PROBES_SPARED_MAX {
            peer.probes_spared += 1;
            return;
        }
        (peer.probes_spared, cx.post.probes) = (0, cx.post.probes + 1);
        self.probe(cx, from);
    }

    fn probe(&self, cx: &mut Cx, from: TaskId) {
        cx.tell(from, self.consumer, Body::Frames(Frames { first: self.peer.flow.sent, ..Frames::default() }));
    }
}

impl Peer {
    /// Counts a frame against the credit, unless the consumer has taken it.
    fn owe(&mut self, number: u64, payload: &[u8]) {
        if number >= self.credited {
            self.owed.push_back((number, payload.len() + FRAME_OVERHEAD_BYTES));
            self.owed_bytes += payload.len() + FRAME_OVERHEAD_BYTES;
        }
    }

    fn on_ack(&mut self, ack: Ack) {
        (self.located, self.relied, self.seal) = (true, ack.relied, self.seal.max(ack.seal));
        self.replayed_below = self.replayed_below.max(ack.replaying_at.unwrap_or(Tick::MAX));
        self.flow.on_receipt(ack.receipt);
        if ack.credited > self.credited {
            (self.credited, self.idle_sweeps) = (ack.credited, 0);
        }
        if ack.receipt.resend {
            // The decisions that those frames carried were lost with them.
            self.carried_end = 0;
        }
        if self.credited >= self.flow.sent {
            // The usual case, which needs no look at the frames.
            self.owed.clear();
            self.owed_bytes = 0;
        }
        while let Some((_, bytes)) = self.owed.pop_back_if(|(number, _)| *number >= self.flow.sent) {
            self.owed_bytes -= bytes;
        }
        while let Some((_, bytes)) = self.owed.pop_front_if(|(number, _)| *number < self.credited) {
            self.owed_bytes -= bytes;
        }
    }
}

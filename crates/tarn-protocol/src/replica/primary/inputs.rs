//! The receiving ends of a task's channels.

use super::arrivals::{Arrival, Arrivals};
use super::sent_log::FRAME_OVERHEAD_BYTES;
use crate::flow::Inflow;
use crate::log::{Fragments, Step};
use crate::message::{Ack, Body, Frames, SealStage};
use crate::replica::Cx;
use crate::topology::place_of;
use crate::{Epoch, Reliance, Stamp, TaskId, Tick, TraceEvent};
use bytes::Bytes;
use fixedbitset::FixedBitSet;
use std::collections::BTreeSet;

/// Acknowledging this much promptly is cheaper than having it copied into the producer's next cut.
const PROMPT_ACK_BYTES: usize = 4 << 10;
/// Any longer, and the producer would probe.
const PUT_OFF_SWEEPS: u8 = 2;

#[derive(Default)]
pub(super) struct Inputs {
    task: TaskId,
    inputs: Vec<InputChannel>,
    pub arrivals: Arrivals,
    /// The inputs whose acknowledgement should not wait for the sweep.
    urgent: Vec<usize>,
    /// Those that a sweep may have work for, and those from which frames were taken since the last cut. In a wide job
    /// they are few, and nothing that is done periodically looks at the rest.
    unsettled: FixedBitSet,
    uncut: FixedBitSet,
    /// The inputs whose producer has asked what is held of its log, and awaits the answer.
    asked: BTreeSet<usize>,
    /// An input from which the log's next step needs a frame that its producer's log does not make.
    orphaned_by: Option<usize>,
    /// See [`Ack::relied`].
    pub relied: Reliance,
    /// See [`Ack::replaying_at`].
    pub replaying_at: Option<Tick>,
}

#[derive(Default)]
struct InputChannel {
    producer: TaskId,
    incarnation: Epoch,
    credit_bytes: usize,
    flow: Inflow,
    /// How many frames steps have taken, and how many final steps have.
    taken: u64,
    consumed: u64,
    /// How many the inherited log consumes, and how many its next step needs.
    log_needs: u64,
    step_needs: u64,
    /// Whether the inherited log also reads a part of one more frame.
    log_begins_another: bool,
    /// The producer's decisions that are not yet final (rule 2).
    carried: Fragments,
    /// Whether the producer has news coming, and how many bytes were taken since it last had any.
    untold: bool,
    untold_bytes: usize,
    /// How many sweeps that news has waited for.
    put_off: u8,
    urgent: bool,
    /// Where the producer was last told that this task's replay is.
    told_replaying_at: Option<Tick>,
}

impl InputChannel {
    /// Rule 8: a frame of which the log has read only a part is needed as much as any other.
    fn frames_in_log(&self) -> u64 {
        self.log_needs + u64::from(self.log_begins_another)
    }
}

impl Inputs {
    pub fn new(cx: &Cx, task: TaskId, taken: &[u64]) -> Inputs {
        let channel = |(input, producer)| {
            let taken = taken.get(input).copied().unwrap_or(0);
            let credit_bytes = cx.config().limits.credit_bytes(&cx.shared.topology, producer, task);
            InputChannel {
                producer,
                credit_bytes,
                flow: Inflow::starting_at(taken),
                taken,
                consumed: taken,
                ..InputChannel::default()
            }
        };
        let inputs: Vec<InputChannel> =
            cx.shared.topology.producers(task).into_iter().enumerate().map(channel).collect();
        let (none, arrivals) = (FixedBitSet::with_capacity(inputs.len()), Arrivals::new(inputs.len()));
        let replaying_at = Some(Tick::ZERO);
        Inputs { task, inputs, arrivals, unsettled: none.clone(), uncut: none, replaying_at, ..Inputs::default() }
    }

    pub fn taken(&self) -> Vec<u64> {
        self.inputs.iter().map(|channel| channel.taken).collect()
    }

    /// The counts that have changed since this was last called, or else `all`, each with its input.
    pub fn take_uncut(&mut self, all: bool) -> Vec<(usize, u64)> {
        if all {
            self.uncut.insert_range(..);
        }
        let counts = self.uncut.ones().map(|input| (input, self.inputs[input].taken)).collect();
        self.uncut.clear();
        counts
    }

    pub fn carried_steps(&self) -> usize {
        self.inputs.iter().map(|channel| channel.carried.len()).sum()
    }

    /// Tells each producer that is new to this task where to start. One to which the way has changed is told again what
    /// is consumed: that word may have been lost with a relay, and the producer's watermark waits for it.
    pub fn follow_assignment(&mut self, cx: &Cx) {
        for input in 0..self.inputs.len() {
            let channel = &mut self.inputs[input];
            let incarnation = cx.placement(channel.producer).incarnation;
            if incarnation != channel.incarnation {
                channel.incarnation = incarnation;
                self.asked.remove(&input);
                self.hurry(input);
            } else if channel.flow.received > 0 && cx.post.links.is_rerouted(cx.placement(channel.producer).primary) {
                self.hurry(input);
            }
        }
    }

    pub fn on_frames(&mut self, cx: &Cx, producer: TaskId, frames: Frames) {
        let Some(input) = self.input_from(producer) else { return };
        let channel = &mut self.inputs[input];
        let is_probe = frames.payloads.is_empty();
        if let Some(repeats) = channel.flow.accept(frames.first, frames.payloads.len()) {
            if let Some(steps) = frames.carried {
                channel.carried.drop_final(cx.shared.frontier);
                channel.carried.add(steps);
            }
            let (tick, origin, arrived) = (frames.tick, frames.origin, cx.stamp());
            let of_job = (origin == Stamp::NONE).then(|| cx.shared.lag.shown().min(arrived));
            let guessed = frames.guessed.or(of_job).unwrap_or_default();
            for payload in frames.payloads.into_iter().skip(repeats) {
                self.arrivals.push(Arrival { input: input as u32, tick, origin, guessed, arrived, payload });
            }
        }
        channel.untold = true;
        self.unsettled.insert(input);
        if is_probe || channel.flow.wants_resend() {
            self.hurry(input);
        }
    }

    /// Notes what an inherited step consumes.
    pub fn count_inherited(&mut self, step: &Step) {
        for input in &step.inputs {
            let channel = &mut self.inputs[*input as usize];
            channel.log_needs = channel.log_needs.max(channel.taken) + u64::from(!step.leaves_frame);
            channel.log_begins_another = step.leaves_frame;
        }
    }

    /// Whether a logged step's frames are all here. If not, it lends the credit for them.
    pub fn has(&mut self, inputs: &[u32]) -> bool {
        let mut sorted = inputs.to_vec();
        sorted.sort_unstable();
        let mut has_all = true;
        for run in sorted.chunk_by(|a, b| a == b) {
            let input = run[0] as usize;
            let channel = &mut self.inputs[input];
            let needs = channel.taken + run.len() as u64;
            if channel.flow.received >= needs {
                continue;
            }
            has_all = false;
            self.unsettled.insert(input);
            // The step may have been logged under larger limits, and then ordinary credit would never cover it.
            let is_news = std::mem::replace(&mut channel.step_needs, needs) < needs;
            if is_news && (channel.flow.received > channel.taken || channel.untold_bytes > 0) {
                self.hurry(input);
            }
        }
        has_all
    }

    /// Takes a producer's word that the log which it has restored makes only so many `frames`.
    pub fn on_no_more_than(&mut self, producer: TaskId, frames: u64) {
        let input = self.input_from(producer).filter(|input| self.inputs[*input].step_needs > frames);
        self.orphaned_by = input.or(self.orphaned_by);
    }

    /// Whether the log's next step needs a frame that will not come. If so, the rest of the log needs no frames any more.
    pub fn take_orphaned(&mut self) -> bool {
        // A producer that has been restored again may have found a longer log, and sent the frame after all.
        let lacks_frame = |input: usize| self.inputs[input].step_needs > self.inputs[input].flow.received;
        let is_orphaned = self.orphaned_by.take().is_some_and(lacks_frame);
        if is_orphaned {
            for channel in &mut self.inputs {
                (channel.log_needs, channel.step_needs, channel.log_begins_another) = (0, 0, false);
            }
        }
        is_orphaned
    }

    /// The earliest frame that has not been previewed, with its producer. A replay names the input.
    pub fn preview(&mut self, input: Option<u32>) -> Option<(TaskId, &[u8])> {
        self.arrivals.preview(input).map(|frame| (self.inputs[frame.input as usize].producer, &frame.payload[..]))
    }

    /// A step's frame with its producer, if it has just one. It stays where it is.
    pub fn lone_frame(&self, inputs: &[u32]) -> Option<(TaskId, &Bytes)> {
        let &[input] = inputs else { return None };
        Some((self.inputs[input as usize].producer, self.arrivals.next_of(input)))
    }

    /// Takes the frames of a step, which [`has`](Inputs::has) or [`offer`](Arrivals::offer) has vouched for.
    pub fn take(&mut self, inputs: &[u32]) -> Vec<(TaskId, Bytes)> {
        let take_one = |input: &u32| {
            let channel = &mut self.inputs[*input as usize];
            let (producer, payload) = (channel.producer, self.arrivals.take(*input));
            channel.taken += 1;
            channel.untold = true;
            self.unsettled.insert(*input as usize);
            self.uncut.insert(*input as usize);
            channel.untold_bytes += payload.len() + FRAME_OVERHEAD_BYTES;
            if channel.untold_bytes >= channel.credit_bytes / 4 {
                self.hurry(*input as usize);
            }
            (producer, payload)
        };
        inputs.iter().map(take_one).collect()
    }

    /// Notes what a step that has become final consumed.
    pub fn count_final(&mut self, inputs: &[u32]) {
        for &input in inputs {
            let channel = &mut self.inputs[input as usize];
            channel.consumed += 1;
            channel.untold = true;
            self.unsettled.insert(input as usize);
            if channel.untold_bytes >= PROMPT_ACK_BYTES {
                self.hurry(input as usize);
            }
        }
    }

    /// Notes that a new incarnation of `producer` has asked what this task holds.
    pub fn on_ask(&mut self, producer: TaskId) {
        self.asked.extend(self.input_from(producer));
    }

    /// Rule 7. The steps stay here too, in case the one that asked is replaced in its turn.
    pub fn answer_all_who_asked(&mut self, cx: &mut Cx) {
        for channel in std::mem::take(&mut self.asked).into_iter().map(|input| &self.inputs[input]) {
            let log_needs = channel.frames_in_log();
            if log_needs > channel.flow.received {
                cx.driver.mark(self.task, TraceEvent::LogNeedsMore);
            }
            let needs = log_needs.max(channel.flow.received);
            cx.tell(self.task, channel.producer, Body::Answer { carried: channel.carried.clone(), needs });
        }
    }

    pub fn send_acks(&mut self, cx: &mut Cx, seal: SealStage) {
        while let Some(input) = self.urgent.pop() {
            let channel = &mut self.inputs[input];
            let credited = channel.taken.max(channel.step_needs);
            let (consumed, relied, replaying_at) = (channel.consumed, self.relied, self.replaying_at);
            let ack = Ack { receipt: channel.flow.receipt(), credited, consumed, relied, replaying_at, seal };
            channel.told_replaying_at = replaying_at;
            (channel.untold, channel.untold_bytes, channel.put_off, channel.urgent) = (false, 0, 0, false);
            cx.tell(self.task, channel.producer, Body::Ack(ack));
        }
    }

    pub fn sweep(&mut self, cx: &Cx) {
        for input in self.unsettled.clone().ones() {
            let channel = &mut self.inputs[input];
            channel.carried.drop_final(cx.shared.frontier);
            // On a quiet channel, one acknowledgement can say both that a frame arrived and that it was consumed.
            channel.put_off = channel.put_off.saturating_add(u8::from(channel.untold));
            let is_due =
                channel.untold && (channel.consumed == channel.flow.received || channel.put_off > PUT_OFF_SWEEPS);
            // A replay that is kept waiting says so again and again, in case its producer has nothing to send.
            let is_kept_waiting = channel.step_needs > channel.flow.received;
            // In turn, the replay of a producer whose frames wait here may be waiting to hear that this one has moved on.
            let may_hold_up = self.replaying_at.is_some() && channel.consumed < channel.flow.received;
            let is_watched = is_kept_waiting || may_hold_up || channel.carried.len() > 0;
            self.unsettled.set(input, channel.untold && !is_due || is_watched);
            if is_due || is_kept_waiting || may_hold_up && channel.told_replaying_at != self.replaying_at {
                self.hurry(input);
            }
        }
    }

    pub fn hurry_all(&mut self) {
        (0..self.inputs.len()).for_each(|input| self.hurry(input));
    }

    fn hurry(&mut self, input: usize) {
        if !std::mem::replace(&mut self.inputs[input].urgent, true) {
            self.urgent.push(input);
        }
    }

    pub fn input_from(&self, producer: TaskId) -> Option<usize> {
        place_of(&self.inputs, producer, |channel| channel.producer)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_log_needs_each_frame_that_it_has_begun_and_needs_it_once() {
        let mut inputs =
            Inputs { inputs: vec![InputChannel { taken: 5, ..InputChannel::default() }], ..Inputs::default() };
        let needs = [true, true, false, false, true].map(|leaves_frame| {
            inputs.count_inherited(&Step { inputs: vec![0].into(), leaves_frame, ..Step::default() });
            inputs.inputs[0].frames_in_log()
        });
        assert_eq!(needs, [6, 6, 6, 7, 8]);
    }
}

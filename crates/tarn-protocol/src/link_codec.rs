//! How messages are written on a link.
//!
//! In a wide job most frames hold one record, and a message's heading and acknowledgement would cost half as much again.
//! But the messages of one packet mostly share their epoch, frontier and tick, so these are written only when they change. Their
//! senders come in order, so each is written as a short step from the last. And the commonest messages have forms that
//! leave out what is usual.

use crate::message::{Ack, Body, Frames, FromStandby, Message, Receipt, SealStage, Steps, TaskMessage, ToStandby};
use crate::{Epoch, Reliance, Role, Stamp, TaskId, Tick};
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use std::mem::take;

/// One value of a link's packet.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Sign(Form);

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
enum Form {
    Whole(Message),
    /// These three hold for the rest of the packet.
    Epoch(Epoch),
    Tick(Tick),
    Frontier(Tick),
    /// In these, `from` is how far the sender's number is from the last one's.
    Frame {
        from: i32,
        to: TaskId,
        first: u64,
        /// How far its origin is from the last frame's.
        origin: i64,
        payload: Bytes,
    },
    /// All that has arrived has been consumed by final steps.
    Consumed {
        from: i32,
        to: TaskId,
        count: u64,
    },
    /// All that has arrived has been taken.
    Taken {
        from: i32,
        to: TaskId,
        count: u64,
        consumed: u64,
    },
    Steps {
        from: i32,
        /// How far the floor is below the first of them.
        unacked: u64,
        steps: Steps,
        after: Vec<(Role, u64)>,
    },
    StepsReceived {
        from: i32,
        count: u64,
    },
}

/// What has been said so far in one packet. Writer and reader each start every packet with a new one.
#[derive(Debug, Default)]
pub struct LinkCodec {
    epoch: Epoch,
    frontier: Tick,
    from: TaskId,
    tick: Tick,
    origin: Stamp,
}

impl LinkCodec {
    /// Gives `put` the signs that stand for a message.
    pub fn write(&mut self, message: Message, mut put: impl FnMut(&Sign)) {
        let mut put = |form| put(&Sign(form));
        let Message::Task(mut task_message) = message else { return put(Form::Whole(message)) };
        let from = task_message.from.0.wrapping_sub(self.from.0).cast_signed();
        let Some(form) = take_short_form(from, &mut self.origin, &mut task_message) else {
            return put(Form::Whole(Message::Task(task_message)));
        };
        if std::mem::replace(&mut self.epoch, task_message.epoch) != task_message.epoch {
            put(Form::Epoch(task_message.epoch));
        }
        if std::mem::replace(&mut self.frontier, task_message.frontier) != task_message.frontier {
            put(Form::Frontier(task_message.frontier));
        }
        self.from = task_message.from;
        if let Body::Frames(Frames { tick, .. }) = task_message.body
            && std::mem::replace(&mut self.tick, tick) != tick
        {
            put(Form::Tick(tick));
        }
        put(form);
    }

    /// Takes the next sign, and gives the message that it completes, if any.
    pub fn read(&mut self, Sign(form): Sign) -> Option<Message> {
        let ack = |count, consumed| {
            let receipt = Receipt { received: count, resend: false };
            let (relied, seal) = (Reliance::default(), SealStage::Established);
            Body::Ack(Ack { receipt, credited: count, consumed, relied, replaying_at: None, seal })
        };
        match form {
            Form::Epoch(epoch) => self.epoch = epoch,
            Form::Tick(tick) => self.tick = tick,
            Form::Frontier(frontier) => self.frontier = frontier,
            Form::Frame { from, .. }
            | Form::Consumed { from, .. }
            | Form::Taken { from, .. }
            | Form::Steps { from, .. }
            | Form::StepsReceived { from, .. } => self.from = TaskId(self.from.0.wrapping_add_signed(from)),
            Form::Whole(_) => {}
        }
        let (to, body) = match form {
            Form::Whole(message) => return Some(message),
            Form::Epoch(_) | Form::Tick(_) | Form::Frontier(_) => return None,
            Form::Frame { to, first, origin, payload, .. } => {
                self.origin = Stamp(self.origin.0.wrapping_add_signed(origin));
                let (payloads, tick, origin) = ([payload].into(), self.tick, self.origin);
                (to, Body::Frames(Frames { first, payloads, tick, origin, ..Frames::default() }))
            }
            Form::Consumed { to, count, .. } => (to, ack(count, count)),
            Form::Taken { to, count, consumed, .. } => (to, ack(count, consumed)),
            Form::Steps { unacked, steps, after, .. } => {
                let floor = steps.first.wrapping_sub(unacked);
                (self.from, Body::ToStandby(ToStandby::Steps { floor, steps, after }))
            }
            Form::StepsReceived { count, .. } => {
                (self.from, Body::FromStandby(FromStandby::Steps(Receipt { received: count, resend: false })))
            }
        };
        Some(Message::Task(TaskMessage { epoch: self.epoch, frontier: self.frontier, from: self.from, to, body }))
    }
}

/// If there is one, it takes what the message carries.
fn take_short_form(from: i32, last_origin: &mut Stamp, task_message: &mut TaskMessage) -> Option<Form> {
    let (to, is_within_task) = (task_message.to, task_message.from == task_message.to);
    Some(match task_message.body {
        Body::Frames(Frames { first, origin, ref mut payloads, carried: None, guessed: None, .. })
            if payloads.len() == 1 =>
        {
            let origin = origin.0.wrapping_sub(std::mem::replace(last_origin, origin).0).cast_signed();
            Form::Frame { from, to, first, origin, payload: take(&mut payloads[0]) }
        }
        Body::Ack(Ack {
            receipt: Receipt { received: count, resend: false },
            credited,
            consumed,
            relied: Reliance { time_us: 0, as_of: None },
            replaying_at: None,
            seal: SealStage::Established,
        }) if credited == count => {
            if consumed == count {
                Form::Consumed { from, to, count }
            } else {
                Form::Taken { from, to, count, consumed }
            }
        }
        Body::ToStandby(ToStandby::Steps { floor, ref mut steps, ref mut after }) if is_within_task => {
            Form::Steps { from, unacked: steps.first.wrapping_sub(floor), steps: take(steps), after: take(after) }
        }
        Body::FromStandby(FromStandby::Steps(Receipt { received: count, resend: false })) if is_within_task => {
            Form::StepsReceived { from, count }
        }
        _ => return None,
    })
}

#[cfg(test)]
tarn_fuzz::golden!(Sent, golden_link:
    crate::BacklogCause, crate::JobPhase, crate::Move, crate::cut::Piece, crate::message::AtCut, crate::message::ToStandby,
    crate::message::FromStandby, SealStage, crate::message::Body, Message, Form, Sign
);

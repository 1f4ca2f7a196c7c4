//! How soon a message should be written, on a worker that writes to most links only once in a period.

use tarn_protocol::message::{Body, FromStandby, Message, TaskMessage, ToStandby};
use tarn_protocol::{Assignment, Epoch, TaskId};

/// The kinds of message that have their own times to be written. A write takes along all that its link has.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Urgency {
    /// The peer needs it only for its next step.
    LastHop,
    /// It is from one of the worker's own tasks, and goes to one of its relays.
    FirstHop,
    /// A takeover or a rollback waits for it.
    Recovery,
    /// One of the few that many others wait for.
    Awaited,
}

/// A set of those.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(crate) struct Urgencies(u8);

impl Urgencies {
    pub const ALL: Urgencies = Urgencies(u8::MAX);

    pub fn with(self, urgency: Urgency, is_in: bool) -> Urgencies {
        Urgencies(self.0 | u8::from(is_in) << urgency as u8)
    }

    pub fn has(self, urgency: Urgency) -> bool {
        self.0 & 1 << urgency as u8 != 0
    }

    pub fn meets(self, other: Urgencies) -> bool {
        self.0 & other.0 != 0
    }
}

/// Whether a message is [`Urgency::Awaited`].
pub(super) fn is_awaited(message: &Message) -> bool {
    let Message::Task(task_message) = message else {
        return !matches!(message, Message::Ping(_) | Message::Pong(_));
    };
    match &task_message.body {
        Body::Frames(_) | Body::Ack(_) | Body::AtCut(..) => false,
        Body::ToStandby(ToStandby::Pieces { .. }) | Body::FromStandby(FromStandby::Pieces { .. }) => false,
        Body::ToStandby(_) | Body::FromStandby(_) | Body::Ask | Body::Answer { .. } | Body::NoMoreThan(_) => true,
    }
}

/// Whether a message is of [`Urgency::Recovery`], while the frontier is in `final_epoch`. Those are the messages of new
/// primaries, and the ones that find out what was lost with a relay.
pub(super) fn serves_recovery(message: &Message, assignment: &Assignment, final_epoch: Epoch) -> bool {
    let Message::Task(TaskMessage { from, to, body, .. }) = message else { return false };
    let is_new = |task: &TaskId| assignment.tasks.get(task.index()).is_some_and(|it| it.incarnation > final_epoch);
    let is_repair = || match body {
        Body::Frames(frames) => frames.payloads.is_empty(),
        Body::Ack(ack) => ack.receipt.resend,
        _ => false,
    };
    final_epoch < assignment.epoch && (is_new(from) || is_new(to) || is_repair())
}

/// Whether a message shows that awaited ones come over its link all the time: ticks, reports, and those between a task's copies.
pub(super) fn marks_awaited_link(message: &Message) -> bool {
    match message {
        Message::Task(task_message) => matches!(task_message.body, Body::ToStandby(_) | Body::FromStandby(_)),
        Message::Beat(_) | Message::ProgressReport(..) => true,
        Message::Ping(_) | Message::Pong(_) | Message::Leaving | Message::AskForRecord | Message::Record(_) => false,
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use tarn_protocol::Placement;
    use tarn_protocol::message::Frames;

    #[test]
    fn a_takeover_hastens_only_probes_and_the_messages_of_new_primaries_until_the_frontier_moves() {
        let tasks = [1, 1, 5].map(|epoch| Placement { incarnation: Epoch(epoch), ..Placement::default() });
        let assignment = Assignment { epoch: Epoch(5), tasks: tasks.into(), ..Assignment::default() };
        let is_hastened = |(from, to, frames), final_epoch| {
            let body = Body::Frames(Frames { payloads: vec![Default::default(); frames].into(), ..Frames::default() });
            let message = Message::Task(TaskMessage {
                epoch: Epoch(5),
                frontier: Default::default(),
                from: TaskId(from),
                to: TaskId(to),
                body,
            });
            serves_recovery(&message, &assignment, Epoch(final_epoch))
        };
        let messages = [(0, 1, 1), (0, 1, 0), (0, 2, 1), (2, 1, 1)];
        assert_eq!(messages.map(|message| is_hastened(message, 4)), [false, true, true, true]);
        assert_eq!(messages.map(|message| is_hastened(message, 5)), [false; 4]);
    }
}

//! How soon a message should be written, on a worker that writes to most links only once in a period.

use tarn_protocol::message::{Body, FromStandby, Message, ToStandby};

/// From the least urgent to the most.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Urgency {
    /// The peer needs it only for its next step.
    #[default]
    LastHop,
    /// It is the worker's own, and goes to one of its relays.
    FirstHop,
    /// One of the few that many others wait for.
    Awaited,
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

/// Whether a message shows that awaited ones come over its link all the time: ticks, reports, and those between a task's copies.
pub(super) fn marks_awaited_link(message: &Message) -> bool {
    match message {
        Message::Task(task_message) => matches!(task_message.body, Body::ToStandby(_) | Body::FromStandby(_)),
        Message::Beat(_) | Message::ProgressReport(..) => true,
        Message::Ping(_) | Message::Pong(_) | Message::Leaving | Message::AskForRecord | Message::Record(_) => false,
    }
}

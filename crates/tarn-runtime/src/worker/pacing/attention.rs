//! What a round looks at.
//!
//! Most rounds begin for one message or one answer, and looking at every role would cost many times what that does. So
//! while a full round is sure to come soon, the others look only at what has been touched.

use crate::worker::inbox::Note;
use tarn_protocol::TaskId;
use tarn_protocol::message::{Body, Message, TaskMessage, ToStandby};
use tarn_protocol::worker::Event;

/// Each includes those before it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Scope {
    /// It only writes the answers to what it has read.
    Links,
    /// It polls the primaries that have been touched, or whose turn it is.
    Tasks,
    /// It brings the worker's report up to date.
    Report,
    All,
}

pub(crate) struct Attention {
    pub scope: Scope,
    round: u64,
    /// For each of the job's tasks, the last round in which its primary was touched.
    touched_in: Vec<u64>,
}

impl Attention {
    pub fn new(tasks: usize) -> Attention {
        Attention { scope: Scope::All, round: 0, touched_in: vec![0; tasks] }
    }

    /// Begins a round with these notes. It `is_unexplained` if neither they nor a link can have begun it.
    pub fn begin_round(&mut self, notes: &[Note], is_unexplained: bool) {
        (self.scope, self.round) = (if is_unexplained { Scope::All } else { Scope::Links }, self.round + 1);
        for note in notes {
            match note {
                Note::Done(Event::Committed(role, ..)) => self.touch(role.task, Scope::Tasks),
                _ => self.widen(Scope::All),
            }
        }
    }

    pub fn note_message(&mut self, message: &Message) {
        match message {
            Message::Task(TaskMessage { to, body, .. }) => match body {
                Body::ToStandby(ToStandby::Steps { .. }) => {}
                Body::Frames(_) | Body::Ack(_) => self.touch(*to, Scope::Tasks),
                _ => self.touch(*to, Scope::Report),
            },
            Message::Signal(_) => {}
            Message::Ping(_) | Message::Pong(_) | Message::ProgressReport(..) => self.widen(Scope::Report),
            _ => self.widen(Scope::All),
        }
    }

    pub fn widen(&mut self, scope: Scope) {
        self.scope = self.scope.max(scope);
    }

    fn touch(&mut self, task: TaskId, scope: Scope) {
        self.touched_in.get_mut(task.index()).into_iter().for_each(|round| *round = self.round);
        self.widen(scope);
    }

    pub fn covers(&self, task: TaskId) -> bool {
        self.scope == Scope::All || self.touched_in[task.index()] == self.round
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use tarn_protocol::Epoch;
    use tarn_protocol::message::Frames;

    #[test]
    fn a_frame_has_only_its_consumer_polled_and_only_in_that_round() {
        let mut attention = Attention::new(2);
        let covered = |attention: &Attention| [0, 1].map(|task| attention.covers(TaskId(task)));
        let body = Body::Frames(Frames::default());
        attention.begin_round(&[], false);
        attention.note_message(&Message::Task(TaskMessage { epoch: Epoch(1), from: TaskId(0), to: TaskId(1), body }));
        assert_eq!(covered(&attention), [false, true]);
        attention.begin_round(&[], false);
        assert_eq!(covered(&attention), [false, false]);
        attention.begin_round(&[Note::Done(Event::InLedger(0))], false);
        assert_eq!(covered(&attention), [true, true]);
    }
}

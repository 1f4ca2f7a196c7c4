//! What reaches a worker from outside, and how it stays in touch during a step that is far longer than was foreseen.
//!
//! A stage can turn slow in the middle of a step, and a step cannot be ended early. Its peers would then report the
//! worker as unreachable, and its standby would only replay the same slow records. So between two records the worker
//! answers pings, and keeps all else for its next round. A stage that never returns does not come here.

use super::Process;
use super::inbox::Note;
use super::net::links::Links;
use super::net::urgency::Urgencies;
use std::cell::Cell;
use std::sync::mpsc::Receiver;
use std::time::{Duration, Instant};
use tarn_protocol::message::{Message, Path};
use tarn_protocol::{Assignment, WorkerId};

/// While a step waits for rows from another machine, it answers pings this often.
const PING_INTERVAL: Duration = Duration::from_millis(10);

/// Does `work` with a task's state. While that waits for rows of files that have not come, the worker counts as alive: any
/// other that took the task over would have even fewer of them.
pub(crate) fn stay_in_touch<T>(process: &Process, answer_pings: &dyn Fn(), work: impl FnOnce() -> T) -> T {
    let answered_at = Cell::new(None::<Instant>);
    let keep_alive = || {
        if answered_at.get().is_none_or(|at| at.elapsed() >= PING_INTERVAL) {
            answered_at.set(Some(Instant::now()));
            process.activity.note_progress();
            answer_pings();
        }
    };
    tarn_state::with_keep_alive(&keep_alive, work)
}

/// What is kept needs no bound of its own: frames have credit, and ticks and probes come a hundred times a second.
pub(crate) struct Intake {
    notes: Receiver<Note>,
    kept_notes: Vec<Note>,
    kept_messages: Vec<(WorkerId, Message)>,
}

impl Intake {
    pub fn new(notes: Receiver<Note>) -> Intake {
        Intake { notes, kept_notes: Vec::new(), kept_messages: Vec::new() }
    }

    pub fn take_notes(&mut self) -> Vec<Note> {
        self.kept_notes.extend(self.notes.try_iter());
        std::mem::take(&mut self.kept_notes)
    }

    pub fn take_kept_messages(&mut self) -> Vec<(WorkerId, Message)> {
        std::mem::take(&mut self.kept_messages)
    }

    /// The unread messages between tasks that have come from workers which `next` drops. Others are kept for their turn.
    pub fn take_last_words(&mut self, links: &mut Links, next: &Assignment) -> Vec<(WorkerId, Message)> {
        self.kept_messages.extend(links.read_all());
        let is_last = |(peer, message): &mut (WorkerId, Message)| {
            matches!(message, Message::Task(_)) && next.member(*peer).is_none()
        };
        self.kept_messages.extract_if(.., is_last).collect()
    }

    /// If so, the next round must not wait for an event.
    pub fn has_kept_any(&self) -> bool {
        !self.kept_notes.is_empty() || !self.kept_messages.is_empty()
    }

    pub fn answer_pings(&mut self, links: &mut Links, me: WorkerId) {
        for note in self.notes.try_iter() {
            match note {
                Note::Connected { peer, stream, dialed } => links.on_connected(peer, stream, dialed),
                note => self.kept_notes.push(note),
            }
        }
        for (peer, message) in links.read_all() {
            match message {
                // Only a neighbour is ever accused, so a ping by way of a relay can wait.
                Message::Ping(Path { from, to, relayed: false }) if to == me => {
                    links.send(from, Message::Pong(Path { from: me, to: from, relayed: false }));
                }
                message => self.kept_messages.push((peer, message)),
            }
        }
        links.flush(Urgencies::ALL);
    }
}

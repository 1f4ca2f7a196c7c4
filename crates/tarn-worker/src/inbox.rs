//! How other threads reach the one that runs the rounds.

use crate::ledger::pages::LedgerPages;
use rustix::event::{EventfdFlags, eventfd};
use std::io;
use std::os::fd::OwnedFd;
use std::sync::atomic::{AtomicU8, Ordering::SeqCst};
use std::sync::mpsc::{Receiver, SyncSender, TrySendError, sync_channel};
use tarn_connectors::transport::HandedOver;
use tarn_protocol::message::Order;
use tarn_protocol::worker::Event;
use tarn_protocol::{CoordinatorId, Halt, Role, WorkerId};
use tarn_state::State;

/// Far more than there can be errands, each of which posts one note and ends.
const NOTES_MAX: usize = 1 << 14;

/// Something that has happened on another thread.
pub(crate) enum Note {
    Order(Order),
    CoordinatorReset(CoordinatorId),
    /// A link's connection has been made and greeted, by this worker or by its peer.
    Connected {
        peer: WorkerId,
        stream: HandedOver,
        dialed: bool,
    },
    /// A role's state has been restored or copied.
    Loaded(Role, Box<State>),
    /// A standby has its primary's files of the cut that it marked.
    Followed(Role, tarn_state::Mark, tarn_state::Snapshot),
    /// A rollback has read a primary's ledger.
    LedgerScanned(Role, Box<LedgerPages>),
    /// A query wants to read a task's state.
    Borrow(super::replica::queries::Borrower),
    /// An edit wants a look at the replicas.
    Visit(super::replica::errands::Visit),
    Done(Event),
    /// This primary cannot go on, and no other could.
    Halt(Role, Halt),
    /// The next version needs its folder.
    Dismissed,
    /// Its roles are to go to other workers.
    Leave {
        then_exit: bool,
    },
}

/// How loudly another thread asks for a round.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Call {
    /// There are messages or answers, which only a step can take.
    Input = 1,
    Work = 2,
}

/// Louder than any call.
const HEEDS_NONE: u8 = u8::MAX;

pub(crate) struct Inbox {
    notes: SyncSender<Note>,
    bell: OwnedFd,
    /// The loudest [`Call`] since the round began.
    called: AtomicU8,
    /// The faintest for which the bell is rung. It is rung only while the event loop listens, and then once.
    heeds: AtomicU8,
}

impl Inbox {
    pub fn new() -> io::Result<(Inbox, Receiver<Note>)> {
        let (notes, receiver) = sync_channel(NOTES_MAX);
        let bell = eventfd(0, EventfdFlags::CLOEXEC | EventfdFlags::NONBLOCK)?;
        Ok((Inbox { notes, bell, called: AtomicU8::new(0), heeds: AtomicU8::new(HEEDS_NONE) }, receiver))
    }

    pub fn post(&self, note: Note) {
        // The receiver lives as long as the process.
        let _ = self.notes.send(note);
        self.wake();
    }

    pub fn done(&self, event: Event) {
        self.post(Note::Done(event));
    }

    /// For what may be lost, and whose sender must never wait. Returns whether there was room.
    pub fn offer(&self, note: Note) -> bool {
        let outcome = self.notes.try_send(note);
        self.wake();
        !matches!(outcome, Err(TrySendError::Full(_)))
    }

    pub fn wake(&self) {
        self.call(Call::Work);
    }

    pub fn call(&self, call: Call) {
        self.called.fetch_max(call as u8, SeqCst);
        if self.heeds.load(SeqCst) <= call as u8 && self.heeds.swap(HEEDS_NONE, SeqCst) != HEEDS_NONE {
            // If it fails, the pause still ends by itself.
            let _ = rustix::io::write(&self.bell, &1u64.to_ne_bytes());
        }
    }

    /// Lets `sleep` wait for the bell, unless a call as loud as `heeds` has come. `sleep` says whether the bell has rung.
    pub fn listen(&self, heeds: Call, sleep: impl FnOnce(&OwnedFd) -> bool) {
        self.heeds.store(heeds as u8, SeqCst);
        if self.called.load(SeqCst) < heeds as u8 && sleep(&self.bell) {
            let _ = rustix::io::read(&self.bell, &mut [0; 8]);
        }
        self.heeds.store(HEEDS_NONE, SeqCst);
    }

    /// Call it before looking at anything that a call could be about.
    pub fn start_round(&self) {
        self.called.swap(0, SeqCst);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Whether a listener that `heeds` such calls would sleep through one that comes `before` it listens, or else after.
    fn sleeps_through(heeds: Call, call: Call, before: bool) -> bool {
        let ((inbox, _notes), mut sleeps) = (Inbox::new().unwrap(), false);
        before.then(|| inbox.call(call));
        inbox.listen(heeds, |bell| {
            (!before).then(|| inbox.call(call));
            sleeps = rustix::io::read(bell, &mut [0; 8]).is_err();
            !sleeps
        });
        sleeps
    }

    #[test]
    fn only_a_call_that_is_too_faint_is_slept_through() {
        for before in [true, false] {
            let pairs = [(Call::Input, Call::Input), (Call::Input, Call::Work), (Call::Work, Call::Work)];
            assert!(pairs.into_iter().all(|(heeds, call)| !sleeps_through(heeds, call, before)));
            assert!(sleeps_through(Call::Work, Call::Input, before));
        }
    }
}

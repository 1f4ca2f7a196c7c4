//! How other threads reach the one that runs the rounds.

use super::checkpoint::ledger_pages::LedgerPages;
use std::io;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::mpsc::{Receiver, SyncSender, TrySendError, sync_channel};
use tarn_connectors::transport::HandedOver;
use tarn_protocol::message::Order;
use tarn_protocol::worker::Event;
use tarn_protocol::{CoordinatorId, Role, WorkerId};
use tarn_state::State;

pub(crate) const WAKER: mio::Token = mio::Token(usize::MAX);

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
    Done(Event),
    /// This primary cannot go on, and no other could.
    Halt(Role, String),
    /// The next version needs its folder.
    Dismissed,
    /// Its roles are to go to other workers.
    Leave {
        then_exit: bool,
    },
}

pub(crate) struct Inbox {
    notes: SyncSender<Note>,
    waker: mio::Waker,
    /// Set from a wake until the next round starts, so that a round costs at most one system call to wake.
    woken: AtomicBool,
}

impl Inbox {
    pub fn new(poll: &mio::Poll) -> io::Result<(Inbox, Receiver<Note>)> {
        let (notes, receiver) = sync_channel(NOTES_MAX);
        Ok((Inbox { notes, waker: mio::Waker::new(poll.registry(), WAKER)?, woken: AtomicBool::new(false) }, receiver))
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
        if !self.woken.swap(true, Ordering::AcqRel) {
            // If it fails, the next tick starts a round anyway.
            let _ = self.waker.wake();
        }
    }

    /// Call it before looking at anything that a wake could be about.
    pub fn start_round(&self) {
        self.woken.swap(false, Ordering::AcqRel);
    }
}

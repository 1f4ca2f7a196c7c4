//! The few messages that a step sets aside for the console.
//!
//! A message's bytes do not say what type its key has. So the stage that writes it does the picking, while it still has the
//! stored key, which does.

use serde::{Deserialize, Serialize};
use std::time::{Duration, Instant};
use tarn_connectors::{StreamId, Written};

/// A task picks its first so many messages in each period, and as many dead letters.
const PICKED_MAX: u8 = 8;
const PERIOD: Duration = Duration::from_millis(250);
const SHOWN_BYTES_MAX: usize = 2048;

/// One task's. None is picked unless the runtime asks for them.
#[derive(Debug, Default)]
pub struct Picks {
    /// How many more are wanted in this period.
    messages: u8,
    dead_letters: u8,
    period_began_at: Option<Instant>,
    picked: Vec<Pick>,
}

/// One message that has been picked.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Pick {
    /// Where it was written.
    pub stream: StreamId,
    /// Dead letters have a list of their own.
    pub is_dead_letter: bool,
    /// The record's key as tasks encode it, if that is what the message has.
    pub stored_key: Option<Vec<u8>>,
    /// Without their ends, if they are long.
    pub key: Option<Start>,
    /// Likewise.
    pub value: Start,
}

/// The first of some bytes.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Start {
    /// As many as are shown.
    pub bytes: Vec<u8>,
    /// Whether there were more.
    pub is_cut: bool,
}

impl Start {
    /// The start of `all`.
    pub fn of(all: &[u8]) -> Start {
        Start { bytes: all[..all.len().min(SHOWN_BYTES_MAX)].into(), is_cut: all.len() > SHOWN_BYTES_MAX }
    }
}

impl Picks {
    /// Whether the next message is to be [added](Self::add_message).
    #[inline]
    pub fn wants_message(&self) -> bool {
        self.messages > 0
    }

    /// `stored_key` is that of its record, unless the message has been given another.
    #[cold]
    pub fn add_message(&mut self, written: Written<'_>, stored_key: Option<&[u8]>) {
        self.messages -= 1;
        self.add(written, stored_key, false);
    }

    /// The same for a dead letter, which it may pass over.
    pub fn offer_dead_letter(&mut self, written: Written<'_>, stored_key: Option<&[u8]>) {
        if let Some(left) = self.dead_letters.checked_sub(1) {
            self.dead_letters = left;
            self.add(written, stored_key, true);
        }
    }

    fn add(&mut self, Written { stream, message }: Written<'_>, stored_key: Option<&[u8]>, is_dead_letter: bool) {
        let stored_key = stored_key.filter(|key| key.len() <= SHOWN_BYTES_MAX).map(<[u8]>::to_vec);
        let (key, value) = (message.key.map(Start::of), Start::of(message.value));
        self.picked.push(Pick { stream, is_dead_letter, stored_key, key, value });
    }

    /// Takes the time of a live step. What a replay writes has mostly been shown already.
    pub fn begin_step(&mut self, live_at: Option<Instant>) {
        if live_at.is_some_and(|now| self.period_began_at.is_none_or(|began_at| now >= began_at + PERIOD)) {
            (self.messages, self.dead_letters, self.period_began_at) = (PICKED_MAX, PICKED_MAX, live_at);
        }
    }

    /// Those of the last step, if it has any.
    pub fn take(&mut self) -> Option<Vec<Pick>> {
        (!self.picked.is_empty()).then(|| std::mem::take(&mut self.picked))
    }
}

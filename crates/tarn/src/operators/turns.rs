//! The calls that wait for their turn: for earlier calls of their key, or until no rollback can take a step afresh (rule 14).
//!
//! A write is made once its step is settled and all earlier calls of its key have ended. A read waits only for earlier writes.
//! None of this is logged, and a key without an open write has no entry here.
//!
//! A successor makes each call again whose reply its log lacks. That is harmless for a write that was answered, since the
//! service remembers it. But a read, or a write that timed out, would then come after the next write. So that one waits until
//! the step with their replies is settled.

use crate::step::KeyBytes;
use foldhash::HashMap;
use std::collections::VecDeque;
use tarn_protocol::Tick;

const HELD: &str = "a call is held until its last wait has ended";

/// Calls are known by their numbers.
pub(super) struct Turns<C> {
    /// Each with how many things it waits for.
    held: HashMap<u64, (C, u8)>,
    queues: HashMap<KeyBytes, Queue>,
    /// None where no step is ever taken afresh.
    unsettled: Option<Unsettled>,
    /// The calls that wait for nothing more.
    pub due: Vec<C>,
}

/// One key's calls, from its first open write on.
#[derive(Default)]
struct Queue {
    /// Each with whether it may write.
    calls: VecDeque<(u64, bool)>,
    /// Whether the first has had its turn, and has yet to end.
    is_open: bool,
    /// Whether a call has ended since the last write's turn that a successor must not make again after the next.
    has_fragile_reply: bool,
}

#[derive(Default)]
struct Unsettled {
    /// Those of the step at hand, whose tick it has yet to be told.
    new: Vec<u64>,
    /// Each with the tick that it waits for, which never falls.
    held: VecDeque<(Tick, u64)>,
}

impl<C> Turns<C> {
    pub fn new() -> Self {
        Turns { held: HashMap::default(), queues: HashMap::default(), unsettled: None, due: Vec::new() }
    }

    pub fn expect_failures(&mut self) {
        self.unsettled = Some(Unsettled::default());
    }

    pub fn has_open_writes(&self) -> bool {
        !self.queues.is_empty()
    }

    /// Takes a call. It `is_first` if all earlier calls of its key have ended.
    #[inline]
    pub fn add(&mut self, key: &[u8], number: u64, call: C, may_write: bool, is_first: impl FnOnce() -> bool) {
        let must_wait = may_write || self.has_open_writes() && self.queues.contains_key(key);
        if !must_wait {
            return self.due.push(call);
        }
        let queue = self.queues.entry(KeyBytes::from_slice(key)).or_default();
        queue.calls.push_back((number, may_write));
        self.held.insert(number, (call, 1));
        if may_write {
            self.await_settling(number);
            self.advance(key, |first| first == number && is_first());
        }
    }

    /// Takes the news that the step at hand has a call's reply. `is_first` tells whether all calls before a given one have ended.
    pub fn end(&mut self, key: &[u8], number: u64, is_fragile: bool, is_first: impl FnOnce(u64) -> bool) {
        let Some(queue) = self.queues.get_mut(key) else { return };
        queue.has_fragile_reply |= is_fragile;
        queue.is_open &= queue.calls.pop_front_if(|(first, _)| *first == number).is_none();
        self.advance(key, is_first);
    }

    fn advance(&mut self, key: &[u8], is_first: impl FnOnce(u64) -> bool) {
        let Some(mut queue) = self.queues.remove(key) else { return };
        while let Some((read, _)) = queue.calls.pop_front_if(|(_, may_write)| !*may_write) {
            self.end_wait(read);
        }
        let Some(&(write, _)) = queue.calls.front() else { return };
        if !queue.is_open && is_first(write) {
            queue.is_open = true;
            if std::mem::take(&mut queue.has_fragile_reply) {
                self.await_settling(write);
            }
            self.end_wait(write);
        }
        self.queues.insert(KeyBytes::from_slice(key), queue);
    }

    fn await_settling(&mut self, number: u64) {
        if let Some(unsettled) = &mut self.unsettled {
            unsettled.new.push(number);
            self.held.get_mut(&number).expect(HELD).1 += 1;
        }
    }

    fn end_wait(&mut self, number: u64) {
        let (_, waits) = self.held.get_mut(&number).expect(HELD);
        *waits -= 1;
        if *waits == 0 {
            self.due.extend(self.held.remove(&number).map(|(call, _)| call));
        }
    }

    /// Ends a step, and tells whether any call waits for it to be settled.
    pub fn hold(&mut self, tick: Tick) -> bool {
        let Some(Unsettled { new, held }) = self.unsettled.as_mut().filter(|it| !it.new.is_empty()) else {
            return false;
        };
        held.extend(new.drain(..).map(|number| (tick, number)));
        true
    }

    pub fn release(&mut self, settled: Tick) {
        while let Some((_, number)) =
            self.unsettled.as_mut().and_then(|it| it.held.pop_front_if(|(tick, _)| *tick <= settled))
        {
            self.end_wait(number);
        }
    }

    pub fn count(&self) -> usize {
        self.held.len()
    }

    /// Whether some call waits only for an earlier one of its key.
    pub fn has_busy_key(&self) -> bool {
        self.held.len() > self.unsettled.as_ref().map_or(0, |it| it.new.len() + it.held.len())
    }
}

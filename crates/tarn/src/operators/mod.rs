//! What stages are made of inside a task.
//!
//! Given the same state and the same step, an operator must do the same thing, whether it was restored a moment ago or
//! has run for hours. So nothing here may depend on when cuts were taken, or on the order of a hash map.

mod answer_room;
pub(crate) mod arrivals;
pub(crate) mod as_of;
pub(crate) mod batch;
pub(crate) mod broadcast;
mod caller;
mod calls;
pub(crate) mod deadlines;
mod hold;
pub(crate) mod join;
mod lanes;
pub(crate) mod left_join;
pub(crate) mod lookup;
mod losses;
pub(crate) mod merge;
pub(crate) mod midway;
pub(crate) mod older_rows;
pub(crate) mod pacing;
pub(crate) mod reorder;
pub(crate) mod roles;
pub(crate) mod rolling;
pub(crate) mod sessions;
pub(crate) mod shuffle;
pub(crate) mod sink;
pub(crate) mod sliding;
pub(crate) mod sort;
pub(crate) mod source;
pub(crate) mod stamps;
pub(crate) mod stateful;
pub(crate) mod stateless;
pub(crate) mod table;
pub(crate) mod time_unit;
mod timeline;
pub(crate) mod timers;
mod turns;
mod values;
mod versions;
pub(crate) mod windows;

use crate::collections::chain;
use crate::step::Step;
use crate::step::fault::Result;
use crate::step::pipe::{Pipe, Reader};
use crate::task::Slots;
use crate::task::editing::{Editing, Setting};
use crate::upgrade::succession::Succession;
use std::rc::Rc;
use tarn_connectors::partition_of;
use tarn_state::State;

/// The slot for the engine's own rows. No stage is given it, so their keys may equal a job's without harm.
pub(crate) const ENGINE_SLOT: u8 = 0;

/// One operator's share of [`Stages`](tarn_plan::program::Stages), whose methods these mirror. Some have other [`roles`] too.
///
/// Whatever says how state is cut, restored, inherited, found, erased, checked or timed has no default, so that a
/// forgotten method does not compile. An operator with less to say calls [`keeps_nothing`] or [`keeps_no_rows`].
pub(crate) trait Operator {
    /// Emits what comes before the step's records, such as the results of timers. The operators after it have begun already.
    fn begin(&mut self, _step: &mut Step<'_>) -> Result<()> {
        Ok(())
    }

    /// Turns the step's batch in each of its input pipes into one in each of its output pipes. A
    /// [`Receiver`](crate::step::fusion::Receiver) has had its records by now, and only ends its step.
    fn run(&mut self, step: &mut Step<'_>) -> Result<()>;

    /// Tells a stage with features what those lack, once it has inherited all that it will.
    fn note_filling(&mut self, _filling: crate::features::Filling) {}

    /// Adds the rows, other than their own, that it would probably use for records with these keys. Queued records are
    /// not decoded for this, so a stage that goes by their times takes them to be close to the last that it saw.
    fn guess_rows(&self, _keys: &[&[u8]], _rows: &mut Vec<Vec<u8>>) {}

    fn restore(&mut self, from: Restore<'_>) -> Result<()>;

    /// Does a short piece of what `restore` left for later. Returns whether all is done.
    fn load_slice(&mut self, _state: &mut State) -> Result<bool> {
        Ok(true)
    }

    /// Straight after `restore`: takes what a standby has decoded, in place of loading it.
    fn use_replica(&mut self, _replica: Box<dyn broadcast::AnyReplica>) {}

    /// Gives up what it keeps decoded, for a standby to go on with.
    fn take_replica(&mut self) -> Option<Box<dyn broadcast::AnyReplica>> {
        None
    }

    /// Gives its part of the meta, which is empty if it has nothing outstanding.
    fn cut(&mut self, state: &mut State) -> Result<Vec<u8>>;

    /// Takes its share of what a namesake in a stopped job had beside rows. It has been restored from nothing.
    fn inherit(&mut self, from: Bequest<'_>) -> Result<()>;

    /// What becomes of a row in its slot if it is discarded and [keeps the records that wait](crate::upgrade::outliving).
    fn outliving_row(&self, _row_key: &[u8], _value: &[u8], _check: KeyCheck<'_>) -> Result<Option<Vec<u8>>> {
        unreachable!("nothing of it outlives a discard")
    }

    /// Notes the keys that [`erase`](Self::erase) would find, apart from those with a value in their own rows. No step logs
    /// this, so it must change nothing.
    fn find(&self, it: &mut Editing<'_>) -> Result<()>;

    /// Removes all that it has for some keys, so that no row is left with their bytes after the next cut.
    fn erase(&mut self, it: &mut Editing<'_>) -> Result<()>;

    /// Fails if it still holds records that are owed to its output, when a backfill ends with no live job after it.
    fn check_at_end(&self, _stage: &str) -> Result<()> {
        Ok(())
    }

    /// Gives a key what the stage's [editor](crate::task::editing::Editor) has read.
    fn set(&mut self, _it: &mut Editing<'_>, _key: &[u8], _setting: &Setting) -> Result<()> {
        unreachable!("its editor has nothing to set")
    }

    /// How much longer the key of a row in its slot is than the key that the row belongs to.
    fn suffix_bytes(&self) -> usize;

    /// The key that one of the rows in its slot belongs to.
    fn key_of_row<'a>(&self, row_key: &'a [u8]) -> &'a [u8] {
        &row_key[..row_key.len().saturating_sub(self.suffix_bytes())]
    }

    /// Fails if it could not read this value in its slot.
    fn check_value(&self, row_key: &[u8], value: &[u8]) -> Result<()>;

    /// The same for a row that is named like those of its [chains](chain), or has an entry of its broadcast state.
    fn check_entry(&self, row_key: &[u8], value: &[u8]) -> Result<()>;

    fn timer_bytes(&self) -> usize;

    fn next_timer_us(&self) -> Option<u64>;

    fn as_merge(&self) -> Option<&dyn merge::Merging> {
        None
    }

    fn order(&self) -> Order;

    /// If it gives records as the watermark moves, when the first of its timers for that is due.
    fn next_event_timer_us(&self) -> Option<u64> {
        None
    }

    /// For the status: what it goes by in event time, if it keeps that in its meta.
    fn deadlines(&self) -> Option<&deadlines::Deadlines>;
}

/// The methods of an [`Operator`] that has no slot and no timers, and keeps all that it has in its meta.
macro_rules! keeps_no_rows {
    () => {
        fn find(&self, _: &mut $crate::task::editing::Editing<'_>) -> $crate::step::fault::Result<()> {
            Ok(())
        }

        fn erase(&mut self, _: &mut $crate::task::editing::Editing<'_>) -> $crate::step::fault::Result<()> {
            unreachable!("only a stage that keeps rows is edited")
        }

        fn suffix_bytes(&self) -> usize {
            0
        }

        fn check_value(&self, _: &[u8], _: &[u8]) -> $crate::step::fault::Result<()> {
            Ok(())
        }

        fn check_entry(&self, _: &[u8], _: &[u8]) -> $crate::step::fault::Result<()> {
            Ok(())
        }

        fn deadlines(&self) -> Option<&$crate::operators::deadlines::Deadlines> {
            None
        }

        fn timer_bytes(&self) -> usize {
            0
        }

        fn next_timer_us(&self) -> Option<u64> {
            None
        }
    };
}

/// The methods of an [`Operator`] that keeps nothing from one step to the next.
macro_rules! keeps_nothing {
    () => {
        $crate::operators::keeps_no_rows!();

        fn restore(&mut self, _: $crate::operators::Restore<'_>) -> $crate::step::fault::Result<()> {
            Ok(())
        }

        fn cut(&mut self, _: &mut tarn_state::State) -> $crate::step::fault::Result<Vec<u8>> {
            Ok(Vec::new())
        }

        fn inherit(&mut self, _: $crate::operators::Bequest<'_>) -> $crate::step::fault::Result<()> {
            Ok(())
        }

        fn order(&self) -> $crate::operators::Order {
            $crate::operators::Order::Keeps
        }
    };
}

pub(crate) use {keeps_no_rows, keeps_nothing};

/// What an operator does to records that come in the order of their event times.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Order {
    /// What it makes of each keeps its place.
    Keeps,
    /// The same, and it fires event-time timers between them. What it makes of those is in order too.
    Fires,
    /// It releases records in that order, however they came.
    Sorts,
    /// It gives records in an order of its own.
    Ends,
    /// The same, and it holds the watermark back until a service has answered.
    Waits,
}

/// The pipes of a stage that has two outputs.
pub(crate) struct Pipes<T, U, V> {
    pub input: Reader<T>,
    pub output: Rc<Pipe<U>>,
    pub side: Rc<Pipe<V>>,
}

/// Fails if a stored record would now have another key.
pub(crate) type KeyCheck<'a> = &'a dyn Fn(&dyn std::any::Any) -> Result<()>;

/// What a stage picks up from.
pub(crate) struct Restore<'a> {
    pub stage: &'a str,
    /// What its `cut` gave.
    pub meta: &'a [u8],
    pub slots: &'a mut Slots,
    pub succession: &'a Succession,
}

/// What a stage had in one task of a stopped job.
pub(crate) struct Bequest<'a> {
    /// What its last `cut` gave, which is not empty.
    pub meta: &'a [u8],
    pub state: &'a mut State,
    pub former_slot: u8,
    /// The heir's.
    pub slot: u8,
    pub had_lineage: bool,
    /// If so, only the records that wait are wanted.
    pub is_discarded: bool,
    pub former_portion: Portion,
    /// The heir's.
    pub portion: Portion,
}

/// Which keys and partitions are one task's.
#[derive(Clone, Copy, Default, PartialEq, serde::Serialize, serde::Deserialize)]
pub(crate) struct Portion {
    pub index: u32,
    pub parallelism: u32,
}

impl Portion {
    pub fn has_key(self, key: &[u8]) -> bool {
        self.parallelism > 0 && partition_of(key, self.parallelism) == self.index
    }

    /// The same bytes, if they are one of its keys.
    fn key(self, key: &[u8]) -> Option<Vec<u8>> {
        self.has_key(key).then(|| key.to_vec())
    }

    /// A chain's name for a stage that now has `slot`, if the chain is of one of its keys.
    fn chain(self, name: &[u8], slot: u8) -> Option<Vec<u8>> {
        chain::owner_of(name).filter(|(_, key)| self.has_key(key)).map(|_| chain::renamed(name, slot))
    }
}

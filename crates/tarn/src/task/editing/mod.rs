//! What `tarn state set` and `tarn erase` do inside a task.
//!
//! The leader turns a request into an [`Action`] for each stage (`prepare.rs`), which is where anything may be refused. The
//! stage's operator then carries it out through an [`Editing`], and that depends only on the state, as any step does.

mod entries;
mod kinds;
mod prepare;

pub(crate) use entries::{Entries, address};
pub(crate) use prepare::{Editor, Parser, Part};

use crate::collections::allowance::Allowance;
use crate::collections::chain::{self, Chain};
use crate::operators::{ENGINE_SLOT, Operator};
use crate::step::fault::Result;
use crate::step::rows::{Rows, Watch};
use crate::task::Slots;
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use tarn_plan::edit::Change;
use tarn_state::State;

/// It pauses after this many rows.
const ROWS_PER_PAUSE: usize = 1024;

#[derive(Serialize, Deserialize)]
enum Action {
    /// With the labels of the collections that the job declares. A task knows only those that it has opened.
    Erase(BTreeSet<String>),
    Set(Setting),
    /// With the labels of the maps that have the keys as [`Entries`].
    EraseEntries(BTreeSet<String>),
}

/// Something that a key is to have. Values are encoded as the stage stores them.
#[derive(Serialize, Deserialize)]
pub(crate) enum Setting {
    /// `None` stands for what a new key has.
    Value(Option<Vec<u8>>),
    /// Each element comes with its id, unless it is a list's.
    Collection {
        label: String,
        elements: Vec<(Option<Vec<u8>>, Vec<u8>)>,
        time_to_live_us: Option<u64>,
    },
    Timers(NewTimers),
    Window {
        start_us: u64,
        value: Vec<u8>,
    },
}

/// When timers are due, by each clock.
#[derive(Default, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub(crate) struct NewTimers {
    pub processing_us: Vec<u64>,
    pub event_us: Vec<u64>,
}

/// One stage's state while some of its keys are edited. No handle of a row outlives any of its calls.
pub(crate) struct Editing<'a> {
    pub keys: &'a BTreeSet<Vec<u8>>,
    pub state: &'a mut State,
    pub clock_us: u64,
    /// See [`Action::Erase`].
    pub collections: BTreeSet<String>,
    /// Whether anything has been set.
    pub has_changed: bool,
    /// The keys that had something. An operator need add only those that may have had no row.
    pub found: BTreeSet<Vec<u8>>,
    /// The rows that have lost a value. Only the operator knows whose they were.
    emptied: Vec<Vec<u8>>,
    /// The stage's slots, oldest first.
    slots: Vec<u8>,
    keep_alive: &'a dyn Fn(),
    watch: Watch,
    row_count: usize,
}

/// See [`Stages::edit`](tarn_plan::program::Stages::edit).
pub(crate) fn make(
    operator: &mut dyn Operator,
    (change, all_slots): (&Change, &Slots),
    clock_us: u64,
    state: &mut State,
    keep_alive: &dyn Fn(),
) -> Result<Vec<bool>> {
    let (keys, mut it) = (&change.keys, Editing::new((change, all_slots), clock_us, state, keep_alive));
    let found = match postcard::from_bytes(&change.action)? {
        Action::Erase(collections) => {
            it.collections = collections;
            operator.erase(&mut it)?;
            it.found.extend(it.emptied.iter().map(|row_key| operator.key_of_row(row_key).to_vec()));
            keys.iter().map(|key| it.found.contains(key)).collect()
        }
        Action::Set(setting) => {
            keys.iter().try_for_each(|key| operator.set(&mut it, key, &setting))?;
            vec![it.has_changed; keys.len()]
        }
        Action::EraseEntries(labels) => {
            it.visit_entries(&labels, |chain, id| chain.remove(id))?;
            keys.iter().map(|key| it.found.contains(key)).collect()
        }
    };
    it.state.end_step();
    Ok(found)
}

/// See [`Stages::find`](tarn_plan::program::Stages::find).
pub(crate) fn find(
    operator: &dyn Operator,
    (change, all_slots): (&Change, &Slots),
    state: &mut State,
    keep_alive: &dyn Fn(),
) -> Result<Vec<bool>> {
    let mut it = Editing::new((change, all_slots), 0, state, keep_alive);
    match postcard::from_bytes(&change.action)? {
        Action::Erase(collections) => {
            it.collections = collections;
            change.keys.iter().try_for_each(|key| it.find_value(key, key))?;
            operator.find(&mut it)?;
        }
        Action::EraseEntries(labels) => it.visit_entries(&labels, |_, _| Ok(()))?,
        Action::Set(_) => unreachable!("the leader asks this only before an erasure"),
    }
    it.state.end_step();
    Ok(change.keys.iter().map(|key| it.found.contains(key)).collect())
}

impl<'a> Editing<'a> {
    fn new(
        (change, slots): (&'a Change, &Slots),
        clock_us: u64,
        state: &'a mut State,
        keep_alive: &'a dyn Fn(),
    ) -> Self {
        let (keys, slots) = (&change.keys, slots.of(&change.stage).map(|(slot, _)| slot).collect());
        let (collections, has_changed, found, emptied, watch, row_count) = Default::default();
        Editing { keys, state, clock_us, collections, has_changed, found, emptied, slots, keep_alive, watch, row_count }
    }

    /// The slot that the stage's chains are named after, and that has its rows unless it has been migrated.
    pub fn slot(&self) -> u8 {
        self.slots[0]
    }

    pub fn rows(&mut self) -> Rows<'_> {
        Rows::new(self.state, &mut self.watch)
    }

    /// Lets the state evict rows, and shows the worker's peers that it is alive.
    pub fn pause(&mut self) -> Result<()> {
        (self.keep_alive)();
        self.state.end_step();
        Ok(self.state.maintain().map(drop)?)
    }

    /// Shows `visit` the key and the slot of every value in the task.
    pub fn scan(&mut self, visit: &mut dyn FnMut(&[u8], u8)) -> Result<()> {
        self.state.scan(|row_key, slot, _| {
            visit(row_key, slot);
            self.row_count += 1;
            self.row_count.is_multiple_of(ROWS_PER_PAUSE).then(self.keep_alive);
            Ok(())
        })
    }

    fn count_row(&mut self) -> Result<()> {
        self.row_count += 1;
        if self.row_count.is_multiple_of(ROWS_PER_PAUSE) { self.pause() } else { Ok(()) }
    }

    /// Notes `key` if the stage has a value in this row.
    pub fn find_value(&mut self, key: &[u8], row_key: &[u8]) -> Result<()> {
        self.count_row()?;
        let row = self.state.resolve_one(row_key)?;
        self.found.extend(self.slots.iter().any(|slot| self.state.get(row, *slot).is_some()).then(|| key.to_vec()));
        Ok(())
    }

    /// Notes the key of a row that is named as a chain is, if there is such a row.
    pub fn find_engine_row(&mut self, name: &[u8]) -> Result<()> {
        self.count_row()?;
        let row = self.state.resolve_one(name)?;
        if self.state.get(row, ENGINE_SLOT).is_some() {
            self.note_owner(name);
        }
        Ok(())
    }

    /// Notes the chain's key if it has an entry.
    pub fn find_chain(&mut self, name: &[u8]) -> Result<()> {
        self.count_row()?;
        if Chain::open(self.rows(), name.to_vec())?.len() > 0 {
            self.note_owner(name);
        }
        Ok(())
    }

    /// Clears one slot of a row, and gives what it held.
    pub fn take(&mut self, row_key: &[u8], slot: u8) -> Result<Option<Vec<u8>>> {
        self.count_row()?;
        let row = self.state.resolve_one(row_key)?;
        let value = self.state.get(row, slot).map(<[u8]>::to_vec);
        self.state.clear(row, slot);
        match value {
            Some(_) if slot == ENGINE_SLOT => self.note_owner(row_key),
            Some(_) => self.emptied.push(row_key.to_vec()),
            None => {}
        }
        Ok(value)
    }

    /// Replaces the stage's value in a row, whichever version of the job wrote it.
    pub fn put_value(&mut self, row_key: &[u8], value: Option<&[u8]>) -> Result<()> {
        self.slots.clone().into_iter().try_for_each(|slot| self.take(row_key, slot).map(drop))?;
        if let Some((value, newest)) = value.zip(self.slots.last()) {
            let row = self.state.resolve_one(row_key)?;
            self.state.set(row, *newest, value);
            self.has_changed = true;
        }
        Ok(())
    }

    /// Removes the stage's value from each key's own row.
    pub fn clear_values(&mut self) -> Result<()> {
        self.keys.iter().try_for_each(|key| self.put_value(key, None))
    }

    /// As [`put_value`](Self::put_value), but it counts as a change even if the key has no value before or after.
    pub fn set_value(&mut self, key: &[u8], value: Option<&[u8]>) -> Result<()> {
        self.has_changed = true;
        self.put_value(key, value)
    }

    pub fn clear_chain(&mut self, name: &[u8]) -> Result<()> {
        loop {
            let mut chain = Chain::open(self.rows(), name.to_vec())?;
            if chain.len() == 0 {
                return chain.erase_head();
            }
            chain.trim(&mut { Allowance::STEP })?;
            self.note_owner(name);
            self.pause()?;
        }
    }

    fn note_owner(&mut self, chain: &[u8]) {
        self.found.extend(chain::owner_of(chain).map(|(_, key)| key.to_vec()));
    }
}

impl Setting {
    /// For a stage that has only a value to set.
    pub fn value(&self) -> Option<&[u8]> {
        let Setting::Value(value) = self else { unreachable!("the leader sends a stage only what its editor takes") };
        value.as_deref()
    }

    /// The start and the value, for a stage that has only windows to set.
    pub fn window(&self) -> (u64, &[u8]) {
        let Setting::Window { start_us, value } = self else { unreachable!("its editor takes only windows") };
        (*start_us, value)
    }
}

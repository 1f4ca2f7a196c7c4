//! Converting a stage's values as they are used, so that a new version of a job need not visit them all at its start.
//!
//! A value's slot tells which version wrote it, and a row has a stage's value in one slot at most. A conversion moves
//! the value into the newest slot. That is an ordinary change to the row, so standbys and checkpoints get it with the
//! next cut, and a replay that starts from before it simply converts the value again.

use crate::step::fault::Result;
use crate::task::Slots;
use crate::upgrade::succession::Succession;
use tarn_plan::query::RowReader;
use tarn_state::{Row, State};

/// Where one stage's values are.
#[derive(Default)]
pub(crate) struct Migration {
    /// That of the values which are as this version keeps them.
    pub slot: u8,
    /// The slots that may have older values, each with the version that wrote them.
    older: Vec<(u8, u32)>,
    stage: String,
    succession: Succession,
}

impl Migration {
    pub fn of(stage: &str, slots: &Slots, succession: &Succession) -> Migration {
        let slot = slots.of(stage).last().map_or(0, |(slot, _)| slot);
        let older = slots.of(stage).filter_map(|(slot, version)| Some((slot, version?))).collect();
        Migration { slot, older, stage: stage.to_owned(), succession: succession.clone() }
    }

    pub fn may_convert(&self) -> bool {
        !self.older.is_empty()
    }

    /// Brings each row's value up to date.
    #[inline]
    pub fn convert(&self, state: &mut State, rows: impl Iterator<Item = Row> + Clone) -> Result<()> {
        for &(slot, version) in &self.older {
            for row in rows.clone() {
                let Some(old) = state.get(row, slot) else { continue };
                let new = self.succession.convert(&self.stage, version, old)?.into_owned();
                state.clear(row, slot);
                state.set(row, self.slot, &new);
            }
        }
        Ok(())
    }

    /// A row's value as this version keeps it. Nothing is written.
    pub fn read(&self, rows: &mut dyn RowReader, key: &[u8]) -> Result<Option<Vec<u8>>> {
        for &(slot, version) in &self.older {
            if let Some(old) = rows.get(key, slot)? {
                return Ok(Some(self.succession.convert(&self.stage, version, &old)?.into_owned()));
            }
        }
        Ok(rows.get(key, self.slot)?)
    }
}

//! Erasing a key's line, and setting the number whose turn it is.

use super::line::read_shelf;
use super::{Line, Lines, Reorder};
use crate::collections::chain::{self, chain_name};
use crate::encoding::Data;
use crate::operators::ENGINE_SLOT;
use crate::step::Step;
use crate::step::fault::{Fault, Result, catch};
use crate::step::pipe::{Rank, Tag};
use crate::task::editing::Editing;

/// If so many numbers in a row have no shelf, the rest are found by a scan. A mistaken number may be anywhere.
const MISSES_MAX: usize = 1 << 16;

impl<T: Data, F> Reorder<T, F> {
    /// The records with lower numbers leave in order, and so do those that then have their turn.
    pub(super) fn set_turn(&mut self, it: &mut Editing<'_>, key: &[u8], next: u64) -> Result<()> {
        let mut line = Line { next: next.max(self.lines.first), ..self.lines.take_whole(it, key)? };
        let mut free = |lineage, record| self.freed.push((key.into(), lineage, record));
        while let Some((_, lineage, record)) = line.waiting.pop_front_if(|(number, ..)| *number < next) {
            free(lineage, record);
        }
        self.unfinished.remove(key);
        line.release(&mut { usize::MAX }, |_| Ok(Vec::new()), free)?;
        it.has_changed = true;
        let row = it.state.resolve_one(key)?;
        self.lines.put_back(&mut it.rows(), key, row, line)
    }

    #[cold]
    pub(super) fn emit_freed(&mut self, step: &mut Step<'_>) -> Result<()> {
        self.released.clear();
        for (key, lineage, record) in self.freed.drain(..) {
            self.released.push((Tag { rank: Rank::FIRST, key: step.keys.add(&key), lineage }, record));
        }
        catch(|| self.emit_released(step)).map_err(|fault| step.stop_at(fault))
    }
}

impl<T: Data> Lines<T> {
    pub(super) fn erase(&mut self, it: &mut Editing<'_>) -> Result<()> {
        for key in it.keys {
            if self.take_whole(it, key)?.is_waiting() {
                it.found.insert(key.clone());
            }
        }
        self.losses.erase(it)?;
        it.clear_values()
    }

    /// A key's line, with all that was on its shelves.
    fn take_whole(&mut self, it: &mut Editing<'_>, key: &[u8]) -> Result<Line> {
        let row = it.state.resolve_one(key)?;
        let (mut line, mut records) = (self.take(&it.rows(), key, row)?, Vec::new());
        let mut take_shelf = |it: &mut Editing<'_>, number: u64| {
            let shelf = it.take(&chain_name(it.slot(), key, &[&number.to_be_bytes()]), ENGINE_SLOT)?;
            let found = shelf.as_deref().map_or(Ok(Vec::new()), read_shelf::<T>)?;
            records.extend(found.into_iter().map(|(lineage, record)| (number, lineage, record)));
            Ok::<_, Fault>(shelf.is_some())
        };
        let (mut numbers, mut misses) = (line.next..=u64::MAX, 0);
        while let Some(number) = numbers.next().filter(|_| line.shelved > 0 && misses < MISSES_MAX) {
            (line.shelved, misses) =
                if take_shelf(it, number)? { (line.shelved - 1, 0) } else { (line.shelved, misses + 1) };
        }
        if std::mem::take(&mut line.shelved) > 0 {
            let (owner, mut numbers) = (Some((it.slot(), key)), Vec::new());
            it.scan(&mut |row_key, slot| {
                let label =
                    chain::label_of(row_key).filter(|_| slot == ENGINE_SLOT && chain::owner_of(row_key) == owner);
                numbers.extend(label.and_then(|(label, _)| label.try_into().ok()).map(u64::from_be_bytes));
            })?;
            numbers.into_iter().try_for_each(|number| take_shelf(it, number).map(drop))?;
        }
        records.extend(line.waiting);
        records.sort_by_key(|(number, ..)| *number);
        Ok(Line { waiting: records.into(), ..line })
    }
}

//! Erasing and setting a key's value, collections and timers.

use super::Memory;
use crate::collections::chain::{Chain, NEVER, chain_name};
use crate::operators::timers::Timers;
use crate::step::fault::Result;
use crate::step::lineage::Lineage;
use crate::stored::label_of_collection;
use crate::task::editing::{Editing, NewTimers, Setting};

impl<K, S> Memory<K, S> {
    pub(super) fn erase(&mut self, it: &mut Editing<'_>) -> Result<()> {
        let mut labels = std::mem::take(&mut it.collections);
        labels.extend(self.catalog.entries.iter().filter_map(|entry| label_of_collection(&entry.part)));
        for key in it.keys {
            labels.iter().try_for_each(|label| it.clear_chain(&chain_name(self.slot, key, &[label.as_bytes()])))?;
        }
        self.purges.timers.remove_chains(it)?;
        self.remove_timers(it)?;
        it.clear_values()
    }

    pub(super) fn set(&mut self, it: &mut Editing<'_>, key: &[u8], setting: &Setting) -> Result<()> {
        it.has_changed = true;
        match setting {
            Setting::Collection { label, elements, time_to_live_us } => {
                let name = chain_name(self.slot, key, &[label.as_bytes()]);
                let expires_us = time_to_live_us.map_or(NEVER, |time_us| it.clock_us.saturating_add(time_us));
                it.clear_chain(&name)?;
                let mut chain = Chain::open(it.rows(), name)?;
                for (id, value) in elements {
                    match id {
                        Some(id) => chain.insert(id, value, expires_us)?,
                        None => chain.push(value, expires_us)?,
                    }
                }
                self.purges.note_write(&mut chain, expires_us)
            }
            Setting::Timers(NewTimers { processing_us, event_us }) => {
                self.remove_timers(it)?;
                let (keeps_lineage, mut lineage) = (self.keeps_lineage, Lineage::of_key(key, it.clock_us));
                for (timers, times_us) in self.both_timers().zip([processing_us, event_us]) {
                    for due_us in times_us {
                        lineage = lineage.child(*due_us);
                        timers.set(*due_us, &if keeps_lineage { lineage.before(key) } else { key.to_vec() });
                    }
                }
                Ok(())
            }
            Setting::Value(_) | Setting::Window { .. } => it.set_value(key, setting.value()),
        }
    }

    fn remove_timers(&mut self, it: &mut Editing<'_>) -> Result<()> {
        let (keys, keeps_lineage) = (it.keys, self.keeps_lineage);
        let is_own = |timer: &[u8]| keys.contains(Lineage::of_stored_timer(timer, keeps_lineage).1);
        keys.iter().try_for_each(|key| it.clear_chain(&super::recurring::name(self.slot, key)))?;
        for timers in self.both_timers() {
            let removed = timers.remove(it, &is_own)?;
            it.found.extend(removed.iter().map(|timer| Lineage::of_stored_timer(timer, keeps_lineage).1.to_vec()));
        }
        Ok(())
    }

    /// Those by the clock, and then any by the watermark.
    fn both_timers(&mut self) -> impl Iterator<Item = &mut Timers> {
        [&mut self.timers].into_iter().chain(self.deadlines.as_mut().map(|deadlines| &mut deadlines.timers))
    }
}

//! Erasing and setting a key's value, collections and timers.

use super::Memory;
use crate::collections::chain::{Chain, NEVER, chain_name};
use crate::operators::timers::Timers;
use crate::step::fault::Result;
use crate::step::lineage::Lineage;
use crate::stored::label_of_collection;
use crate::task::editing::{Editing, NewTimers, Setting};

impl<K, S> Memory<K, S> {
    pub(super) fn find(&self, it: &mut Editing<'_>) -> Result<()> {
        self.chains(it).try_for_each(|name| it.find_chain(&name))?;
        let mut both = [&self.timers].into_iter().chain(self.deadlines.as_ref().map(|deadlines| &deadlines.timers));
        both.try_for_each(|timers| {
            timers.find(it, &|timer| Some(Lineage::of_stored_timer(timer, self.keeps_lineage).1))
        })
    }

    pub(super) fn erase(&mut self, it: &mut Editing<'_>) -> Result<()> {
        self.chains(it).try_for_each(|name| it.clear_chain(&name))?;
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

    /// The name of each collection that one of the keys could have.
    fn chains<'a>(&self, it: &Editing<'a>) -> impl Iterator<Item = Vec<u8>> + use<'a, K, S> {
        let (mut labels, slot) = (it.collections.clone(), self.slot);
        labels.extend(self.catalog.entries.iter().filter_map(|entry| label_of_collection(&entry.part)));
        let names_of =
            move |key: &Vec<u8>| Vec::from_iter(labels.iter().map(|label| chain_name(slot, key, &[label.as_bytes()])));
        it.keys.iter().flat_map(names_of)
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

//! The broadcast state of one task's stages, as its standby keeps it.

use super::Meta;
use crate::operators::broadcast::AnyReplica;
use crate::step::fault::blame;
use std::any::Any;
use std::collections::BTreeMap;
use tarn_plan::program::{BroadcastCache, Failure};
use tarn_state::{State, changed_keys};

/// The most entries that a standby reads ahead, or takes out between two looks at the clock.
const SLICE_ENTRIES_MAX: usize = 256;

/// By the stage's name.
pub(crate) struct Replicas(BTreeMap<String, Box<dyn AnyReplica>>);

impl Replicas {
    /// `None` if there are none.
    pub fn cache_of(replicas: impl Iterator<Item = (String, Box<dyn AnyReplica>)>) -> Option<Box<dyn BroadcastCache>> {
        let replicas = BTreeMap::from_iter(replicas);
        if replicas.is_empty() { None } else { Some(Box::new(Replicas(replicas))) }
    }

    pub fn of(cache: Box<dyn BroadcastCache>) -> BTreeMap<String, Box<dyn AnyReplica>> {
        (cache as Box<dyn Any>).downcast::<Replicas>().expect("a job is given back only its own table_sources").0
    }
}

impl BroadcastCache for Replicas {
    fn note_changes(&mut self, chunk: &[u8]) {
        for replica in self.0.values_mut().filter(|replica| replica.rows() > 0) {
            changed_keys(chunk).for_each(|key| replica.note_changed(key));
        }
    }

    fn follow(&mut self, meta: &[u8], state: &State, has_time: &dyn Fn() -> bool) -> Result<bool, Failure> {
        for (stage, replica) in &mut self.0 {
            let has_followed = blame(stage, || {
                let Meta { slots, parts, .. } =
                    if meta.is_empty() { Meta::default() } else { postcard::from_bytes(meta)? };
                // It has no slot only before its first cut, and then has no entries either.
                let (slot, part) = (slots.find(stage).unwrap_or_default(), parts.get(stage).map_or(&[][..], |it| it));
                // What has been read ahead is wasted when time runs out, so slices start small.
                let mut entries = 1;
                while !replica.follow_slice(slot, part, state, entries, has_time)? {
                    if !has_time() {
                        return Ok(false);
                    }
                    entries = (2 * entries).min(SLICE_ENTRIES_MAX);
                }
                Ok(true)
            })?;
            if !has_followed {
                return Ok(false);
            }
        }
        Ok(true)
    }

    fn rows(&self) -> usize {
        self.0.values().map(|replica| replica.rows()).sum()
    }

    fn into_garbage(self: Box<Self>) -> Box<dyn Iterator<Item = ()>> {
        Box::new(Vec::from_iter(self.0.into_values().map(AnyReplica::into_garbage)).into_iter().flatten())
    }
}

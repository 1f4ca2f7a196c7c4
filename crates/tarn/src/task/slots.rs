//! Which stage has which slot of a task's rows. A slot is never given out twice, so a new version of the job can keep
//! the rows as they are, unless a stage has gone. It gives a migrated stage one more.

use crate::operators::ENGINE_SLOT;
use crate::step::fault::{Fault, Result};
use serde::{Deserialize, Serialize};

const FIRST_SLOT: u8 = ENGINE_SLOT + 1;
const SLOTS_MAX: usize = (u8::MAX - FIRST_SLOT) as usize;

/// In the order of their numbers. Up to stored format 23, a stage that had gone left `None`, and its rows.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Slots(Vec<Option<Owner>>);

#[derive(Clone, Serialize, Deserialize)]
struct Owner {
    stage: String,
    /// If the stage has been migrated since, the last version that put values here.
    until_version: Option<u32>,
}

impl Slots {
    /// The stage's first slot, which its timers and collections are named after.
    pub fn find(&self, stage: &str) -> Option<u8> {
        self.of(stage).next().map(|(slot, _)| slot)
    }

    /// The stage's slots, oldest first. All but the last come with the version whose values they hold.
    pub fn of(&self, stage: &str) -> impl Iterator<Item = (u8, Option<u32>)> {
        let owners = (FIRST_SLOT..u8::MAX).zip(&self.0).filter_map(|(slot, owner)| Some((slot, owner.as_ref()?)));
        owners.filter(move |(_, owner)| owner.stage == stage).map(|(slot, owner)| (slot, owner.until_version))
    }

    /// Whether every slot belongs to a stage that `is_kept`.
    pub fn all_owners(&self, is_kept: impl Fn(&str) -> bool) -> bool {
        self.0.iter().all(|owner| owner.as_ref().is_some_and(|owner| is_kept(&owner.stage)))
    }

    pub fn rename(&mut self, name_of: impl Fn(String) -> String) {
        self.0.iter_mut().flatten().for_each(|owner| owner.stage = name_of(std::mem::take(&mut owner.stage)));
    }

    pub fn claim(&mut self, stage: &str) -> Result<u8> {
        self.find(stage).map_or_else(|| self.add(stage), Ok)
    }

    pub fn has_room_for(&self, count: usize) -> bool {
        self.0.len() + count <= SLOTS_MAX
    }

    /// Leaves the stage's values where `version` put them, and has new ones go into another slot.
    pub fn supersede(&mut self, stage: &str, version: u32) -> Result<()> {
        let Some(owner) = self.0.iter_mut().flatten().rfind(|owner| owner.stage == stage) else { return Ok(()) };
        owner.until_version = Some(version);
        self.add(stage).map(drop)
    }

    fn add(&mut self, stage: &str) -> Result<u8> {
        if !self.has_room_for(1) {
            return Err(Fault::new("too many stages have kept state in its task; put a key_by before it"));
        }
        self.0.push(Some(Owner { stage: stage.to_owned(), until_version: None }));
        Ok(ENGINE_SLOT + self.0.len() as u8)
    }
}

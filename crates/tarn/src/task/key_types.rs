//! Finds that new code makes keys of another type than the stored ones, where no type is declared.
//!
//! Only running the code shows that. So a task notes the types of the keys that it inherits, and stops the job at the
//! first new keys of each input, before they have any effect, unless one of them has such a type.

use crate::interpreter::Interpreter;
use crate::step::fault::{Fault, Result, catch};
use serde::{Deserialize, Serialize};
use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use tarn_protocol::VertexId;

/// What one key shows of the keys that a job's code makes.
#[derive(Clone)]
pub enum KeyType {
    /// The code declares their type.
    Declared,
    /// Nothing, since the key or a part of it is missing.
    Incomplete,
    /// Its type, in words.
    Undeclared(String),
}

type Types = BTreeSet<String>;

/// The inherited types that the job's code has yet to make again. They follow the task's meta, unless there are none.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct KeyTypes {
    /// By the stage's name.
    pub of_stages: BTreeMap<String, Types>,
    /// By the [map's name](Map::name).
    pub of_maps: BTreeMap<String, Types>,
    /// The vertices that have sent a key of one of the stages' types.
    proven: BTreeSet<VertexId>,
}

/// Something that a stage's code gives keys to, by its name.
#[derive(Clone, Copy)]
pub enum Map<'a> {
    /// One of a key's collections.
    Collection(&'a str),
    /// Broadcast state.
    Broadcast(&'a str),
}

impl Map<'_> {
    pub(crate) fn name(self) -> String {
        match self {
            Map::Collection(name) => name.to_owned(),
            Map::Broadcast(_) => self.to_string(),
        }
    }
}

impl std::fmt::Display for Map<'_> {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match self {
            Map::Collection(name) => write!(f, "map \"{name}\""),
            Map::Broadcast(name) => write!(f, "broadcast state \"{name}\""),
        }
    }
}

thread_local! {
    static OF_MAPS: RefCell<BTreeMap<String, Types>> = const { RefCell::new(BTreeMap::new()) };
    /// For each of those that has been given only keys of other types in this step.
    static REFUSALS: RefCell<BTreeMap<String, Fault>> = const { RefCell::new(BTreeMap::new()) };
}

impl KeyTypes {
    pub fn is_empty(&self) -> bool {
        self.of_stages.is_empty() && self.of_maps.is_empty()
    }

    /// Takes on what a former task of the same code still doubted: of any map, and of the stages that `is_heir`.
    pub fn take_on(&mut self, former: KeyTypes, is_heir: impl Fn(&str) -> bool) {
        for (stage, types) in former.of_stages.into_iter().filter(|it| former.proven.is_empty() && is_heir(&it.0)) {
            self.of_stages.entry(stage).or_default().extend(types);
        }
        for (map, types) in former.of_maps {
            self.of_maps.entry(map).or_default().extend(types);
        }
    }

    /// Notes the type of one of a stage's stored keys, and gives it back.
    pub fn note_of_stage(&mut self, stage: &str, key_type: KeyType) -> KeyType {
        if let KeyType::Undeclared(name) = &key_type {
            self.of_stages.entry(stage.to_owned()).or_default().insert(name.clone());
        }
        key_type
    }

    pub fn doubts(&self, from: VertexId) -> bool {
        !self.of_stages.is_empty() && !self.proven.contains(&from)
    }

    /// Holds the keys of a frame against the inherited ones.
    #[cold]
    pub fn vet(&mut self, interpreter: &dyn Interpreter, from: VertexId, keys: &[&[u8]]) -> Result<()> {
        let is_known = |name: &String| self.of_stages.values().any(|stored| stored.contains(name));
        let mut is_proven = false;
        for (stage, stored) in &self.of_stages {
            // Records without a key have an empty one.
            let types = keys.iter().filter(|key| !key.is_empty()).map(|key| interpreter.key_type(stage, key));
            let mut other = None;
            for key_type in types {
                match key_type {
                    KeyType::Incomplete => {}
                    KeyType::Undeclared(name) if !is_known(&name) => other = Some(name),
                    KeyType::Undeclared(_) | KeyType::Declared => {
                        (is_proven, other) = (true, None);
                        break;
                    }
                }
            }
            if let Some(new) = other {
                return Err(refusal(&format!("stage \"{stage}\""), stored, &new, "its key's function a return type"));
            }
        }
        self.proven.extend(is_proven.then_some(from));
        Ok(())
    }

    /// Runs a step, in which [`vet_map_key`] has the types of maps. It fails if a map was given only keys of other types.
    ///
    /// One such key proves nothing: code may look for an entry that it has never had, and then for a fallback.
    pub fn watching_maps(&mut self, step: impl FnOnce() -> Result<()>) -> Result<()> {
        if self.of_maps.is_empty() {
            return step();
        }
        OF_MAPS.set(std::mem::take(&mut self.of_maps));
        let outcome = catch(step);
        self.of_maps = OF_MAPS.take();
        REFUSALS.take().into_values().next().map_or(outcome, Err)
    }
}

/// Call it as a key is looked for in a map, or goes into one.
pub fn vet_map_key(map: Map<'_>, key_type: impl FnOnce() -> KeyType) {
    if OF_MAPS.with_borrow(BTreeMap::is_empty) {
        return;
    }
    let name = map.name();
    let Some(stored) = OF_MAPS.with_borrow(|types| types.get(&name).cloned()) else { return };
    match key_type() {
        KeyType::Incomplete => {}
        KeyType::Undeclared(new) if !stored.contains(&new) => {
            let fault = refusal(&map.to_string(), &stored, &new, "it a type of keys");
            REFUSALS.with_borrow_mut(|all| all.insert(name, fault));
        }
        KeyType::Undeclared(_) | KeyType::Declared => {
            OF_MAPS.with_borrow_mut(|types| types.remove(&name));
            REFUSALS.with_borrow_mut(|all| all.remove(&name));
        }
    }
}

fn refusal(holder: &str, stored: &Types, new: &str, hint: &str) -> Fault {
    let stored = Vec::from_iter(stored.iter().map(String::as_str)).join(" | ");
    Fault::new(format!(
        "{holder} has state for keys of type {stored}, and this version's first key is of type {new}, so it would never \
         find that state. Convert keys to the old type or, if both are meant, give {hint} such as {stored} | {new}"
    ))
}

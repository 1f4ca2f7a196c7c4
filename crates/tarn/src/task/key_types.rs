//! Finds that a new version makes keys of another type than the stored ones, where no type is declared.
//!
//! Only running the code shows that. So a task notes the types of the keys that it inherits, and stops the job at the
//! first new keys of each input, before they have any effect, unless one of them has such a type.

use crate::fault::{Fault, Result};
use crate::interpreter::Interpreter;
use serde::{Deserialize, Serialize};
use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use tarn_protocol::VertexId;

/// What one key shows of the keys that a job's code makes.
pub enum KeyType {
    /// The code declares their type.
    Declared,
    /// Nothing, since the key or a part of it is missing.
    Incomplete,
    /// Its type, in words.
    Undeclared(String),
}

type Types = BTreeSet<String>;

/// The inherited types that the job's code has yet to make again. They follow the task's memo, unless there are none.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct KeyTypes {
    /// By the stage's name.
    pub of_stages: BTreeMap<String, Types>,
    /// By the map's name.
    pub of_maps: BTreeMap<String, Types>,
    /// The vertices that have sent a key of one of the stages' types.
    proven: BTreeSet<VertexId>,
}

thread_local!(static OF_MAPS: RefCell<BTreeMap<String, Types>> = const { RefCell::new(BTreeMap::new()) });

impl KeyTypes {
    pub fn is_empty(&self) -> bool {
        self.of_stages.is_empty() && self.of_maps.is_empty()
    }

    /// Whether the code that inherited these has yet to make a key of a stage, or of some map.
    pub fn is_untried(&self) -> bool {
        !self.of_maps.is_empty() || !self.of_stages.is_empty() && self.proven.is_empty()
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

    /// Hands those of maps to [`vet_map_key`] before a step, or takes them back after it.
    pub fn exchange(&mut self) {
        OF_MAPS.with_borrow_mut(|lent| std::mem::swap(lent, &mut self.of_maps));
    }
}

/// Call it as a key goes into a map. It stops the job if that is the first since an upgrade, and `key_type`
/// gives a type that no inherited key of the map has.
pub fn vet_map_key(map: &str, key_type: impl FnOnce() -> KeyType) {
    let Some(stored) = OF_MAPS.with_borrow(|types| types.get(map).cloned()) else { return };
    match key_type() {
        KeyType::Incomplete => {}
        KeyType::Undeclared(new) if !stored.contains(&new) => {
            refusal(&format!("map \"{map}\""), &stored, &new, "it a type of keys").escape()
        }
        KeyType::Undeclared(_) | KeyType::Declared => drop(OF_MAPS.with_borrow_mut(|types| types.remove(map))),
    }
}

fn refusal(holder: &str, stored: &Types, new: &str, hint: &str) -> Fault {
    let stored = Vec::from_iter(stored.iter().map(String::as_str)).join(" | ");
    Fault::new(format!(
        "{holder} has state for keys of type {stored}, and this version's first key is of type {new}, so it would never \
         find that state. Convert keys to the old type or, if both are meant, give {hint} such as {stored} | {new}"
    ))
}

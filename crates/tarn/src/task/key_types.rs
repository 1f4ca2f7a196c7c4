//! Finds that a new version makes keys of another type than the stored ones, where no type is declared.
//!
//! Only running the code shows that. So a task notes the types of the keys that it inherits, and stops the job at the
//! first new keys, before they have any effect, unless one of them has such a type.

use crate::fault::{Fault, Result};
use crate::interpreter::Interpreter;
use serde::{Deserialize, Serialize};
use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};

type Types = BTreeSet<String>;

/// The inherited types that the job's code has yet to make again. They follow the task's memo, unless there are none.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct KeyTypes {
    /// By the stage's name.
    pub of_stages: BTreeMap<String, Types>,
    /// By the map's name.
    pub of_maps: BTreeMap<String, Types>,
}

thread_local!(static OF_MAPS: RefCell<BTreeMap<String, Types>> = const { RefCell::new(BTreeMap::new()) });

impl KeyTypes {
    pub fn is_empty(&self) -> bool {
        self.of_stages.is_empty() && self.of_maps.is_empty()
    }

    /// Holds a step's keys against the inherited ones.
    #[cold]
    pub fn vet(&mut self, interpreter: &dyn Interpreter, keys: &[&[u8]]) -> Result<()> {
        // Records without a key have an empty one.
        let keys = keys.iter().filter(|key| !key.is_empty());
        let is_known = |name: &String| self.of_stages.values().any(|stored| stored.contains(name));
        for (stage, stored) in &self.of_stages {
            let new = keys.clone().map(|key| interpreter.undeclared_type(stage, key).filter(|it| !is_known(it)));
            match new.collect::<Option<Vec<_>>>().as_deref() {
                None => {}
                Some([]) => return Ok(()),
                Some([new, ..]) => {
                    return Err(refusal(
                        &format!("stage \"{stage}\""),
                        stored,
                        new,
                        "its key's function a return type",
                    ));
                }
            }
        }
        self.of_stages.clear();
        Ok(())
    }

    /// Hands those of maps to [`vet_map_key`] before a step, or takes them back after it.
    pub fn exchange(&mut self) {
        OF_MAPS.with_borrow_mut(|lent| std::mem::swap(lent, &mut self.of_maps));
    }
}

/// Call it as a key goes into a map. It stops the job if that is the first since an upgrade, and `undeclared_type`
/// gives a type that no inherited key of the map has.
pub fn vet_map_key(map: &str, undeclared_type: impl FnOnce() -> Option<String>) {
    let Some(stored) = OF_MAPS.with_borrow(|types| types.get(map).cloned()) else { return };
    if let Some(new) = undeclared_type().filter(|new| !stored.contains(new)) {
        refusal(&format!("map \"{map}\""), &stored, &new, "it a type of keys").escape();
    }
    OF_MAPS.with_borrow_mut(|types| types.remove(map));
}

fn refusal(holder: &str, stored: &Types, new: &str, hint: &str) -> Fault {
    let stored = Vec::from_iter(stored.iter().map(String::as_str)).join(" | ");
    Fault::new(format!(
        "{holder} has state for keys of type {stored}, and this version's first key is of type {new}, so it would never \
         find that state. Convert keys to the old type or, if both are meant, give {hint} such as {stored} | {new}"
    ))
}

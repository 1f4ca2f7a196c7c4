//! The shapes in which a stage has stored its collections.
//!
//! A stage opens its collections only as it runs, so the plan cannot have them all. The stage's meta does, and a
//! collection cannot be opened with a type that would misread it.

use super::{List, Map, Value};
use crate::encoding::{Data, Samples, shape_of_element};
use crate::step::fault::{Fault, Result};
use crate::upgrade::succession::Succession;
use serde::{Deserialize, Serialize};
use std::any::TypeId;
use tarn_plan::shape::{Shape, this_binary, unconfirmed};

/// A kind of collection, with the types in it.
pub(crate) trait Layout: 'static {
    /// What its rows' names have before its own.
    const KIND: &'static str;

    /// Its parts, in words, and the shape of each.
    fn parts(samples: &Samples) -> Vec<(&'static str, Shape)>;

    /// The same for the collection of this name, in words that tell it from any other.
    fn shapes(name: &str, samples: &Samples) -> Vec<(String, Shape)> {
        let parts = Self::parts(samples).into_iter();
        parts.map(|(part, shape)| (format!("{part}{}\"{name}\"", Self::KIND), shape)).collect()
    }
}

impl<V: Data> Layout for Value<'static, V> {
    const KIND: &'static str = "value ";

    fn parts(samples: &Samples) -> Vec<(&'static str, Shape)> {
        vec![("the ", shape_of_element::<V>(samples))]
    }
}

impl<V: Data> Layout for List<'static, V> {
    const KIND: &'static str = "list ";

    fn parts(samples: &Samples) -> Vec<(&'static str, Shape)> {
        vec![("the elements of the ", shape_of_element::<V>(samples))]
    }
}

impl<K: Data, V: Data> Layout for Map<'static, K, V> {
    const KIND: &'static str = "map ";

    fn parts(samples: &Samples) -> Vec<(&'static str, Shape)> {
        vec![
            ("the keys of the ", shape_of_element::<K>(samples)),
            ("the values of the ", shape_of_element::<V>(samples)),
        ]
    }
}

/// What to do about a collection whose type has changed.
pub(crate) const REMEDY: &str = "put the old type back, or give the collection another name";

/// One part of a collection, as it was stored.
#[derive(PartialEq, Serialize, Deserialize)]
pub(crate) struct Entry {
    pub part: String,
    pub shape: Shape,
    /// The last version of the job that has had it.
    version: u32,
    /// A binary whose code has said that its hidden parts are laid out as this one's.
    confirmed_by: Option<u64>,
}

#[derive(Default)]
pub(crate) struct Catalog {
    /// A part has several only if it was inherited from tasks that differed.
    pub entries: Vec<Entry>,
    /// The collections that have been opened since the restore.
    opened: Vec<(TypeId, &'static str)>,
    version: u32,
    confirms_layouts: bool,
    samples: Samples,
}

impl Entry {
    /// Fails if there is a `doubt` about a hidden part, unless this code has answered for that.
    fn settle(&self, doubt: Result<(), String>, next_version: u32) -> Result<()> {
        let doubt = doubt.err().filter(|_| self.confirmed_by != Some(this_binary()));
        doubt.map_or(Ok(()), |how| Err(Fault::new(unconfirmed(&self.part, &how, next_version))))
    }
}

impl Catalog {
    pub fn new(succession: &Succession) -> Catalog {
        let (version, confirms_layouts) = (succession.version, succession.confirms_layouts());
        Catalog { version, confirms_layouts, samples: succession.samples.clone(), ..Catalog::default() }
    }

    /// Adds what a task had stored. A hidden part is refused now, while the old code can still go on.
    pub fn absorb(&mut self, entries: Vec<Entry>) -> Result<()> {
        for mut entry in entries {
            if self.confirms_layouts && entry.version < self.version {
                entry.confirmed_by = Some(this_binary());
            }
            entry.settle(entry.shape.check_origin(), self.version.max(entry.version + 1))?;
            entry.version = self.version;
            if !self.entries.contains(&entry) {
                self.entries.push(entry);
            }
        }
        Ok(())
    }

    #[inline]
    pub fn open<C: Layout>(&mut self, name: &'static str) -> Result<()> {
        if !self.opened.contains(&(TypeId::of::<C>(), name)) {
            self.admit(C::shapes(name, &self.samples))?;
            self.opened.push((TypeId::of::<C>(), name));
        }
        Ok(())
    }

    #[cold]
    fn admit(&mut self, parts: Vec<(String, Shape)>) -> Result<()> {
        let version = self.version;
        for (part, shape) in &parts {
            for stored in self.entries.iter().filter(|entry| entry.part == *part) {
                let changed = |how| Fault::new(format!("the type of {part} has changed: {how}; {REMEDY}"));
                shape.check_reads(&stored.shape).map_err(changed)?;
                stored.settle(shape.check_hidden(&stored.shape), version + 1)?;
            }
        }
        self.entries.retain(|entry| parts.iter().all(|(part, _)| *part != entry.part));
        self.entries.extend(parts.into_iter().map(|(part, shape)| Entry { part, shape, version, confirmed_by: None }));
        self.entries.sort_by(|one, other| one.part.cmp(&other.part));
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    use tarn_plan::shape::Kind;

    /// What a stage of version 0 would have stored in another binary.
    fn foreign_entries() -> Vec<Entry> {
        let origin = serde_json::from_str(r#"{"binary": 1, "stored_type": 1}"#).unwrap();
        let (part, mut shape) = List::<u8>::shapes("sales", &Samples::default()).remove(0);
        shape.0[0].kind = Kind::Hidden(origin);
        vec![Entry { part, shape, version: 0, confirmed_by: None }]
    }

    fn catalog(version: u32, confirms_layouts: bool) -> Catalog {
        Catalog { version, confirms_layouts, ..Catalog::default() }
    }

    #[test]
    fn a_part_that_another_binary_hid_is_refused_before_any_collection_is_opened() {
        assert!(catalog(0, false).absorb(foreign_entries()).is_err());
        assert!(catalog(1, false).absorb(foreign_entries()).is_err());
    }

    #[test]
    fn a_confirmation_outlasts_a_takeover_but_not_the_binary() {
        let (mut first, mut second) = (catalog(1, true), catalog(1, true));
        assert!(first.absorb(foreign_entries()).is_ok() && second.absorb(first.entries).is_ok());
        let of_another = |entry: &Entry| Entry {
            part: entry.part.clone(),
            shape: entry.shape.clone(),
            version: entry.version,
            confirmed_by: Some(2),
        };
        assert!(catalog(1, true).absorb(second.entries.iter().map(of_another).collect()).is_err());
        assert!(second.open::<List<u8>>("sales").is_ok());
    }
}

//! Gives the fields of a message in JSON the names that a type of another language has for them, as a backfill does.

use super::cell::JsonText;
use super::{Wanted, fills_nothing, meant_by};
use serde::de::{Deserialize, Deserializer, MapAccess, Visitor};
use serde_json::Value;
use serde_json::value::RawValue;
use smallvec::SmallVec;
use std::borrow::Cow;
use std::fmt;

/// An object's names, each with the JSON of its value.
#[derive(Default)]
struct Entries<'a>(SmallVec<[(Cow<'a, str>, &'a str); 16]>);

/// Those of an object's entries.
pub(in crate::format) fn names_in(json: &str) -> Option<Vec<Cow<'_, str>>> {
    Some(serde_json::from_str::<Entries<'_>>(json).ok()?.0.into_iter().map(|(name, _)| name).collect())
}

impl Wanted {
    /// The message with the type's names, unless it has those already. It fails for one that fills no field.
    /// Any other mistake is left for the type's own reader to report.
    pub fn respelt(&self, json: &str) -> Result<Option<String>, String> {
        let Wanted::Fields(fields) = self else { return Ok(self.respelt_part(json)) };
        let Ok(entries) = serde_json::from_str::<Entries<'_>>(json) else { return Ok(None) };
        self.check_fills(entries.names())?;
        Ok(entries.respelt(fields))
    }

    /// Refuses an object whose fields have these names, if it has some and none of them is wanted.
    pub(super) fn check_fills<'a>(&self, given: impl Iterator<Item = &'a str> + Clone) -> Result<(), String> {
        let Wanted::Fields(fields) = self else { return Ok(()) };
        let wanted = fields.iter().map(|(name, _)| name.as_str());
        let fills = |name| wanted.clone().any(|it| it == name || super::is_spelling_of(it, name));
        match fields.is_empty() || given.clone().next().is_none() || given.clone().any(fills) {
            true => Ok(()),
            false => Err(fills_nothing(&Vec::from_iter(wanted), &Vec::from_iter(given))),
        }
    }

    fn respelt_part(&self, json: &str) -> Option<String> {
        let entries = || serde_json::from_str::<Entries<'_>>(json).ok();
        match self {
            Wanted::Optional(inner) => inner.respelt_part(json),
            Wanted::Fields(fields) => entries()?.respelt(fields),
            Wanted::Tagged(tag, variants) => {
                let entries = entries()?;
                let is_tag = |name: &str| meant_by(name, [tag.as_str()].into_iter(), entries.names()).is_some();
                let (_, word) = entries.0.iter().find(|(name, _)| is_tag(name))?;
                variants.iter().find(|(it, _)| it == word.trim_matches('"'))?.1.respelt_part(json)
            }
            Wanted::Map(value) if value.has_fields() => entries()?.rewritten(|_, _| Some((None, &**value))),
            Wanted::List(item) if item.has_fields() => respelt_list(json, |_| Some(&**item)),
            Wanted::Tuple(items) if self.has_fields() => respelt_list(json, |index| items.get(index)),
            Wanted::ListedFields(fields) if self.has_fields() => {
                respelt_list(json, |index| Some(&fields.get(index)?.1))
            }
            _ => None,
        }
    }

    fn has_fields(&self) -> bool {
        match self {
            Wanted::Fields(_) | Wanted::Tagged(..) => true,
            Wanted::Optional(part) | Wanted::List(part) | Wanted::Map(part) => part.has_fields(),
            Wanted::Tuple(parts) => parts.iter().any(Wanted::has_fields),
            Wanted::ListedFields(parts) => parts.iter().any(|it| it.1.has_fields()),
            _ => false,
        }
    }
}

fn respelt_list<'w>(json: &str, wanted_at: impl Fn(usize) -> Option<&'w Wanted>) -> Option<String> {
    let items: Vec<&RawValue> = serde_json::from_str(json).ok()?;
    let changes = Vec::from_iter(items.iter().enumerate().map(|(index, it)| wanted_at(index)?.respelt_part(it.get())));
    let written = items.iter().zip(&changes).map(|(item, changed)| changed.as_deref().unwrap_or(item.get()));
    changes.iter().any(Option::is_some).then(|| format!("[{}]", Vec::from_iter(written).join(",")))
}

impl Entries<'_> {
    fn names(&self) -> impl Iterator<Item = &str> + Clone {
        self.0.iter().map(|(name, _)| &**name)
    }

    fn respelt(&self, fields: &[(String, Wanted)]) -> Option<String> {
        // Fields mostly come in the type's order.
        let find = |index: usize, name: &str| fields.get(index).into_iter().chain(fields).find(|it| it.0 == name);
        // Only a field that has no entry of its very name can be filled by another.
        let is_complete = std::cell::LazyCell::new(|| fields.iter().all(|it| self.names().any(|name| it.0 == name)));
        self.rewritten(|index, name| match find(index, name) {
            Some((_, wanted)) => Some((None, wanted)),
            None if *is_complete => None,
            None => {
                let meant = meant_by(name, fields.iter().map(|it| it.0.as_str()), self.names())?;
                Some((Some(meant), &find(index, meant)?.1))
            }
        })
    }

    /// `field_of` takes an entry's place and name. It gives the entry's new name, if any, and what is wanted of its value.
    fn rewritten<'w>(&self, field_of: impl Fn(usize, &str) -> Option<(Option<&'w str>, &'w Wanted)>) -> Option<String> {
        let change = |(index, (name, json)): (usize, &(Cow<'_, str>, &str))| {
            let (new_name, wanted) = field_of(index, name)?;
            let new_json = wanted.respelt_part(json);
            (new_name.is_some() || new_json.is_some())
                .then(|| (index, entry(new_name.unwrap_or(name), new_json.as_deref().unwrap_or(json))))
        };
        let mut changes = self.0.iter().enumerate().filter_map(change).peekable();
        changes.peek()?;
        let mut written = Vec::from_iter(self.0.iter().map(|(name, json)| entry(name, json)));
        changes.for_each(|(index, changed)| written[index] = changed);
        Some(format!("{{{}}}", written.join(",")))
    }
}

fn entry(name: &str, json: &str) -> String {
    format!("{}:{json}", Value::from(name))
}

impl<'a> Deserialize<'a> for Entries<'a> {
    fn deserialize<D: Deserializer<'a>>(json: D) -> Result<Entries<'a>, D::Error> {
        json.deserialize_map(Entries::default())
    }
}

impl<'a> Visitor<'a> for Entries<'a> {
    type Value = Entries<'a>;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("an object")
    }

    fn visit_map<A: MapAccess<'a>>(mut self, mut entries: A) -> Result<Entries<'a>, A::Error> {
        while let Some((JsonText(name), json)) = entries.next_entry::<_, &RawValue>()? {
            self.0.push((name, json.get()));
        }
        Ok(self)
    }
}

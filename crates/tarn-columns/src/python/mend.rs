//! [Mending](crate::mend) a Python value.

use super::restore::put_dict;
use super::{Hint, is_class, json, split, take_value};
use crate::convert::{parse_json, take_flag, take_text};
use crate::mend::{Former, json_name, json_text, new_key, pair_equals, pair_items};
use crate::misfit::Misfit;
use crate::types::Type;
use rmpv::Value;
use tarn_plan::python_values::*;

/// How `_layouts.py` labels the value of a `cached_property`.
const CACHED: &[u8] = b"<cached in ";

impl Hint {
    /// Restores a value that was exported from `original`, which need not fit the hint.
    pub fn mend(&self, plain: &mut &[u8], original: &[u8], out: &mut Vec<u8>) -> Result<(), Misfit> {
        let Some((exported, (head, parts))) = self.exported(original).zip(split(original)) else {
            return self.restore(false, plain, out);
        };
        // No plain value is the start of another of its type.
        if let Some(rest) = plain.strip_prefix(&exported[..]) {
            *plain = rest;
            out.extend(original);
            return Ok(());
        }
        let own_head = head_of(original, &parts);
        match self {
            Hint::Unknown | Hint::Json | Hint::Id | Hint::UsersId => {
                mend_json(&parse_json(take_text(plain))?, original, out)?
            }
            Hint::Optional(_) => self.mend_field(plain, original, out)?,
            Hint::List(item) | Hint::TupleOf(item) => {
                let new = item.plain().take_items(plain);
                let old = Vec::from_iter(parts.iter().map(|part| item.former(part, part)));
                let pairs = pair_items(&new, &old, |it| !it.comes_back(|plain, out| item.restore(false, plain, out)))?;
                put_head(head.tag, new.len() as u64, out);
                for (index, (mut new, pair)) in new.into_iter().zip(pairs).enumerate() {
                    item.mend(&mut new, pair.unwrap_or_default(), out).map_err(|it| it.within(index))?;
                }
            }
            Hint::Tuple(hints) => {
                out.extend(own_head);
                for (index, (hint, part)) in hints.iter().zip(parts).enumerate() {
                    hint.mend(plain, part, out).map_err(|it| it.within(format_args!("_{index}")))?;
                }
            }
            Hint::Dict(key, value) => {
                let (plain_key, entries) = (key.plain(), Vec::from_iter(parts.chunks(2).map(<[_]>::concat)));
                let new = Type::entry(key.plain(), value.plain()).take_items(plain);
                let old = Vec::from_iter(entries.iter().map(|entry| key.former(entry, halves(Some(entry)).0)));
                let keys = Vec::from_iter(new.iter().map(|entry| plain_key.take(&mut { *entry }).stored));
                put_head(DICT, new.len() as u64, out);
                for (mut new, pair) in new.into_iter().zip(pair_equals(&keys, &old).0) {
                    key.mend(&mut new, halves(pair).0, out).map_err(|it| it.within("key"))?;
                    value.mend(&mut new, halves(pair).1, out).map_err(|it| it.within("value"))?;
                }
            }
            Hint::Fields(fields) => {
                let mut entries = Vec::from_iter(parts.chunks(2).map(<[_]>::concat));
                for (name, hint) in fields {
                    let mut entry = Vec::new();
                    put_field(TEXT, name.as_bytes(), &mut entry);
                    let (key_bytes, old) = (entry.len(), entries.iter_mut().find(|old| old.starts_with(&entry)));
                    let value = old.as_ref().map_or(&[NONE][..], |old| &old[key_bytes..]);
                    hint.mend_field(plain, value, &mut entry).map_err(|it| it.within(name))?;
                    match old {
                        Some(old) => *old = entry,
                        None => entries.extend((entry[key_bytes..] != [NONE]).then_some(entry)),
                    }
                }
                put_dict(entries, false, out);
            }
            Hint::Object(id, fields) => {
                assert!(is_class(id, head.bytes), "it has been exported as this class");
                out.extend(own_head);
                for ((name, hint), part) in fields.iter().zip(&parts) {
                    hint.mend_field(plain, part, out).map_err(|it| it.within(name))?;
                }
                parts[fields.len()..].iter().for_each(|others| put_without_cached(others, out));
            }
            Hint::Wrapper(_, inner) => {
                out.extend(own_head);
                inner.mend(plain, parts[0], out)?;
                out.extend(parts[1..].concat());
            }
            _ => self.restore(false, plain, out)?,
        }
        Ok(())
    }

    /// A field that does not fit its hint was exported as a null.
    fn mend_field(&self, plain: &mut &[u8], original: &[u8], out: &mut Vec<u8>) -> Result<(), Misfit> {
        if plain[0] == 0 && original != [NONE] && self.required().exported(original).is_some() {
            return self.restore_field(false, plain, out);
        }
        if take_flag(plain) {
            return self.required().mend(plain, original, out);
        }
        out.extend(original);
        Ok(())
    }

    fn exported(&self, value: &[u8]) -> Option<Vec<u8>> {
        let mut exported = Vec::new();
        self.project(value, &mut exported).map(|()| exported)
    }

    /// A part that is known by its `label`, which has this hint.
    fn former<'a>(&self, stored: &'a [u8], label: &[u8]) -> Former<'a> {
        Former { stored, exported: self.exported(label).expect("the whole has been exported") }
    }
}

/// Copies a part of an object that has been edited. What that has cached may have come from its former fields.
fn put_without_cached(part: &[u8], out: &mut Vec<u8>) {
    let Some((Head { tag: DICT, .. }, parts)) = split(part) else { return out.extend(part) };
    let is_cached =
        |label: &[u8]| split(label).is_some_and(|(head, _)| head.tag == TEXT && head.bytes.starts_with(CACHED));
    put_dict(parts.chunks(2).filter(|entry| !is_cached(entry[0])).map(<[_]>::concat).collect(), false, out);
}

fn head_of<'a>(value: &'a [u8], parts: &[&[u8]]) -> &'a [u8] {
    &value[..value.len() - parts.iter().map(|part| part.len()).sum::<usize>()]
}

/// The key and the value of a dictionary's entry. With no entry, both are empty.
fn halves(entry: Option<&[u8]>) -> (&[u8], &[u8]) {
    let mut rest = entry.unwrap_or_default();
    (take_value(&mut rest, 1).unwrap_or_default(), rest)
}

/// JSON shows objects, tuples and bytes as lists, and all keys as text. `original` is empty for a new value.
fn mend_json(new: &Value, original: &[u8], out: &mut Vec<u8>) -> Result<(), Misfit> {
    let shown = |value, text: fn(&Value) -> Vec<u8>| json::of_value(value).map(|it| text(&it)).unwrap_or_default();
    match (new, split(original)) {
        _ if shown(original, json_text) == json_text(new) => out.extend(original),
        (Value::Array(items), Some((Head { tag: BYTES, .. }, _)))
            if let Some(bytes) = items.iter().map(|it| u8::try_from(it.as_u64()?).ok()).collect::<Option<Vec<_>>>() =>
        {
            put_field(BYTES, &bytes, out)
        }
        (Value::Array(items), Some((Head { tag: tag @ (LIST | TUPLE), .. }, parts))) => {
            let old = Vec::from_iter(parts.iter().map(|stored| Former { stored, exported: shown(stored, json_text) }));
            let is_inexact = |it: &Former<'_>| !it.comes_back_from_json(|json, out| json::put_value(json, false, out));
            let pairs = pair_items(&Vec::from_iter(items.iter().map(json_text)), &old, is_inexact)?;
            put_head(tag, items.len() as u64, out);
            for (index, (item, pair)) in items.iter().zip(pairs).enumerate() {
                mend_json(item, pair.unwrap_or_default(), out).map_err(|it| it.within(index))?;
            }
        }
        (Value::Array(items), Some((Head { tag: OBJECT, .. }, parts))) => {
            if items.len() != parts.len() {
                let (count, wanted) = (items.len(), parts.len());
                return Err(Misfit::new(format!(
                    "it has {count} elements, but stands for an object with {wanted} parts"
                )));
            }
            out.extend(head_of(original, &parts));
            for (item, part) in items.iter().zip(parts) {
                let mut mended = Vec::new();
                mend_json(item, part, &mut mended)?;
                put_without_cached(&mended, out);
            }
        }
        (Value::Map(new), Some((Head { tag: DICT, .. }, parts))) => {
            let (keys, entries) = (parts.iter().step_by(2), Vec::from_iter(parts.chunks(2).map(<[_]>::concat)));
            let has_numbers = !parts.is_empty() && keys.clone().all(|key| matches!(key[0], NATURAL | NEGATIVE));
            let old = Vec::from_iter(
                keys.zip(&entries).map(|(key, stored)| Former { stored, exported: shown(key, json_name) }),
            );
            let (pairs, _) = pair_equals(&Vec::from_iter(new.iter().map(|(key, _)| json_name(key))), &old);
            put_head(DICT, new.len() as u64, out);
            for ((name, value), pair) in new.iter().zip(pairs) {
                match halves(pair).0 {
                    [] => json::put_value(&new_key(name, has_numbers), false, out),
                    key => out.extend(key),
                }
                mend_json(value, halves(pair).1, out).map_err(|it| it.within(name.as_str().unwrap_or_default()))?;
            }
        }
        _ => json::put_value(new, false, out),
    }
    Ok(())
}

//! Restoring a value whose columns a user has changed. At any depth, each part that is still as it was exported keeps
//! its stored bytes, since its columns may not hold all of it.

use crate::convert::{WELL_FORMED, parse_json, take_flag, take_text};
use crate::misfit::Misfit;
use crate::types::{PythonForm, Type, put_length, take_array, take_length, take_sized, with_length};
use rmpv::Value;
use std::collections::{BTreeMap, VecDeque};
use tarn_plan::python_values::{split_repeats, with_repeats_of};

/// A stored value that has been exported.
const SOUND: &str = "it has had columns";

const PARTED: &str = "it held one object in several places, which now differ or have moved; change them all alike, or \
                      make `_exact` null to import them as separate objects";

/// One part of a stored list or map.
pub struct Former<'a> {
    pub stored: &'a [u8],
    /// By this it is found among the new parts.
    pub exported: Vec<u8>,
}

/// For each of a list's `new` items, the stored item that it is or was made from, if any.
///
/// Items may have been moved, added or removed. Those that were changed are known only by their order, so that is
/// refused if others have come or gone too, and one of the candidates `is_inexact` in its columns.
pub fn pair_items<'a>(
    new: &[impl AsRef<[u8]>],
    old: &[Former<'a>],
    is_inexact: impl Fn(&Former<'a>) -> bool,
) -> Result<Vec<Option<&'a [u8]>>, Misfit> {
    let (mut pairs, left) = pair_equals(new, old);
    let changed = Vec::from_iter(pairs.iter_mut().filter(|pair| pair.is_none()));
    if changed.len() == left.len() {
        changed.into_iter().zip(left).for_each(|(pair, former)| *pair = Some(former.stored));
    } else if !changed.is_empty() && left.into_iter().any(is_inexact) {
        return Err(Misfit::new(
            "its columns do not hold its elements exactly, and Tarn cannot tell which of those were changed and which \
             added or removed; do only one of the two in an import, or make `_exact` null",
        ));
    }
    Ok(pairs)
}

/// For each of the `new` parts, the stored one that was exported so. It also gives those that are left.
pub fn pair_equals<'a, 'b>(
    new: &[impl AsRef<[u8]>],
    old: &'b [Former<'a>],
) -> (Vec<Option<&'a [u8]>>, Vec<&'b Former<'a>>) {
    let is_in_place = |at: usize| new.get(at).zip(old.get(at)).is_some_and(|(new, old)| new.as_ref() == old.exported);
    let mut moved = BTreeMap::<&[u8], VecDeque<usize>>::new();
    (0..old.len())
        .filter(|at| !is_in_place(*at))
        .for_each(|at| moved.entry(&old[at].exported).or_default().push_back(at));
    let place_of = |at| if is_in_place(at) { Some(at) } else { moved.get_mut(new[at].as_ref())?.pop_front() };
    let pairs = (0..new.len()).map(place_of).map(|place| Some(old[place?].stored)).collect();
    let mut left = Vec::from_iter(moved.into_values().flatten());
    left.sort_unstable();
    (pairs, left.into_iter().map(|at| &old[at]).collect())
}

/// The same text for all JSON that reads as `value`.
pub fn json_text(value: &Value) -> Vec<u8> {
    serde_json::to_vec(value).unwrap_or_default()
}

/// The name that a map's key has in JSON.
pub fn json_name(key: &Value) -> Vec<u8> {
    key.as_str().map_or_else(|| key.to_string().into(), Vec::from)
}

impl Type {
    /// Takes one value off `bytes`, and gives it with its plain form.
    pub(crate) fn take<'a>(&self, bytes: &mut &'a [u8]) -> Former<'a> {
        let (start, mut exported) = (*bytes, Vec::new());
        self.project(bytes, &mut exported).expect(SOUND);
        Former { stored: &start[..start.len() - bytes.len()], exported }
    }

    /// Like [`restore`](Self::restore), for a value that was exported from `original`.
    pub(crate) fn mend(&self, plain: &mut &[u8], mut original: &[u8], out: &mut Vec<u8>) -> Result<(), Misfit> {
        // No plain value is the start of another of its type.
        if let Some(rest) = plain.strip_prefix(&self.take(&mut { original }).exported[..]) {
            *plain = rest;
            out.extend(original);
            return Ok(());
        }
        match self {
            Type::Option(inner) if plain[0] == 1 && original[0] == 1 => {
                out.push(take_flag(plain).into());
                inner.mend(plain, &original[1..], out)
            }
            Type::Struct(fields) => fields.iter().try_for_each(|(name, field)| {
                field.mend(plain, field.take(&mut original).stored, out).map_err(|it| it.within(name))
            }),
            Type::Array(length, item) if take_length(&mut { *plain }) == Some(*length) => {
                item.mend_items(plain, (*length, original), false, out)
            }
            Type::List(item) | Type::Map(item) => {
                put_length(take_length(&mut { *plain }).expect(WELL_FORMED), out);
                let count = take_length(&mut original).expect(SOUND);
                item.mend_items(plain, (count, original), matches!(self, Type::Map(_)), out)
            }
            Type::Enum(variants) => {
                let number = take_array(&mut original).expect(SOUND);
                let (name, variant) = &variants[u32::from_le_bytes(number) as usize];
                let (mut own, start) = (*plain, out.len());
                self.restore(plain, out)?;
                if take_text(&mut own) != name {
                    return Ok(());
                }
                // The variants before it are null.
                while !take_flag(&mut own) {}
                out.truncate(start + number.len());
                variant.mend(&mut own, original, out).map_err(|it| it.within(name))
            }
            Type::MessagePack => {
                let (json, original) = (parse_json(take_text(plain))?, take_sized(&mut original).expect(SOUND));
                with_length(out, |out| mend_packed(&json, original).map(|value| out.extend(pack(&value))))
            }
            Type::Python(PythonForm::Value, hint) => {
                let (original, mut tree) = (take_sized(&mut original).expect(SOUND), Vec::new());
                hint.mend(plain, split_repeats(original).1, &mut tree)?;
                let whole = with_repeats_of(original, tree).ok_or_else(|| Misfit::new(PARTED));
                with_length(out, |out| whole.map(|whole| out.extend(whole)))
            }
            _ => self.restore(plain, out),
        }
    }

    fn mend_items(
        &self,
        plain: &mut &[u8],
        (count, mut original): (usize, &[u8]),
        is_map: bool,
        out: &mut Vec<u8>,
    ) -> Result<(), Misfit> {
        let (new, mut old) =
            (self.plain().take_items(plain), Vec::from_iter((0..count).map(|_| self.take(&mut original))));
        let pairs = match self {
            Type::Struct(entry) if is_map => {
                let key = entry[0].1.plain();
                old.iter_mut().for_each(|it| it.exported = key.take(&mut &it.exported[..]).exported);
                pair_equals(&Vec::from_iter(new.iter().map(|it| key.take(&mut { *it }).stored)), &old).0
            }
            _ => pair_items(&new, &old, |it| !it.comes_back(|plain, out| self.restore(plain, out)))?,
        };
        new.into_iter().zip(pairs).enumerate().try_for_each(|(index, (mut item, pair))| {
            let mended = match pair {
                Some(original) => self.mend(&mut item, original, out),
                None => self.restore(&mut item, out),
            };
            mended.map_err(|it| it.within(index))
        })
    }

    /// Takes a list of this plain type off `plain`, and gives its items.
    pub(crate) fn take_items<'a>(&self, plain: &mut &'a [u8]) -> Vec<&'a [u8]> {
        (0..take_length(plain).expect(WELL_FORMED)).map(|_| self.take(plain).stored).collect()
    }
}

impl Former<'_> {
    /// Whether `restore` makes its stored bytes of what was exported.
    pub fn comes_back(&self, restore: impl FnOnce(&mut &[u8], &mut Vec<u8>) -> Result<(), Misfit>) -> bool {
        let mut again = Vec::new();
        restore(&mut &self.exported[..], &mut again).is_ok() && again == self.stored
    }

    /// The same for one that was exported as JSON.
    pub fn comes_back_from_json(&self, restore: impl FnOnce(&Value, &mut Vec<u8>)) -> bool {
        self.comes_back(|json, out| serde_json::from_slice(json).map(|it| restore(&it, out)).map_err(Misfit::new))
    }
}

fn pack(value: &Value) -> Vec<u8> {
    let mut bytes = Vec::new();
    rmpv::encode::write_value(&mut bytes, value).expect("a Vec takes any bytes");
    bytes
}

/// The value that `json` stands for, if that was made of the MessagePack `original`. JSON has no bytes, and only text for keys.
fn mend_packed(json: &Value, mut original: &[u8]) -> Result<Value, Misfit> {
    let unpack = |bytes: &mut &[u8]| rmpv::decode::read_value(bytes).expect(SOUND);
    Ok(match (json, unpack(&mut original)) {
        (_, original) if json_text(&original) == json_text(json) => original,
        (Value::Array(items), Value::Binary(_)) => {
            let bytes: Option<_> = items.iter().map(|it| u8::try_from(it.as_u64()?).ok()).collect();
            bytes.map_or_else(|| json.clone(), Value::Binary)
        }
        (Value::Array(items), Value::Array(old)) => {
            let packed = Vec::from_iter(old.iter().map(pack));
            let old =
                Vec::from_iter(old.iter().zip(&packed).map(|(it, stored)| Former { stored, exported: json_text(it) }));
            let is_inexact = |it: &Former<'_>| !it.comes_back_from_json(|json, out| out.extend(pack(json)));
            let pairs = pair_items(&Vec::from_iter(items.iter().map(json_text)), &old, is_inexact)?;
            let mend =
                |(item, pair): (&Value, Option<_>)| pair.map_or_else(|| Ok(item.clone()), |it| mend_packed(item, it));
            Value::Array(items.iter().zip(pairs).map(mend).collect::<Result<_, _>>()?)
        }
        (Value::Map(entries), Value::Map(old)) => {
            let packed = Vec::from_iter(old.iter().map(|(key, value)| [pack(key), pack(value)].concat()));
            let has_numbers = !old.is_empty() && old.iter().all(|(key, _)| key.is_number());
            let old = Vec::from_iter(
                old.iter().zip(&packed).map(|(it, stored)| Former { stored, exported: json_name(&it.0) }),
            );
            let (pairs, _) = pair_equals(&Vec::from_iter(entries.iter().map(|(key, _)| json_name(key))), &old);
            let mend = |((key, value), pair): (&(Value, Value), Option<&[u8]>)| match pair {
                Some(mut entry) => Ok((unpack(&mut entry), mend_packed(value, entry)?)),
                None => Ok((new_key(key, has_numbers), value.clone())),
            };
            Value::Map(entries.iter().zip(pairs).map(mend).collect::<Result<_, Misfit>>()?)
        }
        _ => json.clone(),
    })
}

/// The key for a name that was added to an object. Among keys that are all numbers, it is one too if it can be.
pub fn new_key(name: &Value, has_numbers: bool) -> Value {
    let number = name.as_str().filter(|_| has_numbers).and_then(|name| parse_json(name).ok());
    number.filter(Value::is_number).unwrap_or_else(|| name.clone())
}

//! Which branches of a union a sink's value may go in. A name decides if there is one, and otherwise the value's type.

use super::place::{Place, no_variant_for, short, spelling};
use super::scalars;
use super::value::{AvroShape, AvroValue as V};
use apache_avro::Schema;
use smallvec::SmallVec;
use std::borrow::Cow;

/// The key under which a dictionary has the name of its record.
const BRANCH_KEY: &str = "-type";

#[derive(Clone, Copy)]
pub(super) struct Candidate<'a> {
    /// The lowest whose branch can hold the value is taken.
    pub rank: u8,
    pub index: usize,
    pub branch: Place<'a>,
    pub value: &'a V,
}

pub(super) type Candidates<'a> = SmallVec<[Candidate<'a>; 2]>;

pub(super) fn candidates<'a>(value: &'a V, union: Place<'a>, is_in_option: bool) -> Result<Candidates<'a>, String> {
    let ranked = |value: &'a V, rank: &dyn Fn(usize, Place<'a>) -> Option<u8>| -> Candidates<'a> {
        let candidate = |(index, branch)| Some(Candidate { rank: rank(index, branch)?, index, branch, value });
        union.choices(is_in_option).filter_map(candidate).collect()
    };
    let those = |value, is_one: &dyn Fn(Place<'a>) -> bool| {
        Some(ranked(value, &|_, branch| is_one(branch).then_some(0))).filter(|found| !found.is_empty())
    };
    let at = |value, index| ranked(value, &|it, _| (it == index).then_some(0));
    let named = |name: &str| {
        those(value, &|it| it.name() == Some(name)).or_else(|| those(value, &|it| it.short_name() == Some(short(name))))
    };
    let by_type = || ranked(value, &|_, branch| rank(value, branch));
    let found = match value {
        V::Some(content) => return candidates(content, union, true),
        V::Branch(index, content) => at(content, *index),
        V::Named(name, content) => return named(name).map_or_else(|| candidates(content, union, is_in_option), Ok),
        V::Newtype(name, content) => return named(name).map_or_else(|| candidates(content, union, is_in_option), Ok),
        V::Tuple(items) if items.len() == 1 && by_type().is_empty() => {
            return candidates(&items[0], union, is_in_option);
        }
        V::Pair(pair) => {
            let is_named = |it: Place<'_>| pair[0].text() == Some(it.name().unwrap_or(&spelling(it.underlying())));
            those(&pair[1], &is_named).into_iter().flatten().chain(by_type()).collect()
        }
        V::Fields(AvroShape::Struct(name), _) if union.is_union_of_records() => named(name).unwrap_or_default(),
        V::Fields(shape, fields) => claimed_name(*shape, fields).and_then(|it| named(it.1)).unwrap_or_else(by_type),
        V::Variant { of, name, content: None, .. } if union.branches().any(|it| it.has_symbol(name)) => {
            named(of).or_else(|| those(value, &|it| it.has_symbol(name))).unwrap_or_default()
        }
        V::Variant { name, .. } if let Some(index) = union.branch_named(name) => at(value, index),
        V::Variant { of, position, content, .. } => {
            let misfit = || scalars::misfit(value, union);
            let (index, branch) = union.choices(is_in_option).nth(*position as usize).ok_or_else(misfit)?;
            union.allow_by_position(index)?;
            match content.as_deref() {
                // If its enum stands for one of the branches, it is a symbol that is missing there.
                None if branch.is_null() && named(of).is_none() => at(&V::Null, index),
                None => return Err(misfit()),
                Some(it @ V::Fields(AvroShape::Struct(name), _)) if branch.short_name() == Some(name) => at(it, index),
                // Another variant may be named after this record, and hold the same fields.
                Some(_) if branch.is_record() => return Err(no_variant_for(&branch.to_string())),
                Some(content) => at(content, index),
            }
        }
        _ => by_type(),
    };
    if found.is_empty() { Err(scalars::misfit(value, union)) } else { Ok(found) }
}

/// Which entry of a dictionary names its record, and that name.
pub(super) fn claimed_name<'v>(shape: AvroShape, fields: &'v [(Cow<'static, str>, V)]) -> Option<(usize, &'v str)> {
    let at = (shape == AvroShape::Dictionary).then(|| fields.iter().position(|(key, _)| key == BRANCH_KEY))??;
    Some((at, fields[at].1.text()?))
}

fn rank(value: &V, branch: Place<'_>) -> Option<u8> {
    match (value, branch.schema) {
        (V::Tuple(items), Schema::Record(record)) => (record.fields.len() == items.len()).then_some(0),
        (V::Items(_) | V::Pair(_) | V::Tuple(_), Schema::Array(_)) => Some(1),
        (V::Fields(AvroShape::Map, _), Schema::Map(_)) => Some(0),
        (V::Fields(_, fields), Schema::Record(record)) => {
            let is_whole = record.fields.iter().all(|field| fields.iter().any(|(name, _)| *name == field.name));
            Some(if is_whole { 1 } else { 3 })
        }
        // As a map it stays as it is, while a record that it does not fill would add fields to it.
        (V::Fields(AvroShape::Dictionary, _), Schema::Map(_)) => Some(2),
        (V::Fields(..), Schema::Map(_)) => Some(4),
        (V::Fields(AvroShape::NamedTuple, _), Schema::Array(_)) => Some(5),
        _ => scalars::rank(value, branch),
    }
}

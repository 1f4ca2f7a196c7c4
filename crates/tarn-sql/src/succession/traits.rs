//! What tells apart two rules whose stages have one definition.
//!
//! A rule has no name, and its place in the file means nothing. So it is known by what it does with a stage's rows.

use super::routes::Route;
use crate::expression::Typed;
use crate::meaning::Meaning;
use crate::plan::stream::Kept;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};

/// The kinds of evidence, with the surest first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Kind {
    /// All the others together, so that it shows a rule which has not been edited.
    Whole,
    /// Such as the rule's name.
    Constant,
    /// What the stage and those after it keep.
    State,
    Condition,
    Column,
}

pub const KINDS: [Kind; 5] = [Kind::Whole, Kind::Constant, Kind::State, Kind::Condition, Kind::Column];

/// Short hashes of what the rules that read one stage do from there on.
pub type Traits = BTreeMap<Kind, BTreeSet<String>>;

/// The trait that a column gives its rule.
#[derive(Clone, Copy)]
pub struct Mark(Kind, Meaning);

impl Mark {
    pub fn of(column: &Typed) -> Mark {
        let is_constant = column.expr.as_literal().is_some_and(|it| !it.is_null());
        Mark(if is_constant { Kind::Constant } else { Kind::Column }, column.meaning)
    }
}

/// For each stage but the sources.
pub fn find(kept: &[Kept], outputs: &BTreeMap<String, Vec<Route>>) -> BTreeMap<String, Traits> {
    let kept = BTreeMap::from_iter(kept.iter().map(|it| (&it.stage, it)));
    let mut all = BTreeMap::<String, Traits>::new();
    for (output, route) in outputs.iter().flat_map(|(output, routes)| routes.iter().map(move |it| (output, it))) {
        let mut onward = Traits::from([(Kind::Column, [Meaning::of(output, [route.meaning]).short()].into())]);
        for Mark(kind, meaning) in &route.marks {
            onward.entry(*kind).or_default().insert(meaning.short());
        }
        for hop in route.hops().iter().rev() {
            let mut note = |kind, meaning: Meaning| onward.entry(kind).or_default().insert(meaning.short());
            hop.effect.marks.iter().for_each(|Mark(kind, it)| _ = note(*kind, *it));
            hop.effect.conditions.iter().for_each(|it| _ = note(Kind::Condition, it.meaning()));
            hop.stages.iter().flat_map(|it| &kept[it].contents).for_each(|it| _ = note(Kind::State, *it));
            for stage in &hop.stages {
                let own = all.entry(stage.clone()).or_default();
                for (kind, hashes) in &onward {
                    // Of `a`, `b` and `a AND b`, none has a part to itself.
                    let together = (hashes.len() > 1 && *kind != Kind::Column).then(|| hash_of(hashes));
                    own.entry(*kind).or_default().extend(hashes.iter().cloned().chain(together));
                }
            }
        }
    }
    for own in all.values_mut() {
        own.insert(Kind::Whole, [hash_of(own.values().flatten())].into());
    }
    all
}

fn hash_of<'a>(hashes: impl IntoIterator<Item = &'a String>) -> String {
    Meaning::of("", hashes.into_iter().map(|it| Meaning::of(it, []))).short()
}

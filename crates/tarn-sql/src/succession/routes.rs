//! The ways by which rows reach an output, and what a change to those does to the rows that wait on them.
//!
//! An output keeps nothing, and a rule has no name. So the rules of two versions are matched by their routes. Those that are
//! alike have stayed, and the rest have been edited, added or dropped.

use super::effects::{Clause, Harm, Harmed, Hop, Logic, Path};
use super::traits::Mark;
use crate::expression::Typed;
use crate::meaning::Meaning;
use crate::plan::stream::Kept;
use crate::rows::Slot;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

pub struct Route {
    path: Path,
    /// The id of the slot that fills each of the output's columns.
    slots: Vec<(String, Arc<str>)>,
    /// Those of the query's columns, before they get the output's types.
    pub marks: Vec<Mark>,
    /// Of all the output's columns together.
    pub meaning: Meaning,
    pub rule: Rule,
}

/// What tells a route from another with the same stages. Up to stored format 28, plans had none.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Rule {
    conditions: BTreeSet<Clause>,
    /// Those that are not always null, each with its meaning if it is a constant.
    columns: BTreeMap<String, String>,
    /// What a waiting row that lacks a field already comes to; see [`outcome`].
    #[serde(default)]
    outcomes: BTreeSet<String>,
}

/// Which upgrade has added some fields.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Since {
    Now,
    /// This one, which drops others. If the former's columns are not known, they count as old only then.
    Replacing,
    Earlier,
}

/// A route as it is compared: a source, and then the stages in which rows wait through the upgrade.
pub struct Outline<'a> {
    pub stages: Vec<&'a str>,
    pub rule: Option<&'a Rule>,
}

/// The routes of one output in two versions.
pub struct Matching<'a> {
    before: Vec<Outline<'a>>,
    now: Vec<Outline<'a>>,
    /// For each of the present ones, the former that is like it.
    twins: Vec<Option<usize>>,
}

/// Says that a row which lacks `field` has no value in `column`, or with no column that it is not written.
fn outcome(field: &str, column: Option<&str>) -> String {
    Meaning::of(field, column.map(|it| Meaning::of(it, []))).short()
}

impl Route {
    pub fn new(path: Path, columns: &[(String, (&Slot, &Typed))], marks: Vec<Mark>, kept: &[Kept]) -> Route {
        let written = columns.iter().filter_map(|(name, (_, value))| match value.expr.as_literal() {
            Some(constant) => (!constant.is_null()).then(|| (name.clone(), value.meaning.short())),
            None => Some((name.clone(), String::new())),
        });
        let conditions = path.hops.iter().flat_map(|hop| &hop.effect.conditions).map(|it| it.clause()).collect();
        let slots = columns.iter().map(|(name, (slot, _))| (name.clone(), slot.id.clone())).collect();
        let meaning = Meaning::of("", columns.iter().map(|(_, (_, value))| value.meaning));
        let rule = Rule { conditions, columns: written.collect(), outcomes: BTreeSet::new() };
        let mut route = Route { path, slots, marks, meaning, rule };
        let stages = route.stages();
        let holders = kept.iter().filter(|it| it.holds_rows && stages.contains(&&*it.stage));
        let outcomes = holders.flat_map(|it| it.names.keys().flat_map(|field| route.outcomes(&it.stage, field)));
        route.rule.outcomes = outcomes.collect();
        route
    }

    fn hops_after(&self, holder: &str) -> impl Iterator<Item = &Hop> {
        self.path.hops.iter().skip_while(move |hop| hop.holder.as_deref() != Some(holder)).skip(1)
    }

    /// For a row that waits in `holder` and lacks `field`.
    fn outcomes(&self, holder: &str, field: &str) -> Vec<String> {
        let mut harmed = Harmed::lacking(&[field]);
        for hop in self.hops_after(holder) {
            if hop.effect.conditions.iter().any(|it| harmed.decides(it)) {
                return vec![outcome(field, None)];
            }
            harmed.pass(hop);
        }
        let columns = self.slots.iter().filter(|(_, id)| harmed.of_slot(id) > Harm::None);
        columns.map(|(name, _)| outcome(field, Some(name))).collect()
    }

    pub fn hops(&self) -> &[Hop] {
        &self.path.hops
    }

    /// Its source, and then the stages in which its rows wait.
    pub fn stages(&self) -> Vec<&str> {
        let holders = self.path.hops.iter().filter_map(|hop| hop.holder.as_deref());
        std::iter::once(&*self.path.source).chain(holders).collect()
    }

    /// Whether its rows are the table of the as-of join `stage`.
    pub fn fills(&self, stage: &str) -> bool {
        self.path.hops.iter().any(|it| it.holder.as_deref() == Some(stage) && it.effect.has_table && it.input == 1)
    }

    /// The stages with state that its rows come to, unless they become a table before that.
    pub fn reached(&self) -> impl Iterator<Item = &String> {
        self.path.hops.iter().take_while(|it| !it.effect.has_table || it.input == 0).flat_map(|it| &it.stages)
    }

    /// In words, what goes wrong for a row that waits in `holder` and lacks the `fields`. `formers` are the routes that this one
    /// may have been. With none it is a new rule, which need not write such a row, but must not write it for a false reason.
    pub fn find_harm(&self, holder: &str, fields: &[&str], since: Since, formers: &[&Outline<'_>]) -> Option<String> {
        // What the former version did to such a row has been allowed.
        let allowed = || formers.iter().filter(|_| since == Since::Earlier);
        let is_allowed = |field: &str, column: Option<&str>| {
            allowed().filter_map(|it| it.rule).any(|rule| rule.outcomes.contains(&outcome(field, column)))
        };
        let fields = Vec::from_iter(fields.iter().copied().filter(|field| !is_allowed(field, None)));
        let mut harmed = Harmed::lacking(&fields);
        let bearable = if formers.is_empty() { Harm::Partial } else { Harm::None };
        for hop in self.hops_after(holder) {
            let is_new =
                |it: &&Logic| allowed().filter_map(|it| it.rule).all(|rule| !rule.conditions.contains(&it.clause()));
            for condition in hop.effect.conditions.iter().filter(is_new) {
                let as_before =
                    |it: &&Outline<'_>| harmed.passes_as_before(condition, it.rule.map(|it| &it.conditions));
                let harm = harmed.of_condition(condition);
                if harm > bearable && (harm == Harm::Wrong || !formers.iter().any(as_before)) {
                    return Some("a condition".to_owned());
                }
            }
            let is_new = allowed().all(|it| hop.holder.as_deref().is_none_or(|own| !it.stages.contains(&own)));
            if is_new && hop.effect.keys.get(hop.input).into_iter().flatten().any(|key| harmed.of_slot(key) > bearable)
            {
                return Some("a key".to_owned());
            }
            harmed.pass(hop);
        }
        let is_old = |name: &String| {
            formers.iter().any(|it| it.rule.map_or(since == Since::Replacing, |it| it.columns.contains_key(name)))
        };
        let mut columns =
            self.slots.iter().filter(|(name, _)| !fields.iter().any(|field| is_allowed(field, Some(name))));
        let (name, _) = columns.find(|(name, id)| harmed.of_slot(id) > Harm::None && is_old(name))?;
        Some(format!("column {name}"))
    }
}

impl Outline<'_> {
    /// Whether a constant, such as the name of a rule, shows that the two never write the same row.
    fn is_apart_from(&self, other: &Outline<'_>) -> bool {
        let Some((own, other)) = self.rule.zip(other.rule) else { return false };
        let mut constants = own.columns.iter().filter(|(_, it)| !it.is_empty());
        constants.any(|(name, own)| other.columns.get(name).is_some_and(|it| !it.is_empty() && it != own))
    }

    fn is_like(&self, other: &Outline<'_>) -> bool {
        let has_same_conditions =
            self.rule.zip(other.rule).is_none_or(|(own, other)| own.conditions == other.conditions);
        self.stages == other.stages && has_same_conditions && !self.is_apart_from(other)
    }
}

impl<'a> Matching<'a> {
    pub fn new(before: Vec<Outline<'a>>, now: Vec<Outline<'a>>) -> Matching<'a> {
        let mut twins = Vec::new();
        for route in &now {
            twins.push((0..before.len()).find(|it| !twins.contains(&Some(*it)) && before[*it].is_like(route)));
        }
        Matching { before, now, twins }
    }

    fn dropped(&self) -> impl Iterator<Item = &Outline<'a>> {
        self.before.iter().enumerate().filter(|(index, _)| !self.twins.contains(&Some(*index))).map(|(_, it)| it)
    }

    fn added(&self) -> impl Iterator<Item = &Outline<'a>> {
        self.now.iter().zip(&self.twins).filter(|(_, twin)| twin.is_none()).map(|(it, _)| it)
    }

    /// The former routes through `holder` that the present one at `index` may have been.
    pub fn formers(&self, index: usize, holder: &str) -> Vec<&Outline<'a>> {
        let is_open = |old: &&Outline<'_>| {
            !old.is_apart_from(&self.now[index]) || self.added().all(|other| old.is_apart_from(other))
        };
        match self.twins[index] {
            Some(twin) => vec![&self.before[twin]],
            None => self.dropped().filter(|it| it.stages.contains(&holder)).filter(is_open).collect(),
        }
    }

    /// A stage whose waiting rows the output may miss or get twice, since some rows from a source that `goes_on` now take
    /// another way. That is so if one route has given way to another, or if one has come or gone while another has changed, as
    /// when a rule is split in two.
    pub fn find_move(&self, goes_on: impl Fn(&str) -> bool) -> Option<&'a str> {
        let surplus = |route: &Outline<'_>| {
            let is_same_way = |other: &&Outline<'_>| other.stages == route.stages;
            self.added().filter(is_same_way).count().cmp(&self.dropped().filter(is_same_way).count())
        };
        let mut pairs = self.dropped().flat_map(|old| self.added().map(move |new| (old, new)));
        let (old, new) = pairs.find(|(old, new)| {
            let (has_gone, has_come) = (surplus(old).is_lt(), surplus(new).is_gt());
            old.stages[0] == new.stages[0]
                && goes_on(old.stages[0])
                && old.stages != new.stages
                && (has_gone && has_come || (has_gone || has_come) && !old.is_apart_from(new))
        })?;
        let shared = old.stages.iter().zip(&new.stages).take_while(|(one, other)| one == other).count();
        old.stages.get(shared).or(new.stages.get(shared)).copied()
    }
}

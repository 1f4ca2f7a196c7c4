//! What a job's state means beside its shapes, and whether an earlier version could have it back.

use super::Plan;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};

/// The plan's words for what a stage keeps that has broadcast state.
pub const BROADCAST: &str = "broadcast state";
/// Those for a stage that joins a table as it was. Unlike other tables, its topic cannot give all that back.
pub const VERSIONS: &str = "the versions of a table, and records to join with them";
/// Those for a `reorder`.
pub const WAITING_THEIR_TURN: &str = "records that wait their turn";
/// How the plan's words for a part of a default begin.
pub const DEFAULT_OF: &str = "the default of ";
/// As a length of history in the plan that an import makes up: the files are to have all of it.
pub const IMPORTED_US: u64 = u64::MAX;

/// For each place where a job in another language keeps values, the types that its code declares for their parts.
pub type Hints = BTreeMap<String, BTreeMap<String, String>>;

/// What the next version must know of a job's state, and shapes do not say. Plans before stored format 24 have none.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct Terms {
    /// See [`Hints`].
    pub hints: Hints,
    /// The stages that have a function for timers.
    pub timers: BTreeSet<String>,
    /// For each table and each broadcast state, the sources that are read only to fill it, or to fill others.
    pub changelogs: BTreeMap<String, Vec<String>>,
    /// Whether those are complete. Up to stored format 28 they lacked the sources of any table that the records had met before.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub has_whole_changelogs: bool,
    /// For each lookup, in words: the stages with state, the lookups and the outputs that its records go on to.
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pub after_lookups: BTreeMap<String, BTreeSet<String>>,
    /// For each stage in which records wait, how those reach each output, lookup and stage with state.
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pub sides: BTreeMap<String, BTreeMap<String, Ways>>,
    /// In an import: the sources that had given its state records, and now start at another place.
    #[serde(skip_serializing_if = "BTreeSet::is_empty")]
    pub moved_sources: BTreeSet<String>,
    /// What a compiler has noted for its own check of the next version.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub notes: Option<serde_json::Value>,
    /// For each stage with features, how long each feature's history is kept.
    pub histories_us: BTreeMap<String, BTreeMap<String, u64>>,
    /// The names of its models. Its log says which version of each a step used.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub models: Vec<String>,
}

/// By how many ways something gets the records that also go to a stage in which they wait.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ways {
    /// Before they have waited.
    pub beside: u32,
    /// Once they have.
    pub after: u32,
}

impl Terms {
    /// Fails if a type hint no longer names all that it did, in the same places. Only a reshaping could hold the stored values against it.
    pub(super) fn check_replay_of(&self, former: &Terms) -> Result<(), String> {
        if self.models != former.models {
            return Err("the names of its models differ".into());
        }
        // Only a reshaping notes from when such a feature has its records.
        if let Some((stage, feature)) = self.longer_history_than(former) {
            return Err(format!("in stage {stage:?}, feature {feature:?} is new, or has a longer range or lag"));
        }
        for (place, parts) in &self.hints {
            for (part, is) in parts {
                let Some(was) = former.hints.get(place).and_then(|parts| parts.get(part)) else { continue };
                if is != "object" && !placed_names(was).is_subset(&placed_names(is)) {
                    return Err(format!("in {place}, the type hint of {part} was {was}, and is {is}"));
                }
            }
        }
        Ok(())
    }

    fn longer_history_than(&self, former: &Terms) -> Option<(&String, &String)> {
        self.histories_us.iter().find_map(|(stage, features)| {
            let kept = former.histories_us.get(stage)?;
            let longer = features.iter().find(|(name, own_us)| kept.get(*name).is_none_or(|kept_us| kept_us < own_us));
            longer.map(|(name, _)| (stage, name))
        })
    }

    pub(super) fn is_empty(&self) -> bool {
        *self == Terms::default()
    }
}

/// Each name in a hint, after the names that it is within and its positions in those.
fn placed_names(hint: &str) -> BTreeSet<(Vec<(&str, usize)>, &str)> {
    const MARKS: [char; 5] = ['[', ']', ',', '|', ' '];
    let (mut names, mut within) = (BTreeSet::new(), Vec::new());
    for piece in hint.split_inclusive(MARKS) {
        let name = piece.trim_end_matches(MARKS);
        names.extend((!["", "object"].contains(&name)).then(|| (within.clone(), name)));
        match &piece[name.len()..] {
            "[" => within.push((name, 0)),
            "," => within.last_mut().into_iter().for_each(|(_, position)| *position += 1),
            "]" => _ = within.pop(),
            _ => {}
        }
    }
    names
}

/// If these are the plan's words for a part of a default: the part, and the version that last changed it, or 0.
pub fn default_in(what: &str) -> Option<(&str, u32)> {
    let part = what.strip_prefix(DEFAULT_OF)?;
    let dated = part.rsplit_once(" since version ").and_then(|(part, since)| Some((part, since.parse().ok()?)));
    Some(dated.unwrap_or((part, 0)))
}

impl Plan {
    /// Whether a later version than `version` has migrated, discarded or rewritten any state, or changed a default.
    pub fn changes_state_since(&self, version: u32) -> bool {
        let mut defaults = self.shapes.values().flat_map(BTreeMap::keys).filter_map(|what| default_in(what));
        self.rewritten_in > version
            || self.changes.iter().any(|change| change.since > version)
            || defaults.any(|(_, since)| since > version)
    }

    /// Words for a feature whose history it keeps for a shorter time than a version with these `histories_us`.
    pub fn dropped_history(&self, histories_us: &BTreeMap<String, BTreeMap<String, u64>>) -> Option<String> {
        histories_us.iter().find_map(|(stage, features)| {
            let is_dropped = |(name, kept_us): &(&String, &u64)| match self.terms.histories_us.get(stage) {
                Some(own) => own.get(*name).is_none_or(|own_us| own_us < kept_us),
                None => self.shape(stage, &format!("feature {name:?}")).is_none(),
            };
            features.iter().find(is_dropped).map(|(name, _)| format!("drops history of feature {name:?} in {stage:?}"))
        })
    }

    /// What in this plan could keep the `old` code from going on with all its state, once this one has run.
    pub fn obstacle_to_reverting(&self, old: &Plan) -> Option<String> {
        if self.changes_state_since(old.version) {
            return Some("migrates, discards or rewrites state, or changes a default".into());
        }
        if self.confirms_layouts && self.version > old.version {
            return Some("has types whose layouts only it has confirmed".into());
        }
        let is_readable = |stage: &str| {
            let mut shapes = old.shapes.get(stage).into_iter().flatten();
            shapes.all(|(what, shape)| self.shape(stage, what).is_none_or(|stored| shape.check_reads(stored).is_ok()))
        };
        let is_changed =
            |(stage, kept): &(&String, &String)| old.state.get(*stage) != Some(kept) || !is_readable(stage);
        if let Some((stage, _)) = self.state.iter().find(is_changed) {
            return Some(format!("keeps state in {stage:?} that the old one cannot read"));
        }
        if let Some(stage) = self.terms.timers.difference(&old.terms.timers).next() {
            return Some(format!("sets timers in {stage:?} that the old one has no function for"));
        }
        let other_type = self.terms.hints.iter().find_map(|(place, parts)| {
            let known = old.terms.hints.get(place)?;
            let (part, _) = parts.iter().find(|(part, hint)| known.get(*part) != Some(hint))?;
            Some(format!("may store what the old one cannot read, in {place}: see the type hint of {part}"))
        });
        // A compiler has a hint for each field of the rows that wait.
        let lacking = old.terms.hints.iter().filter(|_| old.terms.notes.is_some()).find_map(|(place, parts)| {
            let own = self.terms.hints.get(place)?;
            let part = parts.keys().find(|part| !own.contains_key(*part))?;
            Some(format!("would leave rows in {place} that lack what the old one needs: see the type hint of {part}"))
        });
        other_type.or(lacking).or_else(|| self.dropped_history(&old.terms.histories_us))
    }
}

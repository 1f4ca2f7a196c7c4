//! What a file may take on from an earlier version of itself.
//!
//! All rows have one type in Rust, so the engine's own checks would pass nearly anything. Each plan therefore has, for each
//! stage, the meaning of what it keeps, and the next version is held against that.

use crate::plan::stream::{Kept, Routes, Term};
use std::collections::BTreeMap;
use tarn::Job;
use tarn::interpreter::{Hints, Plan};

/// Begins the name of a hint that says which stage comes before its own.
const AFTER: &str = "after ";
const HOLDS_ROWS: &str = "holds rows";
/// Begins the name under which an output's routes are noted, and may be discarded.
pub const INSERT_INTO: &str = "INSERT INTO ";

/// `DISCARD STATE 'stage' IN VERSION version`.
pub struct Discard {
    pub stage: String,
    pub version: u32,
}

pub fn declare(job: &Job, kept: &[Kept], outputs: BTreeMap<String, Routes>, discards: Vec<Discard>) {
    job.version(discards.iter().map(|it| it.version).max().unwrap_or(0));
    discards.iter().for_each(|it| job.discard(&it.stage, it.version));
    let of_stages = kept.iter().map(|it| (it.stage.clone(), hints_of(it).collect()));
    job.note_hints(Hints::from_iter(of_stages.chain(outputs.iter().map(|(name, it)| (name.clone(), hint_of(it))))));
    let kept = kept.to_vec();
    job.vet_former(move |former| vet(&kept, &outputs, &discards, former));
}

fn name_of(term: &Term) -> String {
    match term {
        Term::Definition => "definition".to_owned(),
        Term::TypeOf(column) => format!("type of {column}"),
        Term::Aggregate(name) => format!("aggregate {name}"),
    }
}

fn hints_of(kept: &Kept) -> impl Iterator<Item = (String, String)> {
    let marks =
        kept.after.iter().map(|stage| format!("{AFTER}{stage}")).chain(kept.holds_rows.then(|| HOLDS_ROWS.to_owned()));
    kept.terms.iter().map(|(term, words)| (name_of(term), words.clone())).chain(marks.map(|mark| (mark, String::new())))
}

/// The routes are in the hint's name, since the engine would compare its words as those of a type.
fn hint_of(routes: &Routes) -> BTreeMap<String, String> {
    [(serde_json::to_string(routes).expect("it is text"), String::new())].into()
}

/// A stage whose waiting rows an output would miss or get twice, since one of its routes has given way to another from the
/// same source. A route that is only added is a new rule, and one that is only dropped is a rule less.
fn find_move(before: &Routes, now: &Routes, is_inherited: impl Fn(&str) -> bool) -> Option<String> {
    let inherited = |route: &Vec<String>| {
        is_inherited(&route[0]).then(|| Vec::from_iter(route.iter().filter(|it| is_inherited(it)).cloned()))
    };
    let [mut dropped, mut added] = [before, now].map(|routes| Routes::from_iter(routes.iter().filter_map(inherited)));
    added.retain(|route| dropped.iter().position(|it| it == route).map(|same| dropped.remove(same)).is_none());
    let (old, new) = dropped.iter().find_map(|old| Some((old, added.iter().find(|new| new[0] == old[0])?)))?;
    let shared = old.iter().zip(new).take_while(|(one, other)| one == other).count();
    old.get(shared).or(new.get(shared)).cloned()
}

fn vet(kept: &[Kept], outputs: &BTreeMap<String, Routes>, discards: &[Discard], former: &Plan) -> Result<(), String> {
    let (hints, next) = (&former.terms.hints, former.version + 1);
    let is_discarded = |name: &str| {
        let leader = kept.iter().find(|it| it.stage == name).and_then(|it| it.goes_with.as_ref());
        discards.iter().any(|it| (it.stage == name || Some(&it.stage) == leader) && it.version > former.version)
    };
    let is_inherited = |stage: &str| former.state.contains_key(stage) && !is_discarded(stage);
    if let Some(Discard { stage, version }) = discards.iter().find(|it| {
        it.version <= former.version
            && is_inherited(&it.stage)
            && !former.changes.iter().any(|made| made.stage == it.stage && made.since == it.version)
    }) {
        return Err(format!("version {version} has run without discarding {stage}; say IN VERSION {next}"));
    }
    let mut reasons = Vec::new();
    for stage in former.state.keys().filter(|stage| is_inherited(stage)) {
        let has_hint = |name: &str| hints.get(stage).is_some_and(|it| it.contains_key(name));
        let loss = match former.vertices.iter().any(|it| it.source.is_some() && it.stages.first() == Some(stage)) {
            true => ", so that any table of its stream reads that from the start, and its rows are written again,",
            false if has_hint(HOLDS_ROWS) => ", and what waits there for the watermark,",
            false => "",
        };
        let discard =
            format!("give up its state{loss} with DISCARD STATE '{}' IN VERSION {next};", stage.replace('\'', "''"));
        let Some(own) = kept.iter().find(|it| it.stage == *stage) else {
            reasons.push(format!("{stage} has state, but is gone or has another name. Put it back, or {discard}"));
            continue;
        };
        let stored = |term: &Term| hints.get(stage).and_then(|it| it.get(&name_of(term)));
        let is_changed =
            |(term, words): &(&Term, &String)| stored(term).map_or(**term == Term::Definition, |it| it != *words);
        let is_moved = |other: &&Kept| {
            is_inherited(&other.stage)
                && own.after.contains(&other.stage) != has_hint(&format!("{AFTER}{}", other.stage))
        };
        reasons.extend(match (own.terms.iter().find(is_changed), kept.iter().find(is_moved)) {
            (Some((Term::Definition, _)), _) => Some(format!(
                "the definition of {stage}, or of the rows that it reads, has changed, so its state would be misread. Put it back, or {discard}"
            )),
            (Some((term @ Term::TypeOf(column), now)), _) => {
                Some(format!("column {column} was {} and is now {now}, but rows wait in {stage}. Put it back, or {discard}", stored(term).map_or("", |it| it)))
            }
            (Some((Term::Aggregate(name), _)), _) => {
                Some(format!("the definition of {name} in {stage} has changed. Give it another name, under which it starts with the next windows."))
            }
            (None, Some(Kept { stage: other, .. })) => Some(format!(
                "{stage} would miss the rows that wait in {other}, or get them twice, since it has moved past that. Put it back, or {discard}"
            )),
            (None, None) => None,
        });
    }
    for Kept { stage, table_sources, .. } in kept.iter().filter(|it| !is_inherited(&it.stage)) {
        reasons.extend(table_sources.iter().find(|it| is_inherited(it)).map(|table| {
            format!(
                "{stage} would start empty, and never get the rows that table {table} has read already. Declare a second \
                 table of the same stream, and join that"
            )
        }));
    }
    for (output, routes) in outputs.iter().filter(|(output, _)| !is_discarded(output)) {
        let before = hints.get(output).and_then(|it| serde_json::from_str(it.keys().next()?).ok()).unwrap_or_default();
        reasons.extend(find_move(&before, routes, is_inherited).map(|stage| {
            format!(
                "{output} would miss the rows that wait in {stage}, or get them twice, since it has moved past that. Put it \
                 back, or accept that with DISCARD STATE '{}' IN VERSION {next};",
                output.replace('\'', "''")
            )
        }));
    }
    if reasons.is_empty() { Ok(()) } else { Err(reasons.join("\n")) }
}

//! What a file may take on from an earlier version of itself.
//!
//! All rows have one type in Rust, so the engine's own checks would pass nearly anything. Each plan therefore has, for each
//! stage, the meaning of what it keeps, and the next version is held against that.

use crate::plan::stream::{Kept, Term};
use tarn::Job;
use tarn::interpreter::{Hints, Plan};

/// Begins the name of a hint that says which stage comes before its own.
const AFTER: &str = "after ";
const HOLDS_ROWS: &str = "holds rows";

/// `DISCARD STATE 'stage' IN VERSION version`.
pub struct Discard {
    pub stage: String,
    pub version: u32,
}

pub fn declare(job: &Job, kept: &[Kept], discards: Vec<Discard>) {
    job.version(discards.iter().map(|it| it.version).max().unwrap_or(0));
    discards.iter().for_each(|it| job.discard(&it.stage, it.version));
    job.note_hints(kept.iter().map(|it| (it.stage.clone(), hints_of(it).collect())).collect::<Hints>());
    let kept = kept.to_vec();
    job.vet_former(move |former| vet(&kept, &discards, former));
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

fn vet(kept: &[Kept], discards: &[Discard], former: &Plan) -> Result<(), String> {
    let (hints, next) = (&former.terms.hints, former.version + 1);
    let is_inherited = |stage: &str| {
        former.state.contains_key(stage) && !discards.iter().any(|it| it.stage == stage && it.version > former.version)
    };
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
        let loss = if has_hint(HOLDS_ROWS) { ", and what waits there for the watermark," } else { "" };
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
    if reasons.is_empty() { Ok(()) } else { Err(reasons.join("\n")) }
}

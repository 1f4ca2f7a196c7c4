//! What a file may take on from an earlier version of itself.
//!
//! All rows have one type in Rust, so the engine's own checks would pass nearly anything. Each plan therefore has, for each
//! stage, the meaning of what it keeps and the fields of its rows, and the next version is held against that.

pub mod effects;
pub mod filling;
mod gaps;
mod names;
pub mod routes;
pub mod traits;

use crate::plan::stream::{Kept, Term};
use crate::rows::Side;
use crate::syntax::UNNAMED;
use names::Pairing;
use routes::{Matching, Outline, Route, Rule, Since};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use tarn::Job;
use tarn::interpreter::{Compiler, Hints, Opening, Past, Plan, Renames};
use traits::Traits;

const DEFINITION: &str = "definition";
/// Begins the name of the hint for each field of a stage's rows.
const TYPE_OF: &str = "type of ";
/// Begins the name of a hint that says which stage comes before its own.
const AFTER: &str = "after ";
/// Begins the name of the hint for each aggregate of a window that its author has named.
const AGGREGATE: &str = "aggregate ";
const HOLDS_ROWS: &str = "holds rows";
/// Begins the name under which an output's routes are noted, and may be discarded.
pub const INSERT_INTO: &str = "INSERT INTO ";

/// `DISCARD STATE 'stage' IN VERSION version`.
pub struct Discard {
    pub stage: String,
    pub version: u32,
}

struct Version {
    kept: Vec<Kept>,
    outputs: BTreeMap<String, Vec<Route>>,
    discards: Vec<Discard>,
    traits: BTreeMap<String, Traits>,
}

/// What a plan has beside its hints. A replay compares those, and may differ in these.
#[derive(Serialize, Deserialize)]
struct Notes {
    /// For each output, one for each of the routes in its hint.
    rules: BTreeMap<String, Vec<Rule>>,
    /// See [`Kept::meanings`].
    meanings: BTreeMap<String, BTreeMap<String, String>>,
    #[serde(default)]
    traits: BTreeMap<String, Traits>,
    /// See [`Kept::lag`].
    #[serde(default)]
    lags_us: BTreeMap<String, u64>,
}

/// One version, and the plan of the one that it is to go on from.
struct Upgrade<'a> {
    own: &'a Version,
    former: &'a Plan,
    notes: Option<Notes>,
}

pub fn declare(job: &Job, kept: &[Kept], outputs: BTreeMap<String, Vec<Route>>, discards: Vec<Discard>) {
    job.version(discards.iter().map(|it| it.version).max().unwrap_or(0));
    discards.iter().for_each(|it| job.discard(&it.stage, it.version));
    let of_stages = kept.iter().map(|it| (it.stage.clone(), hints_of(it).collect()));
    let of_outputs = outputs.iter().map(|(name, it)| (name.clone(), hint_of(it.iter().map(Route::stages))));
    job.note_hints(Hints::from_iter(of_stages.chain(of_outputs)));
    job.compiled_by(Version { kept: kept.to_vec(), traits: traits::find(kept, &outputs), outputs, discards });
}

fn name_of(term: &Term) -> String {
    match term {
        Term::Definition => DEFINITION.to_owned(),
        Term::TypeOf(column) => format!("{TYPE_OF}{column}"),
        Term::Aggregate(name) => format!("{AGGREGATE}{name}"),
    }
}

fn hints_of(kept: &Kept) -> impl Iterator<Item = (String, String)> {
    let marks =
        kept.after.iter().map(|stage| format!("{AFTER}{stage}")).chain(kept.holds_rows.then(|| HOLDS_ROWS.to_owned()));
    kept.terms.iter().map(|(term, words)| (name_of(term), words.clone())).chain(marks.map(|mark| (mark, String::new())))
}

/// The routes are in the hint's name, since the engine would compare its words as those of a type.
fn hint_of(routes: impl Iterator<Item: Serialize>) -> BTreeMap<String, String> {
    [(serde_json::to_string(&Vec::from_iter(routes)).expect("it is text"), String::new())].into()
}

fn routes_in(hint: &BTreeMap<String, String>) -> Vec<Vec<String>> {
    hint.keys().next().and_then(|it| serde_json::from_str(it).ok()).unwrap_or_default()
}

fn is_of_right(id: &str) -> bool {
    id.starts_with(&Side::Right.id(""))
}

impl Notes {
    fn of(plan: &Plan) -> Option<Notes> {
        Notes::deserialize(plan.terms.notes.as_ref()?).ok()
    }

    fn to_value(&self) -> serde_json::Value {
        serde_json::to_value(self).expect("it is text")
    }
}

impl Version {
    fn kept(&self, stage: &str) -> Option<&Kept> {
        self.kept.iter().find(|it| it.stage == stage)
    }
}

impl Compiler for Version {
    fn notes(&self) -> serde_json::Value {
        let rules =
            self.outputs.iter().map(|(name, all)| (name.clone(), all.iter().map(|it| it.rule.clone()).collect()));
        let meanings =
            self.kept.iter().filter(|it| !it.meanings.is_empty()).map(|it| (it.stage.clone(), it.meanings.clone()));
        let lags_us = self.kept.iter().filter_map(|it| Some((it.stage.clone(), it.lag?.as_micros() as u64))).collect();
        Notes { rules: rules.collect(), meanings: meanings.collect(), traits: self.traits.clone(), lags_us }.to_value()
    }

    fn rename(&self, former: &mut Plan) -> Renames {
        let renames = Pairing::new(self, former).renames(self, former);
        if !renames.is_empty() {
            names::apply(&renames, former);
        }
        renames
    }

    fn vet(&self, former: &Plan) -> Result<(), String> {
        Upgrade { own: self, former, notes: Notes::of(former) }.vet()
    }

    fn can_use_records(&self, stage: &str, former: &Plan) -> bool {
        Upgrade { own: self, former, notes: None }.can_use_rows(stage)
    }

    fn is_source(&self, stage: &str) -> bool {
        self.kept(stage).is_some_and(|it| it.lag.is_some())
    }

    fn openings(&self, former: &Plan) -> Vec<Opening> {
        Upgrade { own: self, former, notes: Notes::of(former) }.openings()
    }

    fn vet_past(&self, former: &Plan, past: &Past) -> Result<(), String> {
        let upgrade = Upgrade { own: self, former, notes: Notes::of(former) };
        let mut checked = self.outputs.iter().filter(|(output, _)| !upgrade.is_discarded(output));
        checked.find_map(|(output, routes)| upgrade.find_early_use(output, routes, past)).map_or(Ok(()), Err)
    }
}

impl<'a> Upgrade<'a> {
    fn vet(&self) -> Result<(), String> {
        let Upgrade { own: Version { kept, outputs, discards, .. }, former, .. } = self;
        if let Some(Discard { stage, version }) = discards.iter().find(|it| {
            it.version <= former.version
                && self.is_inherited(&it.stage)
                && !former.changes.iter().any(|made| made.stage == it.stage && made.since == it.version)
        }) {
            return Err(format!(
                "version {version} has run without discarding {stage}; say IN VERSION {}",
                former.version + 1
            ));
        }
        let pairing = Pairing::new(self.own, former);
        if let Some(reason) = pairing.doubtful.iter().find_map(|stage| self.find_doubt(stage)) {
            return Err(reason);
        }
        // Only a savepoint's stages have not been renamed by now.
        if let Some((old, new)) = pairing.renames(self.own, former).iter().find(|(_, new)| self.kept(new).is_some()) {
            return Err(format!(
                "{old} is now called {new}, since rules that name their stages alike are in another order. Start with the rules \
                 of the savepoint in their order, and any new ones after them, and then upgrade"
            ));
        }
        let inherited = former.state.keys().filter(|stage| self.is_inherited(stage));
        let mut reasons = Vec::from_iter(inherited.filter_map(|stage| self.find_misreading(stage)));
        reasons.extend(kept.iter().filter_map(|it| self.find_empty_table(it)));
        // What waits where is known only once the stages are settled.
        if reasons.is_empty() {
            let checked = outputs.iter().filter(|(output, _)| !self.is_discarded(output));
            reasons.extend(checked.filter_map(|(output, routes)| self.find_loss(output, routes)));
        }
        if reasons.is_empty() { Ok(()) } else { Err(reasons.join("\n")) }
    }

    fn kept(&self, stage: &str) -> Option<&'a Kept> {
        self.own.kept(stage)
    }

    fn hint(&self, stage: &str, name: &str) -> Option<&'a String> {
        self.former.terms.hints.get(stage)?.get(name)
    }

    fn is_discarded(&self, name: &str) -> bool {
        let leader = self.kept(name).and_then(|it| it.goes_with.as_ref());
        self.own
            .discards
            .iter()
            .any(|it| (it.stage == name || Some(&it.stage) == leader) && it.version > self.former.version)
    }

    fn is_inherited(&self, stage: &str) -> bool {
        self.former.state.contains_key(stage) && !self.is_discarded(stage)
    }

    /// Whether it is an as-of join that starts without its table, which goes with any of its sources.
    fn loses_table(&self, own: &Kept) -> bool {
        own.has_table && (!self.is_inherited(&own.stage) || own.table_sources.iter().any(|it| self.is_discarded(it)))
    }

    /// Whether the rows that wait in `stage` are still there after the upgrade.
    fn keeps_rows(&self, stage: &str) -> bool {
        self.is_inherited(stage) || self.kept(stage).is_some_and(|it| it.has_table) && self.can_use_rows(stage)
    }

    /// Whether an as-of join, or a range that an earlier release has left rows in, could go on with those after a discard.
    fn can_use_rows(&self, stage: &str) -> bool {
        self.kept(stage).filter(|_| self.former.state.contains_key(stage)).is_some_and(|own| match &own.sort {
            Some(sort) => self.is_inherited(sort) && self.hint(stage, &format!("{AFTER}{sort}")).is_some(),
            None => self.find_change(own).is_none() && self.find_passed(own).is_none(),
        })
    }

    fn find_change(&self, own: &'a Kept) -> Option<(&'a Term, &'a String)> {
        own.terms.iter().find(|(term, words)| match (term, self.hint(&own.stage, &name_of(term))) {
            (Term::TypeOf(id), _) if is_of_right(id) && self.loses_table(own) => false,
            (term, stored) => stored.map_or(**term == Term::Definition, |it| it != *words),
        })
    }

    /// A stage with waiting rows that was before this one and is not now, or the other way round.
    fn find_passed(&self, own: &Kept) -> Option<&'a str> {
        let is_passed = |other: &&Kept| {
            own.after.contains(&other.stage) != self.hint(&own.stage, &format!("{AFTER}{}", other.stage)).is_some()
                && (self.is_inherited(&other.stage) || other.has_table && self.find_change(other).is_none())
        };
        self.own.kept.iter().find(is_passed).map(|it| &*it.stage)
    }

    fn discarding(&self, name: &str) -> String {
        format!("DISCARD STATE '{}' IN VERSION {};", name.replace('\'', "''"), self.former.version + 1)
    }

    /// The advice to discard a stage, with what that costs.
    fn giving_up(&self, stage: &str) -> String {
        let is_source = self.former.vertices.iter().any(|it| it.source.is_some() && it.stages[0] == stage);
        let loss = match self.hint(stage, HOLDS_ROWS) {
            _ if self.only_fills_tables(stage) => {
                ", so that its joins start empty and are filled from the start of its stream, which must still have every row,"
            }
            _ if is_source => {
                ", so that any table of its stream reads that from the start, and its rows are written again,"
            }
            Some(_) => ", and what waits there for the watermark,",
            None => "",
        };
        format!("give up its state{loss} with {}", self.discarding(stage))
    }

    /// Whether reading `source` again would only fill the tables of as-of joins anew.
    fn only_fills_tables(&self, source: &str) -> bool {
        let joins = Vec::from_iter(self.own.kept.iter().filter(|it| it.table_sources.contains(source)));
        let mut routes = self.own.outputs.values().flatten().filter(|it| it.stages()[0] == source);
        !joins.is_empty()
            && routes.all(|route| {
                route
                    .stages()
                    .get(1)
                    .is_some_and(|first| route.fills(first) && joins.iter().any(|it| it.stage == *first))
            })
    }

    /// Why `stage` may not take its namesake's state, or start without, though nothing shows which rule has had that.
    fn find_doubt(&self, stage: &str) -> Option<String> {
        let passes = |route: &Route| route.hops().iter().flat_map(|hop| &hop.stages).any(|it| it == stage);
        let mut outputs = self.own.outputs.iter().filter(|(_, routes)| routes.iter().any(passes));
        let (output, _) = outputs.find(|(output, _)| !self.is_discarded(output) && !self.is_discarded(stage))?;
        Some(format!(
            "several rules of {output} have a stage like {stage}, and so much has changed that nothing shows which has had which \
             state. Change only one of them in each upgrade, or first give each a constant column such as its name. Or have them \
             go by their order in the file, with {}",
            self.discarding(output)
        ))
    }

    /// Why the state of `stage` cannot be taken on.
    fn find_misreading(&self, stage: &str) -> Option<String> {
        let discard = || self.giving_up(stage);
        let Some(own) = self.kept(stage) else {
            return Some(format!("{stage} has state, but is gone or has another name. Put it back, or {}", discard()));
        };
        match self.find_change(own) {
            Some((Term::Definition, _)) => Some(format!(
                "the definition of {stage}, or of the rows that it reads, has changed, so its state would be misread. Put it back, or {}",
                discard()
            )),
            Some((term @ Term::TypeOf(column), now)) => Some(format!(
                "column {column} was {} and is now {now}, but rows wait in {stage}. Put it back, or {}",
                self.hint(stage, &name_of(term))?,
                discard()
            )),
            Some((Term::Aggregate(name), _)) => Some(format!(
                "the definition of {name} in {stage} has changed. Give it another name, under which it starts with the next windows."
            )),
            None => self.find_passed(own).map(|other| {
                format!(
                    "{stage} would miss the rows that wait in {other}, or get them twice, since it has moved past that. Put it back, or {}",
                    discard()
                )
            }),
        }
    }

    fn find_empty_table(&self, own @ Kept { stage, table_sources, .. }: &Kept) -> Option<String> {
        let table = table_sources.iter().find(|it| self.loses_table(own) && self.is_inherited(it))?;
        Some(format!(
            "{stage} would start empty, and never get the rows that table {table} has read already. Declare a second table of \
             the same stream, and join that{}",
            self.or_reading_again(table)
        ))
    }

    fn or_reading_again(&self, table: &str) -> String {
        if self.only_fills_tables(table) {
            format!(". Or, for table {table}, {}", self.giving_up(table))
        } else {
            String::new()
        }
    }

    /// The ids of the fields that this version would look for in the rows of a stage, and not find there.
    fn lacking_fields(&self, own: &'a Kept) -> Vec<&'a str> {
        let Some(hints) = self.former.terms.hints.get(&own.stage) else { return Vec::new() };
        // Up to stored format 28, a window noted only the aggregates that had names.
        if !hints.keys().any(|it| it.starts_with(TYPE_OF)) {
            let is_new = |name: &str| {
                own.terms
                    .get(&Term::Aggregate(name.to_owned()))
                    .is_some_and(|meaning| hints.values().all(|it| it != meaning))
            };
            return own.names.iter().filter(|(_, name)| is_new(name)).map(|(id, _)| &**id).collect();
        }
        // A union's column may get another definition, and the rows that wait keep the old. But it may not get another's name.
        let stored = self.notes.as_ref().and_then(|it| it.meanings.get(&own.stage));
        let is_renamed = |id: &String| {
            stored.and_then(|it| Some((it, it.get(id)?, own.meanings.get(id)?))).is_some_and(|(stored, old, new)| {
                old != new && (stored.values().any(|it| it == new) || own.meanings.values().any(|it| it == old))
            })
        };
        let lacking = own.terms.keys().filter_map(|term| match term {
            Term::TypeOf(id) if is_of_right(id) && self.loses_table(own) => None,
            Term::TypeOf(id) => (!hints.contains_key(&name_of(term)) || is_renamed(id)).then_some(&**id),
            _ => None,
        });
        lacking.collect()
    }

    /// Whether the rows of a stage have a field that this version does not know, other than one that was computed.
    fn has_dropped_field(&self, own: &Kept) -> bool {
        self.former.terms.hints[&own.stage].iter().any(|(hint, words)| match hint.strip_prefix(TYPE_OF) {
            Some(id) => !id.contains(UNNAMED) && !own.names.contains_key(id),
            None => hint.starts_with(AGGREGATE) && own.contents.iter().all(|it| it.to_string() != *words),
        })
    }

    fn outline<'s>(&self, stages: impl IntoIterator<Item = &'s str>, rule: Option<&'s Rule>) -> Outline<'s> {
        let stages = stages.into_iter().enumerate().filter(|(index, stage)| *index == 0 || self.keeps_rows(stage));
        Outline { stages: stages.map(|(_, stage)| stage).collect(), rule }
    }

    fn stored_routes(&self, output: &str) -> Vec<Vec<String>> {
        self.former.terms.hints.get(output).map(routes_in).unwrap_or_default()
    }

    fn matching<'s>(&'s self, output: &str, stored: &'s [Vec<String>], routes: &'s [Route]) -> Matching<'s> {
        let rule_of = |index| self.notes.as_ref()?.rules.get(output)?.get(index);
        let before =
            stored.iter().enumerate().map(|(index, it)| self.outline(it.iter().map(|it| &**it), rule_of(index)));
        let now = routes.iter().map(|it| self.outline(it.stages(), Some(&it.rule)));
        Matching::new(before.collect(), now.collect())
    }

    /// How `output` would miss some of the rows that wait on their way to it, get them twice or get them wrong.
    fn find_loss(&self, output: &str, routes: &[Route]) -> Option<String> {
        let stored = self.stored_routes(output);
        let (matching, consent) = (self.matching(output, &stored, routes), self.discarding(output));
        let goes_on = |source: &str| self.is_inherited(source) || self.former.terms.moved_sources.contains(source);
        if let Some(stage) = matching.find_move(goes_on) {
            return Some(format!(
                "{output} would miss the rows that wait in {stage}, or get them twice, since it has moved past that. Put it back, \
                 or accept that with {consent} If one rule is only edited and another is added or dropped, make two upgrades"
            ));
        }
        routes.iter().enumerate().find_map(|(index, route)| {
            let mut holders = route.stages().into_iter().skip(1).filter(|it| self.keeps_rows(it));
            holders.find_map(|stage| {
                let own = self.kept(stage)?;
                let (of_table, waiting): (Vec<_>, Vec<_>) =
                    self.lacking_fields(own).into_iter().partition(|id| own.has_table && is_of_right(id));
                // The version that first reads such a field could not tell that it was ever new.
                if let Some(id) = of_table.first().filter(|_| route.fills(stage)) {
                    let (field, table) = (&own.names[*id], route.stages()[0]);
                    let remedy = match self.only_fills_tables(table) {
                        true => format!("For table {table}, {}", self.giving_up(table)),
                        false => format!("If no row has had a value so far, accept that with {consent}"),
                    };
                    return Some(format!(
                        "the rows that {stage} has of its table lack {field}, which would stay null until each changes. {remedy} Or \
                         declare a second table of the same stream, and join that"
                    ));
                }
                if waiting.is_empty() {
                    return None;
                }
                let since = if self.has_dropped_field(own) { Since::Replacing } else { Since::Now };
                let harm = route.find_harm(stage, &waiting, since, &matching.formers(index, stage))?;
                let fields = Vec::from_iter(waiting.iter().map(|id| &*own.names[*id])).join(", ");
                Some(format!(
                    "the rows that wait in {stage} lack {fields}, which would be null in them and so decide {harm} of {output}. Keep \
                     the old column beside the new, and use coalesce(new, old) until those rows have left, or accept that with {consent}"
                ))
            })
        })
    }
}

//! What a job may take on from an earlier version of itself that has stopped.

use crate::api::job::Job;
use crate::collections::catalog;
use crate::dead_letter::gaps::AnyKeyOf;
use crate::encoding::{Data, Samples, check_stored_key, decode, encode_checked, shape_of_key, shape_with};
use crate::interpreter::{Compiler, Interpreter};
use crate::step::fault::{Fault, Result};
use crate::upgrade::defaults::DefaultState;
use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use tarn_plan::program::{Declared, Hints, IMPORT_OF, Plan, Renames, default_in};
use tarn_plan::shape::{Kind, Node, Shape, unconfirmed};

/// What `process` and its kin keep. Only this can be migrated.
pub(crate) const KEYED_VALUES: &str = "a value for each key";

/// How the words for some other kinds of state begin.
pub(crate) const WINDOWS: &str = "windows of";
pub(crate) const ROLLING: &str = "rolling aggregates over";
/// Ends the words for windows that have a merge function. Those can go on from the same windows without one.
pub(crate) const IN_PANES: &str = ", as panes to be merged";
pub(crate) const SESSIONS: &str = "sessions with a gap of";
pub(crate) use tarn_plan::program::BROADCAST;

/// What `reorder` keeps.
pub(crate) use tarn_plan::program::WAITING_THEIR_TURN;

/// What a lookup has in a savepoint. At a stopping point it has nothing.
pub(crate) const WAITING_FOR_ANSWERS: &str = "records that wait for answers";

/// Something that a stage keeps: what the plan calls it, and words that lead up to the stage's name in an error.
pub(crate) type Kept = (&'static str, &'static str);

pub(crate) const KEY: &str = "the key";
const FEATURE: &str = "feature ";
pub(crate) const STATE: Kept = ("the state", "the state of");
pub(crate) const WAITING: Kept = ("the waiting records", "a record that waits in");
pub(crate) const EXTRACTS: Kept = ("what is kept beside each record", "what is kept beside a record in");
pub(crate) const ANSWERS: Kept = ("the answers", "an answer to");

/// What the plan calls the old type of a migration.
pub(crate) fn values_before(since: u32) -> String {
    format!("the values from before version {since}")
}

/// A job's version, what its stages keep, and how that has changed since earlier versions.
#[derive(Clone, Default)]
pub(crate) struct Succession {
    pub version: u32,
    /// The setting `downgrade`.
    pub may_downgrade: bool,
    pub state: BTreeMap<String, String>,
    /// See [`Plan::shapes`].
    pub shapes: BTreeMap<String, BTreeMap<String, Shape>>,
    /// What [`Job::sample`] was given.
    pub samples: Samples,
    /// The state that each stage's keys start with, where that can be compared between versions.
    pub defaults: BTreeMap<String, DefaultState>,
    /// For each table and each broadcast state, the sources that are read only to fill it, or to fill others.
    pub changelogs: BTreeMap<String, Vec<String>>,
    /// If its values are those of another language, which have no shapes.
    pub interpreter: Option<Arc<dyn Interpreter>>,
    /// What the code in that language says of their types.
    pub hints: Hints,
    /// See [`Job::note_own_code`].
    pub own_code: Option<u32>,
    /// If the job was compiled from another language.
    pub compiler: Option<Arc<dyn Compiler>>,
    /// The stages whose waiting records [outlive a discard](super::outliving), each with the `key_by`s that those come from.
    pub outliving: BTreeMap<String, Vec<AnyKeyOf>>,
    /// For each stage with features, how long each feature's history is kept.
    pub histories_us: BTreeMap<String, BTreeMap<String, u64>>,
    /// And what its features need of an earlier version.
    pub needs: BTreeMap<String, crate::features::Needs>,
    /// For each stage whose keys' shape does not show that a stored key would be found again, what does.
    key_checks: BTreeMap<String, KeyCheck>,
    pub id_types: Vec<crate::serving::NotedId>,
    pub unseen_features: Vec<crate::features::Unseen>,
    /// In order of version.
    changes: Vec<Change>,
    /// Each is a stage, and one whose state makes no sense without that one's.
    dependents: Vec<(String, String)>,
    /// The versions that rewrite all state as they start.
    rewrites: BTreeSet<u32>,
    /// The last version that [confirms its layouts](Job::confirm_layouts), or 0.
    confirmed_in: u32,
}

#[derive(Clone)]
struct Change {
    stage: String,
    /// The first version that has it.
    since: u32,
    /// `None` if the state is discarded.
    conversion: Option<Arc<Conversion>>,
}

struct Conversion {
    old: Shape,
    new: Shape,
    convert: Convert,
}

type KeyCheck = fn(&[u8]) -> Result<()>;
type Convert = Box<dyn Fn(&[u8]) -> Result<Vec<u8>> + Send + Sync>;

impl Job {
    /// Declares the version of the job's code, which is 0 until you do. Raise it whenever a stage would give other
    /// output or keep other state than before.
    ///
    /// Processes of different versions refuse each other. A new version starts where `tarn stop` left the last one or,
    /// if that one failed and the new has the same tasks and state, by a checked replay of its committed work. State is
    /// found by the stage's name, so a stage must keep its name, and what its key means. A version whose types would
    /// misread what is stored is refused.
    pub fn version(&self, version: u32) {
        self.graph.borrow_mut().succession.version = version;
    }

    /// Says that the state of `stage` changed from `Old` to `New` in version `since`. A key's state is converted
    /// when the key next comes, through every such change in turn, so `convert` must be repeatable, as a stage is. A key
    /// whose state was `Old::default()` has none, and so starts with `New::default()`.
    ///
    /// `Old` must have the fields that the state had, and `since` must be a version that has not run yet.
    ///
    /// Some keys may not come for a long time, so later versions must keep this call, until one has had its
    /// [state rewritten](Job::rewrite_state).
    ///
    /// ```
    /// # use tarn::{Job, format::Json, testing::TestRun};
    /// let first = Job::new("visits");
    /// first.source("read", "in", Json).key_by(|page: &String| page.clone())
    ///     .map_with_state("count", |_, count: &mut u8, _| { *count += 1; *count })
    ///     .sink("out", Json);
    ///
    /// let second = Job::new("visits");
    /// second.version(1);
    /// second.migrate("count", 1, |count: u8| u64::from(count));
    /// second.source("read", "in", Json).key_by(|page: &String| page.clone())
    ///     .map_with_state("count", |_, count: &mut u64, _| { *count += 1; *count })
    ///     .sink("out", Json);
    ///
    /// let mut run = TestRun::new(first, 2)?;
    /// run.send("in", None, br#""home""#);
    /// let mut run = run.restart_as(second, 3)?;
    /// run.send("in", None, br#""home""#);
    /// run.step()?;
    /// assert_eq!(run.take_text("out"), ["1", "2"]);
    /// # Ok::<(), tarn::Error>(())
    /// ```
    pub fn migrate<Old: Data, New: Data>(
        &self,
        stage: &str,
        since: u32,
        convert: impl Fn(Old) -> New + Send + Sync + 'static,
    ) {
        let convert = move |old: &[u8]| {
            let mut new = Vec::new();
            encode_checked(&convert(decode(old)?), &mut new).map(|()| new)
        };
        let succession = &mut self.graph.borrow_mut().succession;
        let (old, new) = (shape_with::<Old>(&succession.samples), shape_with::<New>(&succession.samples));
        let conversion = Conversion { old, new, convert: Box::new(convert) };
        succession.note_shape(stage, &values_before(since), conversion.old.clone());
        succession.add(Change { stage: stage.into(), since, conversion: Some(Arc::new(conversion)) });
    }

    /// Says that whatever `stage` kept before version `since` is not wanted: its values and timers or, for a source, its
    /// place in the input. Without this, a job that has no use for some state refuses to start.
    ///
    /// The records that wait in `join_as_of` or `rolling` stay, if the stage keeps its name and their types. Those that wait in
    /// any other stage are lost with it.
    pub fn discard(&self, stage: &str, since: u32) {
        let succession = &mut self.graph.borrow_mut().succession;
        let dependents = succession.dependents.iter().filter(|it| it.0 == stage).map(|it| it.1.clone());
        for stage in Vec::from_iter(dependents.chain([stage.to_owned()])) {
            succession.add(Change { stage, since, conversion: None });
        }
    }

    /// Has version `since` write all state anew as it starts. That finishes the migrations up to it, so that later
    /// versions may leave them out, and frees the room of whatever was discarded. It takes time in proportion to the
    /// state, during which there is no output.
    ///
    /// Later versions must keep this call for as long as some job may still be at an earlier one. It is how they know to
    /// refuse that job, whose values they could no longer convert.
    pub fn rewrite_state(&self, since: u32) {
        self.graph.borrow_mut().succession.rewrites.insert(since);
    }

    /// Gives a valid value of a type that checks its input, and accepts none that Tarn makes up. Call it before
    /// the job has any stage or migration. The value is not stored.
    ///
    /// Without one, what follows such an element in a tuple, a tuple struct or a tuple variant is *hidden*: Tarn cannot
    /// compare it between versions, so any other binary must [confirm](Job::confirm_layouts) that it has not changed.
    /// Give a value of the element's own type, even if that only wraps the one that checks.
    pub fn sample<T: Data>(&self, value: &T) {
        let (graph, name) = (&mut *self.graph.borrow_mut(), std::any::type_name::<T>());
        if !graph.vertices.is_empty() || !graph.succession.shapes.is_empty() {
            graph.mistakes.push(format!("the sample of {name} comes after a stage or a migration, so give it first"));
        } else if graph.succession.samples.add(value).is_err() {
            graph.mistakes.push(format!("the sample of {name} cannot be written and read back, so give a valid one"));
        }
    }

    /// Says that in `version` the [hidden](Job::sample) parts of the job's types are laid out as they were in the version
    /// that it takes over from. Where there is a migration, that goes for its old type. **Tarn cannot check this.**
    ///
    /// It counts only while that is the job's version, and only towards a lower one. So a call that is left in the code
    /// covers no later change.
    pub fn confirm_layouts(&self, version: u32) {
        let succession = &mut self.graph.borrow_mut().succession;
        succession.confirmed_in = succession.confirmed_in.max(version);
    }
}

impl Succession {
    fn add(&mut self, change: Change) {
        self.changes.insert(self.changes.partition_point(|other| other.since <= change.since), change);
    }

    /// Has each discard of `stage`, earlier or later in the job's code, take the state of `dependent` too.
    pub fn discard_together(&mut self, stage: &str, dependent: &str) {
        let discards = self.changes.iter().filter(|it| it.stage == stage && it.conversion.is_none());
        for since in Vec::from_iter(discards.map(|it| it.since)) {
            self.add(Change { stage: dependent.to_owned(), since, conversion: None });
        }
        self.dependents.push((stage.to_owned(), dependent.to_owned()));
    }

    fn changes_to(&self, stage: &str, after_version: u32) -> impl Iterator<Item = &Change> {
        self.changes.iter().filter(move |change| change.stage == stage && change.since > after_version)
    }

    /// The migrations that a value of `version` goes through, each with the first version that has it.
    fn conversions(&self, stage: &str, version: u32) -> impl Iterator<Item = (u32, &Conversion)> {
        self.changes_to(stage, version).filter_map(|change| Some((change.since, change.conversion.as_deref()?)))
    }

    /// The last version that rewrites all state as it starts, or 0.
    pub fn rewritten_in(&self) -> u32 {
        self.rewrites.last().copied().unwrap_or(0)
    }

    /// Whether this very version has [confirmed its layouts](Job::confirm_layouts).
    pub fn confirms_layouts(&self) -> bool {
        self.confirmed_in > 0 && self.confirmed_in == self.version
    }

    pub fn note_shape(&mut self, stage: &str, what: &str, shape: Shape) {
        self.shapes.entry(stage.to_owned()).or_default().entry(what.to_owned()).or_insert(shape);
    }

    #[inline(never)]
    pub fn note_key<K: Data>(&mut self, stage: &str) {
        let shape = shape_of_key::<K>(&self.samples);
        let may_be_float = |node: &Node| match &node.kind {
            Kind::Scalar(name) => name == "f32" || name == "f64",
            kind => *kind == Kind::SelfDescribing,
        };
        if shape.0.iter().any(may_be_float) {
            self.key_checks.insert(stage.to_owned(), check_stored_key::<K>);
        }
        self.note_shape(stage, KEY, shape);
    }

    /// Notes words that a later version must repeat, if it has the same thing.
    pub fn note_words(&mut self, stage: &str, what: &str, words: &str) {
        let words = Node { kind: Kind::Scalar(words.to_owned()), names: Vec::new(), parts: Vec::new() };
        self.note_shape(stage, what, Shape(vec![words]));
    }

    pub fn note_meaning(&mut self, stage: &str, feature: &str, meaning: &str) {
        self.note_words(stage, &format!("{FEATURE}{feature:?}"), meaning);
    }

    #[inline(never)]
    pub fn note_default<S: Data + Default>(&mut self, stage: &str) {
        if self.interpreter.is_none() {
            self.defaults.extend(DefaultState::of::<S>().map(|it| (stage.to_owned(), it)));
        }
    }

    /// Fails if the keys that had the default of `version`, and so were not stored, would get another unasked.
    pub fn check_default(&self, stage: &str, version: u32, former: &[u8]) -> Result<()> {
        if version == self.version {
            return Ok(());
        }
        if let Some(interpreter) = &self.interpreter {
            return interpreter.check_default(stage, version, former).map_err(Fault::new);
        }
        // The default from before a migration is of another type, and is not read as this one.
        let Some(own) = self.defaults.get(stage).filter(|_| !self.migrates(stage, version)) else { return Ok(()) };
        let Some(is_same) = own.is_same else {
            return Err(Fault::new(format!(
                "the default of its state is written in the order of a hash map or set, so Tarn cannot tell whether it \
                 has changed. Have the type sort what it writes, or say job.migrate(\"{stage}\", {}, ...), which may \
                 change nothing",
                self.version
            )));
        };
        if is_same(former) {
            return Ok(());
        }
        Err(Fault::new(format!(
            "the default of its state has changed. A key that has the old default is not stored, so it would get the new \
             one; put it back, or if that is wanted say job.migrate(\"{stage}\", {}, ...), which may change nothing",
            self.version
        )))
    }

    /// Whether a stage's values may fail to fit although its shapes do.
    pub fn is_opaque(&self, stage: &str) -> bool {
        let mut shapes = self.shapes.get(stage).into_iter().flatten();
        self.interpreter.is_some()
            || self.key_checks.contains_key(stage)
            || shapes.any(|(what, shape)| what != KEY && shape.is_opaque())
    }

    /// Fails if a job in Rust could not make a stored key again. The plan vouches for most.
    pub fn check_key(&self, stage: &str, key: &[u8]) -> Result<()> {
        self.key_checks.get(stage).map_or(Ok(()), |check| check(key))
    }

    pub fn mistakes(&self) -> impl Iterator<Item = String> {
        let (version, rewritten_in) = (self.version, self.rewritten_in());
        let early_rewrite = (rewritten_in > version)
            .then(|| format!("state is said to be rewritten in version {rewritten_in}, but the job's is {version}"));
        let confirmed_in = self.confirmed_in;
        let early_confirmation = (confirmed_in > version)
            .then(|| format!("layouts are confirmed for version {confirmed_in}, but the job's is {version}"));
        let of_stages = self.changes.iter().enumerate().filter_map(move |(index, Change { stage, since, conversion })| {
            if !(1..=version).contains(since) {
                return Some(format!("stage \"{stage}\" is said to change in version {since}, but the job's is {version}"));
            }
            let conversion = conversion.as_ref()?;
            if self.state.get(stage).is_none_or(|kept| kept != KEYED_VALUES) {
                return Some(format!("stage \"{stage}\" is to be migrated, but does not keep {KEYED_VALUES}"));
            }
            if self.discards(stage, since - 1) {
                return None;
            }
            let (taker, wanted) = match self.changes[index + 1..].iter().find(|next| next.stage == *stage) {
                Some(next) => (format!("that of version {} takes", next.since), &next.conversion.as_ref()?.old),
                None => ("the stage keeps".to_owned(), self.shapes.get(stage)?.get(STATE.0)?),
            };
            let how = wanted.check_reads(&conversion.new).and_then(|()| wanted.check_hidden(&conversion.new)).err()?;
            Some(format!(
                "the migration of stage \"{stage}\" in version {since} gives another type than {taker} ({how}), so make \
                 them the same"
            ))
        });
        of_stages.chain(early_rewrite).chain(early_confirmation)
    }

    pub fn declared(&self) -> impl Iterator<Item = Declared> {
        self.changes.iter().map(|Change { stage, since, conversion }| Declared {
            stage: stage.clone(),
            since: *since,
            is_discard: conversion.is_none(),
        })
    }

    /// An import places rows by the savepoint's names, so its stages keep those.
    pub fn rename(&self, former: &mut Plan) -> Renames {
        let compiler = self.compiler.as_ref().filter(|_| !former.name.starts_with(IMPORT_OF));
        compiler.map(|it| it.rename(former)).unwrap_or_default()
    }

    pub fn renamed(&self, former: &Plan) -> Plan {
        let mut former = former.clone();
        self.rename(&mut former);
        former
    }

    pub fn heirs(&self, former: &Plan) -> Result<BTreeSet<String>, String> {
        self.compiler.iter().try_for_each(|it| it.vet(former))?;
        let can_go_back = !former.changes_state_since(self.version);
        if former.version > self.version && !(self.may_downgrade && can_go_back) {
            let or_else = if can_go_back { ", or go back with --downgrade" } else { "" };
            return Err(format!(
                "its version is {}, so give this code that version or a higher one{or_else}",
                former.version
            ));
        }
        let goes_back = self.may_downgrade && former.version >= self.version;
        if let Some(how) = former.dropped_history(&self.histories_us).filter(|_| goes_back) {
            return Err(format!(
                "it {how}, which this code would lack; to go on without that, give this code a version above {}",
                former.version
            ));
        }
        let kept = former.state.iter().filter(|(stage, _)| !self.discards(stage, former.version));
        let heirs = BTreeSet::from_iter(kept.map(|(stage, _)| stage.clone()));
        self.check_history(former, &heirs)?;
        self.id_types.iter().filter(|it| heirs.contains(&it.stage)).try_for_each(|it| it.check(self, former))?;
        heirs.iter().try_for_each(|stage| self.check_heir(stage, former))?;
        self.check_changelogs(former, &heirs)?;
        let mut unseen = self.unseen_features.iter().filter(|it| heirs.contains(&it.stage));
        unseen.try_for_each(|it| it.check(self.version, former))?;
        self.needs.iter().try_for_each(|(stage, needs)| needs.check(stage, former, &heirs))?;
        Ok(heirs)
    }

    /// The lowest version in which this code could declare a change to the state of `former`.
    pub fn next_version(&self, former: &Plan) -> u32 {
        self.version.max(former.version + 1)
    }

    /// Checks that it has every change which the values of `former` still need, and believes in none that they have missed.
    fn check_history(&self, former: &Plan, heirs: &BTreeSet<String>) -> Result<(), String> {
        let is_known = |stage: &str, since| self.changes.iter().any(|it| it.stage == stage && it.since == since);
        let is_lacking = |(stage, since): &&(String, u32)| heirs.contains(stage) && !is_known(stage, *since);
        if let Some((stage, since)) = former.migrations.iter().find(is_lacking) {
            return Err(format!(
                "some values of stage \"{stage}\" may be from before version {since}; put job.migrate(\"{stage}\", \
                 {since}, ...) back. It can go once a version with job.rewrite_state has run"
            ));
        }
        let is_missed = |it: &Declared| it.since <= former.version && heirs.contains(&it.stage) && !former.has_made(it);
        if let Some(Declared { stage, since, is_discard }) = self.declared().find(is_missed) {
            let (verb, next) = (if is_discard { "discard" } else { "migrate" }, self.next_version(former));
            return Err(format!(
                "it is at version {}, but does not {verb} stage \"{stage}\" in version {since}, as this code does; say \
                 job.version({next}) and give job.{verb} that number, or take the call out if the change has been made",
                former.version
            ));
        }
        let has_values = heirs.iter().any(|stage| former.state[stage] == KEYED_VALUES);
        match self.rewrites.iter().find(|since| has_values && former.version < **since && **since < self.version) {
            Some(since) => Err(format!(
                "it is at version {}, and this code may lack migrations that version {since} finished with \
                 job.rewrite_state; run version {since} first. If this code has them all, change that call to \
                 job.rewrite_state({})",
                former.version, self.version
            )),
            None => Ok(()),
        }
    }

    /// Checks that a stage would read what its namesake stored as that meant it.
    fn check_heir(&self, stage: &str, former: &Plan) -> Result<(), String> {
        let (kept, next) = (&former.state[stage], self.next_version(former));
        let discard = format!("job.discard(\"{stage}\", {next})");
        if kept == WAITING_FOR_ANSWERS {
            return self.check_lookup(stage, former).map_err(|why| {
                format!(
                    "records wait for answers in stage \"{stage}\", {why}; take a savepoint that has none, with `tarn \
                     savepoint --await-lookups`, or give them up with job.version({next}) and {discard}"
                )
            });
        }
        let loses_records = former.shape(stage, WAITING.0).is_some() && !self.would_outlive(stage, former);
        let discard =
            if loses_records { format!("{discard}, which gives up the records that wait there") } else { discard };
        if self.state.get(stage).is_none_or(|now| now != kept && now.strip_suffix(IN_PANES) != Some(kept)) {
            let now = self.state.get(stage).map(|now| format!("now keeps {now}"));
            let now = now.as_deref().unwrap_or("is gone, or keeps nothing now");
            return Err(format!(
                "stage \"{stage}\" kept {kept}, but {now}; put it back, or say job.version({next}) and {discard}"
            ));
        }
        let is_confirmed = self.confirms_layouts() && self.version > former.version;
        for (what, shape) in self.shapes.get(stage).into_iter().flatten() {
            let is_value = kept == KEYED_VALUES && what == STATE.0;
            let stored = match default_in(what) {
                Some((_, since)) if since > former.version => None,
                Some((part, _)) => {
                    let mut all = former.shapes.get(stage).into_iter().flatten();
                    all.find(|(what, _)| default_in(what).is_some_and(|it| it.0 == part)).map(|(_, shape)| shape)
                }
                None => former.shape(stage, what),
            };
            // A state of `()` is always its default, so none has been stored.
            let Some(stored) = stored.filter(|stored| !(is_value && stored.is_unit())) else {
                continue;
            };
            let first_migration = self.conversions(stage, former.version).next().filter(|_| is_value);
            let reader = first_migration.map_or(shape, |(_, it)| &it.old);
            let Err(how) = reader.check_reads(stored) else {
                let Some(how) = reader.check_hidden(stored).err().filter(|_| !is_confirmed) else { continue };
                return Err(format!("in stage \"{stage}\" {}", unconfirmed(what, &how, next)));
            };
            if default_in(what).is_some() {
                return Err(format!(
                    "in stage \"{stage}\" {what} has changed: {how}. A key that has the old defaults is not stored, so it \
                     would get the new ones; put it back, or if that is wanted say job.version({next}) and \
                     job.change_default(\"{stage}\", since={next})"
                ));
            }
            if what.starts_with(FEATURE) {
                return Err(format!(
                    "in stage \"{stage}\" the meaning of {what} has changed: {how}. Give the feature another name, under \
                     which it starts empty. If it does mean the same, give it the old words in brackets as its `meaning`"
                ));
            }
            let remedy = match first_migration {
                Some((since, _)) => {
                    format!("job.migrate(\"{stage}\", {since}, ...) must take the type that was stored")
                }
                None if is_value => format!(
                    "put it back, or say job.version({next}) and either Job::migrate, as job.migrate(\"{stage}\", {next}, \
                     ...), or {discard}"
                ),
                None if kept == KEYED_VALUES && what.ends_with('"') => catalog::REMEDY.to_owned(),
                None => format!("put it back, or say job.version({next}) and {discard}"),
            };
            return Err(format!("in stage \"{stage}\" the type of {what} has changed: {how}; {remedy}"));
        }
        Ok(())
    }

    /// Checks that a stage could finish the records that waited in the lookup of its name.
    fn check_lookup(&self, stage: &str, former: &Plan) -> Result<(), String> {
        [KEY, WAITING.0, ANSWERS.0].into_iter().try_for_each(|what| {
            let checked = self.check_shape(stage, what, former).ok_or("which is no lookup now")?;
            checked.map_err(|how| format!("and the type of {what} has changed: {how}"))
        })
    }

    /// Checks that a stage reads one thing as its namesake stored it, if both have that.
    pub fn check_shape(&self, stage: &str, what: &str, former: &Plan) -> Option<Result<(), String>> {
        let (own, stored) = self.shapes.get(stage)?.get(what).zip(former.shape(stage, what))?;
        let is_confirmed = self.confirms_layouts() && self.version > former.version;
        Some(own.check_reads(stored).and_then(|()| if is_confirmed { Ok(()) } else { own.check_hidden(stored) }))
    }

    /// Checks that no table gains a source that goes on from where it was.
    fn check_changelogs(&self, former: &Plan, heirs: &BTreeSet<String>) -> Result<(), String> {
        for (stage, sources) in &self.changelogs {
            let (fed_it, lack) = match former.terms.changelogs.get(stage) {
                _ if !heirs.contains(stage) => (&[][..], "start empty, and never"),
                Some(fed_it) => (&fed_it[..], "never"),
                None => continue,
            };
            let is_unnoted = |source: &String| {
                !former.terms.has_whole_changelogs && heirs.contains(stage) && former.may_feed(source, stage)
            };
            let is_missed =
                |source: &&String| heirs.contains(*source) && !fed_it.contains(source) && !is_unnoted(source);
            let Some(source) = sources.iter().find(is_missed) else { continue };
            let next = self.next_version(former);
            return Err(format!(
                "stage \"{stage}\" would {lack} get what source \"{source}\" has read already; fill it from \
                 a source with a new name, or say job.version({next}) and job.discard(\"{source}\", {next}) to have that \
                 one read again for all that it feeds"
            ));
        }
        Ok(())
    }

    /// Those that have not been applied to every value by a rewrite, or made needless by a discard.
    pub fn unfinished_migrations(&self) -> BTreeSet<(String, u32)> {
        let is_unfinished = |Change { stage, since, conversion }: &&Change| {
            conversion.is_some() && *since > self.rewritten_in() && !self.discards(stage, since.saturating_sub(1))
        };
        self.changes.iter().filter(is_unfinished).map(|change| (change.stage.clone(), change.since)).collect()
    }

    /// Whether going on from `former` must visit every row.
    pub fn rewrites_state_of(&self, former: &Plan) -> bool {
        self.rewritten_in() > former.version || former.migrations.iter().any(|(_, since)| *since <= self.rewritten_in())
    }

    pub fn migrates(&self, stage: &str, after_version: u32) -> bool {
        self.conversions(stage, after_version).next().is_some()
    }

    pub fn discards(&self, stage: &str, after_version: u32) -> bool {
        let is_declared = |stage: &str| self.changes_to(stage, after_version).any(|it| it.conversion.is_none());
        // A compiled join's table goes with its sources. Earlier releases kept it, so that is no change which they have missed.
        let mut sources = self.changelogs.get(stage).filter(|_| self.compiler.is_some()).into_iter().flatten();
        is_declared(stage) || sources.any(|source| is_declared(source))
    }

    /// One of a stage's values as it is now kept, given it as `version` kept it.
    pub fn convert<'a>(&self, stage: &str, version: u32, value: &'a [u8]) -> Result<Cow<'a, [u8]>> {
        let convert = |value: Cow<'a, [u8]>, (_, it): (_, &Conversion)| (it.convert)(&value).map(Cow::Owned);
        self.conversions(stage, version).try_fold(Cow::Borrowed(value), convert)
    }
}

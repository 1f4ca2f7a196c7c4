//! What a job may take on from an earlier version of itself that has stopped.

use crate::encoding::{Data, decode, encode};
use crate::fault::Result;
use crate::job::Job;
use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use tarn_runtime::program::Plan;

/// What `process` and its kin keep. Only this can be migrated.
pub(crate) const KEYED_VALUES: &str = "a value for each key";

/// A job's version, what its stages keep, and how that has changed since earlier versions.
#[derive(Clone, Default)]
pub(crate) struct Succession {
    pub version: u32,
    pub state: BTreeMap<String, String>,
    /// In order of version.
    changes: Vec<Change>,
    /// The last version that rewrites all state as it starts, or 0.
    rewritten_in: u32,
}

#[derive(Clone)]
struct Change {
    stage: String,
    /// The first version that has it.
    since: u32,
    /// `None` if the state is discarded.
    convert: Option<Convert>,
}

type Convert = Arc<dyn Fn(&[u8]) -> Result<Vec<u8>> + Send + Sync>;

impl Job {
    /// Declares the version of the job's code, which is 0 until you do. Raise it whenever a stage would give other
    /// output or keep other state than before.
    ///
    /// Processes of different versions refuse each other. A new version starts where `tarn stop` left the last one or,
    /// if that one failed and the new has the same tasks and state, by a checked replay of its committed work. State is
    /// found by the stage's name, so a stage must keep its name and the type of its key.
    pub fn version(&self, version: u32) {
        self.graph.borrow_mut().succession.version = version;
    }

    /// Says that the state of `stage` changed from `Old` to `New` in version `since`. A key's state is converted
    /// when the key next comes, through every such change in turn, so `convert` must be repeatable, as a stage is. A key
    /// whose state was `Old::default()` has none, and so starts with `New::default()`.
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
            encode(&convert(decode(old)?), &mut new).map(|()| new)
        };
        self.graph.borrow_mut().succession.add(Change { stage: stage.into(), since, convert: Some(Arc::new(convert)) });
    }

    /// Says that whatever `stage` kept before version `since` is not wanted: its values and timers or, for a source, its
    /// place in the input. Without this, a job that has no use for some state refuses to start.
    pub fn discard(&self, stage: &str, since: u32) {
        self.graph.borrow_mut().succession.add(Change { stage: stage.into(), since, convert: None });
    }

    /// Has version `since` write all state anew as it starts. That finishes the migrations up to it, so that later
    /// versions may leave them out, and frees the room of whatever was discarded. It takes time in proportion to the
    /// state, during which there is no output.
    pub fn rewrite_state(&self, since: u32) {
        let rewritten_in = &mut self.graph.borrow_mut().succession.rewritten_in;
        *rewritten_in = since.max(*rewritten_in);
    }
}

impl Succession {
    fn add(&mut self, change: Change) {
        self.changes.insert(self.changes.partition_point(|other| other.since <= change.since), change);
    }

    fn changes_to(&self, stage: &str, after_version: u32) -> impl Iterator<Item = &Change> {
        self.changes.iter().filter(move |change| change.stage == stage && change.since > after_version)
    }

    pub fn mistakes(&self) -> impl Iterator<Item = String> {
        let Succession { version, rewritten_in, .. } = self;
        let early_rewrite = (rewritten_in > version)
            .then(|| format!("state is said to be rewritten in version {rewritten_in}, but the job's is {version}"));
        let of_stages = self.changes.iter().filter_map(|Change { stage, since, convert }| {
            if !(1..=self.version).contains(since) {
                Some(format!(
                    "stage \"{stage}\" is said to change in version {since}, but the job's is {}",
                    self.version
                ))
            } else {
                let is_unfit = convert.is_some() && self.state.get(stage).is_none_or(|kept| kept != KEYED_VALUES);
                is_unfit.then(|| format!("stage \"{stage}\" is to be migrated, but does not keep {KEYED_VALUES}"))
            }
        });
        of_stages.chain(early_rewrite)
    }

    pub fn stage_changed_since(&self, version: u32) -> Option<String> {
        self.changes.iter().find(|change| change.since > version).map(|change| change.stage.clone())
    }

    pub fn heirs(&self, former: &Plan) -> Result<BTreeSet<String>, String> {
        if former.version > self.version {
            return Err(format!("its version is {}, so give this code that version or a higher one", former.version));
        }
        let is_discarded = |stage: &str| self.discards(stage, former.version);
        let is_known = |stage: &str, since| self.changes.iter().any(|it| it.stage == stage && it.since == since);
        let is_lacking = |(stage, since): &&(String, u32)| !is_discarded(stage) && !is_known(stage, *since);
        if let Some((stage, since)) = former.migrations.iter().find(is_lacking) {
            return Err(format!(
                "some values of stage \"{stage}\" may be from before version {since}; put job.migrate(\"{stage}\", \
                 {since}, ...) back. It can go once a version with job.rewrite_state has run"
            ));
        }
        let heir = |(stage, kept): (&String, &String)| {
            let now = match self.state.get(stage) {
                Some(now) if now == kept => return Ok(stage.clone()),
                Some(now) => format!("now keeps {now}"),
                None => "is gone, or keeps nothing now".to_owned(),
            };
            let next = self.version.max(former.version + 1);
            Err(format!(
                "stage \"{stage}\" kept {kept}, but {now}; put it back, or say job.version({next}) and \
                 job.discard(\"{stage}\", {next})"
            ))
        };
        former.state.iter().filter(|(stage, _)| !is_discarded(stage)).map(heir).collect()
    }

    /// Those that have not been applied to every value by a rewrite, or made needless by a discard.
    pub fn unfinished_migrations(&self) -> BTreeSet<(String, u32)> {
        let is_unfinished = |Change { stage, since, convert }: &&Change| {
            convert.is_some() && *since > self.rewritten_in && !self.discards(stage, since.saturating_sub(1))
        };
        self.changes.iter().filter(is_unfinished).map(|change| (change.stage.clone(), change.since)).collect()
    }

    /// Whether going on from `former` must visit every row.
    pub fn rewrites_state_of(&self, former: &Plan) -> bool {
        self.rewritten_in > former.version || former.migrations.iter().any(|(_, since)| *since <= self.rewritten_in)
    }

    pub fn migrates(&self, stage: &str, after_version: u32) -> bool {
        self.changes_to(stage, after_version).any(|change| change.convert.is_some())
    }

    fn discards(&self, stage: &str, after_version: u32) -> bool {
        self.changes_to(stage, after_version).any(|change| change.convert.is_none())
    }

    /// One of a stage's values as it is now kept, given it as `version` kept it.
    pub fn convert<'a>(&self, stage: &str, version: u32, value: &'a [u8]) -> Result<Cow<'a, [u8]>> {
        let mut converts = self.changes_to(stage, version).filter_map(|change| change.convert.as_ref());
        converts.try_fold(Cow::Borrowed(value), |value, convert| convert(&value).map(Cow::Owned))
    }
}

//! What a job may take on from an earlier version of itself that has stopped.

use crate::encoding::{Data, decode, encode};
use crate::fault::Result;
use crate::job::Job;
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

    /// Says that the state of `stage` changed from `Old` to `New` in version `since`. When the job goes on from an
    /// earlier version, each key's state is converted, through every such change in turn. A key whose state was
    /// `Old::default()` has none, and so starts with `New::default()`.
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
}

impl Succession {
    fn add(&mut self, change: Change) {
        self.changes.insert(self.changes.partition_point(|other| other.since <= change.since), change);
    }

    fn changes_to(&self, stage: &str, after_version: u32) -> impl Iterator<Item = &Change> {
        self.changes.iter().filter(move |change| change.stage == stage && change.since > after_version)
    }

    pub fn mistakes(&self) -> impl Iterator<Item = String> {
        self.changes.iter().filter_map(|Change { stage, since, convert }| {
            if !(1..=self.version).contains(since) {
                Some(format!(
                    "stage \"{stage}\" is said to change in version {since}, but the job's is {}",
                    self.version
                ))
            } else {
                let is_unfit = convert.is_some() && self.state.get(stage).is_none_or(|kept| kept != KEYED_VALUES);
                is_unfit.then(|| format!("stage \"{stage}\" is to be migrated, but does not keep {KEYED_VALUES}"))
            }
        })
    }

    pub fn stage_changed_since(&self, version: u32) -> Option<String> {
        self.changes.iter().find(|change| change.since > version).map(|change| change.stage.clone())
    }

    pub fn heirs(&self, former: &Plan) -> Result<BTreeSet<String>, String> {
        if former.version > self.version {
            return Err(format!("its version is {}, so give this code that version or a higher one", former.version));
        }
        let is_discarded = |stage: &str| self.changes_to(stage, former.version).any(|change| change.convert.is_none());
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

    /// One of a stage's values as it is now kept, if that is not as `version` kept it.
    pub fn convert(&self, stage: &str, version: u32, value: &[u8]) -> Result<Option<Vec<u8>>> {
        let mut converts = self.changes_to(stage, version).filter_map(|change| change.convert.as_ref());
        converts
            .try_fold(None, |latest: Option<Vec<u8>>, convert| convert(latest.as_deref().unwrap_or(value)).map(Some))
    }
}

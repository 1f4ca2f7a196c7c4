//! Models: files that stages need, and that `tarn model set` replaces while the job runs. See `docs/models.md`.
//!
//! Which version a step uses is one of its decisions (`tarn/src/models`), and every version that was set stays in the store under
//! its digest. Only that bears on correctness. The rest sees to it that no step waits for a loader: the leader keeps the
//! [`Choices`] (`tarn-coordinator/src/operations/models`), and each worker loads what those name (`tarn-worker/src/models.rs`).

use aws_lc_rs::digest::{Context, SHA256};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use std::any::Any;
use std::collections::BTreeMap;
use std::io::{self, BufRead, BufReader, Read};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::{fmt, fs};
use tarn_protocol::Epoch;

/// The leader holds a file in memory while it stores that.
pub const FILE_BYTES_MAX: u64 = 512 << 20;
/// How much of a file one request brings.
pub const PART_BYTES: usize = 1 << 20;
/// How many digits of a digest name a version.
const VERSION_DIGITS: usize = 12;

/// A file's SHA-256. It is written as `sha256sum` does.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(into = "String", try_from = "String")]
pub struct Digest(pub [u8; 32]);

impl Digest {
    /// Of all that `file` has.
    pub fn of(file: impl Read) -> io::Result<Digest> {
        let (mut file, mut hash) = (BufReader::with_capacity(PART_BYTES, file), Context::new(&SHA256));
        while let read @ [_, ..] = file.fill_buf()? {
            hash.update(read);
            let length = read.len();
            file.consume(length);
        }
        Ok(Digest(hash.finish().as_ref().try_into().expect("that is the length of a SHA-256")))
    }

    /// Of the file at `path`.
    pub fn of_file(path: &Path) -> io::Result<Digest> {
        Digest::of(fs::File::open(path)?)
    }

    /// What stages and people know its file by.
    pub fn version(self) -> String {
        self.to_string()[..VERSION_DIGITS].to_owned()
    }
}

impl fmt::Display for Digest {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.iter().try_for_each(|byte| write!(f, "{byte:02x}"))
    }
}

impl From<Digest> for String {
    fn from(digest: Digest) -> String {
        digest.to_string()
    }
}

impl TryFrom<String> for Digest {
    type Error = &'static str;

    fn try_from(text: String) -> Result<Digest, &'static str> {
        let digits = text.chars().map(|digit| digit.to_digit(16).map(|it| it as u8)).collect::<Option<Vec<_>>>();
        let digits = digits.filter(|it| it.len() == 64).ok_or("a SHA-256 has 64 hexadecimal digits")?;
        Ok(Digest(std::array::from_fn(|index| digits[2 * index] << 4 | digits[2 * index + 1])))
    }
}

/// Whether a job has taken a file on.
#[derive(Clone, Copy, PartialEq)]
pub enum Standing {
    /// It is the job's own, or has been set.
    Accepted,
    /// Someone has sent it, and it is set only if it loads. It must not get to run code.
    Candidate,
}

/// Makes of a file what stages use, or says why it cannot.
pub type Loader = Box<dyn Fn(&Path, Standing) -> Result<Box<dyn Any + Send + Sync>, String> + Send + Sync>;

/// One of a job's models, and the versions of it that this process has loaded.
pub struct Model {
    /// What `tarn model set` knows it by.
    pub name: String,
    /// The job's *own* file, which it uses until another is set.
    pub own_path: PathBuf,
    /// That file's, when the process started.
    pub own: Digest,
    loader: Loader,
    versions: Mutex<Versions>,
}

/// No loader runs, and no version is dropped, under its lock. Either may wait for an interpreter that a step holds.
struct Versions {
    /// The one that live steps are to use.
    live: Digest,
    loaded: BTreeMap<Digest, Arc<Loaded>>,
}

/// One version of a model.
pub struct Loaded {
    /// Its file's.
    pub digest: Digest,
    /// See [`Digest::version`].
    pub version: String,
    /// What the loader gave.
    pub value: Box<dyn Any + Send + Sync>,
}

impl Model {
    /// Loads nothing yet.
    pub fn new(name: &str, own_path: PathBuf, own: Digest, loader: Loader) -> Model {
        let versions = Mutex::new(Versions { live: own, loaded: BTreeMap::new() });
        Model { name: name.to_owned(), own_path, own, loader, versions }
    }

    /// The last part of its own file's path. Each version is loaded from a file of this name.
    pub fn file_name(&self) -> String {
        self.own_path.file_name().unwrap_or_default().to_string_lossy().into_owned()
    }

    /// Runs the loader on a file that should have `digest`.
    pub fn load(&self, digest: Digest, path: &Path, standing: Standing) -> Result<Arc<Loaded>, String> {
        let value = (self.loader)(path, standing)?;
        if Digest::of_file(path).ok() != Some(digest) {
            return Err(format!("{} has changed since the process started", path.display()));
        }
        let loaded = Arc::new(Loaded { digest, version: digest.version(), value });
        let _replaced = self.versions.lock().loaded.insert(digest, loaded.clone());
        Ok(loaded)
    }

    /// That version, if it has been loaded.
    pub fn get(&self, digest: Digest) -> Option<Arc<Loaded>> {
        self.versions.lock().loaded.get(&digest).cloned()
    }

    /// Its own version, which is loaded now if it has not been.
    pub fn own(&self) -> Result<Arc<Loaded>, String> {
        let unfit = |why| format!("model {:?} does not load from {}: {why}", self.name, self.own_path.display());
        self.get(self.own).map_or_else(|| self.load(self.own, &self.own_path, Standing::Accepted).map_err(unfit), Ok)
    }

    /// The version that live steps are to use. Only its own can still be waiting to be loaded.
    pub fn live(&self) -> Option<Arc<Loaded>> {
        let versions = self.versions.lock();
        versions.loaded.get(&versions.live).cloned()
    }

    /// Has live steps use this version, if it is loaded. Gives whether it is.
    pub fn switch_to(&self, digest: Digest) -> bool {
        let mut versions = self.versions.lock();
        let is_loaded = versions.loaded.contains_key(&digest);
        versions.live = if is_loaded { digest } else { versions.live };
        is_loaded
    }

    /// Lets go of all versions but its own, the live one and those that are `wanted`, and gives them.
    pub fn keep_only(&self, wanted: &[Digest]) -> Vec<Arc<Loaded>> {
        let Versions { live, loaded } = &mut *self.versions.lock();
        let is_spare = |digest: &Digest, _: &mut _| ![*live, self.own].contains(digest) && !wanted.contains(digest);
        loaded.extract_if(.., is_spare).map(|(_, version)| version).collect()
    }
}

/// The body of `POST /admin/models/set`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SetRequest {
    /// The model's.
    pub name: String,
    /// That of a file that has been uploaded.
    pub sha256: Digest,
    /// What the status calls that file.
    pub file: String,
}

/// The version that an operator has last set for a model.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Choice {
    /// The model's.
    pub name: String,
    /// The job's own file at the time. The choice holds only for code that has the same, so an upgrade can bring a new one.
    pub own: Digest,
    /// The file that was set.
    pub sha256: Digest,
    /// What it was called.
    pub file: String,
    /// When it was set.
    pub set_at_unix_ms: u64,
    /// The versions that it has replaced, until no replay can need them.
    #[serde(default)]
    pub replaced: Vec<Digest>,
    /// Whether it came with a savepoint, and not from this job's operator. The next savepoint then replaces it.
    #[serde(default)]
    pub is_imported: bool,
}

impl Choice {
    /// Whether it holds for this model.
    pub fn is_for(&self, model: &Model) -> bool {
        (&self.name, self.own) == (&model.name, model.own)
    }
}

/// All of a job's, as the control store has them.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Choices {
    /// The version of their record, which is 0 if there is none.
    pub revision: u64,
    /// Oldest first.
    pub all: Vec<Choice>,
}

impl Choices {
    /// The one that holds for this model, if any does.
    pub fn of(&self, model: &Model) -> Option<&Choice> {
        self.all.iter().find(|it| it.is_for(model))
    }

    /// The version that is to be live.
    pub fn live(&self, model: &Model) -> Digest {
        self.of(model).map_or(model.own, |it| it.sha256)
    }
}

/// From the leader to a worker, which answers with a [`Readiness`]. It may be repeated freely.
#[derive(Clone, Serialize, Deserialize)]
pub struct Order {
    /// What it is to follow.
    pub choices: Choices,
    /// That of an assignment in which the worker is a member.
    pub epoch: Epoch,
    /// A model's name and a version that it is only to load. The answer is then about that.
    pub candidate: Option<(String, Digest)>,
}

/// How far a worker has come with an [`Order`]. Of several answers, the greatest counts.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Readiness {
    /// It has done it.
    Ready,
    /// It is fetching or loading a file.
    Loading,
    /// It could not, for this reason, and will try again.
    Failed(String),
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_digest_is_written_as_sha256sum_does_and_read_back() {
        let digest = Digest::of(&b"abc"[..]).unwrap();
        assert_eq!(digest.version(), "ba7816bf8f01");
        assert_eq!(Digest::try_from(digest.to_string().to_uppercase()), Ok(digest));
        assert!(["ba7816bf8f01".into(), "../".repeat(21) + "x"].into_iter().all(|it| Digest::try_from(it).is_err()));
    }
}

//! The note that a worker leaves in its folder when a stage ends it, in case no coordinator hears its last words.
//!
//! The next worker in that folder repeats the note to whoever leads, for as long as the death counts. A note that is lost
//! or cannot be decoded only has the job fail later.

use crate::net::Offence;
use serde::{Deserialize, Serialize};
use std::fs;
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};
use tarn_protocol::{Assignment, Epoch, Member, WorkerId, wire};
use tarn_threads::Mutex;

/// One death, and the run of the job in which it came.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DeathNote {
    pub stage: String,
    pub strike: Strike,
    pub circumstances: Circumstances,
}

/// As the worker's last assignment had them.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Circumstances {
    pub instance: u64,
    pub identity: String,
    pub rollback: Epoch,
}

impl Circumstances {
    pub fn of(Assignment { instance, identity, rollback, .. }: &Assignment) -> Circumstances {
        Circumstances { instance: *instance, identity: identity.clone(), rollback: *rollback }
    }
}

pub struct DeathNotes {
    path: PathBuf,
    /// An earlier worker's note, and when it was written by this machine's clock.
    found: Option<(DeathNote, SystemTime)>,
    circumstances: Mutex<Circumstances>,
}

impl DeathNotes {
    pub fn find(dir: &Path) -> DeathNotes {
        let path = dir.join("death-note");
        let read = || {
            let note = wire::decode(&fs::read(&path).ok()?).ok()?;
            Some((note, path.metadata().ok()?.modified().ok()?))
        };
        DeathNotes { found: read(), path, circumstances: Mutex::default() }
    }

    pub fn follow(&self, assignment: &Assignment) {
        *self.circumstances.lock() = Circumstances::of(assignment);
    }

    pub fn leave(&self, stage: String, strike: Strike) {
        let note = DeathNote { stage, strike, circumstances: self.circumstances.lock().clone() };
        if let Err(error) = fs::write(&self.path, wire::encode(&note)) {
            tracing::warn!("cannot write {}: {error}", self.path.display());
        }
    }

    /// The note that was found and its age, while that death still counts.
    pub fn recent(&self) -> Option<(Box<DeathNote>, Duration)> {
        let (note, written_at) = self.found.as_ref()?;
        written_at.elapsed().ok().filter(|age| *age < MEMORY).map(|age| (Box::new(note.clone()), age))
    }
}

/// How long a first offence is held against a stage.
pub const MEMORY: Duration = Duration::from_secs(600);

/// One death, which counts against a stage.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Strike {
    pub worker: WorkerId,
    worker_name: String,
    offence: Offence,
    /// The thread that crashed, if the stage was asleep. That counts too, since it may have been waiting for the thread.
    pub thread: Option<String>,
}

impl Strike {
    pub fn new(worker: &Member, offence: Offence, thread: Option<String>) -> Strike {
        Strike { worker: worker.id, worker_name: worker.name.clone(), offence, thread }
    }

    fn cause(&self, stage: &str) -> String {
        match &self.thread {
            Some(thread) => format!("its thread \"{thread}\" {}, while stage \"{stage}\" was asleep", self.offence),
            None => format!("stage \"{stage}\" {}", self.offence),
        }
    }

    pub fn warning(&self, stage: &str) -> String {
        format!("{} was lost because {}; if that recurs, the job fails", self.worker_name, self.cause(stage))
    }

    /// What the job fails with. It blames the stage only for what the stage is known to have done.
    pub fn reason(&self, earlier: &Strike, stage: &str) -> String {
        if self.thread.is_some() || earlier.thread.is_some() {
            let (first, last) = (earlier.cause(stage), self.cause(stage));
            let first = if first == last { "both".into() } else { format!("the first because {first}, and the last") };
            return format!(
                "the job has lost two workers, {first} because {last}. The stage may have been waiting for that thread, \
                 or may have nothing to do with it. Fix the code that crashed"
            );
        }
        let remedy = match self.offence {
            Offence::Hung(_) => "Fix its loop, or if it is only slow, raise --silence",
            Offence::Blocked(_) => "Have it await its answers, or call what blocks through spawn_blocking",
            Offence::Aborted | Offence::Crashed => "Fix its code; those workers' logs have their last words",
        };
        format!("stage \"{stage}\" has cost the job two workers: it {}. {remedy}", self.offence)
    }
}

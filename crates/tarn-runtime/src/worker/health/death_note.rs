//! The note that a worker leaves in its folder when a stage ends it, in case no coordinator hears its last words.
//!
//! The next worker in that folder repeats the note to whoever leads, for as long as the death counts. A note that is lost
//! or cannot be decoded only has the job fail later.

use crate::coordinator::crash_loops::{MEMORY, Strike};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use std::fs;
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};
use tarn_protocol::{Assignment, Epoch, wire};

/// One death, and the run of the job in which it came.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct DeathNote {
    pub stage: String,
    pub strike: Strike,
    pub circumstances: Circumstances,
}

/// As the worker's last assignment had them.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Circumstances {
    pub instance: u64,
    pub identity: String,
    pub rollback: Epoch,
}

impl Circumstances {
    pub fn of(Assignment { instance, identity, rollback, .. }: &Assignment) -> Circumstances {
        Circumstances { instance: *instance, identity: identity.clone(), rollback: *rollback }
    }
}

pub(crate) struct DeathNotes {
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

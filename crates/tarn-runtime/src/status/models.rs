//! Which version of each model a job runs.

use serde::{Deserialize, Serialize};
use tarn_plan::models::{Choices, Model};

/// One model that has a name.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct ModelStatus {
    /// Its name.
    pub name: String,
    /// What stages are told: the first digits of `sha256`.
    pub version: String,
    /// That of its file.
    pub sha256: String,
    /// What that file was called.
    pub file: String,
    /// When `tarn model set` chose it. The job's own file has no such time, unless it has been set again.
    pub set_at_unix_ms: Option<u64>,
    /// How many workers have yet to confirm that they use these versions of the job's models.
    pub workers_behind: usize,
}

impl ModelStatus {
    /// As `choices` have it.
    pub fn of(model: &Model, choices: &Choices, workers_behind: usize) -> ModelStatus {
        let (choice, live) = (choices.of(model), choices.live(model));
        ModelStatus {
            name: model.name.clone(),
            version: live.version(),
            sha256: live.to_string(),
            file: choice.map_or_else(|| model.file_name(), |it| it.file.clone()),
            set_at_unix_ms: choice.map(|it| it.set_at_unix_ms),
            workers_behind,
        }
    }
}

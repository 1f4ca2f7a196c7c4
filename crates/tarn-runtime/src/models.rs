//! Where a job's [choices of models](tarn_plan::models::Choices) are kept: in a record of their own in the control store, with a
//! backup beside the checkpoints.

use crate::backup::{Backups, Subrecord};
use crate::job::{Instance, Job};
use bytes::Bytes;
use tarn_connectors::{ControlStore, Error};
use tarn_plan::models::{Choice, Choices};

pub(crate) const NAME: &str = "models";
/// Choices for other own files than the job's present ones matter only if it goes back to those.
const CHOICES_MAX: usize = 256;

pub struct ChoicesRecord(Box<dyn ControlStore>);

impl ChoicesRecord {
    pub fn of(job: &Job) -> ChoicesRecord {
        ChoicesRecord(job.control.subrecord(NAME))
    }

    pub async fn read(&self) -> tarn_connectors::Result<Choices> {
        let stored = self.0.read().await?;
        let damaged = |error| Error::fatal(format!("the record of the job's models is damaged: {error}"));
        let all =
            if stored.version == 0 { Vec::new() } else { serde_json::from_slice(&stored.progress).map_err(damaged)? };
        Ok(Choices { revision: stored.version, all })
    }

    /// Stores what `change` makes of the choices, unless that is what they are, and gives them.
    pub async fn update(&self, change: impl Fn(&mut Vec<Choice>)) -> tarn_connectors::Result<Choices> {
        loop {
            let old = self.read().await?;
            let mut all = old.all.clone();
            change(&mut all);
            all.drain(..all.len().saturating_sub(CHOICES_MAX));
            if all == old.all {
                return Ok(old);
            }
            if self.0.swap(old.revision, None, encode(&all)).await? {
                return Ok(Choices { revision: old.revision + 1, all });
            }
        }
    }
}

/// Each checkpoint does this too, but an operator is told that a model has been set before the next.
pub async fn back_up(choices: &Choices, instance: &Instance) -> tarn_connectors::Result<()> {
    let Some(backups) = Backups::of(instance) else { return Ok(()) };
    backups.write_subrecord(&Subrecord { name: NAME.into(), value: encode(&choices.all) }).await
}

fn encode(all: &[Choice]) -> Bytes {
    serde_json::to_vec(all).expect("they are only text and numbers").into()
}

/// The choices that hold for this code's models, as a savepoint has them.
pub async fn in_force(job: &Job) -> tarn_connectors::Result<Vec<Choice>> {
    let models = job.program.models();
    let choices = if models.is_empty() { Choices::default() } else { ChoicesRecord::of(job).read().await? };
    Ok(models.iter().filter_map(|it| choices.of(it)).map(|it| Choice { replaced: Vec::new(), ..it.clone() }).collect())
}

/// Adds those of `others` for whose models there is no choice.
fn add_missing(all: &mut Vec<Choice>, others: &[Choice]) {
    for other in others {
        if all.iter().all(|it| (&it.name, it.own) != (&other.name, other.own)) {
            all.push(other.clone());
        }
    }
}

/// Has a job that starts from a savepoint use the models that were set there, unless it has been given others. Gives what to tell
/// the operator.
pub(crate) async fn take_on(job: &Job, saved: &[Choice]) -> tarn_connectors::Result<Vec<String>> {
    if saved.is_empty() {
        return Ok(Vec::new());
    }
    let choices = ChoicesRecord::of(job).update(|all| add_missing(all, saved)).await?;
    let news = job.program.models().iter().filter_map(|model| {
        let (was, is) = (saved.iter().find(|it| it.name == model.name)?.sha256, choices.live(model));
        let why = match choices.of(model) {
            _ if was == is => "as in the savepoint".to_owned(),
            Some(_) => format!("as was last set for this job, and not at the savepoint's {}", was.version()),
            None => format!("which is this code's own file, and not at the savepoint's {}", was.version()),
        };
        Some(format!("model {:?} is at version {}, {why}", model.name, is.version()))
    });
    Ok(news.collect())
}

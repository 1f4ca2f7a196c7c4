//! Where a job's [choices of models](tarn_plan::models::Choices) are kept: in a record of their own in the control store, with a
//! backup beside the checkpoints.

use crate::backup::{Backups, Subrecord};
use crate::job::{Instance, Job};
use bytes::Bytes;
use std::sync::Arc;
use tarn_connectors::{ControlStore, Error};
use tarn_plan::models::{Choice, Choices, Model};

pub(crate) const NAME: &str = "models";
/// Choices for other own files than the job's present ones matter only if it goes back to those.
const SPARE_CHOICES_MAX: usize = 256;

/// With the models of the present code.
pub struct ChoicesRecord(Box<dyn ControlStore>, Vec<Arc<Model>>);

impl ChoicesRecord {
    pub fn of(job: &Job) -> ChoicesRecord {
        ChoicesRecord(job.control.subrecord(NAME), job.program.models().to_vec())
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
            drop_oldest(&mut all, &self.1);
            if all == old.all {
                return Ok(old);
            }
            if self.0.swap(old.revision, None, encode(&all)).await? {
                return Ok(Choices { revision: old.revision + 1, all });
            }
        }
    }
}

/// Drops none that holds for one of the `models`.
fn drop_oldest(all: &mut Vec<Choice>, models: &[Arc<Model>]) {
    let is_spare = |choice: &Choice| !models.iter().any(|model| choice.is_for(model));
    let mut excess = 0..all.iter().filter(|it| is_spare(it)).count().saturating_sub(SPARE_CHOICES_MAX);
    all.retain(|choice| !is_spare(choice) || excess.next().is_none());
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

/// Puts the `saved` choices in the place of an earlier savepoint's. Those of the job's own operator stay, and if the savepoint
/// `is_own`, they may have come with it.
fn import(all: &mut Vec<Choice>, saved: &[Choice], is_own: bool) {
    all.retain(|it| !it.is_imported);
    for choice in saved {
        let is_rival = |it: &Choice| (&it.name, it.own) == (&choice.name, choice.own);
        // The job has run elsewhere meanwhile, and been given another file there.
        all.retain(|it| !(is_own && is_rival(it) && it.set_at_unix_ms < choice.set_at_unix_ms));
        if !all.iter().any(is_rival) {
            all.push(Choice { is_imported: choice.is_imported || !is_own, ..choice.clone() });
        }
    }
}

/// Has a job that starts from a savepoint use the models that were set there, unless it has been given others. Gives what to tell
/// the operator.
pub(crate) async fn take_on(job: &Job, saved: &[Choice], is_own: bool) -> tarn_connectors::Result<Vec<String>> {
    if saved.is_empty() && job.program.models().is_empty() {
        return Ok(Vec::new());
    }
    let choices = ChoicesRecord::of(job).update(|all| import(all, saved, is_own)).await?;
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

#[cfg(test)]
mod tests {
    use super::*;
    use tarn_plan::models::Digest;

    fn choice(name: usize, version: u8) -> Choice {
        let (name, own, sha256) = (name.to_string(), Digest([0; 32]), Digest([version; 32]));
        Choice { name, own, sha256, file: String::new(), set_at_unix_ms: 0, replaced: Vec::new(), is_imported: false }
    }

    #[test]
    fn no_choice_that_is_in_force_is_dropped_for_lack_of_room() {
        let model = |it: Choice| Model::new(&it.name, "file".into(), it.own, Box::new(|_, _| Err("unused".into())));
        let models = Vec::from_iter((0..300).map(|it| Arc::new(model(choice(it, 1)))));
        let mut all = Vec::from_iter((0..600).map(|it| choice(it, 1)));
        drop_oldest(&mut all, &models);
        assert_eq!(all, Vec::from_iter((0..300).chain(600 - SPARE_CHOICES_MAX..600).map(|it| choice(it, 1))));
    }

    #[test]
    fn a_job_that_has_moved_by_its_own_savepoint_keeps_its_operators_choices_when_it_goes_back() {
        let mut all = Vec::new();
        import(&mut all, &[choice(0, 2), Choice { is_imported: true, ..choice(1, 2) }], true);
        import(&mut all, &[], true);
        assert_eq!(all, [choice(0, 2)]);
        let later = [Choice { set_at_unix_ms: 1, ..choice(0, 3) }];
        import(&mut all, &later, true);
        import(&mut all, &[choice(0, 2)], true);
        assert_eq!(all, later);
    }

    #[test]
    fn a_savepoint_replaces_the_choices_of_the_one_before_but_not_the_operators() {
        let mut all = vec![choice(0, 9)];
        import(&mut all, &[choice(0, 1), choice(1, 1), choice(2, 1)], false);
        import(&mut all, &[choice(0, 2), choice(1, 2)], false);
        assert_eq!(all, [choice(0, 9), Choice { is_imported: true, ..choice(1, 2) }]);
    }
}

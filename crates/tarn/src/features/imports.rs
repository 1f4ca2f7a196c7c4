//! Checks that the stage will not silently leave out any of a history that a user imports.

use super::history::History;
use super::schema::checksum_of;
use crate::encoding::decode;
use crate::stored::{Contents, Table};
use std::collections::BTreeMap;
use tarn_plan::program::Plan;
use tarn_plan::shape::Kind;

/// The meanings of one stage's features, by their names as the plan quotes them.
pub struct ImportedFeatures(BTreeMap<String, String>);

impl ImportedFeatures {
    /// If `table` has the histories of one of the plan's stages.
    pub fn of(table: &Table, plan: &Plan) -> Option<ImportedFeatures> {
        let shapes = plan.shapes.get(&table.stage).filter(|_| table.contents == Contents::Values)?;
        let meanings = BTreeMap::from_iter(shapes.iter().filter_map(|(what, shape)| {
            let Kind::Scalar(meaning) = &shape.0.first()?.kind else { return None };
            Some((what.strip_prefix("feature ").filter(|name| name.ends_with('"'))?.to_owned(), meaning.clone()))
        }));
        (!meanings.is_empty()).then_some(ImportedFeatures(meanings))
    }

    /// Why one key's history cannot be imported. It may have a feature that the job has had, and has no more.
    pub fn refusal(&self, history: &[u8]) -> Option<String> {
        const OR_DROP: &str = "To import the rest without it, make its `name` empty";
        let history: History = decode(history).ok()?;
        let named = history.headings().filter(|(name, _)| !name.is_empty());
        let given = Vec::from_iter(named.map(|(name, checksum)| (format!("{name:?}"), checksum)));
        let count_of = |name: &String| given.iter().filter(|(other, _)| other == name).count();
        given.iter().find_map(|(name, checksum)| match (self.0.get(name), *checksum) {
            _ if count_of(name) > 1 => Some(format!("two features are called {name}, so rename or remove one")),
            (Some(meaning), Some(checksum)) if checksum != checksum_of(meaning) => Some(format!(
                "feature {name} has another meaning than the job's, which is {meaning}. If it does mean the same, make \
                 its `meaning` null. {OR_DROP}"
            )),
            (Some(_), _) => None,
            (None, None) => {
                let names = Vec::from_iter(self.0.keys().map(String::as_str)).join(", ");
                Some(format!("the stage has no feature {name}, but only {names}. {OR_DROP}"))
            }
            (None, Some(checksum)) => {
                let (new, _) =
                    self.0.iter().find(|(new, meaning)| count_of(new) == 0 && checksum_of(meaning) == checksum)?;
                Some(format!(
                    "the stage has no feature {name}, and its feature {new} of the same meaning would start empty. If \
                     that is its new name, rename it here too. {OR_DROP}"
                ))
            }
        })
    }
}

//! Which field of a record a name in a message or a file stands for. Live sources and backfills both ask here.

use super::binding::listed;
#[doc(hidden)]
pub use tarn_plan::spelling::is_spelling_of;
use tarn_plan::spelling::nearest;

/// The one of the `wanted` names that `name` fills, which is one of those that a message has `given`.
#[doc(hidden)]
pub fn meant_by<'w, 'g>(
    name: &str,
    wanted: impl Iterator<Item = &'w str>,
    given: impl Iterator<Item = &'g str>,
) -> Option<&'w str> {
    nearest(name, wanted).filter(|meant| nearest(meant, given) == Some(name))
}

/// Why a message is refused that has only fields which the record lacks. It would pass for a record of nulls and defaults.
#[doc(hidden)]
#[cold]
pub fn fills_nothing(wanted: &[&str], given: &[&str]) -> String {
    let advice = match given.contains(&"schema") && given.contains(&"payload") {
        true => "; give Kafka Connect value.converter.schemas.enable=false",
        false => "",
    };
    format!("it has the fields {}, and none of {}{advice}", listed(given), listed(wanted))
}

//! Which field of a record a name in a message or a file stands for. Live sources and backfills both ask here.

use super::binding::listed;

/// Whether two names differ only in case, spaces and punctuation.
#[doc(hidden)]
pub fn is_spelling_of(one: &str, other: &str) -> bool {
    let is_letter = |it: &char| !it.is_whitespace() && !matches!(it, '_' | '-');
    if one.is_ascii() && other.is_ascii() {
        let [one, other] =
            [one, other].map(|name| name.bytes().map(|it| char::from(it.to_ascii_uppercase())).filter(is_letter));
        return one.eq(other);
    }
    // Capitals have fewer forms: ß and ss are both SS.
    let [one, other] = [one, other].map(|name| name.chars().filter(is_letter).flat_map(char::to_uppercase));
    one.eq(other)
}

/// The first of `names` that is nearest to `name`: the same, or else so but for its case, or else a spelling of it.
fn nearest<'a>(name: &str, names: impl Iterator<Item = &'a str>) -> Option<&'a str> {
    names.filter(|it| is_spelling_of(it, name)).min_by_key(|it| (*it != name, !it.eq_ignore_ascii_case(name)))
}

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

//! Upserts whose keys repeat. Keys are compared as JSON text, so the server may find more of them equal.

use std::collections::{HashMap, HashSet};

#[derive(Clone, Copy)]
pub(super) struct Keyed<'a> {
    /// Equal for records that spell their keys alike. A record that is only inserted has none.
    pub key: Option<usize>,
    pub text: &'a str,
}

/// The records of each statement, in order. One statement may not change a row twice.
pub(super) fn statements<'a>(records: &[Keyed<'a>]) -> Vec<Vec<&'a str>> {
    let (mut statements, mut seen) = (Vec::<Vec<_>>::new(), HashSet::new());
    for Keyed { key, text } in records {
        match statements.last_mut() {
            Some(last) if key.is_none_or(|key| seen.insert(key)) => last.push(*text),
            _ => {
                seen = HashSet::from_iter(*key);
                statements.push(vec![*text]);
            }
        }
    }
    statements
}

/// The first and last records of each key, and those between. Both are in order.
pub(super) fn ends_and_middles<'a>(records: &[Keyed<'a>]) -> (Vec<Keyed<'a>>, Vec<Keyed<'a>>) {
    let mut places = HashMap::new();
    for (place, key) in records.iter().enumerate().filter_map(|(place, it)| Some((place, it.key?))) {
        places.entry(key).or_insert([place; 2])[1] = place;
    }
    let (mut ends, mut middles) = (Vec::new(), Vec::new());
    for (place, record) in records.iter().enumerate() {
        match record.key.is_none_or(|key| places[&key].contains(&place)) {
            true => ends.push(*record),
            false => middles.push(*record),
        }
    }
    (ends, middles)
}

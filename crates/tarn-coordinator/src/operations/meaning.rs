//! Which keys an edit means, where the text that an operator has given could be several.
//!
//! It goes by which of them have state. Where that does not decide, the operator is asked.

use super::edit::{Found, Refusal};
use super::query::keys_with_state;
use crate::Process;
use axum::http::StatusCode;
use std::collections::BTreeSet;
use tarn_plan::edit::Prepared;
use tarn_plan::query::Reading;

/// The place of the reading that a setting is for: the one that has state, or else the only plain one.
pub(super) async fn of_setting(process: &Process, prepared: &Prepared) -> Result<usize, Refusal> {
    let (found, readings) = (find(process, prepared).await?, &prepared.given[0].1);
    let is_meant = |it: &Reading| if found.is_empty() { it.is_plain } else { found.contains(&it.key) };
    match Vec::from_iter(readings.iter().enumerate().filter(|(_, it)| is_meant(it)))[..] {
        [(place, _)] => Ok(place),
        [] => Err(ask(prepared, "has no state for", readings.iter())),
        ref several => Err(ask(prepared, "could have", several.iter().map(|(_, it)| *it))),
    }
}

/// Leaves of an erasure only the keys that were given by a text with several readings.
pub(super) fn keep_doubtful(Prepared { change, given, .. }: &mut Prepared) {
    given.retain(|(_, readings)| readings.len() > 1);
    change.keys = given.iter().flat_map(|(_, readings)| readings).map(|it| it.key.clone()).collect();
}

/// An erasure takes every reading, since one that it missed would be a leak. So no two of a text's readings may have anything.
pub(super) fn check_erasure(prepared: &Prepared, found: &Found) -> Result<(), Refusal> {
    let Some(found) = found.get(&prepared.change.stage) else { return Ok(()) };
    let with_state = |readings| <[Reading]>::iter(readings).filter(|it| found.contains(&it.key));
    let clash = prepared.given.iter().map(|(_, readings)| with_state(readings)).find(|it| it.clone().count() > 1);
    clash.map_or(Ok(()), |readings| Err(ask(prepared, "has state for both", readings)))
}

/// The readings that have state, among those that are in doubt.
async fn find(process: &Process, prepared: &Prepared) -> Result<BTreeSet<Vec<u8>>, Refusal> {
    let Prepared { vertex, change, is_queryable, given, .. } = prepared;
    let in_doubt = given.iter().filter(|(_, readings)| *is_queryable && (readings.len() > 1 || !readings[0].is_plain));
    keys_with_state(process, *vertex, &change.stage, Vec::from_iter(in_doubt.flat_map(|(_, readings)| readings))).await
}

fn ask<'a>(prepared: &Prepared, has: &str, readings: impl Iterator<Item = &'a Reading>) -> Refusal {
    let choices = readings.map(|Reading { json, key_type, .. }| format!("{json} (--type '{key_type}')"));
    let (stage, choices) = (&prepared.change.stage, Vec::from_iter(choices).join(" and "));
    (
        StatusCode::BAD_REQUEST,
        format!("stage {stage:?} {has} {choices}, so nothing was changed; add the flag of the key that you mean"),
    )
}

//! Which keys an edit means, where the text that an operator has given could be several.
//!
//! It goes by which of them have state. Where that does not decide, the operator is asked.

use super::edit::{Found, Refusal};
use super::query::keys_with_state;
use crate::Process;
use axum::http::StatusCode;
use std::collections::{BTreeMap, BTreeSet};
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

/// Whether the stages that any of an erasure's keys fit may mean different things by them.
pub(super) fn has_several_kinds(prepared: &[Prepared]) -> bool {
    BTreeSet::from_iter(prepared.iter().filter(|it| !it.given.is_empty()).map(|it| &it.key_kind)).len() > 1
}

/// An erasure cannot be undone, so it does not take both a card and a terminal for having one number.
pub(super) fn check_kinds(prepared: &[Prepared], found: &Found) -> Result<(), Refusal> {
    let mut by_place = BTreeMap::new();
    for Prepared { change, given, key_kind, .. } in prepared {
        let Some(found) = found.get(&change.stage) else { continue };
        for (place, readings) in given {
            let Some(reading) = readings.iter().find(|it| found.contains(&it.key)) else { continue };
            let (_, by_kind) = by_place.entry(place).or_insert((&reading.json, BTreeMap::<_, Vec<_>>::new()));
            by_kind.entry(key_kind).or_default().push(&change.stage);
        }
    }
    let Some((key, by_kind)) = by_place.values().find(|(_, by_kind)| by_kind.len() > 1) else { return Ok(()) };
    let groups = Vec::from_iter(by_kind.values().map(|stages| format!("{stages:?}"))).join(" and in ");
    let why = format!(
        "{key} has state in {groups}, which are keyed apart and may mean different things by it, so nothing was changed; \
         name the stages that you mean with --stages, or add --any-kind to erase it from all"
    );
    Err((StatusCode::BAD_REQUEST, why))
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

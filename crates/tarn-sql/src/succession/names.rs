//! Finds a stage again under another name.
//!
//! Where two rules would give their stages one name, the first in the file has it, and the other's gets a hash. So a rule that is
//! added, dropped or moved can change the names of the others' stages, which must then keep their own state and no other's.

use super::{AFTER, DEFINITION, INSERT_INTO, Notes, routes_in};
use crate::plan::stream::{Kept, Term};
use std::cmp::Reverse;
use std::collections::BTreeSet;
use tarn::interpreter::{Plan, Renames};

/// Whether `name` is the `stem`, with or without hashes.
fn is_named_after(name: &str, stem: &str) -> bool {
    let is_hash = |part: &str| part.len() == 6 && part.bytes().all(|it| it.is_ascii_hexdigit());
    name.strip_prefix(stem)
        .is_some_and(|rest| rest.is_empty() || rest.strip_prefix('-').is_some_and(|it| it.split('-').all(is_hash)))
}

/// The stages of `former` that are called otherwise in `kept`, and those that must make way for them.
pub fn find(kept: &[Kept], former: &Plan) -> Renames {
    let hints = &former.terms.hints;
    let definition = |stage: &str| hints.get(stage)?.get(DEFINITION);
    let is_like = |own: &Kept, stage: &str| {
        is_named_after(stage, &own.stem) && definition(stage) == own.terms.get(&Term::Definition)
    };
    let named = |stage: &str| kept.iter().find(|it| it.stage == stage);
    let shared_aggregates = |old: &str, new: &str| {
        let own =
            named(new).into_iter().flat_map(|it| &it.terms).filter(|(term, _)| matches!(term, Term::Aggregate(_)));
        own.filter(|(_, meaning)| hints.get(old).is_some_and(|it| it.values().any(|it| it == *meaning))).count()
    };
    // Each is a former name and a present one. Of several that are alike, a stage prefers the one that has most of its
    // aggregates, and then its namesake.
    let mut pairs = Vec::<(&str, &str)>::new();
    let mut pair_up = |mut candidates: Vec<(_, _)>| {
        candidates.sort_by_cached_key(|&(old, new)| (Reverse(shared_aggregates(old, new)), old != new));
        for (old, new) in candidates {
            pairs.extend(pairs.iter().all(|it| it.0 != old && it.1 != new).then_some((old, new)));
        }
        pairs.clone()
    };
    let sorts = BTreeSet::from_iter(kept.iter().filter_map(|it| it.sort.as_ref()));
    let alike = kept.iter().filter(|it| !sorts.contains(&it.stage)).flat_map(|own| {
        former.state.keys().filter(move |stage| is_like(own, stage)).map(move |stage| (&**stage, &*own.stage))
    });
    // A sort's definition does not say which rows it has, but those of its columns do.
    let before = |stage: &str| hints[stage].keys().filter_map(|it| it.strip_prefix(AFTER));
    let of_sorts = pair_up(alike.collect()).into_iter().filter_map(|(old, new)| {
        let sort = named(named(new)?.sort.as_ref()?)?;
        Some((before(old).filter(|it| is_like(sort, it)).max_by_key(|it| before(it).count())?, &*sort.stage))
    });
    let pairs = pair_up(of_sorts.collect());

    let mut renames =
        Renames::from_iter(pairs.iter().filter(|(old, new)| old != new).map(|it| (it.0.into(), it.1.into())));
    for (_, taken) in
        pairs.iter().filter(|(_, new)| former.state.contains_key(*new) && pairs.iter().all(|it| it.0 != *new))
    {
        let mut name = taken.to_string();
        while former.state.contains_key(&name) || named(&name).is_some() || renames.values().any(|it| *it == name) {
            name = format!("{name}-former");
        }
        renames.insert(taken.to_string(), name);
    }
    renames
}

pub fn apply(renames: &Renames, former: &mut Plan) {
    let name_of = |stage: &str| renames.get(stage).map_or(stage, |it| it).to_owned();
    former.rename(renames);
    for (place, hints) in &mut former.terms.hints {
        if place.starts_with(INSERT_INTO) {
            let routes = routes_in(hints).into_iter().map(|it| Vec::from_iter(it.iter().map(|stage| name_of(stage))));
            *hints = super::hint_of(routes);
            continue;
        }
        let renamed =
            |hint: String| hint.strip_prefix(AFTER).map_or(hint.clone(), |it| format!("{AFTER}{}", name_of(it)));
        *hints = std::mem::take(hints).into_iter().map(|(hint, words)| (renamed(hint), words)).collect();
    }
    if let Some(mut notes) = Notes::of(former) {
        notes.meanings = notes.meanings.into_iter().map(|(stage, it)| (name_of(&stage), it)).collect();
        former.terms.notes = Some(notes.to_value());
    }
}

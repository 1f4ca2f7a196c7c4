//! Finds a stage again under another name.
//!
//! Where two rules would give their stages one name, the first in the file has it, and the other's gets a hash. So a rule that is
//! added, dropped or moved can change the names of the others' stages, which must then keep their own state and no other's.

use super::traits::{KINDS, Kind, Traits};
use super::{AFTER, AGGREGATE, DEFINITION, INSERT_INTO, Notes, Version, routes_in};
use crate::plan::stream::{Kept, Term};
use std::collections::{BTreeMap, BTreeSet};
use tarn::interpreter::{Plan, Renames};

/// Ends the name of a former stage that has had to make way for another.
const DISPLACED: &str = "former";

/// Which former stage each present one goes on from.
pub struct Pairing<'a> {
    /// Each is a former name and a present one.
    pairs: Vec<(&'a str, &'a str)>,
    /// The present stages that nothing ties to one of several former ones, or that vie for one. They have gone by their names.
    pub doubtful: Vec<&'a str>,
}

/// Some stages of one version that have the same stem and definition.
type Alike<'a> = Vec<(&'a str, Traits)>;

/// Whether `name` is the `stem`, with or without hashes.
fn is_named_after(name: &str, stem: &str) -> bool {
    let is_hash = |part: &str| part.len() == 6 && part.bytes().all(|it| it.is_ascii_hexdigit()) || part == DISPLACED;
    name.strip_prefix(stem)
        .is_some_and(|rest| rest.is_empty() || rest.strip_prefix('-').is_some_and(|it| it.split('-').all(is_hash)))
}

impl<'a> Pairing<'a> {
    pub fn new(own: &'a Version, former: &'a Plan) -> Pairing<'a> {
        let (hints, notes) = (&former.terms.hints, Notes::of(former));
        let is_like = |own: &Kept, stage: &str| {
            is_named_after(stage, &own.stem)
                && hints.get(stage).and_then(|it| it.get(DEFINITION)) == own.terms.get(&Term::Definition)
        };
        // Up to stored format 28, a plan had only the meanings of the aggregates that had names.
        let traits_of = |stage: &str| {
            notes.as_ref().and_then(|it| it.traits.get(stage).cloned()).unwrap_or_else(|| {
                let named = hints[stage].iter().filter(|(hint, _)| hint.starts_with(AGGREGATE));
                Traits::from([(Kind::State, named.map(|(_, meaning)| meaning[..6].to_owned()).collect())])
            })
        };
        let pair_by_traits = |pairing: &mut Pairing<'a>, stages: Vec<&'a Kept>| {
            let mut classes = BTreeMap::<_, Vec<&Kept>>::new();
            for it in stages.into_iter().filter(|it| pairing.is_free("", &it.stage)) {
                classes.entry((&it.stem, it.terms.get(&Term::Definition))).or_default().push(it);
            }
            for class in classes.into_values() {
                let old = former.state.keys().filter(|it| is_like(class[0], it) && pairing.is_free(it, ""));
                let old = old.map(|it| (&**it, traits_of(it))).collect();
                let new = class.iter().map(|it| (&*it.stage, own.traits.get(&it.stage).cloned().unwrap_or_default()));
                pairing.pair_alike(old, new.collect());
            }
        };
        let sorts = BTreeSet::from_iter(own.kept.iter().filter_map(|it| it.sort.as_ref()));
        let (sorts, others) = own.kept.iter().partition(|it| sorts.contains(&it.stage));
        let mut pairing = Pairing { pairs: Vec::new(), doubtful: Vec::new() };
        pair_by_traits(&mut pairing, others);

        // A sort's definition does not say which rows it has, but those of its columns do.
        let before = |stage: &str| hints[stage].keys().filter_map(|it| it.strip_prefix(AFTER));
        let of_sorts = pairing.pairs.iter().filter_map(|(old, new)| {
            let sort = own.kept(own.kept(new)?.sort.as_ref()?)?;
            Some((before(old).filter(|it| is_like(sort, it)).max_by_key(|it| before(it).count())?, &*sort.stage))
        });
        Vec::from_iter(of_sorts).into_iter().for_each(|(old, new)| pairing.add(old, new));
        pair_by_traits(&mut pairing, sorts);
        pairing
    }

    fn is_free(&self, old: &str, new: &str) -> bool {
        self.pairs.iter().all(|it| it.0 != old && it.1 != new)
    }

    fn add(&mut self, old: &'a str, new: &'a str) {
        if self.is_free(old, new) {
            self.pairs.push((old, new));
        }
    }

    fn pair_alike(&mut self, mut old: Alike<'a>, mut new: Alike<'a>) {
        // Rules that have not been edited. Of several that are the same in every way, any will do.
        let is_whole = |one: &Traits, other: &Traits| one.get(&Kind::Whole) == other.get(&Kind::Whole);
        self.pair_by_name(&mut old, &mut new, is_whole);
        // Each pair that is found may leave a trait to only one of the rest.
        while let Some((one, other)) = KINDS.into_iter().find_map(|kind| find_pair(kind, &old, &new)) {
            self.add(old.remove(one).0, new.remove(other).0);
        }
        let differ = |all: &Alike<'_>| all.iter().any(|it| !is_whole(&it.1, &all[0].1));
        // To refuse a plan that has no traits would refuse the same statements too.
        if old.iter().any(|it| it.1.contains_key(&Kind::Whole)) && (differ(&old) || differ(&new)) {
            self.doubtful.extend(new.iter().map(|it| it.0));
        }
        self.pair_by_name(&mut old, &mut new, |_, _| true);
    }

    /// Pairs those that fit, and namesakes first.
    fn pair_by_name(&mut self, old: &mut Alike<'a>, new: &mut Alike<'a>, fit: impl Fn(&Traits, &Traits) -> bool) {
        for must_be_namesakes in [true, false] {
            new.retain(|(name, own)| {
                let found = old.iter().position(|it| fit(&it.1, own) && (it.0 == *name || !must_be_namesakes));
                found.map(|index| self.add(old.remove(index).0, name)).is_none()
            });
        }
    }

    /// The stages of `former` that are called otherwise now, and those that must make way for them.
    pub fn renames(&self, own: &Version, former: &Plan) -> Renames {
        let mut renames =
            Renames::from_iter(self.pairs.iter().filter(|(old, new)| old != new).map(|it| (it.0.into(), it.1.into())));
        for (_, taken) in self.pairs.iter().filter(|(_, new)| former.state.contains_key(*new) && self.is_free(new, ""))
        {
            let mut name = taken.to_string();
            while former.state.contains_key(&name)
                || own.kept(&name).is_some()
                || renames.values().any(|it| *it == name)
            {
                name = format!("{name}-{DISPLACED}");
            }
            renames.insert(taken.to_string(), name);
        }
        renames
    }
}

/// The places of a former and a present stage that alone have some trait of this kind, and share no such trait with another.
fn find_pair(kind: Kind, old: &Alike<'_>, new: &Alike<'_>) -> Option<(usize, usize)> {
    let mut bearers = BTreeMap::<&String, [Vec<usize>; 2]>::new();
    for (side, all) in [old, new].into_iter().enumerate() {
        for (index, (_, traits)) in all.iter().enumerate() {
            traits.get(&kind).into_iter().flatten().for_each(|it| bearers.entry(it).or_default()[side].push(index));
        }
    }
    let links = BTreeSet::from_iter(bearers.values().filter_map(|[old, new]| match (&old[..], &new[..]) {
        ([one], [other]) => Some((*one, *other)),
        _ => None,
    }));
    links.iter().copied().find(|link| links.iter().all(|it| it == link || it.0 != link.0 && it.1 != link.1))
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
        notes.traits = notes.traits.into_iter().map(|(stage, it)| (name_of(&stage), it)).collect();
        former.terms.notes = Some(notes.to_value());
    }
}

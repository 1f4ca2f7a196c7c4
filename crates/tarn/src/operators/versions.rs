//! A map whose earlier versions can still be read, without a copy of it for each.
//!
//! One version has the whole map, and every other is one change away from a neighbour. Reading a version first moves the map
//! there, turning each change on the way round (Baker's *rerooting*). So reading them in order costs one change each.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;

/// A clone stays as it is, whatever is set in the original.
pub(crate) struct Version<K, V>(Rc<RefCell<Content<K, V>>>);

enum Content<K, V> {
    Whole(BTreeMap<K, V>),
    /// Another version, but with this value for this key, or none.
    Changed(Version<K, V>, K, Option<V>),
}

impl<K: Ord + Clone, V> Version<K, V> {
    /// Sets a key's value, or with `None` removes it.
    pub fn set(&mut self, key: K, value: Option<V>) {
        match Rc::get_mut(&mut self.0).map(RefCell::get_mut) {
            Some(Content::Whole(map)) => drop(swap(map, key, value)),
            _ => self.0 = Rc::new(RefCell::new(Content::Changed(self.clone(), key, value))),
        }
    }

    /// `read` must not read any other version.
    #[inline]
    pub fn read<R>(&self, read: impl FnOnce(&BTreeMap<K, V>) -> R) -> R {
        if self.base().is_some() {
            self.fetch_map();
        }
        let Content::Whole(map) = &*self.0.borrow() else { unreachable!("the map has just been moved here") };
        read(map)
    }

    /// The map, if this version has it now. No version may be read afterwards.
    pub fn into_map(self) -> Option<BTreeMap<K, V>> {
        if let Content::Whole(map) = self.0.take() { Some(map) } else { None }
    }

    fn base(&self) -> Option<Self> {
        if let Content::Changed(base, ..) = &*self.0.borrow() { Some(base.clone()) } else { None }
    }

    fn fetch_map(&self) {
        let way = Vec::from_iter(std::iter::successors(Some(self.clone()), Version::base));
        for version in way.iter().rev().skip(1) {
            let Content::Changed(base, key, value) = version.0.take() else {
                unreachable!("only the last has the map")
            };
            let Content::Whole(mut map) = base.0.take() else { unreachable!("the map has come this far") };
            let former = swap(&mut map, key.clone(), value);
            base.0.replace(Content::Changed(version.clone(), key, former));
            version.0.replace(Content::Whole(map));
        }
    }
}

fn swap<K: Ord, V>(map: &mut BTreeMap<K, V>, key: K, value: Option<V>) -> Option<V> {
    match value {
        Some(value) => map.insert(key, value),
        None => map.remove(&key),
    }
}

impl<K, V> Clone for Version<K, V> {
    fn clone(&self) -> Self {
        Version(self.0.clone())
    }
}

impl<K, V> Default for Version<K, V> {
    fn default() -> Self {
        Version(Rc::default())
    }
}

impl<K, V> Default for Content<K, V> {
    fn default() -> Self {
        Content::Whole(BTreeMap::new())
    }
}

/// In a loop, since a long line of versions would overflow the stack.
impl<K, V> Drop for Version<K, V> {
    fn drop(&mut self) {
        let take_if_last = |version: &mut Self| Rc::get_mut(&mut version.0).map(|content| content.take());
        let mut content = take_if_last(self);
        while let Some(Content::Changed(mut base, ..)) = content {
            content = take_if_last(&mut base);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_version_reads_as_it_was_in_any_order() {
        let (mut newest, mut model, mut kept) = (Version::default(), BTreeMap::new(), Vec::new());
        let mut random = fastrand::Rng::with_seed(0);
        for number in 0..2000 {
            let (key, value) = (random.u8(..8), random.bool().then_some(number));
            newest.set(key, value);
            swap(&mut model, key, value);
            kept.extend(random.bool().then(|| (newest.clone(), model.clone())));
            kept.retain(|_| random.u8(..16) > 0);
            random.choice(&kept).into_iter().for_each(|(version, was)| version.read(|map| assert_eq!(map, was)));
        }
    }

    #[test]
    fn a_long_line_of_versions_can_be_dropped() {
        let mut newest = Version::default();
        let oldest = newest.clone();
        (0..500_000).for_each(|number| newest.set((), Some(number)));
        assert_eq!(newest.read(|map| map[&()]), 499_999);
        drop((newest, oldest));
    }
}

//! Which ports feed which. A stage that needs to know what happens to its records upstream finds that out here.

use crate::encoding::Data;
use crate::flow::Feed;
use crate::gaps::{AnyKeyOf, any_key_of};
use crate::graph::Port;
use crate::operators::shuffle::Route;
use std::collections::{BTreeMap, BTreeSet};

/// Ports go by their numbers, which rise along every link.
#[derive(Default)]
pub(crate) struct Ports {
    links: Vec<Link>,
    /// Those that a stage with state writes. Its records may come in another order, and be other records.
    pub stateful: BTreeSet<usize>,
    /// Those at which a stage takes a changelog.
    pub changelogs: BTreeSet<usize>,
    /// See [`Program::mirrors`](tarn_runtime::program::Program::mirrors).
    pub mirrors: BTreeMap<String, Vec<String>>,
}

pub(crate) struct Link {
    pub from: usize,
    pub to: usize,
    /// If it is a `key_by`.
    pub key_of: Option<AnyKeyOf>,
}

impl Ports {
    /// The records of `feed`, or what comes of them, go on to `port`.
    pub fn link<T: Data, U>(&mut self, feed: &Feed<T>, port: Port<U>) {
        let key_of = match feed.route.clone() {
            Route::NewKey(key_of, ..) => Some(any_key_of(key_of)),
            _ => None,
        };
        self.links.push(Link { from: feed.port.number, to: port.number, key_of });
    }

    /// A source's ports have none.
    pub fn links_into(&self, port: usize) -> impl Iterator<Item = &Link> {
        self.links.iter().filter(move |link| link.to == port)
    }

    /// Whether the records at `port` come from sources, and go on to be a changelog, with no stage that has state on the way.
    pub fn carries_changelog(&self, port: usize) -> bool {
        let (mut earlier, mut later) = (BTreeSet::from([port]), BTreeSet::from([port]));
        for link in self.links.iter().rev() {
            earlier.extend(earlier.contains(&link.to).then_some(link.from));
        }
        for link in self.links.iter().filter(|link| !self.stateful.contains(&link.to)) {
            later.extend(later.contains(&link.from).then_some(link.to));
        }
        earlier.is_disjoint(&self.stateful) && !later.is_disjoint(&self.changelogs)
    }
}

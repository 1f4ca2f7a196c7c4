//! The checker. It sees what was put in, what was committed and what was called, and nothing of how.

use crate::job::{self, Cause, Link, Stamp, Trail};
use std::collections::{BTreeMap, BTreeSet};
use tarn_protocol::{TaskId, Topology, VertexId};

/// Something that must happen exactly once.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Duty {
    /// A task of this vertex makes a link for this cause.
    Answer(VertexId, Cause),
    /// The sink that made this link commits it.
    Commit(Link),
}

#[derive(Default)]
pub(crate) struct Audit {
    stamps: BTreeMap<Link, Stamp>,
    done: BTreeSet<Duty>,
    /// Duties that are known to be due or known to be done, but not both. Sinks commit apart, so either may come first.
    open: BTreeSet<Duty>,
}

impl Audit {
    /// Notes an input.
    pub fn expect(&mut self, topology: &Topology, source: TaskId, offset: u32) {
        self.toggle(Duty::Answer(topology.locate(source).0, Cause::Input(source, offset)));
    }

    /// Checks a committed frame against all that came before.
    pub fn read(&mut self, topology: &Topology, frame: &[u8]) -> Result<(), String> {
        for trail in job::decode::<Vec<Trail>>(frame) {
            self.see(topology, &trail)?;
            let link = trail[trail.len() - 1].link;
            if link.count > 1 && !self.done.contains(&Duty::Commit(Link { count: link.count - 1, ..link })) {
                return Err(format!("{link:?} was committed ahead of the link before it"));
            }
            self.fulfil(Duty::Commit(link))?;
        }
        Ok(())
    }

    /// Checks a trail that the outside world has seen, in the output or in a call.
    pub fn see(&mut self, topology: &Topology, trail: &Trail) -> Result<(), String> {
        trail.iter().try_for_each(|stamp| self.note(topology, *stamp))
    }

    /// Something that the output still lacks, if it lacks anything.
    pub fn missing(&self) -> Option<impl std::fmt::Debug + use<>> {
        self.open.first().copied()
    }

    /// Checks that what one key of one task sent, or one partition held, reached each key in order.
    pub fn check_order(&self) -> Result<(), String> {
        let mut latest = BTreeMap::new();
        for Stamp { link, cause, .. } in self.stamps.values() {
            let (sender, number) = match *cause {
                Cause::Input(_, offset) => (None, offset),
                Cause::Record(from) => (Some((from.task, from.key)), from.count),
                Cause::Timer(_) => continue,
            };
            if latest.insert((link.task, link.key, sender), number) > Some(number) {
                return Err(format!("{link:?} answers {cause:?}, which a later record had overtaken"));
            }
        }
        Ok(())
    }

    fn note(&mut self, topology: &Topology, stamp: Stamp) -> Result<(), String> {
        let link = stamp.link;
        match self.stamps.insert(link, stamp) {
            Some(known) if known == stamp => return Ok(()),
            Some(known) => return Err(format!("history was rewritten: {known:?} became {stamp:?}")),
            None => {}
        }
        let neighbour = |count| self.stamps.get(&Link { count, ..link });
        if neighbour(link.count - 1).is_some_and(|before| before.hash != stamp.previous)
            || neighbour(link.count + 1).is_some_and(|after| after.previous != stamp.hash)
        {
            return Err(format!("the chain is broken at {link:?}"));
        }
        let vertex = topology.locate(link.task).0;
        topology.downstreams(vertex).for_each(|next| self.toggle(Duty::Answer(next, Cause::Record(link))));
        if stamp.sets_timer() {
            self.toggle(Duty::Answer(vertex, Cause::Timer(link)));
        }
        if topology.is_sink(link.task) {
            self.toggle(Duty::Commit(link));
        }
        self.fulfil(Duty::Answer(vertex, stamp.cause))
    }

    fn fulfil(&mut self, duty: Duty) -> Result<(), String> {
        self.toggle(duty);
        if self.done.insert(duty) { Ok(()) } else { Err(format!("{duty:?} happened twice")) }
    }

    fn toggle(&mut self, duty: Duty) {
        if !self.open.remove(&duty) {
            self.open.insert(duty);
        }
    }
}

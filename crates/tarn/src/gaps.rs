//! Tells `reorder` of the records that Tarn itself takes out of its stream: dead letters, rejects and late records.
//!
//! Each such record makes a [`Notice`], which travels with the records, in their frames. It names the record's key and
//! number as far as they can be known. `reorder` passes over a number that is named. For any other gap it waits until the
//! [read mark](tarn_protocol::Watermark::read_us) shows that the missing records are no longer on their way.
//!
//! No frame changes until a record is taken out. So a job that failed can be given dead letters, and still replay its log.

use crate::encoding::Data;
use crate::fault::{Result, catch};
use crate::graph::{Graph, Port};
use crate::pipe::AnyPipe;
use crate::step::{KeyId, Step};
use serde::{Deserialize, Serialize};
use std::any::Any;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::sync::Arc;
use tarn_protocol::VertexId;

/// One of the job's functions, for a record of any type. It gives nothing for a record that it was not written for.
///
/// The flag says that all records have one type, as they do in Python.
type Reading<R> = Arc<dyn Fn(&dyn Any, bool) -> Option<R> + Send + Sync>;

pub(crate) type AnyKeyOf = Reading<Vec<u8>>;

pub(crate) fn reading<T: Data, R>(read: impl Fn(&T) -> Result<R> + Send + Sync + 'static) -> Reading<R> {
    Arc::new(move |record, is_untyped| {
        let record = record.downcast_ref::<T>()?;
        // A field that goes by its position may mean something else at an earlier stage.
        let has_names = || serde_json::to_vec(record).is_ok_and(|json| json.starts_with(b"{"));
        catch(|| (!is_untyped || has_names()).then(|| read(record)).transpose()).ok()?
    })
}

/// Says that a record will never reach a `reorder`.
#[derive(PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Notice {
    /// Which of the job's, in the order of their description.
    pub reorder: usize,
    /// The key that it would have had there, and its number. Without a key, every task of the stage is told.
    pub record: Option<(Vec<u8>, Option<u64>)>,
}

/// What the description of a job says of gaps.
#[derive(Default)]
pub(crate) struct Gaps {
    reorders: Vec<Described>,
    /// For each stage that takes records out by itself: the port of its results, and that of the records taken out.
    pub diversions: BTreeMap<usize, usize>,
}

impl Gaps {
    pub fn reorder_count(&self) -> usize {
        self.reorders.len()
    }
}

struct Described {
    vertex: VertexId,
    /// By each port that leads here, how to identify a record on which the operator that writes the port fails.
    clues: BTreeMap<usize, Clue>,
}

#[derive(Clone)]
struct Clue {
    /// The last `key_by` on the way, unless the record has its last key already.
    key_of: Option<AnyKeyOf>,
    /// Unless a stage with state is on the way, which may yet give the record another number.
    number_of: Option<Reading<u64>>,
}

impl Graph {
    /// Notes the `reorder` that writes `output`.
    pub fn note_reorder<T: Data>(&mut self, output: Port<T>, number_of: impl Fn(&T) -> u64 + Send + Sync + 'static) {
        let own = Clue { key_of: None, number_of: Some(reading(move |record| Ok(number_of(record)))) };
        let (mut clues, mut ahead) = (BTreeMap::new(), BTreeMap::from([(output.number, own)]));
        while let Some((port, mut clue)) = ahead.pop_last() {
            if port != output.number && self.ports.stateful.contains(&port) {
                clue.number_of = None;
            }
            // A changelog's entries are not among the records that its stage gives.
            for link in self.ports.links_into(port).filter(|link| !self.ports.changelogs.contains(&link.from)) {
                clue.key_of = clue.key_of.or(link.key_of.clone());
                ahead.entry(link.from).or_insert(clue.clone());
            }
            clues.insert(port, clue);
        }
        self.gaps.reorders.push(Described { vertex: output.vertex, clues });
    }

    /// Whether Tarn may take a record out on the way to this `reorder`.
    pub fn may_make_gaps(&self, reorder: usize) -> bool {
        let Described { clues, .. } = &self.gaps.reorders[reorder];
        let is_lossy = |(results, side)| clues.contains_key(results) && !clues.contains_key(side);
        self.dead_letters.is_some() || self.gaps.diversions.iter().any(is_lossy)
    }

    /// The vertices in which a `reorder` goes by the read mark.
    pub fn mark_readers(&self) -> impl Iterator<Item = VertexId> {
        self.guarded().map(|(_, reorder)| self.renumbered[reorder.vertex.0])
    }

    /// For an edge that ends at `port`: the reorders that it leads to, and for each whether it is the last edge.
    pub fn reorders_after<T>(&self, port: Port<T>) -> BTreeMap<usize, bool> {
        let reached = self.guarded().filter(|(_, reorder)| reorder.clues.contains_key(&port.number));
        reached.map(|(id, reorder)| (id, reorder.vertex == port.vertex)).collect()
    }

    fn guarded(&self) -> impl Iterator<Item = (usize, &Described)> {
        self.gaps.reorders.iter().enumerate().filter(|(id, _)| self.may_make_gaps(*id))
    }
}

/// Makes the notices of one operator.
#[derive(Default)]
pub(crate) struct Notifier {
    /// The reorders that miss a record on which it fails.
    for_failures: Vec<(usize, Clue)>,
    /// Those that miss the records of its second output.
    for_diverted: Vec<(usize, Clue)>,
    is_untyped: bool,
}

impl Notifier {
    /// For the operator whose records go to `ports`.
    pub fn new(graph: &Graph, ports: &[usize]) -> Notifier {
        let mut notifier = Notifier { is_untyped: graph.interpreter.is_some(), ..Notifier::default() };
        let side = ports.first().and_then(|results| graph.gaps.diversions.get(results));
        for (id, Described { clues, .. }) in graph.guarded() {
            let Some(clue) = ports.iter().find_map(|port| clues.get(port)) else { continue };
            notifier.for_failures.push((id, clue.clone()));
            if side.is_some_and(|side| !clues.contains_key(side)) {
                notifier.for_diverted.push((id, clue.clone()));
            }
        }
        notifier
    }

    /// `record` has become a dead letter.
    #[cold]
    pub fn note_failure(&self, step: &mut Step<'_>, key: KeyId, record: &dyn Any) {
        self.note(&self.for_failures, step, key, record);
    }

    /// The operator has run, and written `outputs`.
    #[inline]
    pub fn note_diverted(&self, step: &mut Step<'_>, outputs: &[Rc<dyn AnyPipe>]) {
        if !self.for_diverted.is_empty() {
            outputs[1].for_each(&mut |key, record| self.note(&self.for_diverted, step, key, record));
        }
    }

    fn note(&self, missed_by: &[(usize, Clue)], step: &mut Step<'_>, key: KeyId, record: &dyn Any) {
        for (reorder, Clue { key_of, number_of }) in missed_by {
            let key = match key_of {
                Some(key_of) => key_of(record, self.is_untyped),
                None => Some(step.keys.bytes(key).to_vec()),
            };
            let number = || number_of.as_ref()?(record, self.is_untyped);
            step.notices.0.insert(Notice { reorder: *reorder, record: key.map(|key| (key, number())) });
        }
    }
}

/// The notices that a step has received or made, and that no operator has taken yet. Their order does not matter.
#[derive(Default)]
pub(crate) struct Notices(BTreeSet<Notice>);

impl Notices {
    /// Adds one that has come in a frame, if it can be read.
    #[cold]
    pub fn receive(&mut self, bytes: &[u8]) -> Option<()> {
        self.0.insert(postcard::from_bytes(bytes).ok()?);
        Some(())
    }

    /// Removes those for the reorders that are `wanted`.
    #[inline]
    pub fn take(&mut self, wanted: impl Fn(usize) -> bool) -> Vec<Notice> {
        if self.0.is_empty() { Vec::new() } else { self.0.extract_if(.., |it| wanted(it.reorder)).collect() }
    }
}

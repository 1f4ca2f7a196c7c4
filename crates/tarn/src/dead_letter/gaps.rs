//! Tells `reorder` of the records that Tarn itself takes out of its stream: dead letters, rejects and late records.
//!
//! Each such record makes a [`Notice`], which travels with the records, in their frames. It says which keys may now have a
//! gap. For those, `reorder` waits only until the [read mark](tarn_protocol::Watermark::read_us) shows that the missing
//! records are no longer on their way.
//!
//! The stages that a lost record never reached might have changed it in any way, split it or dropped it. So its number is
//! never read, and a key that is read from it is only a guess.
//!
//! No frame changes until a record is taken out. So a job that failed can be given dead letters, and still replay its log.

use crate::encoding::Data;
use crate::operators::shuffle::KeyOf;
use crate::plan::graph::{Graph, Port};
use crate::step::fault::catch;
use crate::step::pipe::AnyPipe;
use crate::step::{KeyId, Step};
use serde::{Deserialize, Serialize};
use std::any::Any;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::sync::Arc;
use tarn_protocol::VertexId;

/// A `key_by`'s function, for a record of any type. It gives nothing for a record that it was not written for.
///
/// The flag says that all records have one type, as they do in Python.
pub(crate) type AnyKeyOf = Arc<dyn Fn(&dyn Any, bool) -> Option<Vec<u8>> + Send + Sync>;

pub(crate) fn any_key_of<T: Data>(key_of: KeyOf<T>) -> AnyKeyOf {
    Arc::new(move |record, is_untyped| {
        let (record, mut key) = (record.downcast_ref::<T>()?, Vec::new());
        // A field that goes by its position may mean something else at an earlier stage.
        let has_names = || serde_json::to_vec(record).is_ok_and(|json| json.starts_with(b"{"));
        catch(|| (!is_untyped || has_names()).then(|| key_of(record, &mut key)).transpose()).ok()?.map(|()| key)
    })
}

/// Says that a record will never reach a `reorder`.
#[derive(Serialize, Deserialize)]
pub(crate) struct Notice {
    /// Which of the job's, in the order of their description.
    pub reorder: usize,
    pub suspects: Suspects,
    /// How many records it stands for.
    pub count: u64,
}

/// The keys that may have a gap. Unless it names one, every task of the stage is told.
#[derive(PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Suspects {
    All,
    Key(Vec<u8>),
    /// Any, though that is unlikely. Another notice names the key that was guessed.
    AllButUnlikely,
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
    output: usize,
    /// By each port that leads here, how to identify a record on which the operator that writes the port fails.
    clues: BTreeMap<usize, Clue>,
}

/// The last `key_by` on the way, unless the record has its last key already.
type Clue = Option<AnyKeyOf>;

impl Graph {
    /// Notes the `reorder` that writes `output`.
    pub fn note_reorder<T>(&mut self, output: Port<T>) {
        let (mut clues, mut ahead) = (BTreeMap::new(), BTreeMap::<_, Clue>::from([(output.number, None)]));
        while let Some((port, mut clue)) = ahead.pop_last() {
            // A changelog's entries are not among the records that its stage gives.
            for link in self.ports.links_into(port).filter(|link| !self.ports.changelogs.contains(&link.from)) {
                clue = clue.or(link.key_of.clone());
                // A record that comes by two ways has its last key only if it has that on both.
                let known = ahead.entry(link.from).or_default();
                *known = known.take().or(clue.clone());
            }
            clues.insert(port, clue);
        }
        self.ports.mark_readers.insert(output.number);
        self.gaps.reorders.push(Described { vertex: output.vertex, output: output.number, clues });
    }

    /// Whether a later `reorder` goes by the read mark that this one passes on.
    pub fn feeds_mark_reader(&self, reorder: usize) -> bool {
        let output = self.gaps.reorders[reorder].output;
        self.guarded().any(|(id, later)| id != reorder && later.clues.contains_key(&output))
    }

    /// Whether a later stage goes by the watermark that this `reorder` passes on.
    pub fn feeds_watermark_reader(&self, reorder: usize) -> bool {
        let Described { vertex, output, .. } = self.gaps.reorders[reorder];
        self.has_timed_source(self.renumbered[vertex.0]) && self.ports.leads_to_timed_input(output)
    }

    /// Whether this `reorder` needs to know how long its records have waited.
    pub fn times_waits(&self, reorder: usize) -> bool {
        self.may_make_gaps(reorder) || self.feeds_watermark_reader(reorder)
    }

    /// Whether Tarn may take a record out on the way to this `reorder`.
    fn may_make_gaps(&self, reorder: usize) -> bool {
        let Described { clues, .. } = &self.gaps.reorders[reorder];
        let is_lossy = |(results, side)| clues.contains_key(results) && !clues.contains_key(side);
        self.dead_letters.is_some() || self.gaps.diversions.iter().any(is_lossy)
    }

    /// The vertices in which a stage goes by the read mark.
    pub fn mark_readers(&self) -> impl Iterator<Item = VertexId> {
        let reorders = self.guarded().map(|(_, reorder)| &reorder.vertex);
        reorders.chain(&self.forgetting).map(|vertex| self.renumbered[vertex.0])
    }

    /// For an edge that ends at `port`: the reorders that it leads to, and for each whether it is the last edge.
    pub fn reorders_after<T>(&self, port: Port<T>) -> BTreeMap<usize, bool> {
        let reached = self.guarded().filter(|(_, reorder)| reorder.clues.contains_key(&port.number));
        reached.map(|(id, reorder)| (id, reorder.vertex == port.vertex)).collect()
    }

    fn guarded(&self) -> impl Iterator<Item = (usize, &Described)> {
        self.gaps.reorders.iter().enumerate().filter(|(id, _)| self.times_waits(*id))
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
        for (reorder, clue) in missed_by {
            let all = match clue.as_ref().map(|key_of| key_of(record, self.is_untyped)) {
                None => vec![Suspects::Key(step.keys.bytes(key).to_vec())],
                Some(Some(guess)) => vec![Suspects::Key(guess), Suspects::AllButUnlikely],
                Some(None) => vec![Suspects::All],
            };
            all.into_iter().for_each(|suspects| step.notices.add(Notice { reorder: *reorder, suspects, count: 1 }));
        }
    }
}

/// The notices that a step has received or made, and that no operator has taken yet. Their order does not matter.
#[derive(Default)]
pub(crate) struct Notices(BTreeMap<(usize, Suspects), u64>);

impl Notices {
    fn add(&mut self, Notice { reorder, suspects, count }: Notice) {
        let all = self.0.entry((reorder, suspects)).or_default();
        *all = all.saturating_add(count);
    }

    /// Adds one that has come in a frame, if it can be read.
    #[cold]
    pub fn receive(&mut self, bytes: &[u8]) -> Option<()> {
        self.add(postcard::from_bytes(bytes).ok()?);
        Some(())
    }

    /// Removes those for the reorders that are `wanted`.
    #[inline]
    pub fn take(&mut self, wanted: impl Fn(usize) -> bool) -> Vec<Notice> {
        if self.0.is_empty() {
            return Vec::new();
        }
        let taken = self.0.extract_if(.., |(reorder, _), _| wanted(*reorder));
        taken.map(|((reorder, suspects), count)| Notice { reorder, suspects, count }).collect()
    }
}

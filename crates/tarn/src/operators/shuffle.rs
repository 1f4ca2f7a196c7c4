//! Records on their way between tasks: an [`Exit`] puts them in frames, and an [`Entry`] takes them out.
//!
//! A frame is a run of `key, record`, each after its length. Only where several edges join the same two vertices does
//! each also have `edge, rank` in front, from which the receiver restores the order that they had across edges.
//! And only on the way to a lookup or a reply does each have its lineage behind, and on the way to `features` its [`Place`].
//! On the way to a table or to broadcast state, a
//! record starts with its [stamp](super::stamps). A [`Notice`] is laid out as a record whose key is [`NO_KEY`].

use super::Operator;
use super::stamps::Stamper;
use crate::api::message_keys::KeyForm;
use crate::backlog::Place;
use crate::backlog::lanes::Lanes;
use crate::dead_letter::gaps::{Notice, Suspects};
use crate::encoding::fingerprint::{self, Tolerance};
use crate::encoding::{
    Data, afresh, decode_into, decode_or_escape, encode_checked, encode_measured, is_doubtful, measure, put_field,
    put_number, take_field, take_number,
};
use crate::plan::graph::{Port, Wiring};
use crate::step::fault::{Fault, Result, catch};
use crate::step::fusion::{Held, Receiver};
use crate::step::lineage::{Cause, Lineage};
use crate::step::pipe::{Pipe, Rank, Tag};
use crate::step::{Step, rank};
use std::collections::BTreeMap;
use std::ops::Range;
use std::rc::Rc;
use std::sync::Arc;
use tarn_connectors::partition_of;
use tarn_plan::program::StepOutput;
use tarn_protocol::VertexId;

/// An empty key, with its length in two bytes. A record's key never has that.
const NO_KEY: &[u8] = &[0x80, 0];

/// Replaces a buffer's contents with a record's encoded key.
pub(crate) type KeyOf<T> = Arc<dyn Fn(&T, &mut Vec<u8>) -> Result<()> + Send + Sync>;

/// Which task of the next vertex a record goes to.
#[derive(Clone)]
pub(crate) enum Route<T> {
    /// It has no key. All of one task's records go to the same task, and so keep their order.
    Forward,
    /// That of the key which it has.
    SameKey,
    /// That of a new key.
    NewKey(KeyOf<T>, KeyForm, crate::task::spelling::SpellKey),
    /// Every task.
    Broadcast,
}

impl<T> Route<T> {
    pub fn may_stay(&self) -> bool {
        matches!(self, Route::Forward | Route::SameKey)
    }

    pub fn is_keyed(&self) -> bool {
        matches!(self, Route::SameKey | Route::NewKey(..))
    }

    /// The route of the records that come of this one's.
    pub fn onward<U>(&self) -> Route<U> {
        if self.is_keyed() { Route::SameKey } else { Route::Forward }
    }
}

pub(crate) struct Exit<T> {
    route: Route<T>,
    channels: Channels,
    consumers: u32,
    own_index: u32,
    /// Whether each record must be seen to survive its encoding.
    is_doubtful: bool,
    key: Vec<u8>,
    /// If its records are a changelog's.
    stamper: Option<Stamper>,
    /// The reorders that it takes notices to, and for each whether that is in the next vertex.
    reorders: BTreeMap<usize, bool>,
}

/// The channels of one edge, and how records are laid out in them.
struct Channels {
    /// Its number among the edges to the same vertex, if there are several.
    edge: Option<u64>,
    sends_lineage: bool,
    /// Only a reply needs that, and a request gets its cause as it is admitted.
    sends_cause: bool,
    first: usize,
    /// That of the record at hand, encoded, if records have one.
    stamp: Vec<u8>,
    /// The same.
    place: Option<Place>,
}

impl Channels {
    #[inline(always)]
    fn put<T: Data>(&self, output: &mut StepOutput, consumer: u32, key: &[u8], tag: Tag, record: &T) -> Result<()> {
        let measure = measure(record).map_err(Fault::blame_record)?;
        let channel = self.first + consumer as usize;
        let frame = output.channel(channel);
        if let Some(edge) = self.edge {
            put_number(edge, frame);
            put_number(tag.rank.place(), frame);
        }
        put_field(key, frame);
        put_number((self.stamp.len() + measure.size_bytes) as u64, frame);
        if !self.stamp.is_empty() {
            frame.extend(&self.stamp);
        }
        encode_measured(record, measure, frame)?;
        let end = frame.len();
        if self.sends_lineage {
            (if self.sends_cause { tag.lineage } else { tag.lineage.with_cause(Cause::UNKNOWN) }).put(frame);
        }
        self.place.into_iter().for_each(|place| place.put(frame));
        if measure.may_have_unordered
            && let print = fingerprint::of(record, Tolerance::Sent)
            && print.has_unordered
        {
            output.stand_ins.replace(Some(channel), end - measure.size_bytes..end, print.hash);
        }
        Ok(())
    }

    #[cold]
    fn put_in_all<T: Data>(&self, output: &mut StepOutput, consumers: u32, tag: Tag, record: &T) -> Result<()> {
        (0..consumers).try_for_each(|consumer| self.put(output, consumer, &[], tag, record))
    }

    #[cold]
    fn put_notice(&self, output: &mut StepOutput, consumer: u32, notice: &Notice) -> Result<()> {
        let frame = output.channel(self.first + consumer as usize);
        if let Some(edge) = self.edge {
            put_number(edge, frame);
            put_number(0, frame);
        }
        frame.extend(NO_KEY);
        put_field(&postcard::to_stdvec(notice)?, frame);
        if self.sends_lineage {
            Lineage::default().put(frame);
        }
        self.place.into_iter().for_each(|_| Place::default().put(frame));
        Ok(())
    }
}

impl<T: Data> Exit<T> {
    pub fn new(route: Route<T>, wiring: &Wiring<'_>, arrival: Port<T>, edge: usize) -> Self {
        let to = wiring.graph.renumbered[arrival.vertex.0];
        let (from, planned) = (wiring.setting.vertex, &wiring.setting.plan.vertices);
        let edges = wiring.graph.vertices[to.0].edges_in.iter().filter(|edge| edge.from == from).count();
        let earlier = planned[..to.0].iter().filter(|vertex| vertex.shape.upstreams.contains(&from));
        Exit {
            route,
            channels: Channels {
                edge: (edges > 1).then_some(edge as u64),
                sends_lineage: wiring.graph.needs_lineage(to),
                sends_cause: wiring.graph.onward_from(to).any(|later| later.has_answers)
                    && !wiring.graph.reads_requests(from),
                first: earlier.map(|vertex| vertex.shape.parallelism as usize).sum(),
                stamp: Vec::new(),
                place: wiring.graph.has_lanes(to).then(Place::default),
            },
            consumers: planned[to.0].shape.parallelism,
            own_index: wiring.setting.index,
            is_doubtful: is_doubtful::<T>(),
            key: Vec::new(),
            stamper: wiring.graph.ports.carries_changelog(arrival.number).then(|| Stamper::new(wiring)),
            reorders: wiring.graph.reorders_after(arrival),
        }
    }
}

impl<T> Operator for Exit<T> {
    /// Sends the notices.
    fn run(&mut self, step: &mut Step<'_>) -> Result<()> {
        for notice in step.notices.take(|reorder| self.reorders.contains_key(&reorder)) {
            let only = |consumer| consumer..consumer + 1;
            let mut consumers = match (self.reorders[&notice.reorder], &notice.suspects) {
                (false, _) => only(self.own_index % self.consumers),
                (true, Suspects::Key(key)) => only(partition_of(key, self.consumers)),
                (true, _) => 0..self.consumers,
            };
            consumers.try_for_each(|consumer| self.channels.put_notice(step.output, consumer, &notice))?;
        }
        Ok(())
    }
}

impl<T: Data> Receiver<T> for Exit<T> {
    const LENDS_RECORDS: bool = true;

    fn needs_batch(&self) -> bool {
        self.channels.edge.is_some()
    }

    #[inline(always)]
    fn receive(&mut self, step: &mut Step<'_>, tag: Tag, record: &mut Held<T>) -> Result<()> {
        let record = record.get();
        step.attempt_lent(tag.key, record, |step| {
            if step.wants_spot_check()
                && let Route::NewKey(key_of, ..) = &self.route
            {
                let (key_of, record) = (key_of.clone(), record.clone());
                step.spot_check(tag.key, move |sandbox| {
                    let mut key = Vec::new();
                    key_of(&afresh(&record), &mut key).map(|()| sandbox.emit([key]))
                })?;
            }
            if self.is_doubtful {
                encode_checked(record, &mut Vec::new()).map_err(Fault::blame_record)?;
            }
            if let Some(stamper) = &self.stamper {
                stamper.encode(step, tag, &mut self.channels.stamp)?;
            }
            if let Some(place) = &mut self.channels.place {
                *place = Place::of(step, tag, self.own_index);
            }
            let lineage = if self.channels.sends_lineage {
                tag.lineage.leaving(|| step.keys.bytes(tag.key))
            } else {
                tag.lineage
            };
            let tag = Tag { rank: tag.rank.raised(step.rank_offset), lineage, ..tag };
            let key = match &self.route {
                Route::Forward | Route::SameKey => step.keys.bytes(tag.key),
                Route::NewKey(key_of, ..) => {
                    key_of(record, &mut self.key)?;
                    &self.key
                }
                Route::Broadcast => return self.channels.put_in_all(step.output, self.consumers, tag, record),
            };
            let consumer =
                if self.route.is_keyed() { partition_of(key, self.consumers) } else { self.own_index % self.consumers };
            self.channels.put(step.output, consumer, key, tag, record)
        })
    }
}

/// The receiving end of an edge.
pub(crate) trait Inlet {
    /// Decodes and emits the records that came over it in this step, in its frames or among those that were `released`.
    fn emit_arrivals(&self, step: &mut Step<'_>, arrivals: &[Arrival], released: &[u8]) -> Result<()>;
}

impl<T: Data> Inlet for Rc<Pipe<T>> {
    fn emit_arrivals(&self, step: &mut Step<'_>, arrivals: &[Arrival], released: &[u8]) -> Result<()> {
        for Arrival { tag, frame, span } in arrivals {
            let bytes = &step.input.frames.get(*frame).map_or(released, |(_, frame)| frame)[span.clone()];
            let mut record = Held(None);
            decode_into(bytes, &mut record.0)?;
            self.emit_decoded(step, *tag, &mut record, Some(&|| decode_or_escape(bytes).ok()))?;
        }
        Ok(())
    }
}

/// A record of the step that has not been decoded yet.
pub(crate) struct Arrival {
    tag: Tag,
    /// Which of the step's frames it is in, and where. The records that the lanes have released count as one more.
    frame: usize,
    span: Range<usize>,
}

/// The first operator of every task but a source's.
pub(crate) struct Entry {
    inlets: Vec<Box<dyn Inlet>>,
    /// For each upstream vertex, the inlets of its edges.
    edges: BTreeMap<VertexId, Vec<usize>>,
    /// For each inlet.
    arrivals: Vec<Vec<Arrival>>,
    gets_lineage: bool,
    /// For each inlet, whether its records start with a stamp.
    stamped: Vec<bool>,
    /// For each inlet, whether every task gets its records.
    shared: Vec<bool>,
    /// If its records have places.
    pub lanes: Option<Lanes>,
    released: Vec<u8>,
}

/// One record of a frame.
struct Packed<'a> {
    key: &'a [u8],
    record: &'a [u8],
    lineage: Lineage,
    is_notice: bool,
    place: Place,
}

impl Packed<'_> {
    /// Adds it to `arrivals`, as the step's next record. It is a part of `bytes`, the step's frame with the number `frame`.
    #[inline(always)]
    fn arrive(
        mut self,
        step: &mut Step<'_>,
        (frame, bytes): (usize, &[u8]),
        is_stamped: bool,
        arrivals: &mut Vec<Arrival>,
    ) -> Option<()> {
        if self.is_notice {
            return step.notices.receive(self.record);
        }
        let tag =
            Tag { rank: Rank::of_input(step.output.records), key: step.keys.add(self.key), lineage: self.lineage };
        step.output.records += 1;
        if is_stamped {
            step.stamps.take(tag.key, &mut self.record)?;
        }
        let start = self.record.as_ptr().addr() - bytes.as_ptr().addr();
        arrivals.push(Arrival { tag, frame, span: start..start + self.record.len() });
        Some(())
    }
}

impl Entry {
    pub fn new(wiring: &mut Wiring<'_>) -> Entry {
        let (inlets, edges, arrivals, stamped, shared, released) = Default::default();
        let lanes = wiring.graph.has_lanes(wiring.setting.vertex).then(Lanes::default);
        let mut entry =
            Entry { inlets, edges, arrivals, gets_lineage: wiring.keeps_lineage(), stamped, shared, lanes, released };
        for edge in &wiring.graph.vertices[wiring.setting.vertex.0].edges_in {
            entry.edges.entry(edge.from).or_default().push(entry.inlets.len());
            entry.stamped.push(wiring.graph.ports.carries_changelog(edge.port));
            entry.shared.push(edge.is_broadcast);
            entry.arrivals.push(Vec::new());
            entry.inlets.push((edge.inlet)(wiring));
        }
        entry
    }

    /// Finds the step's records and mentions all their keys, before any operator has begun, so that their rows can be
    /// found together.
    pub fn unpack_frames(&mut self, step: &mut Step<'_>) -> Result<()> {
        let (mut arrivals, mut lanes) = (std::mem::take(&mut self.arrivals), self.lanes.as_mut().map(std::mem::take));
        for number in 0..step.input.frames.len() {
            match self.unpack(step, number, &mut arrivals, lanes.as_mut()) {
                Some(true) => {}
                Some(false) => return Err(rank::order_lost()),
                None => return Err(unreadable()),
            }
        }
        if let Some(lanes) = &mut lanes {
            self.released.clear();
            lanes.release(step, |step, waiting| {
                let ((key, record), start) = (waiting.key_and_record(), self.released.len());
                self.released.extend_from_slice(record);
                let (record, lineage, place) = (&self.released[start..], waiting.lineage, Place::default());
                let (frame, inlet) = ((step.input.frames.len(), &self.released[..]), waiting.inlet);
                let packed = Packed { key, record, lineage, is_notice: false, place };
                packed.arrive(step, frame, self.stamped[inlet], &mut arrivals[inlet]).ok_or_else(unreadable)
            })?;
        }
        (self.arrivals, self.lanes) = (arrivals, lanes);
        Ok(())
    }

    /// Adds each record of a frame to its inlet's arrivals, ranked in the order in which they were made.
    /// Gives whether that order is known.
    fn unpack(
        &self,
        step: &mut Step<'_>,
        number: usize,
        arrivals: &mut [Vec<Arrival>],
        mut lanes: Option<&mut Lanes>,
    ) -> Option<bool> {
        let (from, whole) = step.input.frames[number];
        load(whole);
        let (inlets, frame) = (self.edges.get(&from)?, &mut { whole });
        let mut holds = |step: &Step<'_>, inlet, it: &Packed<'_>| {
            let lanes = lanes.as_mut().filter(|lanes| !it.is_notice && lanes.must_hold(from, it.place));
            lanes.map(|lanes| lanes.hold(step, (from, it.place), inlet, (it.key, it.record, it.lineage))).is_some()
        };
        if let [inlet] = inlets[..] {
            while !frame.is_empty() {
                let packed = self.take(frame)?;
                if self.lanes.is_none() || !holds(step, inlet, &packed) {
                    packed.arrive(step, (number, whole), self.stamped[inlet], &mut arrivals[inlet])?;
                }
            }
            return Some(true);
        }
        let mut records = Vec::new();
        while !frame.is_empty() {
            let inlet = *inlets.get(take_number(frame)? as usize)?;
            records.push((take_number(frame)?, inlet, self.take(frame)?));
        }
        records.sort_by_key(|(rank, ..)| *rank);
        let is_ordered = records.is_sorted_by(|(place, inlet, _), (next_place, next_inlet, _)| {
            !rank::is_spent(*place) || place != next_place || inlet == next_inlet
        });
        for (_, inlet, packed) in records {
            if !holds(step, inlet, &packed) {
                packed.arrive(step, (number, whole), self.stamped[inlet], &mut arrivals[inlet])?;
            }
        }
        Some(is_ordered)
    }

    fn has_edges(&self, from: VertexId) -> bool {
        self.edges.get(&from).is_some_and(|inlets| inlets.len() > 1)
    }

    /// Takes a record with its rank, which is 0 in a frame that has no edges.
    #[inline(always)]
    fn take_ranked<'a>(&self, has_edges: bool, frame: &mut &'a [u8]) -> Option<(u64, Packed<'a>)> {
        let rank = if has_edges { take_number(frame).and(take_number(frame))? } else { 0 };
        Some((rank, self.take(frame)?))
    }

    #[inline(always)]
    fn take<'a>(&self, frame: &mut &'a [u8]) -> Option<Packed<'a>> {
        let (is_notice, lineage, place) = (frame.starts_with(NO_KEY), Lineage::default(), Place::default());
        let mut packed = Packed { key: take_field(frame)?, record: take_field(frame)?, lineage, is_notice, place };
        if self.gets_lineage {
            packed.lineage = Lineage::take(frame)?;
        }
        if self.lanes.is_some() {
            packed.place = Place::take(frame)?;
        }
        Some(packed)
    }

    pub fn keys_of<'a>(&self, from: VertexId, mut frame: &'a [u8]) -> Vec<&'a [u8]> {
        let has_edges = self.has_edges(from);
        std::iter::from_fn(|| Some(self.take_ranked(has_edges, &mut frame)?.1.key)).collect()
    }

    pub fn sorted(&self, from: VertexId, mut frame: &[u8]) -> Option<Vec<u8>> {
        if !self.has_edges(from) {
            return None;
        }
        let mut records = Vec::new();
        while let start @ [_, ..] = frame {
            let (rank, _) = self.take_ranked(true, &mut frame)?;
            records.push((rank, &start[..start.len() - frame.len()]));
        }
        records.sort_by_key(|(rank, _)| *rank);
        Some(records.into_iter().flat_map(|(_, record)| record).copied().collect())
    }

    pub fn broadcasts<'a>(&self, from: VertexId, mut rest: &'a [u8]) -> Vec<&'a [u8]> {
        let has_edges = self.has_edges(from);
        let records = std::iter::from_fn(|| {
            let start = rest;
            let edge = if has_edges { take_number(&mut { start })? } else { 0 };
            self.take_ranked(has_edges, &mut rest)?;
            let inlet = *self.edges.get(&from)?.get(edge as usize)?;
            Some(self.shared[inlet].then(|| &start[..start.len() - rest.len()]))
        });
        records.flatten().collect()
    }

    pub fn part_bytes(&self, from: VertexId, rest: &[u8], least_bytes: usize) -> usize {
        let (has_edges, mut after) = (self.has_edges(from), rest);
        let mut last = 0;
        // Records that share a spent rank stay together, so that one step sees whether their order is known.
        let is_tied = |last, mut after| {
            rank::is_spent(last) && self.take_ranked(has_edges, &mut after).is_some_and(|(place, _)| place == last)
        };
        while rest.len() - after.len() < least_bytes || is_tied(last, after) {
            // What cannot be read goes whole to the step, which says so.
            let Some((place, _)) = self.take_ranked(has_edges, &mut after) else { return rest.len() };
            last = place;
        }
        rest.len() - after.len()
    }
}

impl Operator for Entry {
    fn run(&mut self, step: &mut Step<'_>) -> Result<()> {
        let own = step.station;
        for (inlet, arrivals) in self.inlets.iter().zip(&mut self.arrivals) {
            // A record that cannot even be decoded would make no dead letter.
            catch(|| inlet.emit_arrivals(step, arrivals, &self.released))
                .map_err(|fault| if std::ptr::eq(step.station, own) { fault } else { step.stop_at(fault) })?;
            arrivals.clear();
        }
        Ok(())
    }
}

#[cold]
fn unreadable() -> Fault {
    Fault::new("it got a frame that it cannot read; run one binary on every worker")
}

/// Brings a frame into the processor's cache, many lines at once. Unpacking it would wait for one record at a time.
fn load(frame: &[u8]) {
    const LINE_BYTES: usize = 64;
    std::hint::black_box(frame.iter().step_by(LINE_BYTES).fold(0, |all, byte| all | byte));
}

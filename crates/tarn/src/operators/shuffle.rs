//! Records on their way between tasks: an [`Exit`] puts them in frames, and an [`Entry`] takes them out.
//!
//! A frame is a run of `key, record`, each after its length. Only where several edges join the same two vertices does
//! each also have `edge, rank` in front, from which the receiver restores the order that they had across edges.
//! And only on the way to a lookup or a reply does each have its lineage behind, and on the way to `features` its [`Place`].
//! On the way to a table or to broadcast state, a
//! record starts with its [stamp](super::stamps). A [`Notice`] is laid out as a record whose key is [`NO_KEY`].

use super::Operator;
use super::roles::Shared;
use super::stamps::Stamper;
use crate::api::message_keys::KeyForm;
use crate::backlog::lanes::Lanes;
use crate::backlog::reading::BacklogReader;
use crate::backlog::ways::Ways;
use crate::backlog::{AnyTimeOf, Place};
use crate::dead_letter::gaps::{Notice, Suspects};
use crate::encoding::fingerprint::{self, Tolerance};
use crate::encoding::{
    Data, afresh, decode_into, decode_or_escape, encode_checked, encode_inlined, is_doubtful, measure, put_field,
    put_number, take_field, take_number,
};
use crate::plan::graph::{Port, Wiring};
use crate::step::fault::{Fault, Result, catch};
use crate::step::fusion::{Held, Receiver};
use crate::step::lineage::{Cause, HAS_CAUSE, Lineage};
use crate::step::pipe::{Pipe, Rank, Tag};
use crate::step::{KeyId, Step, rank};
use std::collections::BTreeMap;
use std::rc::Rc;
use std::sync::Arc;
use tarn_connectors::partition_of;
use tarn_plan::program::StepOutput;
use tarn_protocol::VertexId;
use tarn_state::prefetch_ahead;

/// An empty key, with its length in two bytes. A record's key never has that.
const NO_KEY: &[u8] = &[0x80, 0];

/// How far ahead of a record its frame is loaded into the processor's cache, to be read or written.
const PREFETCH_LEAD_BYTES: usize = 1 << 10;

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
    NewKey(KeyOf<T>, KeyForm, crate::task::spelling::SpellKey, Option<crate::task::spelling::Respell>),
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
    ways: Ways,
    /// Whether each record must be seen to survive its encoding.
    is_doubtful: bool,
    key: Vec<u8>,
    /// If its records are a changelog's.
    stamper: Option<Stamper>,
    /// The reorders that it takes notices to, and for each whether that is in the next vertex.
    reorders: BTreeMap<usize, bool>,
    /// If it is the first to know the times of its source's records.
    backlog: Option<(Shared<BacklogReader>, AnyTimeOf)>,
}

/// The channels of one edge, and how records are laid out in them.
struct Channels {
    /// Its number among the edges to the same vertex, if there are several.
    edge: Option<u64>,
    /// Whether a record has only its key and its length in front.
    is_plain: bool,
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
    /// It is the one caller of its encoder, which is therefore inlined here, where the record's size is mostly a constant.
    #[inline(never)]
    fn put<T: Data>(&self, output: &mut StepOutput, consumer: u32, key: &[u8], tag: &Tag, record: &T) -> Result<()> {
        let measure = measure(record).map_err(Fault::blame_record)?;
        let channel = self.first + consumer as usize;
        let frame = output.channel(channel);
        match (self.is_plain, <&[u8; 8]>::try_from(key), measure.size_bytes) {
            (true, Ok(key), ..0x4000) => put_short_head(key, measure.size_bytes, frame),
            _ => self.put_head(key, tag, measure.size_bytes, frame),
        }
        encode_inlined::<Self, T>(record, measure, frame)?;
        let end = frame.len();
        prefetch_ahead(&frame[end - measure.size_bytes..], PREFETCH_LEAD_BYTES);
        if self.sends_lineage || self.place.is_some() {
            self.put_tail(tag, frame);
        }
        if measure.may_have_unordered
            && let print = fingerprint::of(record, Tolerance::Sent)
            && print.has_unordered
        {
            output.stand_ins.replace(Some(channel), end - measure.size_bytes..end, print.hash);
        }
        Ok(())
    }

    /// What goes before a record of this size.
    #[inline(never)]
    fn put_head(&self, key: &[u8], tag: &Tag, size_bytes: usize, frame: &mut Vec<u8>) {
        if let Some(edge) = self.edge {
            put_number(edge, frame);
            put_number(tag.rank.place(), frame);
        }
        put_field(key, frame);
        put_number((self.stamp.len() + size_bytes) as u64, frame);
        if !self.stamp.is_empty() {
            frame.extend(&self.stamp);
        }
    }

    #[inline(never)]
    fn put_tail(&self, tag: &Tag, frame: &mut Vec<u8>) {
        if self.sends_lineage {
            (if self.sends_cause { tag.lineage } else { tag.lineage.with_cause(Cause::UNKNOWN) }).put(frame);
        }
        self.place.into_iter().for_each(|place| place.put(frame));
    }

    #[cold]
    fn put_in_all<T: Data>(&self, output: &mut StepOutput, consumers: u32, tag: &Tag, record: &T) -> Result<()> {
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

/// What [`Channels::put_head`] writes for a key of one word, in a piece whose length the compiler mostly knows.
#[inline(always)]
fn put_short_head(key: &[u8; 8], size_bytes: usize, frame: &mut Vec<u8>) {
    let mut head = [key.len() as u8; 11];
    head[1..9].copy_from_slice(key);
    if size_bytes < 0x80 {
        head[9] = size_bytes as u8;
        frame.extend_from_slice(&head[..10]);
    } else {
        (head[9], head[10]) = (size_bytes as u8 | 0x80, (size_bytes >> 7) as u8);
        frame.extend_from_slice(&head);
    }
}

impl<T: Data> Exit<T> {
    pub fn new(route: Route<T>, wiring: &Wiring<'_>, arrival: Port<T>, edge: usize) -> Self {
        let to = wiring.graph.renumbered[arrival.vertex.0];
        let (from, planned) = (wiring.setting.vertex, &wiring.setting.plan.vertices);
        let edges = wiring.graph.vertices[to.0].edges_in.iter().filter(|edge| edge.from == from).count();
        let earlier = planned[..to.0].iter().filter(|vertex| vertex.shape.upstreams.contains(&from));
        let stamper = wiring.graph.ports.carries_changelog(arrival.number).then(|| Stamper::new(wiring));
        Exit {
            route,
            channels: Channels {
                edge: (edges > 1).then_some(edge as u64),
                is_plain: edges == 1 && stamper.is_none(),
                sends_lineage: wiring.graph.needs_lineage(to),
                sends_cause: wiring.graph.onward_from(to).any(|later| later.has_answers)
                    && !wiring.graph.reads_requests(from),
                first: earlier.map(|vertex| vertex.shape.parallelism as usize).sum(),
                stamp: Vec::new(),
                place: wiring.graph.has_lanes(to).then(Place::default),
            },
            consumers: planned[to.0].shape.parallelism,
            own_index: wiring.setting.index,
            ways: wiring
                .graph
                .ways_to(wiring.graph.ports.links_into(arrival.number).next().expect("it has an edge").from),
            is_doubtful: is_doubtful::<T>(),
            key: Vec::new(),
            stamper,
            reorders: wiring.graph.reorders_after(arrival),
            backlog: wiring.backlog.clone().zip(wiring.graph.ports.times_of.get(&arrival.number).cloned()),
        }
    }
}

impl<T> Operator for Exit<T> {
    crate::operators::keeps_nothing!();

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
    fn receive(&mut self, step: &mut Step<'_>, tag: &Tag, record: &mut Held<T>) -> Result<()> {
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
                stamper.encode(step, *tag, &mut self.channels.stamp)?;
            }
            if let Some(place) = &mut self.channels.place {
                if let Some(((backlog, time_of), index)) = self.backlog.as_ref().zip(tag.rank.input()) {
                    backlog.borrow_mut().note_leaving(step, index, record, time_of);
                }
                *place = Place::of(step, *tag, self.own_index, &self.ways);
            }
            let (mut tag, leaving) = (tag, &mut None);
            if self.channels.sends_lineage || self.channels.edge.is_some() {
                let key = || step.keys.bytes(tag.key);
                let lineage = if self.channels.sends_lineage { tag.lineage.leaving(key) } else { tag.lineage };
                tag = leaving.insert(Tag { rank: tag.rank.raised(step.rank_offset), lineage, ..*tag });
            }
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
    /// Decodes and emits some records that came over it in this step, in its frames or among those that were `released`.
    fn emit_runs(&self, step: &mut Step<'_>, runs: &[Run], released: &[u8], has_lineage: bool) -> Result<()>;
}

impl<T: Data> Inlet for Rc<Pipe<T>> {
    fn emit_runs(&self, step: &mut Step<'_>, runs: &[Run], released: &[u8], has_lineage: bool) -> Result<()> {
        let mut tag = Tag { rank: Rank::FIRST, key: runs[0].first_key, lineage: Lineage::default() };
        for &Run { frame, start, size_bytes, stride, count, first_key, first_index, .. } in runs {
            let run = &step.input.frames.get(frame).map_or(released, |(_, frame)| frame)[start..];
            for place in 0..count {
                let (bytes, mut after) = run[place as usize * stride..].split_at(size_bytes);
                prefetch_ahead(bytes, PREFETCH_LEAD_BYTES);
                (tag.rank, tag.key) = (Rank::of_input(first_index + u64::from(place)), first_key.plus(place));
                if has_lineage {
                    tag.lineage = Lineage::take(&mut after).expect("it has been unpacked");
                }
                let mut record = Held(None);
                decode_into(bytes, &mut record.0)?;
                self.emit_decoded(step, &tag, &mut record, Some(&|| decode_or_escape(bytes).ok()))?;
            }
        }
        Ok(())
    }
}

/// Records of the step that have not been decoded yet. They follow one another in a frame, and are laid out alike.
pub(crate) struct Run {
    inlet: usize,
    /// Which of the step's frames they are in. The records that the lanes have released count as one more.
    frame: usize,
    /// Where the first record is, without its key. If it has a lineage, that is behind it.
    start: usize,
    size_bytes: usize,
    stride: usize,
    count: u32,
    first_key: KeyId,
    /// Among the step's inputs.
    first_index: u64,
}

/// The first operator of every task but a source's.
pub(crate) struct Entry {
    inlets: Vec<Box<dyn Inlet>>,
    /// For each upstream vertex, the inlets of its edges.
    edges: BTreeMap<VertexId, Vec<usize>>,
    /// In the order of their ranks.
    runs: Vec<Run>,
    /// Whether it must emit them in that order. Otherwise it takes one inlet after another.
    pub is_merged: bool,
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
    /// Adds it to `runs`, as the step's next record. It is a part of `bytes`, the step's frame with the number `frame`.
    #[inline(always)]
    fn arrive(
        mut self,
        step: &mut Step<'_>,
        (frame, bytes): (usize, &[u8]),
        (inlet, is_stamped): (usize, bool),
        runs: &mut Vec<Run>,
    ) -> Option<()> {
        if self.is_notice {
            return step.notices.receive(self.record);
        }
        let (first_key, first_index) = (step.keys.add(self.key), step.output.records);
        step.output.records += 1;
        if is_stamped {
            step.stamps.take(first_key, &mut self.record)?;
        }
        let (start, size_bytes) = (self.record.as_ptr().addr() - bytes.as_ptr().addr(), self.record.len());
        runs.push(Run { inlet, frame, start, size_bytes, stride: 0, count: 1, first_key, first_index });
        Some(())
    }
}

impl Run {
    /// Takes on the records at the front of `rest` that are laid out as its `first` is, which is all the bytes of that.
    ///
    /// No such record's place depends on what is read of the one before, so their loads overlap.
    #[inline(always)]
    fn extend(&mut self, step: &mut Step<'_>, first: &[u8], has_lineage: bool, rest: &mut &[u8]) {
        let &[key_bytes @ ..0x80, ..] = first else { return };
        let length_at = 1 + usize::from(key_bytes);
        let record_at = match self.size_bytes {
            ..0x80 => length_at + 1,
            0x80..0x4000 => length_at + 2,
            _ => return,
        };
        let lineage_at = record_at + self.size_bytes;
        let layout_of = |bytes: &[u8]| {
            let has_cause = has_lineage && bytes[lineage_at..].starts_with(&HAS_CAUSE.to_le_bytes());
            (bytes[0], bytes[length_at], bytes[record_at - 1], has_cause)
        };
        let (layout, mut count) = (layout_of(first), 0);
        while let Some((next, after)) = rest.split_at_checked(first.len())
            && layout_of(next) == layout
        {
            step.keys.add(&next[1..length_at]);
            (*rest, count) = (after, count + 1);
        }
        (self.stride, self.count) = (first.len(), self.count + count);
        step.output.records += u64::from(count);
    }
}

impl Entry {
    pub fn new(wiring: &mut Wiring<'_>) -> Entry {
        let (inlets, edges, runs, is_merged, stamped, shared, released) = Default::default();
        let lanes = wiring.graph.has_lanes(wiring.setting.vertex).then(|| Lanes::new(wiring));
        let gets_lineage = wiring.keeps_lineage();
        let mut entry = Entry { inlets, edges, runs, is_merged, gets_lineage, stamped, shared, lanes, released };
        for edge in &wiring.graph.vertices[wiring.setting.vertex.0].edges_in {
            entry.edges.entry(edge.from).or_default().push(entry.inlets.len());
            entry.stamped.push(wiring.graph.ports.carries_changelog(edge.port));
            entry.shared.push(edge.is_broadcast);
            entry.inlets.push((edge.inlet)(wiring));
        }
        entry
    }

    /// Finds the step's records and mentions all their keys, before any operator has begun, so that their rows can be
    /// found together.
    pub fn unpack_frames(&mut self, step: &mut Step<'_>) -> Result<()> {
        let (mut runs, mut lanes) = (std::mem::take(&mut self.runs), self.lanes.as_mut().map(std::mem::take));
        for number in 0..step.input.frames.len() {
            match self.unpack(step, number, &mut runs, lanes.as_mut()) {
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
                waiting.lineage.put(&mut self.released);
                let (record, lineage, place) =
                    (&self.released[start..][..record.len()], waiting.lineage, Place::default());
                let (frame, inlet) = ((step.input.frames.len(), &self.released[..]), waiting.inlet);
                let packed = Packed { key, record, lineage, is_notice: false, place };
                packed.arrive(step, frame, (inlet, self.stamped[inlet]), &mut runs).ok_or_else(unreadable)
            })?;
        }
        (self.runs, self.lanes) = (runs, lanes);
        Ok(())
    }

    /// Adds each record of a frame to `runs`, ranked in the order in which they were made.
    /// Gives whether that order is known.
    fn unpack(
        &self,
        step: &mut Step<'_>,
        number: usize,
        runs: &mut Vec<Run>,
        mut lanes: Option<&mut Lanes>,
    ) -> Option<bool> {
        let (from, whole) = step.input.frames[number];
        let (inlets, frame) = (self.edges.get(&from)?, &mut { whole });
        let mut holds = |step: &Step<'_>, inlet, it: &Packed<'_>| {
            let lanes = lanes.as_mut().filter(|lanes| !it.is_notice && lanes.must_hold(step, (from, it.place), it.key));
            lanes.map(|lanes| lanes.hold(step, (from, it.place), inlet, (it.key, it.record, it.lineage))).is_some()
        };
        if let [inlet] = inlets[..] {
            let (is_plain, mut is_loaded) = (self.lanes.is_none() && !self.stamped[inlet], false);
            while let start @ [_, ..] = *frame {
                let packed = self.take(frame)?;
                let may_extend = is_plain && !packed.is_notice;
                if self.lanes.is_none() || !holds(step, inlet, &packed) {
                    packed.arrive(step, (number, whole), (inlet, self.stamped[inlet]), runs)?;
                }
                let left_bytes = frame.len();
                if may_extend {
                    runs.last_mut()?.extend(step, &start[..start.len() - frame.len()], self.gets_lineage, frame);
                }
                if frame.len() == left_bytes && !std::mem::replace(&mut is_loaded, true) {
                    load(frame);
                }
            }
            return Some(true);
        }
        load(whole);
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
                packed.arrive(step, (number, whole), (inlet, self.stamped[inlet]), runs)?;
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
    crate::operators::keeps_nothing!();

    fn run(&mut self, step: &mut Step<'_>) -> Result<()> {
        let own = step.station;
        if !self.is_merged && !self.runs.is_sorted_by_key(|run| run.inlet) {
            self.runs.sort_by_key(|run| run.inlet);
        }
        for runs in self.runs.chunk_by(|one, next| one.inlet == next.inlet) {
            // A record that cannot even be decoded would make no dead letter.
            catch(|| self.inlets[runs[0].inlet].emit_runs(step, runs, &self.released, self.gets_lineage))
                .map_err(|fault| if std::ptr::eq(step.station, own) { fault } else { step.stop_at(fault) })?;
        }
        self.runs.clear();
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

//! The records of a backlog that one task holds back, still encoded, and the order in which it lets them go.
//!
//! They are in flight as much as a frame is. A cut stores them, no watermark passes them, and a job does not stop, nor
//! give a savepoint, until they have gone on. So no other code or parallelism ever sees them.

use super::{Moment, NEIGHBOURS, Place, median_us};
use crate::operators::ENGINE_SLOT;
use crate::step::Step;
use crate::step::fault::{Fault, Result};
use crate::step::lineage::Lineage;
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap, VecDeque};
use tarn_protocol::{Backlog, VertexId, Watermark};
use tarn_state::{Row, State};

/// The name of its part of a task's meta, which no stage can have.
pub(crate) const META_PART: &str = "";
/// The sources keep far fewer ahead. Beyond this, the earliest go on without waiting.
const HELD_BYTES_MAX: usize = 128 << 20;
const PAGE_RECORDS_MAX: usize = 1024;
/// How many go on in a step that may fire no timer, and so has no measure of what it can afford.
const UNMEASURED_RECORDS: usize = 1024;

#[derive(Default)]
pub(crate) struct Lanes {
    /// One that is empty remains until a cut has cleared its pages.
    lanes: BTreeMap<(VertexId, u32), Lane>,
    size_bytes: usize,
    next_page: u64,
    /// Whether a step would let any go.
    has_due: bool,
    /// By inlet: the vertex that its records come from, and what a later job knows it by.
    edges: Vec<(VertexId, EdgeName)>,
}

/// The stage that made its records, and their type.
type EdgeName = (String, tarn_plan::shape::Shape);

#[derive(Default, Serialize, Deserialize)]
struct Lane {
    #[serde(skip)]
    records: VecDeque<Waiting>,
    /// The rows that have its oldest records, each with how many. Later ones are in memory alone until the next cut.
    pages: VecDeque<(u64, usize)>,
    /// How many have gone on, counted from the start of the first page.
    gone: usize,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Waiting {
    pub inlet: usize,
    pub lineage: Lineage,
    key_bytes: usize,
    /// Its key, and then the record.
    bytes: Bytes,
    moment: Moment,
    /// The [`loaded`](Watermark::loaded) and the read mark that came before it.
    marks: (u8, u64),
}

impl Waiting {
    pub fn key_and_record(&self) -> (&[u8], &[u8]) {
        self.bytes.split_at(self.key_bytes)
    }

    fn size_bytes(&self) -> usize {
        size_of::<Waiting>() + self.bytes.len()
    }
}

impl Lane {
    /// When its first record is due. That is its moment, unless most of the lane is earlier. Then it seems to be from the
    /// future, and is due with the first record that does not. Its neighbours show up a few such, and the whole lane a long run.
    fn next_us(&self) -> Option<u64> {
        let (first_us, count) = (self.records.front()?.moment.time_us, self.records.len());
        let times_us = |stride| self.records.iter().step_by(stride).map(|it| it.moment.time_us).filter(|it| *it > 0);
        let is_no_earlier = |index: usize| first_us <= self.records[index.min(count - 1)].moment.time_us;
        if [1, NEIGHBOURS / 2, count / 2].into_iter().all(is_no_earlier) {
            return Some(first_us);
        }
        let usual_us = [1, count.div_ceil(NEIGHBOURS)].into_iter().filter_map(|it| median_us(times_us(it))).min();
        usual_us.and_then(|usual_us| times_us(1).find(|it| *it <= usual_us)).or(Some(first_us))
    }
}

impl Lanes {
    pub fn new(wiring: &crate::plan::graph::Wiring<'_>) -> Lanes {
        let edges = wiring.graph.vertices[wiring.setting.vertex.0].edges_in.iter();
        Lanes { edges: edges.map(|it| (it.from, (it.stage.clone(), it.records.clone()))).collect(), ..Lanes::default() }
    }

    /// Takes its share of what a task of a stopped job held.
    pub fn inherit(&mut self, meta: &[u8], state: &mut State, portion: crate::operators::Portion) -> Result<()> {
        let mut former = Lanes::default();
        former.restore(meta, state)?;
        let (_, _, edges): (u64, BTreeMap<(VertexId, u32), Lane>, Vec<(VertexId, EdgeName)>) =
            postcard::from_bytes(meta)?;
        for ((_, number), lane) in former.lanes {
            let mut theirs = BTreeMap::<_, VecDeque<Waiting>>::new();
            for mut waiting in lane.records.into_iter().filter(|it| portion.has_key(it.key_and_record().0)) {
                waiting.inlet = self.edges.iter().position(|own| own.1 == edges[waiting.inlet].1).ok_or_else(|| {
                    Fault::new("it holds records of a backlog that this code cannot take; let the former code catch up")
                })?;
                self.size_bytes += waiting.size_bytes();
                theirs.entry(self.edges[waiting.inlet].0).or_default().push_back(waiting);
            }
            // Two forebears had different keys, so their lanes may be merged by time.
            for (from, mut theirs) in theirs {
                let lane = &mut self.lanes.entry((from, number)).or_default().records;
                let mut own = std::mem::take(lane);
                while let Some((one, other)) = own.front().zip(theirs.front()) {
                    let earlier = if one.moment.time_us <= other.moment.time_us { &mut own } else { &mut theirs };
                    lane.extend(earlier.pop_front());
                }
                lane.extend(own.into_iter().chain(theirs));
            }
        }
        self.has_due = true;
        Ok(())
    }

    pub fn is_empty(&self) -> bool {
        self.size_bytes == 0
    }

    pub fn has_due(&self) -> bool {
        self.has_due
    }

    /// Whether a record that has come from a task of `from` must be [held](Self::hold).
    #[inline]
    pub fn must_hold(&self, from: VertexId, place: Place) -> bool {
        place.moment.time_us > 0 || self.lanes.get(&(from, place.lane)).is_some_and(|lane| !lane.records.is_empty())
    }

    pub fn hold(
        &mut self,
        step: &Step<'_>,
        (from, Place { lane, mut moment }): (VertexId, Place),
        inlet: usize,
        (key, record, lineage): (&[u8], &[u8], Lineage),
    ) {
        // A step is told a watermark only once earlier steps have taken all the frames before it.
        let Watermark { time_us, loaded, read_us, backlog, .. } = step.input.watermark;
        // So one that is earlier is late. It waits only for its lane, and says nothing of its neighbours.
        if moment.time_us < backlog.unread_us && backlog.unread_us < Backlog::ALL_READ_US {
            moment.time_us = 0;
        }
        moment.watermark_us = moment.watermark_us.max(time_us);
        let bytes = [key, record].concat().into();
        let waiting = Waiting { inlet, lineage, key_bytes: key.len(), bytes, moment, marks: (loaded, read_us) };
        self.size_bytes += waiting.size_bytes();
        self.lanes.entry((from, lane)).or_default().records.push_back(waiting);
    }

    /// Gives `go_on` the records that are due, earliest first, as the step's next inputs. Then it keeps the step's watermark
    /// behind the rest.
    pub fn release(
        &mut self,
        step: &mut Step<'_>,
        mut go_on: impl FnMut(&mut Step<'_>, Waiting) -> Result<()>,
    ) -> Result<()> {
        let backlog = step.input.watermark.backlog;
        let mut lanes = Vec::from_iter(self.lanes.values_mut());
        let next = |(index, lane): (usize, &&mut Lane)| Some(Reverse((lane.next_us()?, index)));
        let mut heads = BinaryHeap::from_iter(lanes.iter().enumerate().filter_map(next));
        let earliest_us = |heads: &BinaryHeap<Reverse<(u64, usize)>>| {
            heads.peek().map_or(backlog.unread_us, |Reverse((next_us, _))| backlog.unread_us.min((*next_us).max(1)))
        };
        step.moments.reached_us = Some(earliest_us(&heads)).filter(|it| *it < Backlog::ALL_READ_US).unwrap_or(0);
        let mut count = 0;
        let most = Some(step.timers_max(0)).filter(|most| *most > 0).unwrap_or(UNMEASURED_RECORDS);
        self.has_due = false;
        while let Some(&Reverse((next_us, index))) = heads.peek()
            && (next_us <= backlog.unread_us || self.size_bytes > HELD_BYTES_MAX)
        {
            if count == most {
                self.has_due = true;
                break;
            }
            let lane = &mut *lanes[index];
            let waiting = lane.records.pop_front().expect("a head has a record");
            (lane.gone, count, self.size_bytes) = (lane.gone + 1, count + 1, self.size_bytes - waiting.size_bytes());
            heads.pop();
            heads.extend(lane.next_us().map(|next_us| Reverse((next_us, index))));
            step.moments.set(step.output.records as usize, Moment { time_us: next_us, watermark_us: 0 });
            go_on(step, waiting)?;
        }
        step.count_timers(count);
        // A source that takes no part may have missed that another was behind, and would never say how far it has come.
        // Nor may the sources leave while it has records to let go.
        let is_behind = backlog.is_behind || self.has_due || backlog.unread_us == 0 && !heads.is_empty();
        let mut watermark =
            Watermark { backlog: Backlog { unread_us: earliest_us(&heads), is_behind }, ..step.input.watermark };
        for Waiting { moment, marks: (loaded, read_us), .. } in lanes.iter().filter_map(|lane| lane.records.front()) {
            let before = Watermark {
                time_us: moment.watermark_us,
                is_idle: false,
                loaded: *loaded,
                read_us: *read_us,
                ..watermark
            };
            watermark = watermark.lower(before);
        }
        step.input.watermark = watermark;
        Ok(())
    }

    /// Gives its part of the meta, which is empty if it holds nothing.
    pub fn cut(&mut self, state: &mut State) -> Result<Vec<u8>> {
        for Lane { records, pages, gone } in self.lanes.values_mut() {
            while let Some((page, count)) = pages.pop_front_if(|(_, count)| *count <= *gone) {
                let row = row_of(page, state)?;
                state.clear(row, ENGINE_SLOT);
                *gone -= count;
            }
            *gone = if pages.is_empty() { 0 } else { *gone };
            let stored = pages.iter().map(|(_, count)| count).sum::<usize>() - *gone;
            for new in records.make_contiguous()[stored..].chunks(PAGE_RECORDS_MAX) {
                let row = row_of(self.next_page, state)?;
                state.set(row, ENGINE_SLOT, &postcard::to_stdvec(new)?);
                pages.push_back((self.next_page, new.len()));
                self.next_page += 1;
            }
        }
        self.lanes.retain(|_, lane| !lane.records.is_empty());
        Ok(if self.lanes.is_empty() {
            Vec::new()
        } else {
            postcard::to_stdvec(&(self.next_page, &self.lanes, &self.edges))?
        })
    }

    pub fn restore(&mut self, meta: &[u8], state: &mut State) -> Result<()> {
        let (next_page, mut lanes): (u64, BTreeMap<_, Lane>) = postcard::from_bytes(meta)?;
        let missing = || Fault::new("some of the records that it holds from a backlog are missing");
        for Lane { records, pages, gone } in lanes.values_mut() {
            for (page, _) in pages {
                let row = row_of(*page, state)?;
                records.extend(postcard::from_bytes::<Vec<Waiting>>(state.get(row, ENGINE_SLOT).ok_or_else(missing)?)?);
            }
            records.drain(..records.len().min(*gone));
        }
        let size_bytes = lanes.values().flat_map(|lane| &lane.records).map(Waiting::size_bytes).sum();
        (self.lanes, self.size_bytes, self.next_page, self.has_due) = (lanes, size_bytes, next_page, true);
        Ok(())
    }
}

fn row_of(page: u64, state: &mut State) -> Result<Row> {
    let mut rows = Vec::new();
    state.resolve(&[&[b"\xffbacklog", &page.to_be_bytes()[..]].concat()], &mut rows)?;
    Ok(rows[0])
}

#[cfg(test)]
tarn_fuzz::golden!(Stored, golden_lanes: Lane, Waiting; u64 = crate::step::lineage::HAS_CAUSE);

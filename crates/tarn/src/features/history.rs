//! One key's recent past, as one list of buckets that all its ranges share.
//!
//! A record comes as a bucket of its own, mostly at the end of the list, so a cut carries little more than that bucket.
//! Every few records, neighbours are merged as far as their age allows: the older a bucket is, the more time it may span.
//! So the number of buckets goes by the logarithm of the longest range, and not by the key's traffic.
//!
//! Three things always hold. The buckets are in the order of their middles. An answer has no bucket with a record that is
//! later than its own, unless that is [coarse](Bucket::is_coarse).
//! And no bucket is dropped that is still in a range by the job's clock, whatever times others claim.
//!
//! What a feature drops leaves a *trace*, a bucket that spans it, so that no late record is answered as if it had never been.

use super::amount::Amount;
use super::cell::{Cell, Sample, Total};
use super::filling::{Caution, Filling};
use super::schema::{Aggregate, Column, Schema};
use super::sketches::{Sketch, SketchRef, SketchRows, contents_of};
use super::trace::Trace;
use super::values::FeatureValues;
use crate::api::time::MICROS_MAX;
use crate::step::fault::Result;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

const RECORDS_BETWEEN_COMPACTIONS: u64 = 16;
/// Ages count from the oldest of this many newest records, so that fewer with mistaken times cannot age the rest.
const NEWEST_COUNT: usize = 8;
/// This many buckets are not worth merging or dropping. Most keys have no more, and so get exact answers.
const EXACT_BUCKETS_MAX: usize = 32;
/// A bucket with more values of one feature keeps them in a sketch.
const SAMPLE_VALUES_MAX: usize = 16;
/// The same once the feature's answers come from sketches, since each answer must then add all loose values to one.
const LOOSE_VALUES_MAX: usize = 4;

/// Marks a range's second union, to which nothing is added. It serves any late record whose oldest sketches are its contents.
const FOR_LATE_RECORDS: u64 = u64::MAX;

/// What is stored for a key. Only the buckets change in length from one record to the next, so they are last.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct History {
    /// When the key's last record came, by the job's clock.
    pub seen_us: u64,
    /// If the record at hand is part of a backlog, when a live job would have had it.
    #[serde(skip)]
    pub backlog_us: Option<u64>,
    /// When its timer is due. Any other that fires is left over.
    pub timer_us: u64,
    /// Whether that timer will remove it.
    pub is_idle: bool,
    record_count: u64,
    /// The last number that was drawn for a sketch.
    serial: u64,
    /// What the cells of each bucket stand for, which after an upgrade may not be the stage's features.
    features: Vec<Heading>,
    /// In the order of their middles. Those of records that came out of order may overlap.
    buckets: Vec<Bucket>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
struct Heading {
    name: String,
    /// A checksum of the feature's meaning. An import may leave it out.
    meaning: Option<u32>,
    unions: Vec<Union>,
}

/// The union of the sketches that were in a range at its last answer. It serves for as long as they have its contents.
#[derive(Clone, Debug, Serialize, Deserialize)]
struct Union {
    range_us: u64,
    /// Where the range started when it was made. Later values are added to it as they go into their buckets' sketches.
    /// Or else [`FOR_LATE_RECORDS`].
    start_us: u64,
    sketch: SketchRef,
    /// What its row holds, for the key's other records in the same step.
    #[serde(skip)]
    decoded: Option<Box<Sketch>>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
struct Bucket {
    /// The times of its earliest and its latest record.
    first_us: u64,
    last_us: u64,
    /// One for each feature. An empty one follows if the bucket was merged while it was ahead of the job's clock.
    cells: Vec<Cell>,
}

impl Bucket {
    /// Whether it spans more than the schema would have merged by `clock_us`, as one of an import or of stored format 23
    /// may. To leave it out of a late record's answer, for the later records in it, could cost that days of history.
    fn is_coarse(&self, schema: &Schema, clock_us: u64) -> bool {
        let age_us = clock_us.checked_sub(self.last_us).filter(|_| self.cells.len() <= schema.columns.len());
        age_us.is_some_and(|age_us| self.last_us.saturating_sub(self.first_us) > schema.width_us(age_us))
    }

    fn middle_us(&self) -> u64 {
        self.first_us.midpoint(self.last_us)
    }

    #[inline]
    fn cell(&self, index: usize) -> &Cell {
        self.cells.get(index).unwrap_or(&Cell::Empty)
    }

    fn is_trace(&self) -> bool {
        (0..self.cells.len()).any(|index| self.trace(index).is_some())
    }

    /// A query may give a cell a count of 0 too, but not with a total that is a later time.
    fn trace(&self, index: usize) -> Option<Trace> {
        let lacking_until_us = self.cell(index).lacking_until_us().filter(|until_us| *until_us > self.first_us)?;
        Some(Trace { first_us: self.first_us, last_us: self.last_us, lacking_until_us })
    }

    /// Takes in the records of `other`, unless the two would span too much time for their age.
    fn absorb(&mut self, other: &Bucket, schema: &Schema, age_of: impl Fn(u64) -> u64) -> bool {
        let (first_us, last_us) = (self.first_us.min(other.first_us), self.last_us.max(other.last_us));
        let fits = last_us.saturating_sub(first_us) <= schema.width_us(age_of(last_us));
        if fits {
            (self.first_us, self.last_us) = (first_us, last_us);
            for ((own, other), column) in self.cells.iter_mut().zip(&other.cells).zip(&schema.columns) {
                own.merge(other, column.aggregate);
            }
        }
        fits
    }
}

fn clear(cell: &mut Cell, rows: &mut dyn SketchRows) {
    std::mem::take(cell).sketches().iter().for_each(|sketch| rows.delete(sketch.id));
}

fn draw(serial: &mut u64) -> u64 {
    *serial = serial.wrapping_add(1);
    *serial
}

impl History {
    /// Each feature's name, and the checksum of its meaning.
    pub fn headings(&self) -> impl Iterator<Item = (&str, Option<u32>)> {
        self.features.iter().map(|it| (it.name.as_str(), it.meaning))
    }

    /// Has [`align`](Self::align) drop the cells of features that have been removed since the key's last record, though later
    /// ones have their names. Gives the time at which the last such one was added, or else 0.
    #[inline]
    pub fn disown_namesakes(&mut self, filling: &Filling) -> u64 {
        let mut latest_us = 0;
        // An import need not say when it last saw the key.
        for (feature, added_us) in filling.additions().filter(|(_, added_us)| (1..*added_us).contains(&self.seen_us)) {
            self.features.iter_mut().filter(|it| it.name == feature).for_each(|it| it.name.clear());
            latest_us = latest_us.max(added_us);
        }
        latest_us
    }

    /// The end of its oldest bucket.
    pub fn oldest_us(&self) -> Option<u64> {
        self.buckets.first().map(|bucket| bucket.last_us)
    }

    pub fn newest_us(&self) -> Option<u64> {
        self.buckets.iter().map(|bucket| bucket.last_us.min(MICROS_MAX)).max()
    }

    /// Takes out of an answer the values whose ranges have lost records.
    fn withhold_lacking(&self, schema: &Schema, time_us: u64, caution: Caution, values: &mut [Option<Amount>]) {
        let mut newest = self.buckets.iter().rev().take(NEWEST_COUNT);
        if caution != Caution::AllRecords && newest.any(|it| it.middle_us() < time_us) {
            return;
        }
        for (index, column) in schema.columns.iter().enumerate() {
            let Some(trace) = trace_in(&self.buckets, index) else { continue };
            for &(range_us, place) in &column.ranges {
                values[place].take_if(|_| trace.meets(time_us, range_us, caution));
            }
        }
    }

    /// How many buckets are not ahead of `clock_us`.
    fn past_count(&self, schema: &Schema, clock_us: u64) -> usize {
        let near_us = clock_us.saturating_add(schema.grain_us());
        self.buckets.partition_point(|bucket| bucket.middle_us() <= near_us)
    }

    /// Adds a record, which has a cell for each of the schema's features.
    pub fn add(
        &mut self,
        schema: &Schema,
        time_us: u64,
        cells: Vec<Cell>,
        caution: Caution,
        rows: &mut dyn SketchRows,
    ) -> Result<()> {
        self.align(schema, caution, rows);
        self.record_count = self.record_count.wrapping_add(1);
        if self.record_count.is_multiple_of(RECORDS_BETWEEN_COMPACTIONS) {
            self.compact(schema, rows)?;
        }
        // Only now, so that a late record is neither dropped nor merged out of its own answer.
        let place = self.buckets.partition_point(|bucket| bucket.middle_us() <= time_us);
        self.buckets.insert(place, Bucket { first_us: time_us, last_us: time_us, cells });
        Ok(())
    }

    /// Sorts it and gives it the features of `schema`, in case another version or an import wrote it. New ones start empty,
    /// with a trace of the records that they have missed.
    pub fn align(&mut self, schema: &Schema, caution: Caution, rows: &mut dyn SketchRows) {
        if !self.buckets.is_sorted_by_key(Bucket::middle_us) {
            self.buckets.sort_by_key(Bucket::middle_us);
        }
        let own = self.features.iter().map(|it| (&it.name, it.meaning));
        if own.eq(schema.columns.iter().map(|it| (&it.name, Some(it.checksum)))) {
            return;
        }
        let place_of = |column: &Column| {
            let is_same = |it: &Heading| it.name == column.name && it.meaning.is_none_or(|it| it == column.checksum);
            self.features.iter().position(is_same)
        };
        let places = Vec::from_iter(schema.columns.iter().map(place_of));
        for bucket in &mut self.buckets {
            let mut old = std::mem::take(&mut bucket.cells);
            let take = |place: &Option<usize>| place.and_then(|it| old.get_mut(it)).map(std::mem::take);
            bucket.cells.extend(places.iter().map(take).map(Option::unwrap_or_default));
            bucket.cells.extend((old.len() > self.features.len()).then_some(Cell::Empty));
            old.iter_mut().for_each(|cell| clear(cell, rows));
        }
        self.features.drain(..).flat_map(|it| it.unions).for_each(|union| rows.delete(union.sketch.id));
        let heading = |it: &Column| Heading { name: it.name.clone(), meaning: Some(it.checksum), unions: Vec::new() };
        self.features.extend(schema.columns.iter().map(heading));
        if caution != Caution::FormerRanges && places.contains(&None) {
            self.trace_all(places.iter().map(Option::is_none));
        }
    }

    /// Notes that some features lack every record so far. A trace that was ahead of the clock could be merged.
    fn trace_all(&mut self, are_lacking: impl Iterator<Item = bool>) {
        let first_us = self.buckets.iter().map(|it| it.first_us).min().filter(|it| *it <= self.seen_us);
        let Some((first_us, newest_us)) = first_us.zip(self.newest_us()) else { return };
        let cells = are_lacking.map(|lacks| if lacks { Cell::of_trace(first_us + 1) } else { Cell::Empty }).collect();
        let trace = Bucket { first_us, last_us: newest_us.min(self.seen_us).max(first_us), cells };
        self.buckets.insert(self.buckets.partition_point(|it| it.middle_us() < trace.middle_us()), trace);
    }

    fn compact(&mut self, schema: &Schema, rows: &mut dyn SketchRows) -> Result<()> {
        // Records that are dated ahead of the job's clock do not age the others, however many of them there are.
        let clock_us = self.backlog_us.map_or(self.seen_us, |backlog_us| backlog_us.min(self.seen_us));
        let mut future = self.buckets.split_off(self.past_count(schema, clock_us));
        // A backlog may be behind a trace, which must not be merged.
        self.buckets.extend(future.extract_if(.., |it| it.is_trace()));
        self.buckets = merged(std::mem::take(&mut self.buckets), schema, clock_us, rows);
        self.buckets.extend(merged_ahead(future, schema, clock_us));
        // Buckets that overlap may have changed places by merging.
        self.buckets.sort_by_key(Bucket::middle_us);
        let sampled = schema.columns.iter().enumerate().filter(|(_, column)| column.aggregate.needs_sample());
        sampled.into_iter().try_for_each(|(index, column)| self.sketch_samples(index, column, rows))
    }

    /// Leaves each bucket of one feature with either a few values or one sketch.
    fn sketch_samples(&mut self, index: usize, column: &Column, rows: &mut dyn SketchRows) -> Result<()> {
        let mut added = Vec::new();
        let values_max = if self.features[index].unions.is_empty() { SAMPLE_VALUES_MAX } else { LOOSE_VALUES_MAX };
        for bucket in &mut self.buckets {
            let middle_us = bucket.middle_us();
            let Some(Cell::Sample(sample)) = bucket.cells.get_mut(index) else { continue };
            if sample.sketches.len() <= 1
                && sample.values.len() <= if sample.sketches.is_empty() { values_max } else { 0 }
            {
                continue;
            }
            let (Sample { values, sketches }, serial) = (std::mem::take(&mut **sample), draw(&mut self.serial));
            let mut sketch = Sketch::union_of(&sketches, column.aggregate, rows)?;
            sketch.extend(&values);
            let id = sketches.first().map_or(serial, |first| first.id);
            rows.write(id, sketch.encode()?);
            sketches.iter().skip(1).for_each(|part| rows.delete(part.id));
            let contents = if values.is_empty() { 0 } else { xxh3_64(&serial.to_le_bytes()) };
            sample.sketches.push(SketchRef { id, contents: contents_of(&sketches).wrapping_add(contents) });
            added.extend((!values.is_empty()).then_some((middle_us, contents, values)));
        }
        let unions = &mut self.features[index].unions;
        let is_unused = |union: &mut Union| column.ranges.iter().all(|(range_us, _)| *range_us != union.range_us);
        unions.extract_if(.., is_unused).for_each(|union| rows.delete(union.sketch.id));
        for union in unions {
            let within = &added[added.partition_point(|(middle_us, ..)| *middle_us < union.start_us)..];
            if !within.is_empty() {
                let mut sketch = Sketch::union_of(&[union.sketch], column.aggregate, rows)?;
                for (_, contents, values) in within {
                    sketch.extend(values);
                    union.sketch.contents = union.sketch.contents.wrapping_add(*contents);
                }
                rows.write(union.sketch.id, sketch.encode()?);
                union.decoded = None;
            }
        }
        Ok(())
    }

    /// The value of each feature over each range that ends at `time_us`. The history must be [aligned](Self::align).
    pub fn answer(
        &mut self,
        schema: &Schema,
        time_us: u64,
        caution: Caution,
        rows: &mut dyn SketchRows,
    ) -> Result<FeatureValues> {
        let (mut values, mut sample) = (vec![None; schema.value_count], Sample::default());
        let after = self.buckets.partition_point(|bucket| bucket.middle_us() <= time_us);
        // A late record comes last if it is past the middle of a coarse bucket that has the newest.
        let clock_us = self.buckets.iter().rev().take(2).map(|it| it.last_us).max().unwrap_or(0).min(self.seen_us);
        let counts = |it: &&Bucket| it.last_us <= time_us || it.is_coarse(schema, clock_us);
        let History { buckets, features, serial, .. } = self;
        for (index, (column, heading)) in schema.columns.iter().zip(features).enumerate() {
            let (mut total, mut end) = (Total::EMPTY, after);
            sample.values.clear();
            sample.sketches.clear();
            let is_later_sketch = |it: &Bucket| it.last_us > time_us && !it.cell(index).sketches().is_empty();
            let is_late = column.aggregate.needs_sample() && buckets.iter().rev().any(is_later_sketch);
            // Each range goes on from the total or the sample of the shorter one.
            for &(range_us, place) in &column.ranges {
                let start_us = time_us.saturating_sub(range_us);
                let start = buckets[..end].partition_point(|bucket| bucket.middle_us() < start_us);
                let earlier = buckets[start..end].iter().rev().filter(counts).map(|it| it.cell(index));
                end = start;
                values[place] = if column.aggregate.needs_sample() {
                    earlier.for_each(|cell| sample.add(cell));
                    let start_us = if is_late { FOR_LATE_RECORDS } else { start_us };
                    heading.estimate(column.aggregate, (range_us, start_us), &mut sample, serial, rows)?
                } else {
                    total = total.and_all(earlier, column.aggregate);
                    total.answer(column.aggregate)
                };
            }
        }
        self.withhold_lacking(schema, time_us, caution, &mut values);
        Ok(FeatureValues { names: schema.names.clone(), values })
    }
}

#[cfg(test)]
impl History {
    /// That of a count called `n`, with `count` records that are `gap_us` apart up to `now_us`, and `each` in a bucket.
    pub fn of_even_counts(now_us: u64, count: u64, gap_us: u64, each: u64) -> History {
        let bucket = |index: u64| {
            let last_us = now_us - index * each * gap_us;
            Bucket { first_us: last_us - (each - 1) * gap_us, last_us, cells: vec![Cell::Integer(each as i64)] }
        };
        let features = vec![Heading { name: "n".into(), meaning: None, unions: Vec::new() }];
        History {
            seen_us: now_us,
            features,
            buckets: (0..count / each).rev().map(bucket).collect(),
            ..History::default()
        }
    }
}

impl Heading {
    /// The answer for the `sample` of a range, by way of the range's union if the sample has sketches.
    fn estimate(
        &mut self,
        aggregate: Aggregate,
        (range_us, start_us): (u64, u64),
        sample: &mut Sample,
        serial: &mut u64,
        rows: &mut dyn SketchRows,
    ) -> Result<Option<Amount>> {
        let (unions, contents) = (&mut self.unions, contents_of(&sample.sketches));
        let is_late = start_us == FOR_LATE_RECORDS;
        if sample.sketches.is_empty() {
            let unused = unions.extract_if(.., |union| union.range_us == range_us && !is_late);
            unused.for_each(|union| rows.delete(union.sketch.id));
            return Ok(sample.answer(aggregate));
        }
        let place =
            unions.iter().position(|it| it.range_us == range_us && (it.start_us == FOR_LATE_RECORDS) == is_late);
        // The sample's newest sketches are first.
        let newer = place.and_then(|place| {
            let mut splits =
                (0..if is_late { sample.sketches.len() } else { 1 }).map(|it| sample.sketches.split_at(it));
            Some(splits.find(|(_, older)| contents_of(older) == unions[place].sketch.contents)?.0)
        });
        let mut sketch = match (place.map(|place| &mut unions[place]), newer) {
            (Some(Union { sketch, decoded, .. }), Some([])) => match decoded {
                Some(decoded) => Sketch::clone(decoded),
                None => Sketch::clone(decoded.insert(Box::new(Sketch::union_of(&[*sketch], aggregate, rows)?))),
            },
            (Some(union), Some(newer)) => Sketch::union_of(&[&[union.sketch], newer].concat(), aggregate, rows)?,
            (stale, _) => {
                let sketch = Sketch::union_of(&sample.sketches, aggregate, rows)?;
                let id = stale.map_or_else(|| draw(serial), |union| union.sketch.id);
                rows.write(id, sketch.encode()?);
                let union = Union { range_us, start_us, sketch: SketchRef { id, contents }, decoded: None };
                match place {
                    Some(place) => unions[place] = union,
                    None => unions.push(union),
                }
                sketch
            }
        };
        sketch.extend(&sample.values);
        Ok(sketch.answer())
    }
}

/// The time that ages count from, given the [newest](NEWEST_COUNT) buckets that are not ahead of the clock.
fn present_us(newest: &[Bucket], clock_us: u64) -> u64 {
    newest.first().map_or(0, Bucket::middle_us).min(clock_us)
}

fn expired_count(buckets: &[Bucket], present_us: u64, kept_us: u64) -> usize {
    buckets.partition_point(|bucket| bucket.middle_us() < present_us.saturating_sub(kept_us))
}

/// That of the feature at `index`, if it has dropped anything.
fn trace_in(buckets: &[Bucket], index: usize) -> Option<Trace> {
    buckets.iter().filter_map(|it| it.trace(index)).reduce(Trace::and)
}

/// Takes out what is too old for each feature, and the traces of earlier drops. Gives the traces of both.
fn drop_expired(buckets: &mut Vec<Bucket>, schema: &Schema, present_us: u64, rows: &mut dyn SketchRows) -> Vec<Bucket> {
    let (earlier, mut traces) = (Vec::from_iter(buckets.extract_if(.., |it| it.is_trace())), Vec::<Bucket>::new());
    for (index, column) in schema.columns.iter().enumerate() {
        let count = expired_count(buckets, present_us, column.longest_us() + schema.lag_us);
        let dropped = buckets[..count].iter_mut().filter(|it| !matches!(it.cell(index), Cell::Empty)).map(|bucket| {
            clear(&mut bucket.cells[index], rows);
            Trace::of_bucket(bucket.middle_us(), column.longest_us())
        });
        let Some(Trace { first_us, last_us, lacking_until_us }) =
            dropped.chain(trace_in(&earlier, index)).reduce(Trace::and)
        else {
            continue;
        };
        let place =
            traces.iter().position(|it| (it.first_us, it.last_us) == (first_us, last_us)).unwrap_or_else(|| {
                traces.push(Bucket { first_us, last_us, cells: vec![Cell::Empty; schema.columns.len()] });
                traces.len() - 1
            });
        traces[place].cells[index] = Cell::of_trace(lacking_until_us);
    }
    buckets.drain(..expired_count(buckets, present_us, schema.longest_us + schema.lag_us));
    traces
}

/// Drops what is too old, and merges the rest as far as its age allows. No age counts from later than `clock_us`.
fn merged(mut buckets: Vec<Bucket>, schema: &Schema, clock_us: u64, rows: &mut dyn SketchRows) -> Vec<Bucket> {
    if buckets.len() <= EXACT_BUCKETS_MAX {
        return buckets;
    }
    let newest = buckets.split_off(buckets.len().saturating_sub(NEWEST_COUNT));
    let present_us = present_us(&newest, clock_us);
    let traces = drop_expired(&mut buckets, schema, present_us, rows);
    if buckets.len() > EXACT_BUCKETS_MAX {
        buckets.dedup_by(|later, earlier| earlier.absorb(later, schema, |last_us| present_us.saturating_sub(last_us)));
    }
    buckets.splice(..0, traces);
    buckets.extend(newest);
    buckets
}

/// Merges buckets that are dated ahead of `clock_us`, and drops none, since each is to count when its time comes.
///
/// One is the coarser the further off that is. But it stays as fine as the answers to the newest of them need.
fn merged_ahead(mut buckets: Vec<Bucket>, schema: &Schema, clock_us: u64) -> Vec<Bucket> {
    let newest = buckets.split_off(buckets.len().saturating_sub(NEWEST_COUNT));
    let present_us = newest.first().map_or(0, Bucket::middle_us);
    let age_of = |last_us: u64| {
        let (ahead_us, behind_us) = (last_us.saturating_sub(clock_us), present_us.saturating_sub(last_us));
        if behind_us > schema.longest_us + schema.lag_us { ahead_us } else { ahead_us.min(behind_us) }
    };
    if buckets.len() > EXACT_BUCKETS_MAX {
        buckets.dedup_by(|later, earlier| {
            let is_merged = earlier.absorb(later, schema, age_of);
            if is_merged {
                earlier.cells.resize_with(schema.columns.len() + 1, Cell::default);
            }
            is_merged
        });
    }
    buckets.extend(newest);
    buckets
}

//! Plays the sources' rows to the job in the order of their times, with the clock and the watermarks that go with them.

use crate::feed::{Feed, MISTAKEN_ROWS_MAX};
use crate::output::Outputs;
use crate::rounds::{Rounds, SourceRows};
use crate::workers::Workers;
use crate::{Order, Progress};
use anyhow::{Result, ensure};
use std::collections::VecDeque;
use tarn::backfill::END_US;
use tarn::backfill::wire::{Moment, Source, SourceKind, inexact_join};
use tarn_protocol::Watermark;

const ROUND_ROWS_MAX: u64 = 16_384;
const ROUND_BYTES_MAX: usize = 4 << 20;

struct Replay<'a> {
    feeds: &'a mut [Feed],
    order: &'a Order,
    /// The real time, which the job's clock never passes.
    now_us: u64,
    moment: Moment,
    /// The turn of that moment.
    moment_turn: u8,
    /// Whether its rows are changes to tables. They share no moment with records, which would leave their order open.
    moment_has_changes: bool,
    /// The latest time of any row that is not a table's.
    records_end_us: u64,
    /// The latest time of any row so far, but for those from the far future.
    reached_us: u64,
    /// The read mark, and then the clock at each later row. So a few mistyped dates make no stage forget the rest.
    marks_us: VecDeque<u64>,
    /// For each feed, the time of the last row that it has given.
    given_us: Vec<u64>,
}

/// Gives the watermark that the live job is to go on from, if there is one.
pub(crate) fn run(
    feeds: &mut [Feed],
    order: &Order,
    workers: &Workers,
    outputs: &mut Outputs,
    now_us: u64,
    progress: &dyn Progress,
) -> Result<Option<u64>> {
    progress.begin("running the job", feeds.iter().map(|feed| feed.row_count).sum());
    let firsts = feeds.iter().filter(|feed| feed.has_times).filter_map(Feed::next_key);
    let clock_us = firsts.fold(now_us, |first_us, (time_us, _)| first_us.min(time_us));
    let moment = Moment { clock_us, ..Moment::default() };
    let records = feeds.iter().filter(|feed| feed.source.kind != SourceKind::Table);
    let records_end_us = records.map(|feed| feed.latest_us).max().unwrap_or(0);
    let mut replay = Replay {
        given_us: vec![0; feeds.len()],
        feeds,
        order,
        now_us,
        moment,
        moment_turn: 0,
        moment_has_changes: false,
        records_end_us,
        reached_us: 0,
        marks_us: [0; MISTAKEN_ROWS_MAX + 1].into(),
    };
    let mut rounds = Rounds::new(workers, outputs);
    while let Some(turn) = replay.turn() {
        let (rows, count) = replay.take_round(turn)?;
        rounds.push(rows, replay.moment, replay.feeds.iter().map(|feed| replay.watermark_of(feed)))?;
        progress.advance(count);
    }
    // An earlier turn may have gone further than the last.
    replay.moment.time_us = replay.moment.time_us.max(replay.reached_us);
    replay.moment.serial += 1;
    rounds.push(Vec::new(), replay.moment, replay.feeds.iter().map(|feed| replay.watermark_of(feed)))?;
    if order.save.is_none() {
        let ended = |feed: &Feed| Watermark {
            loaded: Watermark::ALL_LOADED,
            read_us: if feed.source.has_read_mark { u64::MAX } else { 0 },
            ..Watermark::at(END_US)
        };
        rounds.push(Vec::new(), Moment { time_us: END_US, ..replay.moment }, replay.feeds.iter().map(ended))?;
    }
    rounds.finish()?;
    let all = replay.feeds.iter().map(|feed| replay.watermark_of(feed)).fold(Watermark::ABSENT, Watermark::beside);
    Ok((order.save.is_some() && !all.is_idle).then_some(all.time_us))
}

/// Whether it is a table that only `--time` gives times. Live, that is loaded first. Here it changes as it did then.
fn is_timed_table(feed: &Feed) -> bool {
    feed.has_times && feed.source.kind == SourceKind::Table
}

impl Replay<'_> {
    /// The lowest turn of any source that has rows left. A table that has times goes along with its records.
    fn turn(&self) -> Option<u8> {
        let turn_of = |feed: &Feed| if is_timed_table(feed) { Watermark::ALL_LOADED } else { feed.source.turn };
        self.feeds.iter().filter(|feed| feed.next_key().is_some()).map(turn_of).min()
    }

    /// If a table went along with a history that comes before all its records, those would meet its future.
    fn is_in_turn(&self, feed: &Feed, turn: u8) -> bool {
        let meets_it =
            |other: &Feed| feed.source.awaited_by.contains(&other.source.vertex) && other.source.turn <= turn;
        match is_timed_table(feed) {
            true => turn == Watermark::ALL_LOADED || self.feeds.iter().any(meets_it),
            false => feed.source.turn == turn,
        }
    }

    /// Gives each source's rows, and how many they are together.
    fn take_round(&mut self, turn: u8) -> Result<(Vec<SourceRows>, u64)> {
        if std::mem::replace(&mut self.moment_turn, turn) != turn {
            self.moment.time_us = 0;
        }
        let mut rows = Vec::from_iter(self.feeds.iter().map(|_| SourceRows::default()));
        let (mut count, mut size_bytes, mut end_us) = (0, 0, None);
        let in_turn = Vec::from_iter((0..self.feeds.len()).filter(|index| self.is_in_turn(&self.feeds[*index], turn)));
        while count < ROUND_ROWS_MAX && size_bytes < ROUND_BYTES_MAX {
            let in_turn = in_turn.iter().map(|index| (*index, &self.feeds[*index]));
            // A change holds from its own time on.
            let place = |(index, feed): (usize, &Feed)| {
                feed.next_key()
                    .map(|(time_us, rest)| (time_us, feed.has_times && !feed.source.has_changes, rest, index))
            };
            let Some((time_us, .., index)) = in_turn.filter_map(place).min() else { break };
            let feed = &self.feeds[index];
            // It must not run ahead of the sources of the next turn.
            if is_timed_table(feed) && self.turn() != Some(turn) {
                break;
            }
            if feed.has_times {
                // A live job takes event time on from where the records end, however far their tables go.
                let stops_short = is_timed_table(feed) && self.order.save.is_some();
                let latest_us = if stops_short { self.records_end_us } else { feed.latest_us };
                let time_us = if stops_short { time_us.min(latest_us + 1) } else { time_us };
                if time_us >= *end_us.get_or_insert(time_us.saturating_add(self.order.watermark_step_us.max(1))) {
                    break;
                }
                self.reached_us = self.reached_us.max(time_us.min(latest_us));
                let has_changes = feed.source.has_changes;
                self.move_clock(time_us.min(if has_changes { self.reached_us + 1 } else { latest_us }), has_changes);
            }
            if self.given_us[index] == 0 {
                self.check_overlap(index, time_us)?;
            }
            self.given_us[index] = time_us;
            let row = self.feeds[index].pop()?;
            rows[index].push(self.moment, &row);
            (count, size_bytes) = (count + 1, size_bytes + row.len());
        }
        Ok((rows, count))
    }

    /// Refuses a feed that begins at `first_us`, if a history that is loaded first has taken its table past that.
    fn check_overlap(&self, index: usize, first_us: u64) -> Result<()> {
        let Source { vertex, stream, kind, .. } = &self.feeds[index].source;
        for (table, given_us) in self.feeds.iter().zip(&self.given_us).filter(|(feed, _)| is_timed_table(feed)) {
            let (name, is_met) = (&table.source.stream, table.source.awaited_by.contains(vertex));
            ensure!(
                *given_us <= first_us
                    || !is_met
                    || *kind == SourceKind::Table
                    || self.order.inexact_joins.contains(name),
                "stream {stream:?} begins before the end of a stream that is loaded first, so its first records would meet \
                 later rows of table {name:?}. Have its files begin where those of the other end, or use join_as_of. {}",
                inexact_join(name)
            );
        }
        Ok(())
    }

    fn move_clock(&mut self, time_us: u64, has_changes: bool) {
        let time_us = time_us.next_multiple_of(self.order.clock_step_us.max(1)).max(self.moment.time_us);
        if (self.moment.time_us, self.moment_has_changes) != (time_us, has_changes) {
            (self.moment.time_us, self.moment_has_changes) = (time_us, has_changes);
            self.moment.clock_us = self.moment.clock_us.max(time_us.min(self.now_us));
            self.moment.serial += 1;
        }
        self.marks_us.pop_front();
        self.marks_us.push_back(self.moment.clock_us);
    }

    /// The time from which the live job goes on with this feed's records, if the files must show that.
    fn live_from_us(&self, feed: &Feed) -> Option<u64> {
        let is_continued = |feed: &&Feed| feed.source.kind != SourceKind::Table && feed.has_times && feed.row_count > 0;
        if self.order.save.is_none() || self.order.until_us.is_some() || !is_continued(&feed) {
            return None;
        }
        match feed.source.timing.is_some_and(|timing| timing.hands_over) {
            true => self.feeds.iter().filter(is_continued).map(|feed| feed.end_us).max(),
            // However far the other sources' files go.
            false => Some(feed.end_us),
        }
    }

    /// The sources' own watermarks would wait for a source that is quiet. Here it is known what each has yet to give.
    fn watermark_of(&self, feed: &Feed) -> Watermark {
        let loaded = self.turn().unwrap_or(Watermark::ALL_LOADED);
        // A source whose turn has not come may have rows that are behind the clock.
        let unread_us = feed.next_key().filter(|_| feed.has_times).map_or(u64::MAX, |(time_us, _)| time_us);
        let end_us = self.live_from_us(feed).unwrap_or(u64::MAX);
        let read_us = if feed.source.has_read_mark { self.marks_us[0].min(unread_us).min(end_us) } else { 0 };
        let Some(timing) = feed.source.timing.filter(|_| feed.row_count > 0) else {
            return Watermark { loaded, read_us, ..Watermark::ABSENT };
        };
        let reached_us = self.reached_us.min(end_us);
        let next_us = feed.next_key().map_or(u64::MAX, |(time_us, _)| time_us);
        Watermark { loaded, read_us, ..Watermark::at(reached_us.saturating_sub(timing.lag_us).min(next_us)) }
    }
}

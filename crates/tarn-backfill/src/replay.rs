//! Plays the sources' rows to the job in the order of their times, with the clock and the watermarks that go with them.

use crate::feed::Feed;
use crate::output::Outputs;
use crate::rounds::{Rounds, SourceRows};
use crate::workers::Workers;
use crate::{Order, Progress};
use anyhow::Result;
use std::collections::VecDeque;
use tarn::backfill::END_US;
use tarn::backfill::wire::Moment;
use tarn_protocol::Watermark;

const ROUND_ROWS_MAX: u64 = 16_384;
const ROUND_BYTES_MAX: usize = 4 << 20;
/// The read mark stays this many rows behind the clock, so that a few mistyped dates make no stage forget the rest.
const MISTAKEN_ROWS_MAX: usize = 7;

struct Replay<'a> {
    feeds: &'a mut [Feed],
    order: &'a Order,
    /// The real time, which the job's clock never passes.
    now_us: u64,
    moment: Moment,
    /// The time of the rows of that moment, which unlike the clock may go back when another source's turn comes.
    moment_us: u64,
    /// The latest time of any row so far, but for those from the far future.
    reached_us: u64,
    /// The read mark, and then the clock at each later row.
    marks_us: VecDeque<u64>,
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
    let moment = Moment { clock_us: firsts.fold(now_us, |first_us, (time_us, _)| first_us.min(time_us)), serial: 0 };
    let mut replay = Replay {
        feeds,
        order,
        now_us,
        moment,
        moment_us: 0,
        reached_us: 0,
        marks_us: [0; MISTAKEN_ROWS_MAX + 1].into(),
    };
    let mut rounds = Rounds::new(workers, outputs);
    while let Some(turn) = replay.turn() {
        let (rows, count) = replay.take_round(turn)?;
        rounds.push(rows, replay.moment, replay.feeds.iter().map(|feed| replay.watermark_of(feed)))?;
        progress.advance(count);
    }
    if order.save.is_none() {
        // Timers may set others until the last record has left its sort.
        let last_us = replay.moment_us.max(replay.reached_us) + 1;
        for time_us in [last_us, END_US] {
            let ended = |feed: &Feed| Watermark {
                loaded: Watermark::ALL_LOADED,
                read_us: if feed.source.has_read_mark { u64::MAX } else { 0 },
                ..Watermark::at(time_us)
            };
            rounds.push(Vec::new(), replay.moment, replay.feeds.iter().map(ended))?;
        }
    }
    rounds.finish()?;
    let all = replay.feeds.iter().map(|feed| replay.watermark_of(feed)).fold(Watermark::ABSENT, Watermark::beside);
    Ok((order.save.is_some() && !all.is_idle).then_some(all.time_us))
}

impl Replay<'_> {
    /// The lowest turn of any source that has rows left.
    fn turn(&self) -> Option<u8> {
        self.feeds.iter().filter(|feed| feed.next_key().is_some()).map(|feed| feed.source.turn).min()
    }

    /// Gives each source's rows, and how many they are together.
    fn take_round(&mut self, turn: u8) -> Result<(Vec<SourceRows>, u64)> {
        let mut rows = Vec::from_iter(self.feeds.iter().map(|_| SourceRows::default()));
        let (mut count, mut size_bytes, mut end_us) = (0, 0, None);
        while count < ROUND_ROWS_MAX && size_bytes < ROUND_BYTES_MAX {
            let in_turn = self.feeds.iter().enumerate().filter(|(_, feed)| feed.source.turn == turn);
            let Some(((time_us, _), index)) =
                in_turn.filter_map(|(index, feed)| feed.next_key().zip(Some(index))).min()
            else {
                break;
            };
            if self.feeds[index].has_times {
                if time_us >= *end_us.get_or_insert(time_us.saturating_add(self.order.watermark_step_us.max(1))) {
                    break;
                }
                let time_us = time_us.min(self.feeds[index].latest_us);
                self.reached_us = self.reached_us.max(time_us);
                self.move_clock(time_us);
            }
            let row = self.feeds[index].pop()?;
            rows[index].push(self.moment, &row);
            (count, size_bytes) = (count + 1, size_bytes + row.len());
        }
        Ok((rows, count))
    }

    fn move_clock(&mut self, time_us: u64) {
        let time_us = time_us.next_multiple_of(self.order.clock_step_us.max(1));
        if std::mem::replace(&mut self.moment_us, time_us) != time_us {
            let Moment { clock_us, serial } = self.moment;
            self.moment = Moment { clock_us: clock_us.max(time_us.min(self.now_us)), serial: serial + 1 };
        }
        self.marks_us.pop_front();
        self.marks_us.push_back(self.moment.clock_us);
    }

    /// The sources' own watermarks would wait for a source that is quiet. Here it is known what each has yet to give.
    fn watermark_of(&self, feed: &Feed) -> Watermark {
        let loaded = self.turn().unwrap_or(Watermark::ALL_LOADED);
        // A source whose turn has not come may have rows that are behind the clock.
        let unread_us = feed.next_key().filter(|_| feed.has_times).map_or(u64::MAX, |(time_us, _)| time_us);
        let read_us = if feed.source.has_read_mark { self.marks_us[0].min(unread_us) } else { 0 };
        let Some(timing) = feed.source.timing.filter(|_| feed.row_count > 0) else {
            return Watermark { loaded, read_us, ..Watermark::ABSENT };
        };
        // The live stream goes on from this source's last row, however far the other sources' files go.
        let is_continued = self.order.save.is_some() && !timing.hands_over && self.order.until_us.is_none();
        let reached_us = if is_continued { self.reached_us.min(feed.latest_us) } else { self.reached_us };
        let next_us = feed.next_key().map_or(u64::MAX, |(time_us, _)| time_us);
        Watermark { loaded, read_us, ..Watermark::at(reached_us.saturating_sub(timing.lag_us).min(next_us)) }
    }
}

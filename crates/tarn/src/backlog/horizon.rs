//! Where a time lies among the messages that have been fetched of one partition.
//!
//! While input has waited, each source task *offers* the time that about a second's work would take all its partitions to. The
//! lowest offer is the *horizon*, and no partition is read beyond it. So what has been read is always nearly a prefix in time,
//! however quiet some partitions are, and a stop has only to even that out.
//!
//! It decodes only the messages that a search comes to, and goes by their neighbours too, since any one may have a wrong time.

use super::NEIGHBOURS;
use std::collections::BTreeMap;
use tarn_plan::program::{Ahead, Fetched, Limit};

/// What a message shows before it is read.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Glimpse {
    /// Its moment, which is an event time that will move the watermark.
    Counted(u64),
    /// Any other moment.
    Uncounted(u64),
    /// It will give no record.
    Timeless,
    /// It waits for its schema.
    NotYet,
}

/// Takes a message, and its [`came_after_us`](Ahead::came_after_us).
pub(crate) type Glimpser<'a> = &'a mut dyn FnMut(&Fetched<'_>, Option<u64>) -> Glimpse;

/// What one partition keeps between looks. All of it goes by offsets, since fetched messages may be given up for room.
#[derive(Default)]
pub(super) struct Outlook {
    glimpses: BTreeMap<u64, Glimpse>,
    /// The offset after the messages that its offer stands for.
    offered_end: u64,
    pub offer_us: u64,
    /// The last cut that was found.
    cut: Option<Cut>,
}

/// The first message that is beyond a horizon.
#[derive(Clone, Copy)]
struct Cut {
    offset: u64,
    /// It is the cut for each horizon from the first of these until before the second.
    horizons_us: (u64, u64),
    /// The first event time from it on that will move the watermark, or 0.
    counted_us: u64,
    /// Whether all the neighbours that decide on it had been fetched.
    is_certain: bool,
}

/// One look at a partition.
pub(super) struct Look<'a> {
    pub outlook: &'a mut Outlook,
    pub ahead: &'a dyn Ahead,
    pub glimpser: Glimpser<'a>,
    pub partition: u32,
    pub came_after_us: Option<u64>,
    /// How many messages it has at hand.
    pub count: usize,
}

impl Glimpse {
    /// For a source with no event times. `own_us` is what `features` would make of the message, if they know its time.
    pub fn of_untimed(own_us: Option<Option<Option<u64>>>, fetched: &Fetched<'_>, clock_us: u64) -> Glimpse {
        let written_us = fetched.message.timestamp_ms.map(|it| it.saturating_mul(1000));
        let time_us = own_us.map_or(written_us, |own_us| own_us?.or(written_us));
        // A time from the future is not waited for.
        time_us.map_or(Glimpse::Timeless, |it| Glimpse::Uncounted(it.min(clock_us)))
    }

    fn time_us(self) -> Option<u64> {
        match self {
            Glimpse::Counted(time_us) | Glimpse::Uncounted(time_us) => Some(time_us),
            Glimpse::Timeless => None,
            Glimpse::NotYet => Some(u64::MAX),
        }
    }
}

impl Look<'_> {
    /// Makes its offer anew if much of the last has been read. Gives how many messages that stands for, which is about `wanted`.
    pub fn offer(&mut self, position: u64, wanted: usize) -> usize {
        while self.outlook.glimpses.first_entry().filter(|it| *it.key() < position).map(|it| it.remove()).is_some() {}
        let end = self.outlook.offered_end;
        let (left, most) = (first_index(0, self.count, |it| self.offset(it) >= end), self.count.min(wanted));
        if most == 0 || left > NEIGHBOURS && left * 4 >= most * 3 {
            return left;
        }
        let count = self.first_beyond(most, u64::MAX - 1);
        let tail = count.saturating_sub(NEIGHBOURS)..count;
        let mut times_us = Vec::from_iter(tail.filter_map(|it| self.glimpse(it).time_us()).filter(|it| *it < u64::MAX));
        times_us.sort_unstable();
        // It passes over two wrong times. A lower one would leave more of the last batch unread, which may keep the next out.
        let passed_over = (times_us.len().saturating_sub(1) / 2).min(2);
        self.outlook.offer_us = times_us.iter().rev().nth(passed_over).copied().unwrap_or(self.outlook.offer_us);
        self.outlook.offered_end = count.checked_sub(1).map_or(position, |last| self.offset(last) + 1);
        count
    }

    /// How far the first `offered` messages may be read.
    pub fn limit(&mut self, position: u64, offered: usize, horizon_us: u64) -> Limit {
        let stands = |cut: &Cut| {
            let (from_us, until_us) = cut.horizons_us;
            let is_right = horizon_us < until_us && (horizon_us >= from_us || cut.offset <= position);
            is_right && cut.offset >= position && (cut.is_certain || self.count == 0)
        };
        self.outlook.cut = self.outlook.cut.filter(stands);
        if self.outlook.cut.is_none() {
            let index = self.first_beyond(offered, horizon_us);
            if index == offered || self.glimpse(index) == Glimpse::NotYet {
                let end = index.checked_sub(1).map_or(position, |last| self.offset(last) + 1);
                return Limit { end, is_cut: false, reaches_us: 0 };
            }
            let counted = |it| if let Glimpse::Counted(time_us) = it { Some(time_us) } else { None };
            let counted_us = self.neighbours(index).find_map(|it| counted(self.glimpse(it))).unwrap_or(0);
            let later =
                self.neighbours(index).filter_map(|it| self.glimpse(it).time_us()).filter(|it| *it > horizon_us);
            let time_us = later.min().expect("the first is later");
            // A run of wrong times is passed once what follows it is due.
            let until_us =
                if self.outlook.offer_us > horizon_us { time_us.min(self.outlook.offer_us) } else { horizon_us + 1 };
            let (offset, is_certain) = (self.offset(index), index + NEIGHBOURS <= self.count);
            self.outlook.cut = Some(Cut { offset, horizons_us: (horizon_us, until_us), counted_us, is_certain });
        }
        let Cut { offset, counted_us, .. } = self.outlook.cut.expect("it has one");
        Limit { end: offset, is_cut: true, reaches_us: if counted_us > horizon_us { horizon_us } else { 0 } }
    }

    /// Among the first `count`, the first message that is later than `time_us`, as most of its neighbours are. Or else `count`.
    fn first_beyond(&mut self, count: usize, time_us: u64) -> usize {
        // The end is tried first, so that a partition whose offer has been taken up gets past any run of wrong times.
        let tail = count.saturating_sub(NEIGHBOURS);
        let start = match tail > 0 && self.are_beyond(tail, time_us) {
            true => {
                NEIGHBOURS
                    * first_index(0, tail / NEIGHBOURS, |it| self.are_beyond(it * NEIGHBOURS, time_us))
                        .saturating_sub(1)
            }
            false => tail,
        };
        (start..count).find(|it| self.are_all_along_beyond(*it, time_us)).unwrap_or(count)
    }

    /// Whether most neighbours from `index` on are later than `time_us`, however few are counted. Then no later cut is better.
    fn are_all_along_beyond(&mut self, index: usize, time_us: u64) -> bool {
        let mut balance = 0;
        self.neighbours(index).all(|index| {
            balance += self.vote(index, time_us);
            balance > 0
        })
    }

    fn vote(&mut self, index: usize, time_us: u64) -> i32 {
        self.glimpse(index).time_us().map_or(0, |it| if it > time_us { 1 } else { -1 })
    }

    /// Whether most of the neighbours from `index` on are later than `time_us`.
    fn are_beyond(&mut self, index: usize, time_us: u64) -> bool {
        let (neighbours, mut balance) = (self.neighbours(index), 0i32);
        for index in neighbours.clone() {
            balance += self.vote(index, time_us);
            if balance.unsigned_abs() as usize >= neighbours.end - index {
                break;
            }
        }
        balance > 0
    }

    fn neighbours(&self, index: usize) -> std::ops::Range<usize> {
        index..self.count.min(index + NEIGHBOURS)
    }

    fn offset(&self, index: usize) -> u64 {
        self.ahead.message(self.partition, index).offset
    }

    fn glimpse(&mut self, index: usize) -> Glimpse {
        let fetched = self.ahead.message(self.partition, index);
        let known = self.outlook.glimpses.entry(fetched.offset).or_insert(Glimpse::NotYet);
        if *known == Glimpse::NotYet {
            *known = (self.glimpser)(&fetched, self.came_after_us);
        }
        *known
    }
}

/// The first index from `start` on of which `is_past` holds, as it does of all later ones. It is `end` if there is none.
fn first_index(mut start: usize, mut end: usize, mut is_past: impl FnMut(usize) -> bool) -> usize {
    while start < end {
        let middle = start.midpoint(end);
        if is_past(middle) { end = middle } else { start = middle + 1 }
    }
    start
}

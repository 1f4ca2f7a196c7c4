//! One key's entries in the order of their times, for joins. Entries come at any time, and leave oldest first.
//!
//! They lie in pages. The newest page is the *head*, and most keys have no other. Each older page is named by its *end*,
//! which is the time at which the next began when the two were parted, and a [`Directory`] lists those ends. So a lookup
//! reads one row if it is about the present, and a few otherwise. Entries of one time always share a page.

mod directory;

use super::ENGINE_SLOT;
use super::sort::damaged;
use crate::collections::chain::{self, chain_name};
use crate::encoding::{put_field, take_field};
use crate::step::fault::Result;
use crate::step::rows::Rows;
use crate::task::editing::Editing;
use crate::task::queryable::Inspection;
use directory::Directory;
use std::ops::RangeInclusive;
use tarn_state::Row;

/// A page is copied for each change to it, and is halved at this size.
const PAGE_BYTES: usize = 2048;

/// The second byte of a row's label. The first is the timeline's side.
const HEAD: u8 = 0;
const DIRECTORY: u8 = 1;
const OLDER_PAGE: u8 = 2;

const TIME_BYTES: usize = size_of::<u64>();

#[derive(Clone, Copy)]
pub(super) struct Timeline<'a> {
    pub slot: u8,
    pub key: &'a [u8],
    /// Tells apart the timelines that one stage has for a key.
    pub side: u8,
}

/// A row has the time from which it holds, and then each entry after its time.
struct Page {
    row: Row,
    /// The head has none.
    end_us: Option<u64>,
}

/// An entry, and where its time starts in its page.
#[derive(Clone, Copy)]
struct Placed<'a> {
    at: usize,
    time_us: u64,
    entry: &'a [u8],
}

fn time_at(bytes: &[u8]) -> Result<u64> {
    bytes.first_chunk().map(|time| u64::from_be_bytes(*time)).ok_or_else(damaged)
}

fn entries(page: &[u8]) -> impl Iterator<Item = Result<Placed<'_>>> {
    let mut rest = page.get(TIME_BYTES..).unwrap_or_default();
    std::iter::from_fn(move || {
        let (at, whole) = (page.len() - rest.len(), std::mem::take(&mut rest));
        let mut read = || {
            let (time, mut after) = whole.split_first_chunk()?;
            let entry = take_field(&mut after)?;
            rest = after;
            Some(Placed { at, time_us: u64::from_be_bytes(*time), entry })
        };
        (!whole.is_empty()).then(|| read().ok_or_else(damaged))
    })
}

/// Where the first entry that is no earlier than `time_us` starts, or else the page's length.
fn position(page: &[u8], time_us: u64) -> Result<usize> {
    let found = entries(page).find(|it| it.as_ref().map_or(true, |it| it.time_us >= time_us));
    Ok(found.transpose()?.map_or(page.len(), |it| it.at))
}

impl<'a> Timeline<'a> {
    pub fn head_name(self) -> Vec<u8> {
        chain_name(self.slot, self.key, &[&[self.side, HEAD]])
    }

    fn directory(self) -> Directory<'a> {
        Directory::of(self)
    }

    fn page_name(self, end: &[u8; TIME_BYTES]) -> Vec<u8> {
        chain_name(self.slot, self.key, &[&[self.side, OLDER_PAGE], end])
    }

    /// The page that has the entries of this time, if there are any.
    fn page_of(self, rows: &mut Rows<'_>, time_us: u64) -> Result<Page> {
        let head = Page { row: rows.resolve(&self.head_name())?, end_us: None };
        if rows.get(head.row, ENGINE_SLOT).map_or(Ok(0), time_at)? <= time_us {
            return Ok(head);
        }
        let Some(end) = self.directory().after(rows, time_us.to_be_bytes())? else { return Ok(head) };
        Ok(Page { row: rows.resolve(&self.page_name(&end))?, end_us: Some(u64::from_be_bytes(end)) })
    }

    /// Adds an entry after the others of its time or, if it `replaces` them, in their place.
    pub fn insert(self, rows: &mut Rows<'_>, time_us: u64, entry: &[u8], replaces: bool) -> Result<Neighbours> {
        let Page { row, end_us } = self.page_of(rows, time_us)?;
        let stored = rows.get(row, ENGINE_SLOT);
        let (had_any, old) = (stored.is_some(), stored.unwrap_or(&[0; TIME_BYTES]));
        let later = position(old, time_us + 1)?;
        let next_us = if later < old.len() { Some(time_at(&old[later..])?) } else { end_us };
        let mut page = Vec::with_capacity(old.len() + 2 * TIME_BYTES + entry.len());
        page.extend_from_slice(&old[..if replaces { position(old, time_us)? } else { later }]);
        page.extend_from_slice(&time_us.to_be_bytes());
        put_field(entry, &mut page);
        page.extend_from_slice(&old[later..]);
        let upper = if page.len() >= PAGE_BYTES { self.part(rows, &page)? } else { None };
        rows.put(row, ENGINE_SLOT, Some(upper.as_ref().unwrap_or(&page)));
        Ok(Neighbours { had_any, next_us })
    }

    /// Makes an older page of the first half, and gives what is left. It cannot if all entries have one time.
    fn part(self, rows: &mut Rows<'_>, page: &[u8]) -> Result<Option<Vec<u8>>> {
        let all = entries(page).collect::<Result<Vec<_>>>()?;
        let starts = all.windows(2).filter(|pair| pair[0].time_us < pair[1].time_us).map(|pair| pair[1]);
        let Some(Placed { at, time_us, .. }) = starts.min_by_key(|it| it.at.abs_diff(page.len() / 2)) else {
            return Ok(None);
        };
        let end = time_us.to_be_bytes();
        let lower = rows.resolve(&self.page_name(&end))?;
        rows.put(lower, ENGINE_SLOT, Some(&page[..at]));
        self.directory().insert(rows, end)?;
        Ok(Some([&end, &page[at..]].concat()))
    }

    /// The last entry that is no later than `time_us`, and its time.
    ///
    /// Every page but the first starts with an entry at the end of the one before, so one page has the answer.
    pub fn latest<'r>(self, rows: &'r mut Rows<'_>, time_us: u64) -> Result<Option<(u64, &'r [u8])>> {
        let row = self.page_of(rows, time_us)?.row;
        let all = entries(rows.get(row, ENGINE_SLOT).unwrap_or_default());
        let last = all.take_while(|it| it.as_ref().map_or(true, |it| it.time_us <= time_us)).last();
        Ok(last.transpose()?.map(|it| (it.time_us, it.entry)))
    }

    /// Shows `visit` the entries of these times, in order. It may have an entry's first byte replaced, by giving another.
    pub fn visit(
        self,
        rows: &mut Rows<'_>,
        times: RangeInclusive<u64>,
        mut visit: impl FnMut(u64, &[u8]) -> Result<Option<u8>>,
    ) -> Result<()> {
        let mut from_us = Some(*times.start());
        while let Some(time_us) = from_us.filter(|it| times.contains(it)) {
            let Page { row, end_us } = self.page_of(rows, time_us)?;
            let (page, mut changed) = (rows.get(row, ENGINE_SLOT).unwrap_or_default(), None);
            for placed in entries(page) {
                let Placed { time_us, entry, .. } = placed?;
                if times.contains(&time_us)
                    && let Some(byte) = visit(time_us, entry)?.filter(|byte| entry.first().is_some_and(|it| it != byte))
                {
                    changed.get_or_insert_with(|| page.to_vec())[entry.as_ptr().addr() - page.as_ptr().addr()] = byte;
                }
            }
            changed.into_iter().for_each(|page| rows.put(row, ENGINE_SLOT, Some(&page)));
            from_us = end_us;
        }
        Ok(())
    }

    /// Removes the entries that are earlier than `time_us`, and shows them to `removed` in order.
    pub fn remove_before(
        self,
        rows: &mut Rows<'_>,
        time_us: u64,
        mut removed: impl FnMut(u64, &[u8]) -> Result<()>,
    ) -> Result<()> {
        loop {
            let Page { row, end_us } = self.page_of(rows, 0)?;
            let Some(page) = rows.get(row, ENGINE_SLOT) else { return Ok(()) };
            let kept = position(page, time_us)?;
            entries(&page[..kept]).try_for_each(|it| it.and_then(|it| removed(it.time_us, it.entry)))?;
            if kept < page.len() {
                let rest = (kept > TIME_BYTES).then(|| [&page[..TIME_BYTES], &page[kept..]].concat());
                rest.into_iter().for_each(|rest| rows.put(row, ENGINE_SLOT, Some(&rest)));
                return Ok(());
            }
            rows.put(row, ENGINE_SLOT, None);
            if end_us.is_none() {
                return Ok(());
            }
            self.directory().remove_first(rows)?;
        }
    }

    /// Notes its key if it has any entry, in which case it has a head.
    pub fn find(self, it: &mut Editing<'_>) -> Result<()> {
        it.find_engine_row(&self.head_name())
    }

    pub fn erase(self, it: &mut Editing<'_>) -> Result<()> {
        let ends = self.directory().all(&mut |name| it.take(name, ENGINE_SLOT))?;
        let mut names = ends.iter().map(|end| self.page_name(end)).chain([self.head_name()]);
        names.try_for_each(|name| it.take(&name, ENGINE_SLOT).map(drop))
    }

    /// What `read` makes of the oldest entries of the key that is asked for, and of one more than may be shown.
    pub fn show<E>(it: &mut Inspection<'_>, side: u8, read: impl Fn(u64, &[u8]) -> Result<E>) -> Result<Vec<E>> {
        let (timeline, mut shown) = (Timeline { slot: it.slot, key: it.key, side }, Vec::new());
        let ends = timeline.directory().all(&mut |name| it.engine_row(name))?;
        for name in ends.iter().map(|end| timeline.page_name(end)).chain([timeline.head_name()]) {
            if shown.len() > it.limit {
                break;
            }
            for placed in entries(&it.engine_row(&name)?.unwrap_or_default()) {
                shown.push(placed.and_then(|it| read(it.time_us, it.entry))?);
            }
        }
        Ok(shown)
    }

    /// Shows `check` the side and each entry of any of a timeline's rows.
    pub fn check(row_key: &[u8], row: &[u8], check: impl Fn(u8, &[u8]) -> Result<()>) -> Result<()> {
        match chain::label_of(row_key) {
            Some(([_, DIRECTORY, ..], _)) => Ok(()),
            Some(([side, ..], _)) => entries(row).try_for_each(|it| check(*side, it?.entry)),
            _ => Err(damaged()),
        }
    }
}

/// What a new entry has beside it.
pub(super) struct Neighbours {
    /// Whether the timeline had any entry before it came.
    pub had_any: bool,
    /// The time of the next later entry.
    pub next_us: Option<u64>,
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::step::rows::Watch;
    use tarn_state::{Pool, State};

    #[test]
    fn no_row_grows_with_its_entries() {
        let (dir, mut watch) = (tempfile::tempdir().unwrap(), Watch::default());
        let mut state = State::create(&Pool::new(16 << 20).unwrap(), dir.path().into());
        let (rows, line) = (&mut Rows::new(&mut state, &mut watch), Timeline { slot: 1, key: b"key", side: 0 });
        (0..2000).for_each(|time_us| _ = line.insert(rows, time_us, &[0; 500], false).ok().unwrap());
        state.end_step();
        let check = |_: &[u8], _, row: &[u8]| Ok::<_, tarn_state::Error>(()).map(|()| assert!(row.len() < PAGE_BYTES));
        state.scan(check).unwrap();
    }

    #[test]
    fn a_directory_of_an_earlier_format_is_parted_and_keeps_its_ends() {
        let (dir, mut watch) = (tempfile::tempdir().unwrap(), Watch::default());
        let mut state = State::create(&Pool::new(16 << 20).unwrap(), dir.path().into());
        let (rows, line) = (&mut Rows::new(&mut state, &mut watch), Timeline { slot: 1, key: b"key", side: 0 });
        let ends = Vec::from_iter((1..=100).map(u64::to_be_bytes));
        let head = rows.resolve(&chain_name(1, b"key", &[&[0, DIRECTORY]])).ok().unwrap();
        rows.put(head, ENGINE_SLOT, Some(ends[..99].as_flattened()));
        line.directory().insert(rows, ends[99]).ok().unwrap();
        let mut read = |name: &[u8]| Ok(rows.read(name, ENGINE_SLOT)?.map(<[u8]>::to_vec));
        assert_eq!(line.directory().all(&mut read).ok().unwrap(), ends);
        for pair in ends.windows(2) {
            assert_eq!(line.directory().after(rows, pair[0]).ok().unwrap(), Some(pair[1]));
        }
    }

    #[test]
    fn it_has_what_a_sorted_list_has() {
        for seed in 0..20 {
            let (dir, mut watch) = (tempfile::tempdir().unwrap(), Watch::default());
            let mut state = State::create(&Pool::new(16 << 20).unwrap(), dir.path().into());
            let (rows, line) = (&mut Rows::new(&mut state, &mut watch), Timeline { slot: 1, key: b"key", side: 0 });
            let (mut random, mut model) = (fastrand::Rng::with_seed(seed), Vec::<(u64, Vec<u8>)>::new());
            let (spread_us, replaces) = (random.u64(3..400), seed % 2 == 0);
            for now_us in 0..1000 {
                let (time_us, entry) =
                    (now_us / 2 + random.u64(..spread_us), vec![random.u8(..); random.usize(1..400)]);
                let beside = line.insert(rows, time_us, &entry, replaces).ok().unwrap();
                let next_us = model.iter().map(|it| it.0).find(|it| *it > time_us);
                assert_eq!((beside.had_any, beside.next_us), (!model.is_empty(), next_us));
                model.retain(|it| !replaces || it.0 != time_us);
                model.insert(model.partition_point(|it| it.0 <= time_us), (time_us, entry));

                let (from_us, mut seen) = (random.u64(..now_us / 2 + spread_us), Vec::new());
                let latest = model.iter().rfind(|it| it.0 <= from_us).map(|it| (it.0, &it.1[..]));
                assert_eq!(line.latest(rows, from_us).ok().unwrap(), latest);
                let (times, mark) = (from_us..=from_us + random.u64(..50), random.u8(..));
                let visit = |time_us, entry: &[u8]| Ok(Some(mark).inspect(|_| seen.push((time_us, entry.to_vec()))));
                line.visit(rows, times.clone(), visit).ok().unwrap();
                assert!(seen.iter().eq(model.iter().filter(|it| times.contains(&it.0))));
                model.iter_mut().filter(|it| times.contains(&it.0)).for_each(|it| it.1[0] = mark);

                if random.u8(..16) == 0 || now_us == 999 {
                    let (before_us, mut gone) = (if now_us == 999 { u64::MAX } else { from_us }, Vec::new());
                    let remove = |time_us, entry: &[u8]| Ok(()).map(|()| gone.push((time_us, entry.to_vec())));
                    line.remove_before(rows, before_us, remove).ok().unwrap();
                    assert_eq!(gone, Vec::from_iter(model.drain(..model.partition_point(|it| it.0 < before_us))));
                }
            }
            state.end_step();
            state.scan(|row_key, _, _| -> Result<(), tarn_state::Error> { panic!("{row_key:?} is left") }).unwrap();
        }
    }
}

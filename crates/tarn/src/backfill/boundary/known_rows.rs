//! The rows that a backfill has counted, and which of them a source's task has met in its stream.

use crate::backfill::wire::KnownRow;
use crate::operators::ENGINE_SLOT;
use crate::step::fault::{Fault, Result};
use std::collections::BTreeSet;
use tarn_state::State;

/// The state has them in pages, so that a cut writes only the marks that have changed.
const PAGE_ROWS: usize = 4096;
const SLICE_PAGES: usize = 16;
const ROWS: &[u8] = b"\xffknown";
const MARKS: &[u8] = b"\xffspent";
/// Stored format 23 had only the identities that were left to skip, in this many rows.
const BUCKETS_IN_FORMAT_23: (&[u8], usize) = (b"\xffcounted", 4096);

#[derive(Default)]
pub(super) struct KnownRows {
    /// In order. They never change.
    rows: Vec<KnownRow>,
    /// How many there are once all are loaded.
    count: usize,
    /// For each page, a bit for each row that a record has been taken for.
    marks: Vec<[u8; PAGE_ROWS / 8]>,
    changed_pages: BTreeSet<usize>,
    stored: Stored,
}

/// How the task's state has the rows.
#[derive(Clone, Copy, Default, PartialEq)]
enum Stored {
    #[default]
    Not,
    InPages,
    InBuckets {
        is_loaded: bool,
    },
}

pub(super) enum Found {
    /// It equals the row at this place, which has had no record.
    Equal(usize),
    /// Each row that it equals has had its record.
    Spent,
    /// It resembles a row that has had no record.
    Alike,
    Nothing,
}

fn read<'a>(state: &'a mut State, kind: &[u8], number: usize) -> Result<&'a [u8]> {
    let row = state.resolve_one(&[kind, &(number as u16).to_be_bytes()].concat())?;
    Ok(state.get(row, ENGINE_SLOT).unwrap_or_default())
}

fn write(state: &mut State, kind: &[u8], number: usize, bytes: &[u8]) -> Result<()> {
    let row = state.resolve_one(&[kind, &(number as u16).to_be_bytes()].concat())?;
    match bytes {
        [] => state.clear(row, ENGINE_SLOT),
        _ => state.set(row, ENGINE_SLOT, bytes),
    }
    Ok(())
}

impl KnownRows {
    pub fn new(rows: &[KnownRow]) -> KnownRows {
        assert!(rows.is_sorted() && rows.len() / PAGE_ROWS < u16::MAX.into());
        KnownRows { rows: rows.to_vec(), stored: Stored::Not, ..KnownRows::stored(rows.len()) }
    }

    /// Rows that are yet to be loaded.
    pub fn stored(count: usize) -> KnownRows {
        KnownRows { count, stored: Stored::InPages, ..KnownRows::default() }
    }

    pub fn of_format_23() -> KnownRows {
        KnownRows { stored: Stored::InBuckets { is_loaded: false }, ..KnownRows::default() }
    }

    /// Gives true once all are loaded.
    pub fn load_slice(&mut self, state: &mut State) -> Result<bool> {
        if let Stored::InBuckets { is_loaded: false } = self.stored {
            let (kind, count) = BUCKETS_IN_FORMAT_23;
            for bucket in 0..count {
                let (words, _) = read(state, kind, bucket)?.as_chunks();
                self.rows.extend(words.iter().copied().map(u64::from_le_bytes).map(KnownRow::of_format_23));
            }
            self.rows.sort_unstable();
            (self.count, self.stored) = (self.rows.len(), Stored::InBuckets { is_loaded: true });
        }
        for page in (self.rows.len().div_ceil(PAGE_ROWS)..self.count.div_ceil(PAGE_ROWS)).take(SLICE_PAGES) {
            let (rows, _) = read(state, ROWS, page)?.as_chunks();
            if rows.len() != PAGE_ROWS.min(self.count - self.rows.len()) {
                return Err(Fault::new("its state lacks some of the rows that its backfill has counted"));
            }
            self.rows.extend(rows.iter().copied().map(KnownRow));
            self.add_marks(state, page)?;
        }
        Ok(self.rows.len() == self.count)
    }

    fn add_marks(&mut self, state: &mut State, page: usize) -> Result<()> {
        self.marks_of(page).iter_mut().zip(read(state, MARKS, page)?).for_each(|(own, other)| *own |= other);
        Ok(())
    }

    fn marks_of(&mut self, page: usize) -> &mut [u8] {
        self.marks.resize(self.marks.len().max(page + 1), [0; _]);
        &mut self.marks[page]
    }

    /// `state` is a former task's. All tasks have the same rows, so only the marks are added to an `earlier` one's.
    pub fn inherit(mut self, state: &mut State, earlier: Option<KnownRows>) -> Result<KnownRows> {
        let mut all = match earlier {
            Some(mut all) if self.stored == Stored::InPages => {
                assert_eq!(all.count, self.count, "the tasks of a source have the same backfill");
                (0..all.count.div_ceil(PAGE_ROWS)).try_for_each(|page| all.add_marks(state, page))?;
                all
            }
            earlier => {
                while !self.load_slice(state)? {}
                if let Some(mut earlier) = earlier {
                    self.rows.retain(|row| match earlier.find(*row) {
                        Found::Equal(at) => {
                            earlier.spend(at);
                            true
                        }
                        _ => false,
                    });
                    self.count = self.rows.len();
                }
                self
            }
        };
        all.changed_pages.extend(0..all.marks.len());
        all.stored = if all.stored == Stored::InPages { Stored::Not } else { all.stored };
        Ok(all)
    }

    pub fn find(&self, wanted: KnownRow) -> Found {
        let is_spent =
            |at: usize| self.marks.get(at / PAGE_ROWS).is_some_and(|it| it[at % PAGE_ROWS / 8] >> (at % 8) & 1 == 1);
        let first = self.rows.partition_point(|row| *row < wanted);
        if self.rows.get(first) != Some(&wanted) {
            let start = self.rows.partition_point(|row| row.likeness() < wanted.likeness());
            let end = self.rows.partition_point(|row| row.likeness() <= wanted.likeness());
            return if (start..end).all(is_spent) { Found::Nothing } else { Found::Alike };
        }
        // Equal rows are marked in their order.
        let place_of = |row: &KnownRow| self.rows.element_offset(row).expect("it is one of them");
        let at = first + self.rows[first..].partition_point(|row| *row == wanted && is_spent(place_of(row)));
        if self.rows.get(at) == Some(&wanted) { Found::Equal(at) } else { Found::Spent }
    }

    /// Notes that the row at this place has had its record.
    pub fn spend(&mut self, at: usize) {
        self.marks_of(at / PAGE_ROWS)[at % PAGE_ROWS / 8] |= 1 << (at % 8);
        self.changed_pages.insert(at / PAGE_ROWS);
    }

    /// Stores what has changed, and gives the count of rows.
    pub fn cut(&mut self, state: &mut State) -> Result<usize> {
        if let Stored::InBuckets { .. } = self.stored {
            self.load_slice(state)?;
            let (kind, count) = BUCKETS_IN_FORMAT_23;
            (0..count).try_for_each(|bucket| write(state, kind, bucket, &[]))?;
        }
        if std::mem::replace(&mut self.stored, Stored::InPages) != Stored::InPages {
            for (page, rows) in self.rows.chunks(PAGE_ROWS).enumerate() {
                write(state, ROWS, page, &Vec::from_iter(rows.iter().flat_map(|row| row.0)))?;
            }
        }
        for page in std::mem::take(&mut self.changed_pages) {
            write(state, MARKS, page, &self.marks[page])?;
        }
        Ok(self.count)
    }
}

//! What a primary's step does with its rows.

use super::{State, room_for};
use crate::cache::{Address, Area, Flag, Hash, Header, LEAD_KEYS};
use crate::changes::{HEAD_BYTES, Row};
use crate::error::Result;
use crate::slots::{self, Label};
use std::ops::Range;
use std::time::Instant;

/// The room that a new row has before it first moves.
const NEW_ROOM_BYTES: usize = 64;

impl State {
    /// Appends one handle to `rows` for each key, whether or not it has a row yet. Within a step, equal keys give equal
    /// handles. Give it many keys at once: their waits for memory and for the disk then overlap.
    ///
    /// An error ends the step.
    pub fn resolve(&mut self, keys: &[&[u8]], rows: &mut Vec<Row>) -> Result<()> {
        (self.is_in_step, self.leads) = (true, true);
        rows.reserve(keys.len());
        self.usual_row_bytes = self.cache.usual_row_bytes();
        let (first_new, mut hashes) = (self.unsettled.len(), [Hash::MIN; 2 * LEAD_KEYS]);
        for turn in 0..keys.len() + hashes.len() {
            let behind = |count: usize| Some((keys.get(turn.checked_sub(count)?)?, (turn - count) % (2 * LEAD_KEYS)));
            if let Some((key, place)) = behind(2 * LEAD_KEYS) {
                rows.push(self.resolve_one(hashes[place], key));
            }
            if let Some((_, place)) = behind(LEAD_KEYS)
                && let Some(address) = self.cache.guess(hashes[place])
            {
                // The first rows will be used at once. Of the rest only the keys and marks are needed yet, and `prefetch` does more.
                let wanted_bytes =
                    if turn < 2 * LEAD_KEYS { self.usual_row_bytes } else { self.usual_row_bytes.min(HEAD_BYTES) };
                self.cache.arena.prefetch(address, 0..wanted_bytes);
            }
            if let Some((key, place)) = behind(0) {
                hashes[place] = self.cache.prepare(key);
            }
        }
        if self.holds_all() || first_new == self.unsettled.len() {
            return Ok(());
        }
        self.load(self.unsettled[first_new..].to_vec()).inspect_err(|_| self.end_step())
    }

    #[inline]
    fn resolve_one(&mut self, hash: Hash, key: &[u8]) -> Row {
        let Some(address) = self.cache.find(hash, key) else { return self.add_empty(hash, key) };
        let row = self.cache.arena.row_mut(address);
        row.header.set(Flag::Reused, true);
        self.changes.find(address, row.header).unwrap_or_else(|| self.changes.add(address, row))
    }

    fn add_empty(&mut self, hash: Hash, key: &[u8]) -> Row {
        let header = Header::new(key, NEW_ROOM_BYTES, self.sweeps.generation());
        let address = self.cache.insert(Area::Scratch, hash, header, key);
        let row = self.changes.add(address, self.cache.arena.row_mut(address));
        self.unsettled.push(row);
        row
    }

    /// Fills new, empty rows with whatever the store has for them.
    fn load(&mut self, rows: Vec<Row>) -> Result<()> {
        let keys = rows.iter().map(|&row| self.cache.arena.row(self.changes.get(row).address).key());
        let claims: Vec<_> = keys.clone().map(|key| self.ahead.claim(key)).collect();
        let unforeseen: Vec<_> = keys.zip(&claims).filter(|(_, claim)| claim.is_none()).map(|(key, _)| key).collect();
        let awaited = unforeseen.len() + claims.iter().flatten().filter(|(reading, _)| !reading.is_done()).count();
        let (started, own) = (Instant::now(), self.reading(&unforeseen));
        self.count_reads(own.keys().len());
        let mut places = 0..;
        for (row, claim) in rows.into_iter().zip(&claims) {
            let own_place = || (&own, places.next().expect("there are more numbers than keys"));
            let (reading, place) = claim.as_ref().map_or_else(own_place, |(reading, place)| (reading, *place));
            self.fill(row, reading.body(place)?);
        }
        if awaited > 0 {
            self.counts.awaited_time += started.elapsed();
            self.counts.awaited_reads += awaited as u64;
            self.account.pool.count_awaited_reads(awaited);
        }
        Ok(())
    }

    fn fill(&mut self, row: Row, body: Option<&[u8]>) {
        let Some(body) = body else { return };
        let address = self.relocate(self.changes.get(row).address, Area::Log, room_for(body.len()));
        let mut cached = self.cache.arena.row_mut(address);
        cached.resize(body.len()).copy_from_slice(body);
        cached.header.set(Flag::InStore, true);
        self.changes.get_mut(row).existed = true;
        self.count_loaded_row();
    }

    /// Starts loading a row that will be used a few rows from now, so that the wait overlaps with the work on those.
    #[inline]
    pub fn prefetch(&self, row: Row) {
        self.cache.arena.prefetch(self.changes.get(row).address, 0..self.usual_row_bytes);
    }

    /// The value in one slot of a row.
    #[inline(always)]
    pub fn get(&self, row: Row, slot: u8) -> Option<&[u8]> {
        let body = self.cache.arena.row(self.changes.get(row).address).body();
        slots::find(body, slot).map(|span| &body[span.value])
    }

    /// The key that a row was resolved by.
    #[inline]
    pub fn key(&self, row: Row) -> &[u8] {
        self.cache.arena.row(self.changes.get(row).address).key()
    }

    /// Puts a value, which may be empty, in one slot of a row. It is cheapest if the length stays the same.
    pub fn set(&mut self, row: Row, slot: u8, value: &[u8]) {
        let address = self.begin_write(row);
        let mut cached = self.cache.arena.row_mut(address);
        let (mut marks, body) = cached.marks_and_body();
        let old = match slots::find(body, slot) {
            Some(span) if span.value.len() == value.len() => {
                return marks.overwrite(body, span.value.start, value);
            }
            Some(span) => span.start..span.value.end,
            None => body.len()..body.len(),
        };
        self.splice(row, old, Label::new(slot, value).bytes(), value);
    }

    /// Takes the value out of one slot of a row. A row with no values left is deleted.
    pub fn clear(&mut self, row: Row, slot: u8) {
        let address = self.changes.get(row).address;
        if let Some(span) = slots::find(self.cache.arena.row(address).body(), slot) {
            self.begin_write(row);
            self.splice(row, span.start..span.value.end, &[], &[]);
        }
    }

    #[inline]
    fn begin_write(&mut self, row: Row) -> Address {
        let change = self.changes.get_mut(row);
        change.is_written = true;
        let address = change.address;
        self.make_dirty(address);
        address
    }

    /// Replaces the stretch `old` of a body with a label and a value, of another length.
    fn splice(&mut self, row: Row, old: Range<usize>, label: &[u8], value: &[u8]) {
        let old_bytes = self.cache.arena.row(self.changes.get(row).address).header.body_bytes();
        let new_end = old.start + label.len() + value.len();
        let new_bytes = new_end + old_bytes - old.end;
        let address = self.make_room(row, new_bytes);

        let mut cached = self.cache.arena.row_mut(address);
        cached.resize(old_bytes.max(new_bytes)).copy_within(old.end..old_bytes, new_end);
        cached.resize(new_bytes);
        let (mut marks, body) = cached.marks_and_body();
        marks.overwrite(body, old.start, label);
        // Beyond the old stretch there is nothing to compare with.
        let value_start = old.start + label.len();
        let (compared, added) = value.split_at(old.end.saturating_sub(value_start).min(value.len()));
        marks.overwrite(body, value_start, compared);
        body[new_end - added.len()..new_end].copy_from_slice(added);
        marks.mark(old.end.min(new_end)..new_bytes);
        marks.mark_end(new_bytes);
    }

    /// Makes sure that a body of this length fits, and that the row is looked at again if its place will not do.
    fn make_room(&mut self, row: Row, body_bytes: usize) -> Address {
        let address = self.changes.get(row).address;
        let header = *self.cache.arena.row(address).header;
        if self.cache.arena.area_of(address) == Area::Log && (body_bytes == 0 || !header.suits(body_bytes)) {
            self.unsettled.push(row);
        }
        if body_bytes <= header.room_bytes() {
            return address;
        }
        self.relocate(address, Area::Scratch, body_bytes + body_bytes / 4 + NEW_ROOM_BYTES)
    }

    /// Ends the life of all handles. Rows can be evicted and swept only between steps.
    pub fn end_step(&mut self) {
        if !std::mem::take(&mut self.is_in_step) {
            return;
        }
        let mut unsettled = std::mem::take(&mut self.unsettled);
        for (place, &row) in unsettled.iter().enumerate() {
            if let Some(later) = unsettled.get(place + LEAD_KEYS).and_then(|&later| self.changes.address_of(later)) {
                self.cache.prepare_to_move(later);
            }
            let Some(address) = self.changes.address_of(row) else { continue };
            let header = *self.cache.arena.row(address).header;
            if header.is_void() {
                self.remove(address);
            } else if self.cache.arena.area_of(address) == Area::Scratch || !header.suits(header.body_bytes()) {
                self.relocate(address, Area::Log, room_for(header.body_bytes()));
            }
        }
        unsettled.clear();
        self.unsettled = unsettled;
        self.cache.arena.clear_scratch();
    }
}

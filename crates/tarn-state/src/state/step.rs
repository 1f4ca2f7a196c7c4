//! What a primary's step does with its rows.

use super::new_rows::SCRATCH_ROOM_BYTES;
use super::{SMALL_BYTES_MAX, State, room_for};
use crate::cache::{Address, Area, BATCH_KEYS, Flag, Hash, Header, Row, RowMut, copy_bytes, same_bytes};
use crate::changes::HEAD_BYTES;
use crate::error::Result;
use crate::marks::STRIDE_BYTES;
use crate::notes::{hash_of_note, hash_of_small, hash_of_stride};
use crate::slots::{self, Label};
use std::ops::Range;
use std::time::Instant;

/// Rows of this size start loading whole as they are resolved. Larger ones would push each other out of the processor's cache.
const LOADED_WHOLE_BYTES_MAX: usize = 640;

/// What a write did to a slot.
enum Written {
    Nothing,
    /// The old value had the same length.
    InPlace,
    Spliced,
}

impl State {
    /// Appends one handle to `rows` for each key, whether or not it has a row yet. Within a step, equal keys give equal
    /// handles. Give it many keys at once: their waits for memory and for the disk then overlap.
    ///
    /// An error ends the step.
    pub fn resolve(&mut self, keys: &[&[u8]], rows: &mut Vec<Row>) -> Result<()> {
        let first_new = self.begin_resolving();
        let mut hashes = [Hash::MIN; BATCH_KEYS];
        for keys in keys.chunks(BATCH_KEYS) {
            self.prefetch_batch(keys, &mut hashes);
            rows.extend(hashes.iter().zip(keys).map(|(hash, key)| self.open_row(*hash, key)));
        }
        self.end_resolving(first_new)
    }

    /// The same for a key that cannot be known ahead.
    pub fn resolve_one(&mut self, key: &[u8]) -> Result<Row> {
        let first_new = self.begin_resolving();
        let row = self.open_row(self.cache.prepare(key), key);
        self.end_resolving(first_new).map(|()| row)
    }

    /// Starts loading into the processor's cache what resolving these keys would wait for. A wrong guess costs only time.
    pub fn prefetch_keys(&self, keys: &[&[u8]]) {
        keys.chunks(BATCH_KEYS).for_each(|keys| self.prefetch_batch(keys, &mut [Hash::MIN; BATCH_KEYS]));
    }

    fn prefetch_batch(&self, keys: &[&[u8]], hashes: &mut [Hash; BATCH_KEYS]) {
        let wanted_bytes =
            if self.usual_row_bytes <= LOADED_WHOLE_BYTES_MAX { self.usual_row_bytes } else { HEAD_BYTES };
        hashes.iter_mut().zip(keys).for_each(|(hash, key)| *hash = self.cache.prepare(key));
        self.cache.guess_rows(&hashes[..keys.len()], |_, address| self.cache.arena.prefetch(address, 0..wanted_bytes));
    }

    #[inline]
    fn begin_resolving(&mut self) -> usize {
        if !self.is_in_step {
            self.usual_row_bytes = self.cache.usual_row_bytes();
        }
        (self.is_in_step, self.leads) = (true, true);
        self.sweeps.wake_reserve();
        self.new_rows.rows.len()
    }

    #[inline]
    fn end_resolving(&mut self, first_new: usize) -> Result<()> {
        if self.holds_all() || first_new == self.new_rows.rows.len() {
            return Ok(());
        }
        self.load(self.new_rows.rows[first_new..].to_vec()).inspect_err(|_| self.end_step())
    }

    #[inline(always)]
    fn open_row(&mut self, hash: Hash, key: &[u8]) -> Row {
        let Some(address) = self.cache.find(hash, key) else { return self.add_empty(hash, key) };
        let header = self.cache.arena.row_mut(address).header;
        header.set(Flag::Reused, true);
        self.cache.handles.open(address, header)
    }

    #[inline(never)]
    fn add_empty(&mut self, hash: Hash, key: &[u8]) -> Row {
        let (area, room_bytes) = self.new_rows.place(!self.holds_all());
        let header = Header::new(key, room_bytes, self.sweeps.generation());
        let address = self.cache.insert(area, hash, header, key);
        let row = self.cache.handles.open(address, self.cache.arena.row_mut(address).header);
        self.new_rows.rows.push(row);
        row
    }

    /// Fills new, empty rows with whatever the store has for them.
    fn load(&mut self, rows: Vec<Row>) -> Result<()> {
        let keys = rows.iter().map(|&row| self.cache.row(row).key());
        let claims: Vec<_> = keys.clone().map(|key| self.ahead.claim(key)).collect();
        let unforeseen: Vec<_> = keys.zip(&claims).filter(|(_, claim)| claim.is_none()).map(|(key, _)| key).collect();
        let awaited = unforeseen.len() + claims.iter().flatten().filter(|(reading, _)| !reading.is_done()).count();
        let (started, own) = (Instant::now(), self.reading(&unforeseen));
        self.count_reads(own.keys().len());
        let mut places = 0..;
        for (row, claim) in rows.into_iter().zip(&claims) {
            let own_place = || (&own, places.next().expect("there are more numbers than keys"));
            let (reading, place) = claim.as_ref().map_or_else(own_place, |(reading, place)| (reading, *place));
            let read = || reading.body(place);
            let body = if reading.is_done() { read() } else { self.account.pool.await_rows(read) };
            self.fill(row, body?);
        }
        if awaited > 0 {
            self.count_awaited_reads(awaited, started);
        }
        Ok(())
    }

    fn fill(&mut self, row: Row, body: Option<&[u8]>) {
        self.ahead.note_loaded(body.map_or(0, <[u8]>::len));
        let Some(body) = body else { return };
        self.last_loaded = Some(row);
        let address = self.relocate(self.cache.handles.address_of(row), Area::Log, room_for(body.len()));
        let mut cached = self.cache.arena.row_mut(address);
        cached.resize(body.len()).copy_from_slice(body);
        cached.header.set(Flag::InStore, true);
        self.loaded_bytes += cached.header.size_bytes();
        self.count_loaded_row();
    }

    /// Starts loading a row that will be used a few rows from now, so that the wait overlaps with the work on those.
    #[inline]
    pub fn prefetch(&self, row: Row) {
        self.cache.arena.prefetch(self.cache.handles.address_of(row), 0..self.usual_row_bytes);
    }

    /// Counts the step's different rows from zero, in the order in which they were first resolved.
    #[inline]
    pub fn place_in_step(&self, row: Row) -> usize {
        self.cache.handles.place_of(row)
    }

    /// The value in one slot of a row.
    #[inline(always)]
    pub fn get(&self, row: Row, slot: u8) -> Option<&[u8]> {
        let body = self.cache.row(row).body();
        slots::find(body, slot).map(|span| &body[span.value])
    }

    /// The key that a row was resolved by.
    #[inline(always)]
    pub fn key(&self, row: Row) -> &[u8] {
        self.cache.row(row).key()
    }

    /// Puts a value, which may be empty, in one slot of a row. It is cheapest if the length stays the same, and adds
    /// nothing to the next cut if the value does.
    pub fn set(&mut self, row: Row, slot: u8, value: &[u8]) {
        self.write(row, slot, value, |_, _| ());
    }

    /// As [`set`](State::set), and gives a hash of the key and the *change*, or 0 if there is none. Where the old value is
    /// the same, it tells one new value from another as well as a hash of the whole would.
    pub fn set_and_hash(&mut self, row: Row, slot: u8, value: &[u8]) -> u64 {
        let mut sum = 0u64;
        let add = |place, stride: &[u8; STRIDE_BYTES]| sum = sum.wrapping_add(hash_of_stride(stride, place));
        let change = match self.write(row, slot, value, add) {
            Written::Nothing => return 0,
            _ if value.len() <= SMALL_BYTES_MAX => hash_of_small(value),
            Written::InPlace => sum,
            Written::Spliced => hash_of_note(value, 0),
        };
        hash_of_note(self.key(row), change)
    }

    /// Only for a value that is written in place is `on_change` [used](crate::marks::Marks::overwrite).
    #[inline(always)]
    fn write(
        &mut self,
        row: Row,
        slot: u8,
        value: &[u8],
        on_change: impl FnMut(usize, &[u8; STRIDE_BYTES]),
    ) -> Written {
        let address = self.cache.handles.address_of(row);
        let body = self.cache.arena.row(address).body();
        let old = match slots::find(body, slot) {
            Some(span) if span.value.len() == value.len() => {
                if same_bytes(value, &body[span.value.start..][..value.len()]) {
                    return Written::Nothing;
                }
                let mut cached = self.begin_write(address);
                let (mut marks, body) = cached.marks_and_body();
                marks.overwrite(body, span.value.start, value, on_change);
                return Written::InPlace;
            }
            Some(span) => span.start..span.value.end,
            None => body.len()..body.len(),
        };
        self.splice(row, old, Label::new(slot, value).bytes(), value);
        Written::Spliced
    }

    /// Takes the value out of one slot of a row. A row with no values left is deleted.
    pub fn clear(&mut self, row: Row, slot: u8) {
        if let Some(span) = slots::find(self.cache.row(row).body(), slot) {
            self.splice(row, span.start..span.value.end, &[], &[]);
            if self.last_loaded == Some(row) {
                self.give_back_room(row);
            }
        }
    }

    /// A step that removes a collection loads each row only to delete it. The next can then have the same room.
    #[cold]
    fn give_back_room(&mut self, row: Row) {
        let address = self.cache.handles.address_of(row);
        if self.cache.row(row).body().is_empty() && self.cache.arena.ends_log(address) {
            self.relocate(address, Area::Scratch, room_for(0));
            // It came there in this step, so neither a sweep nor eviction has passed it.
            self.cache.arena.take_back(address);
        }
    }

    #[inline(always)]
    fn begin_write(&mut self, address: Address) -> RowMut<'_> {
        let (mut row, changes) = self.make_dirty(address);
        let (header, _, marks, body) = row.parts();
        changes.note_write(address, header, marks.uncut, !body.is_empty());
        row
    }

    /// Replaces the stretch `old` of a body with a label and a value, of another length.
    #[inline(never)]
    fn splice(&mut self, row: Row, old: Range<usize>, label: &[u8], value: &[u8]) {
        self.splices += 1;
        let old_bytes = self.begin_write(self.cache.handles.address_of(row)).header.body_bytes();
        let (value_start, new_end) = (old.start + label.len(), old.start + label.len() + value.len());
        let new_bytes = new_end + old_bytes - old.end;
        let address = self.make_room(row, new_bytes);

        let mut cached = self.cache.arena.row_mut(address);
        if old.end < old_bytes {
            cached.resize(old_bytes.max(new_bytes)).copy_within(old.end..old_bytes, new_end);
        }
        cached.resize(new_bytes);
        let (mut marks, body) = cached.marks_and_body();
        copy_bytes(&mut body[old.start..value_start], label);
        // Beyond the old stretch there is nothing to compare with.
        let (compared, added) = value.split_at(old.end.saturating_sub(value_start).min(value.len()));
        if !old.is_empty() {
            marks.mark(old.start..value_start);
            marks.overwrite(body, value_start, compared, |_, _| ());
            marks.mark_end(new_bytes);
        }
        copy_bytes(&mut body[new_end - added.len()..new_end], added);
        marks.mark(old.end.min(new_end)..new_bytes);
    }

    /// Makes sure that a body of this length fits, and that the row is looked at again if its place will not do.
    #[inline]
    fn make_room(&mut self, row: Row, body_bytes: usize) -> Address {
        let address = self.cache.handles.address_of(row);
        let header = *self.cache.arena.row(address).header;
        if self.cache.arena.area_of(address) == Area::Log && (body_bytes == 0 || !header.suits(body_bytes)) {
            self.unsettled.push(row);
        }
        if body_bytes <= header.room_bytes() {
            return address;
        }
        self.relocate(address, Area::Scratch, body_bytes + body_bytes / 4 + SCRATCH_ROOM_BYTES)
    }

    /// How many rows the present step has resolved. None of them can leave memory until it ends.
    pub fn rows_in_step(&self) -> usize {
        self.cache.handles.count()
    }

    /// Ends the life of all handles. Rows can be evicted and swept only between steps.
    pub fn end_step(&mut self) {
        if !std::mem::take(&mut self.is_in_step) {
            return;
        }
        let mut unsettled = std::mem::take(&mut self.unsettled);
        let mut new_rows = std::mem::take(&mut self.new_rows.rows);
        for row in new_rows.drain(..) {
            let (address, body_bytes) = (self.cache.handles.address_of(row), self.cache.row(row).header.body_bytes());
            self.new_rows.learn((body_bytes > 0).then(|| room_for(body_bytes)));
            if body_bytes == 0 || self.cache.arena.area_of(address) == Area::Scratch {
                unsettled.push(row);
            }
        }
        self.new_rows.rows = new_rows;
        for batch in unsettled.chunks(BATCH_KEYS) {
            batch.iter().for_each(|row| self.cache.prepare_to_move(self.cache.handles.address_of(*row)));
            batch.iter().for_each(|row| self.settle_row(self.cache.handles.address_of(*row)));
        }
        unsettled.clear();
        self.unsettled = unsettled;
        (self.last_loaded, self.loaded_bytes, self.passing_body) = (None, 0, Vec::new());
        self.cache.handles.end_step();
        self.cache.arena.clear_scratch();
    }

    #[inline]
    fn settle_row(&mut self, address: Address) {
        let header = *self.cache.arena.row(address).header;
        if header.is(Flag::Dead) {
            // It was listed twice, and has been removed.
        } else if header.is_void() {
            self.remove(address);
        } else if self.cache.arena.area_of(address) == Area::Scratch || !header.suits(header.body_bytes()) {
            self.relocate(address, Area::Log, room_for(header.body_bytes()));
        }
    }
}

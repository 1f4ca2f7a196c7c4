//! An ordered map of bytes with a row for each entry, so that a change writes a few small rows however large it is.
//!
//! State cannot list its keys, so the entries are linked to each other, from the least recently written on. That is
//! also the order in which they expire, except where the time to live has been lowered. The head notes those places.

use super::allowance::Allowance;
use crate::encoding::{put_field, take_field};
use crate::operators::ENGINE_SLOT;
use crate::step::KeyBytes;
use crate::step::fault::{Fault, Result};
use crate::step::rows::Rows;
use serde::{Deserialize, Serialize};
use tarn_plan::query::RowReader;
use tarn_state::Row;

/// As a time of expiry.
pub(crate) const NEVER: u64 = u64::MAX;

/// Tells the keys of chains' rows from those of the engine's other rows.
const MARKER: u8 = 0xfe;

pub(crate) struct Chain<'a> {
    rows: Rows<'a>,
    /// The key of the head's row. An entry's has a dot and the entry's id behind that.
    name: Vec<u8>,
    head_row: Row,
    head: Head,
}

#[derive(Default, Serialize, Deserialize)]
struct Head {
    len: u64,
    first: Option<KeyBytes>,
    last: Option<KeyBytes>,
    /// How many entries `push` has numbered.
    pushed: u64,
    /// When the timer that will remove expired entries is due, if one is set.
    purge_us: Option<u64>,
    /// The entries that may expire sooner than the one before them.
    drops: Vec<KeyBytes>,
}

/// What an entry's row holds in front of its value.
#[derive(Serialize, Deserialize)]
pub(crate) struct Links {
    previous: Option<KeyBytes>,
    next: Option<KeyBytes>,
    pub expires_us: u64,
}

/// A place in a walk along a chain.
pub(crate) struct Cursor {
    last: Option<KeyBytes>,
    next: Option<KeyBytes>,
}

/// The name of one of the chains that the stage with `slot` has for `key`. No name is the start of another.
pub(crate) fn chain_name(slot: u8, key: &[u8], parts: &[&[u8]]) -> Vec<u8> {
    let label = parts.concat();
    let mut name = Vec::with_capacity(key.len() + label.len() + size_of::<u64>());
    put_chain_name(slot, key, &label, &mut name);
    name
}

/// Appends the same name to `bytes`.
#[inline]
pub(crate) fn put_chain_name(slot: u8, key: &[u8], label: &[u8], bytes: &mut Vec<u8>) {
    bytes.extend([MARKER, slot]);
    put_field(key, bytes);
    put_field(label, bytes);
}

/// The slot and the key that a chain belongs to, given its name or the key of any of its rows.
pub(crate) fn owner_of(name: &[u8]) -> Option<(u8, &[u8])> {
    let ([MARKER, slot], mut rest) = name.split_first_chunk()? else { return None };
    Some((*slot, take_field(&mut rest)?))
}

/// One entry of a chain, as its row has it.
pub(crate) struct Entry<'a> {
    /// The parts that its chain was named with.
    pub label: &'a [u8],
    pub id: &'a [u8],
    pub value: &'a [u8],
}

/// The parts that a chain was named with, and the rest of the key of one of its rows. That is empty for its head.
pub(crate) fn label_of(row_key: &[u8]) -> Option<(&[u8], &[u8])> {
    let mut rest = row_key.get(2..)?;
    take_field(&mut rest)?;
    Some((take_field(&mut rest)?, rest))
}

/// The entry in one of a chain's rows, unless that is its head.
pub(crate) fn entry_in<'a>(row_key: &'a [u8], row: &'a [u8]) -> Result<Option<Entry<'a>>> {
    let (label, rest) = label_of(row_key).ok_or_else(damaged)?;
    let Some(id) = rest.strip_prefix(b".") else { return Ok(None) };
    Ok(Some(Entry { label, id, value: postcard::take_from_bytes::<Links>(row)?.1 }))
}

/// The same name or key, for a stage that now has `slot`.
pub(crate) fn renamed(name: &[u8], slot: u8) -> Vec<u8> {
    [&[MARKER, slot], &name[2..]].concat()
}

/// A chain's length, and what `read` makes of the ids and values of its first `limit` entries. Nothing is written.
pub(crate) fn read<E>(
    rows: &mut dyn RowReader,
    name: &[u8],
    limit: usize,
    read: impl Fn(&[u8], &[u8]) -> Result<E>,
) -> Result<(u64, Vec<E>)> {
    let head: Head = rows.get(name, ENGINE_SLOT)?.as_deref().map(postcard::from_bytes).transpose()?.unwrap_or_default();
    let (mut next, mut entries) = (head.first, Vec::new());
    while let Some(id) = next.filter(|_| entries.len() < limit) {
        let row = rows.get(&entry_key(name, &id), ENGINE_SLOT)?.ok_or_else(damaged)?;
        let (links, value): (Links, _) = postcard::take_from_bytes(&row)?;
        entries.push(read(&id, value)?);
        next = links.next;
    }
    Ok((head.len, entries))
}

fn entry_key(name: &[u8], id: &[u8]) -> Vec<u8> {
    [name, b".", id].concat()
}

pub(super) fn lost_entry() -> Fault {
    Fault::new("one of its stored collections has lost an entry")
}

fn damaged() -> Fault {
    Fault::new("one of its stored collections is damaged")
}

impl<'a> Chain<'a> {
    pub fn open(mut rows: Rows<'a>, name: Vec<u8>) -> Result<Self> {
        let head_row = rows.resolve(&name)?;
        let head = rows.get(head_row, ENGINE_SLOT).map(postcard::from_bytes).transpose()?.unwrap_or_default();
        Ok(Chain { rows, name, head_row, head })
    }

    pub fn name(&self) -> &[u8] {
        &self.name
    }

    pub fn len(&self) -> u64 {
        self.head.len
    }

    pub fn first(&self) -> Option<KeyBytes> {
        self.head.first.clone()
    }

    pub fn last(&self) -> Option<KeyBytes> {
        self.head.last.clone()
    }

    /// The id that [`push`](Self::push) will give its entry.
    pub fn next_pushed(&self) -> [u8; 8] {
        self.head.pushed.wrapping_add(1).to_be_bytes()
    }

    pub fn get(&mut self, id: &[u8]) -> Result<Option<(Links, &[u8])>> {
        let row = self.row(id)?;
        Ok(self.rows.get(row, ENGINE_SLOT).map(postcard::take_from_bytes).transpose()?)
    }

    /// The same for an entry that is not about to be changed, and so need not stay in memory.
    pub fn read(&mut self, id: &[u8]) -> Result<Option<(Links, &[u8])>> {
        Ok(self.rows.read(&entry_key(&self.name, id), ENGINE_SLOT)?.map(postcard::take_from_bytes).transpose()?)
    }

    pub fn cursor(&self) -> Cursor {
        Cursor { last: None, next: self.first() }
    }

    /// The id and value of the next entry. Each must link back to the one before, so damaged links cannot make a loop.
    pub fn advance(&mut self, cursor: &mut Cursor) -> Result<Option<(KeyBytes, &[u8])>> {
        let Some(id) = cursor.next.take() else { return Ok(None) };
        let (links, value) = self.read(&id)?.ok_or_else(lost_entry)?;
        if links.previous != cursor.last {
            return Err(damaged());
        }
        *cursor = Cursor { last: Some(id.clone()), next: links.next };
        Ok(Some((id, value)))
    }

    /// An entry that the head or another entry leads to.
    fn follow(&mut self, id: &[u8]) -> Result<(Links, &[u8])> {
        self.get(id)?.ok_or_else(lost_entry)
    }

    /// [Notes](Rows::note_kept) that the job's code keeps a value with this fingerprint, in the entry `id`. In a list
    /// that is its place. What the engine removes by itself is not noted.
    pub fn note_kept(&mut self, id: &[u8], fingerprint: u64) {
        self.rows.note_kept(&entry_key(&self.name, id), fingerprint);
    }

    /// The same for a value that it replaces or removes.
    pub fn note_dropped(&mut self, id: &[u8], fingerprint: u64) {
        self.rows.note_dropped(&entry_key(&self.name, id), fingerprint);
    }

    /// The same for the removal of all its entries.
    pub fn note_clear(&mut self) {
        if self.head.len > 0 {
            self.rows.note_dropped(&self.name, self.head.len);
        }
    }

    /// Adds an entry under an id of its own.
    pub fn push(&mut self, value: &[u8], expires_us: u64) -> Result<()> {
        self.head.pushed = self.head.pushed.checked_add(1).ok_or_else(damaged)?;
        self.append(&self.head.pushed.to_be_bytes(), value, expires_us)
    }

    pub fn insert(&mut self, id: &[u8], value: &[u8], expires_us: u64) -> Result<()> {
        let keeps_order =
            |links: &Links| links.expires_us <= expires_us && (links.next.is_none() || links.expires_us == NEVER);
        match self.get(id)? {
            Some((links, _)) if keeps_order(&links) => self.write(id, &Links { expires_us, ..links }, value),
            Some(_) => self.remove(id).and_then(|()| self.append(id, value, expires_us)),
            None => self.append(id, value, expires_us),
        }
    }

    pub fn remove(&mut self, id: &[u8]) -> Result<()> {
        let Some((Links { previous, next, .. }, _)) = self.get(id)? else { return Ok(()) };
        let row = self.row(id)?;
        self.rows.put(row, ENGINE_SLOT, None);
        if let Some(position) = self.head.drops.iter().position(|drop| &drop[..] == id) {
            self.head.drops.remove(position);
            let heir = next.clone().filter(|next| previous.is_some() && !self.head.drops.contains(next));
            self.head.drops.extend(heir);
        }
        match &previous {
            Some(previous) => self.relink(previous, |links| links.next = next.clone())?,
            None => self.head.first = next.clone(),
        }
        match &next {
            Some(next) => self.relink(next, |links| links.previous = previous)?,
            None => self.head.last = previous,
        }
        self.head.len = self.head.len.checked_sub(1).ok_or_else(damaged)?;
        self.write_head()
    }

    pub fn clear(&mut self) -> Result<()> {
        let mut next = self.first();
        while let Some(id) = next {
            next = self.follow(&id)?.0.next;
            let row = self.row(&id)?;
            self.rows.put(row, ENGINE_SLOT, None);
        }
        self.head.len = 0;
        self.write_head()
    }

    /// Removes its oldest entries, as many as `allowance` covers.
    pub fn trim(&mut self, allowance: &mut Allowance) -> Result<()> {
        if allowance.take(self.len()) {
            return self.clear();
        }
        while let Some(first) = self.first().filter(|_| allowance.take(1)) {
            self.follow(&first)?;
            self.remove(&first)?;
        }
        Ok(())
    }

    /// Removes the entries that have expired by `now_us`, as many as `allowance` covers.
    pub fn expire(&mut self, now_us: u64, allowance: &mut Allowance) -> Result<()> {
        // No entry expires before the purge that is set for it.
        while self.head.purge_us.is_some_and(|purge_us| purge_us <= now_us)
            && let Some((expires_us, id)) = self.soonest()?
            && expires_us <= now_us
            && allowance.take(1)
        {
            self.remove(&id)?;
        }
        Ok(())
    }

    /// The entry that expires first, and when.
    fn soonest(&mut self) -> Result<Option<(u64, KeyBytes)>> {
        let mut soonest = None;
        for id in self.first().into_iter().chain(self.head.drops.clone()) {
            let expires_us = self.follow(&id)?.0.expires_us;
            soonest = soonest.filter(|(other_us, _)| *other_us <= expires_us).or(Some((expires_us, id)));
        }
        Ok(soonest)
    }

    /// Has the purge planned again, if it would come too late for an entry that expires at `expires_us`.
    pub fn forget_purge_after(&mut self, expires_us: u64) {
        self.head.purge_us.take_if(|purge_us| *purge_us > expires_us);
    }

    /// When to call [`purge`](Self::purge), if it has entries that will expire and no purge is set.
    pub fn plan_purge(&mut self) -> Result<Option<u64>> {
        if self.head.purge_us.is_some() {
            return Ok(None);
        }
        let Some((expires_us, _)) = self.soonest()? else { return Ok(None) };
        self.head.purge_us = Some(expires_us).filter(|expires_us| *expires_us != NEVER);
        self.write_head()?;
        Ok(self.head.purge_us)
    }

    /// Removes what has expired, and gives the time of the next purge, which has passed already if `allowance` ran out.
    /// A timer that is left over from an earlier plan does nothing.
    pub fn purge(&mut self, now_us: u64, allowance: &mut Allowance) -> Result<Option<u64>> {
        self.expire(now_us, allowance)?;
        if self.head.purge_us.take_if(|purge_us| *purge_us <= now_us).is_some() && self.head.len == 0 {
            self.write_head()?;
        }
        self.plan_purge()
    }

    /// Removes the head of an empty chain without waiting for its purge.
    pub fn erase_head(&mut self) -> Result<()> {
        assert_eq!(self.head.len, 0, "a chain's entries would be left without a head");
        self.head.purge_us = None;
        self.write_head()
    }

    fn append(&mut self, id: &[u8], value: &[u8], expires_us: u64) -> Result<()> {
        let previous = self.head.last.replace(id.into());
        let mut is_drop = false;
        match &previous {
            Some(previous) => self.relink(previous, |links| {
                (links.next, is_drop) = (Some(id.into()), expires_us < links.expires_us);
            })?,
            None => self.head.first = Some(id.into()),
        }
        self.head.drops.extend(is_drop.then(|| id.into()));
        self.write(id, &Links { previous, next: None, expires_us }, value)?;
        self.head.len = self.head.len.checked_add(1).ok_or_else(damaged)?;
        self.write_head()
    }

    fn relink(&mut self, id: &[u8], change: impl FnOnce(&mut Links)) -> Result<()> {
        let (mut links, value) = self.follow(id).map(|(links, value)| (links, value.to_vec()))?;
        change(&mut links);
        self.write(id, &links, &value)
    }

    fn write(&mut self, id: &[u8], links: &Links, value: &[u8]) -> Result<()> {
        let (row, mut bytes) = (self.row(id)?, postcard::to_stdvec(links)?);
        bytes.extend_from_slice(value);
        self.rows.put(row, ENGINE_SLOT, Some(&bytes));
        Ok(())
    }

    /// An empty chain keeps its head only until its purge, so that filling it again sets no second timer.
    fn write_head(&mut self) -> Result<()> {
        if self.head.len == 0 {
            self.head = Head { purge_us: self.head.purge_us, ..Head::default() };
        }
        let is_needed = self.head.len > 0 || self.head.purge_us.is_some();
        let bytes = is_needed.then(|| postcard::to_stdvec(&self.head)).transpose()?;
        self.rows.put(self.head_row, ENGINE_SLOT, bytes.as_deref());
        Ok(())
    }

    fn row(&mut self, id: &[u8]) -> Result<Row> {
        self.rows.resolve(&entry_key(&self.name, id))
    }
}

#[cfg(test)]
tarn_fuzz::golden!(Stored, golden_collections: Head, Links);

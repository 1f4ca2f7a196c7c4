//! Timers that a request began, and that keep setting themselves.
//!
//! What such a timer gives comes of that request, and answers no later one with the same id. That ends once a later one has
//! come to the timer's key, since the timer may well be meant to answer it. From then on its answers have only their ids.
//!
//! For that, a key has a chain with an entry for each such id, which lists its timers. A count would not do, since a timer
//! that a request has set itself has the same cause, and is not among them.

use crate::collections::chain::{Chain, NEVER, chain_name};
use crate::step::Step;
use crate::step::fault::Result;
use crate::step::lineage::Cause;
use crate::step::pipe::Tag;

struct Recurring {
    cause: Cause,
    /// Whether another request with its id has come since it was set.
    is_freed: bool,
    /// The word of its lineage. Stored formats up to 25 have one timer in an entry, and do not say which.
    word: Option<u64>,
}

pub(super) fn name(slot: u8, key: &[u8]) -> Vec<u8> {
    chain_name(slot, key, &[b"recurring timers"])
}

/// A timer with this tag has set `count` others, in a stage that has `salt`.
pub(super) fn note_timers(step: &mut Step<'_>, slot: u8, tag: Tag, salt: u64, count: usize) -> Result<()> {
    let (mut chain, mut timers) = open(step, slot, tag)?;
    let words = (0..count as u64).map(|index| Some(tag.lineage.timer(salt, index).0));
    timers.extend(words.map(|word| Recurring { cause: tag.lineage.cause(), is_freed: false, word }));
    write(&mut chain, tag, &timers)
}

/// A record with this tag has come.
pub(super) fn note_request(step: &mut Step<'_>, slot: u8, tag: Tag) -> Result<()> {
    let (mut chain, mut timers) = open(step, slot, tag)?;
    timers.iter_mut().for_each(|timer| timer.is_freed |= timer.cause != tag.lineage.cause());
    if timers.is_empty() { Ok(()) } else { write(&mut chain, tag, &timers) }
}

/// The tag with which a timer fires that was set with `tag`.
pub(super) fn fire(step: &mut Step<'_>, slot: u8, tag: Tag) -> Result<Tag> {
    let (mut chain, mut timers) = open(step, slot, tag)?;
    let is_own = |it: &Recurring| it.cause == tag.lineage.cause() && it.word.is_none_or(|word| word == tag.lineage.0);
    let Some(place) = timers.iter().position(is_own) else { return Ok(tag) };
    let Recurring { is_freed, .. } = timers.remove(place);
    write(&mut chain, tag, &timers)?;
    Ok(if is_freed { Tag { lineage: tag.lineage.with_cause(Cause::UNKNOWN), ..tag } } else { tag })
}

/// The chain of the tag's key, and its entry for the id of the tag's cause.
fn open<'a>(step: &'a mut Step<'_>, slot: u8, tag: Tag) -> Result<(Chain<'a>, Vec<Recurring>)> {
    let mut chain = Chain::open(step.rows.reborrow(), name(slot, step.keys.bytes(tag.key)))?;
    let timers = read(chain.get(&tag.lineage.cause().id_hash())?.map_or(&[], |(_, bytes)| bytes))?;
    Ok((chain, timers))
}

fn read(mut entry: &[u8]) -> Result<Vec<Recurring>> {
    let mut timers = Vec::new();
    while !entry.is_empty() {
        let ((cause, is_freed), rest) = postcard::take_from_bytes(entry)?;
        let (word, rest) = if rest.is_empty() { (None, rest) } else { postcard::take_from_bytes(rest)? };
        timers.push(Recurring { cause, is_freed, word });
        entry = rest;
    }
    Ok(timers)
}

fn write(chain: &mut Chain<'_>, tag: Tag, timers: &[Recurring]) -> Result<()> {
    let id = tag.lineage.cause().id_hash();
    let put = |entry, it: &Recurring| postcard::to_extend(&(it.cause, it.is_freed, it.word), entry);
    if timers.is_empty() {
        chain.remove(&id)
    } else {
        chain.insert(&id, &timers.iter().try_fold(Vec::new(), put)?, NEVER)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_entry_of_stored_format_25_is_one_timer() {
        let timers = read(&[200, 1, 1]).ok().unwrap();
        assert!(matches!(timers[..], [Recurring { is_freed: true, word: None, .. }]));
    }
}

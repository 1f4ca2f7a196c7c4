//! Timers that a request began, and that keep setting themselves.
//!
//! What such a timer gives comes of that request, and answers no later one with the same id. That ends once a later one has
//! come to the timer's key, since the timer may well be meant to answer it. From then on its answers have only their ids.
//!
//! For that, a key has a chain with an entry for each such id: the timer's cause, and whether the id has come again.

use crate::collections::chain::{Chain, NEVER, chain_name};
use crate::fault::Result;
use crate::lineage::Cause;
use crate::pipe::Tag;
use crate::step::Step;

type Entry = (Cause, bool);

pub(super) fn name(slot: u8, key: &[u8]) -> Vec<u8> {
    chain_name(slot, key, &[b"recurring timers"])
}

/// A timer with this tag has set another.
pub(super) fn note_timer(step: &mut Step<'_>, slot: u8, tag: Tag) -> Result<()> {
    write(&mut open(step, slot, tag)?.0, (tag.lineage.cause(), false))
}

/// A record with this tag has come.
pub(super) fn note_request(step: &mut Step<'_>, slot: u8, tag: Tag) -> Result<()> {
    match open(step, slot, tag)? {
        (mut chain, Some((earlier, false))) if earlier != tag.lineage.cause() => write(&mut chain, (earlier, true)),
        _ => Ok(()),
    }
}

/// The tag with which a timer fires that was set with `tag`.
pub(super) fn fire(step: &mut Step<'_>, slot: u8, tag: Tag) -> Result<Tag> {
    match open(step, slot, tag)? {
        (mut chain, Some((cause, has_come_again))) if cause == tag.lineage.cause() => {
            chain.remove(&cause.id_hash())?;
            Ok(if has_come_again { Tag { lineage: tag.lineage.with_cause(Cause::UNKNOWN), ..tag } } else { tag })
        }
        _ => Ok(tag),
    }
}

/// The chain of the tag's key, and its entry for the id of the tag's cause.
fn open<'a>(step: &'a mut Step<'_>, slot: u8, tag: Tag) -> Result<(Chain<'a>, Option<Entry>)> {
    let mut chain = Chain::open(step.rows.reborrow(), name(slot, step.keys.bytes(tag.key)))?;
    let entry = chain.get(&tag.lineage.cause().id_hash())?.map(|(_, bytes)| postcard::from_bytes(bytes)).transpose()?;
    Ok((chain, entry))
}

fn write(chain: &mut Chain<'_>, entry: Entry) -> Result<()> {
    chain.insert(&entry.0.id_hash(), &postcard::to_stdvec(&entry)?, NEVER)
}

//! Rule 8: the second reading of a partition, held against the first.

use super::findings::require;
use super::{Case, Evidence};
use crate::clock::now_us;
use crate::contract::{Hex, Stream};
use crate::history::{Sightings, fingerprint};
use crate::transport::Message;
use anyhow::{Context, Result};
use std::fmt;

/// Where a message is, and when it was first seen.
#[derive(Clone, Copy)]
pub struct Place {
    pub stream: Stream,
    pub partition: u32,
    pub position: usize,
    pub seen_us: u64,
}

impl fmt::Display for Place {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}/{} message {} (seen at {})", self.stream.name(), self.partition, self.position, self.seen_us)
    }
}

/// Reads a partition again, and passes each message on to `judge`.
pub fn partition(
    case: &Case<'_>,
    evidence: &Evidence<'_>,
    stream: Stream,
    partition: u32,
    first: &Sightings,
    mut judge: impl FnMut(Place, Message<'_>),
) -> Result<()> {
    let (name, mut position) = (stream.name(), 0);
    (evidence.reread)(stream, partition, &mut |batch| {
        for message in batch.messages() {
            let place = Place { stream, partition, position, seen_us: first.seen_us(position).unwrap_or_else(now_us) };
            let is_same = first.fingerprints.get(position).is_none_or(|&seen| seen == fingerprint(message));
            require!(
                case,
                Reread,
                is_same,
                "{place} is not what the reader first saw; it is now {}",
                Hex(message.value)
            );
            judge(place, message);
            position += 1;
        }
    })
    .with_context(|| format!("rule 8: cannot read {name}/{partition} again"))?;
    let seen = first.fingerprints.len();
    require!(case, Reread, position == seen, "{name}/{partition} has {position} messages, but the reader saw {seen}");
    Ok(())
}

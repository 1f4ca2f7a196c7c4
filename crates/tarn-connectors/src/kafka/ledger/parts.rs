//! The messages that hold a ledger entry. An entry has no size limit, since a step may log an input message of any size,
//! so one that does not fit a batch is written in parts.
//!
//! A whole entry's key is its task. A part's key also has the entry's digest, the part's index and the number of parts.
//! A reader may meet parts in any order and any number of times. It never shows an entry of which one is missing, which
//! is safe because such an entry was not confirmed.

use aws_lc_rs::digest::{SHA256, digest};
use bytes::Bytes;
use std::collections::{BTreeMap, HashMap};
use tarn_protocol::TaskId;

/// With its key, a part fits Kafka's default `max.message.bytes`.
const PART_BYTES: usize = 900_000;

type Digest = [u8; 32];

/// Shows `push` the key and the value of each message for an entry.
pub fn split(task: TaskId, entry: &[u8], mut push: impl FnMut(&[u8], &[u8])) {
    let task = task.0.to_be_bytes();
    if entry.len() <= PART_BYTES {
        return push(&task, entry);
    }
    let (digest, count) = (digest(&SHA256, entry), entry.len().div_ceil(PART_BYTES) as u32);
    for (index, part) in (0u32..).zip(entry.chunks(PART_BYTES)) {
        push(&[&task, digest.as_ref(), &index.to_be_bytes(), &count.to_be_bytes()].concat(), part);
    }
}

/// Whose message has this key.
pub fn task_of(key: &[u8]) -> Option<TaskId> {
    Some(TaskId(u32::from_be_bytes(*key.first_chunk()?)))
}

/// Turns the messages of a scan back into one task's entries.
pub struct Assembler {
    task: TaskId,
    /// The parts of the entries that still lack some, by index.
    unfinished: HashMap<Digest, BTreeMap<u32, Vec<u8>>>,
}

impl Assembler {
    pub fn new(task: TaskId) -> Assembler {
        Assembler { task, unfinished: HashMap::new() }
    }

    /// Gives the entry that this message completes, if it is one of the task's.
    pub fn add(&mut self, key: &[u8], value: &[u8]) -> Option<Bytes> {
        let label = key.strip_prefix(&self.task.0.to_be_bytes())?;
        if label.is_empty() {
            return Some(Bytes::copy_from_slice(value));
        }
        let (digest, numbers) = label.split_first_chunk()?;
        let ([index, count], []) = numbers.as_chunks() else { return None };
        let parts = self.unfinished.entry(*digest).or_default();
        parts.insert(u32::from_be_bytes(*index), value.to_vec());
        if parts.len() < u32::from_be_bytes(*count) as usize {
            return None;
        }
        Some(Vec::from_iter(self.unfinished.remove(digest)?.into_values()).concat().into())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use tarn_fuzz::Fuzz;

    fn entry(size_bytes: usize) -> Bytes {
        (0..size_bytes).map(|index| (index % 251) as u8).collect()
    }

    fn messages(task: u32, entry: &[u8]) -> Vec<(Vec<u8>, Vec<u8>)> {
        let mut messages = Vec::new();
        split(TaskId(task), entry, |key, value| messages.push((key.to_vec(), value.to_vec())));
        messages
    }

    #[test]
    fn an_entry_is_shown_once_all_its_parts_have_come_in_whatever_order() {
        let (small, large, torn) = (entry(PART_BYTES), entry(2 * PART_BYTES + 1), entry(PART_BYTES + 1));
        let (parts, others) = (messages(1, &large), messages(2, &large));
        let (whole, halves) = (messages(1, &small), messages(1, &torn));
        let scan = [&parts[2], &halves[0], &parts[0], &parts[0], &others[1], &whole[0], &parts[1]];
        let mut assembler = Assembler::new(TaskId(1));
        assert!(scan.into_iter().filter_map(|(key, value)| assembler.add(key, value)).eq([small, large]));
    }

    #[test]
    fn keys_of_parts() {
        let mut assembler = Assembler::new(TaskId(0));
        let fuzz = Fuzz::new("the keys of the ledger's messages").examples([&messages(0, &entry(PART_BYTES + 1))[0].0]);
        fuzz.run(|key| assembler.add(key, b"part").is_some());
    }
}

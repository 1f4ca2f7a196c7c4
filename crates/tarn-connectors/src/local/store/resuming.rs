//! Noticing that the store is older than the job's place in it, as after a restore from a backup.
//!
//! A read past the end shows that only until new input has filled the gap. So the store remembers where each stream
//! ended when it was opened, until the job has shown that it has read no further than that. A checkpoint that is
//! further on was made with another copy of the store.

use super::committer::Group;
use super::database::Database;
use super::table::Table;
use super::{Store, Stream};
use crate::{Error, Result};
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;
use tarn_protocol::Epoch;

/// Streams go by their numbers.
pub(super) struct Resumptions {
    /// Where each stream ended before the first append that the job may not have seen.
    found_ends: Table<u32, Vec<u64>>,
    /// The streams in which the job has found its place since the store was opened, each with the latest generation
    /// that did.
    resumed: BTreeMap<u32, Epoch>,
    /// Those in which it has looked in vain.
    cut_back: BTreeSet<u32>,
    /// The latest generation of the job that has resumed.
    generation: Epoch,
    /// The latest that has released input since the store was opened.
    releaser: Option<Epoch>,
}

impl Resumptions {
    pub fn load(database: &Database) -> Result<Resumptions> {
        let (found_ends, (resumed, cut_back, generation)) = (Table::load(database, "found-ends")?, Default::default());
        Ok(Resumptions { found_ends, resumed, cut_back, generation, releaser: None })
    }

    /// Call it before a stream that has these `ends` grows.
    pub fn note_ends(&mut self, group: &mut Group<'_>, stream: u32, ends: &[u64]) {
        if !self.resumed.contains_key(&stream) && self.found_ends.get(&stream).is_none() {
            self.found_ends.put(&mut group.batch, stream, ends.to_vec());
        }
    }

    /// Whether the job's latest version reads the stream. In an upgrade the store knows that before the launcher does.
    pub fn is_read(&self, stream: u32) -> bool {
        self.resumed.get(&stream) == Some(&self.generation)
    }

    /// Whether the job's latest version has completed a checkpoint. Until then it may fail, and the one before it come back.
    pub fn is_established(&self) -> bool {
        self.releaser >= Some(self.generation)
    }

    pub fn is_cut_back(&self, stream: u32) -> bool {
        self.cut_back.contains(&stream)
    }
}

impl super::Tables {
    /// How far the job can have read in this copy of the stream.
    fn readable_ends(&self, stream: u32) -> &[u64] {
        self.resumptions.found_ends.get(&stream).unwrap_or(&self.ends[&stream])
    }
}

impl Store {
    /// See [`Input::resume`](crate::Input::resume).
    pub(crate) async fn resume(&self, stream: Arc<Stream>, generation: Epoch, offsets: Vec<(u32, u64)>) -> Result<()> {
        let resumption = self.0.committer.write(move |tables, group| {
            let (number, name) = (stream.number(), stream.name());
            let end_of = |partition: u32| tables.readable_ends(number).get(partition as usize).copied().unwrap_or(0);
            if let Some(&(partition, offset)) = offsets.iter().find(|(partition, offset)| *offset > end_of(*partition))
            {
                let end = end_of(partition);
                tables.resumptions.cut_back.insert(number);
                return Err(Error::fatal(format!(
                    "the job has read partition {partition} of stream {name:?} up to offset {offset}, but it has been \
                     cut back to {end}, as when the job's folder is restored from a backup; use the newest folder"
                )));
            }
            let resumptions = &mut tables.resumptions;
            resumptions.found_ends.remove(&mut group.batch, &number);
            resumptions.cut_back.remove(&number);
            resumptions.generation = resumptions.generation.max(generation);
            resumptions.resumed.insert(number, resumptions.generation);
            stream.take_back_release();
            Ok(())
        });
        resumption.await?
    }

    /// See [`Input::release`](crate::Input::release). A replaced version of the job does not know what the next needs.
    pub(crate) async fn release(&self, stream: Arc<Stream>, generation: Epoch, offsets: Vec<(u32, u64)>) -> Result<()> {
        let release = self.0.committer.write(move |tables, _| match generation < tables.resumptions.generation {
            true => Ok(()),
            false => {
                tables.resumptions.releaser = Some(generation);
                stream.release(&offsets)
            }
        });
        release.await?
    }

    /// Each partition's offsets. They end only if the job has yet to find its place, and then where it can have read to.
    pub(crate) async fn extent(&self, stream: Arc<Stream>) -> Result<Vec<Range<u64>>> {
        let extent = self.0.committer.write(move |tables, _| {
            let is_resumed = tables.resumptions.resumed.contains_key(&stream.number());
            let ends = tables.readable_ends(stream.number()).iter().map(|end| if is_resumed { u64::MAX } else { *end });
            stream.starts().into_iter().zip(ends).map(|(start, end)| start..end).collect()
        });
        extent.await
    }
}

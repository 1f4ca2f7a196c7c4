//! What objects are called, and what a part holds.

use super::Checkpoints;
use crate::error::Result;
use crate::folder::random_word;
use crate::sealed::unseal;
use crate::snapshot::listing::Listed;
use bytes::Bytes;
use object_store::ObjectStoreExt;
use object_store::path::Path as ObjectPath;
use serde::{Deserialize, Serialize};
use std::time::SystemTime;
use tarn_protocol::{Epoch, TaskId, Tick};

pub(super) const PARTS: &str = "parts";
pub(super) const FILES: &str = "files";

/// One task's share of a checkpoint. It is written last, in one piece, so it exists only once it is whole.
#[derive(Serialize, Deserialize)]
pub(super) struct Part {
    pub task: TaskId,
    pub tick: Tick,
    pub meta: Bytes,
    /// A snapshot's files, and in a chain the [deltas](crate::snapshot::delta) to apply on top of them.
    pub files: Vec<(Listed, Contents)>,
    /// Objects that pruning must leave, for a later part to use. A restore needs none, and they need not exist yet.
    pub reserved: Vec<String>,
}

impl Part {
    /// The files that are not in the part itself, each with the name of its object.
    pub fn stored_files(&self) -> impl Iterator<Item = (&Listed, &String)> {
        self.files.iter().filter_map(|(listed, contents)| match contents {
            Contents::Object(name) => Some((listed, name)),
            Contents::Inline(_) => None,
        })
    }

    /// All the objects that it names.
    pub fn objects(&self) -> impl Iterator<Item = &String> {
        self.stored_files().map(|(_, name)| name).chain(&self.reserved)
    }
}

/// Where a file's bytes are.
#[derive(Clone, Serialize, Deserialize)]
pub(super) enum Contents {
    /// In the part, which spares a request.
    Inline(Bytes),
    /// In the object of this name under [`FILES`].
    Object(String),
}

fn part_name(task: TaskId, tick: Tick) -> String {
    format!("{:06}.{:08}.{}_{task}", tick.epoch.0, tick.span, tick.beat)
}

pub(super) fn fresh_file_name(task: TaskId, tick: Tick) -> String {
    format!("{}_{:016x}", part_name(task, tick), random_word())
}

/// The checkpoint and the task for which a part or a file was written. `None` if the name is not one of ours.
pub(super) fn parse_name(name: &str) -> Option<(Tick, TaskId)> {
    let mut numbers = name.split(['.', '_', '#']).map(|number| number.parse().ok());
    let mut next = || numbers.next().flatten();
    Some((Tick { epoch: Epoch(next()?), span: next()?, beat: next()? }, TaskId(next()?)))
}

impl Checkpoints {
    pub(super) fn part_path(&self, task: TaskId, tick: Tick) -> ObjectPath {
        self.root.clone().join(PARTS).join(part_name(task, tick))
    }

    pub(super) fn file_path(&self, name: &str) -> ObjectPath {
        self.root.clone().join(FILES).join(name)
    }

    pub(super) async fn read_part(&self, task: TaskId, tick: Tick) -> Result<Part> {
        Ok(self.read_dated_part(task, tick).await?.0)
    }

    /// Also gives when it was written, by the store's clock.
    pub(super) async fn read_dated_part(&self, task: TaskId, tick: Tick) -> Result<(Part, SystemTime)> {
        let path = self.part_path(task, tick);
        let object = self.store.get(&path).await.map_err(|error| self.unreadable(&path, error))?;
        let written_at = object.meta.last_modified.into();
        let bytes = object.bytes().await.map_err(|error| self.unreadable(&path, error))?;
        let part: Part = unseal(&bytes).map_err(|fault| self.damaged(&path, fault))?;
        if (part.task, part.tick) != (task, tick) {
            return Err(self.damaged(&path, format!("belongs to task {} at tick {}", part.task, part.tick)));
        }
        match part.files.iter().find(|(listed, _)| !listed.has_plain_name()) {
            Some((listed, _)) => Err(self.damaged(&path, format!("lists {:?}, not a plain file name", listed.name))),
            None => Ok((part, written_at)),
        }
    }
}

#[cfg(test)]
tarn_fuzz::golden!(Stored, golden_checkpoint_part: Contents, Part);

#[cfg(test)]
mod fuzz {
    use super::*;
    use tarn_fuzz::Fuzz;

    #[test]
    fn parts() {
        let file = |contents| (Listed::of_bytes("1.dump", b"rows"), contents);
        let files = vec![file(Contents::Inline("rows".into())), file(Contents::Object("name".into()))];
        let part =
            Part { task: TaskId(1), tick: Tick::ZERO, meta: "meta".into(), files, reserved: vec!["later".into()] };
        let fuzz = Fuzz::new("checkpoint parts and names").value(&part);
        fuzz.examples([fresh_file_name(part.task, part.tick)]).run(|input| {
            parse_name(&String::from_utf8_lossy(input)).is_some() | unseal::<Part>(&crate::sealed::forge(input)).is_ok()
        });
    }
}

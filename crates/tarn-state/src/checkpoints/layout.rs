//! What objects are called, and what a part holds.

use super::Checkpoints;
use crate::Segment;
use crate::error::Result;
use crate::sealed::unseal;
use bytes::Bytes;
use object_store::ObjectStoreExt;
use object_store::path::Path as ObjectPath;
use serde::{Deserialize, Serialize};
use std::fmt::Display;
use std::time::SystemTime;
use tarn_protocol::{Epoch, TaskId, Tick};
use tarn_segments::Name;

pub(super) const PARTS: &str = "parts";
pub(super) const FILES: &str = "files";
/// The file in a part that holds its snapshot's [`List`](crate::List).
pub(super) const LIST_FILE: &str = "LIST";

/// One task's share of a checkpoint. It is written last, in one piece, so it exists only once it is whole.
#[derive(Serialize, Deserialize)]
pub(super) struct Part {
    pub task: TaskId,
    pub tick: Tick,
    /// Empty if it is [among the files](super::meta).
    pub meta: Bytes,
    /// A snapshot's files, and its list.
    pub files: Vec<(Listed, Contents)>,
    /// Objects that pruning must leave, though a restore needs none.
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

/// What a file must be like.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Listed {
    pub name: String,
    pub size_bytes: u64,
    pub checksum: u32,
}

impl Listed {
    pub fn of(file: &Segment) -> Listed {
        let info = file.info();
        Listed { name: info.name.to_string(), size_bytes: info.size_bytes, checksum: info.checksum }
    }

    pub fn of_bytes(name: &str, bytes: &[u8]) -> Listed {
        Listed { name: name.to_owned(), size_bytes: bytes.len() as u64, checksum: crc32c::crc32c(bytes) }
    }

    /// Whether a name that came from elsewhere stays inside the folder that it is joined to.
    fn has_plain_name(&self) -> bool {
        self.name.starts_with(|first: char| first.is_ascii_alphanumeric())
            && self.name.chars().all(|letter| letter.is_ascii_alphanumeric() || "-.".contains(letter))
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

pub(super) fn part_name(task: TaskId, tick: Tick) -> String {
    format!("{:06}.{:08}.{}_{task}", tick.epoch.0, tick.span, tick.beat)
}

/// Each task's files have a prefix of their own, so that one request lists them. A store such as S3 limits the requests for
/// each range of names, and with the task's bits reversed, the prefixes of any job are evenly spread from the first letter on.
pub(super) fn task_folder(task: TaskId) -> String {
    format!("{:08x}", task.0.reverse_bits())
}

pub(super) fn object_name(task: TaskId, tick: Tick, file: impl Display) -> String {
    format!("{}/{}_{file}", task_folder(task), part_name(task, tick))
}

/// The [folder](task_folder) of an object. Those of stored format 20 and earlier have none.
pub(super) fn folder_of(object: &str) -> Option<&str> {
    let (folder, _) = object.split_once('/')?;
    (is_task_folder(folder) || store_in(folder).is_some()).then_some(folder)
}

fn is_task_folder(name: &str) -> bool {
    name.len() == 8 && name.bytes().all(|digit| digit.is_ascii_hexdigit())
}

/// The store that a [scattered](super::scatter) object names, or its folder.
fn store_in(name: &str) -> Option<usize> {
    let (task, store) = name.split('/').next()?.split_once('-')?;
    store.parse().ok().filter(|_| is_task_folder(task))
}

/// Which of `count` stores has an object, or a folder of them. One that is not scattered is in the store of the task that wrote it,
/// whichever task's part names it now.
pub(super) fn home_of(name: &str, count: usize) -> Option<usize> {
    let folder = name.split('/').next().filter(|folder| is_task_folder(folder));
    let task = || Some(u32::from_str_radix(folder?, 16).ok()?.reverse_bits() as usize);
    store_in(name).or_else(|| task()?.checked_rem(count))
}

/// The file that an object holds.
pub(super) fn file_of(object: &str) -> Option<Name> {
    object.rsplit_once('_')?.1.parse().ok()
}

/// The checkpoint and the task for which a part or a file was written. `None` if the name is not one of ours.
pub(super) fn parse_name(name: &str) -> Option<(Tick, TaskId)> {
    let name = folder_of(name).map_or(name, |folder| &name[folder.len() + 1..]);
    let mut numbers =
        Some(name).filter(|name| !name.contains('/'))?.split(['.', '_', '#']).map(|number| number.parse().ok());
    let mut next = || numbers.next().flatten();
    Some((Tick { epoch: Epoch(next()?), span: next()?, beat: next()? }, TaskId(next()?)))
}

impl Checkpoints {
    pub(super) fn part_path(&self, task: TaskId, tick: Tick) -> ObjectPath {
        self.root.clone().join(PARTS).join(part_name(task, tick))
    }

    pub(super) fn file_path(&self, name: &str) -> ObjectPath {
        name.split('/').fold(self.root.clone().join(FILES), ObjectPath::join)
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
#[test]
fn only_a_scattered_object_names_a_store() {
    let (scattered, of_format_20) = ("e0000000-12/000001.00000002.0_7_name", "000001.00000002.0_7_MANIFEST-000005");
    for (name, store) in [(scattered, Some(12)), (&scattered.replace("-12", ""), None), (of_format_20, None)] {
        let tick = Tick { epoch: Epoch(1), span: 2, beat: 0 };
        assert_eq!((store_in(name), parse_name(name)), (store, Some((tick, TaskId(7)))));
    }
}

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
        fuzz.examples([object_name(part.task, part.tick, "0".repeat(32))]).run(|input| {
            let name = String::from_utf8_lossy(input);
            parse_name(&name).is_some()
                | file_of(&name).is_some()
                | unseal::<Part>(&crate::sealed::forge(input)).is_ok()
        });
    }
}

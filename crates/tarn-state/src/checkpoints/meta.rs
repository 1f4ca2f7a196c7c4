//! A part's *meta*: the bytes that are uploaded beside its snapshot.
//!
//! The meta has the frames in flight, which in a backlog are tens of megabytes for a task. Coordinators read every part of every
//! checkpoint, and need none of that. So a large meta is an object of its own, which its part names like any other file.

use super::layout::{Contents, Listed, Part, object_name};
use super::{Checkpoints, unavailable};
use crate::error::Result;
use crate::folder::random_word;
use bytes::Bytes;
use object_store::ObjectStoreExt;
use std::sync::atomic::Ordering::Relaxed;

const META_FILE: &str = "META";
/// Up to this size, a second request would cost more than it spares the coordinators.
const INLINE_BYTES_MAX: usize = 64 << 10;

impl Part {
    /// The object that has its meta, if the part itself does not.
    pub(super) fn stored_meta(&self) -> Option<(&Listed, &String)> {
        self.stored_files().find(|(listed, _)| listed.name == META_FILE)
    }
}

impl Checkpoints {
    /// Moves a large meta out of `part` and into the store.
    pub(super) async fn set_meta_apart(&self, part: &mut Part) -> Result<()> {
        if part.meta.len() > INLINE_BYTES_MAX {
            let meta = std::mem::take(&mut part.meta);
            let listed = Listed::of_bytes(META_FILE, &meta);
            // An heir's meta may have fewer frames than the primary's, and must not replace that.
            let suffix = if self.is_contesting { format!("-{:016x}", random_word()) } else { String::new() };
            let object = object_name(part.task, part.tick, format!("{META_FILE}{suffix}"));
            self.store.put(&self.file_path(&object), meta.into()).await.map_err(unavailable)?;
            self.uploaded_bytes.fetch_add(listed.size_bytes, Relaxed);
            part.files.push((listed, Contents::Object(object)));
        }
        Ok(())
    }

    pub(super) async fn read_meta(&self, part: &Part) -> Result<Bytes> {
        let Some((listed, object)) = part.stored_meta() else { return Ok(part.meta.clone()) };
        let object = self.file_path(object);
        let read = async { self.store.get(&object).await?.bytes().await };
        let meta = read.await.map_err(|error| self.unreadable(&object, error))?;
        let is_sound = Listed::of_bytes(META_FILE, &meta) == *listed;
        if is_sound { Ok(meta) } else { Err(self.damaged(&object, "does not match its checksum")) }
    }
}

//! A part that two workers may write: a primary that has been given up for dead, and its heir.
//!
//! Both have the same cut, but in other files, and not every store can write on a condition. So either may replace the other's
//! part at any time, even after the checkpoint is complete. Each is whole, and names only objects that its base names or that are
//! newer. So either will do for a restore or as a base, as long as **nothing is pruned for a contested checkpoint.**
//!
//! An heir first notes the contest in the store, and then writes only if the part is still missing. The checkpoint was not complete
//! then, so every pruning for it finds the note. The note is removed only after the checkpoint's parts.

use super::Checkpoints;
use super::layout::{PARTS, part_name};
use crate::error::Result;
use object_store::path::Path as ObjectPath;
use tarn_protocol::{TaskId, Tick};

pub(super) const NOTE_SUFFIX: &str = "_contested";

impl Checkpoints {
    /// Whether the store has the task's part of this checkpoint.
    pub async fn has_part(&self, task: TaskId, tick: Tick) -> Result<bool> {
        self.has(self.part_path(task, tick)).await
    }

    /// The store through which an heir may upload a part that another worker may be uploading too. `None` if the part is there.
    pub async fn contest(&self, task: TaskId, tick: Tick) -> Result<Option<Checkpoints>> {
        if self.has_part(task, tick).await? {
            return Ok(None);
        }
        self.write_empty(self.note_path(tick)).await?;
        Ok((!self.has_part(task, tick).await?).then(|| Checkpoints { is_contesting: true, ..self.clone() }))
    }

    /// Whether any part that this store has of a complete checkpoint may yet be replaced.
    pub(super) async fn is_contested(&self, tick: Tick) -> Result<bool> {
        self.patiently().has(self.note_path(tick)).await
    }

    fn note_path(&self, tick: Tick) -> ObjectPath {
        self.root.clone().join(PARTS).join(part_name(TaskId(0), tick) + NOTE_SUFFIX)
    }
}

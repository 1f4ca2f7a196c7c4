//! Finds a task that can give an emptied one its broadcast state, when a waiver names every task of their vertex.
//!
//! Some may be restored from their workers' disks after all. Each of those puts its files back in the store, and each task that
//! still has its part says there how it has fared. An emptied task waits until one has been restored, or all have failed.

use super::siblings::{has_broadcast_state, sound_sibling};
use crate::Process;
use crate::restore::loading::download;
use bytes::Bytes;
use tarn_protocol::{Epoch, Halt, Repairs, TaskId};
use tarn_runtime::job::Instance;
use tarn_state::{SnapshotId, Transfer};

/// The tasks of one vertex, in one rollback.
pub(crate) struct Donors<'a> {
    pub process: &'a Process,
    pub instance: &'a Instance,
    pub rollback: Epoch,
    /// This task's share of the checkpoint.
    pub id: SnapshotId,
    pub repairs: &'a Repairs,
}

impl Donors<'_> {
    /// The other tasks that may be restored, unless no task needs to wait for them.
    fn candidates(&self) -> Vec<TaskId> {
        let (job, task) = (&self.process.job, self.id.task);
        let are_needed = has_broadcast_state(&job.plan, task) && sound_sibling(&job.plan, task, self.repairs).is_none();
        let siblings = job.topology.tasks_of(job.topology.locate(task).0);
        siblings.filter(|sibling| are_needed && *sibling != task).collect()
    }

    /// Tells the others whether this task, which the waiver may give up, `is_restored`.
    pub async fn tell(&self, is_restored: bool) -> Result<(), Halt> {
        let (process, id, store) = (self.process, self.id, self.instance.checkpoints.of(self.id.task));
        if self.candidates().is_empty() {
            return Ok(());
        }
        let mend = || async {
            let part = store.part(id.task, id.tick).await?;
            part.mend(&part.snapshot(&process.local.folder, &Transfer::default()).await?).await
        };
        if is_restored {
            download(process, id, "put a checkpoint's files back", mend).await?;
        }
        let (name, word) = (name_of(id.task), [Bytes::from(vec![is_restored.into()])]);
        download(process, id, "tell of a restore", || store.write_exchanged(self.rollback, &name, &word)).await
    }

    /// A task whose share of the checkpoint has this one's broadcast state, if there is one.
    pub async fn find(&self) -> Result<Option<TaskId>, Halt> {
        let mut awaited = self.candidates();
        awaited.retain(|task| !self.repairs.lost_parts.contains(task));
        while !awaited.is_empty() {
            for task in std::mem::take(&mut awaited) {
                let (store, name) = (self.instance.checkpoints.of(task), name_of(task));
                let read = || store.read_exchanged(self.rollback, &name, None);
                match download(self.process, self.id, "ask after a restore", read).await?.as_deref() {
                    Some([1]) => return Ok(Some(task)),
                    Some(_) => {}
                    None => awaited.push(task),
                }
            }
            tokio::time::sleep(self.process.job.settings.silence).await;
        }
        Ok(sound_sibling(&self.process.job.plan, self.id.task, self.repairs))
    }
}

fn name_of(task: TaskId) -> String {
    format!("restored-{task}")
}

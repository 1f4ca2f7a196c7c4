//! Output transactions, and the fences and claims that guard them (rule 4).

use super::Store;
use super::database::Database;
use super::stream::Sorted;
use super::table::Table;
use crate::{Error, JobIdentity, Position, Result, Written};
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use std::sync::atomic::Ordering;
use tarn_protocol::{Epoch, Role, TaskId};

pub(super) struct Sinks {
    /// By instance. One that has been retired stays, without its name, to show whose offsets are this log's.
    claims: Table<u64, JobIdentity>,
    /// By instance and task.
    sinks: Table<(u64, TaskId), Sink>,
}

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
struct Sink {
    incarnation: Epoch,
    /// How often it has been opened. A commit names its opening rather than its incarnation, so that an owner which
    /// opens again, after a commit of unknown outcome, also voids that commit if it is still on its way.
    opening: u64,
    position: Position,
}

impl Sinks {
    pub fn load(database: &Database) -> Result<Sinks> {
        Ok(Sinks { claims: Table::load(database, "claims")?, sinks: Table::load(database, "sinks")? })
    }

    fn check_claim(&self, job: &JobIdentity, new: bool) -> Result<()> {
        let name = &job.name;
        if !new && self.claims.get(&job.instance).is_none() {
            return Err(Error::fatal(format!(
                "the control store remembers job {name:?} but the launcher's store does not, so its output and \
                 ledger are lost; restore the job's folder, or start afresh with an empty control store"
            )));
        }
        if self.claims.get(&job.instance).is_some_and(|own| own.name.is_empty()) {
            return Err(Error::fatal(format!(
                "this run of job {name:?} has been retired, since the job has moved to another control store"
            )));
        }
        let is_rival = |other: &JobIdentity| {
            let shares_output = other.outputs.iter().any(|stream| job.outputs.contains(stream));
            other.instance != job.instance && other.name == job.name && shares_output
        };
        if self.claims.rows().any(|(_, other)| is_rival(other)) {
            return Err(Error::fatal(format!(
                "another run of job {name:?} has the same output, and this control store knows nothing of it, so it \
                 would write everything twice; give it the control store that it had, or start afresh in another folder"
            )));
        }
        Ok(())
    }
}

impl Store {
    /// How many commits have been refused as fenced since the store was opened.
    pub fn refused_commits(&self) -> u64 {
        self.0.refused_commits.load(Ordering::Relaxed)
    }

    pub(crate) async fn claim(&self, job: JobIdentity, new: bool) -> Result<()> {
        let claim = self.0.committer.write(move |tables, group| {
            tables.sinks.check_claim(&job, new)?;
            tables.sinks.claims.put(&mut group.batch, job.instance, job);
            Ok(())
        });
        claim.await?
    }

    pub(crate) async fn vet_new(&self, job: JobIdentity) -> Result<()> {
        self.0.committer.write(move |tables, _| tables.sinks.check_claim(&job, true)).await?
    }

    /// Fences its sinks, and frees its outputs.
    pub(crate) async fn retire(&self, instance: u64) -> Result<()> {
        let retire = self.0.committer.write(move |tables, group| {
            let Sinks { claims, sinks } = &mut tables.sinks;
            let Some(job) = claims.get(&instance).cloned() else { return };
            claims.put(&mut group.batch, instance, JobIdentity { name: String::new(), ..job });
            for (key, sink) in
                Vec::from_iter(sinks.rows().filter(|(key, _)| key.0 == instance).map(|(key, sink)| (*key, *sink)))
            {
                sinks.put(&mut group.batch, key, Sink { opening: sink.opening + 1, ..sink });
            }
        });
        retire.await
    }

    pub(crate) async fn has_job(&self, instance: u64) -> Result<bool> {
        self.0.committer.write(move |tables, _| tables.sinks.claims.get(&instance).is_some()).await
    }

    /// Fences the sink's earlier writers. Gives the number of this opening, and the position.
    pub(crate) async fn open_sink(&self, instance: u64, role: Role) -> Result<(u64, Position)> {
        let open = self.0.committer.write(move |tables, group| {
            let is_retired = tables.sinks.claims.get(&instance).is_some_and(|job| job.name.is_empty());
            let (sinks, key) = (&mut tables.sinks.sinks, (instance, role.task));
            let before = sinks.get(&key).copied().unwrap_or_default();
            if is_retired || role.since < before.incarnation {
                return Err(Error::Fenced);
            }
            let sink = Sink { incarnation: role.since, opening: before.opening + 1, ..before };
            sinks.put(&mut group.batch, key, sink);
            Ok((sink.opening, sink.position))
        });
        open.await?
    }

    pub(crate) async fn commit(
        &self,
        job: &JobIdentity,
        task: TaskId,
        opening: u64,
        frames: Vec<Bytes>,
        position: Position,
    ) -> Result<()> {
        let (streams, key) = (self.sort(job, task, frames).await?, (job.instance, task));
        let commit = self.0.committer.write(move |tables, group| {
            let sinks = &mut tables.sinks.sinks;
            let sink = sinks.get(&key).copied().filter(|sink| sink.opening == opening).ok_or(Error::Fenced)?;
            sinks.put(&mut group.batch, key, Sink { position, ..sink });
            streams.into_iter().for_each(|sorted| sorted.write(tables, group));
            Ok(())
        });
        commit.await?.inspect_err(|_fenced| {
            self.0.refused_commits.fetch_add(1, Ordering::Relaxed);
        })
    }

    async fn sort(&self, job: &JobIdentity, task: TaskId, frames: Vec<Bytes>) -> Result<Vec<Sorted>> {
        let size_bytes = frames.iter().map(Bytes::len).sum();
        let mut streams = Vec::new();
        for name in &job.outputs {
            streams.push(Sorted::new(self.stream(name).await?, task.0.into(), size_bytes));
        }
        let malformed = || Error::fatal(format!("task {task} sent output that is cut short or for an unknown stream"));
        for frame in &frames {
            let mut rest = &frame[..];
            while !rest.is_empty() {
                let written = Written::take(&mut rest).ok_or_else(malformed)?;
                streams.get_mut(usize::from(written.stream)).ok_or_else(malformed)?.push(written.message);
            }
        }
        Ok(streams)
    }
}

#[cfg(test)]
tarn_fuzz::golden!(Stored, golden_log_sinks: JobIdentity, Sink);

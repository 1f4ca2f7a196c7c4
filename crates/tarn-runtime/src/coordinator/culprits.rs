//! Stages that have cost the job a worker, by hanging or by ending its process.
//!
//! Once may be chance, as when memory ran short, and a takeover mends that. Twice is the code, and every standby would
//! go the same way. The workers are then told to refuse the stage, so that one of them fails the job as it would for a
//! panic. Were the leader to fail it alone, the death of the last stuck worker would look like an operator's restart.
//!
//! A worker's last words go to the spares too, so that the next leader knows of the first offence.

use super::relapses::Relapses;
use crate::net::{Ban, Offence};
use std::collections::BTreeMap;
use std::time::{Duration, Instant};
use tarn_protocol::coordinator::Coordinator;
use tarn_protocol::{Member, WorkerId};

/// How long a first offence is held against a stage.
const MEMORY: Duration = Duration::from_secs(600);
/// Each is needed only for the moment in which its worker may go on to name a stage.
const CRASHES_KEPT: usize = 4096;

#[derive(Default)]
pub(super) struct Culprits {
    /// By stage: when it last offended, and the warning about that.
    suspects: BTreeMap<String, (Instant, String)>,
    /// The same for the last thread to end a worker.
    thread: Option<(Instant, String)>,
    /// The names of the threads that have ended workers.
    crashed: BTreeMap<WorkerId, String>,
    relapses: Relapses,
    ban: Option<Ban>,
}

impl Culprits {
    pub fn note(&mut self, Member { id, name: worker, .. }: &Member, stage: String, offence: Offence) {
        let thread = self.crashed.remove(id);
        let cause = match &thread {
            Some(thread) => format!("its thread \"{thread}\" {offence}, while stage \"{stage}\" was asleep"),
            None => format!("stage \"{stage}\" {offence}"),
        };
        // This warning says all that the thread's own did.
        self.thread.take_if(|_| thread.is_some());
        let warning = format!("{worker} was lost because {cause}; if that recurs, the job fails");
        tracing::warn!("{warning}");
        let earlier = self.suspects.insert(stage.clone(), (Instant::now(), warning));
        if earlier.is_some_and(|(at, _)| at.elapsed() < MEMORY) {
            let remedy = match offence {
                Offence::Hung(_) => "Fix its loop, or if it is only slow, raise --silence",
                Offence::Blocked(_) => "Have it await its answers, or call what blocks through spawn_blocking",
                Offence::Aborted | Offence::Crashed => "Fix its code; those workers' logs have their last words",
            };
            let reason = match thread {
                Some(_) => format!(
                    "the job has lost two workers, the last because {cause}. The stage may have been waiting for that \
                     thread, or may have nothing to do with it. Fix the code that the thread runs"
                ),
                None => format!("stage \"{stage}\" has cost the job two workers: it {offence}. {remedy}"),
            };
            self.ban.get_or_insert(Ban { stage: Some(stage), reason });
        }
    }

    /// Nothing is banned, since the thread need not be the job's and its crash need not recur.
    pub fn note_thread(&mut self, Member { id, name: worker, .. }: &Member, thread: String, offence: Offence) {
        let warning = format!(
            "{worker} was lost because its thread \"{thread}\" {offence}; look at the libraries and services that the job calls"
        );
        tracing::warn!("{warning}");
        self.thread = Some((Instant::now(), warning));
        if self.crashed.len() >= CRASHES_KEPT {
            self.crashed.clear();
        }
        self.crashed.insert(*id, thread);
    }

    /// Bans every stage if workers keep dying though none has named one.
    pub fn watch(&mut self, leader: &Coordinator) {
        if let Some(reason) = self.relapses.watch(Instant::now(), &leader.record().assignment, leader.frontier()) {
            self.ban.get_or_insert(Ban { stage: None, reason });
        }
    }

    /// For a spare. The leader may have missed an offence, and the job may have run for days by the time that the spare leads.
    pub fn lift_ban(&mut self) {
        self.ban = None;
    }

    pub fn ban(&self) -> Option<&Ban> {
        self.ban.as_ref()
    }

    pub fn warnings(&self) -> impl Iterator<Item = String> {
        self.suspects
            .values()
            .chain(&self.thread)
            .filter(|(at, _)| at.elapsed() < MEMORY)
            .map(|(_, warning)| warning.clone())
    }
}

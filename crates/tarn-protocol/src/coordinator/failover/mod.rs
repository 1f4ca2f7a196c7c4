//! Answering what `health` finds, and the other reasons for a rollback.

pub(crate) mod local_copies;
pub(crate) mod restoring;
pub(crate) mod takeover;

use super::health::{self, Fault, Finding};
use super::{Action, Change, Coordinator};
use crate::coordinator::placement::ledger_groups;
use crate::history::UNCLAIMED_EPOCHS_MAX;
use crate::message::Report;
use crate::{Epoch, Member, Tick, Time, WorkerId};

/// So that one line stays readable when a whole cluster fails.
const FINDINGS_SHOWN_MAX: usize = 4;

/// How far a rollback has come, before and while its sinks are fenced.
#[derive(Default)]
pub(super) struct Failover {
    pub needs_rollback_since: Option<Time>,
    /// The most workers that have been available since then, and when the last of those came.
    pub last_arrival: (usize, Time),
    /// The highest frontier that any sink committed, for the rollback that has been asked about.
    pub fencing: Option<(Epoch, Option<Tick>)>,
    /// When a sink was last fenced.
    pub sink_fenced_at: Time,
    /// How often the lead has been lost for being too slow since the sinks were last fenced.
    pub fencing_lapses: u32,
    /// The latest epoch that the output's claim has been seen to reach.
    pub claimed: Epoch,
    pub restores: restoring::RestoreCounts,
}

const RESTARTED: &str = "the job was restarted";

/// What is wrong with the job.
#[allow(clippy::large_enum_variant, reason = "there is one at a time, on the stack")]
pub(crate) enum Verdict {
    Healthy,
    /// Something is, but it is too soon to act.
    Waiting,
    Act(Change),
}

impl Coordinator {
    pub(crate) fn judge_failures(&mut self, now: Time) -> Verdict {
        if let Some(waiver) = self.wanted_waiver().filter(|_| self.available(now).next().is_some()).cloned() {
            return Verdict::Act(self.roll_back_without_replay(now, waiver));
        }
        let verdict = self.health.judge(now, &self.record);
        let other_cause = self.cause_of_rollback(now);
        let has_other_cause = other_cause.is_some();
        let (findings, cause) = match (verdict, other_cause) {
            (health::Verdict::Replace(findings) | health::Verdict::RollBack(findings), Some(cause)) => {
                (findings, cause)
            }
            (_, Some(cause)) => (Vec::new(), cause),
            (health::Verdict::RollBack(findings), None) if !self.record.progress.has_ended() => {
                let is_known = |member: &Member| self.health.heartbeats.has_spoken(member.id);
                let cause = match self.record.assignment.members.iter().any(is_known) {
                    true => format!("{}, which left a task with no standby", self.describe(&findings)),
                    false => RESTARTED.to_owned(),
                };
                (findings, cause)
            }
            (verdict, None) => {
                self.failover.needs_rollback_since = None;
                return match verdict {
                    _ if self.record.progress.has_ended() => Verdict::Waiting,
                    health::Verdict::Replace(findings) => Verdict::Act(self.take_over(now, &findings)),
                    health::Verdict::Sound => Verdict::Healthy,
                    health::Verdict::Wait | health::Verdict::RollBack(_) => Verdict::Waiting,
                };
            }
        };
        if !self.is_time_to_roll_back(now, &findings) {
            return Verdict::Waiting;
        }
        self.convict(now, &findings);
        self.failover.needs_rollback_since = None;
        let partial = if has_other_cause { None } else { self.restore_again(now, &findings) };
        Verdict::Act(partial.unwrap_or_else(|| self.roll_back(now, cause)))
    }

    /// The workers that are being heard, members or not, with what they last said.
    pub(crate) fn heard(&self, now: Time) -> impl Iterator<Item = (&Member, &Report)> {
        self.contacts.all().filter(move |(member, _)| self.health.heartbeats.is_heard(now, member.id))
    }

    /// The workers that could be given roles, in order of id.
    pub(crate) fn available(&self, now: Time) -> impl Iterator<Item = &Member> {
        let staying = self.contacts.all().filter(|(_, report)| !report.leaving).map(|(member, _)| member);
        let is_stuck = |worker| self.placer.loads.disks.get(&worker).is_some_and(|disk| disk.is_stuck);
        staying.filter(move |member| self.health.is_fit(now, member.id) && !is_stuck(member.id))
    }

    /// Any but the loss of a task's last copy.
    fn cause_of_rollback(&self, now: Time) -> Option<String> {
        let assignment = &self.record.assignment;
        let cause = if self.record.progress.has_ended() {
            self.has_been_restarted(now).then_some(RESTARTED)?
        } else if assignment.tasks.is_empty() {
            "the job is starting"
        } else if self.reports().any(|(_, report)| report.lost_decisions) {
            match self.record.is_restoring() {
                true => "a task that was lost during a restore could not be restored alone",
                false => "decisions were lost with more workers than are tolerated",
            }
        } else if self.has_outrun_claim() {
            "the output store has not confirmed for too long that this job may write to it"
        } else {
            return None;
        };
        Some(cause.to_owned())
    }

    /// Whether someone has started an ended job again: it has a new worker, and none of its members is left.
    fn has_been_restarted(&self, now: Time) -> bool {
        let (assignment, heartbeats) = (&self.record.assignment, &self.health.heartbeats);
        let new = Vec::from_iter(self.heard(now).filter(|(_, report)| !report.has_served).map(|(it, _)| &it.name));
        // A silent member whose connection stands, and whose name nobody has taken, is only paused.
        // It is passed over only for a whole set of new workers.
        let is_left = |member: &Member| {
            heartbeats.has_spoken(member.id) && !heartbeats.was_reset(member.id) && !new.contains(&&member.name)
        };
        let needed = if assignment.members.iter().any(is_left) { self.config.workers } else { 1 };
        new.len() >= needed && heartbeats.gone(now, assignment, self.config.silence).len() == assignment.members.len()
    }

    /// A rollback costs far more than a takeover, so it waits longer for a silent worker to come back, and then a little
    /// for restarted ones, which would otherwise get no share of the job.
    fn is_time_to_roll_back(&mut self, now: Time, findings: &[Finding]) -> bool {
        let is_sound = |member: &&Member| !findings.iter().any(|finding| finding.workers.contains(&member.id));
        let available = self.available(now).filter(is_sound).count();
        if self.failover.needs_rollback_since.is_none() || available > self.failover.last_arrival.0 {
            self.failover.last_arrival = (available, now);
        }
        self.failover.needs_rollback_since = self.failover.needs_rollback_since.or(Some(now)).filter(|_| available > 0);
        let Some(since) = self.failover.needs_rollback_since else { return false };
        let (assignment, policy) = (&self.record.assignment, &self.health.policy);
        let gone = |time| self.health.heartbeats.gone(now, assignment, time).len();
        // Machines boot one after another, and the last may bring a checkpoint that would take longer to download.
        let are_all_gone = gone(policy.silence) == assignment.members.len();
        let wait = if assignment.tasks.is_empty() || are_all_gone && self.holders(self.available(now)).are_partial() {
            policy.aftermath
        } else if are_all_gone {
            // The first few may have a copy of every task, and yet too many tasks to run them all where those copies are.
            (self.failover.last_arrival.1 - since + policy.settling).min(policy.aftermath)
        } else {
            policy.settling
        };
        (available >= self.config.workers || now >= since + wait) && gone(policy.return_wait) == gone(policy.silence)
    }

    /// Rule 13. Until a rollback has its target nothing is written, so any epoch will do.
    fn has_outrun_claim(&self) -> bool {
        let claimed = self.record.progress.claimed.max(self.failover.claimed);
        self.record.progress.target.is_some() && self.record.assignment.epoch.0 >= claimed.0 + UNCLAIMED_EPOCHS_MAX
    }

    pub(crate) fn take_over(&mut self, now: Time, findings: &[Finding]) -> Change {
        self.convict(now, findings);
        let failed = Vec::from_iter(findings.iter().flat_map(|finding| finding.workers.iter().copied()));
        let (mut next, cause) = (self.next_assignment(), self.describe(findings));
        let (lacking_files, cut) = (self.workers_lacking_files(), self.record.progress.cut);
        takeover::take_over(&mut next, &self.topology, &self.placer.loads, &failed, &lacking_files, cut);
        let mut progress = self.record.progress.clone();
        // Until a leader has moved the frontier, its record may be a restored one that the workers will not follow.
        if !self.is_leader() || self.ticker.frontier == Tick::ZERO {
            progress.none_final_from.get_or_insert(next.epoch);
        }
        Change { assignment: Some(next.into()), progress, cause: Some(cause) }
    }

    pub(crate) fn roll_back(&mut self, now: Time, cause: String) -> Change {
        let (mut next, mut progress) = (self.next_assignment(), self.record.progress.clone());
        if next.rollback > Epoch(0) {
            // Rule 13: this record may be a copy, whose original is still using the next epochs.
            next.epoch.0 += UNCLAIMED_EPOCHS_MAX;
        }
        let members = Vec::from_iter(self.available(now).cloned());
        let runners = self.choose_runners(&members);
        takeover::roll_back(&mut next, &mut progress, &self.topology, runners.clone());
        let holders = self.holders(&runners);
        let may_be_downloading = self.record.is_restoring() && progress.checkpoint != Tick::ZERO;
        if !holders.is_empty() || may_be_downloading {
            holders.place(&self.record, &mut next, &self.topology, &self.placer.loads, &runners);
        }
        if self.record.assignment.tasks.is_empty() {
            ledger_groups::form(&mut next);
        }
        next.members = members;
        self.failover.needs_rollback_since = None;
        Change { assignment: Some(next.into()), progress, cause: Some(cause) }
    }

    /// Tells `health` that its findings are acted on, and the log why.
    fn convict(&mut self, now: Time, findings: &[Finding]) {
        if findings.is_empty() {
            return;
        }
        let explain = |finding: &Finding| {
            let host = self.record.assignment.member(finding.workers[0]).map_or("", |member| &member.host);
            format!("{} on host {host}: {}", self.describe_one(finding), finding.evidence)
        };
        let line = format!("{}; {}", list(findings, explain, "; "), self.health.describe(now));
        self.actions.push_back(Action::ExplainEviction(line));
        self.health.on_eviction(now, findings);
    }

    fn describe(&self, findings: &[Finding]) -> String {
        list(findings, |finding| self.describe_one(finding), ", ")
    }

    fn describe_one(&self, finding: &Finding) -> String {
        let fate = match finding.fault {
            Fault::Reset => "died",
            Fault::Silent => "went silent",
            Fault::Deaf => "stopped hearing the leader",
            Fault::Unreachable => "stopped answering other workers",
            Fault::CutFromBroker => "was cut off from a broker or a store",
            Fault::DiskFull => "ran out of disk space",
            Fault::DiskStuck => "could not write to its disk",
            Fault::Lossy => "lost too many packets",
            Fault::Starved => "was far too slow",
            Fault::Housemate => "shared that slow host",
        };
        let name = |worker: &WorkerId| self.record.assignment.member(*worker).map_or("a worker", |it| &it.name);
        format!("{} {fate}", Vec::from_iter(finding.workers.iter().map(name)).join(" and "))
    }
}

fn list(findings: &[Finding], show: impl Fn(&Finding) -> String, separator: &str) -> String {
    let more = findings.len().checked_sub(FINDINGS_SHOWN_MAX).filter(|more| *more > 0);
    let shown = findings.iter().take(FINDINGS_SHOWN_MAX).map(show);
    Vec::from_iter(shown.chain(more.map(|more| format!("{more} more failed")))).join(separator)
}

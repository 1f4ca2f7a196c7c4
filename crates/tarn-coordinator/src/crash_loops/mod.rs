//! Stages that have cost the job a worker, by hanging or by ending its process.
//!
//! Once may be chance, as when memory ran short, and a takeover mends that. Twice is the code, and every standby would
//! go the same way. The workers are then told to refuse the stage, so that one of them fails the job as it would for a
//! panic. Were the leader to fail it alone, the death of the last stuck worker would look like an operator's restart.
//!
//! The leader [stores](stored_counts) what it has counted, for the next one. A worker's last words go to the spares
//! too, since the leader may be gone. And its successor repeats them, in case no coordinator heard or stored them.

use rollbacks::{Relapses, Streak};
use std::collections::BTreeMap;
use std::time::{Duration, Instant};
use stored_counts::{Deaths, Keeper, Run};
use tarn_connectors::ControlStore;
use tarn_protocol::{Assignment, Epoch, Member, Record, Tick, WorkerId};
use tarn_runtime::clock::Clock;
use tarn_runtime::death_note::{Circumstances, DeathNote, MEMORY, Strike};
use tarn_runtime::net::{Ban, Offence};

/// Each is needed only for the moment in which its worker may go on to name a stage.
const CRASHES_KEPT: usize = 4096;

#[derive(Default)]
pub(crate) struct CrashLoops {
    /// The last strike of each stage, and when that was.
    suspects: BTreeMap<String, (Instant, Strike)>,
    /// When a thread last ended a worker, and the warning about that.
    thread: Option<(Instant, String)>,
    /// The names of the threads that have ended workers.
    crashed: BTreeMap<WorkerId, String>,
    ban: Option<Ban>,
    /// The rollback since which the job is known not to have ended. What ran before an end may have been put right.
    unbroken_since: Epoch,
    term: Term,
}

/// What holds only for as long as the leader stays the same.
#[derive(Default)]
struct Term {
    relapses: Relapses,
    /// The last complete cut when this leader took over.
    inherited_cut: Tick,
    keeper: Option<Keeper>,
    /// Nothing is stored until what was there has been taken in.
    has_recalled: bool,
    has_new_strike: bool,
    /// The last rollback and streak to be stored.
    stored: (Epoch, Streak),
}

impl CrashLoops {
    pub fn note(&mut self, worker: &Member, stage: String, offence: Offence) {
        let strike = Strike::new(worker, offence, self.crashed.remove(&worker.id));
        // This warning says all that the thread's own did.
        self.thread.take_if(|_| strike.thread.is_some());
        tracing::warn!("{}", strike.warning(&stage));
        self.count(stage, Instant::now(), strike);
    }

    /// Takes a note that a worker keeps repeating. It counts only if the same code has run since, with no end of the job.
    pub fn note_earlier(&mut self, note: DeathNote, age: Duration, assignment: &Assignment) {
        let DeathNote { stage, strike, circumstances: Circumstances { instance, identity, rollback } } = note;
        let is_of_this_run = instance == assignment.instance
            && identity == assignment.identity
            && (self.unbroken_since..=assignment.rollback).contains(&rollback);
        let is_known =
            self.ban.is_some() || self.suspects.get(&stage).is_some_and(|(_, it)| it.worker == strike.worker);
        if let Some(at) = Instant::now().checked_sub(age).filter(|_| is_of_this_run && !is_known && age < MEMORY) {
            self.count(stage, at, strike);
        }
    }

    /// It may be one that has been counted already, or older than that.
    fn count(&mut self, stage: String, at: Instant, mut strike: Strike) {
        self.suspects.retain(|_, (at, _)| at.elapsed() < MEMORY);
        let (latest_at, latest) = self.suspects.entry(stage.clone()).or_insert_with(|| (at, strike.clone()));
        if latest.worker != strike.worker {
            if *latest_at <= at {
                *latest_at = at;
                std::mem::swap(latest, &mut strike);
            }
            self.ban.get_or_insert(Ban { reason: latest.reason(&strike, &stage), stage: Some(stage) });
        }
        self.term.has_new_strike = true;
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

    /// Takes each record as it is read or written. A spare reads only some.
    pub fn follow(&mut self, old: &Record, new: &Record) {
        let (was, is, is_next) = (&old.assignment, &new.assignment, new.version == old.version + 1);
        // Only a rollback or a reshaping starts a job that has ended.
        let may_have_ended = old.version == 0
            || old.progress.has_ended()
            || was.generation() != is.generation()
            || was.rollback != is.rollback && !is_next;
        if may_have_ended {
            self.suspects.clear();
            (self.ban, self.unbroken_since, self.term) = (None, is.rollback, Term::default());
        } else if was.leader != is.leader {
            self.term = Term::default();
        }
        if was.leader != is.leader {
            self.term.inherited_cut = new.progress.cut;
        }
    }

    /// For the leader. Bans every stage if workers keep dying though none has named one.
    pub fn watch(&mut self, now: Instant, assignment: &Assignment, frontier: Tick) {
        if let Some(reason) = self.term.relapses.watch(now, assignment, frontier) {
            self.ban.get_or_insert(Ban { stage: None, reason });
        }
    }

    /// For the leader of a job that has not ended. Takes in what the last one counted, and stores whatever is new.
    pub fn keep(&mut self, control: &dyn ControlStore, clock: &Clock, assignment: &Assignment) {
        let keeper = self.term.keeper.get_or_insert_with(|| Keeper::start(control, assignment.instance));
        let Some(time_chosen_at_us) = clock.chosen_at_us() else { return };
        let run =
            || Run { identity: assignment.identity.clone(), generation: assignment.generation(), time_chosen_at_us };
        if let Some(found) = keeper.take_found() {
            self.term.has_recalled = true;
            if let Some(deaths) = found {
                self.recall(deaths, &run(), clock.unix_us(), assignment);
            }
        }
        if self.has_news(assignment) {
            let deaths = self.deaths(run(), clock.unix_us(), assignment);
            (self.term.has_new_strike, self.term.stored) = (false, (deaths.rollback, deaths.streak));
            self.term.keeper.as_ref().expect("it has been started").store(deaths);
        }
    }

    fn recall(&mut self, deaths: Deaths, run: &Run, now_us: u64, assignment: &Assignment) {
        let age = Duration::from_micros(now_us.abs_diff(deaths.at_us));
        if deaths.run != *run || deaths.rollback < self.unbroken_since || age >= MEMORY {
            return;
        }
        // Under a leader in between, which stored nothing, the job may have run.
        if assignment.former_leaders.iter().nth_back(1).is_none_or(|last_but_one| last_but_one.epoch < deaths.epoch) {
            // Or the last one died before it had stored that, as a cut shows which its count knows nothing of.
            let unknown_from = if deaths.streak.has_moved { deaths.epoch.next() } else { deaths.rollback };
            if self.term.inherited_cut.epoch < unknown_from {
                self.term.relapses.resume(deaths.streak, deaths.rollback != assignment.rollback);
            }
            self.ban = self.ban.take().or(deaths.ban);
        }
        for (stage, age_then, strike) in deaths.strikes {
            let at = Instant::now().checked_sub(age.saturating_add(age_then));
            if let Some(at) = at.filter(|at| at.elapsed() < MEMORY) {
                self.count(stage, at, strike);
            }
        }
    }

    /// Strikes are stored again after each rollback, to show that it was no restart.
    fn has_news(&self, assignment: &Assignment) -> bool {
        let Term { has_recalled, has_new_strike, stored: (rollback, streak), relapses, .. } = &self.term;
        let has_any = || *streak != Streak::default() || self.strikes().next().is_some();
        *has_recalled
            && (*has_new_strike || *streak != relapses.streak() || *rollback != assignment.rollback && has_any())
    }

    fn deaths(&self, run: Run, at_us: u64, assignment: &Assignment) -> Deaths {
        let Assignment { epoch, rollback, .. } = *assignment;
        let strikes = self.strikes().map(|(stage, (at, strike))| (stage.clone(), at.elapsed(), strike.clone()));
        let (strikes, streak, ban) = (strikes.collect(), self.term.relapses.streak(), self.ban.clone());
        Deaths { run, epoch, rollback, at_us, strikes, streak, ban }
    }

    fn strikes(&self) -> impl Iterator<Item = (&String, &(Instant, Strike))> {
        self.suspects.iter().filter(|(_, (at, _))| at.elapsed() < MEMORY)
    }

    /// For a spare. The leader may have missed an offence, and the job may have run for days by the time that the spare leads.
    pub fn lift_ban(&mut self) {
        self.ban = None;
    }

    pub fn ban(&self) -> Option<&Ban> {
        self.ban.as_ref()
    }

    pub fn warnings(&self) -> impl Iterator<Item = String> {
        let of_thread = self.thread.iter().filter(|(at, _)| at.elapsed() < MEMORY).map(|(_, warning)| warning);
        self.strikes().map(|(stage, (_, strike))| strike.warning(stage)).chain(of_thread.cloned())
    }
}

pub(crate) mod rollbacks;
pub(crate) mod stored_counts;
#[cfg(test)]
mod tests;

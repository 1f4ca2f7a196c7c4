//! When to strike the faults of a recovery figure, and whom.

use crate::patience::{PATIENCE, wait_at_most};
use crate::rig::{Status, Worker};
use crate::run::{Aftermath, Run};
use anyhow::{Context, Result, ensure};
use std::ops::Range;
use std::time::Duration;

/// The pause after each recovery, so that a fault's last late verdicts are not blamed on the next one.
pub const REST: Duration = Duration::from_secs(1);

/// A stretch of the time since the last checkpoint.
pub type Moment = Range<Duration>;

/// Moments in the checkpoint interval, one in each of `count` equal parts. The last lies within its last second.
pub fn spread(run: &Run, count: usize) -> Vec<Moment> {
    let interval = run.options.engine.checkpoint_interval;
    let part = interval / count as u32;
    let mut moments: Vec<_> = (0..count as u32 - 1).map(|index| part * index..part * index + part / 2).collect();
    moments.push(interval - part.min(Duration::from_millis(700))..interval);
    moments
}

/// Has `strike` injure a well job once at each of `moments`, taking them as they come. It is told whose turn it is.
pub fn wage(
    run: &mut Run,
    mut moments: Vec<Moment>,
    mut strike: impl FnMut(&mut Run, &Status, usize) -> Result<()>,
) -> Result<()> {
    for turn in 0..moments.len() {
        await_any(run, &mut moments)?;
        let status = run.engine.await_well()?;
        strike(run, &status, turn)?;
        run.hold(REST)?;
    }
    Ok(())
}

/// Waits until the time since the last checkpoint lies in one of `moments`, and removes that one.
fn await_any(run: &Run, moments: &mut Vec<Moment>) -> Result<()> {
    let limit = PATIENCE + 2 * run.options.engine.checkpoint_interval;
    let index = wait_at_most(limit, "a moment of the checkpoint interval that has had no fault yet", || {
        run.engine.status()?;
        run.engine.ensure_healthy()?;
        let age = run.checkpoint_age();
        Ok(moments.iter().position(|moment| moment.contains(&age)))
    })?;
    moments.remove(index);
    Ok(())
}

/// Chooses victims of each role in turn.
pub struct Victims {
    roles: Vec<Vec<String>>,
    chosen: Vec<String>,
}

impl Victims {
    pub fn of(run: &Run) -> Result<Victims> {
        Ok(Victims { roles: Vec::from_iter(run.engine.status()?.roles()), chosen: Vec::new() })
    }

    pub fn role_count(&self) -> usize {
        self.roles.len()
    }

    /// Of the workers that have the next role, the one that has been chosen least often.
    pub fn next<'a>(&mut self, status: &'a Status) -> Result<&'a Worker> {
        let role = &self.roles[self.chosen.len() % self.roles.len()];
        let times_chosen = |worker: &&Worker| self.chosen.iter().filter(|&name| *name == worker.name).count();
        let candidates = status.workers.iter().filter(|worker| worker.runs(role));
        let victim = candidates.min_by_key(times_chosen).with_context(|| format!("no worker runs {role:?}"))?;
        self.chosen.push(victim.name.clone());
        Ok(victim)
    }
}

/// Fails if the job rolled back, though it had standbys.
pub fn expect_no_rollback(run: &Run, aftermath: &Aftermath) -> Result<()> {
    let has_standbys = run.options.engine.tolerate > 0 && run.options.engine.flink.is_none();
    ensure!(aftermath.rollbacks() == 0 || !has_standbys, "the job rolled back: {:?}", aftermath.causes());
    Ok(())
}

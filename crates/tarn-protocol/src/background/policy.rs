//! The share of a worker's time that each [`Chore`] gets.
//!
//! Nobody can say beforehand how much time is spare: workers share cores, and a busy one batches better. So the *slack* is
//! found by feedback. It falls as inputs queue anywhere in the job, until the queues stop growing. Beneath it each chore has
//! a *floor*, which rises for as long as the chore is overdue, so that a job that is always behind still gets it done.
//!
//! All those shares suppose that the worker has a core. One whose host gives it a tenth of that would spend it all on a
//! checkpoint, and a low priority does not help against a quota or a hypervisor. So a worker that is *starved* has less slack
//! and lower floors, which then take longer to rise. `journal/starved-workers.md` has the figures.

use super::{Allowance, Chore};
use crate::lag::LATE_FROM_MS;
use crate::{Config, JobPhase, Lag, Record, Tick, Time};
use std::time::Duration;

/// The slack while nothing queues, and the wait in a queue that halves it. Lag takes a tick or two to come round, so a
/// steeper fall would make the slack swing.
const SLACK_CORES_MAX: f64 = 4.0;
const HALVING_WAIT: Duration = Duration::from_millis(20);
const FLOOR_CORES_MIN: f64 = 0.1;
const FLOOR_CORES_MAX: f64 = 0.5;
const FLOOR_DOUBLING_TIME: Duration = Duration::from_secs(4);
/// If the job's queues have not shrunk in this long, it is short of a worker, and only new standbys let it move tasks to
/// one. To hold those back would prolong the trouble, so their floor doubles at once.
const REVIEW_TIME: Duration = Duration::from_millis(500);
/// A checkpoint begins at this share, however much is spare, and doubles it so many times in its interval. That spreads one
/// of any size without knowing the size: the share at which it ends is about what it needs.
const CHECKPOINT_CORES_FIRST: f64 = 0.1;
const CHECKPOINT_DOUBLINGS: u32 = 5;
/// A checkpoint's floor is this much of that share, and a quarter of that while standbys are being made.
const CHECKPOINT_FLOOR_FRACTION: f64 = 0.25;
/// A worker with no primary delays no record by using the core that it was given.
const OWN_CORES: f64 = 1.0;
/// A worker that loses more than this share of its time is starved. Its shares halve for each so much more, down to a limit.
const STARVED_FROM_LOSS: f64 = 0.3;
const HALVING_LOSS: f64 = 0.075;
const STARVED_HALVINGS_MAX: f64 = 4.0;

/// What one worker remembers in order to set its shares.
#[derive(Default)]
pub(crate) struct Policy {
    /// Since when some task has lacked a standby, or one has been joining.
    rebuilding_since: Option<Time>,
    /// When that last ended.
    rebuilt_at: Option<Time>,
    /// How much further its floor has risen than that time explains.
    rebuilding_boost: Duration,
    /// When the queues were last reviewed, and the shortest that they were in the time before that and in the time since.
    reviewed_at: Time,
    least_queued_ms: [u32; 2],
    /// Since when a checkpoint has been under way. If one is given up, the next goes on at the pace that it had reached.
    checkpointing_since: Option<Time>,
    /// The last checkpoint to begin, and the last to complete.
    begun: Tick,
    complete: Tick,
    /// Since when there has been next to no slack.
    late_since: Option<Time>,
    /// Whether no record is being processed, so that there is nothing to give way to.
    stands_still: bool,
    is_checkpoint_wanted: bool,
    queued: Duration,
    /// The share of its time that the worker has lately wanted a core and had none.
    pub processor_loss: f64,
}

impl Policy {
    pub fn on_record(&mut self, now: Time, config: &Config, record: &Record) {
        let progress = &record.progress;
        let is_rebuilding = record.is_rebuilding() || !record.is_protected(config.tolerate);
        self.rebuilt_at = self.rebuilding_since.map(|_| now).or(self.rebuilt_at);
        self.rebuilding_since = is_rebuilding.then(|| self.rebuilding_since.unwrap_or(now));
        if !is_rebuilding {
            self.rebuilding_boost = Duration::ZERO;
        }
        if std::mem::replace(&mut self.complete, progress.checkpoint) != progress.checkpoint {
            self.checkpointing_since = None;
        }
        self.note_checkpoint(now, progress.uploading);
        self.stands_still = progress.phase != JobPhase::Running || progress.has_ended() || record.is_restoring();
        self.is_checkpoint_wanted = progress.is_checkpoint_wanted;
    }

    /// Takes a new tick, and the longest wait for a step that came with it.
    pub fn on_tick(&mut self, now: Time, tick: Tick, job: Lag) {
        self.note_checkpoint(now, tick.cut().filter(|cut| cut.is_checkpoint()).unwrap_or_default());
        self.queued = job.queued();
        self.review(now, job);
        self.late_since = (self.slack() < FLOOR_CORES_MAX).then(|| self.late_since.unwrap_or(now));
    }

    fn review(&mut self, now: Time, job: Lag) {
        self.least_queued_ms[1] = self.least_queued_ms[1].min(job.queued_ms);
        if now >= self.reviewed_at + REVIEW_TIME {
            let [before, since] = self.least_queued_ms;
            if self.rebuilding_since.is_some() && before >= 2 * LATE_FROM_MS && since >= before {
                self.rebuilding_boost += FLOOR_DOUBLING_TIME;
            }
            (self.reviewed_at, self.least_queued_ms) = (now, [since, job.queued_ms]);
        }
    }

    fn note_checkpoint(&mut self, now: Time, checkpoint: Tick) {
        self.begun = self.begun.max(checkpoint);
        self.checkpointing_since = (self.begun > self.complete).then(|| self.checkpointing_since.unwrap_or(now));
    }

    /// In cores.
    pub fn share(&self, now: Time, config: &Config, chore: Chore, has_primaries: bool) -> f64 {
        if self.stands_still {
            return Allowance::UNLIMITED_CORES;
        }
        let slack = if has_primaries { self.slack() } else { self.slack().max(OWN_CORES) };
        let boost = doubled(self.rebuilding_boost, FLOOR_DOUBLING_TIME);
        let doubled =
            |since: Option<Time>, every| doubled(since.map_or(Duration::ZERO, |at| now.saturating_sub(at)), every);
        let floor_since = |since| FLOOR_CORES_MIN * doubled(since, FLOOR_DOUBLING_TIME);
        let (floor, ceiling) = match chore {
            // The job is not protected meanwhile, so this floor holds however starved the worker is.
            Chore::Rebuild => (floor_since(self.rebuilding_since) * boost, f64::INFINITY),
            Chore::Checkpoint if self.is_checkpoint_wanted => (floor_since(self.checkpointing_since), f64::INFINITY),
            Chore::Checkpoint => {
                let every = config.checkpoint_interval / CHECKPOINT_DOUBLINGS;
                let spread = CHECKPOINT_CORES_FIRST * doubled(self.checkpointing_since, every) / self.starvation();
                // One failure makes another likely, and that would void a checkpoint which was still being spread.
                let has_failed = self.rebuilt_at.is_some_and(|at| now < at + config.checkpoint_interval / 2);
                let fraction = CHECKPOINT_FLOOR_FRACTION / if self.rebuilding_since.is_some() { 4.0 } else { 1.0 };
                (spread * fraction, if has_failed { f64::INFINITY } else { spread })
            }
            Chore::Compaction => (floor_since(self.late_since) / self.starvation(), f64::INFINITY),
        };
        slack.max(floor.min(FLOOR_CORES_MAX)).min(ceiling)
    }

    fn slack(&self) -> f64 {
        SLACK_CORES_MAX / doubled(self.queued, HALVING_WAIT) / self.starvation()
    }

    /// What its shares are divided by.
    fn starvation(&self) -> f64 {
        power_of_two(((self.processor_loss - STARVED_FROM_LOSS) / HALVING_LOSS).clamp(0.0, STARVED_HALVINGS_MAX))
    }
}

/// What 1 grows to in `time`, if it doubles `every` so long.
fn doubled(time: Duration, every: Duration) -> f64 {
    const DOUBLINGS_MAX: f64 = 30.0;
    power_of_two(time.div_duration_f64(every).min(DOUBLINGS_MAX))
}

/// With straight lines between the whole powers, since `exp2` may differ between machines and a seed must repeat.
fn power_of_two(exponent: f64) -> f64 {
    f64::from(1 << exponent as u32) * (1.0 + exponent.fract())
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Epoch;

    const SECOND: Duration = Duration::from_secs(1);

    fn share(policy: &Policy, seconds: u32, chore: Chore) -> f64 {
        policy.share(SECOND * seconds, &Config::default(), chore, true)
    }

    fn queued(queued_ms: u32) -> Lag {
        Lag { queued_ms, ..Lag::default() }
    }

    #[test]
    fn standbys_are_hurried_if_holding_them_back_does_not_shrink_the_queues() {
        let shares = [[300, 400, 500, 600], [600, 500, 400, 300]].map(|queues_ms| {
            let mut policy = Policy { rebuilding_since: Some(Time::ZERO), ..Policy::default() };
            (1..).zip(queues_ms).for_each(|(at, ms)| policy.on_tick(SECOND * at, Tick::ZERO, queued(ms)));
            share(&policy, 4, Chore::Rebuild)
        });
        assert_eq!(shares, [0.5, 0.2]);
    }

    #[test]
    fn a_starved_worker_puts_off_its_checkpoint_and_its_compactions_but_not_for_ever_and_not_its_standbys() {
        let shares_at = |seconds, processor_loss| {
            let mut policy = Policy { processor_loss, ..Policy::default() };
            policy.on_tick(Time::ZERO, Tick::ZERO, queued(5000));
            policy.checkpointing_since = Some(Time::ZERO);
            Chore::ALL.map(|chore| share(&policy, seconds, chore))
        };
        assert_eq!([0.0, 0.3].map(|loss| shares_at(0, loss)), [[0.1, 0.025, 0.1]; 2]);
        assert_eq!([0.7, 1.0].map(|loss| shares_at(0, loss)), [[0.1, 0.025 / 16.0, 0.1 / 16.0]; 2]);
        assert_eq!(shares_at(60, 1.0), [0.1, 0.5, 0.5]);
    }

    #[test]
    fn the_slack_falls_as_inputs_queue_but_only_to_a_floor_that_rises() {
        let mut policy = Policy { rebuilding_since: Some(Time::ZERO), ..Policy::default() };
        let shares = [0, 60, 5000].map(|queued_ms| {
            policy.on_tick(Time::ZERO, Tick::ZERO, queued(queued_ms));
            share(&policy, 0, Chore::Rebuild)
        });
        assert_eq!(shares, [4.0, 0.5, 0.1]);
        for chore in [Chore::Rebuild, Chore::Compaction] {
            assert_eq!([8, 86_400].map(|seconds| share(&policy, seconds, chore)), [0.4, 0.5]);
        }
        assert_eq!(policy.share(Time::ZERO, &Config::default(), Chore::Rebuild, false), OWN_CORES);
    }

    #[test]
    fn a_checkpoint_gains_pace_and_hands_that_on_if_it_is_given_up() {
        let (mut policy, checkpoint) = (Policy::default(), |epoch| Tick::start_of(Epoch(epoch)).next_span(true));
        policy.on_tick(100 * SECOND, checkpoint(1), queued(0));
        assert_eq!([100, 106].map(|seconds| share(&policy, seconds, Chore::Checkpoint)), [0.1, 0.2]);
        policy.on_tick(112 * SECOND, checkpoint(2), queued(0));
        assert_eq!(share(&policy, 112, Chore::Checkpoint), 0.4);
        policy.on_tick(112 * SECOND, checkpoint(2), queued(5000));
        assert_eq!(share(&policy, 112, Chore::Checkpoint), 0.1);
    }
}

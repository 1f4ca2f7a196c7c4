//! Where the rounds' time goes: to each task, to waiting for work, or to something outside Tarn's control.

use rustix::time::{ClockId, clock_gettime};
use std::ops::Range;
use std::time::{Duration, Instant};
use tarn_protocol::TaskId;
use tarn_protocol::message::LoadReport;

/// Waiting this long for a row is what any sound disk costs, and a standby would do no better.
const READ_TIME: Duration = Duration::from_micros(500);

/// Between these shares of lost time, a worker goes from having a core of its own to being crowded.
const CROWDED_LOSS: Range<f32> = 0.15..0.3;

/// A period has only a few samples, so stages may have slept this many times as long as those suggest.
const SAMPLING_ERROR: u32 = 4;

/// What is known of a period's waits inside steps.
pub(crate) struct Waits {
    pub sampled_sleep: Duration,
    /// A step that waits for its rows is asleep too, but that is the disk's doing.
    pub for_rows: Duration,
    /// Whether a primary's files have yet to come. Its download and the copy to its new standby then crowd the cores, and an
    /// heir would have the same to do from the start. So no time is said to be lost.
    pub for_files: bool,
}

/// Measures the thread that made it.
pub(crate) struct Meter {
    since: Instant,
    cpu_then: Duration,
    queued_then: Duration,
    /// Time spent waiting by choice. Oversleeping is not.
    idle: Duration,
    /// The share of recent periods that was lost.
    usual_loss: f32,
    /// The part of that which was for want of a core. It rises at once and falls slowly, since such spells last for seconds.
    pub processor_loss: f32,
}

impl Meter {
    pub fn start() -> Meter {
        Meter {
            since: Instant::now(),
            cpu_then: thread_cpu(),
            queued_then: time_queued(),
            idle: Duration::ZERO,
            usual_loss: 0.0,
            processor_loss: 0.0,
        }
    }

    pub fn elapsed(&self) -> Duration {
        self.since.elapsed()
    }

    /// The share of the period so far that was not spent waiting by choice.
    pub fn busy(&self) -> f64 {
        (1.0 - self.idle.div_duration_f64(self.elapsed())).max(0.0)
    }

    /// From 0 to 1: how much it has lately had to wait for a core.
    pub fn crowding(&self) -> f32 {
        ((self.usual_loss - CROWDED_LOSS.start) / (CROWDED_LOSS.end - CROWDED_LOSS.start)).clamp(0.0, 1.0)
    }

    /// Runs something that waits for `at_most`.
    pub fn wait<T>(&mut self, at_most: Duration, wait: impl FnOnce() -> T) -> T {
        let (began, outcome) = (Instant::now(), wait());
        self.idle += began.elapsed().min(at_most);
        outcome
    }

    /// Keeps the waits for this many rows from counting as lost, and all the wait for files that have not come.
    pub fn excuse_reads(&mut self, rows: u64, remote_wait: Duration) {
        self.idle += READ_TIME.mul_f64(rows as f64) + remote_wait;
    }

    /// Ends the period. The thread's processor time is shared out by how long each task's steps took. So is the time
    /// that stages slept: they would sleep on any other worker too, and keep its thread from other tasks.
    pub fn take(&mut self, stepping: Vec<(TaskId, Duration)>, waits: Waits, is_behind: bool) -> LoadReport {
        let ended = std::mem::replace(self, Meter::start());
        let period = self.since - ended.since;
        let (cpu, queued) = (self.cpu_then - ended.cpu_then, self.queued_then.saturating_sub(ended.queued_then));
        // Only the samples tell a stage's sleep from a pause of the process, and only the clocks say how long it was.
        let unexplained = period.saturating_sub(cpu + queued + ended.idle + waits.for_rows);
        let used = cpu + unexplained.min(waits.sampled_sleep * SAMPLING_ERROR);
        let all_steps = stepping.iter().map(|(_, time)| *time).sum::<Duration>().max(Duration::from_nanos(1));
        let permille =
            |time: Duration| (1000.0 * used.div_duration_f32(period) * time.div_duration_f32(all_steps)) as u16;
        let loss = period.saturating_sub(used + ended.idle).div_duration_f32(period);
        self.usual_loss = (ended.usual_loss * 3.0 + loss) / 4.0;
        let for_core = (loss - waits.for_rows.div_duration_f32(period)).max(0.0);
        self.processor_loss = for_core.max((ended.processor_loss * 3.0 + for_core) / 4.0);
        LoadReport {
            lost_percent: if waits.for_files { 0 } else { (100.0 * loss) as u8 },
            is_behind,
            tasks: stepping.into_iter().map(|(task, time)| (task, permille(time))).collect(),
            ..LoadReport::default()
        }
    }
}

/// How long this thread has ever waited for a core, or zero if the kernel does not say.
fn time_queued() -> Duration {
    let stat = std::fs::read_to_string("/proc/thread-self/schedstat").unwrap_or_default();
    Duration::from_nanos(stat.split(' ').nth(1).and_then(|nanos| nanos.parse().ok()).unwrap_or(0))
}

fn thread_cpu() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().unwrap_or_default()
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The period is so long that whatever the thread did in it rounds to nothing.
    fn lose_a_period(meter: &mut Meter, for_files: bool) -> LoadReport {
        meter.since -= Duration::from_secs(1 << 30);
        meter.take(Vec::new(), Waits { sampled_sleep: Duration::ZERO, for_rows: Duration::ZERO, for_files }, false)
    }

    #[test]
    fn a_period_that_is_wholly_lost_is_said_to_be() {
        assert_eq!(lose_a_period(&mut Meter::start(), false).lost_percent, 100);
    }

    #[test]
    fn a_primary_that_lacks_its_files_is_spared_until_they_have_come_and_its_worker_still_knows_that_it_is_crowded() {
        let mut meter = Meter::start();
        assert_eq!([(); 2].map(|()| lose_a_period(&mut meter, true).lost_percent), [0, 0]);
        assert_eq!(meter.crowding(), 1.0);
        assert_eq!(lose_a_period(&mut meter, false).lost_percent, 100);
    }
}

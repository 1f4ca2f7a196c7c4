//! A source task's [read mark](tarn_protocol::Watermark::read_us): the latest time at which its store showed ends that the
//! task has since reached.
//!
//! So the mark stands still through a backlog, a stop or an outage of the store, however far the clock moves.

use super::{Origin, next_multiple_of};
use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;
use tarn_runtime::threads::BackgroundTask;
use tarn_threads::Mutex;

/// How often it looks. Each move of the mark costs every later task a step, even if the job is idle.
const INTERVAL_MIN: Duration = Duration::from_millis(500);
/// Each look lists every partition, so the tasks of a wide source look less often.
const INTERVAL_PER_TASK: Duration = Duration::from_millis(20);
/// Beyond this, every other sighting is dropped, and the mark moves in longer strides.
const SIGHTINGS_MAX: usize = 256;

pub(super) struct ReadMark {
    sightings: Arc<Mutex<Sightings>>,
    _looking: BackgroundTask,
}

/// Each of the task's partitions, with its end.
type Ends = Vec<(u32, u64)>;

#[derive(Default)]
struct Sightings {
    reached_us: u64,
    /// Those that the task has yet to reach, each with the time at which the store was asked.
    ahead: VecDeque<(u64, Ends)>,
}

impl ReadMark {
    pub fn start(origin: &Origin, (index, parallelism): (u32, u32)) -> ReadMark {
        let sightings = Arc::<Mutex<Sightings>>::default();
        let (Origin { process, input, stream, .. }, shared) = (origin.clone(), sightings.clone());
        let looking = async move {
            loop {
                let asked_us = process.clock.unix_us();
                // The fetching reports whatever is wrong with the store.
                if let Ok(ends) = input.end_offsets(&stream).await {
                    let own = (0..).zip(ends).filter(|(partition, _)| partition % parallelism == index);
                    shared.lock().add(asked_us, own.collect());
                    process.inbox.wake();
                }
                tokio::time::sleep_until(next_multiple_of(INTERVAL_MIN.max(INTERVAL_PER_TASK * parallelism))).await;
            }
        };
        ReadMark { sightings, _looking: BackgroundTask::start(&origin.process.stores, looking) }
    }

    /// The mark of a task that has read each partition up to `position_of` it. It is 0 until a sighting has been reached.
    pub fn at(&self, position_of: impl Fn(u32) -> u64) -> u64 {
        self.sightings.lock().reach(position_of)
    }
}

impl Sightings {
    fn add(&mut self, asked_us: u64, ends: Ends) {
        if self.ahead.len() == SIGHTINGS_MAX {
            self.ahead = self.ahead.drain(..).step_by(2).collect();
        }
        self.ahead.push_back((asked_us, ends));
    }

    fn reach(&mut self, position_of: impl Fn(u32) -> u64) -> u64 {
        let is_reached = |ends: &Ends| ends.iter().all(|(partition, end)| position_of(*partition) >= *end);
        while let Some((asked_us, _)) = self.ahead.pop_front_if(|(_, ends)| is_reached(ends)) {
            self.reached_us = asked_us;
        }
        self.reached_us
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_mark_follows_the_slowest_partition_of_a_source_that_never_catches_up() {
        let (mut sightings, mut mark_us) = (Sightings::default(), 0);
        for now_us in 0..10_000u64 {
            // Each partition gets a message every microsecond.
            sightings.add(now_us, vec![(0, now_us), (1, now_us)]);
            let slowest = now_us.saturating_sub(1000);
            mark_us = sightings.reach(|partition| if partition == 0 { now_us } else { slowest });
            assert!(mark_us <= slowest && sightings.ahead.len() <= SIGHTINGS_MAX);
        }
        assert!(mark_us >= 8000, "{mark_us}");
    }
}

//! The pace of a look at the control store that every worker repeats.
//!
//! Workers start together, and all lose a coordinator at the same moment. If each then looked as often as a small job's
//! workers do, they would fill the control store just when a leader has to write there (see `journal/a-thousand-workers.md`).

use std::time::Duration;

/// All workers together make one kind of look no more often than this.
const SPACING: Duration = Duration::from_millis(2);

/// Intervals that grow from the shortest to the longest.
pub struct Polling {
    /// The time over which all workers' looks are spread.
    round: Duration,
    range: [Duration; 2],
    growth: f32,
    next: Duration,
}

impl Polling {
    /// The longest interval holds however many `workers` there are, since a new coordinator waits only so long to be found.
    pub fn new(workers: u32, [shortest, longest]: [Duration; 2], growth: f32) -> Polling {
        let round = (SPACING * workers).min(longest);
        Polling { round, range: [shortest.max(round), longest], growth, next: shortest.max(round) }
    }

    /// The time until the next look.
    pub fn interval(&mut self) -> Duration {
        let longer = self.next.mul_f32(self.growth).min(self.range[1]);
        std::mem::replace(&mut self.next, longer)
    }

    /// Starts again from the shortest interval, after news that all workers have had. Gives the time until this one's turn.
    pub fn restart(&mut self) -> Duration {
        self.next = self.range[0];
        self.round.mul_f32(rand::random())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const RANGE: [Duration; 2] = [Duration::from_millis(20), Duration::from_secs(2)];

    #[test]
    fn a_small_job_looks_soon_and_a_large_one_at_most_500_times_a_second() {
        assert_eq!(Polling::new(8, RANGE, 2.0).interval(), RANGE[0]);
        for workers in [8, 60, 600, 1000] {
            let mut polling = Polling::new(workers, RANGE, 2.0);
            assert_eq!(std::iter::repeat_with(|| polling.interval()).nth(10), Some(RANGE[1]));
            polling.restart();
            assert!(polling.interval() * 500 >= Duration::from_secs(1) * workers);
        }
    }

    #[test]
    fn no_number_of_workers_passes_the_longest_interval() {
        let mut polling = Polling::new(10_000, RANGE, 2.0);
        assert!(polling.restart() <= RANGE[1]);
        assert_eq!(polling.interval(), RANGE[1]);
    }
}

//! Every threshold by which health is judged. Times are fractions and multiples of the `silence` setting.

use crate::{Config, Safeguard};
use std::ops::Range;
use std::time::Duration;

#[derive(Clone)]
pub(in crate::coordinator) struct Policy {
    /// The setting itself: the longest that heartbeats are waited for, and how long a guess that nobody has confirmed
    /// must last.
    pub silence: Duration,
    /// The shortest that they are waited for. It is four heartbeats, so that one lost packet is no failure.
    pub least_silence: Duration,
    /// Whether the wait may be shorter than `silence`.
    pub adapts_silence: bool,
    /// The time between heartbeats.
    pub heartbeat: Duration,
    /// How long both ends of a link must complain. Both are running, so this only lets other workers have their say.
    pub mutual_wait: Duration,
    /// How long other workers get to confirm or contradict what one has said.
    pub witness_wait: Duration,
    /// How long the effects of an event take to show everywhere: a broker's return, a restart, or a failure's backlog.
    pub settling: Duration,
    /// How long a silent worker is hoped for if the alternative is a rollback, and an evicted one is first kept out.
    pub return_wait: Duration,
    /// How much longer a guess must last when it has a likelier cause than a failure: a start, or overload. It is also
    /// the least time between evictions beyond the ration, and the first wait for primaries.
    pub patience: Duration,
    /// How long a start, a broker's return, lost time or a false suspicion goes on excusing lateness.
    pub aftermath: Duration,
    /// How long a guess may hold the job up before it is worth a rollback. It is also the longest that a host is kept
    /// out or kept from primaries, and about how long a late heartbeat is remembered.
    pub last_resort: Duration,
    /// The same by a worker's tally, which outlasts stalls and leaders. A new leader knows nothing of a start, of a broker's
    /// return or of earlier allowances, so this allows for them.
    pub last_resort_by_tally: Duration,
    /// A host that has not failed for this long has a clean record again.
    pub memory: Duration,
    /// A worker is starved if it loses at least the end of this range of its time, while most lose less than its start.
    pub lost_percent: Range<u8>,
    /// Where four workers share a core, the one that always has work loses that much with nothing wrong. It is known by
    /// getting at least this much of a core,
    pub fair_permille: u32,
    /// and about what the average worker uses.
    pub fair_percent_of_average: Range<u32>,
    /// How many hosts may be evicted on a guess before the next cut is complete: as many as the job tolerates.
    pub ration: usize,
    without: Option<Safeguard>,
}

impl Policy {
    pub fn new(config: &Config) -> Policy {
        let silence = config.silence;
        Policy {
            silence,
            least_silence: config.least_silence(),
            adapts_silence: config.adapts_silence,
            heartbeat: config.heartbeat_interval(),
            mutual_wait: silence / 4,
            witness_wait: silence / 2,
            settling: silence * 2,
            return_wait: silence * 4,
            patience: silence * 8,
            aftermath: silence * 20,
            last_resort: silence * 60,
            last_resort_by_tally: silence * 88,
            memory: silence * 600,
            lost_percent: 30..70,
            fair_permille: 150,
            fair_percent_of_average: 80..200,
            ration: config.tolerate.max(1),
            without: config.without,
        }
    }

    /// A wait that has doubled so many times.
    pub fn doubled(&self, first: Duration, times: u32) -> Duration {
        first.saturating_mul(2u32.saturating_pow(times)).min(self.last_resort)
    }

    pub fn keeps(&self, safeguard: Safeguard) -> bool {
        self.without != Some(safeguard)
    }
}

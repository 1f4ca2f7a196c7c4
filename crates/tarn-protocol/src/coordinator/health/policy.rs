//! Every threshold by which health is judged. Times are fractions and multiples of the `silence` setting.

use crate::{Config, Safeguard};
use std::time::Duration;

#[derive(Clone)]
pub(in crate::coordinator) struct Policy {
    /// The setting itself: the longest that heartbeats are waited for, unless evictions have been in vain.
    pub silence: Duration,
    /// The shortest that they are waited for. It is four heartbeats, so that one lost packet is no failure.
    pub least_silence: Duration,
    /// Whether the wait may be shorter than `silence`.
    pub adapts_silence: bool,
    /// The time between heartbeats.
    pub heartbeat: Duration,
    /// How long after the first worker has found a new coordinator the last will have.
    pub discovery: Duration,
    /// The least waiting that a takeover is worth: as a rule, and in a job that is cold or overloaded.
    pub price: Duration,
    pub high_price: Duration,
    /// The most. A stall that never ends must still be over within four silences.
    pub top_price: Duration,
    /// A disk that takes less than this over a write is never called slow.
    pub slow_write: Duration,
    /// How long other workers get to confirm or contradict what one has said.
    pub witness_wait: Duration,
    /// How long the effects of an event take to show everywhere: a broker's return, a restart, or a failure's backlog.
    pub settling: Duration,
    /// How long a silent worker is hoped for if the alternative is a rollback, and an evicted one is first kept out.
    pub return_wait: Duration,
    /// How long a start may take, and a backlog last before it counts as overload. It is also the least
    /// time between evictions beyond the ration, and the first wait for primaries.
    pub patience: Duration,
    /// How long a start, or the return of a broker or a disk, goes on excusing lateness.
    pub aftermath: Duration,
    /// How long a stall may hold the job up before it is worth a rollback. It is also the longest that a host is kept
    /// out of a small job or kept from primaries, and about how long a late heartbeat is remembered.
    pub last_resort: Duration,
    /// The same by a worker's tally, which outlasts stalls and leaders. A new leader knows nothing of a start, of a broker's
    /// return or of earlier allowances, so this allows for them.
    pub last_resort_by_tally: Duration,
    /// For how long one spell of trouble with a store puts off moves for balance.
    pub unrest_max: Duration,
    /// The longest that a job with many hosts keeps one out. Its record must outlast that.
    pub exile_max: Duration,
    /// A host that has not failed for this long has a clean record again.
    pub memory: Duration,
    /// How many hosts may fail together.
    pub tolerate: usize,
    /// How many hosts may be evicted early before the next cut is complete: as many as the job tolerates.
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
            discovery: config.discovery_interval + silence,
            price: silence * 2 / 5,
            high_price: silence * 4 / 5,
            top_price: silence * 8 / 5,
            slow_write: silence / 4,
            witness_wait: silence / 2,
            settling: silence * 2,
            return_wait: silence * 4,
            patience: silence * 8,
            aftermath: silence * 20,
            last_resort: silence * 60,
            last_resort_by_tally: silence * 88,
            unrest_max: silence * 120,
            exile_max: silence * 300,
            memory: silence * 600,
            tolerate: config.tolerate,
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

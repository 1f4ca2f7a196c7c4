//! How the brokers are coping, judged by how long the ledger's appends take.
//!
//! Those are made at every tick and wait for nothing but replicas, whereas a fetch also waits for input.

use std::time::Duration;

/// A smoothed latency and its smoothed deviation, kept as TCP keeps a round-trip time (RFC 6298).
#[derive(Clone, Copy, Default)]
pub struct Latency {
    pub mean: Duration,
    deviation: Duration,
}

impl Latency {
    /// An append that takes longer has sat out a failover, which says nothing of the load.
    const SAMPLE_MAX: Duration = Duration::from_secs(1);

    pub fn record(&mut self, sample: Duration) {
        let sample = sample.min(Latency::SAMPLE_MAX);
        self.deviation = (self.deviation * 3 + self.mean.abs_diff(sample)) / 4;
        self.mean = (self.mean * 7 + sample) / 8;
    }

    /// A time that few appends exceed.
    pub fn unusual(self) -> Duration {
        self.mean + self.deviation * 4
    }
}

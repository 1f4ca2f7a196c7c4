//! Stores that are small servers, as MinIO's are. Each answers at once when it is idle, and shares its speed among its reads.

use super::CATCHING_UP_MAX;
use parking_lot::Mutex;
use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;
use tokio::time::{Instant, sleep_until};

/// The reads of a server take turns of this size.
const TURN_BYTES: u64 = 256 << 10;

/// By their buckets' names.
#[derive(Default)]
pub(super) struct Servers(Mutex<HashMap<String, Arc<Server>>>);

pub(super) struct Server {
    bytes_per_second: u64,
    /// A shorter read costs as much. MinIO reads and checks a whole block of its own for a few bytes.
    least_read_bytes: u64,
    free_at: Mutex<Instant>,
}

impl Servers {
    pub fn limit(&self, speeds: impl Iterator<Item = (String, u64)>, least_read_bytes: u64) {
        let server = |bytes_per_second| Server { bytes_per_second, least_read_bytes, free_at: Instant::now().into() };
        self.0.lock().extend(speeds.map(|(bucket, speed)| (bucket, server(speed).into())));
    }

    pub fn of(&self, bucket: &str) -> Option<Arc<Server>> {
        self.0.lock().get(bucket).cloned()
    }
}

impl Server {
    /// Ends when it has done the work of a read.
    pub async fn read(&self, size_bytes: u64) {
        let mut left_bytes = size_bytes.max(self.least_read_bytes);
        while left_bytes > 0 {
            let turn_bytes = left_bytes.min(TURN_BYTES);
            left_bytes -= turn_bytes;
            sleep_until(self.take_turn(turn_bytes)).await;
        }
    }

    fn take_turn(&self, size_bytes: u64) -> Instant {
        let (mut free_at, seconds) = (self.free_at.lock(), size_bytes as f64 / self.bytes_per_second as f64);
        *free_at = (*free_at).max(Instant::now() - CATCHING_UP_MAX) + Duration::from_secs_f64(seconds);
        *free_at
    }
}

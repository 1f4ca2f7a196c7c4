//! What a client's threads share.

use super::acknowledgements::Acknowledgements;
use super::wire::Progress;
use crate::clock::now_us;
use crate::transport::Stop;
use crate::waits::{Timeline, Waits};
use crate::workload::Workload;
use parking_lot::{Mutex, RwLock};
use std::sync::Arc;
use std::sync::atomic::AtomicU64;

pub struct Shared {
    pub workload: RwLock<Arc<Workload>>,
    pub progress: Mutex<Progress>,
    pub stop: Stop,
    /// The waits since the last remark to the judge: by when their payments were due, and counted from the acknowledgement.
    pub waits: Mutex<(Timeline, Waits)>,
    pub acknowledgements: Acknowledgements,
    /// The output that is seen from this time on is read again.
    pub reread_from_us: AtomicU64,
    /// Added to this machine's clock, it gives the judge's.
    pub offset_us: i64,
}

impl Shared {
    /// The judge's clock, by which every client sends and sees.
    pub fn now_us(&self) -> u64 {
        now_us().saturating_add_signed(self.offset_us)
    }
}

//! What a client's threads share.

use super::wire::Progress;
use crate::clock::now_us;
use crate::transport::Stop;
use crate::waits::Waits;
use crate::workload::Workload;
use parking_lot::{Mutex, RwLock};
use std::sync::Arc;

pub struct Shared {
    pub workload: RwLock<Arc<Workload>>,
    pub progress: Mutex<Progress>,
    pub stop: Stop,
    pub waits: Mutex<Waits>,
    /// Added to this machine's clock, it gives the judge's.
    pub offset_us: i64,
}

impl Shared {
    /// The judge's clock, by which every client sends and sees.
    pub fn now_us(&self) -> u64 {
        now_us().saturating_add_signed(self.offset_us)
    }
}

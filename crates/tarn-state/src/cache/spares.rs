//! Full-sized segments whose pages have already been touched.
//!
//! The first touch of a huge page can take milliseconds in a virtual machine, so a growing state has another thread
//! pay for it. There are no spares until some state is large enough to ask for one.

use super::arena::SEGMENT_BYTES_MAX;
use std::sync::Arc;
use tarn_threads::CeilingMutex;

const SPARES_MAX: usize = 6;

/// Shared by all the states of a pool.
#[derive(Clone, Default)]
pub(crate) struct Spares(Arc<CeilingMutex<Stock>>);

#[derive(Default)]
struct Stock {
    segments: Vec<Vec<u8>>,
    has_run_low: bool,
    is_restocking: bool,
}

impl Spares {
    pub(super) fn take(&self) -> Option<Vec<u8>> {
        self.0.with(|stock| {
            stock.has_run_low |= stock.segments.len() <= SPARES_MAX / 2;
            stock.segments.pop()
        })
    }

    /// Keeps a used segment, if it is of the right size and there is room. True if there is room for more.
    pub(super) fn give(&self, mut segment: Vec<u8>) -> bool {
        self.0.with(|stock| {
            if segment.capacity() == SEGMENT_BYTES_MAX && stock.segments.len() < SPARES_MAX {
                segment.clear();
                stock.segments.push(segment);
            }
            stock.segments.len() < SPARES_MAX
        })
    }

    /// The work of making more, if that is needed and nobody is at it.
    pub fn restocking(&self) -> Option<impl FnOnce() + Send + 'static> {
        if self.0.with(|stock| !stock.has_run_low || std::mem::replace(&mut stock.is_restocking, true)) {
            return None;
        }
        let spares = self.clone();
        Some(move || {
            // Not zeros, which the allocator could give without touching anything.
            while spares.give(vec![1; SEGMENT_BYTES_MAX]) {}
            spares.0.with(|stock| (stock.has_run_low, stock.is_restocking) = (false, false));
        })
    }

    pub fn size_bytes(&self) -> usize {
        self.0.with(|stock| stock.segments.len()) * SEGMENT_BYTES_MAX
    }
}

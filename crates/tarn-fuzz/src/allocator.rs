//! The allocator of every test binary that fuzzes. It counts what each thread asks for, touched or not.

#![allow(unsafe_code)]

use std::alloc::{GlobalAlloc, Layout, System};
use std::cell::Cell;

#[global_allocator]
static ALLOCATOR: Counting = Counting;

thread_local! {
    static USAGE: Cell<Usage> = const { Cell::new(Usage::NONE) };
}

#[derive(Clone, Copy)]
pub struct Usage {
    pub allocations: usize,
    /// Taken less given back, and the most that this has been.
    held_bytes: isize,
    pub peak_bytes: isize,
}

impl Usage {
    const NONE: Usage = Usage { allocations: 0, held_bytes: 0, peak_bytes: 0 };
}

/// The result of `work`, and what it asked for.
pub fn usage_of<T>(work: impl FnOnce() -> T) -> (T, Usage) {
    USAGE.set(Usage::NONE);
    (work(), USAGE.get())
}

fn count(change_bytes: isize) {
    let before = USAGE.get();
    let held_bytes = before.held_bytes.saturating_add(change_bytes);
    let allocations = before.allocations + usize::from(change_bytes > 0);
    USAGE.set(Usage { allocations, held_bytes, peak_bytes: before.peak_bytes.max(held_bytes) });
}

struct Counting;

// SAFETY: every call goes to `System` unchanged, and counting neither allocates nor panics.
unsafe impl GlobalAlloc for Counting {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        count(layout.size() as isize);
        unsafe { System.alloc(layout) }
    }

    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        count(layout.size() as isize);
        unsafe { System.alloc_zeroed(layout) }
    }

    unsafe fn realloc(&self, old: *mut u8, layout: Layout, new_bytes: usize) -> *mut u8 {
        count(new_bytes as isize - layout.size() as isize);
        unsafe { System.realloc(old, layout, new_bytes) }
    }

    unsafe fn dealloc(&self, old: *mut u8, layout: Layout) {
        count(-(layout.size() as isize));
        unsafe { System.dealloc(old, layout) }
    }
}

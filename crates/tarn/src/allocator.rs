//! mimalloc, behind a few of each thread's most recently freed blocks.
//!
//! mimalloc uses a freed block again only once the rest of its page has been used. So a record's short-lived strings and
//! lists would each wait for memory that has left the processor's cache. `journal/allocator.md` has the figures.
#![expect(unsafe_code)]

use mimalloc::MiMalloc;
use std::alloc::{GlobalAlloc, Layout};
use std::cell::Cell;
use std::ptr::{self, NonNull};

/// A small block's size and address are multiples of this.
const GRAIN_BYTES: usize = 16;
const SMALL_BYTES_MAX: usize = 2 << 10;
/// A thread keeps at most this much of each size.
pub static mut STACK_BYTES_MAX: usize = 0;

pub(crate) struct Allocator;

/// Free blocks of one size, newest first. Each starts with the address of the next.
struct Stack {
    top: Cell<Option<NonNull<u8>>>,
    size_bytes: Cell<usize>,
}

struct Stacks([Stack; SMALL_BYTES_MAX / GRAIN_BYTES]);

thread_local! {
    static STACKS: Stacks = const { Stacks([const { Stack { top: Cell::new(None), size_bytes: Cell::new(0) } }; _]) };
}

/// A size of small blocks, by its place among the [`Stacks`].
#[derive(Clone, Copy, PartialEq)]
struct Class(usize);

impl Class {
    #[inline(always)]
    fn of(layout: Layout) -> Option<Class> {
        let last_byte = layout.size().wrapping_sub(1);
        (last_byte < SMALL_BYTES_MAX && layout.align() <= GRAIN_BYTES).then_some(Class(last_byte / GRAIN_BYTES))
    }

    #[inline(always)]
    fn layout(self) -> Layout {
        // SAFETY: the grain is a power of two, and the size is small.
        unsafe { Layout::from_size_align_unchecked((self.0 + 1) * GRAIN_BYTES, GRAIN_BYTES) }
    }
}

impl Stacks {
    #[inline(always)]
    fn pop(&self, class: Class) -> Option<*mut u8> {
        let stack = &self.0[class.0];
        let block = stack.top.get()?;
        // SAFETY: the stack owns the block, and `push` has written the address there.
        stack.top.set(unsafe { block.cast().read() });
        stack.size_bytes.update(|size_bytes| size_bytes - class.layout().size());
        Some(block.as_ptr())
    }

    /// Gives whether it had room.
    ///
    /// # Safety
    /// mimalloc must have given the block for the class's layout, and nothing else may use it any more.
    #[inline(always)]
    unsafe fn push(&self, class: Class, block: *mut u8) -> bool {
        let stack = &self.0[class.0];
        let size_bytes = stack.size_bytes.get() + class.layout().size();
        if size_bytes > unsafe { STACK_BYTES_MAX } {
            return false;
        }
        // SAFETY: the block has the size and the alignment for an address.
        unsafe { block.cast::<Option<NonNull<u8>>>().write(stack.top.replace(NonNull::new(block))) };
        stack.size_bytes.set(size_bytes);
        true
    }
}

impl Drop for Stacks {
    fn drop(&mut self) {
        for class in (0..self.0.len()).map(Class) {
            while let Some(block) = self.pop(class) {
                // SAFETY: see `push`.
                unsafe { MiMalloc.dealloc(block, class.layout()) };
            }
        }
    }
}

// SAFETY: a small block always comes from mimalloc, and goes back, with its class's layout, which covers the caller's. Any
// other goes with the caller's own. A thread whose stacks have been dropped uses mimalloc alone.
unsafe impl GlobalAlloc for Allocator {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        let class = Class::of(layout);
        let recent = class.and_then(|class| STACKS.try_with(|stacks| stacks.pop(class)).ok()?);
        recent.unwrap_or_else(|| unsafe { MiMalloc.alloc(class.map_or(layout, Class::layout)) })
    }

    #[inline]
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        let class = Class::of(layout);
        if class.is_none_or(|class| STACKS.try_with(|stacks| unsafe { stacks.push(class, block) }) != Ok(true)) {
            unsafe { MiMalloc.dealloc(block, class.map_or(layout, Class::layout)) };
        }
    }

    #[inline]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        if Class::of(layout).is_none() {
            return unsafe { MiMalloc.alloc_zeroed(layout) };
        }
        let block = unsafe { self.alloc(layout) };
        if !block.is_null() {
            unsafe { block.write_bytes(0, layout.size()) };
        }
        block
    }

    #[inline]
    unsafe fn realloc(&self, block: *mut u8, old: Layout, size_bytes: usize) -> *mut u8 {
        let new = unsafe { Layout::from_size_align_unchecked(size_bytes, old.align()) };
        match (Class::of(old), Class::of(new)) {
            (None, None) => unsafe { MiMalloc.realloc(block, old, size_bytes) },
            (old_class, new_class) if old_class == new_class => block,
            _ => unsafe {
                let moved = self.alloc(new);
                if !moved.is_null() {
                    ptr::copy_nonoverlapping(block, moved, old.size().min(size_bytes));
                    self.dealloc(block, old);
                }
                moved
            },
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A block's address, its layout, and the byte that it is filled with.
    type Filled = (usize, Layout, u8);

    fn holds(block: *mut u8, size_bytes: usize, byte: u8) -> bool {
        unsafe { std::slice::from_raw_parts(block, size_bytes) }.iter().all(|other| *other == byte)
    }

    fn churn(seed: u64, mut live: Vec<Filled>) -> Vec<Filled> {
        let mut random = fastrand::Rng::with_seed(seed);
        for _ in 0..20_000 {
            let most_bytes = [40, 2 * SMALL_BYTES_MAX][random.usize(..2)];
            let (size_bytes, byte) = (random.usize(1..=most_bytes), random.u8(1..));
            let (block, align) = if live.len() < random.usize(1..500) {
                let layout = Layout::from_size_align(size_bytes, 1 << random.u8(..8)).unwrap();
                let block = unsafe { Allocator.alloc_zeroed(layout) };
                assert!(holds(block, size_bytes, 0));
                (block, layout.align())
            } else {
                let (address, old, byte) = live.swap_remove(random.usize(..live.len()));
                assert!(holds(address as *mut u8, old.size(), byte));
                if random.bool() {
                    unsafe { Allocator.dealloc(address as *mut u8, old) };
                    continue;
                }
                let block = unsafe { Allocator.realloc(address as *mut u8, old, size_bytes) };
                assert!(holds(block, old.size().min(size_bytes), byte));
                (block, old.align())
            };
            assert!(block.addr().is_multiple_of(align));
            unsafe { block.write_bytes(byte, size_bytes) };
            live.push((block as usize, Layout::from_size_align(size_bytes, align).unwrap(), byte));
        }
        live
    }

    #[test]
    fn blocks_stay_aligned_and_apart_as_they_are_resized_and_outlive_their_threads() {
        let live = (0..4).fold(Vec::new(), |live, seed| std::thread::spawn(move || churn(seed, live)).join().unwrap());
        assert!(live.into_iter().all(|(address, layout, byte)| holds(address as *mut u8, layout.size(), byte)));
    }

    #[test]
    fn the_block_that_was_freed_last_is_given_first() {
        let layout = Layout::new::<[u8; 100]>();
        let blocks = [(); 3].map(|()| unsafe { Allocator.alloc(layout) });
        blocks.iter().rev().for_each(|block| unsafe { Allocator.dealloc(*block, layout) });
        assert_eq!([(); 3].map(|()| unsafe { Allocator.alloc(layout) }), blocks);
    }
}

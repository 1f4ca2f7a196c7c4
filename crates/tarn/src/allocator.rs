//! mimalloc, behind a few small blocks that each task's thread keeps for itself.
//!
//! mimalloc gives out all of a page's free blocks before any that has just been freed. So a job that makes and drops a few
//! strings for each record walks through megabytes, and misses the processor's cache on most allocations. Here the block
//! that was freed last is used first. See `journal/one-loop.md`.
#![expect(unsafe_code)]

use mimalloc::MiMalloc;
use std::alloc::{GlobalAlloc, Layout};
use std::cell::Cell;
use std::ptr::null_mut;

const WORD_BYTES: usize = size_of::<usize>();
const BLOCK_BYTES_MAX: usize = 512;
/// Of each size. A thread thus keeps about half a megabyte at most.
const BLOCKS_MAX: usize = 32;

pub(crate) struct Recycling;

/// Free blocks of one size. Each starts with a pointer to the next.
struct Stack {
    top: Cell<*mut u8>,
    /// How many more it may take. That is none on a thread that has not [begun](recycle_on_this_thread), or is ending.
    room: Cell<usize>,
}

thread_local! {
    /// By size in words, less one. It has no destructor, so it can be used for as long as the thread allocates.
    static STACKS: [Stack; BLOCK_BYTES_MAX / WORD_BYTES] =
        const { [const { Stack { top: Cell::new(null_mut()), room: Cell::new(0) } }; _] };
    static KEEPER: Keeper = Keeper::new();
}

/// Frees a thread's blocks when it ends.
struct Keeper;

impl Keeper {
    fn new() -> Keeper {
        STACKS.with(|stacks| stacks.iter().for_each(|stack| stack.room.set(BLOCKS_MAX)));
        Keeper
    }
}

impl Drop for Keeper {
    fn drop(&mut self) {
        STACKS.with(|stacks| {
            for (words, stack) in (1..).zip(stacks) {
                let layout = Layout::array::<usize>(words).expect("it is small");
                // SAFETY: mimalloc has made each block, and frees it whatever its alignment was.
                std::iter::from_fn(|| stack.pop(1)).for_each(|block| unsafe { MiMalloc.dealloc(block, layout) });
                stack.room.set(0);
            }
        });
    }
}

pub(crate) fn recycle_on_this_thread() {
    let _ = KEEPER.try_with(|_| ());
}

impl Stack {
    #[inline(always)]
    fn pop(&self, align: usize) -> Option<*mut u8> {
        let block = Some(self.top.get()).filter(|top| !top.is_null() && top.addr() & (align - 1) == 0)?;
        // SAFETY: `push` has written this pointer, and nothing else has the block.
        self.top.set(unsafe { block.cast::<*mut u8>().read() });
        self.room.update(|room| room + 1);
        Some(block)
    }

    /// Gives whether it has taken the block, which must be free, and of the stack's size.
    #[inline(always)]
    unsafe fn push(&self, block: *mut u8) -> bool {
        let Some(room) = self.room.get().checked_sub(1) else { return false };
        // SAFETY: every small block has been made of whole, aligned words.
        unsafe { block.cast::<*mut u8>().write(self.top.replace(block)) };
        self.room.set(room);
        true
    }
}

/// The place among the stacks, which is beyond them for a large block.
#[inline(always)]
fn place_of(size_bytes: usize) -> usize {
    size_bytes.wrapping_sub(1) / WORD_BYTES
}

/// What mimalloc is asked for, so that a small block suits any size of its stack.
#[inline(always)]
fn in_words(layout: Layout) -> Layout {
    if layout.size() > BLOCK_BYTES_MAX {
        return layout;
    }
    // SAFETY: the alignment is still a power of two, and the size is far from overflowing.
    unsafe {
        Layout::from_size_align_unchecked(layout.size().next_multiple_of(WORD_BYTES), layout.align().max(WORD_BYTES))
    }
}

// SAFETY: every block comes from mimalloc. A small one is given out again only after it has been freed, for a layout of as
// many words whose alignment it has.
unsafe impl GlobalAlloc for Recycling {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        let kept = STACKS.with(|stacks| stacks.get(place_of(layout.size()))?.pop(layout.align()));
        kept.unwrap_or_else(|| unsafe { MiMalloc.alloc(in_words(layout)) })
    }

    #[inline]
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        if !STACKS.with(|stacks| stacks.get(place_of(layout.size())).is_some_and(|stack| unsafe { stack.push(block) }))
        {
            unsafe { MiMalloc.dealloc(block, in_words(layout)) }
        }
    }

    #[inline]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        let kept = STACKS.with(|stacks| stacks.get(place_of(layout.size()))?.pop(layout.align()));
        let cleared = kept.inspect(|block| unsafe { block.write_bytes(0, layout.size()) });
        cleared.unwrap_or_else(|| unsafe { MiMalloc.alloc_zeroed(in_words(layout)) })
    }

    #[inline]
    unsafe fn realloc(&self, block: *mut u8, layout: Layout, new_bytes: usize) -> *mut u8 {
        unsafe {
            if layout.size().min(new_bytes) > BLOCK_BYTES_MAX {
                return MiMalloc.realloc(block, layout, new_bytes);
            }
            let new = self.alloc(Layout::from_size_align_unchecked(new_bytes, layout.align()));
            if !new.is_null() {
                new.copy_from_nonoverlapping(block, layout.size().min(new_bytes));
                self.dealloc(block, layout);
            }
            new
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn blocks_are_aligned_and_keep_their_contents() {
        recycle_on_this_thread();
        let (mut random, mut live) = (fastrand::Rng::with_seed(1), Vec::<(*mut u8, Layout, u8)>::new());
        let has = |block, size_bytes, byte| {
            unsafe { std::slice::from_raw_parts(block, size_bytes) }.iter().all(|it| *it == byte)
        };
        for _ in 0..50_000 {
            let size_bytes = 1 + random.usize(..700).min(random.usize(..700));
            let fresh = Layout::from_size_align(size_bytes, 1 << random.u8(..7)).unwrap();
            let old = (live.len() > random.usize(..300)).then(|| live.swap_remove(random.usize(..live.len())));
            let (block, layout) = match (old, random.bool()) {
                (None, false) => (unsafe { Recycling.alloc(fresh) }, fresh),
                (None, true) => {
                    let block = unsafe { Recycling.alloc_zeroed(fresh) };
                    assert!(has(block, size_bytes, 0));
                    (block, fresh)
                }
                (Some((block, layout, byte)), false) => {
                    assert!(has(block, layout.size(), byte));
                    unsafe { Recycling.dealloc(block, layout) };
                    continue;
                }
                (Some((block, layout, byte)), true) => {
                    let block = unsafe { Recycling.realloc(block, layout, size_bytes) };
                    assert!(has(block, layout.size().min(size_bytes), byte));
                    (block, Layout::from_size_align(size_bytes, layout.align()).unwrap())
                }
            };
            assert!(block.addr().is_multiple_of(layout.align()));
            let byte = random.u8(1..);
            unsafe { block.write_bytes(byte, size_bytes) };
            live.push((block, layout, byte));
        }
    }

    #[test]
    fn the_block_that_was_freed_last_is_used_first() {
        recycle_on_this_thread();
        let layout = Layout::new::<[u64; 3]>();
        let blocks = [(); 3].map(|()| unsafe { Recycling.alloc(layout) });
        blocks.iter().rev().for_each(|block| unsafe { Recycling.dealloc(*block, layout) });
        assert_eq!([(); 3].map(|()| unsafe { Recycling.alloc(layout) }), blocks);
    }
}

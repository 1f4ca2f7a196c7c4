//! Hints that let the cache misses of a batch overlap.

const LINE_BYTES: usize = 64;
/// Beyond this the processor's own prefetcher has taken over.
const STRETCH_BYTES_MAX: usize = 2560;

/// Starts loading the first lines of a stretch of memory. Any address will do.
#[inline(always)]
pub(super) fn stretch(start: *const u8, length_bytes: usize) {
    // The number of hints depends on the length alone, so the loop's end is predicted.
    let (mut offset, last) = (0, length_bytes.clamp(1, STRETCH_BYTES_MAX) - 1);
    while offset < last {
        line(start.wrapping_add(offset));
        offset += LINE_BYTES;
    }
    line(start.wrapping_add(last));
}

/// Starts loading the stretch that is as long as `bytes` and begins `lead_bytes` later, whatever lies there.
#[inline(always)]
pub fn prefetch_ahead(bytes: &[u8], lead_bytes: usize) {
    stretch(bytes.as_ptr().wrapping_add(lead_bytes), bytes.len());
}

/// Starts loading a value, but not what it points to.
#[inline(always)]
pub fn prefetch_value<T>(value: &T) {
    stretch(std::ptr::from_ref(value).cast(), size_of::<T>());
}

#[inline(always)]
#[cfg(target_arch = "x86_64")]
#[expect(unsafe_code)]
fn line(address: *const u8) {
    use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};
    // SAFETY: every x86-64 processor has the instruction, which neither faults nor changes what the program sees.
    unsafe { _mm_prefetch::<_MM_HINT_T0>(address.cast()) }
}

#[cfg(not(target_arch = "x86_64"))]
fn line(_address: *const u8) {}

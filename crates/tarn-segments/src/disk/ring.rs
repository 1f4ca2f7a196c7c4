//! Reads through io_uring, with one system call and one waking for a whole batch. Each thread has a ring of its own.

use super::Request;
use io_uring::{IoUring, opcode, types};
use rustix::io::Errno;
use std::cell::RefCell;
use std::os::fd::AsRawFd;
use std::sync::Once;

/// This many of a thread's reads can wait for the disk at once.
const DEPTH: usize = 256;

thread_local! {
    static RING: RefCell<Option<IoUring>> = RefCell::new(open());
}

fn open() -> Option<IoUring> {
    static WARNING: Once = Once::new();
    // With these flags, which Linux has from 6.1 on, a completion does not wake the thread until the last has come.
    let quiet = IoUring::builder().setup_single_issuer().setup_defer_taskrun().build(DEPTH as u32);
    let warn = |error: &std::io::Error| {
        WARNING.call_once(|| {
            tracing::info!(%error, "io_uring is not available, so threads read state from disk, which takes more CPU");
        });
    };
    quiet.or_else(|_| IoUring::new(DEPTH as u32)).inspect_err(warn).ok()
}

/// Marks the requests that it has served in full, which is none of them if the system allows no ring.
pub(super) fn read(requests: &mut [Request<'_>]) {
    RING.with_borrow_mut(|slot| {
        for requests in requests.chunks_mut(DEPTH) {
            slot.take_if(|ring| !serve(ring, requests));
        }
    });
}

/// False if the ring refused the requests. Its queue still points at their memory, so it must never be used again.
#[allow(unsafe_code)]
fn serve(ring: &mut IoUring, requests: &mut [Request<'_>]) -> bool {
    let mut unfinished = 0;
    for (place, request) in requests.iter_mut().enumerate().filter(|(_, request)| !request.is_done) {
        let (file, into) = (types::Fd(request.file.as_raw_fd()), &mut *request.into);
        let read = opcode::Read::new(file, into.as_mut_ptr(), into.len() as u32).offset(request.offset);
        // SAFETY: The file and the memory are borrowed for this call, which does not return while the kernel has a read.
        unsafe { ring.submission().push(&read.build().user_data(place as u64)) }.expect("the queue has room for all");
        unfinished += 1;
    }
    while unfinished > 0 {
        let refusal = ring.submit_and_wait(unfinished).err().and_then(|error| Errno::from_io_error(&error));
        for completion in ring.completion() {
            let request = &mut requests[completion.user_data() as usize];
            request.is_done = usize::try_from(completion.result()) == Ok(request.into.len());
            unfinished -= 1;
        }
        match refusal {
            None | Some(Errno::INTR) => {}
            Some(_) if ring.submission().len() == unfinished => return false,
            Some(Errno::AGAIN | Errno::BUSY | Errno::NOMEM) => std::thread::yield_now(),
            Some(error) => {
                // Unwinding would free memory that the kernel may still write to.
                tracing::error!(%error, "io_uring failed while it had reads under way");
                std::process::abort();
            }
        }
    }
    true
}

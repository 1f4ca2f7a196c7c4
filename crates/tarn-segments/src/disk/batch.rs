//! Many small reads at once: through io_uring, or by threads where a container forbids that.

use super::{Buffer, LocalFile, Request, ring};
use rayon::prelude::*;
use rustix::io::{ReadWriteFlags, preadv2};
use std::io::{self, IoSliceMut};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::sync::{Arc, LazyLock};

/// Without io_uring, this many of a process's reads can wait for the disk at once.
const THREADS: usize = 32;
/// Waking a thread costs more than a read, so each gets at least this many.
const READS_PER_THREAD_MIN: usize = 4;

static READERS: LazyLock<rayon::ThreadPool> = LazyLock::new(|| {
    tarn_threads::at_ordinary_priority(|| {
        let threads = rayon::ThreadPoolBuilder::new().num_threads(THREADS).thread_name(|_| "segment-read".to_owned());
        threads.build().expect("threads can be started")
    })
});

/// A range to read.
pub(crate) struct Wanted {
    pub file: Arc<LocalFile>,
    pub range: Range<u64>,
    pub wants_page_cache: bool,
}

/// Reads all the ranges, and returns where in `buffer` each is. An error comes with the place of the range that failed.
pub(crate) fn read_batch(
    wanted: &[Wanted],
    buffer: &mut Buffer,
    may_use_ring: bool,
) -> Result<Vec<Range<usize>>, (usize, io::Error)> {
    let ranges = wanted.iter().map(|wanted| (wanted.file.handle(wanted.wants_page_cache), &wanted.range));
    let alignment = ranges.clone().map(|(handle, _)| handle.sector_bytes as usize).max().unwrap_or(1);
    let total_bytes = ranges.clone().map(|(handle, range)| handle.widen(range).1.next_multiple_of(alignment)).sum();
    let mut room = buffer.room(total_bytes);
    let (mut requests, mut places) = (Vec::with_capacity(ranges.len()), Vec::with_capacity(ranges.len()));
    for (handle, range) in ranges {
        let ((offset, size_bytes, wanted), start) = (handle.widen(range), total_bytes - room.len());
        let own = room.split_off_mut(..size_bytes.next_multiple_of(alignment)).expect("there is room for each");
        let into = &mut own[..size_bytes];
        // What the page cache has needs no other thread, and so no waking.
        let is_done = handle.sector_bytes == 1
            && preadv2(&handle.file, &mut [IoSliceMut::new(into)], offset, ReadWriteFlags::NOWAIT) == Ok(size_bytes);
        requests.push(Request { file: &handle.file, offset, into, is_done });
        places.push(start + wanted.start..start + wanted.end);
    }
    if may_use_ring && requests.iter().filter(|request| !request.is_done).count() > 1 {
        ring::read(&mut requests);
    }
    // A read that failed or fell short in the ring is repeated here, which also finds its error.
    let mut left = Vec::from_iter(requests.into_iter().enumerate().filter(|(_, request)| !request.is_done));
    let read = |(place, request): &mut (usize, Request<'_>)| {
        request.file.read_exact_at(request.into, request.offset).map_err(|error| (*place, error))
    };
    if left.len() < 2 * READS_PER_THREAD_MIN {
        left.iter_mut().try_for_each(read)?;
    } else {
        READERS.install(|| left.par_iter_mut().with_min_len(READS_PER_THREAD_MIN).try_for_each(read))?;
    }
    Ok(places)
}

//! One batch of ranges on its way here. Each piece goes from source to source by itself, and the first answer counts.

use super::{Holder, Sources};
use bytes::Bytes;
use futures::future::{AbortHandle, BoxFuture, abortable};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;
use tarn_segments::{Error, RemoteRange, Result};
use tokio::time::{Instant, timeout_at};

/// A tail may have tens of megabytes. Its pieces come side by side, and from different holders.
const PIECE_BYTES: u64 = 1 << 20;
/// What one request to a holder may ask for.
const REQUEST_BYTES_MAX: u64 = PIECE_BYTES;
const REQUEST_RANGES_MAX: usize = 1024;
/// The next source is tried when a holder has been silent for this long, plus the time for the batch at the slowest rate.
const HOLDER_PATIENCE: Duration = Duration::from_millis(50);
const HOLDER_BYTES_PER_SECOND_MIN: f64 = 5e6;
/// A piece that waits for the store looks this often whether a holder has become ready, or its file has come.
const GLANCE: Duration = Duration::from_millis(100);
/// Bytes may be spoilt on their way. If the store gives bad ones this often, it is the object that is bad.
const BAD_ANSWERS_MAX: u32 = 3;

struct Batch<'a> {
    sources: &'a Sources,
    ranges: &'a [RemoteRange],
    is_awaited: bool,
    patience: Duration,
    /// Those of each range are next to each other, in order.
    pieces: Vec<Piece>,
    lacking: usize,
    attempts: FuturesUnordered<BoxFuture<'a, Outcome>>,
}

struct Piece {
    /// The place of the range that it is part of.
    owner: usize,
    range: Range<u64>,
    /// Those that are not asked again.
    tried: Vec<Arc<dyn Holder>>,
    /// Whether the last of those has yet to answer.
    awaits_holder: bool,
    awaits_disk: bool,
    /// Its read of the store, which ends as soon as another source has answered.
    awaits_store: Option<AbortHandle>,
    /// When to look for another source.
    due: Instant,
    /// With the holder that gave it, if one did.
    answer: Option<(Bytes, Option<Arc<dyn Holder>>)>,
}

enum Outcome {
    Disk(usize, Result<Option<Bytes>>),
    Holder(Arc<dyn Holder>, Vec<usize>, Result<Vec<Option<Bytes>>, String>),
    Store(usize, Result<Bytes>),
    Needless,
}

/// The bytes of each range, which match its checksums.
pub(super) async fn fetch(sources: &Sources, ranges: &[RemoteRange], is_awaited: bool) -> Result<Vec<Bytes>> {
    let _reading = is_awaited.then(|| sources.claims.reads.add());
    let (mut batch, mut bad_answers) = (Batch::new(sources, ranges, is_awaited), 0);
    loop {
        batch.gather().await?;
        let (mut answers, mut spoilt) = (Vec::with_capacity(ranges.len()), None);
        for (range, pieces) in ranges.iter().zip(batch.pieces.chunk_by_mut(|one, next| one.owner == next.owner)) {
            let bytes = joined(pieces);
            if !range.accepts(&bytes) {
                batch.lacking += pieces.len();
                let holders = Vec::from_iter(pieces.iter_mut().filter_map(|piece| piece.answer.take()?.1));
                holders.iter().for_each(|holder| holder.is_wrong("its bytes do not match their checksum"));
                spoilt = spoilt.or(holders.is_empty().then_some(range));
            }
            answers.push(bytes);
        }
        bad_answers += u32::from(spoilt.is_some());
        match spoilt {
            _ if batch.lacking == 0 => return Ok(answers),
            Some(RemoteRange { segment, range, .. }) if bad_answers == BAD_ANSWERS_MAX => {
                let reason = format!("has bytes {range:?} that do not match their checksum");
                return Err(segment.lost(segment.info().name.to_string(), reason));
            }
            _ => {}
        }
    }
}

fn joined(pieces: &[Piece]) -> Bytes {
    let mut parts = pieces.iter().map(|piece| &piece.answer.as_ref().expect("every piece has come").0);
    match pieces {
        [_] => parts.next().cloned().unwrap_or_default(),
        _ => Vec::from_iter(parts.map(|bytes| &bytes[..])).concat().into(),
    }
}

impl<'a> Batch<'a> {
    fn new(sources: &'a Sources, ranges: &'a [RemoteRange], is_awaited: bool) -> Batch<'a> {
        let (mut pieces, now) = (Vec::with_capacity(ranges.len()), Instant::now());
        for (owner, RemoteRange { range, .. }) in ranges.iter().enumerate() {
            let starts = (range.start..range.end.max(range.start + 1)).step_by(PIECE_BYTES as usize);
            pieces.extend(starts.map(|start| Piece {
                owner,
                range: start..range.end.min(start + PIECE_BYTES),
                tried: Vec::new(),
                awaits_holder: false,
                awaits_disk: false,
                awaits_store: None,
                due: now,
                answer: None,
            }));
        }
        let size_bytes: u64 = pieces.iter().map(Piece::size_bytes).sum();
        let patience = HOLDER_PATIENCE + Duration::from_secs_f64(size_bytes as f64 / HOLDER_BYTES_PER_SECOND_MIN);
        let (lacking, attempts) = (pieces.len(), FuturesUnordered::new());
        Batch { sources, ranges, is_awaited, patience, pieces, lacking, attempts }
    }

    /// Waits until every piece has an answer.
    async fn gather(&mut self) -> Result<()> {
        let mut due = Instant::now();
        while self.lacking > 0 {
            // An answer that has come counts first, so that a pause of this process is not taken for a holder's silence.
            match timeout_at(due, self.attempts.next()).await {
                Ok(Some(outcome)) => {
                    if !self.take(outcome)? {
                        due = self.ask();
                    }
                }
                Ok(None) | Err(_) => due = self.ask(),
            }
        }
        self.attempts.clear();
        for piece in &mut self.pieces {
            (piece.awaits_holder, piece.awaits_disk, piece.awaits_store, piece.due) =
                (false, false, None, Instant::now());
        }
        Ok(())
    }

    /// Asks the next source for each piece that is due. Returns when the next will be.
    fn ask(&mut self) -> Instant {
        let (now, mut requests) = (Instant::now(), Vec::<(Arc<dyn Holder>, Vec<usize>, u64)>::new());
        let mut silent = Vec::<Arc<dyn Holder>>::new();
        for (place, piece) in self.pieces.iter_mut().enumerate().filter(|(_, it)| it.answer.is_none() && it.due <= now)
        {
            if std::mem::take(&mut piece.awaits_holder)
                && let Some(holder) = piece.tried.last().filter(|holder| !has(&silent, holder))
            {
                holder.is_late();
                silent.push(holder.clone());
            }
            let (segment, range) = (&self.ranges[piece.owner].segment, piece.range.clone());
            let holders = || Some(self.sources.holders.get()?.of(segment.info().name, &range));
            piece.due = now + GLANCE;
            if segment.is_here() {
                if !std::mem::replace(&mut piece.awaits_disk, true) {
                    let segment = segment.clone();
                    let read = tokio::task::spawn_blocking(move || segment.read_here(&range));
                    self.attempts.push(read.map(move |read| Outcome::Disk(place, read.unwrap_or(Ok(None)))).boxed());
                }
            } else if let Some(holder) = holders().into_iter().flatten().find(|holder| !has(&piece.tried, holder)) {
                let has_room = |places: &[usize], size_bytes: u64| {
                    places.len() < REQUEST_RANGES_MAX && size_bytes + piece.size_bytes() <= REQUEST_BYTES_MAX
                };
                match requests.iter_mut().rfind(|it| Arc::ptr_eq(&it.0, &holder) && has_room(&it.1, it.2)) {
                    Some((_, places, size_bytes)) => {
                        places.push(place);
                        *size_bytes += piece.size_bytes();
                    }
                    None => requests.push((holder.clone(), vec![place], piece.size_bytes())),
                }
                piece.tried.push(holder);
                (piece.awaits_holder, piece.due) = (true, now + self.patience);
            } else if piece.awaits_store.is_none() {
                let (read, handle) = abortable(self.sources.read_stored(segment, range, self.is_awaited));
                let outcome = read.map(move |read| read.map_or(Outcome::Needless, |read| Outcome::Store(place, read)));
                self.attempts.push(outcome.boxed());
                piece.awaits_store = Some(handle);
            }
        }
        let may_linger = !self.is_awaited && self.sources.claims.backlogs.has_any();
        for (holder, places, _) in requests {
            let range_of = |piece: &Piece| (self.ranges[piece.owner].segment.info().name, piece.range.clone());
            let read = holder.read(places.iter().map(|place| range_of(&self.pieces[*place])).collect(), may_linger);
            self.attempts.push(read.map(move |read| Outcome::Holder(holder, places, read)).boxed());
        }
        self.pieces.iter().filter(|piece| piece.answer.is_none()).map(|piece| piece.due).min().unwrap_or(now)
    }

    /// False if some piece must now be asked of another source.
    fn take(&mut self, outcome: Outcome) -> Result<bool> {
        match outcome {
            Outcome::Needless => Ok(true),
            Outcome::Disk(place, read) => {
                self.pieces[place].awaits_disk = false;
                Ok(self.answer(place, read?, None))
            }
            Outcome::Store(place, read) => {
                let piece = &mut self.pieces[place];
                piece.awaits_store = None;
                match read {
                    // The end of a download takes its part away, and lets the objects be pruned.
                    Err(_) if piece.answer.is_some() || self.ranges[piece.owner].segment.is_here() => {
                        Ok(self.answer(place, None, None))
                    }
                    read => Ok(self.answer(place, Some(read?), None)),
                }
            }
            Outcome::Holder(holder, places, read) => {
                let mut answers = read.unwrap_or_default().into_iter();
                let mut has_all = true;
                for place in places {
                    let piece = &mut self.pieces[place];
                    piece.awaits_holder &= !piece.tried.last().is_some_and(|last| Arc::ptr_eq(last, &holder));
                    has_all &= self.answer(place, answers.next().flatten(), Some(&holder));
                }
                Ok(has_all)
            }
        }
    }

    /// Returns whether the piece has an answer now.
    fn answer(&mut self, place: usize, bytes: Option<Bytes>, holder: Option<&Arc<dyn Holder>>) -> bool {
        let piece = &mut self.pieces[place];
        match bytes {
            _ if piece.answer.is_some() => {}
            Some(bytes) => {
                (piece.answer, self.lacking) = (Some((bytes, holder.cloned())), self.lacking - 1);
                piece.awaits_store.take().inspect(AbortHandle::abort);
            }
            None if piece.awaits_holder => {}
            None => piece.due = Instant::now(),
        }
        piece.answer.is_some()
    }
}

impl Piece {
    fn size_bytes(&self) -> u64 {
        self.range.end - self.range.start
    }
}

fn has(holders: &[Arc<dyn Holder>], holder: &Arc<dyn Holder>) -> bool {
    holders.iter().any(|other| Arc::ptr_eq(other, holder))
}

/// Nobody is fetching the file any more, so its replica has gone.
pub(super) fn unwanted(segment: &crate::Segment) -> Error {
    Error::Unavailable(format!("file {} is neither here nor on its way", segment.info().name))
}

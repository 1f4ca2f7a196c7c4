//! The keys that have changed since the last complete checkpoint, which every copy of a task keeps.
//!
//! With them a copy can say how it differs from that checkpoint, though it shares no file with it. A key too many does
//! no harm. So the log needs no word on which cuts completed, and a stale copy that returns needs no special case:
//! every row in which it might differ is sent to it again, and is logged then.

use crate::changes::take_key;
use crate::error::Result;
use crate::{sealed, varint};
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use std::io::Read;
use tarn_protocol::{TaskId, Tick};

/// The keys that changed from one cut to the next that the log knows of. A key may be listed more than once.
#[derive(Clone, Debug, Serialize, Deserialize)]
struct Segment<Keys = Bytes> {
    /// The number that the task had at that cut. Another version of the job may give it another.
    task: TaskId,
    from: Tick,
    /// Each after its length.
    keys: Keys,
    count: u64,
    /// About how large their rows are.
    row_bytes: u64,
}

#[derive(Default)]
pub(crate) struct KeyLog {
    /// Oldest first, with no gap between them or before `open`.
    closed: Vec<Segment>,
    /// `None` until the state is at a cut, and after too many keys.
    open: Option<Segment<Vec<u8>>>,
}

/// A [`KeyLog`] as of a snapshot.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct LoggedKeys(Vec<Segment>);

/// How a snapshot may differ from an earlier cut.
pub(crate) struct KeysSince {
    /// The task's number at that cut.
    pub task: TaskId,
    segments: Vec<Segment>,
}

impl KeyLog {
    /// The log of a state that has just been made from the snapshot that these keys came with.
    pub fn continuing(LoggedKeys(mut closed): LoggedKeys) -> KeyLog {
        let open = closed.pop().map(|last| Segment::empty(last.task, last.from));
        KeyLog { closed, open }
    }

    pub fn is_open(&self) -> bool {
        self.open.is_some()
    }

    #[inline]
    pub fn push(&mut self, key: &[u8], body_bytes: usize) {
        if let Some(open) = &mut self.open {
            varint::write(key.len(), |byte| open.keys.push(byte));
            open.keys.extend_from_slice(key);
            (open.count, open.row_bytes) = (open.count + 1, open.row_bytes + (key.len() + body_bytes) as u64);
        }
    }

    /// The state is exactly at this cut. A key is logged before its row changes, when a new row has no size yet, so rows
    /// are taken to be of the usual size at least.
    pub fn note_cut(&mut self, task: TaskId, cut: Tick, usual_row_bytes: usize) -> LoggedKeys {
        if let Some(Segment { task, from, mut keys, count, row_bytes }) = self.open.replace(Segment::empty(task, cut)) {
            keys.shrink_to_fit();
            let row_bytes = row_bytes.max(count * usual_row_bytes as u64);
            self.closed.push(Segment { task, from, keys: keys.into(), count, row_bytes });
        }
        LoggedKeys(self.closed.iter().cloned().chain([Segment::empty(task, cut)]).collect())
    }

    /// The keys that have changed since `cut`, which must have completed, each after its length. `None` if it does not reach
    /// back to there under this task's number, or if they take more than `limit_bytes`.
    pub fn list_since(&self, task: TaskId, cut: Tick, limit_bytes: usize) -> Option<Bytes> {
        let open = self.open.as_ref()?;
        let closed = self.closed.iter().map(|it| (it.task, it.from, &it.keys[..]));
        let segments = Vec::from_iter(closed.chain([(open.task, open.from, &open.keys[..])]));
        let first =
            segments.iter().rposition(|(_, from, _)| *from <= cut).filter(|first| segments[*first].0 == task)?;
        let lists = Vec::from_iter(segments[first..].iter().map(|(.., keys)| *keys));
        (lists.iter().map(|keys| keys.len()).sum::<usize>() <= limit_bytes).then(|| lists.concat().into())
    }

    /// Forgets what only an earlier checkpoint could need.
    pub fn trim_before(&mut self, checkpoint: Tick) {
        let starts = self.closed.iter().map(|segment| segment.from).chain(self.open.as_ref().map(|open| open.from));
        let needless = starts.take_while(|from| *from <= checkpoint).count().saturating_sub(1);
        self.closed.drain(..needless);
    }

    /// Forgets the oldest keys until the rest fit. If that takes them all, it logs none until the next cut.
    pub fn keep_within(&mut self, limit_bytes: usize) {
        while self.size_bytes() > limit_bytes {
            if self.closed.is_empty() { self.open = None } else { _ = self.closed.remove(0) }
        }
    }

    pub fn size_bytes(&self) -> usize {
        let closed = self.closed.iter().map(|segment| size_of::<Segment>() + segment.keys.len());
        closed.sum::<usize>() + self.open.as_ref().map_or(0, |open| open.keys.len())
    }
}

impl<Keys: Default> Segment<Keys> {
    fn empty(task: TaskId, from: Tick) -> Segment<Keys> {
        Segment { task, from, keys: Keys::default(), count: 0, row_bytes: 0 }
    }
}

impl LoggedKeys {
    pub fn receive(from: &mut impl Read) -> Result<LoggedKeys> {
        sealed::receive(from, "the list of changed keys")
    }

    /// `None` if they do not reach back to `cut`, which must have completed.
    pub fn since(&self, cut: Tick) -> Option<KeysSince> {
        let first = self.0.iter().rposition(|segment| segment.from <= cut)?;
        Some(KeysSince { task: self.0[first].task, segments: self.0[first..].to_vec() })
    }
}

impl KeysSince {
    /// About how large their rows are.
    pub fn row_bytes(&self) -> u64 {
        self.segments.iter().map(|segment| segment.row_bytes).fold(0, u64::saturating_add)
    }

    /// In order, and each once.
    pub fn sorted(&self) -> Vec<&[u8]> {
        let mut keys = Vec::new();
        for mut list in self.segments.iter().map(|segment| &segment.keys[..]) {
            keys.extend(std::iter::from_fn(|| take_key(&mut list)));
        }
        keys.sort_unstable();
        keys.dedup();
        keys
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use tarn_protocol::Epoch;

    fn cut(span: u32) -> Tick {
        Tick { epoch: Epoch(1), span, beat: 0 }
    }

    /// One key after each of cuts 2, 4 and 6.
    fn log() -> KeyLog {
        let mut log = KeyLog::default();
        for (span, key) in [(2, b"a"), (4, b"b"), (6, b"c")] {
            log.note_cut(TaskId(span), cut(span), 0);
            log.push(key, 0);
        }
        log
    }

    fn since(log: &mut KeyLog, span: u32) -> Option<(u32, String)> {
        let keys = log.note_cut(TaskId(0), cut(99), 0).since(cut(span))?;
        Some((keys.task.0, String::from_utf8(keys.sorted().concat()).unwrap()))
    }

    #[test]
    fn keys_count_from_the_last_cut_that_is_no_later_than_the_one_asked_for() {
        assert_eq!(since(&mut log(), 1), None);
        assert_eq!(since(&mut log(), 2), Some((2, "abc".into())));
        assert_eq!(since(&mut log(), 5), Some((4, "bc".into())));
    }

    #[test]
    fn trimming_keeps_all_that_changed_since_the_checkpoint() {
        let mut log = log();
        log.trim_before(cut(5));
        assert_eq!((since(&mut log, 3), since(&mut log, 5)), (None, Some((4, "bc".into()))));
    }

    #[test]
    fn a_list_has_the_keys_since_the_last_cut_too_and_is_whole_or_not_given() {
        let list = |task, span, limit_bytes| log().list_since(TaskId(task), cut(span), limit_bytes);
        assert_eq!(list(4, 5, 4).as_deref(), Some(&b"\x01b\x01c"[..]));
        assert_eq!([list(4, 5, 3), list(2, 1, 99), list(2, 5, 99)], [None, None, None]);
    }

    #[test]
    fn nothing_counts_from_before_keys_that_were_forgotten() {
        let mut log = log();
        log.keep_within(0);
        log.push(b"d", 0);
        assert_eq!(since(&mut log, 6), None);
    }
}

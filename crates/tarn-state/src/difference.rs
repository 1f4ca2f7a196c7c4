//! Bringing an old copy of a state up to a snapshot, by sending only the rows that differ.
//!
//! Nothing is assumed about the old copy: not its age, nor whose it was, nor that it is whole. Both sides read all their
//! rows in order of key, and every row that the receiver ends up with was either sent or matched the sender's digest.
//!
//! The receiver divides the keys into *spans* of about a kilobyte of rows, and asks about a few thousand at a time. The
//! sender answers with its own rows for each span that differs.

use crate::error::{Error, Result};
use crate::key_log::LoggedKeys;
use crate::pool::Pool;
use crate::record;
use crate::snapshot::Snapshot;
use crate::state::State;
use crate::store::{self, Scan};
use crate::{Transfer, sealed};
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use std::io::{Read, Write};
use std::path::PathBuf;
use std::sync::mpsc;
use xxhash_rust::xxh3::xxh3_128_with_seed;

/// Describing a span costs about a fortieth of this, and one changed row costs all of it.
const SPAN_BYTES: usize = 1 << 10;
const QUESTION_ROW_BYTES: usize = 4 << 20;
const ANSWER_BYTES: usize = 256 << 10;

#[derive(Serialize, Deserialize)]
struct Question {
    /// Fresh each time, so that nobody can choose rows whose digests collide.
    seed: u64,
    spans: Vec<Span>,
}

/// What the receiver has for the keys after the previous span's.
#[derive(Serialize, Deserialize)]
struct Span {
    /// `None` in the last span, which has all the keys that are left.
    last_key: Option<Vec<u8>>,
    size_bytes: usize,
    digest: [u8; 16],
}

/// One or more of these answer a question.
#[derive(Default, Serialize, Deserialize)]
struct Answer {
    /// The places, in the question, of spans whose rows are to be deleted before `rows` are written.
    stale: Vec<usize>,
    rows: Bytes,
    is_last: bool,
}

impl Question {
    fn is_last(&self) -> bool {
        self.spans.last().is_some_and(|span| span.last_key.is_none())
    }
}

fn digest(rows: &[u8], seed: u64) -> [u8; 16] {
    xxh3_128_with_seed(rows, seed).to_le_bytes()
}

impl Snapshot {
    /// Answers [`State::mend`] at the other end of `stream`. Blocks. Every few megabytes it tells `pace` about how
    /// much it has read, and both ends wait for that.
    ///
    /// It fails with [`Error::Transfer`] if the state fits in memory, since its dumps are in no order.
    pub fn send_difference(&self, pool: &Pool, stream: &mut (impl Read + Write), pace: impl Fn(usize)) -> Result<()> {
        let rocks = store::open_to_read(pool, self)?;
        let mut scan = rocks.scan();
        loop {
            let question: Question = sealed::receive(stream, "a list of digests")?;
            answer(&question, &mut scan, stream)?;
            if question.is_last() {
                return sealed::send(stream, &self.logged_keys());
            }
            pace(QUESTION_ROW_BYTES);
            // Nearly all of it is only read, and the job is unprotected meanwhile.
            pool.disk().give_way(QUESTION_ROW_BYTES / 4);
        }
    }
}

fn answer(question: &Question, scan: &mut Scan<'_>, to: &mut impl Write) -> Result<()> {
    let (mut stale, mut rows) = (Vec::new(), Vec::new());
    let mut send = |stale: &mut Vec<usize>, rows: &mut Vec<u8>, is_last| {
        sealed::send(to, &Answer { stale: std::mem::take(stale), rows: std::mem::take(rows).into(), is_last })
    };
    for (place, span) in question.spans.iter().enumerate() {
        // Where this span's rows begin, for as long as they may yet match.
        let mut start = Some(rows.len());
        while let Some((key, body)) =
            scan.row()?.filter(|(key, _)| span.last_key.as_deref().is_none_or(|last| *key <= last))
        {
            record::write_whole(&mut rows, key, body);
            scan.advance();
            if start.take_if(|start| rows.len() - *start > span.size_bytes).is_some() {
                stale.push(place);
            }
            if start.is_none() && rows.len() >= ANSWER_BYTES {
                send(&mut stale, &mut rows, false)?;
            }
        }
        match start {
            Some(start) if digest(&rows[start..], question.seed) == span.digest => rows.truncate(start),
            Some(_) => stale.push(place),
            None => {}
        }
        if rows.len() >= ANSWER_BYTES {
            send(&mut stale, &mut rows, false)?;
        }
    }
    send(&mut stale, &mut rows, true)
}

impl State {
    /// Takes over the files that a state [left](State::leave) in `dir`, and makes their rows exactly those of the
    /// snapshot at the other end of `stream`. Keeps `transfer` up to date with the rows compared. Blocks.
    ///
    /// After an error the files are gone. An [`Error::Disk`] may then only mean that they were damaged.
    pub fn mend(pool: &Pool, dir: PathBuf, stream: &mut (impl Read + Write), transfer: &Transfer) -> Result<State> {
        let (mut state, as_found) = State::open_leftover(pool, dir)?;
        // Damage that no scan meets would otherwise end one process after another.
        let (outcome, checked) = mpsc::sync_channel(1);
        pool.write_in_background(move || _ = outcome.send(as_found.check()));
        let rocks = state.rocks();
        let mut scan = rocks.scan();
        transfer.begin(state.stats().size_bytes);
        let mut next = Some(describe(&mut scan)?);
        while let Some((question, deletions)) = next {
            sealed::send(stream, &question)?;
            // Both sides read their disks at the same time.
            next = (!question.is_last()).then(|| describe(&mut scan)).transpose()?;
            loop {
                let Answer { stale, rows, is_last } = sealed::receive(stream, "a list of changed rows")?;
                let mut records = Vec::new();
                for place in stale {
                    records.extend(deletions.get(place).ok_or_else(|| Error::transfer("it names an unknown span"))?);
                }
                records.extend(&rows);
                state.overwrite(&records)?;
                if is_last {
                    break;
                }
            }
            transfer.advance(question.spans.iter().map(|span| span.size_bytes).sum());
        }
        state.continue_log(LoggedKeys::receive(stream)?);
        checked.recv().unwrap_or(Err(Error::Abandoned))?;
        state.settle()
    }
}

/// The next question, and for each of its spans the records that would delete its rows.
fn describe(scan: &mut Scan<'_>) -> Result<(Question, Vec<Vec<u8>>)> {
    let mut question = Question { seed: crate::folder::random_word(), spans: Vec::new() };
    let (mut deletions, mut rows, mut total_bytes) = (Vec::new(), Vec::new(), 0);
    while total_bytes < QUESTION_ROW_BYTES && !question.is_last() {
        let (mut last_key, mut deletion) = (None, Vec::new());
        rows.clear();
        while last_key.is_none()
            && let Some((key, body)) = scan.row()?
        {
            record::write_whole(&mut rows, key, body);
            record::write_whole(&mut deletion, key, &[]);
            last_key = (rows.len() >= SPAN_BYTES).then(|| key.to_vec());
            scan.advance();
        }
        question.spans.push(Span { last_key, size_bytes: rows.len(), digest: digest(&rows, question.seed) });
        deletions.push(deletion);
        total_bytes += rows.len();
    }
    Ok((question, deletions))
}

#[cfg(test)]
mod fuzz {
    use super::*;
    use tarn_fuzz::Fuzz;

    #[test]
    fn questions_and_answers() {
        Fuzz::new("differences' questions and answers").run(|input| {
            let sent = sealed::forge_sent(input);
            sealed::receive::<Question>(&mut &sent[..], "").is_ok()
                & sealed::receive::<Answer>(&mut &sent[..], "").is_ok()
        });
    }
}

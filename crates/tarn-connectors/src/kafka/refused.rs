//! Messages that a step has passed, and that their topic then refuses, as when it has been tightened meanwhile.
//!
//! Their frames cannot be changed, so the writer makes their dead letters. Letters for one partition are written in one batch
//! or one transaction, and that alone decides: from then on the sink's record lists their messages, and every writer leaves
//! those out, whatever the topic's limits have become.
//!
//! A writer looks at messages only for a while after a broker has refused one of its task's.

use super::Kafka;
use super::client::TOO_LARGE;
use super::dealing::LaneId;
use crate::{Error, LetterWriter, Result, Written};
use kafka_protocol::ResponseError;
use parking_lot::Mutex;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;
use tarn_protocol::TaskId;
use tarn_protocol::append::Cursor;
use tokio::time::{Instant, sleep};

const WARY_TIME: Duration = Duration::from_secs(60);
/// The broker that tells a topic's settings may be behind the one that has refused. After so many refusals at one position,
/// the settings are taken not to explain it.
const TRIES_MAX: u32 = 6;
const PAUSE_PER_TRY: Duration = Duration::from_millis(200);

#[derive(Default)]
pub(super) struct Refusals {
    /// Of the tasks that have dead letters.
    letter_writers: BTreeMap<TaskId, LetterWriter>,
    last: Mutex<BTreeMap<TaskId, Refusal>>,
}

struct Refusal {
    at: Instant,
    /// How many frames were written by then, and how often a message has been refused since.
    count: u64,
    tries: u32,
}

/// Dead letters that go to one partition together.
pub(super) struct Letters {
    pub lane: LaneId,
    /// The messages that they stand for.
    pub of: Vec<Cursor>,
    frame: Vec<u8>,
}

impl Letters {
    pub fn iter(&self) -> impl Iterator<Item = Written<'_>> {
        let mut rest = &self.frame[..];
        std::iter::from_fn(move || Written::take(&mut rest))
    }
}

fn is_refusal(error: &Error) -> bool {
    let text = error.to_string();
    let codes = [ResponseError::InvalidRecord, ResponseError::InvalidTimestamp];
    text.contains(TOO_LARGE) || codes.iter().any(|code| text.ends_with(&code.to_string()))
}

impl Kafka {
    /// Has these tasks set aside what a topic refuses. Any other fails the job.
    pub fn with_dead_letters(self, letter_writers: BTreeMap<TaskId, LetterWriter>) -> Kafka {
        Kafka { refusals: Arc::new(Refusals { letter_writers, ..Refusals::default() }), ..self }
    }

    /// What a writer that has written `count` frames makes of its error. After a refusal the next may do better.
    pub(super) async fn after_failure(&self, task: TaskId, count: u64, error: Error) -> Error {
        if !self.refusals.letter_writers.contains_key(&task) || !is_refusal(&error) {
            return error;
        }
        let tries =
            self.refusals.last.lock().get(&task).filter(|last| last.count == count).map_or(0, |last| last.tries);
        self.refusals.last.lock().insert(task, Refusal { at: Instant::now(), count, tries: tries + 1 });
        if tries >= TRIES_MAX {
            return error;
        }
        sleep(PAUSE_PER_TRY * tries).await;
        Error::Unavailable(error.to_string())
    }

    /// Whether the task's writer should ask for [letters](Self::letters_for).
    pub(super) fn is_wary(&self, task: TaskId) -> bool {
        self.refusals.last.lock().get(&task).is_some_and(|last| last.at.elapsed() < WARY_TIME)
    }

    /// The letters for those of the `unwritten` messages that their topics would refuse now.
    pub(super) async fn letters_for(
        &self,
        task: TaskId,
        unwritten: &[(Cursor, Written<'_>)],
        lane_of: impl Fn(Written<'_>) -> Result<LaneId>,
    ) -> Result<Vec<Letters>> {
        let (limits, now_ms) = (self.read_limits().await?, self.client.brokers_unix_ms());
        let mut by_lane = BTreeMap::<LaneId, Vec<Letters>>::new();
        for &(at, written) in unwritten {
            tokio::task::consume_budget().await;
            let Some(why) = limits[usize::from(written.stream)].refusal_at_commit(written.message, now_ms) else {
                continue;
            };
            let letter = self.refusals.letter_writers[&task](written, &why, &limits).ok_or_else(|| {
                let topic = &self.job.outputs[usize::from(written.stream)];
                Error::fatal(format!(
                    "topic {topic:?} refuses a message, whose dead letter cannot be written either: {why}"
                ))
            })?;
            let lane = lane_of(Written::take(&mut &letter[..]).expect("a letter is a message"))?;
            let batches = by_lane.entry(lane).or_default();
            // Half a batch leaves room for what Kafka puts around each.
            if batches.last().is_none_or(|last| last.frame.len() + letter.len() > self.client.batch_bytes_max() / 2) {
                batches.push(Letters { lane, of: Vec::new(), frame: Vec::new() });
            }
            let batch = batches.last_mut().expect("there is one with room");
            batch.of.push(at);
            batch.frame.extend(letter);
        }
        let letters = Vec::from_iter(by_lane.into_values().flatten());
        if let count @ 1.. = letters.iter().map(|it| it.of.len()).sum::<usize>() {
            tracing::warn!("task {task} makes dead letters of {count} messages that their topics refuse");
            self.refusals.last.lock().entry(task).and_modify(|last| last.at = Instant::now());
        }
        Ok(letters)
    }
}

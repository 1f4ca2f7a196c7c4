//! The modes of a job that reads streams. Its tasks take uneven steps, and its partitions get unequal shares.

use crate::pipelines::{Case, Event, LIVE, LIVE_KEY, RECORDS, SECOND_US, STREAMS, WAIT_MAX};
use crate::reference::{Outputs, Reference, heartbeat};
use fastrand::Rng;
use std::time::{Duration, Instant};
use tarn::format::{Message, RawMessage};
use tarn::testing::TestRun;
use tarn_connectors::partition_of;

/// Enough for a watermark to cross the longest pipeline several times.
const SETTLING_STEPS: usize = 60;

struct Run {
    run: TestRun,
    rng: Rng,
    /// For each partition, a key of its messages.
    keys: Vec<[u8; 1]>,
    input: Vec<(usize, Event)>,
    outputs: Outputs,
    has_old_timestamps: bool,
}

impl Run {
    fn new(case: &Case) -> Result<Run, tarn::Error> {
        let run = TestRun::new(case.job(false), case.parallelism)?;
        let key_of = |partition| (0..).map(|it| [it]).find(|it| partition_of(it, case.parallelism) == partition);
        Ok(Run {
            rng: Rng::with_seed(case.seed),
            keys: (0..case.parallelism).filter_map(key_of).collect(),
            input: case.input(run.now_us()),
            outputs: Outputs { start_us: run.now_us(), ..Outputs::default() },
            has_old_timestamps: case.has_old_timestamps,
            run,
        })
    }

    /// Sends that second's record to one of the first `partitions`.
    fn send(&mut self, second: u64, partitions: usize) {
        let partition = self.rng.usize(..partitions).min(self.rng.usize(..partitions));
        if let Some(&(stream, event)) = self.input.get(second as usize) {
            self.write(stream, partition, event);
        }
    }

    /// Brings the watermarks of a stream's first `partitions` to that second.
    fn beat(&mut self, stream: usize, second: u64, partitions: usize) {
        for partition in 0..partitions {
            self.write(stream, partition, heartbeat(self.outputs.start_us + second * SECOND_US));
        }
    }

    fn write(&mut self, stream: usize, partition: usize, event: Event) {
        let timestamp_ms = self.has_old_timestamps.then(|| event.at_us / 1000 - self.rng.u64(2..48) * 3_600_000);
        let value = serde_json::to_vec(&event).unwrap();
        let message = RawMessage { timestamp_ms, ..Message::new(Some(&self.keys[partition]), &value).into() };
        self.run.send_message(STREAMS[stream], &message);
    }

    fn beat_all(&mut self, second: u64) {
        (0..STREAMS.len()).for_each(|stream| self.beat(stream, second, self.keys.len()));
    }

    fn step(&mut self, count: usize) -> Result<(), tarn::Error> {
        for _ in 0..count {
            self.run.step_unevenly()?;
            match self.rng.u8(..100) {
                0 => self.run.crash()?,
                1..5 => drop(self.run.cut()?),
                _ => self.run.advance(Duration::from_millis(5)),
            }
        }
        self.outputs.collect(&mut self.run);
        Ok(())
    }

    /// A service takes real time, so the number of steps cannot be bounded.
    fn finish(mut self, reference: &Reference) -> Result<Outputs, tarn::Error> {
        let began = Instant::now();
        while !reference.is_matched_by(&self.outputs) && began.elapsed() < Duration::from_secs(60) {
            self.step(10)?;
        }
        self.step(SETTLING_STEPS)?;
        Ok(self.outputs)
    }
}

/// A partition is quiet for spells, and holds the watermark meanwhile. Once, all input is quiet for days.
pub fn with_jumps(case: &Case, reference: &Reference, is_stopped: bool) -> Result<Outputs, tarn::Error> {
    let mut it = Run::new(case)?;
    let (all, outage, mut is_quiet) = (it.keys.len(), it.rng.u64(..2 * RECORDS), false);
    for second in 0..RECORDS {
        is_quiet ^= it.rng.u8(..30) == 0;
        let awake = all - usize::from(is_quiet);
        it.send(second, awake.max(1));
        (0..STREAMS.len()).for_each(|stream| it.beat(stream, second, awake));
        // Input that has waited would be a backlog.
        it.step(6)?;
        if is_stopped && second % 20 == 19 {
            it.run = it.run.restart_with_unread_input(case.job(false), case.parallelism)?;
        }
        if second == outage {
            for _ in 0..4 {
                it.step(SETTLING_STEPS)?;
                it.run.advance(Duration::from_secs(2 * 86_400));
            }
        }
    }
    it.beat_all(RECORDS + WAIT_MAX);
    it.finish(reference)
}

/// The input is written while the job is away, and is read three hours later.
pub fn catch_up(case: &Case, reference: &Reference, is_stopped: bool) -> Result<Outputs, tarn::Error> {
    let mut it = Run::new(case)?;
    if case.has_old_timestamps {
        // Nothing shows since when the input has waited.
        it.run.forget_when_input_came();
    }
    let (all, beat_odds) = (it.keys.len(), it.rng.choice([1, 10, 200]).unwrap());
    let quiet = case.has_late_watermark.then_some(1);
    for second in 0..RECORDS + WAIT_MAX {
        it.send(second, all);
        for stream in (0..STREAMS.len()).filter(|stream| Some(*stream) != quiet) {
            if it.rng.u8(..beat_odds) == 0 || second + 1 == RECORDS + WAIT_MAX {
                it.beat(stream, second, all);
            }
        }
        it.run.advance(Duration::from_secs(1));
    }
    it.run.advance(Duration::from_secs(3 * 3600));
    if is_stopped {
        let count = it.rng.usize(5..30);
        it.step(count)?;
        it.run = it.run.restart_with_unread_input(case.job(false), case.parallelism)?;
    }
    if let Some(stream) = quiet {
        it.step(10 * SETTLING_STEPS)?;
        it.beat(stream, RECORDS + WAIT_MAX, all);
    }
    it.finish(reference)
}

/// The input is sent hours after its times, in a few seconds, and live records of other keys go on meanwhile.
pub fn history(case: &Case, reference: &Reference) -> Result<Outputs, tarn::Error> {
    let mut it = Run::new(case)?;
    it.run.advance(Duration::from_secs(3 * 3600));
    let all = it.keys.len();
    for second in 0..RECORDS + WAIT_MAX {
        it.send(second, all);
        it.beat_all(second);
        if second % 40 == 39 {
            it.step(SETTLING_STEPS)?;
        }
        if second % 40 == 39 && second < RECORDS {
            let live = Event { at_us: it.run.now_us(), key: LIVE_KEY, id: second };
            it.run.send(LIVE, None, &serde_json::to_vec(&live)?);
        }
    }
    it.finish(reference)
}

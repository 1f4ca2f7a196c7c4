//! A client: one thread sends its share of the load, one judges its share of the verdicts, and one talks to the judge.

use super::acknowledgements::Acknowledgements;
use super::plan::Plan;
use super::record::{Trace, trace_one_in};
use super::sender::Sender;
use super::shared::Shared;
use super::wire::{self, Progress, Remark, ask};
use crate::check::streaming::{Answers, Checker, Summary, Transcript};
use crate::clock::now_us;
use crate::contract::{Stream, Verdict};
use crate::transport::{Message, Stop};
use crate::workload::Workload;
use anyhow::{Context, Result, anyhow, ensure};
use parking_lot::{Mutex, RwLock};
use std::collections::BTreeMap;
use std::net::TcpStream;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::thread::{self, ScopedJoinHandle, sleep};
use std::time::Duration;

const PROGRESS_INTERVAL: Duration = Duration::from_millis(50);
const CLOCK_READINGS: usize = 50;

/// The part of a stream that is to be read again, as it was first seen.
#[derive(Default)]
struct FirstReading {
    transcript: Transcript,
    /// For each partition of which messages were left out, the offset after them.
    starts: BTreeMap<u32, i64>,
}

/// Plays client number `place`, until it has handed in its summary.
pub fn run(plan: &Plan, place: usize) -> Result<()> {
    let judge = wire::connect(plan.judge_address()?)?;
    let shared = &Arc::new(Shared {
        workload: RwLock::new(Arc::new(Workload::new(0, &plan.shape)?)),
        progress: Mutex::new(Progress { place, ..Progress::default() }),
        stop: Stop::default(),
        waits: Mutex::default(),
        acknowledgements: Acknowledgements::new(plan.partitions_of(Stream::Payments)),
        reread_from_us: AtomicU64::new(if plan.reread_from.get() == 1 { 0 } else { u64::MAX }),
        offset_us: measure_offset_us(&judge)?,
    });
    let sender = Sender::connect(plan, place, shared.clone())?;
    let ((mut summary, verdicts_read), (rejects, rejects_read)) = thread::scope(|scope| {
        let sending = scope.spawn(|| sender.run(shared));
        let verdicts = scope.spawn(|| check_verdicts(plan, place, shared));
        let rejects = scope.spawn(|| read_rejects(plan, place, shared));
        let has_failed = || sending.is_finished() || verdicts.is_finished() || rejects.is_finished();
        let followed = follow_judge(plan, &judge, shared, has_failed);
        shared.stop.raise();
        join(sending).context("sending")?;
        let read = (join(verdicts).context("reading verdicts")?, join(rejects).context("reading rejects")?);
        followed.context("talking to the judge").map(|()| read)
    })?;

    summary.answers.absorb(rejects);
    if !plan.no_reread {
        for (stream, first) in [(Stream::Verdicts, verdicts_read), (Stream::Rejects, rejects_read)] {
            let mut second = Transcript::default();
            let start = |partition| (partition, first.starts.get(&partition).copied().unwrap_or(0));
            let starts = Vec::from_iter(partitions(plan, stream, place).into_iter().map(start));
            let see = |partition, _, message: Message<'_>| _ = second.add(partition, message);
            // A reading that is cut short breaks rule 8 below. To end here would lose the findings on every other rule.
            if let Err(error) = plan.topics().read_many_from(stream.name(), &starts, None, see) {
                eprintln!("cannot read {} again: {error:#}", stream.name());
            }
            summary.compare(stream, &first.transcript, &second);
        }
    }
    ask(&judge, &Remark::Summary(Box::new(summary))).map(drop)
}

fn join<T>(thread: ScopedJoinHandle<'_, Result<T>>) -> Result<T> {
    thread.join().map_err(|_| anyhow!("its thread panicked"))?
}

/// Trusts the quickest exchange. The error is at most half of its round trip.
fn measure_offset_us(judge: &TcpStream) -> Result<i64> {
    let mut best = (u64::MAX, 0);
    for _ in 0..CLOCK_READINGS {
        let asked_us = now_us();
        let judge_us = ask(judge, &Remark::Clock)?.now_us;
        let round_trip_us = now_us() - asked_us;
        best = best.min((round_trip_us, judge_us.wrapping_sub(asked_us + round_trip_us / 2) as i64));
    }
    Ok(best.1)
}

/// Reports progress and takes up the timetable, until the run is over or another thread has failed.
fn follow_judge(plan: &Plan, judge: &TcpStream, shared: &Shared, has_failed: impl Fn() -> bool) -> Result<()> {
    while !has_failed() {
        let (waits, from_acknowledgement) = std::mem::take(&mut *shared.waits.lock());
        let (waits, waits_from_acknowledgement) = (waits.counts(), from_acknowledgement.counts());
        let progress = {
            let mut progress = shared.progress.lock();
            let Progress { place, owed, acknowledged_below, seen, .. } = *progress;
            let afresh = Progress { place, owed, acknowledged_below, seen, ..Progress::default() };
            Progress { waits, waits_from_acknowledgement, ..std::mem::replace(&mut *progress, afresh) }
        };
        let reply = ask(judge, &Remark::Progress(progress))?;
        if reply.is_over {
            break;
        }
        if let Some(timetable) = reply.timetable {
            let (new, mut workload) = (timetable.workload(plan)?, shared.workload.write());
            let now_us = shared.now_us();
            ensure!(workload.due_count(now_us) <= new.due_count(now_us), "the load was cut short, but word came late");
            *workload = Arc::new(new);
            if let Some((_, left_out)) = timetable.steps(plan).into_iter().take(plan.reread_from.get() - 1).next_back()
            {
                shared.reread_from_us.store(left_out.until_us, Relaxed);
            }
        }
        sleep(PROGRESS_INTERVAL);
    }
    Ok(())
}

fn partitions(plan: &Plan, stream: Stream, place: usize) -> Vec<u32> {
    plan.share_of(stream, place, plan.clients.len())
}

fn check_verdicts(plan: &Plan, place: usize, shared: &Shared) -> Result<(Summary, FirstReading)> {
    let (mut checker, mut copies) = (Checker::new(plan.terms()), Answers::default());
    let trace_one_in = trace_one_in(plan);
    let reading = read(plan, Stream::Verdicts, place, shared, |partition, message, seen_us| {
        let Verdict { id, sent_us, t_in, t_merchant, risk, .. } = Verdict::decode(message.value).unwrap_or_default();
        let due_us = if plan.is_control() {
            copies.add_verdict(id);
            sent_us
        } else {
            checker.see(&shared.workload.read(), partition, message, seen_us).unwrap_or(seen_us)
        };
        let wait_us = seen_us.saturating_sub(due_us);
        let acknowledged_us = shared.acknowledgements.of(partition, due_us).unwrap_or(seen_us);
        let mut waits = shared.waits.lock();
        waits.0.at(seen_us - wait_us).record(wait_us);
        waits.1.record(seen_us.saturating_sub(acknowledged_us));
        drop(waits);
        let mut progress = shared.progress.lock();
        progress.seen += 1;
        progress.partitions.entry(partition).or_default().record(wait_us);
        if trace_one_in.is_some_and(|one_in| id.is_multiple_of(one_in)) {
            let was_looked_up = risk != 0;
            progress.traces.push(Trace {
                partition,
                due_us,
                acknowledged_us,
                t_in,
                t_merchant,
                seen_us,
                was_looked_up,
            });
        }
    })?;
    let mut summary = checker.finish();
    summary.answers.absorb(copies);
    Ok((summary, reading))
}

fn read_rejects(plan: &Plan, place: usize, shared: &Shared) -> Result<(Answers, FirstReading)> {
    let mut answers = Answers::default();
    let reading = read(plan, Stream::Rejects, place, shared, |_, message, _| {
        answers.add_reject(message);
        shared.progress.lock().seen += 1;
    })?;
    Ok((answers, reading))
}

/// Shows `see` each message of this client's partitions, with the time, until the run is over.
fn read(
    plan: &Plan,
    stream: Stream,
    place: usize,
    shared: &Shared,
    mut see: impl FnMut(u32, Message<'_>, u64),
) -> Result<FirstReading> {
    let starts = Vec::from_iter(partitions(plan, stream, place).into_iter().map(|partition| (partition, 0)));
    let mut reading = FirstReading::default();
    plan.topics().read_many_from(stream.name(), &starts, Some(&shared.stop), |partition, offset, message| {
        let seen_us = shared.now_us();
        match seen_us >= shared.reread_from_us.load(Relaxed) {
            true => _ = reading.transcript.add(partition, message),
            false => _ = reading.starts.insert(partition, offset + 1),
        }
        see(partition, message, seen_us);
    })?;
    Ok(reading)
}

//! A client: one thread sends its share of the load, one judges its share of the verdicts, and one talks to the judge.

use super::plan::Plan;
use super::sender::Sender;
use super::shared::Shared;
use super::wire::{self, Progress, Remark, ask};
use crate::check::streaming::{Answers, Checker, Summary, Transcript};
use crate::clock::now_us;
use crate::contract::Stream;
use crate::transport::Stop;
use crate::workload::Workload;
use anyhow::{Context, Result, anyhow, ensure};
use parking_lot::{Mutex, RwLock};
use std::net::TcpStream;
use std::sync::Arc;
use std::thread::{self, ScopedJoinHandle, sleep};
use std::time::Duration;

const PROGRESS_INTERVAL: Duration = Duration::from_millis(50);
const CLOCK_READINGS: usize = 50;

/// Plays client number `place`, until it has handed in its summary.
pub fn run(plan: &Plan, place: usize) -> Result<()> {
    let judge = wire::connect(plan.judge_address()?)?;
    let shared = &Shared {
        workload: RwLock::new(Arc::new(Workload::new(0, &plan.shape)?)),
        progress: Mutex::new(Progress { place, ..Progress::default() }),
        stop: Stop::default(),
        waits: Mutex::default(),
        offset_us: measure_offset_us(&judge)?,
    };
    let sender = Sender::connect(plan, place)?;
    let (mut summary, (rejects, rejects_transcript)) = thread::scope(|scope| {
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
        for (stream, first) in [(Stream::Verdicts, &summary.transcript), (Stream::Rejects, &rejects_transcript)] {
            let mut second = Transcript::default();
            let partitions = partitions(plan, stream, place);
            plan.topics().read_many(stream.name(), &partitions, None, |at, message| _ = second.add(at, message))?;
            summary.compare(stream, first, &second);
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
        let waits = std::mem::take(&mut *shared.waits.lock()).counts();
        let progress = {
            let mut progress = shared.progress.lock();
            let Progress { place, owed, acknowledged_below, seen, .. } = *progress;
            let afresh = Progress { place, owed, acknowledged_below, seen, ..Progress::default() };
            Progress { waits, ..std::mem::replace(&mut *progress, afresh) }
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
        }
        sleep(PROGRESS_INTERVAL);
    }
    Ok(())
}

fn partitions(plan: &Plan, stream: Stream, place: usize) -> Vec<u32> {
    (place as u32..plan.partitions_of(stream)).step_by(plan.clients.len()).collect()
}

fn check_verdicts(plan: &Plan, place: usize, shared: &Shared) -> Result<Summary> {
    let (mut checker, partitions) = (Checker::new(plan.terms()), partitions(plan, Stream::Verdicts, place));
    plan.topics().read_many(Stream::Verdicts.name(), &partitions, Some(&shared.stop), |partition, message| {
        let seen_us = shared.now_us();
        let sent_us = checker.see(&shared.workload.read(), partition, message, seen_us);
        let wait_us = sent_us.map_or(0, |sent_us| seen_us.saturating_sub(sent_us));
        shared.waits.lock().record(wait_us);
        let mut progress = shared.progress.lock();
        progress.seen += 1;
        progress.partitions.entry(partition).or_default().record(wait_us);
    })?;
    Ok(checker.finish())
}

fn read_rejects(plan: &Plan, place: usize, shared: &Shared) -> Result<(Answers, Transcript)> {
    let (mut answers, mut transcript) = (Answers::default(), Transcript::default());
    let partitions = partitions(plan, Stream::Rejects, place);
    plan.topics().read_many(Stream::Rejects.name(), &partitions, Some(&shared.stop), |partition, message| {
        answers.add_reject(message);
        transcript.add(partition, message);
        shared.progress.lock().seen += 1;
    })?;
    Ok((answers, transcript))
}

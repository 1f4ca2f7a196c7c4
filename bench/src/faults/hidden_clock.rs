//! The job in `hidden-clock/`, one of whose stages reads the system clock itself, loses that stage's worker.

use super::RUN_UP;
use crate::patience::wait_for;
use crate::rig::{Engine, Job, Status};
use crate::run::{Options, Report, in_folder};
use crate::transport::{Batch, Http, Stop, Transport, Writer};
use anyhow::{Result, ensure};
use parking_lot::Mutex;
use serde::Deserialize;
use std::collections::HashMap;
use std::sync::Arc;
use std::thread;
use std::time::Duration;

const GUILTY_STAGE: &str = "peek-at-clock";
const COUNTERS: u64 = 8;
const STAMPS_BEFORE_THE_KILL: usize = 2000;

/// What the job writes for each input.
#[derive(Clone, Copy, Debug, Default, Deserialize)]
struct Stamp {
    counter: u64,
    count: u64,
    read_ns: u64,
    previous_ns: u64,
}

type Values = Vec<Vec<u8>>;

pub fn run(name: &str, mut options: Options) -> Result<Report> {
    options.engine.parallelism = Some(1);
    in_folder(name, &options, |folder| {
        let engine = Engine::start(&options.engine, &Job { binary: "hidden-clock", arguments: vec![] }, folder)?;
        let stop = Stop::default();
        let checked = provoke(&engine, &stop);
        stop.raise();
        let (Status { takeovers, rollbacks, .. }, problems) = (engine.watch().status, engine.logged_bugs());
        let (scenario, correct) = (name.to_owned(), problems.is_empty());
        Ok(Report {
            scenario,
            verdicts_checked: checked?,
            takeovers,
            rollbacks,
            problems,
            correct,
            ..Report::default()
        })
    })
}

/// Returns how many stamps were checked.
fn provoke(engine: &Engine, stop: &Stop) -> Result<u64> {
    let writer = Http::new(&engine.url).writer("counts", stop.clone())?;
    thread::spawn(move || count_up(writer));
    let seen = Arc::new(Mutex::new(Values::new()));
    let (http, stop, sink) = (Http::new(&engine.url), stop.clone(), seen.clone());
    thread::spawn(move || http.follow("stamps", 0, &stop, &mut |batch| collect(batch, &mut sink.lock())));

    wait_for("the first stamps", || {
        engine.ensure_healthy()?;
        Ok((seen.lock().len() >= STAMPS_BEFORE_THE_KILL).then_some(()))
    })?;
    engine.kill(&engine.await_settled()?.holders_of(GUILTY_STAGE)?[..1])?;
    let failed = engine.await_status("the job to fail", Status::has_failed);
    // Wrong output would be the graver fault, so it gets time to appear, and is looked for first.
    thread::sleep(2 * RUN_UP);
    let (first, mut second) = (seen.lock().clone(), Values::new());
    Http::new(&engine.url).reread("stamps", 0, &mut |batch| collect(batch, &mut second))?;
    ensure!(second.starts_with(&first), "the output is no longer what the reader first saw");
    check_chains(&second)?;

    let error = failed?.error.unwrap_or_default();
    ensure!(error.contains(GUILTY_STAGE), "the job failed without naming stage {GUILTY_STAGE:?}: {error}");
    ensure!(engine.status()?.has_failed(), "the job did not stay stopped");
    Ok(second.len() as u64)
}

/// Sends 1, 2, 3 and so on for each counter, without a break, so that there is always something to replay.
fn count_up(mut writer: Box<dyn Writer>) -> Result<()> {
    for count in 1_u64.. {
        let mut batch = Batch::default();
        for counter in 0..COUNTERS {
            batch.push(Some(&counter.to_le_bytes()), format!(r#"{{"counter":{counter},"count":{count}}}"#).as_bytes());
        }
        writer.append(&batch)?;
        thread::sleep(Duration::from_millis(1));
    }
    Ok(())
}

fn collect(batch: &Batch, values: &mut Values) {
    values.extend(batch.messages().map(|message| message.value.to_vec()));
}

fn check_chains(values: &Values) -> Result<()> {
    let mut latest = HashMap::new();
    for value in values {
        let stamp: Stamp = serde_json::from_slice(value)?;
        let before = latest.insert(stamp.counter, stamp).unwrap_or_default();
        let follows = stamp.count == before.count + 1 && stamp.previous_ns == before.read_ns;
        ensure!(follows, "wrong output was committed: {stamp:?} comes after {before:?}");
    }
    Ok(())
}

//! `stalls`: how many payments wait for one silent worker.

use super::campaign::{REST, Victims};
use super::setup::Setup;
use crate::rig::{Signal, Worker};
use crate::run::Run;
use anyhow::{Result, ensure};
use std::thread::sleep;
use std::time::{Duration, Instant};

/// The payments that were under way when the worker stopped have their verdicts by then, if they are to have any.
const DRAINING: Duration = Duration::from_millis(400);
const COUNTING: Duration = Duration::from_millis(1000);

pub fn run(setup: Setup) -> Result<bool> {
    let mut setup = setup.at_full_size();
    // A takeover would end the wait that is being measured.
    setup.options.engine.extra_flags.extend(["--silence=4s", "--detection=constant"].map(str::to_owned));
    setup.perform(|setup| {
        Run::conduct("stalls", &setup.options, |run| {
            let (mut victims, mut shares) = (Victims::of(run)?, Vec::new());
            for _ in 0..setup.faults_for(victims.role_count()) {
                let status = run.engine.await_well()?;
                shares.push(stall(run, victims.next(&status)?)?);
                run.hold(REST)?;
            }
            run.record_ratio("waiting_share", shares.iter().sum(), shares.len() as f64);
            run.record_ratio("worst_waiting_share", shares.into_iter().fold(0.0, f64::max), 1.0);
            Ok(())
        })
    })
}

/// Pauses a worker, and gives the share of the usual verdicts that stayed away meanwhile.
fn stall(run: &mut Run, victim: &Worker) -> Result<f64> {
    let mut share = 0.0;
    let aftermath = run.strike(&format!("SIGSTOP, and SIGCONT before any takeover, to {}", victim.name), |run| {
        run.engine.signal(victim.pid, Signal::SIGSTOP)?;
        sleep(DRAINING);
        let (began, before) = (Instant::now(), run.verdict_count());
        sleep(COUNTING);
        share =
            1.0 - (run.verdict_count() - before) as f64 / (run.options.rate() as f64 * began.elapsed().as_secs_f64());
        run.engine.signal(victim.pid, Signal::SIGCONT)?;
        run.engine.status()
    })?;
    ensure!(aftermath.takeovers() + aftermath.rollbacks() == 0, "a stall was taken for {:?}", aftermath.causes());
    run.say(format_args!("{:.0}% of payments waited", share * 100.0));
    Ok(share)
}

//! Cases in which something other than a worker goes away.

use super::RUN_UP;
use super::workers::expect_takeover;
use crate::risk::Mood;
use crate::run::{Aftermath, Options, Report, Run};
use anyhow::{Result, ensure};

/// The first death may well come before any checkpoint, and the second comes after one.
pub fn kill_everything(name: &str, options: Options) -> Result<Report> {
    Run::conduct(name, &options, |run| {
        run.kill_everything()?;
        run.engine.await_checkpoint()?;
        run.hold(RUN_UP)?;
        run.kill_everything()?;
        run.hold(RUN_UP)
    })
}

pub fn kill_leader(name: &str, options: Options) -> Result<Report> {
    Run::conduct(name, &options, |run| depose_twice(run, Run::kill_leader))
}

pub fn pause_leader(name: &str, options: Options) -> Result<Report> {
    Run::conduct(name, &options, |run| depose_twice(run, Run::pause_leader))
}

/// The second time, the only spare is the first victim.
fn depose_twice(run: &mut Run, depose: fn(&mut Run) -> Result<Aftermath>) -> Result<()> {
    for _ in 0..2 {
        let aftermath = depose(run)?;
        let (takeovers, rollbacks) = (aftermath.takeovers(), aftermath.rollbacks());
        ensure!(
            takeovers + rollbacks == 0,
            "a change of leader caused {takeovers} takeovers and {rollbacks} rollbacks"
        );
        run.hold(RUN_UP)?;
    }
    let status = run.engine.await_settled()?;
    expect_takeover(&run.kill(&status.holders_of("merchant")?[..1])?)
}

pub fn risk_service(name: &str, options: Options) -> Result<Report> {
    let timeout = options.parameters.lookup_timeout;
    let mut report = Run::conduct(name, &options, |run| {
        for (mood, duration) in
            [(Mood::Away, timeout / 3), (Mood::Away, timeout * 3), (Mood::Slow(timeout), timeout * 3)]
        {
            run.strike(&format!("the risk service is {mood} for {duration:?}"), |run| {
                run.risk.set_mood(mood)?;
                run.hold(duration)?;
                run.risk.set_mood(Mood::Normal)?;
                run.engine.status()
            })?;
            run.hold(RUN_UP)?;
        }
        Ok(())
    })?;
    report.expect(report.lookup_timeouts > 0, "the risk service was away, yet no lookup timed out");
    report.expect(report.takeovers + report.rollbacks == 0, "an outage of the risk service was blamed on a worker");
    Ok(report)
}

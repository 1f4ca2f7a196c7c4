//! Clocks that jump. The checker goes on holding every reading and every timer to the true time.

use super::{conduct, expect_no_recovery};
use crate::faults::RUN_UP;
use crate::faults::workers::expect_takeover;
use crate::patience::wait_for;
use crate::rig::Machine;
use crate::run::{Options, Report, Run};
use anyhow::{Result, ensure};

/// A little over an hour, which is as far ahead as Kafka lets a message's timestamp be.
const JUMP_SECONDS: i64 = 3700;

pub fn run(name: &str, mut options: Options) -> Result<Report> {
    options.engine.has_false_clocks = true;
    conduct(name, options, &[], |run, site| {
        for error_seconds in [JUMP_SECONDS, -JUMP_SECONDS] {
            let status = run.engine.await_settled()?;
            let (victim, leader) = (status.holders_of("terminal")?[0], &status.leader()?.name);
            let machines = [site.cluster.machine(&victim.name)?, site.cluster.machine(leader)?];
            jump(run, &machines, error_seconds)?;
            // Both now start again, on machines whose clocks are wrong.
            expect_takeover(&run.kill(&[victim])?)?;
            expect_no_recovery(&run.kill_leader()?)?;
            run.engine.await_settled()?;
            machines.iter().try_for_each(|machine| expect_false_clock(machine, error_seconds))?;
            run.engine.await_checkpoint()?;
            jump(run, &machines, 0)?;
        }
        Ok(())
    })
}

/// This is not a [`Run::strike`], so that the checker excuses no late timer.
fn jump(run: &Run, machines: &[&Machine], error_seconds: i64) -> Result<()> {
    let before = run.engine.status()?;
    run.say(format_args!("two clocks are now {error_seconds:+} s off"));
    machines.iter().try_for_each(|machine| machine.set_clock(error_seconds))?;
    run.hold(3 * RUN_UP)?;
    run.catch_up()?;
    let after = run.engine.status()?;
    ensure!(after.takeovers + after.rollbacks == before.takeovers + before.rollbacks, "a clock set off a recovery");
    Ok(())
}

/// Shows that the fault was real: the process warns of a clock that far from the job's.
fn expect_false_clock(machine: &Machine, error_seconds: i64) -> Result<()> {
    let warning = format!("clock is {error_seconds:+} s from the job's");
    // A spare coordinator learns the job's time from workers, which may take two seconds to look for a new one.
    wait_for(&format!("{} to say that its {warning}", machine.name), || {
        Ok(machine.read_log().contains(&warning).then_some(()))
    })
}

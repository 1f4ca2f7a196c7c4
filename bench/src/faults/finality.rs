//! Takeovers and a rollback under local finality. `-- --finality local` runs every other case under it too.

use super::RUN_UP;
use super::workers::expect_takeover;
use crate::run::{Options, Report, Run};
use anyhow::{Result, ensure};

pub fn run(name: &str, mut options: Options) -> Result<Report> {
    options.engine.workers.get_or_insert(5);
    options.engine.variables.push(("TARN_FINALITY", "local".to_owned()));
    Run::conduct(name, &options, |run| {
        let status = run.engine.await_settled()?;
        expect_takeover(&run.kill(&status.holders_of("score")?[..1])?)?;
        let status = run.engine.await_well()?;
        expect_takeover(&run.pause(status.holders_of("merchant")?[0])?)?;
        let status = run.engine.await_well()?;
        let rollbacks = run.destroy(&status.holders_of("merchant")?)?.rollbacks();
        ensure!(rollbacks > 0, "a task lost every copy, yet the job did not roll back");
        run.hold(RUN_UP)
    })
}

//! Cases in which a large job's parallelism is doubled. The bucket is [far and slow](super::far_bucket).

use super::checkpoints::count;
use super::far_bucket::{conduct, is_downloading};
use super::operations::await_parallelism;
use super::workers::expect_takeover;
use crate::run::{Options, Report, Run};
use anyhow::{Result, ensure};
use std::time::Duration;

const LARGE_STAGE: &str = "velocity";

/// The heirs find their files on their disks, and then lose copies while those files still have each other's rows. The next heirs
/// have no disks, and are all killed once as they start.
pub fn under_faults(name: &str, mut options: Options) -> Result<Report> {
    let parallelism = *options.engine.parallelism.get_or_insert(1);
    conduct(name, options, |run, bucket, slow_down| {
        slow_down();
        double(run, 2 * parallelism)?;
        let status = run.engine.await_protected()?;
        expect_takeover(&run.kill(&status.holders_of(LARGE_STAGE)?[..1])?)?;
        let status = run.engine.await_protected()?;
        ensure!(run.destroy(&status.holders_of(LARGE_STAGE)?)?.rollbacks() > 0, "the job did not roll back");

        let workers = run.engine.await_protected()?.workers;
        let aftermath = run.strike("a stop, every disk lost, a doubling, and SIGKILL to everything", |run| {
            run.engine.command("stop --no-verify")?;
            run.engine.await_exit()?;
            workers.iter().try_for_each(|it| anyhow::Ok(std::fs::remove_dir_all(run.engine.folder(it)?)?))?;
            run.engine.relaunch(4 * parallelism)?;
            run.engine.await_status("the job to be reshaped", |it| it.state == "reshaping" || it.is_running())?;
            run.hold(Duration::from_millis(300))?;
            run.engine.kill_everything()?;
            run.engine.launch()?;
            await_parallelism(run, 4 * parallelism)
        })?;
        ensure!(is_downloading(&aftermath.noticed), "the job ran only when its downloads had ended");
        bucket.limit_links(None);
        Ok(())
    })
}

/// For timing: two doublings in a row, each once the files of the one before have been folded.
pub fn timed(name: &str, mut options: Options) -> Result<Report> {
    let parallelism = *options.engine.parallelism.get_or_insert(2);
    conduct(name, options, |run, _, slow_down| {
        slow_down();
        for factor in [2, 4] {
            double(run, factor * parallelism)?;
            run.hold(4 * run.options.engine.checkpoint_interval)?;
        }
        Ok(())
    })
}

/// Fails if the heirs, or their standbys, fetch much of the state. Those of a standby that lacked files would have to.
fn double(run: &mut Run, parallelism: u32) -> Result<()> {
    run.engine.await_status("every standby to have its files", |status| status.protected)?;
    let fetched_bytes = |run: &Run| count(run, "downloaded_bytes") + count(run, "copied_bytes");
    let (before_bytes, downloaded_before_bytes) = (fetched_bytes(run), count(run, "downloaded_bytes"));
    run.strike(&format!("tarn upgrade --parallelism {parallelism}"), |run| {
        let upgrading = run.engine.begin_rescale(parallelism)?;
        run.engine.finish_command(upgrading)?;
        await_parallelism(run, parallelism)
    })?;
    // Downloads are counted as they end.
    run.engine.await_status("every copy to have its files", |status| status.protected && !is_downloading(status))?;
    let (size_bytes, state_bytes) =
        (fetched_bytes(run) - before_bytes, run.options.shape.cards * run.options.parameters.profile_bytes);
    let downloaded_bytes = count(run, "downloaded_bytes") - downloaded_before_bytes;
    let [size_mb, downloaded_mb] = [size_bytes, downloaded_bytes].map(|it| it / 1_000_000);
    run.note(format!("the doubling to {parallelism} fetched {size_mb} MB, of which {downloaded_mb} from the store"));
    ensure!(downloaded_bytes < state_bytes / 10, "it downloaded much of its state");
    ensure!(size_bytes < state_bytes / 4, "it fetched much of its state");
    Ok(())
}

//! `tarn run` with just one of the outside stores, or on a disk that fails.

use super::stores::{Kind, use_bucket, use_etcd, use_kafka};
use super::{force_rollback, with_flags};
use crate::faults::RUN_UP;
use crate::faults::workers::expect_takeover;
use crate::rig::{Bucket, Disk, Folder};
use crate::run::{Options, Report, Run};
use anyhow::{Result, ensure};

/// The sandbox's stores have no TLS, and are not on loopback.
const PLAIN_STORES: &[&str] = &["--encrypted-network"];

pub fn only_kafka(name: &str, mut options: Options) -> Result<Report> {
    let kafka = Kind::Kafka.shared(&options.dir)?;
    use_kafka(&mut options, &kafka);
    Run::conduct(name, &with_flags(options, PLAIN_STORES), use_every_store)
}

pub fn only_etcd(name: &str, mut options: Options) -> Result<Report> {
    let etcd = Kind::Etcd.shared(&options.dir)?;
    use_etcd(&mut options, &etcd);
    Run::conduct(name, &with_flags(options, PLAIN_STORES), use_every_store)
}

pub fn only_s3(name: &str, mut options: Options) -> Result<Report> {
    let bucket = Bucket::create(&*Kind::S3.shared(&options.dir)?)?;
    use_bucket(&mut options, &bucket);
    Run::conduct(name, &with_flags(options, PLAIN_STORES), |run| {
        use_every_store(run)?;
        ensure!(
            bucket.list()?.iter().any(|(key, _)| key.contains("/parts/")),
            "the checkpoints did not go to the bucket"
        );
        Ok(())
    })
}

fn use_every_store(run: &mut Run) -> Result<()> {
    let status = run.engine.await_settled()?;
    expect_takeover(&run.kill(&status.holders_of("decide")?[..1])?)?;
    run.engine.await_checkpoint()?;
    force_rollback(run)?;
    run.kill_leader()?;
    run.kill_everything().map(drop)
}

/// As [`Run::conduct`], with all of the launcher's folder on a disk of its own.
fn on_one_disk(name: &str, mut options: Options, script: impl FnOnce(&mut Run, &Disk) -> Result<()>) -> Result<Report> {
    let folder = Folder::create(&options.dir)?;
    let disk = Disk::create(folder.path().join("disk"))?;
    options.engine.data_parent = Some(disk.path().to_owned());
    Run::conduct(name, &options, |run| script(run, &disk))
}

/// Here the input, the output, the ledger, the control store and the checkpoints all lose what they had not synced.
pub fn power_loss(name: &str, options: Options) -> Result<Report> {
    on_one_disk(name, options, |run, disk| {
        for after_checkpoint in [None, Some(RUN_UP / 100), Some(RUN_UP), Some(RUN_UP / 10)] {
            if let Some(delay) = after_checkpoint {
                run.engine.await_checkpoint().and_then(|_| run.hold(delay))?;
            }
            run.strike("a power cut", |run| {
                run.engine.kill_everything()?;
                disk.lose_power()?;
                disk.remount()?;
                run.engine.launch()?;
                run.engine.status()
            })?;
        }
        Ok(())
    })
}

pub fn full_disk(name: &str, options: Options) -> Result<Report> {
    on_one_disk(name, with_flags(options, &["--disk-reserve=64MiB"]), |run, disk| {
        for _ in 0..2 {
            run.engine.await_checkpoint()?;
            run.strike("the disk is full", |run| {
                for _ in 0..100 {
                    disk.fill()?;
                    std::thread::sleep(RUN_UP / 10);
                }
                disk.make_room()?;
                // It may have given up, as long as the same command then resumes the job.
                if run.engine.ensure_healthy().is_err() {
                    run.engine.kill_everything()?;
                    run.engine.launch()?;
                }
                run.engine.await_resumption()
            })?;
        }
        Ok(())
    })
}

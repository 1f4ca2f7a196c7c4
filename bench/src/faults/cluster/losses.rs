//! Something irreplaceable is destroyed. The job must stop and say what, and carry on rightly if that is put back.

use super::{Kind, Site, conduct};
use crate::faults::RUN_UP;
use crate::patience::wait_for;
use crate::rig::Status;
use crate::run::{Options, Report, Run};
use crate::transport::{Batch, Stop, Transport};
use anyhow::{Context, Result, ensure};
use std::fs;
use std::time::Duration;

/// Waits for the job to fail with all these words in its reason, and checks that it then commits nothing more.
fn expect_stop(run: &Run, words: &[&str]) -> Result<()> {
    let error = run.engine.await_status("the job to stop", Status::has_failed)?.error.unwrap_or_default();
    run.say(format_args!("it has stopped: {error}"));
    ensure!(words.iter().all(|word| error.contains(word)), "the job stopped without saying {words:?}: {error}");
    std::thread::sleep(2 * RUN_UP);
    let count = run.verdict_count();
    std::thread::sleep(2 * RUN_UP);
    ensure!(run.engine.status()?.has_failed() && run.verdict_count() == count, "the job did not stay stopped");
    Ok(())
}

/// What an operator does once the cause is mended.
fn restart_workers(run: &Run, site: &Site<'_>) -> Result<Status> {
    site.cluster.power_off(&site.cluster.workers())?;
    site.cluster.power_on()?;
    run.engine.await_resumption()
}

#[derive(Clone, Copy, Debug)]
enum Damage {
    Flipped,
    Truncated,
    Deleted,
}

pub fn checkpoint(name: &str, mut options: Options) -> Result<Report> {
    // Small state would be stored in the parts themselves, with no files beside them.
    options.parameters.profile_bytes = 4096;
    conduct(name, options, &[], |run, site| {
        let bucket = &site.stores.bucket;
        let has_files = || Ok(bucket.list()?.iter().any(|(key, _)| key.contains("/files/")).then_some(()));
        wait_for("the state to need files of its own", has_files)?;
        for (folder, damage) in
            [("/files/", Damage::Flipped), ("/parts/", Damage::Truncated), ("/files/", Damage::Deleted)]
        {
            run.engine.await_checkpoint()?;
            run.strike(&format!("objects in {folder} are {damage:?}, and every worker loses its disk"), |run| {
                site.cluster.power_off(&site.cluster.workers())?;
                // Or else they would restore their own copies, and never read the damaged objects.
                site.cluster.workers().iter().try_for_each(|machine| machine.disk.replace())?;
                // The coordinator may be removing old ones just now.
                let keys = bucket.list()?.into_iter().map(|(key, _)| key).filter(|key| key.contains(folder));
                let saved: Vec<_> = keys.filter_map(|key| Some((bucket.get(&key).ok()?, key))).collect();
                ensure!(!saved.is_empty(), "the checkpoint has nothing in {folder}");
                for (contents, key) in &saved {
                    let (front, back) = contents.split_at(contents.len() / 2);
                    match damage {
                        Damage::Flipped => bucket.put(key, &[front, &[back[0] ^ 1], &back[1..]].concat())?,
                        Damage::Truncated => bucket.put(key, front)?,
                        Damage::Deleted => bucket.delete(key)?,
                    }
                }
                site.cluster.power_on()?;
                expect_stop(run, &["checkpoint", folder])?;
                saved.iter().try_for_each(|(contents, key)| bucket.put(key, contents))?;
                restart_workers(run, &site)
            })?;
        }
        Ok(())
    })
}

pub fn etcd(name: &str, options: Options) -> Result<Report> {
    conduct(name, options, &[Kind::Etcd], |run, site| {
        let etcd = &site.stores.etcd;
        let folders = ["etcd-1", "etcd-2", "etcd-3"].map(|member| etcd.data(member));
        run.engine.await_checkpoint()?;
        run.strike("etcd is replaced by an empty one", |run| {
            etcd.kill("etcd")?;
            folders.iter().try_for_each(|data| fs::rename(data, data.with_extension("saved")))?;
            etcd.revive("etcd")?;
            expect_stop(run, &["control store"])?;

            site.cluster.power_off(&site.cluster.machines())?;
            etcd.kill("etcd")?;
            for data in &folders {
                fs::remove_dir_all(data).and_then(|()| fs::rename(data.with_extension("saved"), data))?;
            }
            etcd.revive("etcd")?;
            restart_workers(run, &site)
        })?;
        run.hold(RUN_UP)
    })
}

/// The messages that are lost are not the load's, so the checker can still ask for an answer to every one of those.
pub fn input(name: &str, options: Options) -> Result<Report> {
    conduct(name, options, &[], |run, site| {
        let kafka = run.kafka()?;
        run.drain()?;
        run.engine.await_checkpoint()?;
        run.engine.await_checkpoint()?;
        site.cluster.power_off(&site.cluster.workers())?;
        run.give_up();

        let mut batch = Batch::default();
        batch.push(Some(b"unread"), b"never to be seen");
        kafka.writer("payments", Stop::default())?.append(&batch)?;
        kafka.set_retention("payments", Duration::from_millis(1))?;
        let is_emptied = || Ok(kafka.offsets("payments")?.iter().all(std::ops::Range::is_empty).then_some(()));
        wait_for("retention to delete the input", is_emptied)?;
        site.cluster.power_on()?;
        expect_stop(run, &["payments", "retention"]).context("unread input was deleted")
    })
}

//! Cases that need the [sandbox](crate::rig::sandbox): machines with their own networks, disks and clocks, and real Kafka,
//! etcd and S3.

mod clocks;
mod disks;
mod growth;
mod launcher;
mod losses;
mod lost_packets;
mod operations;
mod outages;
mod overlaps;
mod overload;
mod roles;
mod soak;
mod stores;
mod zombie;
mod zones;

use super::local::{downloads, empty_copies};
use super::workers::handing_back_at_once;
use super::{Case, long, short};
use crate::rig::Cluster;
use crate::run::{Aftermath, Options, Report, Run};
use anyhow::{Result, bail, ensure};
use std::time::Duration;
use stores::{Kind, Stores};

/// How long something is slow or away for.
const OUTAGE: Duration = Duration::from_secs(30);

/// The slowest come first.
#[rustfmt::skip]
pub const CASES: &[Case] = &[
    long("soak", soak::run, "30 minutes of random faults leave no growth in memory, disk or open files"),
    long("overload", overload::run, "three times the peak rate for a minute waits in Kafka, and not in memory"),
    long("broker-away", outages::one_broker, "the job does without any one broker, killed, paused or restarted"),
    long("kafka-away", outages::kafka, "the job waits out slow or absent Kafka, and blames no worker"),
    long("etcd-away", outages::etcd, "the job waits out slow or absent etcd, also with a worker to replace"),
    long("s3-away", outages::s3, "output and takeovers go on without the object store, and checkpoints resume"),
    long("risk-away", outages::risk, "output goes on while the risk service is slow or away"),
    long("slow-disk", disks::slow, "a slow or stalled disk costs a takeover at most"),
    long("cut-each-role", roles::cut_off, "a worker that is cut off, even one way, is replaced while the cut lasts"),
    long("cut-from-kafka", roles::cut_from_kafka, "a worker that alone cannot reach Kafka is replaced, and kept out"),
    long("lost-packets", lost_packets::one_host, "a machine that loses a quarter of its packets is replaced, and no other"),
    long("lossy-brokers", lost_packets::brokers, "no worker is blamed for brokers that lose packets"),
    long("never-reached-kafka", roles::never_reached_kafka, "a worker that starts out of Kafka's reach gets no role meanwhile"),
    long("cut-between-two", roles::cut_between, "one of two workers that cannot talk is evicted"),
    long("cut-leader", roles::cut_leader, "a spare replaces a leader that is cut off, even one way"),
    long("signal-each-role", roles::signal, "a worker or leader that is killed or paused is replaced"),
    long("power-each-role", roles::power, "a machine may lose power, or be swapped for an empty one"),
    long("power-all", roles::power_all, "after a power cut to every machine, what readers saw still stands"),
    long("power-all-in-place", roles::power_all_in_place, "after such a cut, no state is downloaded or copied"),
    long("neighbours-1", overlaps::neighbours_1, "two neighbours cause a rollback only if something was lost"),
    long("neighbours-unread", overlaps::neighbours_unread, "a standby that was held up keeps all that it had been sent"),
    long("neighbours-waiting", overlaps::neighbours_waiting, "with pessimistic carry, only a last standby can be lost"),
    long("neighbours-2", overlaps::neighbours_2, "where two failures are tolerated, two never cause a rollback"),
    long("zone-loss", zones::run, "a whole zone is killed, loses power or is cut off with the leader, and nothing rolls back"),
    long("during-takeover", overlaps::during_takeover, "a second failure in mid-takeover is one more takeover"),
    long("during-rebuild", overlaps::during_rebuild, "either end of a standby's copy may die"),
    long("during-rollback", overlaps::during_rollback, "a worker or the leader may die in mid-rollback"),
    long("corrupt-spill", disks::corrupt_spill, "a damaged sent log is caught when it is read"),
    long("corrupt-state", disks::corrupt_state, "damaged state is caught when it is read, and does not spread"),
    long("lost-etcd", losses::etcd, "an emptied etcd stops the job, which resumes once it is restored"),
    long("lost-input", losses::input, "input that retention took before it was read stops the job"),
    long("new-partitions", operations::new_partitions, "partitions that are added to a running job's input are read"),
    long("strangers", operations::strangers, "a worker of another job or parallelism is given no part"),
    long("consumer-lag", operations::consumer_lag, "Kafka's own tool shows how far behind the job is"),
    long("only-kafka", launcher::only_kafka, "`tarn run` can use Kafka without etcd or S3"),
    long("only-etcd", launcher::only_etcd, "`tarn run` can use etcd without Kafka or S3"),
    long("only-s3", launcher::only_s3, "`tarn run` can use S3 without Kafka or etcd"),
    long("launcher-full-disk", launcher::full_disk, "`tarn run` loses nothing to a full disk, and resumes"),
    short("cluster-tour", roles::tour, "a cluster survives one fault of each common kind"),
    short("zombie", zombie::run, "a woken worker's frames, commits and ledger writes arrive, and all are refused"),
    short("clock-jumps", clocks::run, "clocks that jump an hour either way change no answer"),
    short("full-disk", disks::full, "a worker whose disk is full is replaced, and returns when there is room"),
    short("scarce-disk", disks::scarce, "workers that are short of disk make way or push back, and say so"),
    short("corrupt-checkpoint", losses::checkpoint, "a damaged checkpoint stops the job, which names the object"),
    short("tidying", operations::tidying, "old checkpoints and ledger records are removed"),
    short("launcher-power-loss", launcher::power_loss, "`tarn run` has synced whatever it acknowledged or showed"),
];

/// What a case has besides its [`Run`].
struct Site<'a> {
    cluster: &'a Cluster,
    stores: &'a Stores,
}

/// As [`Run::conduct`], on a cluster. The case gets servers of its `own` for those that it means to harm.
fn conduct(
    name: &str,
    mut options: Options,
    own: &[Kind],
    script: impl FnOnce(&mut Run, Site<'_>) -> Result<()>,
) -> Result<Report> {
    let stores = Stores::start(own, &options.dir)?;
    stores.configure(&mut options);
    options.engine.is_cluster = true;
    options.engine.workers.get_or_insert(4);
    Run::conduct(name, &options, |run| {
        let cluster = run.engine.cluster()?;
        // A script that fails half way must not keep the answers from being checked.
        script(run, Site { cluster: &cluster, stores: &stores }).inspect_err(|_| _ = cluster.power_on())
    })
}

/// Gives each task a worker of its own, and leaves one worker with only standbys, so that a victim has one role.
fn one_role_each(mut options: Options) -> Options {
    options.engine.workers.get_or_insert(7);
    options.engine.parallelism.get_or_insert(1);
    handing_back_at_once(options)
}

fn with_flags(mut options: Options, flags: &[&str]) -> Options {
    options.engine.extra_flags.extend(flags.iter().map(|&flag| flag.to_owned()));
    options
}

fn expect_no_rollback(aftermath: &Aftermath) -> Result<()> {
    ensure!(aftermath.rollbacks() == 0, "the job rolled back: {:?}", aftermath.causes());
    Ok(())
}

fn expect_no_recovery(aftermath: &Aftermath) -> Result<()> {
    ensure!(
        aftermath.takeovers() + aftermath.rollbacks() == 0,
        "a healthy worker was blamed: {:?}",
        aftermath.causes()
    );
    Ok(())
}

/// Destroys every copy of a task, and empties the other workers' local copies of checkpoints, so that the job must
/// restore its whole checkpoint from the store and replay its ledger.
fn force_rollback(run: &mut Run) -> Result<()> {
    // A checkpoint that completes just before the kill leaves new copies. That rollback is checked too, but does not count.
    for _ in 0..3 {
        run.engine.await_status("a first checkpoint", |status| status.checkpoints > 0)?;
        let status = run.engine.await_settled()?;
        let before = downloads(run, &status);
        ensure!(!before.is_empty(), "no task has any state to restore");
        status.workers.iter().try_for_each(|worker| empty_copies(run, worker))?;
        let aftermath = run.destroy(&status.holders_of("merchant")?)?;
        ensure!(aftermath.rollbacks() > 0, "every copy of a task was destroyed, yet the job did not roll back");
        let spared = downloads(run, &status).iter().zip(&before).filter(|(now, then)| now == then).count();
        if spared == 0 {
            return Ok(());
        }
        run.note(format!("a rollback found {spared} tasks on local disks"));
    }
    bail!("no rollback read the whole checkpoint from the store")
}

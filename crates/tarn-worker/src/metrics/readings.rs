//! What a worker measures twice in each silence, for the leader's judgements and for its own counters.

use crate::Process;
use crate::driver::WorkerDriver;
use crate::health::load_meter::{Meter, Waits};
use crate::replica::Replica;
use crate::schedule::memory_limit::{Headroom, resident_bytes};
use crate::task::TaskRunner;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;
use tarn_connectors::certificates::first_expiry_unix_seconds;
use tarn_protocol::message::LoadReport;
use tarn_protocol::{Role, Worker};
use tarn_runtime::net::FromWorker;
use tarn_state::{Chore, State};

pub(crate) fn take(
    process: &Process,
    worker: &mut Worker,
    driver: &mut WorkerDriver,
    meter: &mut Meter,
    headroom: &mut Headroom,
) {
    let readings = driver.gauges.read(process, worker, &driver.replicas, meter.busy());
    driver.coordinators.mention(FromWorker::Readings(Box::new(readings)));
    let workers = worker.record().assignment.members.len() as u32;
    if let Some(report) = driver.gauges.stages.read(process, &driver.replicas, workers) {
        driver.coordinators.mention(FromWorker::Stages(Arc::new(report)));
    }
    process.health.lock().note(process, worker.record());
    process.counters.state_reads.set(process.pool.store_reads());
    let spent_ms = |chore| process.pool.slack().spent(chore).as_millis() as u64;
    process.counters.rebuild_ms.set(spent_ms(Chore::Rebuild));
    process.counters.checkpoint_ms.set(spent_ms(Chore::Checkpoint));
    process.counters.compaction_ms.set(spent_ms(Chore::Compaction));
    process.counters.certificate_expiry_timestamp_seconds.set(first_expiry_unix_seconds().unwrap_or(0));
    meter.excuse_reads(process.pool.take_awaited_reads(), process.pool.take_remote_wait());
    let primaries = || driver.replicas.values().filter_map(|replica| replica.startup.running());
    let timer_bytes: usize = primaries().map(TaskRunner::timer_bytes).sum();
    process.pool.leave_room_for(timer_bytes + headroom.review(resident_bytes().unwrap_or(0)));
    let is_behind = primaries().any(TaskRunner::is_behind);
    let for_files = driver.replicas.values().any(Replica::leads_without_files);
    let running =
        driver.replicas.iter_mut().filter_map(|(role, replica)| Some((role.task, replica.startup.running_mut()?)));
    let mut waits = Waits { sampled_sleep: process.activity.take_sleep(), for_rows: Duration::ZERO, for_files };
    let account = |(task, running): (_, &mut TaskRunner)| {
        waits.for_rows += std::mem::take(&mut running.reading);
        (task, std::mem::take(&mut running.stepping))
    };
    let stepping: Vec<(_, Duration)> = running.map(account).collect();
    driver.gauges.stepping += stepping.iter().map(|(_, time)| *time).sum();
    process.counters.step_ms.set(driver.gauges.stepping.as_millis() as u64);
    let size = |(role, it): (&Role, &Replica)| {
        it.primary_stats().map(|stats| ((role.task, stats.size_bytes), (role.task, stats.footprint_bytes)))
    };
    let (sizes, footprints): (Vec<_>, _) = driver.replicas.iter().filter_map(size).unzip();
    process.disk_probe.review(worker.is_job_late());
    // An evicted worker has no task left to be held up, and would be let in again.
    let is_member = worker.record().assignment.member(process.me.id).is_some();
    let disk = Some(
        process
            .disk_space
            .account(process.disk_probe.is_stuck() || !is_member && process.disk_probe.has_held_task_up()),
    );
    process.counters.primary_bytes.set(sizes.iter().map(|(_, size_bytes)| size_bytes).sum());
    let effort = LoadReport { sizes, footprints, disk, ..meter.take(stepping, waits, is_behind) };
    worker.on_processor_loss(meter.processor_loss.into());
    driver.coordinators.mention(FromWorker::LoadReport(Box::new(effort)));
    if let Some(tallies) = worker.tallies(process.clock.now()) {
        driver.coordinators.mention(FromWorker::Tallies(tallies));
    }
    if let Some((note, age)) = process.death_notes.recent() {
        driver.coordinators.mention(FromWorker::EarlierDeath(note, age));
    }
    driver.links.shrink_now_and_then();
    let states = driver.replicas.values().filter_map(|replica| replica.state.as_ref());
    let (stored_bytes, cached_bytes) =
        states.map(State::stats).fold((0, 0), |sums, it| (sums.0 + it.stored_bytes, sums.1 + it.cached_bytes));
    process.counters.state_disk_bytes.set(stored_bytes);
    process.disk_space.review(process, stored_bytes, cached_bytes);
    process
        .counters
        .standby_lag_bytes
        .set(driver.replicas.values().map(|it| it.pending_changes.complete_bytes()).sum());
    process.counters.copied_bytes.set(process.snapshots.copied_bytes.load(Relaxed));
    process.counters.uploaded_bytes.set(process.uploaded_bytes.load(Relaxed));
    process.counters.compacted_bytes.set(process.pool.compacted_bytes());
    process.counters.followed_bytes.set(process.snapshots.followed_bytes.load(Relaxed));
    process.counters.state_memory_bytes.set(process.pool.used_bytes() as u64);
    process.counters.sent_log_disk_bytes.set(driver.archive.sizes.disk_bytes.load(Relaxed));
    process.counters.sent_log_disk_frames.set(driver.archive.sizes.disk_frames.load(Relaxed));
}

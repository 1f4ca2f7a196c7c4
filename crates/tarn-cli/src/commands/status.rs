//! `tarn status`.

use super::counted;
use crate::client::Target;
use anyhow::{Context, Result};
use axum::http::Method;
use bytesize::ByteSize;
use std::io::{self, Write};
use std::time::{Duration, UNIX_EPOCH};
use tarn_plan::query::TaskRole;
use tarn_runtime::status::{
    EndpointStatus, HotKey, ModelStatus, PartitionName, Recovery, StageStatus, StageTime, Status, TaskProgress,
    VertexStatus, WaiverStatus, WorkerStatus,
};

const RECOVERIES_SHOWN: usize = 5;
const TASKS_SHOWN: usize = 20;
const BUSY_PERCENT_SHOWN: u8 = 5;

#[derive(clap::Args)]
pub struct Options {
    #[command(flatten)]
    target: Target,
    /// Print the whole status as JSON
    #[arg(long)]
    json: bool,
}

pub async fn run(options: Options) -> Result<()> {
    let url = &options.target.url;
    let json: serde_json::Value = options.target.reader()?.ask_leader(Method::GET, url, "/status").await?;
    if options.json {
        return Ok(writeln!(io::stdout(), "{json}")?);
    }
    let status = serde_json::from_value(json).with_context(|| format!("{url}/status is not the status of a job"))?;
    Ok(print(&mut io::stdout().lock(), &status)?)
}

fn print(out: &mut impl Write, status: &Status) -> io::Result<()> {
    let protection = match status {
        Status { protected: true, .. } => "protected",
        Status { promotable: true, .. } => "not protected until its standbys have all their files",
        _ => "not protected",
    };
    match &status.troubles[..] {
        [] => writeln!(out, "{}, {protection}", status.state)?,
        troubles => writeln!(out, "{}, {protection}, but with {}", status.state, troubles.join(" and "))?,
    }
    if !status.protected && status.protected_share > 0.0 {
        writeln!(out, "{}% of its tasks are protected", (status.protected_share * 1000.0).floor() / 10.0)?;
    }
    if let Some(error) = &status.error {
        writeln!(out, "error: {error}")?;
    }
    print_progress(out, status)?;
    print_loans(out, status)?;
    if let Some(bottleneck) = &status.bottleneck {
        writeln!(out, "bottleneck: {}", bottleneck.words)?;
    }
    status.warnings.iter().try_for_each(|warning| writeln!(out, "warning: {warning}"))?;
    let (takeovers, rollbacks) = (counted(status.takeovers, "takeover"), counted(status.rollbacks, "rollback"));
    writeln!(out, "{takeovers}, {rollbacks}, {}, epoch {}", counted(status.checkpoints, "checkpoint"), status.epoch)?;
    match status.lag_ms {
        Some(0) => {}
        Some(ms) => {
            let bound = if status.lag_is_upper_bound { "at most " } else { "" };
            writeln!(out, "the oldest input that is not committed has waited {bound}{:.2} s", ms as f64 / 1e3)?
        }
        None => writeln!(out, "it is not known how long input has waited")?,
    }
    for ModelStatus { name, version, file, set_at_unix_ms, workers_behind, .. } in &status.models {
        let since = set_at_unix_ms.map_or("the job's own".into(), |at| format!("set at {}", timestamp(at)));
        let behind = (*workers_behind > 0).then(|| format!("; {} yet to confirm", counted(*workers_behind, "worker")));
        writeln!(
            out,
            "model {name} is at version {version} ({}, {since}){}",
            printable(file),
            behind.unwrap_or_default()
        )?;
    }
    let [interval_ms, finality_ms] = [status.tick_interval_us, status.finality_us].map(|us| us.div_ceil(1000));
    writeln!(out, "a tick every {interval_ms} ms, final {finality_ms} ms after it ends\n")?;

    if !status.vertices.is_empty() {
        for (id, (vertex, is_measured)) in status.vertices.iter().zip(status.measured_vertices()).enumerate() {
            print_vertex(out, vertex, is_measured)?;
            status.stages.iter().filter(|stage| stage.vertex == id).try_for_each(|stage| print_stage(out, stage))?;
            print_hot_keys(out, &vertex.hot_keys)?;
        }
        for EndpointStatus { name, requests, fallbacks, overloaded, .. } in &status.endpoints {
            let (requests, fallbacks) = (counted(*requests, "request"), counted(*fallbacks, "fallback"));
            writeln!(
                out,
                "/serve/{name}: {requests} in the last minute, {fallbacks}, {overloaded} refused for overload"
            )?;
        }
        writeln!(out)?;
    }

    let names = status.workers.iter().map(|it| &it.name).chain(status.coordinators.iter().map(|it| &it.name));
    let width = names.map(String::len).max().unwrap_or(0);
    for coordinator in &status.coordinators {
        let role = if coordinator.leader { "leader" } else { "spare" };
        writeln!(out, "{:width$}  pid {:<7}  {role}", coordinator.name, coordinator.pid)?;
    }
    for worker in &status.workers {
        let [primary, standby, joining] = [TaskRole::Primary, TaskRole::Standby, TaskRole::Joining]
            .map(|role| worker.tasks.iter().filter(|task| task.role == role).count());
        let thin = match worker.tasks.iter().filter(|task| task.thin && task.role == TaskRole::Standby).count() {
            0 => String::new(),
            count => format!(" ({count} thin)"),
        };
        let joining = if joining > 0 { format!(", {joining} joining") } else { String::new() };
        let note = match () {
            () if worker.leaving => ", leaving",
            () if status.on_probation.contains(&worker.host) => ", on probation",
            () => "",
        };
        let disk = describe_disk(worker).unwrap_or_default();
        let zone = worker.zone.as_ref().map_or(String::new(), |zone| format!(", zone {zone}"));
        let WorkerStatus { name, pid, busy_percent, .. } = worker;
        writeln!(
            out,
            "{name:width$}  pid {pid:<7}  {busy_percent:>3}% busy  {primary} primary, {standby} standby{thin}{joining}{zone}{note}{disk}"
        )?;
    }
    for WaiverStatus { at_unix_ms, error, checkpoint, losses } in &status.waivers {
        let at = timestamp(*at_unix_ms);
        writeln!(out, "\n{at}  `tarn recover` went on from checkpoint {checkpoint} without replay, after: {error}")?;
        losses.iter().try_for_each(|loss| writeln!(out, "  - {loss}"))?;
    }
    for recovery in &status.recoveries[status.recoveries.len().saturating_sub(RECOVERIES_SHOWN)..] {
        print_recovery(out, recovery)?;
    }
    Ok(())
}

/// Each kind of slow work, and under it the tasks that have the longest to go.
fn print_progress(out: &mut impl Write, status: &Status) -> io::Result<()> {
    for sum in &status.progress {
        writeln!(out, "{sum}")?;
        let tasks = status.task_progress.iter().filter(|it| it.progress.work == sum.work);
        for TaskProgress { worker, vertex, index, progress } in tasks.take(TASKS_SHOWN) {
            let stage = status.vertices.get(*vertex).and_then(|it| it.stages.first()).map_or("", String::as_str);
            writeln!(out, "  {stage} {index} on {worker}: {}", progress.amount().unwrap_or("starting".into()))?;
        }
        if let Some(more @ 1..) = (sum.tasks as usize).checked_sub(TASKS_SHOWN) {
            writeln!(out, "  and {more} more, which --json lists")?;
        }
    }
    Ok(())
}

/// For each worker that lacks files, how much of them other workers can serve.
fn print_loans(out: &mut impl Write, status: &Status) -> io::Result<()> {
    let loans = status.workers.iter().map(|worker| {
        let count = |name| worker.counters.get(name).copied().unwrap_or(0);
        (&worker.name, count("lenders"), count("borrowed_bytes"), count("unborrowed_bytes"))
    });
    let loans = Vec::from_iter(loans.filter(|(_, _, borrowed, rest)| *borrowed > 0 || *rest > 0));
    for &(name, lenders, borrowed, rest) in loans.iter().take(TASKS_SHOWN) {
        let (lacking, lenders) = (ByteSize(borrowed.saturating_add(rest)), counted(lenders, "lender"));
        writeln!(out, "{name} lacks {lacking} of files, of which {lenders} can serve {}", ByteSize(borrowed))?;
    }
    if let Some(more @ 1..) = loans.len().checked_sub(TASKS_SHOWN) {
        writeln!(out, "  and {more} more lack files, which --json lists")?;
    }
    Ok(())
}

fn describe_disk(worker: &WorkerStatus) -> Option<String> {
    let size = |name| worker.counters.get(name).copied().map(ByteSize);
    let (primaries, used, free) = (size("primary_bytes")?, size("disk_used_bytes")?, size("disk_free_bytes")?);
    let lent = size("lent_bytes").filter(|lent| lent.0 > 0).map_or(String::new(), |lent| format!(", lending {lent}"));
    Some(format!("; primaries {primaries}, disk {used} used and {free} free{lent}"))
}

fn print_vertex(out: &mut impl Write, vertex: &VertexStatus, is_measured: bool) -> io::Result<()> {
    let rate =
        if is_measured { format!("{} records/s", vertex.load.records_per_second) } else { "rate unknown".into() };
    write!(out, "{}: {rate}", vertex.stages.join(", "))?;
    if vertex.queued > 0 {
        write!(out, ", about {} queued", vertex.queued)?;
    }
    if let Some(stream) = &vertex.source {
        write!(out, " from {stream}, lag {}", vertex.lag.map_or("unknown".into(), |lag| lag.to_string()))?;
        if let Some((lag @ 1.., partition)) =
            vertex.partitions.iter().filter_map(|it| Some((it.lag?, it.partition))).max()
        {
            write!(out, " ({lag} in partition {partition})")?;
        }
    }
    match vertex.partitions.iter().filter(|it| it.held_by_transaction).count() {
        0 => writeln!(out)?,
        held => writeln!(out, ", {} held by an open transaction", counted(held as u64, "partition"))?,
    }
    // An untimed source counts as idle, and never has a watermark.
    let timed = vertex.event_time.iter().filter(|it| it.watermark_us.is_some() || !it.idle);
    for StageTime { stage, watermark_us, idle, late_records } in timed {
        let watermark = watermark_us.map_or("no watermark".into(), |us| format!("watermark {}", timestamp(us / 1000)));
        let late =
            if *late_records > 0 { format!(", {}", counted(*late_records, "late record")) } else { String::new() };
        writeln!(out, "  {stage}: {watermark}{}{late}", if *idle { ", idle" } else { "" })?;
    }
    match vertex.held_back_by.as_ref().filter(|_| vertex.outline.awaits_watermark) {
        Some(PartitionName { stream, partition }) => writeln!(out, "  held back by partition {partition} of {stream}"),
        None => Ok(()),
    }
}

/// Says nothing of a stage that is hardly busy and has counted nothing. Late records are shown with the watermark.
fn print_stage(out: &mut impl Write, StageStatus { stage, busy_percent, total, .. }: &StageStatus) -> io::Result<()> {
    let mut parts = Vec::from_iter((*busy_percent >= BUSY_PERCENT_SHOWN).then(|| format!("{busy_percent}% busy")));
    if let Some(total) = total {
        parts.extend((total.dead_letters > 0).then(|| counted(total.dead_letters, "dead letter")));
        parts.extend(total.counters.iter().map(|(name, count)| format!("{} {count}", printable(name))));
    }
    if parts.is_empty() { Ok(()) } else { writeln!(out, "  {stage}: {}", parts.join(", ")) }
}

fn print_hot_keys(out: &mut impl Write, hot_keys: &[HotKey]) -> io::Result<()> {
    let describe = |HotKey { key, percent, task, .. }: &HotKey| {
        let key = key.as_deref().map_or("not shown".into(), |key| format!("'{}'", printable(key)));
        format!("{key} ({percent}%, task {task})")
    };
    match Vec::from_iter(hot_keys.iter().map(describe)).join(", ") {
        all if all.is_empty() => Ok(()),
        all => writeln!(out, "  hottest keys: {all}"),
    }
}

/// Keys and counters' names come from records, which must not be able to give a terminal commands.
fn printable(text: &str) -> String {
    text.chars().map(|it| if it.is_control() { it.escape_default().to_string() } else { it.to_string() }).collect()
}

fn timestamp(unix_ms: u64) -> humantime::Rfc3339Timestamp {
    // The year 9999 is the last that can be shown.
    humantime::format_rfc3339_seconds(UNIX_EPOCH + Duration::from_millis(unix_ms.min(253_402_300_799_000)))
}

fn print_recovery(out: &mut impl Write, recovery: &Recovery) -> io::Result<()> {
    writeln!(out, "\n{}  {}", timestamp(recovery.at_unix_ms), headline(recovery))?;
    recovery.timeline.iter().try_for_each(|milestone| writeln!(out, "  {:>6} ms  {}", milestone.ms, milestone.event))
}

/// A recovery in one line.
pub fn headline(recovery: &Recovery) -> String {
    format!("{} of {}: {}", recovery.kind, counted(recovery.tasks, "task"), recovery.cause)
}

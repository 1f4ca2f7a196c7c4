//! The cases in which Kestrel's state passes through Parquet.

use super::RUN_UP;
use crate::contract::{Stream, Verdict};
use crate::rig::{Signal, Status};
use crate::run::{Options, Report, Run};
use crate::transport::{Batch, Kafka, Stop, Transport};
use anyhow::{Context, Result, ensure};
use std::collections::HashMap;

const OUTPUTS: [Stream; 2] = [Stream::Verdicts, Stream::Rejects];

/// The job hands over to a shadow, of which a savepoint is taken while it runs on. A second shadow starts from that, and
/// hands back to the job. The checker judges one history: the first shadow's output up to the savepoint, and then the second's.
pub fn relay(name: &str, mut options: Options) -> Result<Report> {
    options.kafka.get_or_insert(None);
    (options.engine.workers, options.engine.parallelism) = (Some(4), Some(4));
    Run::conduct(name, &options, |run| {
        let kafka = run.kafka()?;
        kafka.create_topics(&["first-verdicts", "first-rejects", "second-verdicts", "second-rejects"], 4)?;
        run.hold(RUN_UP)?;
        run.strike("the job goes through three savepoints", |run| {
            let stopped =
                save(run, "stopped", " --stop", |run, status| run.engine.kill(&status.holders_of("lookup")?[..1]))?;
            start(run, Some("first"), &stopped, 6)?;
            let running = save(run, "running", "", |run, status| {
                run.engine.signal(status.leader()?.pid, Signal::SIGKILL)?;
                run.engine.destroy(&status.holders_of("merchant")?)
            })?;
            run.hold(RUN_UP)?;
            run.set_rate(0);
            finish_input(run)?;
            run.engine.command("stop")?;

            start(run, Some("second"), &running, 3)?;
            finish_input(run)?;
            let last = save(run, "last", " --stop", |_, _| Ok(()))?;
            OUTPUTS.into_iter().try_for_each(|stream| splice(&kafka, stream))?;
            run.set_rate(run.options.rate());
            start(run, None, &last, 5)
        })?;
        run.hold(RUN_UP)
    })
}

/// Every card starts with a count, so the checker sees a lost one. The files have gone by the time of the restart.
pub fn import(name: &str, mut options: Options) -> Result<Report> {
    (options.parameters.profile_bytes, options.shape.cards, options.import_cards) = (2048, 20_000, true);
    Run::conduct(name, &options, |run| {
        run.strike("every process is killed", |run| {
            run.engine.kill_everything()?;
            run.engine.launch()?;
            run.engine.await_protected()
        })?;
        run.hold(RUN_UP)
    })
}

/// Takes a savepoint, with an injury as soon as the command has started. Gives its path.
fn save(run: &Run, name: &str, flags: &str, injure: fn(&Run, &Status) -> Result<()>) -> Result<String> {
    let (before, path) = (run.engine.await_protected()?, run.engine.place_for(name)?.display().to_string());
    let saving = run.engine.begin_command(&format!("savepoint {path}{flags}"))?;
    injure(run, &before)?;
    run.engine.finish_command(saving).map(|()| path)
}

/// The job cannot know that the shadows' output has been spliced into its own, so it must refuse. Gives the id that consents.
fn consent_to_gap(run: &mut Run, flags: Vec<String>, parallelism: u32) -> Result<String> {
    run.engine.set_variant("", flags)?;
    run.engine.relaunch(parallelism)?;
    let refusal = run.engine.await_status("a refusal", Status::is_running).err();
    let refusal = format!("{:#}", refusal.context("the job took a shadow's state without naming the gap")?);
    let id = refusal
        .rsplit_once("consent to all this once, with --go-back ")
        .and_then(|(_, rest)| rest.split_whitespace().next());
    Ok(id.with_context(|| format!("no consent was asked for: {refusal}"))?.to_owned())
}

/// Starts the job, or the shadow of this name, and kills all its processes once as it takes on its state.
fn start(run: &mut Run, shadow: Option<&str>, savepoint: &str, parallelism: u32) -> Result<Status> {
    let (prefix, mut flags) = (run.kafka()?.prefix().to_owned(), vec![format!("--from={savepoint}"), "--yes".into()]);
    if let Some(shadow) = shadow {
        flags.push(format!("--job-name={prefix}{shadow}"));
        flags.extend(OUTPUTS.map(Stream::name).map(|it| format!("--stream={prefix}{it}={prefix}{shadow}-{it}")));
    } else {
        flags.push(format!("--go-back={}", consent_to_gap(run, flags.clone(), parallelism)?));
    }
    run.engine.set_variant(shadow.unwrap_or_default(), flags)?;
    run.engine.relaunch(parallelism)?;
    run.engine
        .await_status("the job to take on its state", |status| status.state == "reshaping" || status.is_running())?;
    run.engine.kill_everything()?;
    run.engine.launch()?;
    run.engine.await_protected()
}

fn finish_input(run: &Run) -> Result<Status> {
    run.engine.await_status("all input to be read", |status| {
        let mut partitions = status.vertices.iter().flat_map(|vertex| &vertex.partitions).peekable();
        status.protected && partitions.peek().is_some() && partitions.all(|partition| partition.quiet)
    })
}

/// Appends to one of the job's outputs what the first shadow wrote and the second did not write again, and then all that
/// the second wrote. Both have read to the same end.
fn splice(kafka: &Kafka, stream: Stream) -> Result<()> {
    let read = |shadow: &str| {
        let (topic, mut messages) = (format!("{shadow}-{}", stream.name()), Vec::new());
        for partition in 0..kafka.partitions(&topic)? {
            kafka.reread(&topic, partition, &mut |batch| {
                messages.extend(batch.messages().map(|it| (it.key.map(<[u8]>::to_vec), it.value.to_vec())))
            })?;
        }
        anyhow::Ok(messages)
    };
    let input_of = |value: &[u8]| match Verdict::decode(value).filter(|_| stream == Stream::Verdicts) {
        Some(verdict) => verdict.id.to_le_bytes().to_vec(),
        None => value.to_vec(),
    };
    let (mut first, second, mut repeated) = (read("first")?, read("second")?, HashMap::<_, i64>::new());
    second.iter().for_each(|(key, value)| *repeated.entry((key.clone(), input_of(value))).or_default() += 1);
    first.retain(|(key, value)| {
        let count = repeated.entry((key.clone(), input_of(value))).or_default();
        *count -= 1;
        *count < 0
    });
    ensure!(!first.is_empty() && !second.is_empty(), "{} has no output on one side of the savepoint", stream.name());
    let mut writer = kafka.writer(stream.name(), Stop::default())?;
    [first, second].concat().chunks(1000).try_for_each(|messages| {
        let mut batch = Batch::default();
        messages.iter().for_each(|(key, value)| batch.push(key.as_deref(), value));
        writer.append(&batch)
    })
}

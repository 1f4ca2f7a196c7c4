//! `brokers`: whether one broker's trouble delays only its own payments, and those no more than it must.

mod faults;
mod layout;
mod stage;
mod tally;

use super::campaign::{REST, expect_no_rollback};
use super::setup::Setup;
use crate::clock::{SECOND_US, Span, now_us};
use crate::patience::wait_for;
use crate::rig::{Server, sandbox};
use crate::run::{Run, Sink};
use anyhow::{Context, Result, ensure};
use faults::Fault;
use layout::{BROKERS, PARTITIONS_MIN, Way};
use serde_json::json;
use stage::Stage;
use std::sync::Arc;
use std::time::Duration;

const WORKERS: u32 = 12;
const RATE: u64 = 4500;
/// A reset goes unnoticed only if the broker has acknowledged a request and still holds it, as it does the fetch of a
/// partition that has nothing new.
const RESET_RATE_PER_PARTITION: u64 = 10;
/// Six brokers are slow until they have compiled their code.
const WARM_UP_MIN: Duration = Duration::from_secs(20);
/// An address has room for three brokers.
const ADDRESSES: &str = "127.0.0.1,127.0.0.1,127.0.0.1,127.0.0.2,127.0.0.2,127.0.0.2";

#[derive(clap::Args)]
#[group(skip)]
pub struct Flags {
    /// What is struck
    #[arg(long, default_value = "freeze")]
    fault: Fault,
    /// Leave the brokers' timeouts at Kafka's defaults, and not as docs/kafka.md advises
    #[arg(long)]
    slow_brokers: bool,
    #[command(flatten)]
    setup: Setup,
}

pub fn run(Flags { fault, slow_brokers, mut setup }: Flags) -> Result<bool> {
    let options = &mut setup.options;
    ensure!(options.kafka.as_ref().is_none_or(Option::is_none), "this scenario starts brokers of its own");
    ensure!(options.sink != Some(Sink::Transactional), "this scenario's readers know nothing of transactions");
    options.engine.workers.get_or_insert(WORKERS);
    let partitions = options.engine.parallelism();
    ensure!(partitions >= PARTITIONS_MIN, "the parallelism must be {PARTITIONS_MIN} at least");
    if fault == Fault::Reset {
        sandbox::check().context("no packets can be rejected here")?;
        sandbox::enter()?;
    }
    // A broker that is back gets its partitions again in time for the next fault.
    let mut settings = vec!["--heap", "600m", "--set", "leader.imbalance.check.interval.seconds=2"];
    settings.extend((!slow_brokers).then_some("--quick"));
    let brokers = Server::start_with("kafka", BROKERS, ADDRESSES, &options.dir, &settings)?;
    let group = layout::group(&brokers.endpoints, fault == Fault::FreezeGroup)?;
    options.engine.extra_flags.push(format!("--kafka-option=group.id={group}"));
    let stage = Arc::new(Stage::new(partitions));
    (options.kafka, options.sink) = (Some(Some(brokers.endpoints.clone())), Some(Sink::Idempotent));
    // A partition that waits then holds up no other's payments.
    options.lanes = Some(partitions.into());
    options.staging = Some(stage.clone());
    let rate = if fault == Fault::Reset { RESET_RATE_PER_PARTITION * u64::from(partitions) } else { RATE };
    (options.rate, options.warm_up) = (options.rate.or(Some(rate)), options.warm_up.max(WARM_UP_MIN));
    let freeze = Duration::from_secs(if slow_brokers { 12 } else { 6 });

    setup.perform(|setup| {
        Run::conduct("brokers", &setup.options, |run| {
            let (kafka, mut all) = (run.kafka()?, Vec::new());
            let apart = (0..partitions).filter(|index| Way::of(*index) == Way::Apart).cycle();
            let calm = Span::since(now_us() - 5 * SECOND_US);
            for target in apart.take(setup.faults_for(1)) {
                wait_for("every replica to be in its place", || Ok(kafka.is_whole()?.then_some(())))?;
                run.hold(2 * REST)?;
                let status = run.engine.await_well()?;
                // A sink that writes to the frozen broker would trip nothing until that had been dropped.
                let (sinks, began_us) = (status.vertices.len() - 1, now_us());
                let victim = status.primaries().find(|(_, task)| (task.vertex, task.index) == (sinks, target));
                let (victim, _) = victim.context("no worker has the sink")?;
                let (aftermath, ended_us) = fault.strike(run, &brokers, victim, freeze)?;
                expect_no_rollback(run, &aftermath)?;
                stage.await_control()?;
                let is_moved = |index| victim.primaries().any(|task| (task.vertex, task.index) == (sinks, index));
                let way_of = |index| match Way::of(index) {
                    Way::Apart if fault.kills() && is_moved(index) => Way::ApartButTakenOver,
                    way => way,
                };
                // Payments that were on their way count too, and those that met the broker's return.
                let span = Span { from_us: began_us - SECOND_US / 2, until_us: ended_us + SECOND_US };
                let ways = stage.tally.worst_waits(span, way_of);
                run.say(format_args!("worst waits in ms: {}", json!(ways)));
                all.push(json!(ways));
            }
            run.record("fault", format!("{fault:?}"));
            run.record("calm_ways", json!(stage.tally.worst_waits(calm, Way::of)));
            run.record("ways", all);
            Ok(())
        })
    })
}

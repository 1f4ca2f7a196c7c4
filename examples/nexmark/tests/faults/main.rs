//! Runs the job in real processes, kills them while events flow, and holds its output to a batch computation.

mod batch;
mod launcher;
#[path = "../../../../crates/tarn-connectors/tests/servers/mod.rs"]
mod servers;

use anyhow::{Context, Result, ensure};
use batch::{BIDS_OF_EACH_BIDDER, Batch, POISON_PRICE, QUERIES};
use launcher::{Launcher, eventually, kill};
use nexmark::EventGenerator;
use nexmark::config::NexmarkConfig;
use nexmark::event::Event;
use serde_json::{Value, json};
use servers::Broker;
use std::collections::{BTreeMap, BTreeSet};
use std::thread::{scope, sleep};
use std::time::Duration;

const REQUEST_EVENTS: usize = 100;
const POISON_INTERVAL: usize = 5000;
const START_MS: u64 = 1_800_000_000_000;

#[derive(Clone, Copy, Debug)]
enum Fault {
    Worker,
    WorkerAndLeader,
    AllWorkers,
}

const ROUND: [Fault; 4] = [Fault::Worker, Fault::WorkerAndLeader, Fault::AllWorkers, Fault::Worker];

#[test]
fn every_query_matches_sql_through_takeovers_and_a_rollback() -> Result<()> {
    run(ROUND.len(), None)
}

#[test]
fn so_they_do_through_kafka() -> Result<()> {
    run(ROUND.len(), Some(Broker::with_topic("events", 3)))
}

#[test]
#[ignore = "it takes minutes"]
fn every_query_matches_sql_through_forty_faults() -> Result<()> {
    run(40, None)
}

fn run(fault_count: usize, kafka: Option<Broker>) -> Result<()> {
    let launcher = Launcher::start(kafka)?;
    let (status, event_count) = scope(|scope| {
        let injuries = scope.spawn(|| injure(&launcher, fault_count));
        let event_count = feed(&launcher, || injuries.is_finished());
        (injuries.join().expect("it does not panic"), event_count)
    });
    let (status, event_count) = (status?, event_count?);
    // This closes every window, once the partitions that it is not in have become idle.
    let last = json!({"Person": {"id": 0, "name": "", "city": "", "state": "", "date_time": 2 * START_MS}});
    launcher.send(&json!({"value": last}).to_string())?;
    println!("{event_count} events, {} takeovers, {} rollbacks", status["takeovers"], status["rollbacks"]);
    check(&launcher, event_count)
}

/// Events come slowly in their own time, so that sessions end, and up to two seconds out of order.
fn events() -> impl Iterator<Item = Event> {
    let (base_time, first_rate, next_rate, out_of_order_group_size) = (START_MS, 500, 500, 1000);
    let config = NexmarkConfig { base_time, first_rate, next_rate, out_of_order_group_size, ..Default::default() };
    EventGenerator::new(config).enumerate().map(|(number, mut event)| {
        if let (Event::Bid(bid), 1) = (&mut event, number % POISON_INTERVAL) {
            bid.price = POISON_PRICE;
        }
        event
    })
}

/// Sends events, and now and then a message that is none, until it `is_done`. Gives how many events it sent.
fn feed(launcher: &Launcher, is_done: impl Fn() -> bool) -> Result<usize> {
    let mut lines = String::new();
    for (number, event) in events().enumerate() {
        if number % REQUEST_EVENTS == 0 && number > 0 {
            launcher.send(&std::mem::take(&mut lines))?;
            if is_done() {
                return Ok(number);
            }
            sleep(Duration::from_millis(10));
        }
        if number % POISON_INTERVAL == 0 {
            lines += &format!("{}\n", json!({"value": format!("garbage {number}")}));
        }
        lines += &format!("{}\n", json!({"key": number.to_string(), "value": event}));
    }
    unreachable!("the generator never ends")
}

/// Gives the status at the end.
fn injure(launcher: &Launcher, fault_count: usize) -> Result<Value> {
    let mut status =
        launcher.wait_for("the job has a checkpoint", |status| status["checkpoints"].as_u64() > Some(0))?;
    for (index, fault) in ROUND.into_iter().cycle().take(fault_count).enumerate() {
        sleep(Duration::from_millis(500));
        let before = launcher.wait_for("every worker has a primary", all_workers_run_tasks)?;
        let [workers, coordinators] =
            ["workers", "coordinators"].map(|kind| before[kind].as_array().into_iter().flatten());
        let (worker, leader) =
            (workers.clone().skip(index % 3).take(1), coordinators.filter(|it| it["leader"] == true));
        let (count, victims): (_, Vec<_>) = match fault {
            Fault::Worker => ("takeovers", worker.collect()),
            Fault::WorkerAndLeader => ("takeovers", worker.chain(leader).collect()),
            Fault::AllWorkers => ("rollbacks", workers.collect()),
        };
        victims.into_iter().try_for_each(kill)?;
        let has_risen = |status: &Value| status[count].as_u64() > before[count].as_u64();
        status = launcher.wait_for(&format!("{fault:?} has raised the {count}"), has_risen)?;
    }
    Ok(status)
}

fn all_workers_run_tasks(status: &Value) -> bool {
    let runs = |worker: &&Value| worker["tasks"].as_array().into_iter().flatten().any(|task| task["role"] == "primary");
    status["workers"].as_array().into_iter().flatten().filter(runs).count() == 3
}

fn check(launcher: &Launcher, event_count: usize) -> Result<()> {
    let batch = Batch::load(events().take(event_count))?;
    let bid_count = events().take(event_count).filter(|event| matches!(event, Event::Bid(_))).count() as u64;
    let by_the_clock = eventually("query 12 has counted every bid", || {
        let rows: Vec<[u64; 3]> = serde_json::from_value(launcher.read("q12")?.into())?;
        Ok((rows.iter().map(|[_, count, _]| count).sum::<u64>() >= bid_count).then_some(rows))
    })?;
    let mut sums = BTreeMap::<u64, u64>::new();
    by_the_clock.iter().for_each(|[bidder, count, _]| *sums.entry(*bidder).or_default() += count);
    compare("q12", sums.into_iter().map(|sum| json!(sum)).collect(), batch.rows(BIDS_OF_EACH_BIDDER)?)?;
    let windows = BTreeSet::from_iter(by_the_clock.iter().map(|[bidder, _, end]| (bidder, end)));
    ensure!(windows.len() == by_the_clock.len(), "query 12 gave a window twice");

    for (stream, query) in QUERIES {
        let expected = batch.rows(query)?;
        let is_whole = |rows: &Vec<Value>| rows.len() >= expected.len();
        let rows = eventually(&format!("{stream} is whole"), || Ok(Some(launcher.read(stream)?).filter(is_whole)))?;
        compare(stream, rows, expected)?;
    }
    ensure!(launcher.read("late")?.is_empty(), "some records were late");
    check_dead_letters(launcher, event_count)
}

fn check_dead_letters(launcher: &Launcher, event_count: usize) -> Result<()> {
    let garbage = (0..event_count).step_by(POISON_INTERVAL).map(|number| json!(["read", format!("garbage {number}")]));
    let poison = events().take(event_count).filter_map(|event| match event {
        Event::Bid(bid) if bid.price == POISON_PRICE => Some(json!(["q1", bid.date_time])),
        _ => None,
    });
    let mut expected: Vec<String> = garbage.chain(poison).map(|letter| letter.to_string()).collect();
    expected.sort();
    let brief =
        |letter: &Value| json!([letter["stage"], letter["record"].get("value").or(letter["record"].get("date_time"))]);
    compare("dead-letters", launcher.read("dead-letters")?.iter().map(brief).collect(), expected)
}

fn compare(stream: &str, rows: Vec<Value>, expected: Vec<String>) -> Result<()> {
    let mut rows: Vec<String> = rows.iter().map(Value::to_string).collect();
    rows.sort();
    expected.first().with_context(|| format!("no rows are expected in {stream}, so it proves nothing"))?;
    let first_difference = rows.iter().zip(&expected).find(|(row, expected)| row != expected);
    ensure!(
        rows == expected,
        "{stream} has {} rows for {}, and first differs at {first_difference:?}",
        rows.len(),
        expected.len()
    );
    println!("{stream}: {} rows match", rows.len());
    Ok(())
}

//! The job of the fixtures in `tests/saved`. It keeps every kind of state, and each output shows some of that state.
//!
//! Earlier releases have saved this very job, so its stages and types must stay as they are. It must also compile with
//! those releases. To cover a new kind of state, add a job.

use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::process::ExitCode;
use std::time::Duration;
use tarn::collections::{ListState, MapState, ValueState};
use tarn::format::{Changelog, Json, Raw};
use tarn::{CallId, Job, Lookup, Service, Stream, Table, Timed, Timer, Watermarks, Windows};

const RECENT: ListState<u64> = ListState::new("recent");
const BY_CENTS: MapState<i64, u32> = MapState::new("by-cents");
const FIRST: ValueState<u64> = ValueState::new("first").time_to_live(Duration::from_secs(100 * 365 * 86_400));

#[derive(clap::Parser)]
struct Arguments {
    /// Goes before the names of the job and its streams.
    #[arg(long, default_value = "")]
    prefix: String,
    /// How many more bytes each of a hundred keys keeps, so that the state outgrows memory.
    #[arg(long, default_value = "0")]
    padding: usize,
    /// Also writes two PostgreSQL tables.
    #[arg(long)]
    tables: bool,
}

#[derive(Clone, Serialize, Deserialize)]
struct Payment {
    id: u64,
    card: u32,
    cents: i64,
    second: u64,
    /// Its place in the order that `reorder` restores.
    turn: u64,
    /// If it is not 0, a timer fires after so many seconds of the clock.
    remind_after: u64,
}

impl Timed for Payment {
    fn event_time_us(&self) -> u64 {
        self.second * 1_000_000
    }
}

#[derive(Clone, Default, Serialize, Deserialize)]
struct Account {
    count: u64,
    by_parity: BTreeMap<bool, i64>,
    last: Last,
}

#[derive(Clone, Default, Serialize, Deserialize)]
enum Last {
    #[default]
    Nothing,
    Payment(u64),
}

#[derive(Clone, Serialize, Deserialize)]
struct Count {
    card: u32,
    count: u64,
}

struct Echo;

impl Service for Echo {
    type Request = ();
    type Answer = ();

    async fn call(&self, (): &(), _: CallId) -> Result<(), tarn::Error> {
        Ok(())
    }

    fn only_reads(&self, _: &Self::Request) -> bool {
        true
    }
}

fn seconds(count: u64) -> Duration {
    Duration::from_secs(count)
}

/// Every output begins with its kind and its key.
fn row<K, T>(kind: &str, key: K, rest: T) -> (String, K, T) {
    (kind.to_owned(), key, rest)
}

/// Gives the time of each event-time timer, and 0 for each timer of the clock.
fn remind(payments: Stream<Payment, u32>, name: &'static str) -> Stream<(String, u32, u64), u32> {
    payments.process_with_timers(
        name,
        |payment, (): &mut (), cx| {
            cx.set_event_timer_at_us(payment.event_time_us() + 40_000_000);
            if payment.remind_after > 0 {
                cx.set_timer(seconds(payment.remind_after));
            }
            None
        },
        move |(), cx| {
            let second = if let Some(Timer::EventTime(at_us)) = cx.timer() { at_us / 1_000_000 } else { 0 };
            Some(row(name, cx.key(), second))
        },
    )
}

fn keep_values(payments: Stream<Payment>, out: &str, Arguments { padding, tables, .. }: Arguments) {
    let by_card = payments.clone().key_by(|payment| payment.card);
    let accounts = by_card.process("account", |Payment { id, card, cents, .. }, account: &mut Account, cx| {
        account.count += 1;
        *account.by_parity.entry(id % 2 == 0).or_default() += cents;
        let last = std::mem::replace(&mut account.last, Last::Payment(id));
        let first = cx.value(FIRST).get().unwrap_or(id);
        cx.value(FIRST).set(&first);
        cx.list(RECENT).push(&id);
        if cx.list(RECENT).len() > 3 {
            cx.list(RECENT).pop_front();
        }
        let alike = cx.map(BY_CENTS).get(&cents).unwrap_or(0) + 1;
        cx.map(BY_CENTS).insert(&cents, &alike);
        let (sums, recent) = (Vec::from_iter(account.by_parity.values().copied()), cx.list(RECENT).iter().collect());
        let recent: Vec<u64> = recent;
        Some(row("account", card, (account.count, sums, last, first, recent, alike)))
    });
    accounts.clone().sink(out, Json);
    if tables {
        let counts = accounts.map("count", |(_, card, (count, ..)), _| Count { card, count });
        counts.clone().sink_to_table(Table::insert("counts"));
        counts.sink_to_table(Table::upsert("latest"));
    }

    let by_batch = payments.clone().key_by(|payment| format!("batch {}", payment.id % 100));
    let swap = move |payment: Payment, kept: &mut (u64, String), cx: &mut tarn::Context<String>| {
        let (id, text) = std::mem::replace(kept, (payment.id, "x".repeat(padding)));
        row("bulk", cx.key(), (payment.id, id, text.matches('x').count()))
    };
    by_batch.map_with_state("bulk", swap).sink(out, Json);

    let count = |payment: Payment, count: &mut u64, _: &mut tarn::Context<()>| {
        *count += 1;
        row("ordered", (), (payment.turn, *count))
    };
    let ordered = payments.key_by(|_| ()).reorder("reorder", 0, |payment| payment.turn);
    ordered.map_with_state("ordered", count).sink(out, Json);
}

fn keep_time(payments: Stream<Payment>, out: &str) {
    let by_card = payments.clone().key_by(|payment| payment.card);
    remind(by_card.clone(), "timer").sink(out, Json);
    // Timers are stored differently where a lookup follows.
    let before_lookup = remind(payments.clone().key_by(|payment| payment.card), "asked");
    before_lookup.lookup("ask", Lookup::new(Echo).timeout(seconds(600)), |_| Some(()), |it, _| it).sink(out, Json);

    let add = |sum: &mut i64, payment: &Payment| *sum += payment.cents;
    let (windows, _) = by_card.clone().window("windows", Windows::sliding(seconds(60), seconds(30)), add);
    windows.map("window", |it, _| row("window", it.key, (it.start_us / 1_000_000, it.value))).sink(out, Json);
    let (sessions, _) = by_card.clone().session_window("sessions", seconds(60), add, |sum, more| *sum += more);
    sessions.map("session", |it, _| row("session", it.key, (it.start_us / 1_000_000, it.value))).sink(out, Json);

    let (rolling, _) = by_card.clone().rolling("ranges", [seconds(30), seconds(200)], |payment| payment.cents);
    let totals = |it: tarn::Rolling<Payment>, _: &mut tarn::Context<u32>| {
        let totals = Vec::from_iter(it.aggregates.iter().map(|totals| (totals.count, totals.sum as i64)));
        row("rolling", it.record.card, (it.record.id, totals))
    };
    rolling.map("rolling", totals).sink(out, Json);

    let even = by_card.clone().filter("even", |payment, _| payment.id % 2 == 0);
    let odd = by_card.filter("odd", |payment, _| payment.id % 2 == 1);
    let (pairs, _) = even.interval_join("pairs", odd, seconds(5), seconds(15));
    pairs.map("pair", |it, _| row("pair", it.left.card, (it.left.id, it.right.id))).sink(out, Json);

    let (sorted, _) = payments.key_by(|payment| (payment.id % 2, true)).sort_by_time("sort", |payment| payment.id);
    let follow = |payment: Payment, last: &mut Option<u64>, cx: &mut tarn::Context<(u64, bool)>| {
        row("sorted", cx.key(), (payment.id, last.replace(payment.id)))
    };
    sorted.map_with_state("sorted", follow).sink(out, Json);
}

fn main() -> ExitCode {
    tarn::main(|arguments: Arguments| {
        let named = |name: &str| format!("{}{name}", arguments.prefix);
        let (job, out) = (Job::new(named("saved")), named("out"));
        job.dead_letters(&named("dead"));
        let names = job.source::<(u32, Option<String>)>("read-names", &named("names"), Changelog(Json, Json));
        let limits = job.source::<(String, Option<i64>)>("read-limits", &named("limits"), Changelog(Raw, Json));
        let payments = job.timed_source("read", &named("payments"), Json, Watermarks::lagging(seconds(20)));
        // A payment of nothing only moves the watermark.
        let payments = payments.filter("paid", |payment: &Payment, _| payment.cents > 0);

        let by_card = payments.clone().key_by(|payment| payment.card);
        by_card
            .join_table("name", names, |payment, name| (payment.id, name.cloned()))
            .process_with_broadcast("check", limits.broadcast("limits"), |(id, name), (): &mut (), limits, cx| {
                Some(row("named", cx.key(), (id, name, limits.clone())))
            })
            .sink(&out, Json);
        keep_time(payments.clone(), &out);
        keep_values(payments, &out, arguments);
        job
    })
}

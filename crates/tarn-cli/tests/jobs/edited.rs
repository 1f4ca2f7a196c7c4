//! A job with every kind of state, for the tests of edits.
//!
//! Its keys are made inside it, and are in neither its input nor its output. So a test can search all its files for one.

use serde::{Deserialize, Serialize};
use std::process::ExitCode;
use std::time::Duration;
use tarn::collections::{ListState, MapState, ValueState};
use tarn::features::{Feature, Features};
use tarn::format::{Draft, Encode, Json};
use tarn::{CallId, Data, Endpoint, Id, Job, Lookup, Service, Stream, Timed, Watermarks, Windows};

const DAY: Duration = Duration::from_secs(86_400);
const RECENT: ListState<i64> = ListState::new("recent").time_to_live(DAY);
const BY_CENTS: MapState<i64, u32> = MapState::new("by-cents");
const OWNER: ValueState<String> = ValueState::new("owner");

#[derive(clap::Parser)]
struct Arguments {
    /// Version 2 migrates the accounts.
    #[arg(long, default_value = "1")]
    release: u32,
}

#[derive(Clone, Serialize, Deserialize)]
struct Payment {
    card: u32,
    cents: i64,
    second: u64,
    turn: u64,
}

impl Timed for Payment {
    fn event_time_us(&self) -> u64 {
        self.second * 1_000_000
    }
}

#[derive(Clone, Default, Serialize, Deserialize)]
struct Account {
    count: u64,
    note: Option<String>,
}

#[derive(Clone, Serialize, Deserialize)]
struct Visit {
    id: Id,
    #[serde(default)]
    count: u64,
}

/// Its answers put the keys into the ledger.
struct Directory;

impl Service for Directory {
    type Request = u32;
    type Answer = String;

    async fn call(&self, card: &u32, _: CallId) -> Result<String, tarn::Error> {
        Ok(key_of(*card))
    }

    fn only_reads(&self, _: &Self::Request) -> bool {
        true
    }
}

/// No two keys have much in common, so that a store's compression hides none.
fn key_of(card: u32) -> String {
    format!("{:016x}/{card}", u64::from(card).wrapping_mul(0x9e37_79b9_7f4a_7c15))
}

fn seconds(count: u64) -> Duration {
    Duration::from_secs(count)
}

struct WithoutKey;

impl<T: Serialize> Encode<T> for WithoutKey {
    fn encode(&self, record: &T, draft: &mut Draft) -> Result<(), tarn::Error> {
        draft.set_key(None);
        Json.encode(record, draft)
    }
}

/// Writes `[card, stage, value]`.
fn write<T: Data, U: Data>(stream: Stream<T, String>, stage: &'static str, value: fn(T) -> U) {
    let row = move |record, cx: &mut tarn::Context<String>| {
        (cx.key()[17..].parse::<u32>().unwrap(), stage.to_owned(), value(record))
    };
    stream.map(&format!("write-{stage}"), row).sink("out", WithoutKey);
}

fn keep_values(job: &Job, paid: Stream<Payment, String>) {
    let on_payment = |payment: Payment, account: &mut Account, cx: &mut tarn::TimerContext<String>| {
        let (key, alike) = (cx.key(), cx.map(BY_CENTS).get(&payment.cents).unwrap_or(0) + 1);
        let was_known = cx.value(OWNER).get().is_some();
        account.count += 1;
        cx.value(OWNER).set(&key);
        cx.map(BY_CENTS).insert(&payment.cents, &alike);
        cx.list(RECENT).push(&payment.cents);
        cx.set_timer(DAY - seconds(payment.second % 7));
        cx.set_event_timer_at_us(payment.event_time_us() + 1);
        Some((account.count, alike, cx.list(RECENT).len(), was_known))
    };
    let accounts = paid.clone().process_with_timers("account", on_payment, |it, _| Some((it.count, 0, 0, false)));
    write(accounts.queryable(RECENT).queryable(BY_CENTS), "account", |it| it);

    let changes = |name: &str| {
        let changes = job.source::<(u32, Option<i64>)>(&format!("read-{name}"), name, Json);
        changes.map(&format!("key-{name}"), |(card, value), _| (key_of(card), value))
    };
    write(paid.clone().join_table("table", changes("ranks"), |_, rank| rank.copied()), "table", |it| it);
    let limits = changes("limits").broadcast("limits");
    let checked =
        paid.clone().process_with_broadcast("check", limits, |_, (): &mut (), all, cx| [all.get(&cx.key()).copied()]);
    write(checked, "limits", |it| it);

    let features = Features::over(["1d"]).by_arrival().with("count", Feature::count());
    let features = features.with("turns", Feature::distinct(|it: &Payment| it.turn).meaning("turn"));
    write(paid.clone().features("features", features), "features", |it| it.features);
    write(paid.clone().reorder("reorder", 0, |it| it.turn), "reorder", |it| it.turn);
    let ask = |it: &Payment| Some(it.card).filter(|_| it.turn == 0);
    let answered = paid.lookup("ask", Lookup::new(Directory).timeout(DAY), ask, |it, _| (it.card, it.turn));
    // The other branches' rows overtake these.
    write(answered.key_by(|(card, _)| key_of(*card)), "ask", |(_, turn)| turn);
}

fn keep_time(paid: Stream<Payment, String>) {
    let (add, merge) = (|sum: &mut i64, it: &Payment| *sum += it.cents, |sum: &mut i64, more| *sum += more);
    let (sliding, shown) =
        (Windows::sliding(seconds(100), seconds(20)), |it: tarn::Window<_, _>| (it.start_us, it.value));
    write(paid.clone().window("tumbling", Windows::tumbling(seconds(20)), add).0, "tumbling", shown);
    write(paid.clone().window("sliding", sliding, add).0, "sliding", shown);
    write(paid.clone().window_with_merge("panes", sliding, add, merge).0, "panes", shown);
    write(paid.clone().session_window("sessions", seconds(60), add, merge).0, "sessions", shown);
    write(paid.clone().rolling("rolling", [seconds(500)], |it| it.cents).0, "rolling", |it| it.aggregates[0].count);
    write(paid.clone().sort_by_time("sort", |it| it.turn).0, "sort", |it| it.turn);
    let even = paid.clone().filter("even", |it, _| it.turn % 2 == 0);
    let (pairs, _) = even.interval_join("join", paid.filter("odd", |it, _| it.turn % 2 == 1), seconds(2), seconds(60));
    write(pairs.filter("near", |it, _| it.left.second.abs_diff(it.right.second) < 2), "join", |it| {
        (it.left.turn, it.right.turn)
    });
}

fn main() -> ExitCode {
    tarn::main(|Arguments { release }| {
        let job = Job::new("edited");
        job.version(release);
        job.dead_letters("dead");
        if release > 1 {
            job.migrate("account", 2, |old: Account| Account { note: Some("migrated".into()), ..old });
        }
        let payments = job.timed_source("read", "payments", Json, Watermarks::lagging(seconds(50)));
        let payments = payments.key_by(|it: &Payment| key_of(it.card));
        // A payment of nothing moves the watermark and is echoed, and one of less than that takes up memory.
        write(payments.clone().filter("pings", |it, _| it.cents == 0), "ping", |it| it.turn);
        let fill = |it: Payment, ballast: &mut String, _: &mut tarn::StateContext<String>| {
            *ballast = "x".repeat(usize::try_from(-it.cents).unwrap_or(0));
            (it.cents > 0).then_some(it)
        };
        let paid = payments.process("ballast", fill);
        keep_values(&job, paid.clone());
        keep_time(paid);

        let count = |number: u64, count: &mut u64, cx: &mut tarn::Context<u32>| {
            *count += 1;
            (cx.key(), number, *count)
        };
        let numbers = job.source("read-numbers", "numbers", Json).key_by(|number: &u64| number.trailing_zeros());
        numbers.map_with_state("count", count).sink("counts", Json);

        let visits = job.serve::<Visit>(Endpoint::new("visit").deadline(seconds(30)).fallback(serde_json::json!({})));
        let count = |visit: Visit, count: &mut u64, _: &mut tarn::Context<()>| {
            *count += 1;
            Visit { count: *count, ..visit }
        };
        visits.key_by(|_| ()).map_with_state("visits", count).reply("visit");
        job
    })
}

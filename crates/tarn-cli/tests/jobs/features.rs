//! A job with every way of going by time or by a table: history, a table and rules that are loaded first, rolling
//! aggregates on two keys, and a sort with event-time timers after it.

use serde::{Deserialize, Serialize};
use std::path::PathBuf;
use std::process::ExitCode;
use std::time::Duration;
use tarn::format::{Changelog, Json, Raw};
use tarn::{CallId, Job, Lookup, Rolling, Service, Timed, Timer, Watermarks};

const RANGES: [Duration; 2] = [Duration::from_micros(5_000), Duration::from_micros(50_000)];

#[derive(clap::Parser)]
struct Arguments {
    /// The profile of card 0 is held up on its way to the table until this file exists.
    #[arg(long)]
    gate: PathBuf,
}

struct Gate(PathBuf);

impl Service for Gate {
    type Request = ();
    type Answer = ();

    async fn call(&self, (): &(), _: CallId) -> Result<(), tarn::Error> {
        while !self.0.exists() {
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
        Ok(())
    }

    fn only_reads(&self, _: &Self::Request) -> bool {
        true
    }
}

#[derive(Clone, Serialize, Deserialize)]
struct Payment {
    at: u64,
    card: u32,
    shop: u32,
    cents: i64,
}

impl Timed for Payment {
    fn event_time_us(&self) -> u64 {
        self.at
    }
}

fn main() -> ExitCode {
    tarn::main(|Arguments { gate }| {
        let (job, watermarks) = (Job::new("features"), Watermarks::lagging(Duration::from_micros(100)));
        let gate = Lookup::new(Gate(gate)).timeout(Duration::from_secs(600));
        let profiles = job.source::<(u32, Option<u32>)>("read-profiles", "profiles", Changelog(Json, Json));
        let profiles = profiles.key_by(|it| it.0).lookup("gate", gate, |it| (it.0 == 0).then_some(()), |it, _| it);
        let rules = job.source::<(String, Option<i64>)>("read-rules", "rules", Changelog(Raw, Json)).broadcast("rules");
        let history = job.timed_source::<Payment>("read-history", "history", Json, watermarks).load_first();
        let payments = history.union(job.timed_source("read", "payments", Json, watermarks));

        let (by_shop, late) = payments.key_by(|it| it.shop).rolling("by-shop", RANGES, |it| it.cents);
        late.sink("features", Json);
        let (by_card, late) = by_shop.key_by(|it| it.record.card).rolling("by-card", RANGES, |it| it.record.cents);
        late.sink("features", Json);
        let (sorted, late) = by_card.clone().sort_by_time("sort", |_| ());
        late.sink("features", Json);
        sorted
            .process_with_timers(
                "echo",
                |it, (): &mut (), cx| {
                    if it.event_time_us() % 1000 == 0 {
                        cx.set_event_timer_at_us(it.event_time_us() + 1);
                    }
                    None
                },
                |(), cx| {
                    cx.timer().and_then(|timer| if let Timer::EventTime(at) = timer { Some(at - 1) } else { None })
                },
            )
            .sink("echoes", Json);

        by_card
            .join_table("profile", profiles, |features, profile| (features, profile.copied()))
            .process_with_broadcast("check", rules, |(features, profile), (): &mut (), rules, _| {
                let Rolling { record: Rolling { record, aggregates: of_shop }, aggregates: of_card } = features;
                let totals = Vec::from_iter(of_shop.iter().chain(&of_card).map(|it| (it.count, it.sum)));
                Some((record, totals, profile, rules.clone()))
            })
            .sink("features", Json);
        job
    })
}

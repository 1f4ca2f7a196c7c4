//! A job with each kind of state that a backfill hands to a live job.

use serde::{Deserialize, Serialize};
use std::time::Duration;
use tarn::features::{Feature, Features};
use tarn::format::{Changelog, Json, Raw};
use tarn::{CallId, Error, Job, Lookup, NoArguments, Outcome, Service, Timed, Watermarks};

const MINUTE: Duration = Duration::from_secs(60);

#[derive(Clone, Serialize, Deserialize)]
struct Payment {
    id: u64,
    at_ms: u64,
    card: String,
    #[serde(default)]
    note: String,
}

impl Timed for Payment {
    fn event_time_us(&self) -> u64 {
        self.at_ms * 1000
    }
}

struct Risk;

impl Service for Risk {
    type Request = ();
    type Answer = u32;

    async fn call(&self, (): &(), _: CallId) -> Result<u32, Error> {
        Ok(1)
    }

    fn only_reads(&self, _: &Self::Request) -> bool {
        true
    }
}

fn main() -> std::process::ExitCode {
    tarn::main(|NoArguments| {
        let job = Job::new("backfilled");
        job.dead_letters("failed");
        let limits = job.source::<(String, Option<u32>)>("read-limits", "limits", Changelog(Raw, Json));
        let cards = job
            .timed_source::<Payment>("read", "payments", Json, Watermarks::lagging(MINUTE))
            .map("obey", |payment, _| match payment.note.split_once(' ') {
                Some(("fail", why)) => panic!("{why}"),
                Some(("hang", path)) => {
                    std::fs::write(path, std::process::id().to_string()).unwrap();
                    loop {
                        std::thread::park();
                    }
                }
                _ => payment,
            })
            .key_by(|payment| payment.card.clone());
        let counts = cards.clone().map_with_state("count", |payment, (count, note): &mut (u64, String), _| {
            (*count, *note) = (*count + 1, payment.note);
            (payment.id, *count)
        });
        counts.sink("counts", Json);
        let (hours, _) = cards.clone().window("hours", tarn::Windows::tumbling(60 * MINUTE), |n: &mut u64, _| *n += 1);
        hours.map("show-hour", |it, _| (it.key, it.start_us / 1000, it.value)).sink("hours", Json);
        cards
            .clone()
            .process_with_timers(
                "remind",
                |payment, (): &mut (), cx| {
                    cx.set_event_timer_at_us(payment.event_time_us() + 600_000_000);
                    None
                },
                |(), cx| Some([cx.key()]),
            )
            .sink("reminders", Json);
        let features = Features::over(["1h"]).time(Payment::event_time_us).with("count", Feature::count());
        cards
            .features("card", features)
            .join_table("limit", limits, |it, limit| (it.record.id, it.features.integer("count_1h"), limit.copied()))
            .lookup(
                "risk",
                Lookup::new(Risk),
                |_| Some(()),
                |(id, count, limit), risk| {
                    (id, count, limit, if let Outcome::Answered(risk) = risk { Some(risk) } else { None })
                },
            )
            .sink("scores", Json);
        job
    })
}

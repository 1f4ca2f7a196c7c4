//! The job that `docs/tutorial.md` builds: it watches the rides of a bicycle-hire scheme.

#[cfg(test)]
mod tests;

use serde::{Deserialize, Serialize};
use std::process::ExitCode;
use std::time::Duration;
use tarn::collections::ValueState;
use tarn::format::Json;
use tarn::http::{Http, Request};
use tarn::{Job, Lookup, Outcome, Stream, Timed, Watermarks, Windows};

#[derive(Clone, Serialize, Deserialize)]
struct Ride {
    id: u64,
    bike: u32,
    dock: String,
    minutes: u32,
    ended_at_s: u64,
}

impl Timed for Ride {
    fn event_time_us(&self) -> u64 {
        self.ended_at_s.saturating_mul(1_000_000)
    }
}

fn rides(workshop: Option<Http<u64>>) -> Job {
    let job = Job::new("rides");
    job.dead_letters("failed");
    let watermarks = Watermarks::lagging(Duration::from_secs(30)).idle_after(Duration::from_secs(10));
    let rides = drop_repeats(job.timed_source("read", "rides", Json, watermarks));
    count_arrivals(rides.clone());
    let worn_bikes = find_worn_bikes(rides);
    match workshop {
        Some(workshop) => book_repairs(worn_bikes, workshop).sink("bookings", Json),
        None => worn_bikes.map("bike", |(bike, _), _| bike).sink("worn-bikes", Json),
    }
    job
}

fn find_worn_bikes(rides: Stream<Ride, u64>) -> Stream<(u32, u32), u32> {
    rides.key_by(|ride| ride.bike).try_process("wear", |ride, (minutes, repairs): &mut (u32, u32), _| {
        *minutes = minutes.checked_add(ride.minutes).ok_or("the ride is impossibly long")?;
        if *minutes < 600 {
            return Ok(None);
        }
        (*minutes, *repairs) = (0, *repairs + 1);
        Ok(Some((ride.bike, *repairs)))
    })
}

fn drop_repeats(rides: Stream<Ride>) -> Stream<Ride, u64> {
    const SEEN: ValueState<()> = ValueState::new("seen").time_to_live(Duration::from_secs(3600));

    rides.key_by(|ride| ride.id).process("drop-repeats", |ride, (): &mut (), cx| {
        let is_new = cx.value(SEEN).get().is_none();
        cx.value(SEEN).set(&());
        is_new.then_some(ride)
    })
}

fn count_arrivals(rides: Stream<Ride, u64>) {
    let minutes = Windows::tumbling(Duration::from_secs(60));
    let docks = rides.key_by(|ride| ride.dock.clone());
    let (arrivals, late) = docks.window("count", minutes, |count: &mut u32, _| *count += 1);
    arrivals.sink("arrivals", Json);
    late.sink("late-rides", Json);
}

fn book_repairs(bikes: Stream<(u32, u32), u32>, workshop: Http<u64>) -> Stream<(u32, Option<u64>), u32> {
    bikes.lookup_with_id(
        "book",
        Lookup::new(workshop).timeout(Duration::from_secs(5)).concurrency(16),
        |(_, repair)| *repair,
        |(bike, _)| Some(Request::post(["bookings"], bike)),
        |(bike, _), outcome| match outcome {
            Outcome::Answered(Ok(booking)) => (bike, Some(booking)),
            _ => (bike, None),
        },
    )
}

/// Watches the rides of a bicycle-hire scheme
#[derive(clap::Parser)]
struct Arguments {
    /// Books worn bikes in at this API
    #[arg(long, value_name = "URL", value_parser = Http::<u64>::new)]
    workshop: Option<Http<u64>>,
}

fn main() -> ExitCode {
    tarn::main(|arguments: Arguments| rides(arguments.workshop))
}

//! A job with a stage that takes as long over each record as the record says. Each is `[key, number, microseconds]`.
//!
//! It writes `[key, number, how many the key has had]`.

use std::process::ExitCode;
use std::time::{Duration, Instant};
use tarn::Job;
use tarn::format::Json;

/// Where the time goes.
#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
enum Place {
    Source,
    Keyed,
    Timer,
}

/// Takes its time.
#[derive(clap::Parser)]
struct Arguments {
    /// Which stage is slow.
    place: Place,
    /// Computes instead of sleeping.
    #[arg(long)]
    spin: bool,
}

type Work = (u64, u64, u64);

fn main() -> ExitCode {
    tarn::main(|Arguments { place, spin }| {
        let dawdle = move |here: Place, micros: u64| {
            let (started, time) = (Instant::now(), Duration::from_micros(if here == place { micros } else { 0 }));
            std::thread::sleep(if spin { Duration::ZERO } else { time });
            while started.elapsed() < time {}
        };
        let job = Job::new("slow");
        job.source("read", "in", Json)
            .map("early", move |work: Work, _| {
                dawdle(Place::Source, work.2);
                work
            })
            .key_by(|(key, ..): &Work| *key)
            .process_with_timers(
                "late",
                move |work: Work, waiting: &mut Vec<Work>, cx| {
                    dawdle(Place::Keyed, work.2);
                    if place == Place::Timer {
                        waiting.push(work);
                        cx.set_timer(Duration::from_millis(500));
                    }
                    (place != Place::Timer).then_some(work)
                },
                move |waiting: &mut Vec<Work>, _| {
                    dawdle(Place::Timer, waiting[0].2);
                    Some(waiting.remove(0))
                },
            )
            .process("count", |(key, number, _): Work, count: &mut u64, _| {
                *count += 1;
                Some((key, number, *count))
            })
            .sink("out", Json);
        job
    })
}

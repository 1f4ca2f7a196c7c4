//! What a person sees while a run goes on. It goes to standard error, which leaves standard output to the report.

use crate::clock::{SECOND_US, Span, millis, now_us};
use crate::reader::Reader;
use crate::transport::Stop;
use std::fmt::Display;
use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

pub struct Narrator {
    pub name: String,
    began: Instant,
    /// Zero for silence.
    interval: Duration,
    stop: Stop,
}

impl Narrator {
    pub fn new(name: &str, interval: Duration) -> Narrator {
        Narrator { name: name.to_owned(), began: Instant::now(), interval, stop: Stop::default() }
    }

    pub fn say(&self, news: impl Display) {
        if !self.interval.is_zero() {
            say(self.began, news);
        }
    }

    /// Prints the live rate and waits, until `stop_following`.
    pub fn follow(&self, verdicts: Arc<Reader>) {
        let (began, interval, stop) = (self.began, self.interval, self.stop.clone());
        if interval.is_zero() {
            return;
        }
        thread::spawn(move || {
            let (mut from_us, mut counted) = (now_us(), 0);
            loop {
                thread::sleep(interval);
                if stop.is_raised() {
                    return;
                }
                let (span, count) = (Span::since(from_us), verdicts.count());
                let rate = count.saturating_sub(counted) * SECOND_US / span.length_us();
                let waits = verdicts.waits(span);
                let [p50, p99, worst] = [waits.quantile_us(0.5), waits.quantile_us(0.99), waits.worst_us()].map(millis);
                say(
                    began,
                    format!("  {rate:>8} verdicts/s   wait p50 {p50:>6.1}   p99 {p99:>6.1}   worst {worst:>6.1} ms"),
                );
                (from_us, counted) = (span.until_us, count);
            }
        });
    }

    pub fn stop_following(&self) {
        self.stop.raise();
    }
}

fn say(began: Instant, news: impl Display) {
    eprintln!("{:>6.1} s  {news}", began.elapsed().as_secs_f64());
}

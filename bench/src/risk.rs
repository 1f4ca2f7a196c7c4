//! The risk service: pipelined TCP, a log-normal delay, and a fresh answer to every call.

use crate::contract::risk_answer;
use anyhow::{Context, Result, bail};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use rand_distr::StandardNormal;
use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::net::SocketAddr;
use std::str::FromStr;
use std::time::Duration;
use std::{fmt, io, thread};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;
use tokio::time::{Instant, sleep, sleep_until};

const CALL_BYTES: usize = 16;
/// A connection is not read while this many of its calls are unanswered.
const UNANSWERED_MAX: usize = 1 << 20;
/// The runtime's timers round up to a whole millisecond and oversleep a little, so they are set this much early.
const TIMER_LAG: Duration = Duration::from_micros(750);

/// How to start the service.
#[derive(Debug, clap::Args)]
pub struct Options {
    /// The address to serve; the one that was bound is printed
    #[arg(long)]
    listen: SocketAddr,
    /// How to behave at first: "normal", "slow DURATION" or "away"
    #[arg(long, default_value = "normal")]
    mood: Mood,
    /// Read later moods from standard input, one on each line
    #[arg(long)]
    moods_from_stdin: bool,
}

/// How the service behaves.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Mood {
    /// As the workload describes.
    Normal,
    /// Every answer takes this much longer.
    Slow(Duration),
    /// Every connection is closed at once, with its calls unanswered.
    Away,
}

impl FromStr for Mood {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Mood> {
        Ok(match text.split_once(' ') {
            None if text == "normal" => Mood::Normal,
            None if text == "away" => Mood::Away,
            Some(("slow", extra)) => Mood::Slow(humantime::parse_duration(extra)?),
            _ => bail!("{text:?} is not a mood; use \"normal\", \"away\" or, for example, \"slow 2s\""),
        })
    }
}

impl fmt::Display for Mood {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Mood::Normal => write!(f, "normal"),
            Mood::Slow(extra) => write!(f, "slow {}", humantime::format_duration(*extra)),
            Mood::Away => write!(f, "away"),
        }
    }
}

/// Serves until the process is ended.
#[tokio::main(flavor = "current_thread")]
pub async fn serve(options: Options) -> Result<()> {
    let listener =
        TcpListener::bind(options.listen).await.with_context(|| format!("cannot listen on {}", options.listen))?;
    println!("{}", listener.local_addr()?);
    let moods = watch::Sender::new(options.mood);
    if options.moods_from_stdin {
        let moods = moods.clone();
        thread::spawn(move || read_moods(&moods));
    }
    loop {
        match listener.accept().await {
            Ok((connection, _)) => drop(tokio::spawn(answer_calls(connection, moods.subscribe()))),
            Err(error) => {
                eprintln!("cannot accept a connection: {error}");
                sleep(Duration::from_millis(100)).await;
            }
        }
    }
}

fn read_moods(moods: &watch::Sender<Mood>) {
    for line in io::stdin().lines().map_while(Result::ok) {
        match line.trim().parse() {
            Ok(mood) => _ = moods.send_replace(mood),
            Err(error) => eprintln!("{error:#}"),
        }
    }
}

async fn answer_calls(mut connection: TcpStream, mut moods: watch::Receiver<Mood>) -> io::Result<()> {
    connection.set_nodelay(true)?;
    let (mut reader, mut writer) = connection.split();
    let mut random = SmallRng::from_os_rng();
    let (mut received, mut replies) = (Vec::with_capacity(64 << 10), Vec::new());
    let mut delayed = BinaryHeap::<Reverse<(Instant, u64, u64)>>::new();
    let mut is_caller_done = false;
    while !(is_caller_done && delayed.is_empty() && replies.is_empty()) {
        let extra = match *moods.borrow_and_update() {
            Mood::Normal => Duration::ZERO,
            Mood::Slow(extra) => extra,
            Mood::Away => break,
        };
        let now = Instant::now();
        for call in received.as_chunks::<CALL_BYTES>().0 {
            let call = u128::from_le_bytes(*call);
            let answer = risk_answer((call >> 64) as u64, random.random_range(1..=u32::MAX));
            delayed.push(Reverse((now + extra + delay(&mut random).saturating_sub(TIMER_LAG), call as u64, answer)));
        }
        received.drain(..received.len() / CALL_BYTES * CALL_BYTES);

        let next_due = delayed.peek().map(|&Reverse((due, ..))| due);
        let has_room = delayed.len() + replies.len() / CALL_BYTES < UNANSWERED_MAX;
        tokio::select! {
            read = reader.read_buf(&mut received), if has_room && !is_caller_done => is_caller_done = read? == 0,
            written = writer.write(&replies), if !replies.is_empty() => drop(replies.drain(..written?)),
            () = sleep_until(next_due.unwrap_or(now)), if next_due.is_some() => {
                let now = Instant::now();
                while let Some(&Reverse((due, tag, answer))) = delayed.peek() && due <= now {
                    replies.extend([tag.to_le_bytes(), answer.to_le_bytes()].as_flattened());
                    delayed.pop();
                }
            }
            _ = moods.changed() => {}
        }
    }
    Ok(())
}

/// Log-normal with a median of 10 ms and a p99 of 50 ms, capped at 200 ms.
fn delay(random: &mut SmallRng) -> Duration {
    const NORMAL_P99: f64 = 2.326_348;
    let deviations: f64 = random.sample(StandardNormal);
    Duration::from_secs_f64((0.010 * 5_f64.powf(deviations / NORMAL_P99)).min(0.200))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn delays_have_the_stated_median_tail_and_cap() {
        let mut random = SmallRng::seed_from_u64(1);
        let mut delays_us: Vec<_> = (0..1_000_000).map(|_| delay(&mut random).as_micros()).collect();
        delays_us.sort_unstable();
        assert!((9_900..10_100).contains(&delays_us[500_000]));
        assert!((49_000..51_000).contains(&delays_us[990_000]));
        assert!(delays_us[999_999] <= 200_000);
    }
}

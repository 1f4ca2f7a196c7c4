//! The load. Requests are due at random moments whatever became of earlier ones, and each is retried until it is answered.

use super::judge::{Answer, Call};
use super::pool::Pool;
use crate::patience::PATIENCE;
use crate::run::Options;
use anyhow::{Context, Result, anyhow, bail, ensure};
use bytes::Bytes;
use hyper::StatusCode;
use nix::sys::resource::{Resource, getrlimit, setrlimit};
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_distr::{Exp, Zipf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};
use tokio::sync::Semaphore;
use tokio::task::JoinSet;

/// One thread's share of the requests in a second.
const RATE_PER_LANE: u64 = 10_000;
/// Each request in flight needs a connection. Beyond this many the rest wait, and that counts as their wait.
const IN_FLIGHT_MAX: usize = 4096;
/// One request in this many is sent twice at once, as many again after the answer, and as many again with another body.
const REPEATED_ONE_IN: u32 = 100;
/// Before the third try, and twice as long before each later one.
const FIRST_PAUSE: Duration = Duration::from_millis(5);
const PAUSE_MAX: Duration = Duration::from_secs(1);

pub struct Load {
    callers: Arc<Callers>,
    lanes: Vec<JoinHandle<Result<Vec<Call>>>>,
}

struct Callers {
    addresses: Vec<std::net::SocketAddr>,
    began: Instant,
    in_flight: Semaphore,
    has_ended: AtomicBool,
}

impl Load {
    pub fn start(urls: impl Iterator<Item = String>, options: &Options, seed: u64) -> Result<Load> {
        let (_, files_max) = getrlimit(Resource::RLIMIT_NOFILE)?;
        setrlimit(Resource::RLIMIT_NOFILE, files_max, files_max)?;
        let addresses = urls.map(|url| url.trim_start_matches("http://").parse()).collect::<Result<_, _>>()?;
        let (began, in_flight) = (Instant::now(), Semaphore::new(IN_FLIGHT_MAX));
        let callers = Arc::new(Callers { addresses, began, in_flight, has_ended: AtomicBool::new(false) });
        let count = options.rate().div_ceil(RATE_PER_LANE);
        let (gaps, cards) =
            (Exp::new(options.rate() as f64 / count as f64)?, Zipf::new(options.shape.cards as f64, 1.0)?);
        let lane = |lane: u64| {
            let (callers, random) = (callers.clone(), SmallRng::seed_from_u64(seed.wrapping_add(lane)));
            std::thread::spawn(move || {
                let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
                runtime.block_on(callers.keep_calling(lane << 40, gaps, cards, random))
            })
        };
        Ok(Load { lanes: (0..count).map(lane).collect(), callers })
    }

    /// The clock by which requests are due.
    pub fn elapsed(&self) -> Duration {
        self.callers.began.elapsed()
    }

    /// Makes no more requests, and waits for the answers to all.
    pub fn finish(mut self) -> Result<Vec<Call>> {
        self.callers.has_ended.store(true, Relaxed);
        let lanes = self.lanes.drain(..).map(|lane| lane.join().map_err(|_| anyhow!("a caller has panicked"))?);
        Ok(lanes.collect::<Result<Vec<_>>>()?.concat())
    }
}

impl Drop for Load {
    fn drop(&mut self) {
        self.callers.has_ended.store(true, Relaxed);
    }
}

impl Callers {
    async fn keep_calling(
        self: Arc<Self>,
        first_id: u64,
        gaps: Exp<f64>,
        cards: Zipf<f64>,
        mut random: SmallRng,
    ) -> Result<Vec<Call>> {
        let pools: Arc<[Pool]> = self.addresses.iter().copied().map(Pool::new).collect();
        let (mut calling, mut calls, mut due) = (JoinSet::new(), Vec::new(), Duration::ZERO);
        for id in (first_id..).take_while(|_| !self.has_ended.load(Relaxed)) {
            due += Duration::from_secs_f64(random.sample(gaps));
            if due > self.began.elapsed() {
                tokio::time::sleep_until((self.began + due).into()).await;
            }
            let (card, cents) = (random.sample(cards) as u64, random.random_range(1..50_000));
            let (call, repeat) =
                (Call { id, card, cents, due, ..Call::default() }, random.random_range(0..REPEATED_ONE_IN));
            let (callers, pools) = (self.clone(), pools.clone());
            calling.spawn(
                async move { callers.call(&pools, call, repeat).await.with_context(|| format!("request {id}")) },
            );
            while let Some(call) = calling.try_join_next() {
                calls.push(call??);
            }
        }
        calls.into_iter().map(Ok).chain(calling.join_all().await).collect()
    }

    /// Gets a request's answer. If `repeat` is 0, 1 or 2, it also checks that a repeat of that kind is treated rightly.
    async fn call(&self, pools: &[Pool], call: Call, repeat: u32) -> Result<Call> {
        let body = call.body();
        let ask =
            async || self.persist(pools, &body, StatusCode::OK).await.map(|answer| (answer, self.began.elapsed()));
        let twin = async { if repeat == 0 { ask().await.map(Some) } else { Ok(None) } };
        let ((answer, answered), mut other) = tokio::try_join!(ask(), twin)?;
        match repeat {
            1 => other = Some(ask().await?),
            2 => _ = self.persist(pools, &Call { cents: call.cents + 1, ..call }.body(), StatusCode::CONFLICT).await?,
            _ => {}
        }
        ensure!(other.as_ref().is_none_or(|other| other.0 == answer), "it got {answer:?}, but a retry got {other:?}");
        let Answer { id, features } = serde_json::from_slice(&answer).with_context(|| format!("it got {answer:?}"))?;
        ensure!(id == call.id_as_sent(), "it got another request's answer: {answer:?}");
        Ok(Call { wait: answered - call.due, features, ..call })
    }

    /// Tries gateways at random until the job itself replies, which it must do with the `expected` status.
    async fn persist(&self, pools: &[Pool], body: &Bytes, expected: StatusCode) -> Result<Bytes> {
        let (began, mut pause) = (Instant::now(), Duration::ZERO);
        while began.elapsed() < PATIENCE {
            let (place, pool) =
                (self.in_flight.acquire().await?, pools.choose(&mut rand::rng()).expect("there is a gateway"));
            let response = tokio::time::timeout(PATIENCE, pool.post(body.clone())).await?;
            drop(place);
            match response {
                Ok((status, reply, false)) if status == expected => return Ok(reply),
                Ok((StatusCode::OK, _, true) | (StatusCode::TOO_MANY_REQUESTS, ..)) | Err(_) => {}
                Ok((status, reply, _)) => bail!("it got {status} and not {expected}, with {reply:?}"),
            }
            if !pause.is_zero() {
                tokio::time::sleep(pause).await;
            }
            pause = (2 * pause).clamp(FIRST_PAUSE, PAUSE_MAX);
        }
        bail!("it had no answer within {PATIENCE:?}")
    }
}

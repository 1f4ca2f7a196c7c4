//! An experiment: what becomes of a backlog's features when the job stops in the middle of a merge.

use serde::{Deserialize, Serialize};
use std::time::Duration;
use tarn::features::{Feature, Featured, Features};
use tarn::format::Json;
use tarn::testing::TestRun;
use tarn::{Data, Job};

const COUNT: u64 = 1500;
const MINUTE_US: u64 = 60_000_000;

#[derive(Clone, Copy, Serialize, Deserialize)]
struct Payment {
    id: u64,
    card: u8,
    shop: u8,
    at_us: u64,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Change {
    Rescale,
    NewField,
    Discard,
    /// Both jobs have only a stage without state between their shuffles.
    Stateless,
}

#[derive(Clone, Serialize, Deserialize)]
struct Wider {
    #[serde(default)]
    tip: u8,
    id: u64,
    card: u8,
    shop: u8,
    at_us: u64,
}

fn counted<T: 'static>(time_us_of: impl Fn(&T) -> u64 + Send + Sync + 'static) -> Features<T> {
    Features::over(["1d"]).time(time_us_of).lag(Duration::from_secs(86_400 * 9999)).with("n", Feature::count())
}

fn job<T: Data>(first: Option<&str>, payment: fn(&T) -> Payment) -> Job {
    let job = Job::new("payments");
    let timed = job.source::<T>("read", "in", Json).parallelism(4);
    let cards = timed.key_by(move |it| payment(it).card);
    let cards = match first {
        Some(name) => {
            cards.features(name, counted(move |it: &T| payment(it).at_us)).map("bare", move |it, _| payment(&it.record))
        }
        None => cards
            .filter("all", |_, _| true)
            .key_by(move |it| payment(it).shop)
            .features("first", counted(move |it: &T| payment(it).at_us))
            .map("bare", move |it, _| payment(&it.record)),
    };
    let shops = cards.key_by(|it| it.shop).features("shop", counted(|it: &Payment| it.at_us));
    shops.map("show", |it: Featured<Payment>, _| (it.record, it.features.integer("n_1d"))).sink("out", Json);
    job
}

fn outcome(seed: u64, change: Change, carries: bool) -> Result<[usize; 4], tarn::Error> {
    let (mut rng, first) = (fastrand::Rng::with_seed(seed), (change != Change::Stateless).then_some("card"));
    let mut run = TestRun::with_faults(job::<Payment>(first, |it| *it), 3, seed)?;
    let (now_us, mut payments) = (run.now_us(), Vec::new());
    for id in 0..COUNT {
        let till = rng.u8(..8).min(rng.u8(..8)).min(rng.u8(..8));
        let it =
            Payment { id, card: rng.u8(..100), shop: rng.u8(..100), at_us: now_us - (COUNT - id) * 19 * MINUTE_US };
        run.send("in", Some(&[till]), &serde_json::to_vec(&it)?);
        payments.push(it);
    }
    run.advance(Duration::from_secs(2));
    while run.written("out") < 300 {
        run.step_unevenly()?;
        run.advance(Duration::from_millis(10));
    }
    let (next, parallelism) = match change {
        Change::Rescale | Change::Stateless => (job::<Payment>(first, |it| *it), 2 + 2 * (seed as u32 % 2)),
        Change::NewField => {
            (job::<Wider>(first, |it| Payment { id: it.id, card: it.card, shop: it.shop, at_us: it.at_us }), 3)
        }
        Change::Discard => {
            let next = job::<Payment>(Some("card-2"), |it| *it);
            next.version(1);
            next.discard("card", 1);
            (next, 3)
        }
    };
    let (mut run, unread) = run.restart_in_merge(next, parallelism, carries)?;
    let unread = Vec::from_iter(unread.iter().map(|it| serde_json::from_slice::<Payment>(it).unwrap().id));
    let latest_read = (0..COUNT).rev().find(|id| !unread.contains(id)).unwrap();
    for _ in 0..500 {
        run.step_unevenly()?;
        run.advance(Duration::from_millis(10));
    }
    let out = run.take_text("out");
    let is_wrong = |text: &&String| {
        let (it, count): (Payment, Option<usize>) = serde_json::from_str(text).unwrap();
        let within = payments.iter().filter(|other| (it.at_us - 1440 * MINUTE_US..=it.at_us).contains(&other.at_us));
        count != Some(within.filter(|other| other.shop == it.shop).count())
    };
    let earlier = unread.iter().filter(|id| **id < latest_read).count();
    Ok([out.iter().filter(is_wrong).count(), COUNT as usize - out.len(), earlier, unread.len()])
}

#[test]
fn figures() {
    std::thread::scope(|scope| {
        for change in [Change::Rescale, Change::NewField, Change::Discard, Change::Stateless] {
            scope.spawn(move || {
                for carries in [false, true] {
                    let all =
                        Vec::from_iter((0..4).map(|seed| outcome(seed, change, carries).map_err(|it| it.to_string())));
                    println!(
                        "{change:?}, carries {carries}: wrong, lost, unread before the latest read, unread: {all:?}"
                    );
                }
            });
        }
    });
}

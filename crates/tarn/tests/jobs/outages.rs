//! A job gives the same output whether or not it stands still while its input goes on.

use crate::Outcome;
use serde::{Deserialize, Serialize};
use std::time::Duration;
use tarn::features::{Feature, Features};
use tarn::format::Json;
use tarn::testing::TestRun;
use tarn::{Endpoint, Job};

const SECOND: Duration = Duration::from_secs(1);
const REMEMBER_SECONDS: usize = 20;
const LAG_SECONDS: u32 = 30;
const SECONDS: usize = 900;

#[derive(Clone, Serialize, Deserialize)]
struct Payment {
    id: usize,
    card: u8,
    at_us: u64,
}

fn job() -> Job {
    let job = Job::new("cards");
    let features = Features::over(["10s"]).time(|it: &Payment| it.at_us).lag(LAG_SECONDS * SECOND);
    let requests = job.serve::<Payment>(Endpoint::new("pay").remember(REMEMBER_SECONDS as u32 * SECOND));
    let scored = requests.key_by(|it| it.card).features("card", features.with("n", Feature::count()));
    scored.clone().map("show", |it, _| (it.record.id, it.features)).sink("scores", Json);
    scored.map("answer", |it, _| it.record).reply("pay");
    job
}

/// Each payment may be late by less than the lag, and is sent again within `remember`.
fn scores(seed: u64, has_outages: bool) -> Result<Vec<String>, tarn::Error> {
    let (mut traffic, mut faults) = (fastrand::Rng::with_seed(seed), fastrand::Rng::with_seed(!seed));
    let (mut run, mut due, mut back_at) = (TestRun::new(job(), 1)?, vec![Vec::new(); SECONDS + REMEMBER_SECONDS], 0);
    for id in 0..SECONDS {
        let at_us = run.now_us() - u64::from(traffic.u32(..LAG_SECONDS)) * 1_000_000;
        let payment = serde_json::to_vec(&Payment { id, card: traffic.u8(..20), at_us })?;
        [id, id + traffic.usize(..REMEMBER_SECONDS)].into_iter().for_each(|at| due[at].push(payment.clone()));
        due[id].iter().for_each(|body| run.send("pay-requests", None, body));
        if id >= back_at {
            run.step()?;
            if has_outages && faults.u8(..20) == 0 {
                back_at = id + faults.usize(..200);
                run.crash()?;
            }
        }
        run.advance(SECOND);
    }
    for _ in 0..3 {
        run.step()?;
        run.advance(1000 * SECOND);
    }
    run.step()?;
    run.cut()?;
    assert_eq!((run.rows()?, run.written("cards-failed")), (0, 0));
    Ok(run.take_text("scores"))
}

#[test]
fn nothing_is_forgotten_while_input_that_needs_it_is_unread() -> Outcome {
    for seed in 0..8 {
        let steady = scores(seed, false)?;
        assert_eq!(steady.len(), SECONDS);
        assert!(scores(seed, true)? == steady, "seed {seed}");
    }
    Ok(())
}

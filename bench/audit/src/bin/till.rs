//! Till, a job that answers requests. Each answer is a link of its card's chain, and is also written to a stream.

#[path = "../arguments.rs"]
mod arguments;

use arguments::Arguments;
use serde::{Deserialize, Serialize};
use std::process::ExitCode;
use std::time::Duration;
use tarn::features::{Feature, Features};
use tarn::format::Json;
use tarn::{Endpoint, Job};

#[derive(Clone, Serialize, Deserialize)]
struct Sale {
    id: u64,
    card: u64,
    cents: u32,
}

/// The `n`th sale of its card. The random `word` would differ if it were scored again.
#[derive(Clone, Serialize, Deserialize)]
struct Receipt {
    id: u64,
    card: u64,
    cents: u32,
    n: u64,
    word: u64,
    chain: u64,
    features: Vec<Option<i64>>,
}

fn till(arguments: Arguments) -> Job {
    let (job, name) = (arguments.job("till"), arguments.named("till"));
    job.dead_letters(&arguments.named("failed"));
    let endpoint = Endpoint::new(&name).deadline(Duration::from_millis(200)).remember(Duration::from_secs(3600));
    let features = Features::over(["1d"])
        .with("count", Feature::count())
        .with("spent", Feature::sum(|it: &Receipt| it.cents))
        .with("top", Feature::max(|it: &Receipt| it.cents))
        .with("prices", Feature::distinct(|it: &Receipt| it.cents));
    let receipts = job
        .serve::<Sale>(endpoint)
        .key_by(|sale| sale.card)
        .try_process("number", |Sale { id, card, cents }, (n, chain): &mut (u64, u64), cx| {
            let word = cx.random() >> 24;
            (*n, *chain) = (*n + 1, (*chain * 31 + word + id) % (1 << 50));
            if cents == 0 {
                return Err("it costs nothing".into());
            }
            Ok(Some(Receipt { id, card, cents, n: *n, word, chain: *chain, features: Vec::new() }))
        })
        .features("recent", features)
        .map("show", |it, _| {
            let values = ["count_1d", "spent_1d", "top_1d", "prices_1d"].map(|name| it.features.integer(name));
            Receipt { features: values.map(|value| value?.try_into().ok()).to_vec(), ..it.record }
        });
    receipts.clone().sink(&arguments.named("scored"), Json);
    receipts.reply(&name);
    job
}

fn main() -> ExitCode {
    tarn::main(till)
}

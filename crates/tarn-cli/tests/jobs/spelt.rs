//! A stream and a stage for each of several types of key. A record is a number and a key, whose state becomes that number.

use serde::{Deserialize, Serialize};
use std::process::ExitCode;
use tarn::format::Json;
use tarn::{Data, Id, Job, NoArguments};

#[derive(Clone, Serialize, Deserialize)]
enum Payer {
    Guest,
    Card { number: u64, holder: Option<Option<String>> },
}

fn add<G: Data, K: Data>(job: &Job, name: &str, key_of: fn(&G) -> K) {
    job.source(&format!("read-{name}"), name, Json)
        .key_by(move |(_, given): &(u64, G)| key_of(given))
        .map_with_state(name, |(number, _), state: &mut u64, _| {
            *state = number;
            number
        })
        .sink("out", Json);
}

fn main() -> ExitCode {
    tarn::main(|NoArguments| {
        let job = Job::new("spelt");
        add(&job, "natural", u64::clone);
        add(&job, "float", |bits| f64::from_bits(*bits));
        add(&job, "text", String::clone);
        add(&job, "bytes", Vec::<u8>::clone);
        add(&job, "id", Id::clone);
        add(&job, "optional", Option::<String>::clone);
        add(&job, "tuple", <(i32, bool, char)>::clone);
        add(&job, "payer", |number: &u64| match number % 3 {
            0 => Payer::Guest,
            kind => Payer::Card { number: *number, holder: (kind == 1).then_some(None) },
        });
        job
    })
}

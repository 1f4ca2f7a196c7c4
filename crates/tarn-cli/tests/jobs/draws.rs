//! A job whose output could not be made again by chance. It writes a stream, a table of all, and a table of the latest.

use serde::{Deserialize, Serialize};
use std::process::ExitCode;
use tarn::format::Json;
use tarn::{Job, NoArguments, Table};

#[derive(Clone, Serialize, Deserialize)]
struct Draw {
    id: u32,
    key: u32,
    draw: u32,
    /// The key's draw before this one.
    previous: u32,
}

fn main() -> ExitCode {
    tarn::main(|NoArguments| {
        let job = Job::new("draws");
        job.dead_letters("dead");
        let ids = job.source("read", "ids", Json).key_by(|id: &u32| id % 50);
        let draws = ids.map_with_state("draw", |id, last: &mut u32, cx| {
            let draw = cx.random() as u32;
            Draw { id, key: id % 50, draw, previous: std::mem::replace(last, draw) }
        });
        draws.clone().sink("draws", Json);
        draws.clone().sink_to_table(Table::insert("draws"));
        draws.sink_to_table(Table::upsert("latest").writers(2));
        job
    })
}

//! Abacus, a job whose state an operator backfills, sets and erases. Every message shows its key's whole state.

#[path = "../arguments.rs"]
mod arguments;

use arguments::Arguments;
use serde::{Deserialize, Serialize};
use std::process::ExitCode;
use std::time::Duration;
use tarn::format::Json;
use tarn::{Job, Timed, Watermarks};

/// A bead with a `pad` is slow as well as large, so that frames queue up behind it.
#[derive(Clone, Serialize, Deserialize)]
struct Bead {
    id: u64,
    key: u64,
    at_us: u64,
    fails: bool,
    pad: String,
}

impl Timed for Bead {
    fn event_time_us(&self) -> u64 {
        self.at_us
    }
}

/// Only an edit changes `era`.
#[derive(Clone, Default, Serialize, Deserialize)]
struct Rod {
    era: u64,
    n: u64,
    sum: u64,
}

#[derive(Clone, Serialize, Deserialize)]
struct Move {
    id: u64,
    key: u64,
    word: u64,
    rod: Rod,
}

fn abacus(arguments: Arguments) -> Job {
    let job = arguments.job("abacus");
    job.dead_letters(&arguments.named("failed"));
    let source = |side: &str| {
        let watermarks = Watermarks::lagging(Duration::from_secs(3600));
        job.timed_source::<Bead>(&format!("read-{side}"), &arguments.named(side), Json, watermarks).key_by(|it| it.key)
    };
    source("left")
        .union(source("right"))
        .try_process("chain", |bead, rod: &mut Rod, cx| {
            if !bead.pad.is_empty() {
                std::thread::sleep(Duration::from_micros(500));
            }
            let word = cx.random() >> 44;
            cx.count("beads");
            cx.count_by("ids", bead.id);
            if bead.fails {
                return Err("it asked to fail".into());
            }
            cx.count_by("words", word);
            (rod.n, rod.sum) = (rod.n + 1, (rod.sum * 31 + word + bead.id) % (1 << 50));
            Ok(Some(Move { id: bead.id, key: bead.key, word, rod: rod.clone() }))
        })
        .sink(&arguments.named("moves"), Json);
    job
}

fn main() -> ExitCode {
    tarn::main(abacus)
}

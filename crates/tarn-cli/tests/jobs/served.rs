//! A job with an endpoint that counts visits to pages. Each answer has a random word, which a second scoring would change.

use serde::{Deserialize, Serialize};
use serde_json::json;
use std::time::Duration;
use tarn::{Endpoint, Id, Job};

/// Counts visits.
#[derive(clap::Parser)]
struct Arguments {
    /// Also serve `echo`
    #[arg(long)]
    echo: bool,
    #[arg(long, default_value = "60000")]
    deadline_ms: u64,
}

#[derive(Clone, Serialize, Deserialize)]
struct Visit {
    id: Id,
    page: String,
}

fn main() -> std::process::ExitCode {
    tarn::main(|Arguments { echo, deadline_ms }| {
        let job = Job::new("served");
        let endpoint = |name| Endpoint::new(name).deadline(Duration::from_millis(deadline_ms));
        job.serve::<Visit>(endpoint("visit").fallback(json!({"count": 0})))
            .key_by(|visit| visit.page.clone())
            .map_with_state("count", |Visit { id, page }, count: &mut u64, cx| {
                cx.count(if *count == 0 { "first" } else { "later" });
                assert_ne!(page, "poison");
                if page == "slow" {
                    std::thread::sleep(Duration::from_millis(5));
                }
                *count += 1;
                json!({"id": id, "count": count, "draw": cx.random()})
            })
            .reply("visit");
        if echo {
            job.serve::<Visit>(endpoint("echo")).reply("echo");
        }
        job
    })
}

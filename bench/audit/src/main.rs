//! Loom, the audit's job. Every choice that it makes is folded into a chain that its output shows.
//!
//! ```text
//! left ──┐          ┌─► ask ─► asked ─┐
//!        ├─► spin ──┤                 ├─► pair ─► sort ─► weave ─► cloth
//! right ─┘    │     └─► plain ────────┤
//!             └─► links               └─► branches
//! ```

mod records;

use records::{Ballast, Branch, Chain, Cloth, Knot, Link, Thread};
use std::collections::BTreeMap;
use std::process::ExitCode;
use std::time::Duration;
use tarn::format::{Json, Raw};
use tarn::{CallId, Context, Job, Lookup, Outcome, Service, StateContext, Table, TimerContext};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

/// Weaves two streams into chains
#[derive(clap::Parser)]
struct Arguments {
    /// The oracle's address
    #[arg(long, default_value = "127.0.0.1:1")]
    oracle: String,
    /// Goes in front of the names of the job and its streams
    #[arg(long, default_value = "")]
    prefix: String,
    /// Writes the cloth's knots to the tables `woven` and `tips` as well
    #[arg(long)]
    tables: bool,
    /// How many words of ballast each of the 4,999 plain lanes keeps
    #[arg(long, default_value_t = 0)]
    ballast_words: usize,
    /// A record changes one of this many parts of its ballast. With several, changes are stored and sent as patches
    #[arg(long, default_value_t = 1)]
    stripes: u64,
    /// Plants a fault for the checker to find: says that the calls only read, so that they do not wait for a commit
    #[arg(long)]
    planted: bool,
    /// Gives the plain lanes the job's parallelism, in place of two tasks
    #[arg(long)]
    rescales: bool,
}

/// A service that never gives the same answer twice.
struct Oracle {
    address: String,
    only_reads: bool,
}

impl Service for Oracle {
    type Request = u64;
    type Answer = (u64, String);

    async fn call(&self, sum: &u64, id: CallId) -> Result<Self::Answer, tarn::Error> {
        let mut socket = TcpStream::connect(&self.address).await?;
        socket.write_all(format!("{sum} {id}\n").as_bytes()).await?;
        Ok((socket.read_u64_le().await?, id.to_string()))
    }

    fn only_reads(&self, _: &Self::Request) -> bool {
        self.only_reads
    }

    fn may_mean_busy(&self, (word, _): &Self::Answer) -> bool {
        *word == 409
    }
}

fn spin((thread, stamp): (Thread, u64), chain: &mut Chain, cx: &mut TimerContext<String>) -> Option<Link> {
    let knot = chain.tie(stamp, cx);
    if knot.draw.is_multiple_of(8) {
        cx.set_timer(Duration::from_millis(knot.draw % 1500));
    }
    Some(Link { knot, thread: Some(thread), stamp })
}

fn ring(chain: &mut Chain, cx: &mut TimerContext<String>) -> Option<Link> {
    Some(Link { knot: chain.tie(0, cx), thread: None, stamp: 0 })
}

fn asked((link, answer): (Knot, Option<(u64, String)>), chain: &mut Chain, cx: &mut Context<String>) -> Branch {
    let (answer, call) = answer.unzip();
    Branch { knot: chain.tie(link.sum.wrapping_add(answer.unwrap_or(0)), cx), link, answer, call }
}

/// Keeps the last pad as well, so that some rows are large. The next knot shows its length.
fn plain(link: Link, chain: &mut Chain, pad: &mut String, cx: &mut Context<String>) -> Branch {
    let before = std::mem::replace(pad, link.thread.map(|thread| thread.pad).unwrap_or_default());
    let answer = before.len() as u64;
    Branch {
        knot: chain.tie(link.knot.sum.wrapping_add(answer), cx),
        link: link.knot,
        answer: Some(answer),
        call: None,
    }
}

fn pair(branch: Branch, waiting: &mut BTreeMap<u64, Branch>, _: &mut StateContext<String>) -> Option<[Branch; 2]> {
    let Some(first) = waiting.remove(&branch.link.n) else {
        waiting.insert(branch.link.n, branch);
        return None;
    };
    Some([first, branch])
}

fn weave(branches: [Branch; 2], chain: &mut Chain, cx: &mut Context<String>) -> Cloth {
    Cloth { knot: chain.tie(branches[0].knot.sum.wrapping_sub(branches[1].knot.sum), cx), branches }
}

fn loom(Arguments { oracle, prefix, tables, ballast_words, stripes, planted, rescales }: Arguments) -> Job {
    let named = |name: &str| format!("{prefix}{name}");
    let job = Job::new(named("loom"));
    let source = |side: &str| {
        let (threads, rejects) = job.source_with_rejects::<Thread>(&format!("read-{side}"), &named(side), Json);
        rejects.sink(&named("rejects"), Raw);
        threads.map(&format!("stamp-{side}"), |thread, cx| (thread, cx.random()))
    };
    let by_key = |(thread, _): &(Thread, u64)| thread.key.clone();
    let links = source("left")
        .key_by(by_key)
        .union(source("right").parallelism(1).key_by(by_key))
        .process_with_timers("spin", spin, ring);
    links.clone().sink(&named("links"), Json);

    let oracle = Lookup::new(Oracle { address: oracle, only_reads: planted }).timeout(Duration::from_millis(200));
    let asked = links
        .clone()
        .map("strip", |link, _| link.knot)
        .key_by(|link| format!("asked-{}", link.draw % 211))
        .parallelism(5)
        .lookup_with_id(
            "ask",
            oracle,
            |link| link.sum,
            |link| (link.draw % 16 == 1).then_some(link.sum),
            |link, outcome| match outcome {
                Outcome::Answered(answer) => (link, Some(answer)),
                Outcome::NotAsked | Outcome::TimedOut => (link, None),
            },
        )
        .map_with_state("asked", asked);
    let lanes = links.key_by(|link| format!("plain-{}", link.knot.draw % 4999));
    let plain = if rescales { lanes } else { lanes.parallelism(2) }.map_with_state(
        "plain",
        move |link, (chain, pad, ballast): &mut (Chain, String, Ballast), cx| {
            let branch = plain(link, chain, pad, cx);
            ballast.renew(&branch.knot, ballast_words, stripes);
            branch
        },
    );
    asked.clone().sink(&named("branches"), Json);
    plain.clone().sink(&named("branches"), Json);

    let by_link = |branch: &Branch| branch.link.lane.clone();
    let cloth = asked
        .key_by(by_link)
        .union(plain.key_by(by_link))
        .process("pair", pair)
        .reorder("sort", 1, |branches| branches[0].link.n)
        .map_with_state("weave", weave);
    if tables {
        let knots = cloth.clone().map("cut", |piece, _| piece.knot);
        knots.clone().sink_to_table(Table::insert(&named("woven")).writers(3));
        knots.sink_to_table(Table::upsert(&named("tips")));
    }
    cloth.sink(&named("cloth"), Json);
    job
}

fn main() -> ExitCode {
    tarn::main(loom)
}

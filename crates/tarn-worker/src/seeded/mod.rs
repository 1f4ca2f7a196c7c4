//! Three workers' real replicas, keepers, copies, restores and uploads in one process, against a plain map.
//!
//! The test plays the protocol and the job. A seed chooses the events, and how far the network and the bucket let each transfer get.
//! Threads are real, so a seed that has failed may need a few runs to fail again. `TARN_SEEDS=FIRST..END` chooses the seeds.

mod gates;
mod node;
mod program;
mod world;

use node::Node;
use std::ops::Range;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use tarn_protocol::worker::Replication;
use world::World;

const SEEDS: Range<u64> = 0..60;
const EVENTS: usize = 40;

#[test]
fn every_replica_and_every_checkpoint_agrees_with_a_map_whatever_happens() {
    let given = std::env::var("TARN_SEEDS").ok();
    let parse =
        |text: &str| text.split_once("..").and_then(|(first, end)| Some(first.parse().ok()?..end.parse().ok()?));
    let seeds = given.map_or(SEEDS, |text| parse(&text).expect("TARN_SEEDS is FIRST..END"));
    let next = AtomicU64::new(seeds.start);
    let run = || {
        let mut nodes = Node::three();
        for seed in std::iter::repeat_with(|| next.fetch_add(1, Relaxed)).take_while(|seed| *seed < seeds.end) {
            let mut world = World::new(&mut nodes, seed);
            (0..EVENTS).for_each(|_| world.take_event());
            world.heal();
        }
    };
    // Each mostly waits for its threads.
    let lanes = 2 * std::thread::available_parallelism().map_or(1, usize::from).min(4);
    std::thread::scope(|scope| (0..lanes).for_each(|_| _ = scope.spawn(run)));
}

#[test]
fn a_thin_standby_does_not_hold_its_primary_back_while_the_store_is_away() {
    let mut nodes = Node::three();
    let mut world = World::new(&mut nodes, 0);
    // A merge after the checkpoint would leave the standby nothing to do without.
    world.complete_a_checkpoint();
    world.state(0).settle().unwrap();
    world.complete_a_checkpoint();
    world.join(1, true);
    world.wait("the standby has joined", |world| world.has_joined(1));
    assert!(!world.state(1).has_all_files());
    let standby = world.role_on(1);
    world.nodes[1].bucket.send_modify(|held| held.all = true);
    let mut sent_bytes = 0;
    while sent_bytes < 40 << 20 {
        world.patch_every_row();
        sent_bytes += world.cut();
        world.wait("the standby takes more", |world| !world.nodes[1].driver.is_behind(standby));
    }
    world.wait("the job is not protected", |world| world.nodes[1].driver.lacks_files());
    world.heal();
}

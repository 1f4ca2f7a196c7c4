//! Tells the coordinators which of this worker's connections wait for lost packets.

use std::time::Duration;
use tarn_connectors::lost_packets::waiting_peers;
use tarn_protocol::Tick;
use tarn_protocol::message::{Losses, Peer};
use tokio::time::{MissedTickBehavior, interval};

/// Each look at a connection is a system call, and a worker may have hundreds. So all are looked at only once the tick
/// that it reports has stood still for this many intervals, as any loss that holds the job up makes it.
const STANDSTILL_INTERVALS: u32 = 2;

/// Calls `tell` in each `heartbeat` interval that has any losses to tell of, for ever.
pub(crate) async fn measure(heartbeat: Duration, reported: impl Fn() -> Tick, tell: impl Fn(Losses)) {
    let (mut intervals, mut losses, mut tick, mut standstill) =
        (interval(heartbeat), Losses::default(), reported(), 0u32);
    intervals.set_missed_tick_behavior(MissedTickBehavior::Skip);
    loop {
        intervals.tick().await;
        standstill = if std::mem::replace(&mut tick, reported()) == tick { standstill.saturating_add(1) } else { 0 };
        let is_in_doubt = standstill >= STANDSTILL_INTERVALS || !losses.0.is_empty();
        losses.advance(waiting_peers(|peer| is_in_doubt || matches!(peer, Peer::Coordinator(_))));
        if !losses.0.is_empty() {
            tell(losses.clone());
        }
    }
}

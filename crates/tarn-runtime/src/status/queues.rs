//! How many records wait between stages. They have been read, so offsets alone would show no lag.
//!
//! Frames are not decoded until they are taken, so the count is their size over that of the records taken so far.

use super::VertexStatus;
use serde::{Deserialize, Serialize};
use std::time::Duration;
use tarn_protocol::Stamp;
use tarn_protocol::worker::Backlog;

/// As with offsets, a job that keeps up shows none.
const COUNTED_AFTER: Duration = Duration::from_secs(1);

/// The frames that wait at one primary, or at all those of a vertex.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Queue {
    /// Zero unless the first has waited for long.
    pub input_bytes: u64,
    unsent_bytes: u64,
    record_bytes: u64,
}

impl Queue {
    /// `None` if nothing waits.
    pub fn of(backlog: &Backlog, now: Stamp, record_bytes: u64) -> Option<Queue> {
        let is_behind = backlog.first_arrival.age_at(now) >= Some(COUNTED_AFTER);
        let (input_bytes, unsent_bytes) =
            (if is_behind { backlog.input_bytes as u64 } else { 0 }, backlog.unsent_bytes as u64);
        (input_bytes + unsent_bytes > 0).then_some(Queue { input_bytes, unsent_bytes, record_bytes })
    }
}

/// Sets each vertex's `queued`, given its tasks' queues, and adds those to the lag of the sources that they came from.
pub fn count_queued(vertices: &mut [VertexStatus], queues: impl Iterator<Item = (usize, Queue)>) {
    let mut sums = vec![Queue::default(); vertices.len()];
    for (vertex, queue) in queues {
        let sum = &mut sums[vertex];
        sum.input_bytes = sum.input_bytes.saturating_add(queue.input_bytes);
        sum.unsent_bytes = sum.unsent_bytes.saturating_add(queue.unsent_bytes);
        sum.record_bytes = sum.record_bytes.max(queue.record_bytes);
    }
    let behind = Vec::from_iter((0..vertices.len()).filter(|id| sums[*id].input_bytes > 0));
    for &id in &behind {
        // What a producer cannot send is for those of its consumers that are behind.
        let sharers = |upstream| behind.iter().filter(|other| vertices[**other].upstreams.contains(upstream)).count();
        let unsent = vertices[id].upstreams.iter().map(|it| sums[*it].unsent_bytes / sharers(it) as u64);
        let size_bytes = unsent.fold(sums[id].input_bytes, u64::saturating_add);
        vertices[id].queued = size_bytes.checked_div(sums[id].record_bytes).unwrap_or(1);
    }
    // A frame does not say which source it is from, so a vertex's upstreams share its records evenly.
    let mut further_on = vec![0u64; vertices.len()];
    for (id, vertex) in vertices.iter_mut().enumerate().rev() {
        let records = further_on[id].saturating_add(vertex.queued);
        for &upstream in &vertex.upstreams {
            further_on[upstream] = further_on[upstream].saturating_add(records / vertex.upstreams.len() as u64);
        }
        vertex.lag = vertex.lag.map(|unread| unread.saturating_add(records));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn records_that_wait_two_shuffles_on_count_as_their_sources_lag() {
        let vertex = |upstreams: &[usize]| VertexStatus {
            upstreams: upstreams.to_vec(),
            lag: upstreams.is_empty().then_some(7),
            ..VertexStatus::default()
        };
        let mut vertices = [vertex(&[]), vertex(&[0]), vertex(&[1]), vertex(&[1]), vertex(&[])];
        let queue = |input_bytes, unsent_bytes| Queue { input_bytes, unsent_bytes, record_bytes: 10 };
        count_queued(&mut vertices, [(1, queue(0, 5000)), (2, queue(600, 0)), (2, queue(400, 0))].into_iter());
        assert_eq!(vertices.each_ref().map(|it| it.queued), [0, 0, 600, 0, 0]);
        assert_eq!(vertices.map(|it| it.lag), [Some(607), None, None, None, Some(7)]);
    }
}

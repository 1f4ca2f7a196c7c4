//! Placing each sink's bookmarks on the brokers that have its output.
//!
//! After any trip, every sink must write a bookmark before its next batch. A bookmark elsewhere would expose the sink to
//! three more brokers. Tasks take the partitions in turn, so with one for each task of a vertex only the placement is new.

use super::Kafka;
use super::client::Topic;
use crate::{MainSink, Result};

/// Beyond this, the partitions would cost the brokers more than they are worth.
const PARTITIONS_MAX: u32 = 1024;

impl Kafka {
    /// Has a new job place its bookmarks beside this output.
    pub fn with_main_sink(self, main_sink: Option<MainSink>) -> Kafka {
        Kafka { main_sink, ..self }
    }

    /// The replicas of each partition of the bookmarks, unless nothing would be gained by choosing them.
    pub(super) async fn place_bookmarks(&self) -> Result<Option<Vec<Vec<i32>>>> {
        let Some(sink) = &self.main_sink else { return Ok(None) };
        let Some(layout) = self.client.describe_surely(&Topic::named(&sink.output)).await? else { return Ok(None) };
        let output = (0..layout.partitions()).map(|index| Vec::from_iter(layout.replicas(index).iter().map(|id| id.0)));
        Ok(place(sink, &Vec::from_iter(output), self.client.replicas_wanted(), self.client.broker_count()))
    }
}

fn place(sink: &MainSink, output: &[Vec<i32>], replicas: usize, brokers: usize) -> Option<Vec<Vec<i32>>> {
    // Otherwise each task writes partitions all over the cluster.
    let is_aligned = output.len().is_multiple_of(sink.parallelism as usize);
    let is_as_safe = output.iter().all(|ids| ids.len() >= replicas && ids.len() == output[0].len());
    (is_aligned && is_as_safe && brokers > replicas && sink.parallelism <= PARTITIONS_MAX).then(|| {
        let mut placement = output[..sink.parallelism as usize].to_vec();
        placement.rotate_right((sink.first_task.0 % sink.parallelism) as usize);
        placement
    })
}

#[cfg(test)]
mod tests {
    use super::*;
    use tarn_protocol::TaskId;

    #[test]
    fn a_task_finds_its_own_outputs_brokers_unless_that_is_useless_or_less_safe() {
        let sink = MainSink { output: "out".into(), first_task: TaskId(10), parallelism: 3 };
        let output = Vec::from_iter((1..=6).map(|leader| vec![leader, leader + 1]));
        let placement = place(&sink, &output, 2, 7).unwrap();
        assert_eq!([10, 11, 12].map(|task| &placement[task % placement.len()]), [0, 1, 2].map(|index| &output[index]));
        assert_eq!(place(&sink, &output[..4], 2, 7), None, "each task writes every partition");
        assert_eq!(place(&sink, &output, 3, 7), None, "the output has too few replicas");
        assert_eq!(place(&sink, &output, 2, 2), None, "every broker has everything");
    }
}

//! Finding where a job's output streams end, and whether they still reach where they once did.

use crate::stores::Stores;
use futures::future::try_join_all;
use std::collections::BTreeMap;
use tarn_connectors::{Continuity, InputPosition, Landmark, Result, StartingOffsets};
use tarn_plan::output_ends::{OutputEnds, StreamEnd};

pub async fn find(Stores { input, kafka, .. }: &Stores, outputs: &[String]) -> Result<OutputEnds> {
    let mut all = BTreeMap::new();
    for stream in outputs {
        let topic_id = if let Some(kafka) = kafka { kafka.topic_id(stream).await? } else { None };
        if kafka.is_some() && topic_id.is_none() {
            continue;
        }
        let position = |(partition, offset)| async move {
            let landmark = input.landmark_before(stream, partition, offset).await;
            landmark.map(|landmark| (partition, InputPosition { offset, landmark }))
        };
        let ends = (0..).zip(input.starting_offsets(stream, &StartingOffsets::Latest).await?);
        let ends = Vec::from_iter(ends.filter_map(|(partition, end)| Some((partition, end.filter(|end| *end > 0)?))));
        let partitions = try_join_all(ends.into_iter().map(position)).await?.into_iter().collect();
        all.insert(stream.clone(), StreamEnd { topic_id, partitions });
    }
    Ok(OutputEnds(all))
}

/// Whether these are the ends of the very topic that now has this name.
pub(crate) async fn has_topic(saved: &OutputEnds, Stores { kafka, .. }: &Stores, stream: &str) -> Result<bool> {
    let Some((kafka, end)) = kafka.as_ref().zip(saved.0.get(stream)) else { return Ok(false) };
    Ok(end.topic_id.is_some() && kafka.topic_id(stream).await? == end.topic_id)
}

/// Whether the stream has lost some of what it had. A topic that its owner has deleted has lost nothing.
pub(crate) async fn is_lacking(saved: &OutputEnds, Stores { input, kafka, .. }: &Stores, stream: &str) -> Result<bool> {
    let Some(StreamEnd { topic_id, partitions }) = saved.0.get(stream) else { return Ok(false) };
    let present_id = if let Some(kafka) = kafka { kafka.topic_id(stream).await? } else { None };
    if present_id != *topic_id || kafka.is_some() != topic_id.is_some() {
        return Ok(false);
    }
    let present_ends = &input.end_offsets(stream).await?;
    let look = |(partition, end): (u32, InputPosition)| async move {
        if kafka.is_some() {
            let continuity = input.continuity(stream, partition, end).await;
            return continuity.map(|it| matches!(it, Continuity::CutBackTo(_) | Continuity::Overwritten));
        }
        // The embedded log's continuity goes by where a stream ended when the job last resumed reading it.
        let is_short = present_ends.get(partition as usize).is_none_or(|present| *present < end.offset);
        let found = input.landmark_before(stream, partition, end.offset).await;
        found.map(|found| is_short || found != end.landmark && ![found, end.landmark].contains(&Landmark::default()))
    };
    Ok(try_join_all(partitions.clone().into_iter().map(look)).await?.contains(&true))
}

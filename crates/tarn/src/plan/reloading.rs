//! What a stopped task's meta says against loading a table again from its compacted topic.

use super::graph::Graph;
use crate::format::debezium::OBSTACLES;
use crate::operators::{broadcast, stamps, stateful, table};
use crate::step::fault::Result;
use crate::task::Meta;
use tarn_plan::program::BROADCAST;

pub(super) fn find_obstacle(graph: &Graph, stage: &str, meta: &[u8]) -> Result<Option<&'static str>> {
    if meta.is_empty() {
        return Ok(None);
    }
    let Meta { parts, .. } = postcard::from_bytes(meta)?;
    let Some(part) = parts.get(stage).filter(|part| !part.is_empty()) else { return Ok(None) };
    if graph.ports.table_sources.contains_key(stage) {
        let is_broadcast = graph.succession.state.get(stage).is_some_and(|kept| kept == BROADCAST);
        let winners = if is_broadcast { broadcast::open_meta(part)?.1 } else { table::purges_in(part)? };
        return Ok(stamps::has_split_key(winners).then_some(stamps::SPLIT_KEY));
    }
    let (.., catalog): stateful::Meta = postcard::from_bytes(part)?;
    let has_opened = |name: &str| catalog.iter().any(|entry| entry.part.ends_with(&format!("\"{name}\"")));
    Ok(OBSTACLES.into_iter().find(|(name, _)| has_opened(name)).map(|(_, why)| why))
}

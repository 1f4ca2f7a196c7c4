//! Which stages feed which, for the console. The plan knows only vertices, and a vertex's stages may branch.

use crate::plan::flow::Feed;
use crate::plan::graph::{Graph, Port};
use std::collections::{BTreeMap, BTreeSet};
use tarn_plan::outline::{Outline, Output};
use tarn_protocol::VertexId;

#[derive(Default)]
pub(crate) struct StageLinks {
    /// By number, the stages behind each port that no stage writes itself: those after a merge or a shuffle.
    origins: BTreeMap<usize, Vec<String>>,
    inputs: BTreeMap<String, Vec<String>>,
    /// By vertex and stream.
    sinks: BTreeMap<(VertexId, String), Vec<String>>,
}

impl StageLinks {
    fn origins<T>(&self, feed: &Feed<T>) -> Vec<String> {
        self.origins.get(&feed.port.number).cloned().unwrap_or_else(|| vec![feed.stage.clone()])
    }

    /// The records of `feed` go to `port` as they are.
    pub fn pass<T, U>(&mut self, feed: &Feed<T>, port: Port<U>) {
        let origins = self.origins(feed);
        add(self.origins.entry(port.number).or_default(), origins);
    }

    pub fn feed_stage<T>(&mut self, feed: &Feed<T>, stage: &str) {
        let origins = self.origins(feed);
        add(self.inputs.entry(stage.to_owned()).or_default(), origins);
    }

    /// The stages and the streams that the records of `stage` go on to.
    pub fn after<'a>(&'a self, stage: &'a str) -> (BTreeSet<&'a str>, BTreeSet<&'a str>) {
        self.after_but_for(stage, |_| false)
    }

    /// Those that they reach without passing a stage that `is_barred`.
    pub fn after_but_for<'a>(
        &'a self,
        stage: &'a str,
        is_barred: impl Fn(&str) -> bool,
    ) -> (BTreeSet<&'a str>, BTreeSet<&'a str>) {
        let (mut later, mut ahead) = (BTreeSet::new(), vec![stage]);
        while let Some(earlier) = ahead.pop() {
            let readers = self.inputs.iter().filter(|(_, inputs)| inputs.iter().any(|it| it == earlier));
            ahead.extend(readers.map(|(reader, _)| &**reader).filter(|it| !is_barred(it) && later.insert(*it)));
        }
        let fed = self.sinks.iter().filter(|(_, inputs)| inputs.iter().any(|it| it == stage || later.contains(&**it)));
        let streams = fed.map(|((_, stream), _)| &**stream).collect();
        (later, streams)
    }

    /// By how many ways the records of `stage` reach each stage and stream, without passing `barred`.
    pub fn count_ways<'a>(&'a self, stage: &'a str, barred: &str) -> BTreeMap<&'a str, u32> {
        let (mut left, _) = self.after_but_for(stage, |it| it == barred);
        let mut ways = BTreeMap::from([(stage, 1u32)]);
        let sum = |ways: &BTreeMap<&str, u32>, inputs: &[String]| {
            inputs.iter().filter_map(|it| ways.get(&**it)).fold(0u32, |sum, count| sum.saturating_add(*count))
        };
        while let Some(&next) = left.iter().find(|it| self.inputs[**it].iter().all(|input| !left.contains(&**input))) {
            ways.insert(next, sum(&ways, &self.inputs[next]));
            left.remove(next);
        }
        let of_sinks = Vec::from_iter(self.sinks.iter().map(|((_, stream), inputs)| (stream, sum(&ways, inputs))));
        ways.remove(stage);
        for (stream, count) in of_sinks.into_iter().filter(|(_, count)| *count > 0) {
            let all = ways.entry(stream).or_default();
            *all = all.saturating_add(count);
        }
        ways
    }

    pub fn streams(&self) -> BTreeSet<&str> {
        self.sinks.keys().map(|(_, stream)| &**stream).collect()
    }

    pub fn feed_sink<T>(&mut self, feed: &Feed<T>, stream: &str) {
        let origins = self.origins(feed);
        add(self.sinks.entry((feed.port.vertex, stream.to_owned())).or_default(), origins);
    }
}

fn add(stages: &mut Vec<String>, more: Vec<String>) {
    stages.extend(more);
    stages.sort();
    stages.dedup();
}

impl Graph {
    pub(crate) fn outline_of(&self, id: VertexId) -> Outline {
        let (vertex, StageLinks { inputs, sinks, .. }) = (&self.vertices[id.0], &self.links);
        let inputs_of = |stage: &str| Some((stage.to_owned(), inputs.get(stage)?.clone()));
        let streams = sinks.iter().filter(|((writer, _), _)| self.renumbered[writer.0] == id);
        let streams = streams.map(|((_, name), stages)| Output {
            name: self.real_name(name).to_owned(),
            table: false,
            stages: stages.clone(),
        });
        let table =
            vertex.table.iter().map(|table| Output { name: table.name.clone(), table: true, stages: Vec::new() });
        Outline {
            stage_inputs: vertex.stages().filter_map(inputs_of).collect(),
            outputs: streams.chain(table).collect(),
            queryable: vertex.stages().filter(|stage| self.views.contains_key(*stage)).map(str::to_owned).collect(),
            awaits_watermark: vertex.reads_watermark,
            has_idle_timeout: vertex.watermarks.is_some_and(|watermarks| watermarks.idle_after.is_some()),
        }
    }
}

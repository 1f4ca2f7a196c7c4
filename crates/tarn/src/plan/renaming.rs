//! Running a job under other names than its code gives it and its streams.

use crate::api::job::Job;
use crate::plan::graph::Graph;
use tarn_runtime::Command;
use tarn_runtime::settings::Start;

impl Job {
    /// Applies the settings `job-name`, `stream` and `downgrade`, and checks `start-at` and `allow-writes`.
    /// Call it once the job has been described.
    #[doc(hidden)]
    pub fn follow(&self, command: &Command) {
        self.close_endpoints();
        let Some(start) = command.start() else { return };
        let graph = &mut *self.graph.borrow_mut();
        graph.rename(&start);
        graph.rename_sources(&start);
        for name in start.writers.iter().filter(|name| !graph.backfill.lookups.contains_key(*name)) {
            graph
                .mistakes
                .push(format!("--allow-writes names \"{name}\", which is none of its lookups, so check the spelling"));
        }
        graph.succession.may_downgrade = start.downgrade;
    }
}

impl Graph {
    /// The name of the stream that the job's code calls `stream`.
    pub fn real_name<'a>(&'a self, stream: &'a str) -> &'a str {
        self.renamed.get(stream).map_or(stream, String::as_str)
    }

    fn rename(&mut self, start: &Start) {
        start.job_name.iter().for_each(|name| self.name.clone_from(name));
        self.renamed = start.streams.iter().cloned().collect();
        let of_vertices = self
            .vertices
            .iter_mut()
            .flat_map(|vertex| vertex.source.iter_mut().chain(vertex.table.iter_mut().map(|table| &mut table.name)));
        let mut unused = self.renamed.clone();
        for name in of_vertices.chain(&mut self.outputs).chain(&mut self.dead_letters).chain(&mut self.timed_output) {
            unused.remove(name);
            self.renamed.get(name).into_iter().for_each(|new| name.clone_from(new));
            // `NAME=NAME` also confirms a name that another `--stream` gives.
            unused.retain(|old, new| old != name || new != name);
        }
        let unknown =
            |old| format!("--stream names \"{old}\", which is none of its streams or tables, so check the spelling");
        self.mistakes.extend(unused.into_keys().map(unknown));
        for (_, output) in self.outputs.iter().enumerate().filter(|(at, it)| self.outputs[..*at].contains(it)) {
            self.mistakes.push(format!("--stream calls two outputs \"{output}\", so give each its own name"));
        }
    }

    fn rename_sources(&mut self, start: &Start) {
        let sources = self.vertices.iter().filter_map(|it| Some((it.stages().next()?.to_owned(), it.source.clone()?)));
        let sources = Vec::from_iter(sources);
        sources.iter().for_each(|(stage, stream)| self.note_source(stage, stream));
        let named = start.start_at.iter().filter_map(|(stream, _)| stream.as_ref());
        for stream in named.filter(|stream| sources.iter().all(|(_, input)| input != *stream)) {
            self.mistakes.push(format!("--start-at names \"{stream}\", which it does not read, so check the spelling"));
        }
    }
}

//! Sinks that write to PostgreSQL.
//!
//! Each gets a vertex of its own, because a task commits to one store only. Records become JSON before they go there,
//! so nothing in that vertex can fail on one, and it never has a dead letter for a stream.

mod floats;

use crate::Stream;
use crate::api::context::Context;
use crate::encoding::{Data, Rendered, Sorted, fingerprint};
use crate::operators::Operator;
use crate::operators::roles::Roles;
use crate::operators::stateless::FlatMap;
use crate::plan::flow::{Feed, Flow};
use crate::plan::graph::{Label, Vertex};
use crate::step::Step;
use crate::step::fault::{Fault, Result};
use crate::step::pipe::Reader;
pub(crate) use floats::NamedFloats;
use serde::{Deserialize, Serialize};
use std::cell::Cell;
use std::marker::PhantomData;
use std::rc::Rc;
use std::sync::Arc;
use tarn_connectors::{Keyed, Message, StreamId, Written};
use xxhash_rust::xxh3::xxh3_64;

/// A PostgreSQL table for [`Stream::sink_to_table`]. It must exist, in the database that `--postgres` names.
pub struct Table {
    table: tarn_connectors::Table,
    writers: Option<u32>,
}

impl Table {
    /// Each record adds a row. Write `name` as SQL would, with its schema if need be.
    pub fn insert(name: &str) -> Table {
        Table { table: tarn_connectors::Table { name: name.to_owned(), is_upsert: false }, writers: None }
    }

    /// Each record replaces the row that has its primary key, or else adds one. The stream should be keyed by that key
    /// or a part of it, since only records with equal keys keep their order. With several writers, the job fails
    /// if a row comes under another key while its last record could still overtake that one.
    pub fn upsert(name: &str) -> Table {
        Table { table: tarn_connectors::Table { name: name.to_owned(), is_upsert: true }, writers: None }
    }

    /// How many tasks write it, each with a connection of its own. The default is the job's parallelism.
    pub fn writers(self, tasks: u32) -> Table {
        Table { writers: Some(tasks), ..self }
    }
}

impl<T: Data, K: 'static> Stream<T, K> {
    /// Writes each record to a PostgreSQL table, exactly once. Its fields go in the columns that have their names.
    ///
    /// ```
    /// # use tarn::{Job, Table, format::Json, testing::TestRun};
    /// #[derive(Clone, serde::Serialize, serde::Deserialize)]
    /// struct Sale {
    ///     shop: String,
    ///     cents: u64,
    /// }
    ///
    /// let job = Job::new("sales");
    /// let sales = job.source("read", "in", Json).key_by(|sale: &Sale| sale.shop.clone());
    /// sales.sink_to_table(Table::upsert("last_sales"));
    ///
    /// let mut run = TestRun::new(job, 2)?;
    /// run.send("in", None, br#"{"shop": "quay", "cents": 250}"#);
    /// run.step()?;
    /// assert_eq!(run.take_text("last_sales"), [r#"{"shop":"quay","cents":250}"#]);
    /// # Ok::<(), tarn::Error>(())
    /// ```
    pub fn sink_to_table(self, Table { table, writers }: Table) {
        let graph = &mut *self.graph.borrow_mut();
        if writers == Some(0) {
            graph.mistakes.push(format!("table {} has 0 writers, so raise that", table.name));
        }
        let feed = self.flow.place(graph);
        let (rows, name) = (graph.add_port(feed.port.vertex), table.name.clone());
        graph.paths.pass(&feed, rows);
        let Feed { port: records, route, stage } = feed;
        let (is_upsert, output) = (table.is_upsert, format!("table {name}"));
        let map = Arc::new(move |record: T, _: &mut Context<K>| Ok([row_of(&record, &name, is_upsert)?]));
        graph.add_node(records.vertex, Label::After(stage.clone()), move |wiring| {
            Roles::receiver(
                wiring.reader(records),
                FlatMap { output: wiring.writer(rows), map: map.clone(), key: PhantomData },
            )
        });

        let vertex =
            graph.add_vertex(Vertex { parallelism: writers, sink: true, table: Some(table), ..Vertex::default() });
        let is_dealt_by_key = is_upsert && route.is_keyed() && writers != Some(1);
        if is_dealt_by_key {
            graph.forgetting.push(vertex);
            graph.ports.mark_readers.insert(records.number);
        }
        let arrived = Flow::new(vec![Feed { port: rows, route: route.onward(), stage }]).place_in(graph, vertex);
        if is_upsert {
            graph.note_writer(&arrived, &output);
        }
        graph.add_node(vertex, Label::After(arrived.stage), move |wiring| Rows {
            input: wiring.reader(arrived.port),
            earlier_read_us: wiring.earlier_read_us.clone(),
            may_race: is_dealt_by_key && wiring.setting.plan.vertices[wiring.setting.vertex.0].shape.parallelism > 1,
            id: wiring.setting.plan.table_id(wiring.setting.vertex),
        });
    }
}

#[derive(Clone, Serialize, Deserialize)]
struct Row {
    json: Rendered,
    /// For an upsert that has hash maps or sets: the same with those sorted, from which the columns of its primary key
    /// are taken. Only the database knows which they are.
    sorted: Option<Rendered>,
}

/// Refuses now what no table could take, while the record can still become a dead letter.
fn row_of(record: &impl Serialize, table: &str, is_upsert: bool) -> Result<Row> {
    let unfit = |why: &str| Fault::of_record(format!("one of its records cannot be written to table {table}: {why}"));
    let row = serde_json::to_string(&NamedFloats(record)).map_err(|error| unfit(&error.to_string()))?;
    if !row.starts_with("{\"") {
        return Err(unfit("it has no named fields"));
    }
    if row.contains(r"\u0000") && row.replace(r"\\", "").contains(r"\u0000") {
        return Err(unfit("PostgreSQL cannot store a NUL character"));
    }
    let print = fingerprint::of_json(record);
    let sorted = (is_upsert && print.has_unordered).then(|| serde_json::to_string(&NamedFloats(&Sorted(record))));
    let sorted = sorted.transpose().map_err(|error| unfit(&error.to_string()))?;
    Ok(Row { json: Rendered::new(row, print), sorted: sorted.map(|sorted| Rendered::new(sorted, print)) })
}

struct Rows {
    input: Reader<Row>,
    id: StreamId,
    /// Whether another task could write the same row.
    may_race: bool,
    earlier_read_us: Rc<Cell<u64>>,
}

impl Operator for Rows {
    crate::operators::keeps_nothing!();

    fn run(&mut self, step: &mut Step<'_>) -> Result<()> {
        let mut headers = Vec::new();
        for (tag, Row { json, sorted }) in self.input.read().as_slice() {
            let (start, mut stand_in) = (step.output.sink.len(), json.stand_in);
            let mut message = Message::new(sorted.as_ref().map(|sorted| sorted.text.as_bytes()), json.text.as_bytes());
            if self.may_race {
                let (key, arrived_us) = (xxh3_64(step.keys.bytes(tag.key)), step.input.clock_us);
                message.headers = Keyed { key, arrived_us, read_us: self.earlier_read_us.get() }.encode(&mut headers);
                stand_in.get_or_insert_with(|| xxh3_64(message.value));
            }
            let written = Written { stream: self.id, message };
            written.append(&mut step.output.sink);
            if step.output.picks.wants_message() {
                step.output.picks.add_message(written, None);
            }
            if let Some(hash) = stand_in {
                step.output.stand_ins.replace(None, start..step.output.sink.len(), hash);
            }
        }
        self.earlier_read_us.update(|read_us| read_us.max(step.watermark.read_us.min(step.input.clock_us)));
        Ok(())
    }
}

//! A file's statements in turn, and the job that they come to.

use super::catalog::Catalog;
use super::relation::{Keeping, Relation};
use super::stream::{Branch, Builder, Flow, Kept, Node};
use super::{Lowered, Site};
use crate::expression::Typed;
use crate::meaning::Meaning;
use crate::refusal::{Refusal, Result, refuse};
use crate::rows::debezium::Changes;
use crate::rows::json::{Reader, Writer};
use crate::rows::{Row, Slot, avro};
use crate::succession::effects::Effect;
use crate::succession::routes::Route;
use crate::succession::traits::Mark;
use crate::succession::{self, Discard, INSERT_INTO};
use crate::syntax::Statement;
use crate::syntax::table::Table;
use crate::types::Type;
use datafusion_expr::LogicalPlan;
use datafusion_sql::sqlparser::ast::{Ident, Query};
use serde_json::value::RawValue;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::sync::Arc;
use tarn::format::Decode;
use tarn::{Job, Stream};

/// What the engine's advice is called in SQL.
const WORDING: &[(&str, &str)] = &[
    ("call Job::dead_letters", "add SET dead_letters = 'failed'"),
    ("Watermarks::idle_after", "WITH (idle_after = '30s')"),
    ("to read those, wrap the format in WithMetadata", "only a table from Debezium can have those"),
    ("Debezium::json_without_schemas", "WITH (debezium_columns = 'credit numeric(12, 2), born date')"),
    ("or name another with Debezium::export_time", "or give the table's METADATA column the name of another"),
    ("Debezium::skip(", "WITH (skip_messages = 'PARTITION:OFFSET'), where those are ("),
];

pub struct Compiler {
    catalog: Catalog,
    tables: BTreeMap<String, Arc<Table>>,
    /// Of the tables and the views.
    relations: BTreeMap<String, Relation>,
    /// Those of the present statement that have names.
    pub(super) subqueries: Vec<(LogicalPlan, Lowered)>,
    /// The names of the stages that keep state, each with the one that it asked for.
    stages: BTreeMap<String, String>,
    read_streams: BTreeSet<String>,
    inserts: Vec<Insert>,
    name: String,
    dead_letters: Option<String>,
    pub(super) late_rows: Option<String>,
    takes_partial: bool,
    discards: Vec<Discard>,
}

struct Insert {
    table: Arc<Table>,
    node: Rc<Node>,
    /// One for each of the table's columns.
    slots: Vec<Slot>,
    values: Vec<Typed>,
    marks: Vec<Mark>,
}

impl Compiler {
    /// The job has this name unless the file sets another.
    pub fn new(name: &str) -> Compiler {
        let (tables, relations, subqueries, stages, read_streams, inserts, dead_letters, discards) = Default::default();
        let (catalog, name) = (Catalog::new(), name.to_owned());
        Compiler {
            catalog,
            tables,
            relations,
            subqueries,
            stages,
            read_streams,
            inserts,
            name,
            dead_letters,
            late_rows: None,
            takes_partial: false,
            discards,
        }
    }

    pub fn add(&mut self, statement: Statement) -> Result<()> {
        match statement {
            Statement::Table(table) => self.add_table(table)?,
            Statement::View { name, query } => {
                let name = name.value.to_ascii_lowercase();
                let (mut relation, columns) = self.query(&name, query)?;
                relation.share(&name)?;
                self.declare(&name, relation, columns)?;
            }
            Statement::Insert { table, columns, query } => self.insert(&table, &columns, query)?,
            Statement::Set { setting, value } => match &*setting.value.to_ascii_lowercase() {
                _ if value.is_empty() => refuse!("{setting} must not be empty"),
                "name" => self.name = value,
                "dead_letters" => self.dead_letters = Some(value),
                "late_rows" => self.late_rows = Some(value),
                "while_filling" if ["unknown", "partial"].contains(&&*value) => self.takes_partial = value == "partial",
                "while_filling" => refuse!("while_filling is '{value}'; give 'unknown' or 'partial'"),
                _ => refuse!("there is no setting {setting}, only name, dead_letters, late_rows and while_filling"),
            },
            Statement::Discard { stage, version } => self.discards.push(Discard { stage, version }),
        }
        Ok(())
    }

    /// Gives the job, and what each of its stages keeps.
    pub fn finish(self) -> Result<(Job, Vec<Kept>)> {
        if self.inserts.is_empty() {
            refuse!("it writes nothing; add an INSERT INTO");
        }
        let job = Job::new(self.name);
        job.reword(WORDING);
        self.dead_letters.iter().for_each(|stream| job.dead_letters(stream));
        let (kept, name_counts) = Default::default();
        let paths = self.inserts.iter().filter(|it| it.table.postgres_table.is_none()).flat_map(|it| it.node.paths());
        let passing_keys =
            paths.filter(|it| it.hops.iter().all(|hop| hop.stages.is_empty())).map(|it| it.source).collect();
        let builder = Builder {
            passing_keys,
            job,
            late_rows: self.late_rows,
            takes_partial: self.takes_partial,
            kept,
            name_counts,
        };
        for Insert { table, node, slots, .. } in &self.inserts {
            for branch in node.flow(&builder).0 {
                match branch {
                    Branch::Unkeyed(stream) => write(&builder, stream, table, slots),
                    Branch::Keyed(stream) => write(&builder, stream, table, slots),
                }
            }
        }
        let mut kept = builder.kept.into_inner();
        kept.iter_mut().for_each(|it| it.stem = self.stages.get(&it.stage).unwrap_or(&it.stage).clone());
        let mut outputs = BTreeMap::<String, Vec<Route>>::new();
        for Insert { table, node, slots, values, marks } in &self.inserts {
            let output = table.postgres_table.as_ref().unwrap_or(&table.stream);
            let names = table.columns.iter().map(|it| it.slot.name.to_ascii_lowercase());
            let columns = Vec::from_iter(names.zip(slots.iter().zip(values)));
            let routes = node.paths().into_iter().map(|path| Route::new(path, &columns, marks.clone(), &kept));
            outputs.entry(format!("{INSERT_INTO}{output}")).or_default().extend(routes);
        }
        succession::declare(&builder.job, &kept, outputs, self.discards);
        Ok((builder.job, kept))
    }

    pub(super) fn read(&mut self, name: &str) -> Result<Relation> {
        if self.changes_of(name).is_some() {
            refuse!(
                "the rows of table {name} change, and a query would have to take back those that it had written; it can \
                 only be joined by its own name, with FOR SYSTEM_TIME AS OF"
            );
        }
        self.read_any(name)
    }

    pub(super) fn changes_of(&self, name: &str) -> Option<&Changes> {
        self.tables.get(name)?.changes.as_ref()
    }

    pub(super) fn read_any(&mut self, name: &str) -> Result<Relation> {
        if let Some(table) = self.tables.get(name) {
            if table.postgres_table.is_some() {
                refuse!("table {name} is in PostgreSQL, and can only be written");
            }
            self.read_streams.insert(table.stream.clone());
            self.refuse_loops()?;
        }
        Ok(self.relations[name].clone())
    }

    /// A name for a stage that keeps state. If the author's names are not enough, what it means tells it from the others.
    pub(super) fn claim(&mut self, stem: String, meaning: Meaning) -> String {
        let mut name = stem.clone();
        while self.stages.contains_key(&name) {
            name = format!("{name}-{}", meaning.short());
        }
        self.stages.insert(name.clone(), stem);
        name
    }

    fn refuse_loops(&self) -> Result<()> {
        match self
            .inserts
            .iter()
            .find(|it| it.table.postgres_table.is_none() && self.read_streams.contains(&it.table.stream))
        {
            Some(Insert { table, .. }) => {
                refuse!("the job both writes and reads table {}; make it a view, and insert that", table.name)
            }
            None => Ok(()),
        }
    }

    fn declare(&mut self, name: &str, relation: Relation, columns: Vec<String>) -> Result<()> {
        if self.relations.contains_key(name) {
            refuse!("there is already a table or view named {name}");
        }
        if let Some((_, twin)) = columns.iter().enumerate().find(|(index, it)| columns[..*index].contains(it)) {
            refuse!("{name} has two columns named {twin}; give one another name with AS");
        }
        self.catalog.add(name, columns.into_iter().zip(relation.columns.iter().map(|it| it.kind)));
        self.relations.insert(name.to_owned(), relation);
        Ok(())
    }

    fn add_table(&mut self, table: Arc<Table>) -> Result<()> {
        let definition = Meaning::of(format_args!("table {}", table.stream), []);
        let mut slots = Vec::from_iter(table.columns.iter().map(|it| it.slot.clone()));
        let place = format!("its place in the stream {}", table.stream);
        let mut kept = match &table.changes {
            None => vec![Kept::new(&table.name, place, definition)],
            Some(changes) => {
                // A new column would stay null in every row that does not change, unless the stream is read again.
                let columns = BTreeSet::from_iter(slots.iter().map(|it| it.meaning));
                let key = Meaning::of("key", changes.key.iter().map(|it| it.slot.meaning));
                let definition = Meaning::of("changes", columns.into_iter().chain([key, definition]));
                let rows = Kept::new(&format!("{}-rows", table.name), "each row's key and text, for good".into(), key);
                self.stages.insert(rows.stage.clone(), rows.stage.clone());
                vec![Kept::new(&table.name, place, definition), Kept { goes_with: Some(table.name.clone()), ..rows }]
            }
        };
        kept[0].lag = Some(table.watermark.as_ref().map(|it| it.lag).unwrap_or_default());
        let own = table.clone();
        let node = Node::new(Vec::new(), kept, Effect::default(), move |builder, _| {
            Flow(vec![Branch::Unkeyed(source(builder, &own))])
        });
        let times = Vec::from_iter(table.watermark.as_ref().map(|it| slots[it.column].meaning));
        let names = slots.iter().map(|it| it.name.to_ascii_lowercase()).collect();
        let mut relation =
            Relation::of(node, slots.clone(), Meaning::of("rows", times.iter().copied().chain([definition])), times);
        slots.extend(table.changes.as_ref().map(|it| it.exists.clone()));
        relation.set_slots(slots)?;
        self.declare(&table.name, relation, names)?;
        self.tables.insert(table.name.clone(), table);
        Ok(())
    }

    /// Gives the names of the columns too.
    fn query(&mut self, statement: &str, query: Box<Query>) -> Result<(Relation, Vec<String>)> {
        let plan = self.catalog.plan(query)?;
        self.subqueries.clear();
        let site = Site { statement: statement.to_owned(), scope: statement.to_owned(), ..Site::default() };
        Ok((self.relation(&site, &plan)?, plan.schema().fields().iter().map(|it| it.name().clone()).collect()))
    }

    fn insert(&mut self, name: &Ident, listed: &[Ident], query: Box<Query>) -> Result<()> {
        let Some(table) = self.tables.get(&name.value.to_ascii_lowercase()).cloned() else {
            return Err(Refusal::new(format!("there is no table {name}")).at(name.span.start));
        };
        if table.changes.is_some() {
            return Err(
                Refusal::new(format!("table {name} is from Debezium, and can only be read")).at(name.span.start)
            );
        }
        let mut places = if listed.is_empty() { Vec::from_iter(0..table.columns.len()) } else { Vec::new() };
        for column in listed {
            let place = table.position(&column.value).filter(|it| !places.contains(it));
            let reason = || {
                Refusal::new(format!("table {name} has no column {column}, or it is listed twice"))
                    .at(column.span.start)
            };
            places.push(place.ok_or_else(reason)?);
        }
        let (mut relation, _) = self.query(&table.name, query)?;
        if relation.columns.len() != places.len() {
            refuse!("the query gives {} columns, and the INSERT takes {}", relation.columns.len(), places.len());
        }
        let mut wanted = Vec::new();
        for (index, column) in table.columns.iter().enumerate() {
            let Slot { name, kind, .. } = &column.slot;
            let value = match places.iter().position(|place| *place == index) {
                Some(given) => relation.columns[given].clone(),
                None if column.is_required => refuse!("column {name} must not be null, so list it"),
                None => Typed::null(),
            };
            let is_written_time = matches!(kind, Type::Timestamp | Type::Date) && value.as_text().is_some();
            if value.kind.common(*kind).is_none() && !is_written_time {
                refuse!(
                    "column {name} is {kind}, and the query gives it {}; columns go by position, so reorder them or add a CAST",
                    value.kind
                );
            }
            wanted.push((name.to_string(), value.cast(*kind, false)?));
        }
        let values = wanted.iter().map(|(_, value)| value.clone()).collect();
        let slots = relation.settle_named(&table.name, wanted, Keeping::Needed)?;
        let marks = relation.columns.iter().map(Mark::of).collect();
        self.inserts.push(Insert { table, node: relation.node, slots, values, marks });
        self.refuse_loops()
    }
}

fn source(Builder { job, passing_keys, .. }: &Builder, table: &Arc<Table>) -> Stream<Row> {
    table.starting_offsets.iter().for_each(|offsets| job.starting_offsets(&table.name, offsets.clone()));
    if let Some((changes, watermarks)) = table.changes.as_ref().zip(table.watermarks()) {
        return changes.source(job, table, watermarks);
    }
    match (&table.avro, Reader::new(table.clone()).passing_keys(passing_keys.contains(&table.name))) {
        (Some(schema), json) => source_in(job, table, avro::Reader::new(schema, json)),
        (None, json) => source_in(job, table, json),
    }
}

fn source_in(job: &Job, table: &Table, format: impl Decode<Row>) -> Stream<Row> {
    let Some(watermarks) = table.watermarks() else { return job.source(&table.name, &table.stream, format) };
    job.timed_source(&table.name, &table.stream, format, watermarks)
}

fn write<K: 'static>(builder: &Builder, stream: Stream<Row, K>, table: &Table, slots: &[Slot]) {
    stream.note_decimals(table.postgres_table.as_ref().unwrap_or(&table.stream), table.decimals());
    if let Some(schema) = &table.avro {
        return stream.sink(&table.stream, avro::Writer::new(schema, table, slots));
    }
    let format = Writer::new(table, slots);
    let Some(postgres_table) = &table.postgres_table else { return stream.sink(&table.stream, format) };
    let objects = stream.try_map(&builder.name(&table.name, "insert"), move |row, _| {
        let mut json = Vec::new();
        format.write(&row, &mut json)?;
        Ok(RawValue::from_string(String::from_utf8(json)?)?)
    });
    objects.sink_to_table(tarn::Table::insert(postgres_table));
}

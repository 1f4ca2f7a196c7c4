//! From JSON objects to rows. The server converts each field to its column's type, once `values.rs` has looked at it.

use super::Table;
use super::batching::Batching;
use super::failure::Failure;
use super::values::{self, without_domains};
use crate::{Error, Keyed, Message, Result, Written};
use bytes::Bytes;
use serde::de::IgnoredAny;
use serde_json::value::RawValue;
use std::collections::BTreeMap;
use tarn_protocol::append::Cursor;
use tokio_postgres::Client;
use tokio_postgres::types::{Field, Kind, Type};

const LOOK_UP: &str = "
    SELECT found::text, ARRAY(
        SELECT attname::text FROM pg_constraint JOIN pg_attribute ON attrelid = conrelid AND attnum = ANY(conkey)
        WHERE conrelid = found AND contype = 'p' ORDER BY attnum
    ), ARRAY(
        SELECT attname::text FROM pg_attribute JOIN pg_type ON pg_type.oid = atttypid
            LEFT JOIN pg_attrdef ON adrelid = attrelid AND adnum = attnum
        WHERE attrelid = found AND (attgenerated <> '' OR attidentity <> ''
            OR coalesce(pg_get_expr(adbin, adrelid), typdefault) LIKE '%nextval(%'
            OR CASE WHEN attnum > 0 AND NOT attisdropped THEN pg_get_serial_sequence(found::text, attname) IS NOT NULL END)
        ORDER BY attnum
    ), reltype::regtype::text,
        EXISTS (SELECT FROM pg_constraint WHERE conrelid = found AND contype = 'p' AND condeferrable) AS key_defers,
        (
            SELECT 'SET CONSTRAINTS ALL IMMEDIATE' || CASE WHEN bool_or(condeferred) THEN concat(
                '; SET CONSTRAINTS ALL DEFERRED',
                '; SET CONSTRAINTS ' || string_agg(DISTINCT format('%s.%I', connamespace::regnamespace, conname), ', ')
                    FILTER (WHERE NOT condeferred AND has_schema_privilege(connamespace, 'USAGE')) || ' IMMEDIATE'
            ) ELSE '' END
            FROM pg_constraint WHERE condeferrable AND NOT pg_is_other_temp_schema(connamespace) HAVING count(*) > 0
        ) AS deferred_check,
        current_setting('server_encoding') = 'UTF8' AS is_utf8,
        ARRAY(SELECT part.relname::text FROM pg_partition_tree(found) JOIN pg_class part ON part.oid = relid)
            || relname::text AS parts,
        ARRAY(
            WITH RECURSIVE typed (name, type, modifier) AS (
                SELECT attname::text, atttypid, atttypmod FROM pg_attribute WHERE attrelid = found AND NOT attisdropped
                UNION ALL
                SELECT name, CASE typtype WHEN 'd' THEN typbasetype ELSE typelem END, greatest(modifier, typtypmod)
                FROM typed JOIN pg_type ON pg_type.oid = type WHERE typtype = 'd' OR typcategory = 'A'
            )
            SELECT name FROM typed
            WHERE type = 'pg_catalog.interval'::regtype AND format_type(type, modifier) ~ ' (year|month|day|hour|minute)$'
            ORDER BY name
        ) AS coarse_intervals
    FROM to_regclass($1) AS found JOIN pg_class ON oid = found WHERE reltype <> 0";

/// A table as the server knows it.
#[derive(PartialEq)]
pub(super) struct Target {
    /// Quoted by the server, and so fit to go in a statement.
    pub name: String,
    /// The same, with its schema if a type of the server's own has that name.
    row_type: String,
    pub columns: Vec<Field>,
    /// The columns that the server computes or numbers.
    generated: Vec<String>,
    /// The primary key, if rows are to be replaced.
    pub upsert_key: Option<Vec<String>>,
    pub batching: Batching,
    /// Does what a commit would do with deferred constraints and triggers, and then gives each its first mode again. It
    /// covers the whole database, since a trigger can reach any table.
    pub deferred_check: Option<String>,
    pub is_utf8: bool,
    /// Its own name and its partitions', as errors give them.
    pub parts: Vec<String>,
    /// The columns of intervals that have no seconds, such as `interval day`. The server drops whatever is finer.
    coarse_intervals: Vec<String>,
}

impl Target {
    pub async fn look_up(client: &Client, Table { name, is_upsert }: &Table) -> Result<Target> {
        let missing = || Error::fatal(format!("PostgreSQL has no table {name}; create it, and start again"));
        let row = client.query_opt(LOOK_UP, &[name]).await?.ok_or_else(missing)?;
        let key: Vec<String> = row.try_get(1)?;
        if *is_upsert && key.is_empty() {
            return Err(Error::fatal(format!(
                "table {name} has no primary key to upsert by; add one, and start again"
            )));
        }
        if *is_upsert && row.try_get("key_defers")? {
            return Err(Error::fatal(format!(
                "table {name} has a DEFERRABLE primary key, by which PostgreSQL cannot upsert; make it a plain one, and \
                 start again"
            )));
        }
        let (name, row_type): (String, String) = (row.try_get(0)?, row.try_get(3)?);
        let batching = Batching::read(&client.query_one(&Batching::query(&name, *is_upsert), &[]).await?)?;
        client.clear_type_cache();
        let described = client.prepare(&format!("SELECT NULL::{row_type}")).await?;
        let Kind::Composite(columns) = described.columns()[0].type_().kind() else { return Err(missing()) };
        Ok(Target {
            name,
            row_type,
            columns: columns.clone(),
            generated: row.try_get(2)?,
            upsert_key: is_upsert.then_some(key),
            batching,
            deferred_check: row.try_get("deferred_check")?,
            is_utf8: row.try_get("is_utf8")?,
            parts: row.try_get("parts")?,
            coarse_intervals: row.try_get("coarse_intervals")?,
        })
    }

    /// A query that the server refuses to run once the table's columns are not those for which it was prepared.
    pub fn guard(&self) -> String {
        format!("SELECT (NULL::{}).*, '{}'::regclass WHERE false", self.row_type, self.name.replace('\'', "''"))
    }

    /// The same frames, but a row that has a sorted form as its message's key takes its primary key from that. A hash
    /// set there would otherwise make several rows of one.
    pub fn with_sorted_keys(&self, frames: &[Bytes]) -> Result<Vec<Bytes>> {
        let Some(key) = &self.upsert_key else { return Ok(frames.to_vec()) };
        let rewrite = |frame: &Bytes| {
            let mut rest = &frame[..];
            let rows = Vec::from_iter(std::iter::from_fn(|| Written::take(&mut rest)));
            if !rest.is_empty() || rows.iter().all(|row| row.message.key.is_none()) {
                return Ok(frame.clone());
            }
            let mut rewritten = Vec::new();
            for Written { stream, message } in rows {
                let mut row: BTreeMap<String, &RawValue> = serde_json::from_slice(message.value)?;
                let sorted: BTreeMap<String, &RawValue> = serde_json::from_slice(message.key.unwrap_or(b"{}"))?;
                let fields = key.iter().filter_map(|column| values::field_for(column, sorted.keys(), &self.columns));
                row.extend(fields.map(|field| (field.clone(), sorted[field])));
                let value = &serde_json::to_vec(&row)?;
                Written { stream, message: Message { key: None, value, ..message } }.append(&mut rewritten);
            }
            Ok(rewritten.into())
        };
        frames.iter().map(rewrite).collect::<serde_json::Result<_>>().map_err(|_| malformed())
    }

    /// The statement that writes a JSON array of objects with these `fields`. Other columns get their defaults.
    /// If they `are_callers`, and not chosen by the job's code, it is the record's fault that one has no column.
    pub fn insert(&self, fields: &[String], are_callers: bool) -> Result<String, Failure> {
        let table = &self.name;
        // The server would shorten a long name to a column's, and then find no value under that.
        let column_for = |field: &String| {
            let missing = || match format!("table {table} has no column {field:?}") {
                why if are_callers => Failure::of_record(why),
                why => Error::fatal(format!("{why}; add it, and start again")).into(),
            };
            values::column_for(field, fields.iter(), &self.columns).map(|it| it.name().to_owned()).ok_or_else(missing)
        };
        let fields = &fields.iter().map(column_for).collect::<Result<Vec<_>, _>>()?;
        let (columns, values) = (listed("", fields), listed("made.", fields));
        let names = Vec::from_iter(self.columns.iter().map(|column| column.name().to_owned()));
        let rows = self.rows();
        let Some(key) = &self.upsert_key else {
            return Ok(format!("INSERT INTO {table} ({columns}) SELECT {values} FROM {rows} ORDER BY given.place"));
        };
        if let Some(absent) = key.iter().find(|column| !fields.contains(column)) {
            return Err(Failure::of_record(format!(
                "a record for {table} has no field {absent:?}, which is in its key"
            )));
        }
        let replaced =
            Vec::from_iter(names.into_iter().filter(|it| fields.contains(it) || !self.generated.contains(it)));
        let (replaced, replacements) = (listed("", &replaced), listed("excluded.", &replaced));
        let (key, key_values) = (listed("", key), listed("made.", key));
        let (insert, conflict) = (format!("INSERT INTO {table} ({columns})"), format!("ON CONFLICT ({key})"));
        let update = format!("DO UPDATE SET ({replaced}) = ROW({replacements})");
        if self.batching == Batching::None {
            return Ok(format!("{insert} SELECT {values} FROM {rows} {conflict} {update}"));
        }
        // One statement may not change a row twice, so each row gets its last record, in the place of its first. The
        // others come after that, and change nothing, but the server checks them before it finds their rows.
        let numbered = Vec::from_iter((0..fields.len()).map(|number| format!("v{number}"))).join(", ");
        Ok(format!(
            "WITH tarn_given (first, is_last, {numbered}) AS (
                SELECT min(given.place) OVER same, lead(given.place) OVER same IS NULL, {values} FROM {rows}
                WINDOW same AS (PARTITION BY {key_values} ORDER BY given.place)
            ), tarn_written AS (
                {insert} SELECT {numbered} FROM tarn_given WHERE is_last ORDER BY first {conflict} {update} RETURNING 1
            )
            {insert} SELECT {numbered} FROM tarn_given WHERE NOT is_last AND (SELECT count(*) FROM tarn_written) > 0
            {conflict} DO NOTHING"
        ))
    }

    /// A query that only converts the values which [`insert`](Self::insert) would be given.
    pub fn conversion(&self) -> String {
        format!("SELECT made IS NULL FROM {}", self.rows())
    }

    /// A query that gives each record's values for the `key` as JSON, in the server's own spelling.
    pub fn spelling(&self, key: &[String]) -> String {
        let spelled = |name: &String| {
            let column = listed("made.", std::slice::from_ref(name));
            match self.type_of(name).is_some_and(|it| it.name() == "citext") {
                true => format!("to_jsonb(lower({column}::text))::text"),
                false => format!("to_jsonb({column})::text"),
            }
        };
        let values = Vec::from_iter(key.iter().map(spelled)).join(", ");
        format!("SELECT ARRAY[{values}] FROM {} ORDER BY given.place", self.rows())
    }

    pub fn type_of(&self, column: &str) -> Option<&Type> {
        self.columns.iter().find(|it| it.name() == column).map(|it| without_domains(it.type_()))
    }

    /// Each starts as a row of nulls. If it started as null, the domains of the columns that it leaves out would be checked.
    fn rows(&self) -> String {
        let rows = format!(
            "json_array_elements($1::text::json) WITH ORDINALITY AS given (fields, place), \
             json_populate_record(ROW((NULL::{0}).*)::{0}, given.fields) AS made",
            self.row_type
        );
        self.coarse_intervals.iter().enumerate().fold(rows, |rows, (number, column)| {
            format!("{rows}, LATERAL (SELECT WHERE {}) AS whole{number}", self.keeps_interval(column))
        })
    }

    /// A condition that is true, unless this column would cut its interval short. It then fails as a bad value does.
    fn keeps_interval(&self, column: &String) -> String {
        let (made, name) =
            (listed("made.", std::slice::from_ref(column)), column.replace('\\', r"\\").replace('\'', "''"));
        let whole = match self.type_of(column).map(Type::kind) {
            Some(Kind::Array(_)) => "interval[]",
            _ => "interval",
        };
        let field = format!("given.fields -> E'{name}'");
        format!(
            "CASE WHEN {made}::{whole} <> (SELECT it FROM json_to_record(json_build_object('it', {field})) AS own (it {whole})) \
             THEN (({field})::text || E', which column {name} would cut short')::interval IS NULL ELSE true END"
        )
    }
}

fn listed(prefix: &str, columns: &[String]) -> String {
    columns.iter().map(|column| format!("{prefix}\"{}\"", column.replace('"', "\"\""))).collect::<Vec<_>>().join(", ")
}

/// Neighbouring records that have the same fields.
pub(super) struct Run<'a> {
    pub fields: Vec<String>,
    pub records: Vec<&'a str>,
}

pub(super) fn malformed() -> Error {
    Error::Fatal("a task's output for a table is not a series of JSON objects".into())
}

/// One message of a sink's frames.
#[derive(Clone, Copy)]
pub(super) struct Record<'a> {
    pub at: Cursor,
    pub json: &'a str,
    pub keyed: Option<Keyed>,
}

/// The records of the `frames` that lead up to `count`.
pub(super) fn records(frames: &[Bytes], count: u64) -> Result<Vec<Record<'_>>> {
    let mut records = Vec::new();
    for (frame, bytes) in (count.saturating_sub(frames.len() as u64)..).zip(frames) {
        let (mut rest, mut at) = (&bytes[..], Cursor { frame, message: 0 });
        while !rest.is_empty() {
            let Message { value, headers, .. } = Written::take(&mut rest).ok_or_else(malformed)?.message;
            let json = str::from_utf8(value).map_err(|_| malformed())?;
            records.push(Record { at, json, keyed: Keyed::decode(headers) });
            at.message += 1;
        }
    }
    Ok(records)
}

pub(super) fn runs<'a>(records: &[Record<'a>]) -> Result<Vec<Run<'a>>> {
    let mut runs: Vec<Run> = Vec::new();
    for Record { json, .. } in records {
        let object: BTreeMap<String, IgnoredAny> = serde_json::from_str(json).map_err(|_| malformed())?;
        match runs.last_mut().filter(|run| run.fields.iter().eq(object.keys())) {
            Some(run) => run.records.push(json),
            None => runs.push(Run { fields: object.into_keys().collect(), records: vec![json] }),
        }
    }
    Ok(runs)
}

#[cfg(test)]
mod fuzz {
    use super::*;
    use tarn_fuzz::Fuzz;

    #[test]
    fn rows() {
        Fuzz::new("rows for tables").examples([r#"{"a":1,"b\"":[{"c":null}]}"#]).run(|value| {
            let mut frame = Vec::new();
            Written { stream: 0, message: Message::new(None, value) }.append(&mut frame);
            let frames = [frame.repeat(2).into()];
            let Ok(runs) = records(&frames, 1).and_then(|records| runs(&records)) else { return false };
            let json = crate::postgres::values::array_of(&runs[0].records, &[], false).unwrap();
            assert_eq!(serde_json::from_str::<Vec<IgnoredAny>>(&json).unwrap().len(), 2);
            true
        });
    }
}

//! From JSON objects to rows. The server converts each field to its column's type, so Tarn needs to know none.

use super::Table;
use crate::{Error, Result, Written};
use bytes::Bytes;
use serde::de::IgnoredAny;
use std::collections::BTreeMap;
use tokio_postgres::Client;

const LOOK_UP: &str = "
    SELECT found::text, ARRAY(
        SELECT attname::text FROM pg_index JOIN pg_attribute ON attrelid = indrelid AND attnum = ANY(indkey)
        WHERE indrelid = found AND indisprimary)
    FROM to_regclass($1) AS found WHERE found IS NOT NULL";

/// A table as the server knows it.
pub(super) struct Target {
    /// Quoted by the server, and so fit to go in a statement.
    pub name: String,
    /// The primary key, if rows are to be replaced.
    upsert_key: Option<Vec<String>>,
}

impl Target {
    pub async fn look_up(client: &Client, Table { name, is_upsert }: &Table) -> Result<Target> {
        let missing = || Error::Fatal(format!("PostgreSQL has no table {name}; create it, and start again"));
        let row = client.query_opt(LOOK_UP, &[name]).await?.ok_or_else(missing)?;
        let key: Vec<String> = row.try_get(1)?;
        if *is_upsert && key.is_empty() {
            return Err(Error::Fatal(format!(
                "table {name} has no primary key to upsert by; add one, and start again"
            )));
        }
        Ok(Target { name: row.try_get(0)?, upsert_key: is_upsert.then_some(key) })
    }

    /// The statement that writes a JSON array of objects with these `fields`. Other columns get their defaults.
    pub fn insert(&self, fields: &[String]) -> Result<String> {
        let (table, columns, values) = (&self.name, listed("", fields), listed("made.", fields));
        let rows = format!(
            "json_array_elements($1::text::json) WITH ORDINALITY AS given (fields, place), \
             json_populate_record(NULL::{table}, given.fields) AS made"
        );
        let Some(key) = &self.upsert_key else {
            return Ok(format!("INSERT INTO {table} ({columns}) SELECT {values} FROM {rows} ORDER BY given.place"));
        };
        if let Some(absent) = key.iter().find(|column| !fields.contains(column)) {
            return Err(Error::Fatal(format!("a record for {table} has no field {absent:?}, which is in its key")));
        }
        // One statement may not change a row twice, so it takes only the last record for each key.
        let (key, key_values, replacements) = (listed("", key), listed("made.", key), listed("excluded.", fields));
        Ok(format!(
            "INSERT INTO {table} ({columns}) SELECT DISTINCT ON ({key_values}) {values} FROM {rows} \
             ORDER BY {key_values}, given.place DESC ON CONFLICT ({key}) DO UPDATE SET ({columns}) = ROW({replacements})"
        ))
    }
}

fn listed(prefix: &str, columns: &[String]) -> String {
    columns.iter().map(|column| format!("{prefix}\"{}\"", column.replace('"', "\"\""))).collect::<Vec<_>>().join(", ")
}

/// Neighbouring records that have the same fields.
pub(super) struct Run {
    pub fields: Vec<String>,
    /// An array of them.
    pub json: String,
}

pub(super) fn runs(frames: &[Bytes]) -> Result<Vec<Run>> {
    let malformed = || Error::Fatal("a task's output for a table is not a series of JSON objects".into());
    let mut runs: Vec<Run> = Vec::new();
    for frame in frames {
        let mut rest = &frame[..];
        while !rest.is_empty() {
            let text = Written::take(&mut rest).and_then(|written| str::from_utf8(written.message.value).ok());
            let text = text.ok_or_else(malformed)?;
            let object: BTreeMap<String, IgnoredAny> = serde_json::from_str(text).map_err(|_| malformed())?;
            match runs.last_mut().filter(|run| run.fields.iter().eq(object.keys())) {
                Some(run) => run.json.extend([",", text]),
                None => runs.push(Run { fields: object.into_keys().collect(), json: format!("[{text}") }),
            }
        }
    }
    runs.iter_mut().for_each(|run| run.json.push(']'));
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
            Written { stream: 0, message: crate::Message::new(None, value) }.append(&mut frame);
            let Ok(runs) = runs(&[frame.repeat(2).into()]) else { return false };
            assert_eq!(serde_json::from_str::<Vec<IgnoredAny>>(&runs[0].json).unwrap().len(), 2);
            true
        });
    }
}

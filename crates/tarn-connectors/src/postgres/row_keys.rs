//! Which row a record is for. `1` and `1.0` name the same one, and so do a UUID in two cases and an instant in two zones.

use super::failure::Failure;
use super::rows::{Record, Target, malformed};
use super::server::statement;
use super::values::{array_of, field_for};
use serde_json::value::RawValue;
use std::collections::BTreeMap;
use tokio_postgres::types::Type;
use tokio_postgres::{Statement, Transaction};

/// The JSON of each column of a primary key, unless one has no value.
type RowKey = Option<Vec<String>>;

#[derive(Default)]
pub(super) struct RowKeys {
    spelling: Option<Statement>,
}

impl RowKeys {
    /// The `key` of each of the `records`, which have been written, and so fit the table.
    pub async fn of(
        &mut self,
        within: &Transaction<'_>,
        target: &Target,
        key: &[String],
        records: &[Record<'_>],
    ) -> Result<Vec<RowKey>, Failure> {
        let given = records.iter().map(|record| as_given(record.json, target, key)).collect::<Result<Vec<_>, _>>()?;
        let types = Vec::from_iter(key.iter().map(|column| target.type_of(column)));
        if given.iter().flatten().all(|values| values.iter().zip(&types).all(|(json, it)| is_plain(json, *it))) {
            return Ok(given);
        }
        let spelling = match &self.spelling {
            Some(spelling) => spelling,
            None => self.spelling.insert(statement(within.prepare(&target.spelling(key))).await?),
        };
        let json = array_of(&Vec::from_iter(records.iter().map(|it| it.json)), &target.columns, true)
            .map_err(|_| malformed())?;
        let rows = statement(within.query(spelling, &[&json])).await?;
        let values = rows.iter().map(|row| row.get::<_, Vec<Option<&str>>>(0));
        Ok(values.map(|values| values.into_iter().map(|it| it.map(without_scale)).collect()).collect())
    }
}

fn as_given(record: &str, target: &Target, key: &[String]) -> Result<RowKey, Failure> {
    let row: BTreeMap<String, &RawValue> = serde_json::from_str(record).map_err(|_| malformed())?;
    let value_of =
        |column: &String| row.get(column).or_else(|| row.get(field_for(column, row.keys(), &target.columns)?));
    Ok(key.iter().map(|column| value_of(column).map(|it| it.get().to_owned()).filter(|it| it != "null")).collect())
}

/// Whether the server would surely spell it the same, and so need not be asked.
fn is_plain(json: &str, column: Option<&Type>) -> bool {
    match column {
        Some(&Type::INT2 | &Type::INT4 | &Type::INT8) => json.bytes().all(|it| it.is_ascii_digit()),
        Some(&Type::TEXT | &Type::VARCHAR) => json.starts_with('"') && !json.contains('\\') && !json.ends_with(" \""),
        _ => false,
    }
}

/// A number keeps the zeros that it was given after its point. The server writes no exponents.
fn without_scale(json: &str) -> String {
    let has_scale = json.contains('.') && json.ends_with('0');
    if has_scale { json.trim_end_matches('0').trim_end_matches('.') } else { json }.to_owned()
}

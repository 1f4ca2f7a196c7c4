//! Finds the record in a row that stands for a whole message.

use super::{Cell, Row, is_spelling_of};
use crate::Error;

impl Row<'_> {
    /// What `read` makes of the message's value, or `None` for a tombstone.
    ///
    /// A column `value` may be that value, one of its fields, or neither. What the job's type asks of the row tells which.
    pub(crate) fn value<T>(self, read: impl Fn(Row<'_>) -> Result<T, Error>) -> Result<Option<T>, Error> {
        self.expect_value();
        let Some(value) = self.column("value") else { return read(self).map(Some) };
        let others = || self.fields().filter(|it| it.name != value.name && !self.is_metadata(it.name));
        let is_whole = value.is_empty() || matches!(value.cell, Cell::Fields(_) | Cell::List(_));
        let of_column = || {
            self.take_value();
            (!value.is_empty()).then(|| read(value)).transpose()
        };
        if is_whole && others().next().is_none() {
            return of_column();
        }
        let (of_row, asked) = self.noting_names(&read);
        let is_field = |column: Row<'_>| asked.fields.iter().any(|name| is_spelling_of(column.name, name));
        let is_in_doubt = if asked.fields.is_empty() {
            let is_scalar = asked.columns.iter().any(|name| name == "value");
            if is_whole && (is_scalar || of_row.is_err() && !value.is_empty()) {
                return of_column();
            }
            if value.is_empty() {
                return Err(
                    "its column `value` is empty, which could be a deletion, or one field of the record; give the \
                            source a type, or only the columns `key` and `value`"
                        .into(),
                );
            }
            if is_scalar {
                self.take_value();
            }
            !is_scalar && value.has_field(|_| true)
        } else if is_field(value) {
            false
        } else if others().any(is_field) {
            value.has_field(is_field)
        } else {
            self.take_value();
            return if value.may_be_null() { Ok(None) } else { of_column() };
        };
        if is_in_doubt {
            return Err(
                "its column `value` could be the record, and so could its other columns; give only one of those \
                        beside the key, and call a column of times `timestamp`"
                    .into(),
            );
        }
        self.expect_fields(asked.fields.iter().map(String::as_str));
        asked.columns.iter().for_each(|name| self.expect_column(name));
        of_row.map(Some)
    }

    fn has_field(self, is_sought: impl Fn(Row<'_>) -> bool) -> bool {
        self.with_parts(|row| Ok(row.fields().any(is_sought))).unwrap_or(false)
    }
}

//! The rows of files, as `tarn backfill` shows them to a format.
//!
//! The job's type says what each value is to be, and the value is converted only if that loses nothing. So `007` in a CSV
//! file is text for a `String` and a number for a `u32`, and nothing is guessed from the look of a column.

mod binding;
mod cell;
mod deserializer;
mod message;
mod names;
mod respelling;
mod scalars;
#[cfg(test)]
mod tests;
mod wanted;

pub use binding::Columns;
pub use cell::{Cell, Field, NULL_MARKERS};
pub use names::{fills_nothing, is_spelling_of, meant_by};
pub use wanted::Wanted;

pub(super) use binding::Asked;
pub(super) use cell::JsonText;
pub(super) use respelling::names_in;

use crate::Error;
use jiff::tz::TimeZone;
use serde::de::DeserializeOwned;
use std::fmt;
use std::sync::Mutex;

/// How many empty cells of one row may give way to their fields' defaults.
const OMITTED_MAX: usize = 1024;

/// One row of a file that `tarn backfill` reads, or one value in such a row. See [`Decode::decode_row`](super::Decode::decode_row).
#[derive(Clone, Copy)]
pub struct Row<'a> {
    pub(crate) cell: &'a Cell<'a>,
    /// Its JSON, if that has been [kept](Cell::Written).
    written: Option<&'a str>,
    /// That of its field. A whole row has none.
    name: &'a str,
    conventions: &'a Conventions,
    /// The addresses of the empty cells that count as missing.
    omitted: &'a [usize],
    /// If it is a whole row whose columns are being [bound](Self::bind).
    asked: Option<&'a Mutex<binding::Asked>>,
}

/// What the command line says about one source's files.
#[derive(Clone, Default)]
pub(crate) struct Conventions {
    /// That of the times that name none.
    pub zone: Option<TimeZone>,
    /// The columns that have a row's key, unless that is the column `key`.
    pub key_columns: Vec<String>,
}

/// Why a row does not fit the job's type.
#[derive(Debug)]
pub(crate) struct Misfit {
    /// The names that lead to the value, with dots between them.
    path: String,
    reason: String,
    /// The address of the cell, if it is only empty.
    empty_cell: Option<usize>,
}

impl<'a> Row<'a> {
    pub(crate) fn new(cell: &'a Cell<'a>, conventions: &'a Conventions) -> Row<'a> {
        Row { cell, written: None, name: "", conventions, omitted: &[], asked: None }
    }

    /// The value whose fields are this row's columns, by name. An error names the field.
    pub fn parse<T: DeserializeOwned>(self) -> Result<T, Error> {
        Ok(self.with_defaults(|row| T::deserialize(deserializer::Reader(row)))?)
    }

    /// The value in the column of this name, if there is such a column.
    pub fn column(self, name: &str) -> Option<Row<'a>> {
        self.expect_column(name);
        self.fields().find(|it| it.name == name).or_else(|| self.fields().find(|it| is_spelling_of(it.name, name)))
    }

    /// Whether it is null, or an empty cell of a CSV file.
    pub fn is_empty(self) -> bool {
        self.cell.is_empty()
    }

    /// Only for text can an empty cell in quotes be anything but a null.
    pub(crate) fn is_empty_unless_text(self) -> bool {
        self.is_empty() || *self.cell == Cell::EmptyText
    }

    /// Whether it is a null, unless the job's type takes it as text.
    pub(crate) fn may_be_null(self) -> bool {
        self.is_empty_unless_text() || matches!(self.cell, Cell::Untyped(text) if NULL_MARKERS.contains(&&**text))
    }

    /// What stands for a message's value: the column `value` if that has bytes or text, and otherwise the row as JSON.
    pub fn payload(self) -> Result<Vec<u8>, Error> {
        match self.column("value").map_or(self.cell, |value| value.cell) {
            Cell::Bytes(bytes) => Ok(bytes.to_vec()),
            Cell::Text(text) | Cell::Untyped(text) | Cell::Json(text) => Ok(text.as_bytes().to_vec()),
            Cell::EmptyText => Ok(Vec::new()),
            _ => self.to_json(&Wanted::Any),
        }
    }

    /// Gives `read` the row's key, if the row has the columns for one.
    pub(crate) fn key<K>(self, read: impl FnOnce(Row<'_>) -> Result<K, Error>) -> Result<Option<K>, Error> {
        let find = |name: &String| self.column(name).ok_or_else(|| Misfit::missing(name));
        match &self.conventions.key_columns[..] {
            [] => self.column("key").map(read).transpose(),
            [name] => read(find(name)?).map(Some),
            names => {
                let parts = names.iter().map(|name| find(name).map(|part| part.cell.clone()));
                read(self.at("key", &Cell::List(parts.collect::<Result<_, _>>()?))).map(Some)
            }
        }
    }

    /// Those that the command line names.
    pub(crate) fn key_columns(self) -> &'a [String] {
        &self.conventions.key_columns
    }

    /// What stands for a message's key, unless that is null.
    pub(crate) fn key_bytes(self) -> Result<Option<Vec<u8>>, Error> {
        let bytes_of = |key: Row<'_>| match key.cell {
            _ if key.is_empty() => Ok(None),
            Cell::Untyped(_) => Ok(Some(key.text().map_err(|misfit| misfit.within(key.name))?.as_bytes().to_vec())),
            _ => key.payload().map(Some),
        };
        Ok(self.key(bytes_of)?.flatten())
    }

    fn is_metadata(self, column: &str) -> bool {
        let mut names = self.conventions.key_columns.iter().map(String::as_str).chain(["key", "timestamp"]);
        names.any(|name| is_spelling_of(column, name))
    }

    pub(crate) fn at<'b>(self, name: &'b str, cell: &'b Cell<'b>) -> Row<'b>
    where
        'a: 'b,
    {
        let (cell, written) = if let Cell::Written(json, cell) = cell { (&**cell, Some(*json)) } else { (cell, None) };
        Row { cell, written, name, conventions: self.conventions, omitted: self.omitted, asked: None }
    }

    pub(crate) fn name(self) -> &'a str {
        self.name
    }

    pub(crate) fn fields(self) -> impl Iterator<Item = Row<'a>> + Clone {
        let fields = if let Cell::Fields(fields) = self.cell { &fields[..] } else { &[] };
        let all = fields.iter().map(move |Field(name, cell)| self.at(name, cell));
        all.filter(move |field| !self.omitted.contains(&field.address()))
    }

    /// Its fields, under the names that the job's type has for them. A header may say `Card ID` for `card_id`.
    fn fields_named(self, names: impl Iterator<Item = &'a str> + Clone) -> impl Iterator<Item = Row<'a>> {
        self.expect_fields(names.clone());
        self.fields().map(move |field| match names.clone().any(|name| name == field.name) {
            true => field,
            false => {
                let meant = names::meant_by(field.name, names.clone(), self.fields().map(Row::name));
                Row { name: meant.unwrap_or(field.name), ..field }
            }
        })
    }

    pub(crate) fn items(self) -> Result<impl ExactSizeIterator<Item = Row<'a>>, Misfit> {
        let Cell::List(items) = self.cell else { return Err(self.is_not("a list")) };
        Ok(items.iter().map(move |item| self.at(self.name, item)))
    }

    /// Gives `read` this value, which should have parts. A cell of text has those as JSON.
    pub(crate) fn with_parts<T>(self, read: impl FnOnce(Row<'_>) -> Result<T, Misfit>) -> Result<T, Misfit> {
        match self.cell {
            Cell::Text(text) | Cell::Untyped(text) | Cell::Json(text) if text.trim_start().starts_with(['{', '[']) => {
                self.with_json(text, read)
            }
            _ => read(self),
        }
    }

    fn with_json<T>(self, text: &str, read: impl FnOnce(Row<'_>) -> Result<T, Misfit>) -> Result<T, Misfit> {
        read(self.at(self.name, &Cell::of_json(text).map_err(|error| self.is_not(&format!("JSON ({error})")))?))
    }

    /// Only the type knows which fields have defaults. So a field that cannot be empty is left out of another try.
    fn with_defaults<T>(self, read: impl Fn(Row<'_>) -> Result<T, Misfit>) -> Result<T, Misfit> {
        let mut omitted = Vec::new();
        loop {
            match read(Row { omitted: &omitted, ..self }) {
                Err(Misfit { empty_cell: Some(cell), .. })
                    if !omitted.contains(&cell) && omitted.len() < OMITTED_MAX =>
                {
                    omitted.push(cell)
                }
                outcome => return outcome,
            }
        }
    }

    fn address(self) -> usize {
        std::ptr::from_ref(self.cell).addr()
    }

    #[cold]
    pub(crate) fn is_not(self, wanted: &str) -> Misfit {
        match self.may_be_null() {
            true => {
                Misfit { empty_cell: Some(self.address()), ..Misfit::new(format!("it is empty, and must be {wanted}")) }
            }
            false => Misfit::new(format!("{} is not {wanted}", self.cell)),
        }
    }
}

impl Misfit {
    pub fn new(reason: impl fmt::Display) -> Misfit {
        Misfit { path: String::new(), reason: reason.to_string(), empty_cell: None }
    }

    pub fn missing(field: &str) -> Misfit {
        Misfit::new("it is missing or empty, and has no default").within(field)
    }

    pub fn within(self, field: &str) -> Misfit {
        // The items of a list have its name.
        if self.path.split('.').next() == Some(field) {
            return self;
        }
        Misfit { path: if self.path.is_empty() { field.into() } else { format!("{field}.{}", self.path) }, ..self }
    }
}

impl fmt::Display for Misfit {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        if self.path.is_empty() {
            f.write_str(&self.reason)
        } else {
            write!(f, "field `{}`: {}", self.path, self.reason)
        }
    }
}

impl std::error::Error for Misfit {}

impl serde::de::Error for Misfit {
    fn custom<T: fmt::Display>(reason: T) -> Misfit {
        Misfit::new(reason)
    }

    fn missing_field(field: &'static str) -> Misfit {
        Misfit::missing(field)
    }
}

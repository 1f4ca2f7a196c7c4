//! What a CSV file's writer means by its cells. Some of that shows only once the whole file has been read.

use anyhow::{Result, bail};
use std::borrow::Cow;
use tarn::backfill::{Cell, NULL_MARKERS};

#[derive(Default)]
pub(super) struct Dialect {
    /// What the user says that the file has for a null.
    null: Option<String>,
    /// Whether the user gave that in quotes.
    is_null_quoted: bool,
    /// Whether quotes set a cell apart as text. They need not if the writer quotes all that it can, as the header shows.
    pub heeds_quotes: bool,
    /// Whether a database's text format is usually laid out as this file is.
    pub may_have_escapes: bool,
    has_bare_null: bool,
    /// The first row that has the user's null in quotes.
    quoted_null_row: Option<u64>,
    /// The first row that means something else in the text format of PostgreSQL and MySQL.
    escaped_row: Option<u64>,
    /// Whether it has a lone backslash, which that format has not, or one column with doubled quotes.
    is_surely_csv: bool,
}

impl Dialect {
    pub fn new(null: Option<&str>) -> Dialect {
        let unquoted = null.and_then(|null| null.strip_prefix('"')?.strip_suffix('"'));
        Dialect { null: unquoted.or(null).map(String::from), is_null_quoted: unquoted.is_some(), ..Dialect::default() }
    }

    pub fn null(&self) -> Option<&str> {
        self.null.as_deref()
    }

    /// An [untyped](Cell::Untyped) null marker is left for the job's type to judge.
    pub fn cell_of<'a>(&self, text: Cow<'a, str>, has_quotes: bool) -> Cell<'a> {
        let is_text = self.null.is_some() || has_quotes && self.heeds_quotes;
        match &*text {
            it if self.null.as_deref() == Some(it) && (!has_quotes || self.is_null_quoted) => Cell::Null,
            it if !is_text || !NULL_MARKERS.contains(&it) => Cell::Untyped(text),
            "" => Cell::EmptyText,
            _ => Cell::Text(text),
        }
    }

    pub fn note(&mut self, row: u64, text: &str, has_quotes: bool, delimiter: char) {
        if self.null.as_deref() == Some(text) {
            self.has_bare_null |= !has_quotes;
            self.quoted_null_row = self.quoted_null_row.or(has_quotes.then_some(row));
        }
        if self.may_have_escapes && self.heeds_quotes && !NULL_MARKERS.contains(&text) {
            // That format leaves quotes as they are, so doubled ones count only where nothing else speaks for it.
            let is_likely_csv = delimiter == ',' && self.null() != Some("\\N");
            self.is_surely_csv |= is_likely_csv && has_quotes && text.contains('"');
            let mut bytes = text.bytes();
            while bytes.any(|byte| byte == b'\\') {
                self.is_surely_csv |= bytes.next().is_none_or(|byte| !b"\\bfnrtv0".contains(&byte));
                self.escaped_row.get_or_insert(row);
            }
            // CSV would not need these quotes, and in that format they are a part of the text.
            if has_quotes && self.null.as_deref() == Some("\\N") && !text.contains([delimiter, '\r', '\n', '"']) {
                self.escaped_row.get_or_insert(row);
            }
        }
    }

    /// Call it at the end of the file.
    pub fn refuse_doubts(&self) -> Result<()> {
        if let (Some(row), Some(null)) = (self.quoted_null_row, &self.null)
            && !(self.heeds_quotes || self.has_bare_null || self.is_null_quoted)
        {
            bail!(
                "row {row} has \"{null}\" in quotes, which could be text or a null, and no row has it bare; give --null \
                 '\"{null}\"' if it is a null, or else another --null"
            );
        }
        if let Some(row) = self.escaped_row.filter(|_| !self.is_surely_csv) {
            bail!(
                "row {row} has a backslash or quotes, which mean one thing in CSV and another in a database's text format; \
                 export it with commas and at least two columns, as by PostgreSQL's `FORMAT csv`"
            );
        }
        Ok(())
    }
}

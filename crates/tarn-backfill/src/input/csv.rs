//! CSV, split strictly. The parser takes any text for CSV, so each cell is compared with the bytes that it was made of.

use super::Rows;
use super::dialect::Dialect;
use super::text::{NOT_UTF8, ROW_BYTES_MAX};
use anyhow::{Result, anyhow, bail, ensure};
use csv_core::ReadFieldResult;
use std::io::BufRead;
use std::ops::Range;
use tarn::backfill::{Cell, Field};

const DELIMITERS: [u8; 4] = *b"|\t;,";

pub(super) struct Csv {
    text: Box<dyn BufRead + Send>,
    parser: csv_core::Reader,
    delimiter: u8,
    is_padded: bool,
    dialect: Dialect,
    pub header: Vec<String>,
    /// As a spreadsheet counts them, with the header as the first.
    row: u64,
    /// Where each of that row's cells is in `contents`, and whether it has quotes.
    cells: Vec<(Range<usize>, bool)>,
    contents: String,
    /// One cell as the file has it, and as the parser gives it.
    raw: Vec<u8>,
    parsed: Vec<u8>,
    /// Whether the last cell was ended by a carriage return, to which a line feed may yet belong.
    is_after_return: bool,
    /// How many lines with nothing in them came just before the row at hand, or the file's end.
    blank_lines: u64,
    /// In a file of one column, the first of those that has been passed over.
    blank_row: Option<u64>,
    /// Whether the job could make a record of a row with nothing in it, once that has been tried.
    takes_blanks: Option<bool>,
}

impl Csv {
    pub fn new(text: Box<dyn BufRead + Send>, first_line: &[u8], null: Option<&str>) -> Result<Csv> {
        // What is within quotes says nothing of the layout.
        let bare = Vec::from_iter(first_line.split(|byte| *byte == b'"').step_by(2)).join(&b'"');
        let count = |delimiter: &u8| bare.iter().filter(|byte| *byte == delimiter).count();
        let delimiter = DELIMITERS.iter().copied().max_by_key(count).expect("there are four");
        let mut csv = Csv {
            text,
            parser: csv_core::ReaderBuilder::new().delimiter(delimiter).build(),
            delimiter,
            // Whoever types a space after each comma of the header does so in the rows too.
            is_padded: bare.windows(2).any(|pair| pair == [delimiter, b' '] || pair == [b' ', delimiter]),
            dialect: Dialect::new(null),
            header: Vec::new(),
            row: 0,
            cells: Vec::new(),
            contents: String::new(),
            raw: Vec::new(),
            parsed: vec![0; 256],
            is_after_return: false,
            blank_lines: 0,
            blank_row: None,
            takes_blanks: None,
        };
        while csv.split_row()? && csv.is_blank() {}
        let header = Vec::from_iter(csv.cells().map(|(name, _)| name.trim().to_owned()));
        let mut names = std::collections::BTreeSet::new();
        if let Some(name) = header.iter().find(|name| !name.is_empty() && !names.insert(*name)) {
            bail!("its header has the column {name:?} twice; rename one");
        }
        let heeds_quotes = csv.cells().any(|(_, has_quotes)| !has_quotes);
        csv.dialect.heeds_quotes = heeds_quotes;
        csv.dialect.may_have_escapes = b"\t|".contains(&delimiter) || header.len() == 1;
        Ok(Csv { header, ..csv })
    }

    pub fn read(&mut self, rows: &mut Rows<'_>) -> Result<bool> {
        let has_row = self.split_row()?;
        if self.header.len() == 1 {
            self.read_blank_lines(rows)?;
        }
        if !has_row {
            self.dialect.refuse_doubts()?;
        } else if self.is_row(rows)? {
            let (row, count, columns) = (self.row, self.cells.len(), self.header.len());
            ensure!(
                count == columns,
                "row {row} has {count} cells, and the header {columns}; the first line must name the columns, with no \
                 title above it, and a cell that has the delimiter in it needs quotes"
            );
            ensure!(
                columns == 1 || !self.cells().map(|(text, _)| text.trim_matches([' ', '\u{feff}'])).eq(&self.header),
                "row {row} repeats the header, as when files are joined; remove it, or give each file by itself"
            );
            if let Some(blank) = self.blank_row {
                bail!(
                    "line {blank} is blank, and in a file of one column it could be a row; remove it, or add a column"
                );
            }
            for (range, has_quotes) in &self.cells {
                self.dialect.note(row, &self.contents[range.clone()], *has_quotes, self.delimiter.into());
            }
            rows.push(row, self.row_at_hand())?;
        }
        Ok(has_row)
    }

    fn row_at_hand(&self) -> Cell<'_> {
        self.row_of(self.cells().map(|(text, has_quotes)| self.dialect.cell_of(text.into(), has_quotes)))
    }

    fn row_of<'a>(&'a self, cells: impl IntoIterator<Item = Cell<'a>>) -> Cell<'a> {
        Cell::Fields(self.header.iter().zip(cells).map(|(name, cell)| Field(name.into(), cell)).collect())
    }

    /// Spreadsheets leave lines of empty cells, and databases write a row of nulls in the same way. So such a line is
    /// passed over only if it can be no record.
    fn is_row(&mut self, rows: &mut Rows<'_>) -> Result<bool> {
        if !self.is_blank() || self.header.len() == 1 && self.cells[0].1 {
            return Ok(true);
        }
        if self.cells.len() != self.header.len() {
            return Ok(false);
        }
        let is_bare = self.cells().all(|cell| cell == ("", false));
        let is_record = self.takes_blanks.filter(|_| is_bare).map_or_else(|| rows.takes(self.row_at_hand()), Ok)?;
        self.takes_blanks = self.takes_blanks.or(is_bare.then_some(is_record));
        ensure!(!is_record || self.dialect.null() == Some(""), self.blank_doubt(self.row));
        Ok(is_record)
    }

    /// In a file of one column, that is how a database writes a null.
    fn read_blank_lines(&mut self, rows: &mut Rows<'_>) -> Result<()> {
        let places = self.row..self.row + self.blank_lines;
        self.row = places.end;
        if places.is_empty() || self.dialect.null().is_some_and(|null| !null.is_empty()) {
            return Ok(());
        }
        let is_record = self.takes_blanks.map_or_else(|| rows.takes(self.row_of([Cell::Null])), Ok)?;
        self.takes_blanks = Some(is_record);
        if !is_record {
            self.blank_row.get_or_insert(places.start);
            return Ok(());
        }
        ensure!(self.dialect.null().is_some(), self.blank_doubt(places.start));
        places.into_iter().try_for_each(|place| rows.push(place, self.row_of([Cell::Null])))
    }

    fn blank_doubt(&self, row: u64) -> String {
        // A title has one cell, and is often followed by an empty row.
        let title = match Vec::from_iter(self.header.iter().filter(|name| !name.is_empty()))[..] {
            [name] => format!(". If {name:?} is a title, remove that too: the first line must name the columns"),
            _ => String::new(),
        };
        format!(
            "row {row} has nothing in it, so it could be a row of nulls, or no row; give --null '' if it is one, or else \
             remove it{title}"
        )
    }

    fn is_blank(&self) -> bool {
        self.contents.trim().is_empty()
    }

    fn cells(&self) -> impl Iterator<Item = (&str, bool)> {
        self.cells.iter().map(|(range, has_quotes)| (&self.contents[range.clone()], *has_quotes))
    }

    /// Gives false at the end of the file.
    fn split_row(&mut self) -> Result<bool> {
        (self.row, self.blank_lines) = (self.row + 1, 0);
        self.cells.clear();
        self.contents.clear();
        while let Some((length, is_last)) = self.split_cell()? {
            let (row, column, parsed) = (self.row, self.cells.len() + 1, &self.parsed[..length]);
            let text = str::from_utf8(parsed).map_err(|_| anyhow!("row {row}, column {column}: {NOT_UTF8}"))?;
            // The line ends before a row count as a part of its first cell.
            let raw = &self.raw[self.raw.iter().take_while(|byte| b"\r\n".contains(byte)).count()..];
            let (text, has_quotes) = match raw.strip_prefix(b"\"") {
                Some(rest) => (self.within_quotes(rest, text)?, true),
                None if self.is_padded && text.trim().starts_with('"') => {
                    bail!("row {row} has a space before a quoted cell; remove the spaces around the delimiters")
                }
                None => (if self.is_padded { text.trim() } else { text }, false),
            };
            self.cells.push((self.contents.len()..self.contents.len() + text.len(), has_quotes));
            self.contents.push_str(text);
            if is_last {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Gives the length of the next cell in `parsed`, and whether it ends its row.
    fn split_cell(&mut self) -> Result<Option<(usize, bool)>> {
        self.raw.clear();
        let mut length = 0;
        loop {
            let input = self.text.fill_buf()?;
            let (outcome, read, written) = self.parser.read_field(input, &mut self.parsed[length..]);
            self.raw.extend_from_slice(&input[..read]);
            self.text.consume(read);
            length += written;
            ensure!(
                self.contents.len() + size_of_val(&self.cells[..]) + self.raw.len() < ROW_BYTES_MAX,
                "row {} has a quote that is never closed, or is over {} MiB",
                self.row,
                ROW_BYTES_MAX >> 20
            );
            match outcome {
                ReadFieldResult::InputEmpty => {}
                ReadFieldResult::OutputFull => self.parsed.resize(self.parsed.len() * 2, 0),
                ReadFieldResult::End => {
                    self.count_blank_lines();
                    return Ok(None);
                }
                ReadFieldResult::Field { record_end } => {
                    self.count_blank_lines();
                    // Unless the file has ended, the last byte is the delimiter or the line's end.
                    self.raw.truncate(self.raw.len() - usize::from(read > 0));
                    return Ok(Some((length, record_end)));
                }
            }
        }
    }

    /// The parser passes over those that come before a row's first cell.
    fn count_blank_lines(&mut self) {
        if self.cells.is_empty() {
            for &byte in self.raw.iter().take_while(|byte| b"\r\n".contains(byte)) {
                self.blank_lines += u64::from(byte == b'\r' || !self.is_after_return);
                self.is_after_return = byte == b'\r';
            }
        }
        self.is_after_return = self.raw.ends_with(b"\r");
    }

    /// What is within a cell's quotes. `raw` is all that follows the opening quote, and the parser has made `text` of it.
    fn within_quotes<'a>(&self, raw: &[u8], text: &'a str) -> Result<&'a str> {
        let padding = if self.is_padded { raw.iter().rev().take_while(|byte| **byte == b' ').count() } else { 0 };
        let (raw, text, row) = (&raw[..raw.len() - padding], &text[..text.len() - padding], self.row);
        let doubled = text.bytes().flat_map(|byte| std::iter::repeat_n(byte, 1 + usize::from(byte == b'"')));
        let is_closed = doubled.chain([b'"']).eq(raw.iter().copied());
        ensure!(
            is_closed || !raw.windows(2).any(|pair| pair == b"\\\""),
            "row {row} has a quote that is escaped by a backslash; save the file with such quotes doubled, as Spark does \
             with the option escape='\"', or as Parquet"
        );
        ensure!(
            is_closed && !self.holds_rows(text),
            "row {row} has a quote that is never closed, or text after a closing quote, in column {}; a cell that has a \
             quote in it must be in quotes, with its own doubled",
            self.cells.len() + 1
        );
        Ok(text)
    }

    /// Whether the cell at hand is the rest of its row, some whole rows, and the start of another. A stray quote at the
    /// start of one cell and at the end of a later one make valid CSV.
    fn holds_rows(&self, text: &str) -> bool {
        let (before, all) = (self.cells.len(), self.header.len().saturating_sub(1));
        let mut counts = text.split('\n').map(|line| line.matches(char::from(self.delimiter)).count());
        all >= 2
            && counts.next().is_some_and(|after| before + after == all)
            && counts.next_back() == Some(before)
            && counts.next() == Some(all)
            && counts.all(|count| count == all)
    }
}

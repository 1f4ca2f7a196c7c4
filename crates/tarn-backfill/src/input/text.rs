//! CSV and JSON lines, compressed or not.

use super::{Reader, Rows};
use anyhow::{Context, Result, anyhow, bail, ensure};
use csv::{ReaderBuilder, StringRecord, Trim};
use std::fs::File;
use std::io::{self, BufRead, BufReader, Cursor, Read, Seek};
use tarn::backfill::{Cell, Field};

/// A quote that is never closed would otherwise take the rest of the file into memory.
const ROW_BYTES_MAX: u64 = 64 << 20;
/// It is put after a CSV file. The parser would take the end of the file for a closing quote, but this then shows in the cell.
const LAST_ROW: &str = "\n\0end of file\0";
const DELIMITERS: [u8; 4] = *b"|\t;,";
const NOT_UTF8: &str = "it is not text in UTF-8; save the file as UTF-8 or as Parquet";

type Text = io::Take<Box<dyn BufRead + Send>>;

struct TextFile {
    /// It shares its position with the file that is being read.
    file: File,
    rows: Lines,
}

enum Lines {
    Json { text: Text, line: String, number: u64 },
    Csv { reader: csv::Reader<Text>, header: Vec<String>, record: StringRecord, is_padded: bool },
}

pub(super) fn open(file: File, magic: [u8; 4], name: &str) -> Result<Box<dyn Reader>> {
    let plain = file.try_clone()?;
    let text: Box<dyn Read + Send> = match magic {
        [0x1f, 0x8b, ..] => Box::new(flate2::read::MultiGzDecoder::new(plain)),
        [0x28, 0xb5, 0x2f, 0xfd] => Box::new(zstd::Decoder::new(plain)?),
        _ => Box::new(plain),
    };
    let is_json = name.rsplit('/').take(1).any(|name| name.contains(".json") || name.contains(".ndjson"));
    Ok(Box::new(TextFile { file, rows: Lines::new(text, is_json)? }))
}

impl Reader for TextFile {
    fn read(&mut self, rows: &mut Rows<'_>) -> Result<bool> {
        self.rows.read(rows)
    }

    fn share_read(&self) -> f64 {
        (&self.file).stream_position().unwrap_or(0) as f64 / self.file.metadata().map_or(1, |it| it.len().max(1)) as f64
    }

    fn unit(&self) -> &'static str {
        if let Lines::Json { .. } = self.rows { "line" } else { "row" }
    }
}

impl Lines {
    fn new(mut text: impl Read + Send + 'static, is_json: bool) -> Result<Lines> {
        let mut start = Vec::new();
        text.by_ref().take(64 << 10).read_to_end(&mut start)?;
        let start = tarn::format::without_byte_order_mark(&start).to_vec();
        let first_line =
            start.trim_ascii_start().split(|byte| b"\r\n".contains(byte)).next().unwrap_or_default().to_vec();
        ensure!(!first_line.contains(&0), NOT_UTF8);
        let followed_by = |end: &'static str| {
            let whole = BufReader::new(Cursor::new(start).chain(text).chain(end.as_bytes()));
            (Box::new(whole) as Box<dyn BufRead + Send>).take(ROW_BYTES_MAX)
        };
        let is_number = serde_json::from_slice::<f64>(&first_line).is_ok();
        match first_line[..] {
            [b'['] | [b'[', b'{', ..] => bail!("it is one JSON array; save it with one record on each line"),
            // A bare number is no header.
            _ if first_line.starts_with(b"{") || first_line.starts_with(b"[") || is_json || is_number => {
                Ok(Lines::Json { text: followed_by(""), line: String::new(), number: 0 })
            }
            _ => Lines::of_csv(followed_by(LAST_ROW), &first_line),
        }
    }

    fn of_csv(text: Text, header: &[u8]) -> Result<Lines> {
        let has_quote = header.contains(&b'"');
        // What is within quotes says nothing of the layout.
        let header = Vec::from_iter(header.split(|byte| *byte == b'"').step_by(2)).join(&b'"');
        let count = |delimiter: &u8| header.iter().filter(|byte| *byte == delimiter).count();
        let delimiter = DELIMITERS.iter().copied().max_by_key(count).expect("there are four");
        // Whoever types a space after each comma of the header does so in the rows too.
        let is_padded = header.windows(2).any(|pair| pair == [delimiter, b' '] || pair == [b' ', delimiter]);
        let trim = if is_padded { Trim::All } else { Trim::Headers };
        let mut reader = ReaderBuilder::new().delimiter(delimiter).trim(trim).flexible(true).from_reader(text);
        let header = Vec::from_iter(reader.headers().map_err(explain)?.iter().map(String::from));
        // An empty file has only that last row, and no quote.
        let is_cut_off = has_quote && header.last().is_some_and(|name| name.ends_with(LAST_ROW.trim_start()));
        ensure!(!is_cut_off && reader.get_ref().limit() > 0, "its header has a quote that is never closed");
        if let Some(index) =
            (0..header.len()).find(|at| !header[*at].is_empty() && header[..*at].contains(&header[*at]))
        {
            bail!("its header has the column {:?} twice; rename one", header[index]);
        }
        Ok(Lines::Csv { reader, header, record: StringRecord::new(), is_padded })
    }

    fn read(&mut self, rows: &mut Rows<'_>) -> Result<bool> {
        match self {
            Lines::Json { text, line, number } => {
                line.clear();
                *number += 1;
                text.set_limit(ROW_BYTES_MAX);
                let has_line = text.read_line(line).with_context(|| format!("line {number}"))? > 0;
                // Files that have been joined may each have had a byte order mark.
                let json = line.trim_start_matches('\u{feff}').trim();
                if !json.is_empty() {
                    let unfit = |why: serde_json::Error| {
                        anyhow!(
                            "line {number} is not one whole JSON record ({})",
                            why.to_string().replace("line 1 ", "")
                        )
                    };
                    rows.push(*number, Cell::of_json(json).map_err(unfit)?)?;
                }
                Ok(has_line)
            }
            Lines::Csv { reader, header, record, is_padded } => {
                reader.get_mut().set_limit(ROW_BYTES_MAX);
                if !reader.read_record(record).map_err(explain)? || record.as_slice() == LAST_ROW.trim_start() {
                    return Ok(false);
                }
                // As a spreadsheet counts them, with the header as the first.
                let row = reader.position().record();
                let is_cut_off = record.as_slice().ends_with(LAST_ROW.trim_start());
                let is_open = is_cut_off || record.iter().any(|cell| holds_rows(cell, header.len()));
                ensure!(!is_open && reader.get_ref().limit() > 0, "row {row} has a quote that is never closed");
                if !record.as_slice().trim().is_empty() {
                    ensure!(
                        record.len() == header.len(),
                        "row {row} has {} cells, and the header {}; the first line must name the columns, and a cell \
                         that has the delimiter in it needs quotes",
                        record.len(),
                        header.len()
                    );
                    // The parser would keep those quotes as a part of the value.
                    ensure!(
                        !*is_padded || !record.iter().any(|cell| cell.starts_with('"') && cell.ends_with('"')),
                        "row {row} has a space before a quoted cell; remove the spaces around the delimiters"
                    );
                    let fields =
                        header.iter().zip(&*record).map(|(name, it)| Field(name.into(), Cell::Untyped(it.into())));
                    rows.push(row, Cell::Fields(fields.collect()))?;
                }
                Ok(true)
            }
        }
    }
}

/// Whether the cell's quote was left open, and a later row's opening quote has closed it. The parser then keeps that row's
/// closing quote, and the delimiters of all the rows between.
fn holds_rows(cell: &str, columns: usize) -> bool {
    let count = |wanted: u8| cell.bytes().filter(|byte| *byte == wanted).count();
    cell.ends_with('"') && count(b'\n') > 0 && DELIMITERS.iter().any(|it| count(*it) == count(b'\n') * (columns - 1))
}

fn explain(error: csv::Error) -> anyhow::Error {
    match error.kind() {
        csv::ErrorKind::Utf8 { pos, err } => {
            anyhow!("row {}, column {}: {NOT_UTF8}", pos.as_ref().map_or(0, csv::Position::record) + 1, err.field() + 1)
        }
        _ => error.into(),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn read(text: &[u8], is_json: bool) -> Result<Rows<'static>> {
        let (mut lines, mut rows) = (Lines::new(Cursor::new(text.to_vec()), is_json)?, Rows::default());
        while lines.read(&mut rows)? {}
        Ok(rows)
    }

    fn row_count(text: &str, is_json: bool) -> u64 {
        read(text.as_bytes(), is_json).unwrap().count
    }

    #[test]
    fn the_first_of_some_bare_values_is_not_taken_for_a_header() {
        assert_eq!([row_count("1\n2", false), row_count("\"a\"\n\"b\"\n", true), row_count("n\n1\n2", false)], [2; 3]);
    }

    #[test]
    fn quotes_that_would_lose_rows_or_change_a_value_are_refused() {
        for (text, why) in [("shop,\"cents\na,1\n", "never closed"), ("cents, shop\n1, \"a\"\n", "a quoted cell")] {
            assert!(read(text.as_bytes(), false).is_err_and(|error| error.to_string().contains(why)), "{text}");
        }
        assert_eq!([row_count("", false), row_count("\"shop\"", false)], [0; 2]);
    }

    #[test]
    fn an_open_quote_that_a_later_row_closes_is_refused() {
        let merged = read(b"cents,shop\n1,\"a\n2,b\n3,\"c\"\n", false);
        assert!(merged.is_err_and(|error| error.to_string().contains("row 2 has a quote that is never closed")));
        assert_eq!(row_count("cents,shop\n1,\"a\n2,b\"\n3,\"c\n\"\"d\"\"\"\n", false), 2);
    }

    /// `tarn-fuzz` cannot be linked here, since it and `tarn` each set the allocator.
    #[test]
    fn any_bytes_give_an_error_or_no_more_rows_than_lines() {
        let (mut random, alphabet) = (fastrand::Rng::with_seed(1), b"ab1,;\t \"\n\n\r{}[]:\\\0\xef\xbb\xbf");
        for _ in 0..20_000 {
            let text = Vec::from_iter((0..random.usize(..40)).map(|_| alphabet[random.usize(..alphabet.len())]));
            let lines = text.split(|byte| b"\r\n".contains(byte)).count() as u64;
            assert!(read(&text, random.bool()).map_or(0, |rows| rows.count) <= lines, "{text:?}");
        }
    }

    #[test]
    fn a_quoted_name_decides_neither_the_delimiter_nor_the_trimming() {
        for text in ["shop,\"note, long\"\n a ,x\n", "shop;\"a,b,c\"\n a ;x\n"] {
            assert!(read(text.as_bytes(), false).unwrap().entries.windows(3).any(|it| it == b" a "), "{text}");
        }
    }
}

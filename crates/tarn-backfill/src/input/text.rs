//! CSV and JSON lines, compressed or not.

use super::csv::Csv;
use super::{Reader, Rows};
use anyhow::{Context, Result, anyhow, bail, ensure};
use std::fs::File;
use std::io::{BufRead, BufReader, Cursor, Read, Seek};
use tarn::backfill::Cell;
use tarn::backfill::wire::Columns;

/// A quote that is never closed would otherwise take the rest of the file into memory.
pub(super) const ROW_BYTES_MAX: usize = 64 << 20;
pub(super) const NOT_UTF8: &str = "it is not text in UTF-8; save the file as UTF-8 or as Parquet";
/// How some files start that are no text at all.
const UNREAD: [(&[u8], &str); 8] = [
    (b"PK\x03\x04", "a zip archive, or an Excel workbook"),
    (b"\xd0\xcf\x11\xe0", "an Excel workbook"),
    (b"BZh91AY", "compressed with bzip2"),
    (b"\xfd7zXZ", "compressed with xz"),
    (b"\x04\x22\x4d\x18", "compressed with lz4"),
    (b"7z\xbc\xaf", "a 7z archive"),
    (b"Obj\x01", "an Avro container"),
    (b"ARROW1\0", "an Arrow file"),
];

struct TextFile {
    /// It shares its position with the file that is being read.
    file: File,
    rows: Lines,
}

enum Lines {
    Json { text: Box<dyn BufRead + Send>, line: String, number: u64 },
    Csv(Box<Csv>),
}

pub(super) fn open(file: File, name: &str, null: Option<&str>) -> Result<Box<dyn Reader>> {
    let text = decompressed(file.try_clone()?)?;
    let is_json = name.rsplit('/').take(1).any(|name| name.contains(".json") || name.contains(".ndjson"));
    Ok(Box::new(TextFile { file, rows: Lines::new(text, is_json, null)? }))
}

pub(super) fn decompressed(file: File) -> Result<Box<dyn Read + Send>> {
    Ok(match super::magic_of(&file)? {
        [0x1f, 0x8b, ..] => Box::new(flate2::read::MultiGzDecoder::new(file)),
        [0x28, 0xb5, 0x2f, 0xfd] => Box::new(zstd::Decoder::new(file)?),
        _ => Box::new(file),
    })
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

    fn columns(&self) -> Columns {
        if let Lines::Json { .. } = self.rows { Columns::InEachRow } else { Columns::InHeader }
    }

    fn header(&self) -> &[String] {
        if let Lines::Csv(csv) = &self.rows { &csv.header } else { &[] }
    }
}

impl Lines {
    fn new(mut text: impl Read + Send + 'static, is_json: bool, null: Option<&str>) -> Result<Lines> {
        let mut start = Vec::new();
        text.by_ref().take(64 << 10).read_to_end(&mut start)?;
        let start = tarn::format::without_byte_order_mark(&start).to_vec();
        let first_line =
            start.trim_ascii_start().split(|byte| b"\r\n".contains(byte)).next().unwrap_or_default().to_vec();
        if let Some((_, kind)) = UNREAD.iter().find(|(magic, _)| start.starts_with(magic)) {
            bail!("it is {kind}; give Parquet, or else CSV or JSON lines that are plain or in gzip or zstd");
        }
        ensure!(start.get(257..262) != Some(b"ustar") || !start.contains(&0), "it is a tar archive; unpack it");
        ensure!(!first_line.contains(&0), NOT_UTF8);
        let text = Box::new(BufReader::new(Cursor::new(start).chain(text)));
        let is_number = serde_json::from_slice::<f64>(&first_line).is_ok();
        match first_line[..] {
            [b'['] | [b'[', b'{', ..] => bail!("it is one JSON array; save it with one record on each line"),
            // A bare number is no header.
            _ if first_line.starts_with(b"{") || first_line.starts_with(b"[") || is_json || is_number => {
                Ok(Lines::Json { text, line: String::new(), number: 0 })
            }
            _ => Ok(Lines::Csv(Csv::new(text, &first_line, null)?.into())),
        }
    }

    fn read(&mut self, rows: &mut Rows<'_>) -> Result<bool> {
        match self {
            Lines::Json { text, line, number } => {
                line.clear();
                *number += 1;
                let has_line =
                    text.take(ROW_BYTES_MAX as u64).read_line(line).with_context(|| format!("line {number}"))? > 0;
                // Files that have been joined may each have had a byte order mark.
                let json = line.trim_start_matches('\u{feff}').trim();
                if !json.is_empty() {
                    let unfit = |why: serde_json::Error| {
                        let rest = &json[json.floor_char_boundary(why.column().saturating_sub(1))..];
                        let why = why.to_string().replace("line 1 ", "");
                        anyhow!("line {number} is not one whole JSON record ({why}, which has `{rest:.20}`)")
                    };
                    rows.push(*number, Cell::of_line(json).map_err(unfit)?)?;
                }
                Ok(has_line)
            }
            Lines::Csv(csv) => csv.read(rows),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn read(text: &[u8], is_json: bool) -> Result<Rows<'static>> {
        let (mut lines, mut rows) = (Lines::new(Cursor::new(text.to_vec()), is_json, None)?, Rows::default());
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

    #[test]
    fn stray_quotes_swallow_no_rows() {
        for (one, other) in [("\"shop", "\"shop"), ("\"shop", "shop\""), ("\"", "\""), ("\"a\\\"", "\"b\"")] {
            let text = format!("id,note,cents\n1,{one},5\n2,shop,5\n3,{other},5\n4,shop,5\n");
            assert!(
                read(text.as_bytes(), false)
                    .map_or_else(|it| it.to_string().starts_with("row 2 has a quote"), |it| it.count == 4),
                "{text}"
            );
        }
        let escaped = read(
            br#"id,shop
1,"The \"Anchor\" Inn""#,
            false,
        );
        assert!(escaped.is_err_and(|error| error.to_string().contains("backslash")));
    }

    #[test]
    fn any_text_in_sound_quotes_is_read_as_it_was_written() {
        let (mut random, alphabet) = (fastrand::Rng::with_seed(1), ['a', 'é', ',', ' ', '"', '\n', '\r', '\\']);
        for _ in 0..2000 {
            let length = [8, 20_000][usize::from(random.u8(..) == 0)];
            let cells = [(); 2]
                .map(|()| String::from_iter((0..random.usize(..length)).map(|_| random.choice(alphabet).unwrap())));
            let [one, other] = cells.each_ref().map(|cell| cell.replace('"', "\"\""));
            let end = random.choice(["\n", "\r\n", "\r"]).unwrap();
            let text = format!("one,other{end}\"a{one}\",\"{other}\"{}", if random.bool() { end } else { "" });
            let rows = read(text.as_bytes(), false).unwrap().entries;
            let other = if cells[1].is_empty() { Cell::EmptyText } else { Cell::Untyped(cells[1].as_str().into()) };
            let expected = [("one", Cell::Untyped(format!("a{}", cells[0]).into())), ("other", other)];
            let expected = Cell::Fields(expected.map(|(name, cell)| tarn::backfill::Field(name.into(), cell)).into());
            let rows =
                tarn::backfill::wire::entries(&rows).map(|(_, row)| postcard::from_bytes::<Cell<'_>>(row).unwrap());
            assert_eq!(Vec::from_iter(rows), [expected]);
        }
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

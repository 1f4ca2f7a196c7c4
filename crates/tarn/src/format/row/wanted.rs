//! Reading a row as JSON that fits a type of another language.

use super::{Cell, Conventions, Misfit, Row};
use crate::Error;
use base64::prelude::{BASE64_STANDARD, Engine};
use serde::{Deserialize, Serialize};

/// What a type wants of a value, as far as that decides the value's JSON.
#[doc(hidden)]
#[derive(Debug, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Wanted {
    /// The file's own type will do.
    Any,
    Boolean,
    Integer,
    /// Microseconds since 1970.
    Micros,
    /// A number as it is, or else a time with a zone or without.
    CountOrTime,
    Float,
    /// An integer or a float, as it is written.
    Number,
    Decimal,
    Text,
    /// Text that is never empty, such as a UUID. If it is one of a few words, it has those.
    Symbol(Vec<String>),
    /// In base64.
    Bytes,
    Date,
    /// With a zone or without.
    Time,
    /// A time with a zone.
    Instant,
    Optional(Box<Wanted>),
    /// A value from JSON that does not convert stays as it is written, for a reader of messages to judge.
    OrAsWritten(Box<Wanted>),
    List(Box<Wanted>),
    Tuple(Vec<Wanted>),
    Map(Box<Wanted>),
    /// Any other field is left out.
    Fields(Vec<(String, Wanted)>),
    /// The same, for a type whose JSON is the list of their values. A list has no gaps, so each field comes with the
    /// JSON of its default, if that is a constant.
    ListedFields(Vec<(String, Wanted, Option<String>)>),
    /// The field that tells the variant, and each variant by the text in that field.
    Tagged(String, Vec<(String, Wanted)>),
}

impl Row<'_> {
    #[doc(hidden)]
    pub fn to_json(self, wanted: &Wanted) -> Result<Vec<u8>, Error> {
        let convert = |row: Row<'_>| {
            let mut json = Vec::with_capacity(256);
            write(row, wanted, &mut json).map(|()| json)
        };
        Ok(self.with_defaults(convert)?)
    }

    /// Refuses a row that has columns, and none of the fields that are `wanted`.
    #[doc(hidden)]
    pub fn check_fills(self, wanted: &Wanted) -> Result<(), Error> {
        let names = self.fields().map(Row::name);
        Ok(if names.clone().all(|name| self.is_metadata(name)) { Ok(()) } else { wanted.check_fills(names) }?)
    }

    /// One value of a message in JSON, converted as that of a file's column with this name would be.
    #[doc(hidden)]
    pub fn converted(name: &str, json: &str, wanted: &Wanted) -> Option<Vec<u8>> {
        let (cell, conventions) = (Cell::of_json(json).ok()?, Conventions::default());
        Row::new(&cell, &conventions).at(name, &cell).to_json(wanted).ok()
    }

    /// Whether it marks a null, and is none of `words`.
    fn is_null_among(self, words: &[String]) -> bool {
        self.may_be_null() && !matches!(self.cell, Cell::Untyped(text) if words.iter().any(|word| word == text))
    }
}

fn put(value: impl Serialize, json: &mut Vec<u8>) -> Result<(), Misfit> {
    serde_json::to_writer(json, &value).map_err(Misfit::new)
}

fn write(row: Row<'_>, wanted: &Wanted, json: &mut Vec<u8>) -> Result<(), Misfit> {
    match wanted {
        Wanted::Any => write_as_it_is(row, json),
        Wanted::Optional(_) if row.is_empty() => put((), json),
        Wanted::Optional(inner) => {
            let is_null = match if let Wanted::OrAsWritten(inner) = &**inner { &**inner } else { &**inner } {
                Wanted::Text | Wanted::Bytes | Wanted::Any => false,
                _ if matches!(row.cell, Cell::Json(text) if text.trim() == "null") => true,
                Wanted::Symbol(words) => row.is_null_among(words),
                _ => row.may_be_null(),
            };
            if is_null { put((), json) } else { write(row, inner, json) }
        }
        Wanted::OrAsWritten(inner) => write(row, inner, json).or_else(|misfit| match (row.written, row.cell) {
            (Some(written), _) | (_, &Cell::Number(written)) => {
                json.extend(written.bytes());
                Ok(())
            }
            (_, Cell::Boolean(truth)) => put(truth, json),
            _ => Err(misfit),
        }),
        Wanted::List(_)
        | Wanted::Tuple(_)
        | Wanted::Map(_)
        | Wanted::Fields(_)
        | Wanted::ListedFields(_)
        | Wanted::Tagged(..) => row.with_parts(|row| write_parts(row, wanted, json)),
        _ => row.scalar(|row| match wanted {
            Wanted::Boolean => put(row.boolean()?, json),
            Wanted::Integer => put(row.integer()?, json),
            Wanted::CountOrTime if let Some(count) = row.whole_number() => put(count, json),
            Wanted::CountOrTime if let Ok(count) = row.decimal() => put(count, json),
            Wanted::Micros => put(row.time_in(1000)?, json),
            Wanted::Number if !matches!(row.cell, Cell::Float(_)) && row.decimal()?.parse::<i128>().is_ok() => {
                put(row.integer()?, json)
            }
            Wanted::Float | Wanted::Number if row.float()?.is_finite() => put(row.float()?, json),
            Wanted::Float | Wanted::Number => Err(row.is_not("a finite number")),
            Wanted::Decimal => put(row.decimal()?, json),
            Wanted::Date => put(row.date()?.to_string(), json),
            Wanted::Time | Wanted::CountOrTime => put(row.time_text()?, json),
            Wanted::Instant => put(row.instant().and_then(|_| row.time_text())?, json),
            Wanted::Symbol(words) if row.is_null_among(words) => Err(row.is_not("text")),
            Wanted::Bytes => match row.cell {
                Cell::Bytes(_) | Cell::Uuid(_) => put(BASE64_STANDARD.encode(row.bytes()?), json),
                _ if row.is_empty() => Err(row.is_not("bytes")),
                Cell::Untyped(_) => Err(row.is_no_plain_bytes()),
                _ => put(row.text()?, json),
            },
            _ => put(row.text()?, json),
        }),
    }
}

fn write_parts<'a>(row: Row<'a>, wanted: &'a Wanted, json: &mut Vec<u8>) -> Result<(), Misfit> {
    match (wanted, row.cell) {
        (Wanted::List(item), _) => write_all(*b"[]", row.items()?.map(|it| (it, &**item)), json),
        (Wanted::Tuple(items), Cell::Fields(fields)) if fields.len() == items.len() => {
            write_all(*b"[]", row.fields().zip(items), json)
        }
        (Wanted::Tuple(items), _) => {
            write_all(*b"[]", row.items()?.zip(items.iter().chain(std::iter::repeat(&Wanted::Any))), json)
        }
        (Wanted::Map(value), Cell::Fields(_)) => write_all(*b"{}", row.fields().map(|it| (it, &**value)), json),
        (Wanted::Fields(fields), Cell::Fields(_)) => {
            let found = row.fields_named(fields.iter().map(|(name, _)| name.as_str()));
            write_all(*b"{}", found.filter_map(|it| Some((it, find(fields, it.name)?))), json)
        }
        (Wanted::ListedFields(fields), Cell::Fields(_)) => {
            row.expect_fields(fields.iter().map(|(name, ..)| name.as_str()));
            let count = fields.iter().rposition(|(name, ..)| row.column(name).is_some()).map_or(0, |last| last + 1);
            json.push(b'[');
            for (index, (name, wanted, default)) in fields[..count].iter().enumerate() {
                json.extend((index > 0).then_some(b','));
                match row.column(name) {
                    Some(part) => write(part, wanted, json).map_err(|misfit| misfit.within(part.name))?,
                    None => json.extend(default.as_ref().ok_or_else(|| Misfit::missing(name))?.bytes()),
                }
            }
            json.push(b']');
            Ok(())
        }
        (Wanted::ListedFields(fields), _) => write_all(*b"[]", row.items()?.zip(fields.iter().map(|it| &it.1)), json),
        (Wanted::Tagged(name, variants), Cell::Fields(_)) => {
            let tag = row.column(name).ok_or_else(|| Misfit::missing(name))?;
            let variant = tag.text().or_else(|_| tag.decimal()).ok().and_then(|text| find(variants, &text));
            write(row, variant.ok_or_else(|| tag.is_not("the tag of any of the job's classes").within(name))?, json)
        }
        _ => Err(row.is_not("an object")),
    }
}

fn find<'a>(all: &'a [(String, Wanted)], name: &str) -> Option<&'a Wanted> {
    all.iter().find(|(it, _)| it == name).map(|(_, wanted)| wanted)
}

fn write_all<'a>(
    [open, close]: [u8; 2],
    parts: impl Iterator<Item = (Row<'a>, &'a Wanted)>,
    json: &mut Vec<u8>,
) -> Result<(), Misfit> {
    json.push(open);
    for (index, (part, wanted)) in parts.enumerate() {
        json.extend((index > 0).then_some(b','));
        if open == b'{' {
            put(part.name, json)?;
            json.push(b':');
        }
        write(part, wanted, json).map_err(|misfit| misfit.within(part.name))?;
    }
    json.push(close);
    Ok(())
}

/// What else than text a CSV file's cell could stand for.
fn other_kind_of(text: &str) -> Option<&'static str> {
    let text = text.trim();
    if text.parse().is_ok_and(f64::is_finite) {
        Some("a number")
    } else if text.eq_ignore_ascii_case("true") || text.eq_ignore_ascii_case("false") {
        Some("a boolean")
    } else {
        (text.starts_with(['{', '[']) && Cell::of_json(text).is_ok()).then_some("JSON")
    }
}

fn write_as_it_is(row: Row<'_>, json: &mut Vec<u8>) -> Result<(), Misfit> {
    match row.cell {
        _ if row.is_empty() => put((), json),
        Cell::Boolean(truth) => put(truth, json),
        Cell::Integer(_) | Cell::Number(_) | Cell::Decimal(_) => row.decimal().map(|it| json.extend(it.bytes())),
        Cell::Float(_) => write(row, &Wanted::Float, json),
        // A wrong guess would give a key other state than it has in the live job.
        Cell::Untyped(text) if let Some(kind) = other_kind_of(text) => Err(Misfit::new(format!(
            "{} could be text or {kind}, and the job's type does not say; give the source a type with this field, or \
             use Parquet or JSON lines",
            row.cell
        ))),
        Cell::Json(text) => row.with_json(text, |row| write_as_it_is(row, json)),
        Cell::Bytes(bytes) => put(BASE64_STANDARD.encode(bytes), json),
        Cell::List(_) => write_all(*b"[]", row.items()?.map(|it| (it, &Wanted::Any)), json),
        Cell::Fields(_) => write_all(*b"{}", row.fields().map(|it| (it, &Wanted::Any)), json),
        _ => put(row.text()?, json),
    }
}

//! Turns a file's row into a value of the job's schema, with that schema's defaults, aliases and units.

use super::datum::Datum;
use super::defaults::default_of;
use super::place::Place;
use super::units::{Clock, rescale, scale_of, unit_of};
use crate::format::row::{Cell, Misfit, Row};
use apache_avro::Schema;
use apache_avro::schema::RecordField;
use jiff::civil::{DateTime, Time, date};

const EPOCH: DateTime = date(1970, 1, 1).at(0, 0, 0, 0);

pub(super) fn datum_of<'a>(row: Row<'_>, own: Place<'a>) -> Result<Datum<'a>, Misfit> {
    match own.schema {
        Schema::Union(_) => {
            let has_null = own.branches().any(|branch| *branch.schema == Schema::Null);
            let has_text = own.branches().any(|branch| *branch.schema == Schema::String);
            let is_empty = if has_text { row.is_empty() } else { row.is_empty_unless_text() };
            let is_wanted = |branch: &Place<'_>| (*branch.schema == Schema::Null) == (has_null && is_empty);
            let mut outcome = Err(row.is_not("null"));
            for (index, branch) in own.branches().enumerate().filter(|(_, branch)| is_wanted(branch)) {
                let in_union = |value| Datum::Branch { union: own, index, value: Box::new(value), is_in_option: false };
                outcome = match (outcome, datum_of(row, branch)) {
                    (Ok(_), Ok(_)) if matches!(branch.schema, Schema::Record(_)) => {
                        return Err(Misfit::new(
                            "it fits several records of a union, and a file does not say which it is",
                        ));
                    }
                    (earlier, datum) => earlier.or(datum.map(in_union)),
                };
            }
            outcome
        }
        Schema::Record(_) | Schema::Map(_) | Schema::Array(_) => row.with_parts(|row| match (own.schema, row.cell) {
            (Schema::Array(array), _) => row
                .items()?
                .map(|item| datum_of(item, own.at(&array.items)))
                .collect::<Result<_, _>>()
                .map(Datum::Array),
            (Schema::Record(record), Cell::Fields(_)) => {
                row.expect_fields(record.fields.iter().map(|field| name_in(row, field)));
                let fields = record.fields.iter().map(|it| Ok((it.name.as_str().into(), field_of(row, it, own)?)));
                fields.collect::<Result<_, _>>().map(Datum::Fields)
            }
            (Schema::Map(map), Cell::Fields(_)) => {
                let mut entries = Vec::from_iter(row.fields());
                entries.sort_by_key(|entry| entry.name());
                let convert = |it: Row<'_>| Ok((it.name().to_owned().into(), datum_of(it, own.at(&map.types))?));
                entries.into_iter().map(convert).collect::<Result<_, _>>().map(Datum::Fields)
            }
            _ => Err(row.is_not("an object")),
        }),
        _ => row.scalar(|row| scalar_of(row, own)),
    }
}

/// The field's name, or its alias if the row has only that.
fn name_in<'a>(row: Row<'_>, field: &'a RecordField) -> &'a str {
    [&field.name].into_iter().chain(&field.aliases).find(|name| row.column(name).is_some()).unwrap_or(&field.name)
}

fn field_of<'a>(row: Row<'_>, field: &'a RecordField, record: Place<'a>) -> Result<Datum<'a>, Misfit> {
    let own = record.at(&field.schema);
    let default = || default_of(field, record).ok_or(Misfit::missing(&field.name))?.map_err(Misfit::new);
    let Some(column) = row.column(name_in(row, field)) else {
        return default();
    };
    let datum = datum_of(column.at(&field.name, column.cell), own);
    datum.or_else(|misfit| if column.is_empty_unless_text() { default() } else { Err(misfit.within(&field.name)) })
}

fn scalar_of<'a>(row: Row<'_>, own: Place<'a>) -> Result<Datum<'a>, Misfit> {
    let long =
        |number: i128| i64::try_from(number).map(Datum::Integer).map_err(|_| row.is_not("within a long's range"));
    if let Some((clock, unit_ns)) = unit_of(own.schema).filter(|_| row.whole_number().is_none()) {
        let time_of_day = || row.text().ok().and_then(|text| text.parse::<Time>().ok());
        let time_ns = match clock {
            Clock::Utc => row.time_in(1)?,
            Clock::Local => row.local_time()?.0.duration_since(EPOCH).as_nanos(),
            Clock::TimeOfDay => time_of_day().ok_or(row.is_not("a time of day"))?.duration_since(Time::MIN).as_nanos(),
        };
        return long(time_ns.div_euclid(unit_ns.into()));
    }
    Ok(match own.schema {
        Schema::Null if row.is_empty() => Datum::Null,
        Schema::Null => return Err(row.is_not("null")),
        Schema::Boolean => Datum::Boolean(row.boolean()?),
        Schema::Date if row.whole_number().is_none() => {
            Datum::Integer(row.date()?.duration_since(EPOCH.date()).as_hours() / 24)
        }
        Schema::Int if i32::try_from(row.integer()?).is_err() => return Err(row.is_not("within an int's range")),
        Schema::Float => Datum::Float(row.float()? as f32),
        Schema::Double => Datum::Double(row.float()?),
        Schema::Enum(known) if !own.has_symbol(&row.text()?) => {
            Datum::Text(known.default.clone().ok_or_else(|| row.is_not(&format!("a symbol of {own}")))?)
        }
        Schema::String | Schema::Enum(_) => Datum::Text(row.text()?.into()),
        Schema::BigDecimal => Datum::TextOrBytes(row.decimal()?.into(), Vec::new()),
        Schema::Uuid(_) => Datum::of_uuid(row.text()?.parse().map_err(|_| row.is_not("a UUID"))?),
        Schema::Decimal(decimal) => {
            let digits = row.decimal()?;
            let (whole, fraction) = digits.split_once('.').unwrap_or((&digits, ""));
            let unscaled = [whole, fraction]
                .concat()
                .parse()
                .ok()
                .and_then(|it| rescale(it, fraction.len() as i64, scale_of(decimal)));
            let inexact = || row.is_not(&format!("a decimal of scale {}", decimal.scale));
            Datum::Bytes(unscaled.ok_or_else(inexact)?.to_signed_bytes_be(), own)
        }
        Schema::Bytes | Schema::Fixed(_) | Schema::Duration(_) => {
            Datum::of_bytes(row.bytes()?.to_vec(), own).map_err(Misfit::new)?
        }
        _ => long(row.integer()?)?,
    })
}

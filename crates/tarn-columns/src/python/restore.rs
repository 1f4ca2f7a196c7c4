//! From a plain form to the Python value that it stands for.

use super::{ClassId, Hint, id_bytes, json};
use crate::convert::{WELL_FORMED, parse_json, take_flag, take_text};
use crate::misfit::Misfit;
use crate::types::{PythonForm, take_array, take_length, take_sized};
use chrono::{DateTime, Datelike, Timelike};
use tarn_plan::python_values::*;

impl Hint {
    /// See [`Type::restore`](crate::types::Type::restore).
    pub fn restore_whole(&self, form: PythonForm, plain: &mut &[u8], out: &mut Vec<u8>) -> Result<(), Misfit> {
        let start = out.len();
        self.restore(form != PythonForm::Value, plain, out)?;
        if form == PythonForm::Key {
            match take_head(&mut &out[start..]).filter(|head| head.tag == TEXT).map(|head| head.bytes.len()) {
                Some(length) => drop(out.drain(start..out.len() - length)),
                None => out.insert(start, NOT_TEXT),
            }
        }
        Ok(())
    }

    pub(super) fn restore(&self, is_key: bool, plain: &mut &[u8], out: &mut Vec<u8>) -> Result<(), Misfit> {
        match self {
            Hint::Unknown | Hint::Json | Hint::Id | Hint::UsersId => {
                json::put_value(&parse_json(take_text(plain))?, is_key, out)
            }
            Hint::Bool => out.push(if take_flag(plain) { TRUE } else { FALSE }),
            Hint::Int => put_integer(i64::from_le_bytes(take_array(plain).expect(WELL_FORMED)), out),
            Hint::Float => put_float(f64::from_le_bytes(take_array(plain).expect(WELL_FORMED)), is_key, out),
            Hint::Text | Hint::Decimal | Hint::OneOf(_) => match (self, take_text(plain)) {
                (Hint::Decimal, text) if text.parse::<f64>().is_err() => {
                    return Err(Misfit::new(format!("{text:?} is no number")));
                }
                (Hint::OneOf(names), text) if names.iter().all(|name| name != text) => {
                    return Err(Misfit::new(format!("{text:?} is none of {names:?}")));
                }
                (_, text) => put_field(TEXT, text.as_bytes(), out),
            },
            Hint::Bytes => put_field(BYTES, take_sized(plain).expect(WELL_FORMED), out),
            Hint::Optional(_) => self.restore_field(is_key, plain, out)?,
            Hint::List(item) | Hint::TupleOf(item) => {
                let count = take_length(plain).expect(WELL_FORMED);
                put_head(if let Hint::List(_) = self { LIST } else { TUPLE }, count as u64, out);
                (0..count).try_for_each(|index| item.restore(is_key, plain, out).map_err(|it| it.within(index)))?;
            }
            Hint::Tuple(hints) => {
                put_head(TUPLE, hints.len() as u64, out);
                for (index, hint) in hints.iter().enumerate() {
                    hint.restore(is_key, plain, out).map_err(|it| it.within(format_args!("_{index}")))?;
                }
            }
            Hint::Dict(key, value) => {
                let mut entries = vec![Vec::new(); take_length(plain).expect(WELL_FORMED)];
                for entry in &mut entries {
                    key.restore(is_key, plain, entry).map_err(|it| it.within("key"))?;
                    value.restore(is_key, plain, entry).map_err(|it| it.within("value"))?;
                }
                put_dict(entries, is_key, out);
            }
            Hint::Fields(fields) => {
                let mut entries = vec![Vec::new(); fields.len()];
                for ((name, hint), entry) in fields.iter().zip(&mut entries) {
                    put_field(TEXT, name.as_bytes(), entry);
                    hint.restore_field(is_key, plain, entry).map_err(|it| it.within(name))?;
                }
                put_dict(entries, is_key, out);
            }
            Hint::Object(id, fields) => {
                put_class(id, fields.len(), is_key, out);
                fields
                    .iter()
                    .try_for_each(|(name, it)| it.restore_field(is_key, plain, out).map_err(|it| it.within(name)))?;
            }
            Hint::Wrapper(id, inner) => {
                put_class(id, 1, is_key, out);
                inner.restore(is_key, plain, out)?;
            }
            Hint::Timestamp(ids) | Hint::FormerTimestamp(ids, _) => {
                put_instant(i64::from_le_bytes(take_array(plain).expect(WELL_FORMED)), ids, is_key, out)?
            }
        }
        Ok(())
    }

    pub(super) fn restore_field(&self, is_key: bool, plain: &mut &[u8], out: &mut Vec<u8>) -> Result<(), Misfit> {
        match (take_flag(plain), self) {
            (true, _) => return self.required().restore(is_key, plain, out),
            (false, Hint::Optional(_) | Hint::Json) => out.push(NONE),
            (false, _) => return Err(Misfit::null()),
        }
        Ok(())
    }
}

pub(super) fn put_integer(number: i64, out: &mut Vec<u8>) {
    if number < 0 {
        put_head(NEGATIVE, !number.cast_unsigned(), out)
    } else {
        put_head(NATURAL, number.cast_unsigned(), out)
    }
}

/// Equal keys must have equal bytes.
pub(super) fn put_float(number: f64, is_key: bool, out: &mut Vec<u8>) {
    let number = match is_key {
        true if number.is_nan() => f64::NAN,
        true => number + 0.0,
        false => number,
    };
    out.push(FLOAT);
    out.extend(number.to_le_bytes());
}

pub(super) fn put_dict(mut entries: Vec<Vec<u8>>, is_key: bool, out: &mut Vec<u8>) {
    if is_key {
        entries.sort_unstable();
    }
    put_head(DICT, entries.len() as u64, out);
    out.extend(entries.concat());
}

fn put_class(id: &ClassId, part_count: usize, is_key: bool, out: &mut Vec<u8>) {
    let (tag, size_bytes) = if is_key { (OBJECT_IN_KEY, KEY_ID_BYTES) } else { (OBJECT, ID_BYTES) };
    put_head(tag, part_count as u64, out);
    out.extend(id_bytes(id).take(size_bytes));
}

/// As a `datetime` in UTC. `python/tarn/_layouts.py` has the order of the parts.
fn put_instant(
    time_us: i64,
    [datetime, zone, offset]: &[ClassId; 3],
    is_key: bool,
    out: &mut Vec<u8>,
) -> Result<(), Misfit> {
    let at = DateTime::from_timestamp_micros(time_us).filter(|at| (1..=9999).contains(&at.year()));
    let at = at.ok_or_else(|| Misfit::new("it is outside the years 1 to 9999, which a datetime can have"))?;
    let reading = [at.year() as u32, at.month(), at.day(), at.hour(), at.minute(), at.second(), at.nanosecond() / 1000];
    put_class(datetime, reading.len() + 2, is_key, out);
    reading.into_iter().for_each(|part| put_integer(part.into(), out));
    put_class(zone, 1, is_key, out);
    put_class(offset, 3, is_key, out);
    // The offset's days, seconds and microseconds, and then the fold.
    (0..4).for_each(|_| put_integer(0, out));
    Ok(())
}

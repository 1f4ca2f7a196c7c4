//! From a Python value to the plain form that its hint gives.

use super::zones::{NamedZones, offset_us};
use super::{ClassId, Hint, is_class, json, split};
use crate::types::{PythonForm, put_length, put_sized, with_length};
use chrono::NaiveDate;
use tarn_plan::python_values::*;

impl Hint {
    /// See [`Type::project`](crate::types::Type::project).
    pub fn project_whole(&self, form: PythonForm, stored: &[u8], out: &mut Vec<u8>) -> Option<()> {
        match (form, stored) {
            (PythonForm::Key, [NOT_TEXT, value @ ..]) => self.project(value, out),
            (PythonForm::Key, text) => {
                let mut value = Vec::with_capacity(text.len() + size_of::<u64>());
                put_field(TEXT, text, &mut value);
                self.project(&value, out)
            }
            (_, value) => self.project(value, out),
        }
    }

    pub(super) fn project(&self, value: &[u8], out: &mut Vec<u8>) -> Option<()> {
        let (head, parts) = split(value)?;
        match (self, head.tag) {
            (Hint::Unknown | Hint::Json | Hint::Id | Hint::UsersId, _) => {
                let json = json::of_value(value)?;
                with_length(out, |out| serde_json::to_writer(out, &json)).ok()?;
            }
            (Hint::Optional(_), NONE) => out.push(0),
            (Hint::Optional(inner), _) => {
                out.push(1);
                inner.project(value, out)?;
            }
            (Hint::Bool, FALSE | TRUE) => out.push((head.tag == TRUE).into()),
            (Hint::Int, _) => out.extend(integer(value)?.to_le_bytes()),
            (Hint::Float, FLOAT) => out.extend(head.bytes),
            (Hint::Float, _) => out.extend((integer(value)? as f64).to_le_bytes()),
            (Hint::Text | Hint::Decimal | Hint::OneOf(_), TEXT) => {
                put_sized(str::from_utf8(head.bytes).ok()?.as_bytes(), out)
            }
            (Hint::Bytes, BYTES) => put_sized(head.bytes, out),
            (Hint::List(item) | Hint::TupleOf(item), LIST | TUPLE) => {
                put_length(parts.len(), out);
                parts.iter().try_for_each(|part| item.project(part, out))?;
            }
            (Hint::Tuple(hints), LIST | TUPLE) if hints.len() == parts.len() => {
                hints.iter().zip(parts).try_for_each(|(hint, part)| hint.project(part, out))?
            }
            (Hint::Dict(key, value), DICT) => {
                put_length(parts.len() / 2, out);
                [key, value].iter().cycle().zip(parts).try_for_each(|(hint, part)| hint.project(part, out))?;
            }
            (Hint::Fields(fields), DICT) => {
                for (name, hint) in fields {
                    let is_named = |mut key| take_head(&mut key).is_some_and(|it| it.bytes == name.as_bytes());
                    let entry = parts.chunks(2).find(|entry| is_named(entry[0]));
                    hint.project_field(entry.map_or(&[NONE], |entry| entry[1]), out);
                }
            }
            (Hint::Object(id, fields), OBJECT | OBJECT_IN_KEY) if is_class(id, head.bytes) => {
                let parts = parts.get(..fields.len())?;
                fields.iter().zip(parts).for_each(|((_, hint), part)| hint.project_field(part, out));
            }
            (Hint::Wrapper(id, inner), OBJECT | OBJECT_IN_KEY) if is_class(id, head.bytes) => {
                inner.project(parts.first()?, out)?
            }
            (
                Hint::Timestamp([id, zone_id, _]) | Hint::FormerTimestamp([id, zone_id, _], _),
                OBJECT | OBJECT_IN_KEY,
            ) if is_class(id, head.bytes) => {
                let zones = if let Hint::FormerTimestamp(_, zones) = self { *zones } else { NamedZones::AsInPython };
                out.extend(instant_us(&parts, zone_id, zones)?.to_le_bytes())
            }
            _ => return None,
        }
        Some(())
    }

    /// See [`Hint::FormerTimestamp`].
    pub(crate) fn use_former_zones(&mut self, zones: NamedZones) {
        self.change_leaves(|leaf| {
            if let Hint::Timestamp(ids) = leaf {
                *leaf = Hint::FormerTimestamp(*ids, zones);
            }
        });
    }

    /// It is null if the value is `None`, or does not fit.
    fn project_field(&self, value: &[u8], out: &mut Vec<u8>) {
        let start = out.len();
        out.push(1);
        if value == [NONE] || self.required().project(value, out).is_none() {
            out.truncate(start);
            out.push(0);
        }
    }
}

fn integer(value: &[u8]) -> Option<i64> {
    match split(value)?.0 {
        Head { tag: NATURAL, number, .. } => number.try_into().ok(),
        Head { tag: NEGATIVE, number, .. } => Some(!number.cast_signed()),
        Head { tag: tag @ (FALSE | TRUE), .. } => Some((tag == TRUE).into()),
        _ => None,
    }
}

/// A `datetime` without a zone is shown as if it were in UTC.
fn instant_us(parts: &[&[u8]], zone_id: &ClassId, zones: NamedZones) -> Option<i64> {
    let part = |index: usize| u32::try_from(integer(parts.get(index)?)?).ok();
    let date = NaiveDate::from_ymd_opt(part(0)?.try_into().ok()?, part(1)?, part(2)?)?;
    let reading_us = date.and_hms_micro_opt(part(3)?, part(4)?, part(5)?, part(6)?)?.and_utc().timestamp_micros();
    let (zone, zone_parts) = split(parts.get(7)?)?;
    if zone.tag == NONE {
        return Some(reading_us);
    }
    if let [name] = zone_parts[..]
        && let Some((Head { tag: TEXT, bytes: name, .. }, _)) = split(name)
    {
        return Some(reading_us - offset_us(str::from_utf8(name).ok()?, reading_us, part(8)? == 1, zones)?);
    }
    let (_, offset) = split(zone_parts.first().filter(|_| is_class(zone_id, zone.bytes))?)?;
    let mut units = offset.iter().zip([86_400_000_000, 1_000_000, 1]);
    units.try_fold(reading_us, |time_us, (count, unit_us)| time_us.checked_sub(integer(count)?.checked_mul(unit_us)?))
}

//! Reading one cell as the number, text or time that the job wants.

use super::{Cell, Misfit, Row};
use jiff::SignedDuration;
use jiff::civil::{Date, DateTime, date};
use jiff::fmt::temporal::Pieces;
use jiff::tz::{AmbiguousOffset, Offset};
use std::borrow::Cow;

/// From here on, a float stands for several whole numbers.
const EXACT_FLOAT_MAX: f64 = (1u64 << 53) as f64;
const EPOCH: DateTime = date(1970, 1, 1).at(0, 0, 0, 0);
const DAY_NS: i128 = 86_400_000_000_000;
/// The endings of a field's name that tell its unit of time, with that unit in nanoseconds.
const UNITS: [(&[&str], i128); 4] = [
    (&["_s", "_secs", "_seconds", "Seconds"], 1_000_000_000),
    (&["_ms", "_millis", "Ms", "Millis"], 1_000_000),
    (&["_us", "_micros", "Us", "Micros"], 1000),
    (&["_ns", "_nanos", "Ns", "Nanos"], 1),
];
/// A count of a unit is below this until the year 5138, and that of the next smaller unit is above it from 1974 on.
const COUNT_MAX: i128 = 100_000_000_000;

/// Whether it is like 20300131, perhaps with the hour and the minute, and perhaps the second.
fn spells_date(number: i128) -> bool {
    [1, 10_000, 1_000_000].into_iter().map(|rest| number / rest).any(|day| {
        (19_700_101..21_000_000).contains(&day)
            && (1..=12).contains(&(day / 100 % 100))
            && (1..=31).contains(&(day % 100))
    })
}

/// Whether it is like 4.00012E+15, as Excel saves a number of twelve digits or more.
fn is_cut_short(text: &str) -> bool {
    match text.as_bytes() {
        [b'1'..=b'9', fraction @ .., b'E', b'+', b'1'..=b'9', b'0'..=b'9'] => {
            matches!(fraction, [] | [b'.' | b',', ..]) && fraction.iter().skip(1).all(u8::is_ascii_digit)
        }
        _ => false,
    }
}

impl<'a> Row<'a> {
    /// Reads it with `read`. A whole row stands for its column `value`, or else its only one.
    pub(crate) fn scalar<T>(self, read: impl FnOnce(Row<'a>) -> Result<T, Misfit>) -> Result<T, Misfit> {
        if !self.name.is_empty() {
            return read(self);
        }
        self.expect_value();
        // It has no default, and no other column may take the place of an empty one.
        let whole = Row { omitted: &[], ..self };
        let mut columns = whole.fields().filter(|it| !self.is_metadata(it.name));
        match whole.column("value").or(columns.next().filter(|_| columns.next().is_none())) {
            Some(column) => read(self.at(column.name, column.cell)).map_err(|misfit| misfit.within(column.name)),
            None => read(self),
        }
    }

    fn digits(self) -> Option<&'a str> {
        match self.cell {
            Cell::Number(digits) => Some(digits),
            Cell::Decimal(digits) => Some(digits),
            Cell::Text(text) | Cell::Untyped(text) | Cell::Json(text) => Some(text.trim()),
            _ => None,
        }
    }

    pub(crate) fn boolean(self) -> Result<bool, Misfit> {
        let is_among =
            |words: [&str; 4]| self.digits().is_some_and(|it| words.iter().any(|w| it.eq_ignore_ascii_case(w)));
        match *self.cell {
            Cell::Boolean(truth) => Ok(truth),
            Cell::Integer(number @ (0 | 1)) => Ok(number == 1),
            _ if is_among(["true", "t", "yes", "1"]) => Ok(true),
            _ if is_among(["false", "f", "no", "0"]) => Ok(false),
            _ => Err(self.is_not("true or false")),
        }
    }

    /// pandas makes floats of a column of integers that has a gap.
    pub(crate) fn whole_number(self) -> Option<i128> {
        match *self.cell {
            Cell::Integer(number) => Some(number),
            Cell::Float(number) => (number.fract() == 0.0 && number.abs() < EXACT_FLOAT_MAX).then_some(number as i128),
            _ => {
                let Some((whole, zeros)) = self.digits()?.split_once('.') else { return self.digits()?.parse().ok() };
                let number: i128 = whole.parse().ok().filter(|_| zeros.bytes().all(|digit| digit == b'0'))?;
                // In much of the world, 1.000 is a thousand.
                let is_sure = zeros.len() != 3 && (number as f64).abs() < EXACT_FLOAT_MAX;
                (is_sure || matches!(self.cell, Cell::Decimal(_))).then_some(number)
            }
        }
    }

    /// A timestamp will do too, if the field's name tells the unit.
    pub(crate) fn integer(self) -> Result<i128, Misfit> {
        match self.whole_number() {
            Some(number) => Ok(number),
            None if let Some(unit_ns) = self.unit_ns() => self.time_in(unit_ns),
            None if self.time().is_some() || matches!(self.cell, Cell::Duration(_)) => Err(self.lacks_unit()),
            None => Err(self.is_not("an exact integer")),
        }
    }

    fn lacks_unit(self) -> Misfit {
        Misfit::new(format!(
            "it is {}, and the job wants a number in a unit that the field's name does not tell; convert the column, or \
             end the name in _s, _ms, _us or _ns",
            if matches!(self.cell, Cell::Duration(_)) { "a duration" } else { "a timestamp" }
        ))
    }

    fn unit_ns(self) -> Option<i128> {
        UNITS.iter().find(|(endings, _)| endings.iter().any(|it| self.name.ends_with(it))).map(|(_, unit_ns)| *unit_ns)
    }

    /// A count of this unit since 1970.
    pub(crate) fn time_in(self, unit_ns: i128) -> Result<i128, Misfit> {
        match self.whole_number() {
            Some(count) => Ok(count),
            None if let Cell::Duration(length_ns) = *self.cell => (length_ns % unit_ns == 0)
                .then_some(length_ns / unit_ns)
                .ok_or_else(|| self.is_not("whole in the field's unit")),
            None if self.time().is_none() => Err(self.is_not("an exact integer or a time like 2030-01-31T12:00:00Z")),
            None => Ok(self.instant()?.div_euclid(unit_ns)),
        }
    }

    /// In microseconds since 1970, for a column that no type describes. A number's unit goes by the name, or else its size.
    pub(crate) fn any_time_us(self) -> Result<u64, Misfit> {
        let time_ns = match (self.whole_number(), self.float()) {
            (Some(number), _) if self.unit_ns().is_none() && spells_date(number) => {
                return Err(Misfit::new(format!(
                    "{number} could be a date, or a count since 1970; write dates like 2030-01-31, or end the name of \
                     a count in _s or _ms"
                )));
            }
            (whole, Ok(count)) if count.is_finite() => {
                let mut units = UNITS.iter().map(|(_, unit_ns)| *unit_ns);
                let by_size = units.find(|unit_ns| (count as i128) < COUNT_MAX * UNITS[0].1 / unit_ns);
                let unit_ns = self.unit_ns().or(by_size).unwrap_or(1);
                whole.map_or((count * unit_ns as f64) as i128, |count| count.saturating_mul(unit_ns))
            }
            _ => self.instant()?,
        };
        let time_us = u64::try_from(time_ns / 1000).ok().filter(|time_us| *time_us < crate::api::time::MICROS_MAX);
        time_us.ok_or_else(|| self.is_not("a time since 1970"))
    }

    pub(crate) fn float(self) -> Result<f64, Misfit> {
        match *self.cell {
            Cell::Float(number) => Ok(number),
            Cell::Integer(number) => Ok(number as f64),
            Cell::Duration(length_ns) => Ok(length_ns as f64 / self.unit_ns().ok_or_else(|| self.lacks_unit())? as f64),
            _ => self.digits().and_then(|digits| digits.parse().ok()).ok_or_else(|| self.is_not("a number")),
        }
    }

    /// A number with all its digits.
    pub(crate) fn decimal(self) -> Result<Cow<'a, str>, Misfit> {
        match (self.cell, self.float()?) {
            (Cell::Integer(number), _) => Ok(number.to_string().into()),
            (_, number) => Ok(self.digits().map_or_else(|| number.to_string().into(), Cow::from)),
        }
    }

    pub(crate) fn text(self) -> Result<Cow<'a, str>, Misfit> {
        Ok(match self.cell {
            Cell::Untyped(text) if is_cut_short(text) => {
                return Err(Misfit::new(format!(
                    "{} is what a spreadsheet leaves of a long number; save the column as text, or use Parquet",
                    self.cell
                )));
            }
            Cell::Text(text) | Cell::Untyped(text) | Cell::Json(text) => Cow::Borrowed(text),
            Cell::Duration(length_ns) if let Some(length) = SignedDuration::try_from_nanos_i128(*length_ns) => {
                length.to_string().into()
            }
            Cell::EmptyText => "".into(),
            Cell::Decimal(digits) if digits.contains('.') => digits.into(),
            Cell::Bytes(bytes) => str::from_utf8(bytes).map_err(|_| self.is_not("text in UTF-8"))?.into(),
            Cell::Uuid(bytes) => uuid::Uuid::from_bytes(*bytes).to_string().into(),
            Cell::Instant(_) | Cell::Zoned(..) | Cell::LocalTime(_) => self.time_text()?.into(),
            Cell::Date(_) => self.date()?.to_string().into(),
            Cell::Integer(_) | Cell::Float(_) | Cell::Number(_) | Cell::Decimal(_) => {
                return Err(self.is_not("text, and may have lost leading zeros; save the column as text"));
            }
            _ => return Err(self.is_not("text")),
        })
    }

    pub(crate) fn bytes(self) -> Result<&'a [u8], Misfit> {
        match self.cell {
            Cell::Bytes(bytes) => Ok(bytes),
            Cell::Uuid(bytes) => Ok(bytes),
            Cell::EmptyText => Ok(&[]),
            Cell::Untyped(text) if text.contains("\\x") => Err(self.is_no_plain_bytes()),
            Cell::Text(text) | Cell::Untyped(text) | Cell::Json(text) => Ok(text.as_bytes()),
            _ => Err(self.is_not("bytes")),
        }
    }

    pub(super) fn is_no_plain_bytes(self) -> Misfit {
        Misfit::new(format!(
            "{} could be the bytes themselves, or a spelling of them; use Parquet or JSON lines",
            self.cell
        ))
    }

    pub(crate) fn date(self) -> Result<Date, Misfit> {
        let midnight = self.time().filter(|(time, _)| time.time() == jiff::civil::Time::midnight());
        midnight.map(|(time, _)| time.date()).ok_or_else(|| self.is_not("a date like 2030-01-31"))
    }

    /// What the clocks showed, and their offset if the file has it.
    pub(crate) fn local_time(self) -> Result<(DateTime, Option<Offset>), Misfit> {
        self.time().ok_or_else(|| self.is_not("a time like 2030-01-31T12:00:00Z"))
    }

    pub(crate) fn time(self) -> Option<(DateTime, Option<Offset>)> {
        // A `Timestamp` ends a day before 9999-12-31, which warehouses write for "no end".
        let shown = |time_ns| EPOCH.checked_add(SignedDuration::try_from_nanos_i128(time_ns)?).ok();
        match *self.cell {
            Cell::Instant(time_ns) => shown(time_ns).zip(Some(Some(Offset::UTC))),
            Cell::Zoned(time_ns, offset_s) => shown(time_ns.saturating_add(i128::from(offset_s) * UNITS[0].1))
                .zip(Offset::from_seconds(offset_s).ok().map(Some)),
            Cell::LocalTime(time_ns) => shown(time_ns).zip(Some(None)),
            Cell::Date(days) => shown(i128::from(days) * DAY_NS).zip(Some(None)),
            // Eight digits would pass for a date.
            _ => self.digits().filter(|text| text.get(4..5) == Some("-")).and_then(|text| {
                let (text, utc) = text.strip_suffix(" UTC").map_or((text, None), |rest| (rest, Some(Offset::UTC)));
                let pieces = Pieces::parse(text).ok()?;
                Some((pieces.date().to_datetime(pieces.time().unwrap_or_default()), pieces.to_numeric_offset().or(utc)))
            }),
        }
    }

    /// What the clocks showed, and their offset by the file or else by the command line.
    fn time_with_offset(self) -> Result<(DateTime, Offset), Misfit> {
        match (self.local_time()?, &self.conventions.zone) {
            ((time, Some(offset)), _) => Ok((time, offset)),
            ((time, None), Some(zone)) => match zone.to_ambiguous_timestamp(time).offset() {
                AmbiguousOffset::Unambiguous { offset } => Ok((time, offset)),
                _ => Err(Misfit::new(format!(
                    "the clocks of the --time-zone showed {time} twice or never; save the times with their offsets"
                ))),
            },
            ((time, None), None) => {
                Err(Misfit::new(format!("{time} has no time zone; say which it is in, as with --time-zone UTC")))
            }
        }
    }

    /// In nanoseconds since 1970.
    pub(crate) fn instant(self) -> Result<i128, Misfit> {
        let (time, offset) = self.time_with_offset()?;
        Ok((time.duration_since(EPOCH) - SignedDuration::from_secs(offset.seconds().into())).as_nanos())
    }

    /// As RFC 3339 has it, but with no offset if neither the file nor the command line names one.
    pub(crate) fn time_text(self) -> Result<String, Misfit> {
        if let ((time, None), None) = (self.local_time()?, &self.conventions.zone) {
            return Ok(time.to_string());
        }
        let (time, offset) = self.time_with_offset()?;
        let (sign, minutes) = (if offset.is_negative() { '-' } else { '+' }, offset.seconds().abs() / 60);
        // Before standard time, zones had offsets with seconds, which RFC 3339 cannot write.
        if offset == Offset::UTC || offset.seconds() % 60 != 0 {
            let in_utc = time.checked_sub(SignedDuration::from_secs(offset.seconds().into()));
            return Ok(format!("{}Z", in_utc.map_err(Misfit::new)?));
        }
        Ok(format!("{time}{sign}{:02}:{:02}", minutes / 60, minutes % 60))
    }
}

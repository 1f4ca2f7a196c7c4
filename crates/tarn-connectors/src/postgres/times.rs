//! The spellings of dates, times and intervals that the server reads exactly.
//!
//! Its own parser takes nearly anything. It reads a number as the digits of a date, drops whatever part its column lacks,
//! guesses which of `01/02` is the month, and turns `UTC+2` round. So a time is passed on only once it has been parsed here.

use tokio_postgres::types::Type;

pub(super) const TYPES: [Type; 5] = [Type::TIMESTAMPTZ, Type::TIMESTAMP, Type::DATE, Type::TIME, Type::TIMETZ];

#[derive(Clone, Copy, PartialEq)]
enum Clock {
    Absent,
    Midnight,
    Other,
}

/// What a spelling has.
struct Parts {
    has_date: bool,
    clock: Clock,
    /// Whether it names a zone that may differ from UTC.
    has_offset: bool,
}

/// Says why a column of one of the [`TYPES`] would not keep what `text` says, if it would not.
pub(super) fn check(text: &str, column: &Type) -> Result<(), String> {
    let keeps_date = ![Type::TIME, Type::TIMETZ].contains(column);
    if keeps_date && ["infinity", "-infinity"].iter().any(|it| text.eq_ignore_ascii_case(it)) {
        return Ok(());
    }
    let parts = iso_8601(text.trim_ascii()).or_else(|| rfc_2822(text)).filter(|it| it.has_date || !keeps_date);
    let Some(Parts { has_date, clock, has_offset }) = parts else {
        return Err(format!(
            "{text:?} is no {column} as ISO 8601 writes it, like 2030-01-31T12:00:00Z or a part of that"
        ));
    };
    if has_offset && ![Type::TIMESTAMPTZ, Type::TIMETZ].contains(column) {
        Err(format!("a {column} would drop the offset of {text:?}; convert it to UTC"))
    } else if has_date && !keeps_date {
        Err(format!("a {column} would drop the date of {text:?}"))
    } else if clock == Clock::Other && *column == Type::DATE {
        Err(format!("a date would drop the time of {text:?}"))
    } else {
        Ok(())
    }
}

/// Also as the server itself writes it, and with a zone's name.
fn iso_8601(text: &str) -> Option<Parts> {
    let text = text.strip_suffix(" BC").unwrap_or(text);
    let after_date = after(text, &["####-##-##", "####/##/##", "########", "#####-##-##", "######-##-##"]);
    let time = match after_date {
        Some("") => return Some(Parts { has_date: true, clock: Clock::Absent, has_offset: false }),
        Some(rest) => rest.strip_prefix(['T', 't', ' '])?,
        None => text,
    };
    // A leap second would become the next minute.
    let zone = match after(time, &["##:##:5#", "#:##:5#"]).or_else(|| after_date.and(after(time, &["####5#"]))) {
        Some(rest) => after(rest, &[".#"]).map_or(rest, |rest| rest.trim_start_matches(|it: char| it.is_ascii_digit())),
        None => after(time, &["##:##", "#:##"])?,
    };
    let is_zero = |digits: &str| !digits.contains(|it| matches!(it, '1'..='9'));
    let clock = if is_zero(&time[..time.len() - zone.len()]) { Clock::Midnight } else { Clock::Other };
    let is_place =
        |name: &str| name.contains('/') && name.chars().all(|it| it.is_ascii_alphabetic() || "/_-".contains(it));
    let has_offset = match zone.trim_ascii_start() {
        "" | "Z" | "z" | "UTC" | "GMT" => false,
        // Without a date, the server would take the offset that the place has today.
        name if is_place(name) => after_date.map(|_| true)?,
        offset => {
            let rest = after(offset.strip_prefix(['+', '-'])?, &["##:##:##", "##:##", "####", "##"]);
            (rest == Some("")).then(|| !is_zero(offset))?
        }
    };
    Some(Parts { has_date: after_date.is_some(), clock, has_offset })
}

/// As mail and HTTP write it. The server has meanings of its own for two-digit years, and for other zones' letters.
fn rfc_2822(text: &str) -> Option<Parts> {
    let has_offset = chrono::DateTime::parse_from_rfc2822(text).ok()?.offset().local_minus_utc() != 0;
    let [.., year, time, zone] = Vec::from_iter(text.split(' '))[..] else { return None };
    let Parts { clock, .. } = iso_8601(&format!("{time} {zone}"))?;
    (year.len() == 4).then_some(Parts { has_date: true, clock, has_offset })
}

/// What follows the first of the `patterns` that `text` starts with. In those, `#` is any digit and `5` one up to five.
fn after<'a>(text: &'a str, patterns: &[&str]) -> Option<&'a str> {
    let fits = |(letter, wanted): (u8, u8)| match wanted {
        b'#' => letter.is_ascii_digit(),
        b'5' => matches!(letter, b'0'..=b'5'),
        _ => letter == wanted,
    };
    patterns.iter().find_map(|pattern| {
        let (start, rest) = text.split_at_checked(pattern.len())?;
        start.bytes().zip(pattern.bytes()).all(fits).then_some(rest)
    })
}

/// A negative ISO 8601 duration, with its sign on each number. The server reads none at the front.
pub(super) fn with_inner_signs(interval: &str) -> Option<String> {
    let parts = interval.strip_prefix("-P").filter(|rest| !rest.contains(['-', ':']))?;
    let signed = |part: &str| if part == "T" { part.to_owned() } else { format!("-{part}") };
    Some(format!("P{}", String::from_iter(parts.split_inclusive(|it: char| it.is_ascii_uppercase()).map(signed))))
}

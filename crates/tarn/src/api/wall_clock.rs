//! The clock by which windows start and end: UTC, or that of a time zone.
//!
//! A zone's clock jumps. Here it never goes back: where it would, it stands still until it has caught up. So every instant
//! has one *reading*, and the instants of a stretch of readings have no gap. A day is then as long as it is in that zone.
//!
//! The zones' rules are compiled in. All of a job's processes have the same binary, so they and every replay agree on them.

use jiff::Timestamp;
use jiff::fmt::temporal::DateTimeParser;
use jiff::tz::{TimeZone, TimeZoneDatabase};

/// No zone is further from UTC.
const OFFSET_MAX_US: u64 = 26 * HOUR_US;
const HOUR_US: u64 = 3600 * 1_000_000;

#[derive(Debug)]
pub(crate) struct Zone {
    pub name: String,
    /// Unless there is no such zone.
    pub rules: Option<TimeZone>,
}

impl Zone {
    /// Takes a name in the database, or an offset that may follow `UTC` or `GMT`.
    ///
    /// The parser would take any other text for a POSIX rule, in which `UTC+05:30` is *behind* UTC.
    pub fn named(name: &str) -> Zone {
        let (database, bare) = (TimeZoneDatabase::bundled(), name.strip_prefix("UTC").or(name.strip_prefix("GMT")));
        let offset = Some(bare.unwrap_or(name)).filter(|offset| offset.starts_with(['+', '-']));
        let fixed = || Some((offset?, DateTimeParser::new().parse_time_zone_with(&database, offset?).ok()?));
        let (known_as, rules) = database.get(name).ok().map(|rules| (name, rules)).or_else(fixed).unzip();
        let name = known_as.unwrap_or(name);
        let rules = rules.filter(|rules| !rules.is_unknown());
        Zone { name: rules.as_ref().and_then(TimeZone::iana_name).unwrap_or(name).to_owned(), rules }
    }
}

/// The clock of windows that have this length and step.
#[derive(Clone, Copy)]
pub(crate) struct WallClock {
    pub rules: Option<&'static TimeZone>,
    pub length_us: u64,
    pub step_us: u64,
}

impl WallClock {
    /// The highest that the clock has shown by `time_us`.
    #[inline]
    pub fn reading_at(self, time_us: u64) -> u64 {
        let Some(rules) = self.rules else { return time_us };
        let shown = |time_us: u64| time_us.saturating_add(self.lead_us(rules, time_us));
        let last_jump = rules.preceding(timestamp(time_us.saturating_add(1))).next();
        let before_jump_us = last_jump.and_then(|jump| u64::try_from(jump.timestamp().as_microsecond() - 1).ok());
        shown(time_us).max(before_jump_us.map_or(0, shown))
    }

    /// The first time at which the clock has reached `reading_us`.
    #[inline]
    pub fn time_of(self, reading_us: u64) -> u64 {
        let Some(rules) = self.rules else { return reading_us };
        let mut from_us = reading_us.saturating_sub(self.bias_us() + OFFSET_MAX_US);
        loop {
            let time_us = reading_us.saturating_sub(self.lead_us(rules, from_us)).max(from_us);
            match rules.following(timestamp(from_us)).next().map(|jump| jump.timestamp().as_microsecond() as u64) {
                Some(jump_us) if jump_us <= time_us => from_us = jump_us,
                _ => return time_us,
            }
        }
    }

    /// How far the clock is ahead of UTC at `time_us`.
    fn lead_us(self, rules: &TimeZone, time_us: u64) -> u64 {
        let offset_us = i64::from(rules.to_offset(timestamp(time_us)).seconds()) * 1_000_000;
        let lead_us = self.bias_us().saturating_add_signed(offset_us);
        // A short window would be stretched out of all proportion, so it follows no jump of a whole number of steps.
        if self.length_us <= HOUR_US { lead_us % self.step_us } else { lead_us }
    }

    /// Whole steps that are added to every reading, so that none is negative.
    fn bias_us(self) -> u64 {
        OFFSET_MAX_US.next_multiple_of(self.step_us)
    }
}

/// The rules end with the year 9999.
fn timestamp(time_us: u64) -> Timestamp {
    i64::try_from(time_us).ok().and_then(|time_us| Timestamp::from_microsecond(time_us).ok()).unwrap_or(Timestamp::MAX)
}

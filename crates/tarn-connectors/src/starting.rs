//! Where a source that has never run begins to read.

use std::fmt;
use std::str::FromStr;
use std::time::{Duration, UNIX_EPOCH};

/// Where a new source starts in each partition, like Flink's `OffsetsInitializer`.
///
/// It can be parsed, and so be one of a job's arguments: `earliest`, `latest`, a time such as `2030-01-01T00:00:00Z` or
/// `2030-01-01T01:00:00+01:00`, `group:NAME`, or `group:NAME,FALLBACK`.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub enum StartingOffsets {
    /// At the oldest message.
    #[default]
    Earliest,
    /// After the last committed message.
    Latest,
    /// At the first message whose timestamp is this many milliseconds after 1970 or more. If there is none, as `Latest`.
    Timestamp(u64),
    /// Where a Kafka consumer group has committed that it would go on.
    Group {
        /// The group's id.
        group: String,
        /// For a partition in which the group has no offset. Without one, such a partition stops the job.
        fallback: Option<Box<StartingOffsets>>,
    },
}

impl StartingOffsets {
    /// At a consumer group's offsets, which it must have for every partition.
    pub fn group(group: impl Into<String>) -> StartingOffsets {
        StartingOffsets::Group { group: group.into(), fallback: None }
    }

    /// At a consumer group's offsets, and as `fallback` says in partitions for which it has none.
    pub fn group_or(group: impl Into<String>, fallback: StartingOffsets) -> StartingOffsets {
        StartingOffsets::Group { group: group.into(), fallback: Some(Box::new(fallback)) }
    }
}

impl FromStr for StartingOffsets {
    type Err = String;

    fn from_str(text: &str) -> Result<StartingOffsets, String> {
        match (text, text.strip_prefix("group:")) {
            ("earliest", _) => Ok(StartingOffsets::Earliest),
            ("latest", _) => Ok(StartingOffsets::Latest),
            (_, Some(rest)) => Ok(match rest.split_once(',') {
                Some((group, fallback)) => StartingOffsets::group_or(group, fallback.parse()?),
                None => StartingOffsets::group(rest),
            }),
            _ => {
                let time = chrono::DateTime::parse_from_rfc3339(text).ok();
                time.and_then(|time| time.timestamp_millis().try_into().ok()).map(StartingOffsets::Timestamp).ok_or_else(|| {
                    format!(
                        "{text:?} is no place to start; use earliest, latest, a time with its zone such as 2030-01-01T00:00:00Z, \
                         group:NAME or group:NAME,FALLBACK"
                    )
                })
            }
        }
    }
}

/// The end of the year 9999, after which RFC 3339 has no dates.
const DATE_MS_MAX: u64 = 253_402_300_799_999;

impl fmt::Display for StartingOffsets {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            StartingOffsets::Earliest => write!(formatter, "earliest"),
            StartingOffsets::Latest => write!(formatter, "latest"),
            StartingOffsets::Timestamp(time_ms) => {
                let time = UNIX_EPOCH + Duration::from_millis(DATE_MS_MAX.min(*time_ms));
                write!(formatter, "{}", humantime::format_rfc3339_millis(time))
            }
            StartingOffsets::Group { group, fallback: None } => write!(formatter, "group:{group}"),
            StartingOffsets::Group { group, fallback: Some(fallback) } => write!(formatter, "group:{group},{fallback}"),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn what_is_shown_is_parsed_back() {
        for text in ["earliest", "latest", "group:old", "group:old,2030-01-01T00:00:00.250Z"] {
            assert_eq!(text.parse::<StartingOffsets>().unwrap().to_string(), text);
        }
        assert_eq!("1970-01-01T00:00:02Z".parse(), Ok(StartingOffsets::Timestamp(2000)));
        for text in ["1970-01-01T01:00:02+01:00", "1969-12-31 18:30:02.0009999-05:30"] {
            assert_eq!(text.parse(), Ok(StartingOffsets::Timestamp(2000)));
        }
        assert!("2030-01-01T00:00:00".parse::<StartingOffsets>().unwrap_err().contains("with its zone"));
        assert!("group:old,newest".parse::<StartingOffsets>().unwrap_err().contains("\"newest\""));
    }
}

//! Parsers for the values of settings. Each error shows what a good value looks like.

use clap::builder::{PathBufValueParser, TypedValueParser};
use std::fmt;
use std::net::{Ipv6Addr, SocketAddr, ToSocketAddrs};
use std::path::PathBuf;
use std::str::FromStr;
use std::time::Duration;

/// Far beyond any use, and small enough that sums and multiples of durations cannot overflow.
const DURATION_MAX: Duration = Duration::from_hours(365 * 24);

/// A length of time, such as `200ms` or `1h 30m`.
pub fn parse_duration(text: &str) -> Result<Duration, String> {
    // The library reads `M` as months, and most people who type it mean minutes.
    if text.split(|character: char| !character.is_alphabetic()).any(|unit| unit == "M") {
        return Err(
            "M could mean minutes or months; write m for minutes, as in 5m, or a number of days, as in 90d".into()
        );
    }
    humantime::parse_duration(text).map_err(|_| "write a number and a unit, such as 200ms, 30s or 5m".into())
}

pub(super) fn duration(text: &str) -> Result<Duration, String> {
    let duration = Some(parse_duration(text)?).filter(|duration| !duration.is_zero() && *duration <= DURATION_MAX);
    duration.ok_or_else(|| "it must be more than zero and at most a year".into())
}

/// A path that may start with `~`. No shell expands that in a settings file, in a variable or after `=`.
pub fn path_parser() -> impl TypedValueParser<Value = PathBuf> {
    PathBufValueParser::new().try_map(at_home)
}

fn at_home(path: PathBuf) -> Result<PathBuf, String> {
    let Ok(rest) = path.strip_prefix("~") else { return Ok(path) };
    // Going on in another folder would start the job afresh.
    if path.exists() {
        return Err(format!("the current folder has one named ~; write ./{} to use that, or move it", path.display()));
    }
    Ok(std::env::home_dir().ok_or("there is no home folder for ~ to stand for; write the whole path")?.join(rest))
}

/// Folders or URLs, with commas between.
pub(super) fn places(text: &str) -> Result<String, String> {
    if text.is_empty() {
        return Err("write a folder, or s3://bucket/prefix".into());
    }
    let places = text.split(',').map(|place| at_home(place.into()).map(|path| path.display().to_string()));
    Ok(places.collect::<Result<Vec<_>, _>>()?.join(","))
}

/// A number of bytes, with its unit.
pub fn size(text: &str) -> Result<u64, String> {
    match text.parse::<bytesize::ByteSize>() {
        Ok(size) if text.ends_with(char::is_alphabetic) => Ok(size.as_u64()),
        _ => Err("write a number and a unit, such as 512MiB or 4GB".into()),
    }
}

pub(super) fn rate(text: &str) -> Result<u64, String> {
    let bytes = size(text.strip_suffix("/s").unwrap_or(text)).ok().filter(|bytes| *bytes > 0);
    bytes.ok_or_else(|| "write a size above zero for each second, such as 100MiB/s".into())
}

pub(super) fn address(text: &str) -> Result<SocketAddr, String> {
    let found = text.to_socket_addrs().ok().and_then(|found| found.min_by_key(SocketAddr::is_ipv6));
    found.ok_or_else(|| "write a known host and a port, such as 127.0.0.1:7070".into())
}

/// How others reach a process.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Advertised {
    /// A name or an address; an IPv6 one is in brackets.
    pub host: String,
    /// If absent, the port that the process listens on.
    pub port: Option<u16>,
}

impl FromStr for Advertised {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Advertised, Self::Err> {
        const FORM: &str = "write a host, or a host and a port, such as rack-7, 10.0.0.7:7100 or [fd00::7]";
        if text.parse::<Ipv6Addr>().is_ok() {
            return Ok(Advertised { host: format!("[{text}]"), port: None });
        }
        let (host, port) = match text.rsplit_once(':') {
            Some((host, port)) if !text.ends_with(']') => (host, Some(port.parse().map_err(|_| FORM)?)),
            _ => (text, None),
        };
        let is_plain = !host.is_empty() && !host.contains([':', '/', ' ']);
        if is_plain || host.starts_with('[') { Ok(Advertised { host: host.into(), port }) } else { Err(FORM) }
    }
}

/// One option of the Kafka client. It may hold a password, so its `Debug` leaves the value out.
#[derive(Clone, PartialEq, Eq)]
pub struct KafkaOption {
    /// Its name, such as `security.protocol`.
    pub key: String,
    /// Its value.
    pub value: String,
}

/// It never fails, since that error would quote the text. An option with no `=` gets no key, and is refused later.
impl FromStr for KafkaOption {
    type Err = std::convert::Infallible;

    fn from_str(text: &str) -> Result<KafkaOption, Self::Err> {
        let (key, value) = text.split_once('=').unwrap_or(("", text));
        Ok(KafkaOption { key: key.into(), value: value.into() })
    }
}

impl fmt::Debug for KafkaOption {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}=..", self.key)
    }
}

#[cfg(test)]
mod tests {
    use crate::settings::Given;
    use std::time::Duration;

    fn given(name: &str, value: &str) -> anyhow::Result<crate::Settings> {
        let mut given = Given::default();
        given.set(name, value);
        given.resolve()
    }

    #[test]
    fn a_capital_m_is_no_unit_of_time() {
        for text in ["5M", "5 M", "1h 5M", "1M30s"] {
            assert!(given("retention", text).unwrap_err().to_string().contains("minutes or months"), "{text}");
        }
        assert_eq!(given("retention", "5m").unwrap().retention, Some(Duration::from_secs(300)));
        assert!(given("retention", "2months").is_ok());
    }

    #[test]
    fn a_path_may_start_in_the_home_folder() {
        let home = std::env::home_dir().unwrap();
        assert_eq!(given("dir", "~/data").unwrap().dir, home.join("data"));
        assert_eq!(given("dir", "~data/~").unwrap().dir.to_str(), Some("~data/~"));
        let expected = format!("s3://bucket/~/a/,{}", home.join("b").display());
        assert_eq!(given("checkpoints", "s3://bucket/~/a/,~/b").unwrap().checkpoints, Some(expected));
    }
}

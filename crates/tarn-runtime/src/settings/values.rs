//! Parsers for the values of settings. Each error shows what a good value looks like.

use std::fmt;
use std::net::{SocketAddr, ToSocketAddrs};
use std::str::FromStr;
use std::time::Duration;

/// Far beyond any use, and small enough that sums and multiples of durations cannot overflow.
const DURATION_MAX: Duration = Duration::from_hours(365 * 24);

pub(super) fn duration(text: &str) -> Result<Duration, String> {
    match humantime::parse_duration(text) {
        Ok(duration) if duration.is_zero() || duration > DURATION_MAX => {
            Err("it must be more than zero and at most a year".into())
        }
        Ok(duration) => Ok(duration),
        Err(_) => Err("write a number and a unit, such as 200ms, 30s or 5m".into()),
    }
}

pub(super) fn size(text: &str) -> Result<u64, String> {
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

//! The `kafka` and `kafka-option` settings. Options have the names that librdkafka gives them.

use super::client::{Credentials, Login, Mechanism, OidcClient, Tls, TokenSource, Tokens};
use super::records::Compression;
use crate::{Error, Result, TokenProvider};
use std::collections::BTreeMap;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

const KNOWN: &[&str] = &[
    "sink",
    "trust.transactions",
    "trust.tombstones",
    "accept.slow.failover",
    "compression.type",
    "security.protocol",
    "ssl.ca.location",
    "ssl.certificate.location",
    "ssl.key.location",
    "sasl.mechanism",
    "sasl.username",
    "sasl.password",
    "sasl.oauthbearer.method",
    "sasl.oauthbearer.token.endpoint.url",
    "sasl.oauthbearer.client.id",
    "sasl.oauthbearer.client.secret",
    "sasl.oauthbearer.scope",
    "sasl.oauthbearer.extensions",
    "sasl.oauthbearer.token.file",
    "sasl.oauthbearer.token.command",
    "https.ca.location",
    "client.id",
    "group.id",
    "request.timeout.ms",
    "transaction.timeout.ms",
    "replication.factor",
];

/// How to reach Kafka. It holds a password, and so it has no `Debug`.
#[derive(Clone)]
pub struct Options {
    /// Whether sinks commit in transactions, and not with idempotent appends.
    pub is_transactional: bool,
    /// Whether to use a release of Kafka that is known to break transactions, or to leave them unfinished.
    pub(super) trusts_transactions: bool,
    /// Whether the operator vouches that no table has missed a deletion.
    pub(super) trusts_tombstones: bool,
    /// Whether the status leaves out its warning of the brokers' long timeouts.
    pub(super) accepts_slow_failover: bool,
    pub(super) compression: Compression,
    pub(super) bootstrap: Vec<String>,
    pub(super) tls: Option<Tls>,
    pub(super) login: Option<Login>,
    pub(super) client_id: String,
    pub(super) group_id: Option<String>,
    pub(super) request_timeout: Duration,
    pub(super) transaction_timeout_ms: i32,
    pub(super) replication_factor: Option<i16>,
}

impl Options {
    /// Checks a list of brokers, `HOST:PORT` with commas between, and the options that `docs/kafka.md` lists.
    /// It reads the certificates that they name, but makes no connection.
    pub fn new<'a>(brokers: &str, options: impl IntoIterator<Item = (&'a str, &'a str)>) -> Result<Options> {
        Options::with_token_provider(brokers, options, None)
    }

    /// Like [`new`](Self::new). With OAUTHBEARER, `provider` makes the tokens unless the options say what does.
    pub fn with_token_provider<'a>(
        brokers: &str,
        options: impl IntoIterator<Item = (&'a str, &'a str)>,
        provider: Option<TokenProvider>,
    ) -> Result<Options> {
        let given = Given::new(options)?;
        let (tls, sasl) = match given.get("security.protocol").unwrap_or("plaintext").to_lowercase().as_str() {
            "plaintext" => (false, false),
            "ssl" => (true, false),
            "sasl_plaintext" => (false, true),
            "sasl_ssl" => (true, true),
            _ => return Err(given.invalid("security.protocol", "plaintext, ssl, sasl_plaintext or sasl_ssl")),
        };
        // Otherwise a forgotten protocol would send in the clear what its user believes to be encrypted.
        given.refuse_unless(tls, "ssl.", "ssl or sasl_ssl")?;
        given.refuse_unless(sasl, "sasl.", "sasl_ssl or sasl_plaintext")?;
        let codecs = || given.invalid("compression.type", "none, gzip, snappy, lz4 or zstd");
        let is_on = |name| given.get(name).unwrap_or("false").parse().map_err(|_| given.invalid(name, "true or false"));
        Ok(Options {
            is_transactional: match given.get("sink").unwrap_or("idempotent") {
                "idempotent" => false,
                "transactional" => true,
                _ => return Err(given.invalid("sink", "idempotent or transactional")),
            },
            trusts_transactions: is_on("trust.transactions")?,
            trusts_tombstones: is_on("trust.tombstones")?,
            accepts_slow_failover: is_on("accept.slow.failover")?,
            compression: Compression::named(given.get("compression.type").unwrap_or("none")).ok_or_else(codecs)?,
            bootstrap: brokers.split(',').map(broker_address).collect::<Result<_>>()?,
            tls: tls.then(|| given.tls()).transpose()?,
            login: sasl.then(|| given.login(provider)).transpose()?,
            client_id: given.get("client.id").unwrap_or("tarn").to_owned(),
            group_id: given.get("group.id").map(str::to_owned),
            request_timeout: Duration::from_millis(given.number("request.timeout.ms", 1000)?.unwrap_or(10_000)),
            transaction_timeout_ms: given.number("transaction.timeout.ms", 1000)?.unwrap_or(60_000),
            replication_factor: given.number("replication.factor", 1)?,
        })
    }
}

fn broker_address(address: &str) -> Result<String> {
    match address.trim().rsplit_once(':') {
        Some((host, port)) if !host.is_empty() && !host.contains('/') && port.parse::<u16>().is_ok() => {
            Ok(address.trim().to_owned())
        }
        _ => Err(Error::fatal(format!("the Kafka broker {address:?} is not HOST:PORT, such as localhost:9092"))),
    }
}

struct Given<'a>(BTreeMap<&'a str, &'a str>);

impl<'a> Given<'a> {
    fn new(options: impl IntoIterator<Item = (&'a str, &'a str)>) -> Result<Given<'a>> {
        let canonical = |name| if name == "sasl.mechanisms" { "sasl.mechanism" } else { name };
        let given: BTreeMap<_, _> = options.into_iter().map(|(name, value)| (canonical(name), value)).collect();
        for (name, value) in &given {
            if !KNOWN.contains(name) {
                let is_name = name.contains('.') && name.bytes().all(|it| it.is_ascii_lowercase() || it == b'.');
                let which = if is_name { format!("kafka-option {name:?}") } else { "a kafka-option's name".into() };
                return Err(Error::fatal(format!("{which} is unknown; there are {}", KNOWN.join(", "))));
            }
            // A path, a user or an id is named in errors and logs, and would take the rest along.
            let swallowed = KNOWN.iter().find(|other| other.contains('.') && value.contains(&format!("{other}=")));
            if let Some(other) = swallowed.filter(|_| *name != "sasl.oauthbearer.token.command") {
                return Err(Error::fatal(format!(
                    "kafka-option {name} has {other} in its value; repeat the flag, or put one option on each line"
                )));
            }
        }
        Ok(Given(given))
    }

    fn get(&self, name: &str) -> Option<&'a str> {
        self.0.get(name).copied()
    }

    fn require(&self, name: &str, because: &str) -> Result<&'a str> {
        self.get(name).ok_or_else(|| Error::fatal(format!("kafka-option {name} is missing; {because} needs it")))
    }

    /// It does not quote the value, which may be a password in the wrong place.
    fn invalid(&self, name: &str, expected: &str) -> Error {
        Error::fatal(format!("kafka-option {name} must be {expected}"))
    }

    fn number<N: TryFrom<i32>>(&self, name: &str, least: i32) -> Result<Option<N>> {
        let parse = |text: &str| text.parse::<i32>().ok().filter(|number| *number >= least)?.try_into().ok();
        let invalid = || self.invalid(name, &format!("a whole number from {least} up"));
        self.get(name).map(|text| parse(text).ok_or_else(invalid)).transpose()
    }

    fn refuse_unless(&self, in_use: bool, prefix: &str, protocols: &str) -> Result<()> {
        match self.0.keys().find(|name| !in_use && name.starts_with(prefix)) {
            Some(name) => Err(Error::fatal(format!("kafka-option {name} needs security.protocol to be {protocols}"))),
            None => Ok(()),
        }
    }

    fn tls(&self) -> Result<Tls> {
        let (certificate, key) = ("ssl.certificate.location", "ssl.key.location");
        let identity = match self.get(certificate).or(self.get(key)) {
            Some(_) => Some((self.require(certificate, key)?, self.require(key, certificate)?)),
            None => None,
        };
        Tls::new(self.get("ssl.ca.location"), identity)
    }

    fn login(&self, provider: Option<TokenProvider>) -> Result<Login> {
        if !self.require("sasl.mechanism", "SASL")?.eq_ignore_ascii_case("OAUTHBEARER") {
            return self.credentials().map(Login::Password);
        }
        let name = "sasl.oauthbearer.extensions";
        let extension = |pair: &str| match pair.trim().split_once('=') {
            Some((key, value)) if !key.is_empty() && !pair.contains(char::is_control) => Ok(format!("{key}={value}")),
            _ => Err(self.invalid(name, "KEY=VALUE pairs with commas between")),
        };
        let extensions = self.get(name).into_iter().flat_map(|all| all.split(',')).map(extension);
        Ok(Login::Token(Arc::new(Tokens::new(self.token_source(provider)?, extensions.collect::<Result<_>>()?))))
    }

    fn token_source(&self, provider: Option<TokenProvider>) -> Result<TokenSource> {
        let is_oidc = match self.get("sasl.oauthbearer.method").unwrap_or("default").to_lowercase().as_str() {
            "default" => false,
            "oidc" => true,
            _ => return Err(self.invalid("sasl.oauthbearer.method", "default or oidc")),
        };
        let (file, command) = (self.get("sasl.oauthbearer.token.file"), self.get("sasl.oauthbearer.token.command"));
        match (is_oidc, file, command, provider) {
            (true, None, None, _) => self.oidc(),
            (false, Some(path), None, _) => Ok(TokenSource::file(path)),
            (false, None, Some(line), _) => Ok(TokenSource::command(line)),
            (false, None, None, Some(provider)) => Ok(TokenSource::job(provider)),
            _ => Err(Error::Fatal(
                "OAUTHBEARER needs one source of tokens: kafka-option sasl.oauthbearer.method=oidc, \
                 sasl.oauthbearer.token.file or sasl.oauthbearer.token.command, or else Job::kafka_oauth_tokens"
                    .into(),
            )),
        }
    }

    fn oidc(&self) -> Result<TokenSource> {
        let (url, because) = ("sasl.oauthbearer.token.endpoint.url", "sasl.oauthbearer.method=oidc");
        let parsed = reqwest::Url::parse(self.require(url, because)?).ok();
        let parsed = parsed.filter(|url| matches!(url.scheme(), "http" | "https"));
        TokenSource::oidc(OidcClient {
            url: parsed.ok_or_else(|| self.invalid(url, "an HTTPS or HTTP URL"))?,
            id: self.require("sasl.oauthbearer.client.id", because)?,
            secret: self.require("sasl.oauthbearer.client.secret", because)?,
            scope: self.get("sasl.oauthbearer.scope"),
            authorities: self.get("https.ca.location").map(Path::new),
        })
    }

    fn credentials(&self) -> Result<Credentials> {
        if let Some(name) = self.0.keys().find(|name| name.starts_with("sasl.oauthbearer.")) {
            return Err(Error::fatal(format!("kafka-option {name} needs sasl.mechanism to be OAUTHBEARER")));
        }
        let mechanism = Mechanism::named(self.require("sasl.mechanism", "SASL")?)
            .ok_or_else(|| self.invalid("sasl.mechanism", "PLAIN, SCRAM-SHA-256, SCRAM-SHA-512 or OAUTHBEARER"))?;
        let username = self.require("sasl.username", "SASL")?.to_owned();
        Ok(Credentials { mechanism, username, password: self.require("sasl.password", "SASL")?.to_owned() })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_wrong_setting_is_refused_by_name_and_without_the_password() {
        let secret = ("sasl.password", "hunter2");
        let (sasl, oauth) = (("security.protocol", "sasl_plaintext"), ("sasl.mechanism", "OAUTHBEARER"));
        let (oidc, client_secret) =
            (("sasl.oauthbearer.method", "OIDC"), ("sasl.oauthbearer.client.secret", "hunter2"));
        let cases: [(_, &[_], _); 14] = [
            ("a:1", &[sasl, oauth, client_secret], "one source of tokens"),
            ("a:1", &[sasl, oauth, oidc, ("sasl.oauthbearer.token.file", "/token")], "one source of tokens"),
            ("a:1", &[sasl, oauth, oidc, client_secret], "token.endpoint.url is missing"),
            ("a:1", &[sasl, ("sasl.mechanism", "PLAIN"), client_secret], "to be OAUTHBEARER"),
            ("localhost", &[], "HOST:PORT"),
            ("a:1", &[("sasl.pasword", "hunter2")], "\"sasl.pasword\" is unknown"),
            ("a:1", &[secret], "needs security.protocol"),
            ("a:1", &[secret, ("security.protocol", "SASL_PLAINTEXT")], "sasl.mechanism is missing"),
            ("a:1", &[secret, ("security.protocol", "sasl_plaintext"), ("sasl.mechanisms", "GSSAPI")], "be PLAIN"),
            ("a:1", &[("security.protocol", "hunter2")], "security.protocol must be"),
            ("a:1", &[("sasl.password:hunter2", "")], "name is unknown"),
            ("a:1", &[("ssl.ca.location", "/ca.pem sasl.password=hunter2")], "one option on each line"),
            ("a:1", &[("security.protocol", "ssl"), ("ssl.ca.location", "/no/such.pem")], "/no/such.pem"),
            ("a:1", &[("request.timeout.ms", "5s")], "whole number"),
        ];
        for (brokers, options, expected) in cases {
            let text = Options::new(brokers, options.iter().copied()).err().unwrap().to_string();
            assert!(text.contains(expected) && !text.contains("hunter2"), "{text}");
        }
    }
}

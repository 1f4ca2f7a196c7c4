//! libpq's connection strings. The client library reads most of one, and this takes out the parameters that it lacks.

use super::password::PasswordFile;
use crate::{Error, Result};
use percent_encoding::percent_decode_str;
use std::collections::BTreeMap;
use std::path::PathBuf;
use tokio_postgres::Config;
use tokio_postgres::config::{Host, SslMode};

const OWN: [&str; 7] = ["sslmode", "sslrootcert", "sslcert", "sslkey", "passfile", "password_file", "keepalives_count"];
/// They change nothing that Tarn does.
const IGNORED: [&str; 4] = ["client_encoding", "fallback_application_name", "sslcompression", "sslsni"];
/// They ask for a protection that Tarn would not give, so they must not be ignored.
const REFUSED: [&str; 9] = [
    "gssencmode",
    "require_auth",
    "requirepeer",
    "service",
    "ssl_max_protocol_version",
    "ssl_min_protocol_version",
    "sslcrl",
    "sslcrldir",
    "sslpassword",
];
/// Unless they ask for what Tarn does anyway.
const HARMLESS: [(&str, &str); 3] =
    [("gssencmode", "disable"), ("gssencmode", "prefer"), ("ssl_min_protocol_version", "TLSv1.2")];

pub(super) struct Url {
    pub config: Config,
    pub authorities: Option<PathBuf>,
    /// A client's certificate and its key.
    pub identity: Option<(PathBuf, PathBuf)>,
    pub password_file: Option<PasswordFile>,
}

/// One parameter, and the text that it was read from.
struct Parameter<'a> {
    key: String,
    value: String,
    text: &'a str,
}

/// The parser's own error may quote the password.
fn unreadable() -> Error {
    Error::Fatal("postgres cannot be read; write it like postgres://USER:PASSWORD@HOST/DATABASE?sslmode=require".into())
}

impl Url {
    /// Reads a URL or `key=value` pairs. `variable` gives the environment, for what those leave out.
    pub fn parse(text: &str, variable: impl Fn(&str) -> Option<String>) -> Result<Url> {
        let is_url = text.starts_with("postgres://") || text.starts_with("postgresql://");
        let (head, separator, parameters) = match is_url {
            true => split_url(text),
            false => ("", " ", split_pairs(text).ok_or_else(unreadable)?),
        };
        // Errors quote the other values. In `user= password=secret`, the user is all the rest.
        let others = parameters.iter().filter(|it| it.key != "password").map(|it| it.value.as_str());
        if others.chain([head]).any(|value| value.contains("password=")) {
            let why = "postgres has its password inside another value; look for an empty value or a wrong separator before it";
            return Err(Error::Fatal(why.into()));
        }
        let (mut own, mut rest) = (BTreeMap::new(), Vec::new());
        for Parameter { key, value, text } in &parameters {
            match key.as_str() {
                key if OWN.contains(&key) => _ = own.insert(key, value.as_str()),
                key if IGNORED.contains(&key) || HARMLESS.contains(&(key, value)) => {}
                key if REFUSED.contains(&key) => {
                    return Err(Error::fatal(format!("postgres has {key}, which Tarn cannot honour; take it out")));
                }
                // The client library would take all before it for the user, and all after it for the host.
                _ if is_url => rest.push(text.replace('@', "%40")),
                _ => rest.push((*text).to_owned()),
            }
        }
        let config = format!("{head}{}", rest.join(separator)).parse::<Config>();
        let mut config = config.ok().filter(|config| !config.get_hosts().is_empty()).ok_or_else(unreadable)?;
        // Such a name is the end of a password, which must not be sent to a name server.
        if config.get_hosts().iter().any(|host| matches!(host, Host::Tcp(name) if name.contains('@'))) {
            return Err(Error::Fatal("postgres has an @ in its user or password; write that as %40".into()));
        }
        let given = |key: &str, name: &str| {
            own.get(key).map(|it| (*it).to_owned()).or_else(|| variable(name)).filter(|value| !value.is_empty())
        };

        let authorities = given("sslrootcert", "PGSSLROOTCERT");
        let trusts_system = authorities.as_deref() == Some("system");
        // A certificate and its name are always checked, so these modes are one.
        config.ssl_mode(match given("sslmode", "PGSSLMODE").as_deref() {
            Some("require" | "verify-ca" | "verify-full") => SslMode::Require,
            None if trusts_system => SslMode::Require,
            Some("allow" | "prefer") | None => SslMode::Prefer,
            Some("disable") => SslMode::Disable,
            Some(other) => {
                return Err(Error::fatal(format!(
                    "postgres has sslmode {other:?}; give verify-full, prefer or disable"
                )));
            }
        });
        if let Some(count) = own.get("keepalives_count") {
            config.keepalives_retries(count.parse().map_err(|_| unreadable())?);
        }
        if let Some(password) = variable("PGPASSWORD").filter(|_| config.get_password().is_none()) {
            config.password(password);
        }
        let table = given("passfile", "PGPASSFILE").filter(|_| config.get_password().is_none());
        let identity = given("sslcert", "PGSSLCERT").map(|certificate| {
            (PathBuf::from(&certificate), given("sslkey", "PGSSLKEY").unwrap_or(certificate).into())
        });
        let whole = own.get("password_file").map(|path| PasswordFile::Whole(path.into()));
        Ok(Url {
            authorities: authorities.filter(|_| !trusts_system).map(PathBuf::from),
            identity,
            password_file: whole.or(table.map(|path| PasswordFile::Table(path.into()))),
            config,
        })
    }
}

/// The hosts that a connection string might reach over a network without TLS. One that cannot be read reaches none.
pub fn hosts_without_tls(text: &str) -> Vec<String> {
    let url = Url::parse(text, |it| std::env::var(it).ok()).ok();
    let Some(Url { config, .. }) = url.filter(|it| it.config.get_ssl_mode() != SslMode::Require) else {
        return Vec::new();
    };
    match config.get_hostaddrs() {
        [] => config
            .get_hosts()
            .iter()
            .filter_map(|it| if let Host::Tcp(name) = it { Some(name.clone()) } else { None })
            .collect(),
        addresses => addresses.iter().map(ToString::to_string).collect(),
    }
}

/// What comes before the parameters, what is between them, and those. A password may have a question mark in it, and a
/// parameter an at sign, as in `postgres://db/sales?user=me@corp`.
fn split_url(url: &str) -> (&str, &str, Vec<Parameter<'_>>) {
    let is_in_parameter = |at: &usize| {
        let marks = ["://", "/", "?", "="];
        marks.into_iter().try_fold(&url[..*at], |rest, mark| Some(rest.split_once(mark)?.1)).is_some()
    };
    let host = url.find('@').filter(|at| !is_in_parameter(at)).unwrap_or(0);
    let (head, query) = url.split_at(url[host..].find('?').map_or(url.len(), |at| host + at + 1));
    let parameters = query.split('&').filter(|text| !text.is_empty()).map(|text| {
        let (key, value) = text.split_once('=').unwrap_or((text, ""));
        let [key, value] = [key, value].map(|it| percent_decode_str(it).decode_utf8_lossy().into_owned());
        Parameter { key, value, text }
    });
    (head, "&", parameters.collect())
}

fn split_pairs(pairs: &str) -> Option<Vec<Parameter<'_>>> {
    let (mut parameters, mut text) = (Vec::new(), pairs.trim_start());
    while !text.is_empty() {
        let (key, rest) = text.split_once('=')?;
        let (value, rest) = match rest.trim_start().strip_prefix('\'') {
            Some(quoted) => take_field(quoted, |it| it == '\''),
            None => take_field(rest.trim_start(), char::is_whitespace),
        };
        parameters.push(Parameter { key: key.trim_end().to_owned(), value, text: &text[..text.len() - rest.len()] });
        text = rest.trim_start();
    }
    Some(parameters)
}

/// The text before the first character that `is_end` and has no backslash in front, and the text after that character.
pub(super) fn take_field(text: &str, is_end: fn(char) -> bool) -> (String, &str) {
    let (mut field, mut rest) = (String::new(), text.chars());
    while let Some(next) = rest.next().filter(|next| !is_end(*next)) {
        field.extend(if next == '\\' { rest.next() } else { Some(next) });
    }
    (field, rest.as_str())
}

#[cfg(test)]
mod tests {
    use super::*;

    const URL: &str = "postgresql://me:a?b%20c@db/sales?sslmode=verify-full&sslrootcert=%2Fmy%20ca.pem&port=6432\
                       &sslcert=me.crt&gssencmode=disable";
    const PAIRS: &str =
        r"host=db sslmode = verify-ca password='a?b c' sslrootcert=/my\ ca.pem sslcert='me.crt' port=6432";

    #[test]
    fn both_forms_have_libpqs_parameters_and_the_environment_has_the_rest() {
        for text in [URL, PAIRS] {
            let url = Url::parse(text, |name| Some(name.to_owned())).unwrap();
            assert_eq!((url.config.get_ssl_mode(), url.config.get_password()), (SslMode::Require, Some(&b"a?b c"[..])));
            assert_eq!(url.authorities, Some("/my ca.pem".into()));
            assert_eq!(url.identity, Some(("me.crt".into(), "PGSSLKEY".into())));
            assert!(url.password_file.is_none() && url.config.get_ports().contains(&6432));
        }
        let url = Url::parse("postgres://db?sslrootcert=system", |_| None).unwrap();
        assert_eq!((url.config.get_ssl_mode(), url.authorities), (SslMode::Require, None));
    }

    #[test]
    fn a_refusal_names_the_parameter_but_never_the_password() {
        for (ending, expected) in [("sslcrl=a", "has sslcrl"), ("sslmode=on", "\"on\""), ("secret", "cannot be read")] {
            let refusal = Url::parse(&format!("host=db password=secret {ending}"), |_| None).err().unwrap().to_string();
            assert!(refusal.contains(expected) && !refusal.contains("secret"), "{refusal}");
        }
    }

    #[test]
    fn a_password_that_has_slipped_into_another_value_is_refused() {
        for start in ["host=db sslmode= ", "host=db user= ", "postgres://db/sales&", "postgres://db?user=me;"] {
            let refusal = Url::parse(&format!("{start}password=secret"), |_| None).err().unwrap().to_string();
            assert!(refusal.contains("inside another value") && !refusal.contains("secret"), "{refusal}");
        }
    }

    #[test]
    fn an_at_sign_never_makes_a_host_or_a_user_of_the_password() {
        let config = |text| Url::parse(text, |_| None).map(|url| url.config);
        let in_parameters = config("postgres://db:5432/sales?user=me@corp&password=a@b&sslmode=verify-full");
        assert_eq!(in_parameters, config("postgres://me%40corp:a%40b@db:5432/sales?sslmode=require"));
        assert_eq!(config("postgres://me:a/b=@db/sales").unwrap().get_password(), Some(&b"a/b="[..]));
        let refusal = config("postgres://me:a@secret@db/sales").unwrap_err().to_string();
        assert!(refusal.contains("%40") && !refusal.contains("secret"), "{refusal}");
    }

    #[test]
    fn fuzz_urls() {
        let fuzz = tarn_fuzz::Fuzz::new("PostgreSQL's URLs").examples([URL, PAIRS]);
        fuzz.run(|bytes| Url::parse(&String::from_utf8_lossy(bytes), |_| None).is_ok());
    }
}

//! The rule that a store on another machine must be reached over TLS.
//!
//! The ledger has the keys behind `os.urandom`, and whoever can change what a store answers can change the job's output.

use super::Settings;
use anyhow::{Result, bail};
use std::net::IpAddr;
use tarn_connectors::etcd::Access;

/// The variables by which an S3 client is sent to another server. Google's and Azure's clients insist on TLS by themselves.
const S3_ENDPOINTS: [&str; 3] = ["AWS_ENDPOINT", "AWS_ENDPOINT_URL", "AWS_ENDPOINT_URL_S3"];

pub(super) fn check(settings: &Settings) -> Result<()> {
    if settings.security.encrypted_network || settings.security.insecure {
        return Ok(());
    }
    let protocol = settings.kafka_options.iter().rfind(|option| option.key == "security.protocol");
    if !protocol.is_some_and(|option| option.value.to_lowercase().ends_with("ssl")) {
        let brokers = settings.kafka.iter().flat_map(|brokers| brokers.split(','));
        refuse("kafka", brokers.map(host_of), "give --kafka-option security.protocol=SSL")?;
    }
    let scheme = Access::from_environment(1).scheme();
    let members = settings.etcd.iter().map(|it| it.trim().split_once("://").unwrap_or((scheme, it)));
    let members = members.filter(|(scheme, _)| scheme.eq_ignore_ascii_case("http"));
    refuse("etcd", members.map(|(_, rest)| host_of(rest)), "write its endpoints with https://")?;
    #[cfg(feature = "postgres")]
    if let Some(url) = &settings.postgres {
        let hosts = tarn_connectors::postgres::hosts_without_tls(url.reveal());
        refuse("postgres", hosts.iter().map(String::as_str), "add sslmode=require")?;
    }
    let imports = settings.start.imports.iter().map(|(_, files)| ("import", files));
    let from = settings.start.from.iter().map(|url| ("from", url));
    for (setting, urls) in settings.checkpoints.iter().map(|urls| ("checkpoints", urls)).chain(from).chain(imports) {
        refuse(setting, urls.split(',').filter_map(plain_host_of), "write it with https://")?;
        for name in S3_ENDPOINTS.iter().filter(|_| urls.split(',').any(|url| url.starts_with("s3://"))) {
            refuse(name, std::env::var(name).iter().filter_map(|url| plain_host_of(url)), "write it with https://")?;
        }
    }
    Ok(())
}

fn refuse<'a>(setting: &str, mut plain_hosts: impl Iterator<Item = &'a str>, remedy: &str) -> Result<()> {
    let Some(host) = plain_hosts.find(|host| !is_loopback(host)) else { return Ok(()) };
    bail!(
        "{setting} names {host}, which is not loopback, and does not ask for TLS, so whoever can watch the network could \
         read and change the job's data; {remedy}, give --encrypted-network if a mesh or a VPN encrypts that traffic, {}",
        super::security::OR_INSECURE
    )
}

fn plain_host_of(url: &str) -> Option<&str> {
    url.trim()
        .split_once("://")
        .filter(|(scheme, _)| scheme.eq_ignore_ascii_case("http"))
        .map(|(_, rest)| host_of(rest))
}

/// Of `HOST[:PORT][/PATH]`.
fn host_of(address: &str) -> &str {
    let address = address.trim();
    let (rest, ends) = address.strip_prefix('[').map_or((address, &[':', '/'][..]), |rest| (rest, &[']']));
    rest.split(ends).next().unwrap_or_default()
}

/// No name is looked up, since the answer could be another by the time of a connection.
fn is_loopback(host: &str) -> bool {
    let is_own = |it: IpAddr| it.to_canonical().is_loopback() || it.is_unspecified();
    host.is_empty() || host.eq_ignore_ascii_case("localhost") || host.parse().is_ok_and(is_own)
}

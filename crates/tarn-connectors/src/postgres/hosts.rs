//! Logging in to one of several hosts. The client library would wait for good on one that is frozen, since that host's
//! kernel still accepts the connection.

use crate::{Error, Result};
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use std::time::Duration;
use tokio_postgres::Config;
use tokio_postgres::config::{Host, LoadBalanceHosts};

/// The same settings for each host by itself, in the order in which they are to be tried.
pub(super) fn each_of(all: &Config) -> Result<Vec<Config>> {
    let (count, addresses, ports) = (all.get_hosts().len(), all.get_hostaddrs(), all.get_ports());
    if ![0, count].contains(&addresses.len()) || ![0, 1, count].contains(&ports.len()) {
        return Err(Error::fatal(format!("postgres has {count} hosts; give a port, and any hostaddr, for each")));
    }
    let of_host = |(index, host): (usize, &Host)| {
        let mut one = without_hosts(all);
        match host {
            Host::Tcp(name) => one.host(name),
            Host::Unix(path) => one.host_path(path),
        };
        addresses.get(index).map(|it| one.hostaddr(*it));
        ports.get(index).or(ports.first()).map(|it| one.port(*it));
        one
    };
    let mut each = Vec::from_iter(all.get_hosts().iter().enumerate().map(of_host));
    if all.get_load_balance_hosts() == LoadBalanceHosts::Random {
        fastrand::shuffle(&mut each);
    }
    Ok(each)
}

/// The library has no way to take a host out.
fn without_hosts(all: &Config) -> Config {
    let mut one = Config::new();
    one.ssl_mode(all.get_ssl_mode())
        .ssl_negotiation(all.get_ssl_negotiation())
        .channel_binding(all.get_channel_binding())
        .target_session_attrs(all.get_target_session_attrs())
        .keepalives(all.get_keepalives())
        .keepalives_idle(all.get_keepalives_idle());
    all.get_user().map(|it| one.user(it));
    all.get_password().map(|it| one.password(it));
    all.get_dbname().map(|it| one.dbname(it));
    all.get_options().map(|it| one.options(it));
    all.get_connect_timeout().map(|it| one.connect_timeout(*it));
    all.get_tcp_user_timeout().map(|it| one.tcp_user_timeout(*it));
    all.get_keepalives_interval().map(|it| one.keepalives_interval(it));
    all.get_keepalives_retries().map(|it| one.keepalives_retries(it));
    one
}

/// The first of the `logins` to succeed. Each begins when the last has failed or has had its `head_start`, and one that is
/// merely slow goes on. If all fail, a refusal says more than an absence.
pub(super) async fn first_of<T>(logins: Vec<impl Future<Output = Result<T>>>, head_start: Duration) -> Result<T> {
    let (mut waiting, mut begun, mut failure) = (logins.into_iter(), FuturesUnordered::new(), None);
    loop {
        begun.extend(waiting.next());
        match tokio::time::timeout(head_start, begun.next()).await {
            Ok(Some(Ok(session))) => return Ok(session),
            Ok(Some(Err(error))) if !matches!(failure, Some(Error::Fatal(_))) => failure = Some(error),
            Ok(None) => return Err(failure.expect("there is a host")),
            _ => {}
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_host_keeps_every_other_setting() {
        let rest = "user=u password=p dbname=d options=-o sslmode=require sslnegotiation=direct connect_timeout=1 \
            tcp_user_timeout=2 keepalives=0 keepalives_idle=3 keepalives_interval=4 keepalives_retries=5 \
            target_session_attrs=read-write channel_binding=require";
        let config = |hosts| format!("{hosts} {rest}").parse::<Config>().unwrap();
        let each = ["host=a hostaddr=127.0.0.1 port=7", "host=b hostaddr=127.0.0.2 port=7"].map(config);
        assert_eq!(each_of(&config("host=a,b hostaddr=127.0.0.1,127.0.0.2 port=7")).unwrap(), each);
    }
}

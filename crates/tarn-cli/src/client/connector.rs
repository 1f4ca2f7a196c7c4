//! Connections that lead only to the job. TLS shows who answers, and without it on loopback the kernel does.

use axum::http::Uri;
use hyper_util::client::legacy::connect::HttpConnector;
use hyper_util::rt::TokioIo;
use std::num::ParseIntError;
use std::str::FromStr;
use tarn_connectors::transport::users::{self, User};
use tokio::net::TcpStream;
use tower::util::BoxCloneSyncService;
use tower::{BoxError, ServiceExt};

pub type Connector = BoxCloneSyncService<Uri, TokioIo<TcpStream>, BoxError>;

/// Who may answer on loopback, beside this user and root.
#[derive(Clone, Copy, Default, PartialEq)]
pub enum Trusted {
    #[default]
    NoOther,
    Also(User),
    Anyone,
}

impl FromStr for Trusted {
    type Err = ParseIntError;

    fn from_str(text: &str) -> Result<Trusted, ParseIntError> {
        if text == "any" { Ok(Trusted::Anyone) } else { text.parse().map(User).map(Trusted::Also) }
    }
}

/// If another user answers, it fails with that [`User`] before anything is sent.
pub fn connector(trusted: Trusted) -> Connector {
    let mut connector = HttpConnector::new();
    connector.set_nodelay(true);
    connector.enforce_http(false);
    Connector::new(connector.map_result(move |connected: Result<TokioIo<TcpStream>, _>| {
        let tcp = connected?;
        let other = if trusted == Trusted::Anyone { None } else { users::foreign_server(tcp.inner())? };
        other.filter(|user| trusted != Trusted::Also(*user)).map_or(Ok(tcp), |user| Err(BoxError::from(user)))
    }))
}

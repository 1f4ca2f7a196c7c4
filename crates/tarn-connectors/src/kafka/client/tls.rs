//! TLS to a broker, whose certificate and name are always checked.

use super::connection::lost;
use super::failure::{Attempt, Failure};
use crate::Result;
use crate::certificates::{Renewable, client_config};
use std::path::Path;
use std::sync::Arc;
use tokio::net::TcpStream;
use tokio_rustls::TlsConnector;
use tokio_rustls::client::TlsStream;
use tokio_rustls::rustls::{self, pki_types::ServerName};

#[derive(Clone)]
pub struct Tls(Renewable<TlsConnector>);

impl Tls {
    /// Trusts the authorities in one PEM file, or else the system's. `identity` names a certificate and its key.
    pub fn new(authorities: Option<&str>, identity: Option<(&str, &str)>) -> Result<Tls> {
        let identity = identity.map(|(certificate, key)| (Path::new(certificate), Path::new(key)));
        let connector = Renewable::new(authorities.map(Path::new), identity, |authorities, identity| {
            Ok(Arc::new(client_config("Kafka", authorities, identity)?).into())
        });
        connector.map(Tls)
    }

    pub(super) async fn connect(&self, address: &str, tcp: TcpStream) -> Attempt<TlsStream<TcpStream>> {
        let host = address.rsplit_once(':').map_or(address, |(host, _port)| host).trim_matches(['[', ']']);
        let name = ServerName::try_from(host.to_owned()).map_err(|error| lost(address, error))?;
        self.0.get().connect(name, tcp).await.map_err(|error| match error.downcast::<rustls::Error>() {
            Ok(error) => Failure::suspect(format!(
                "TLS with the Kafka broker {address} failed: {error}; check the ssl.* options and the port"
            )),
            Err(error) => lost(address, format_args!("{error}, during the TLS handshake")),
        })
    }
}

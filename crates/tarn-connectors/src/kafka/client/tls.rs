//! TLS to a broker, whose certificate and name are always checked.

use super::connection::lost;
use super::failure::{Attempt, Failure};
use crate::{Error, Result};
use std::fmt::Display;
use std::sync::Arc;
use tokio::net::TcpStream;
use tokio_rustls::TlsConnector;
use tokio_rustls::client::TlsStream;
use tokio_rustls::rustls::pki_types::pem::PemObject;
use tokio_rustls::rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName};
use tokio_rustls::rustls::{self, ClientConfig, RootCertStore};

#[derive(Clone)]
pub struct Tls(TlsConnector);

impl Tls {
    /// Trusts the authorities in one PEM file, or else the system's. `identity` names a certificate and its key.
    pub fn new(authorities: Option<&str>, identity: Option<(&str, &str)>) -> Result<Tls> {
        let mut roots = RootCertStore::empty();
        roots.add_parsable_certificates(match authorities {
            Some(path) => certificates(path)?,
            None => rustls_native_certs::load_native_certs().certs,
        });
        let builder = ClientConfig::builder_with_provider(Arc::new(rustls::crypto::aws_lc_rs::default_provider()))
            .with_safe_default_protocol_versions()
            .expect("the default provider has the default versions")
            .with_root_certificates(roots);
        let config = match identity {
            Some((certificate, key)) => {
                let private_key = PrivateKeyDer::from_pem_file(key).map_err(|error| unusable(key, error))?;
                let config = builder.with_client_auth_cert(certificates(certificate)?, private_key);
                config.map_err(|error| unusable(key, error))?
            }
            None => builder.with_no_client_auth(),
        };
        Ok(Tls(Arc::new(config).into()))
    }

    pub(super) async fn connect(&self, address: &str, tcp: TcpStream) -> Attempt<TlsStream<TcpStream>> {
        let host = address.rsplit_once(':').map_or(address, |(host, _port)| host).trim_matches(['[', ']']);
        let name = ServerName::try_from(host.to_owned()).map_err(|error| lost(address, error))?;
        self.0.connect(name, tcp).await.map_err(|error| match error.downcast::<rustls::Error>() {
            Ok(error) => Failure::Suspect(format!(
                "TLS with the Kafka broker {address} failed: {error}; check the ssl.* options and the port"
            )),
            Err(error) => lost(address, format_args!("{error}, during the TLS handshake")),
        })
    }
}

fn certificates(path: &str) -> Result<Vec<CertificateDer<'static>>> {
    let found = CertificateDer::pem_file_iter(path).and_then(Iterator::collect::<std::result::Result<Vec<_>, _>>);
    match found.map_err(|error| unusable(path, error))? {
        found if found.is_empty() => Err(unusable(path, "it holds no certificate")),
        found => Ok(found),
    }
}

fn unusable(path: &str, why: impl Display) -> Error {
    Error::Fatal(format!("cannot use {path} for TLS with Kafka: {why}; it must be an unencrypted PEM file"))
}

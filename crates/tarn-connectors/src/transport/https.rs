//! TLS for callers from outside the job, who show no certificate.

use super::{CERTIFICATE_FILE, KEY_FILE, Socket};
use crate::certificates::{self, Renewable};
use crate::{Error, Result};
use anyhow::anyhow;
use std::path::Path;
use std::sync::Arc;
use tokio::net::TcpStream;
use tokio_rustls::rustls::pki_types::PrivateKeyDer;
use tokio_rustls::rustls::pki_types::pem::PemObject;
use tokio_rustls::rustls::{ServerConfig, crypto};
use tokio_rustls::{TlsAcceptor, TlsStream};

/// A server's end of HTTPS.
#[derive(Clone)]
pub struct Https(Renewable<TlsAcceptor>);

impl Https {
    /// With the certificate and key in `folder`. When they change, new connections use the new ones.
    pub fn new(folder: &Path) -> Result<Https> {
        let (chain, key, folder) = (folder.join(CERTIFICATE_FILE), folder.join(KEY_FILE), folder.to_owned());
        let acceptor = Renewable::new(None, Some((&chain, &key)), move |_, _| {
            load(&folder).map_err(|why| {
                let folder = folder.display();
                Error::fatal(format!(
                    "cannot use {folder} for HTTPS: {why}; it needs {CERTIFICATE_FILE} and {KEY_FILE}"
                ))
            })
        });
        acceptor.map(Https)
    }

    /// Protects a connection that was accepted. The listener bounds the time that this may take.
    pub async fn accept(&self, tcp: TcpStream) -> std::io::Result<Socket> {
        Ok(Socket::Tls(Box::new(TlsStream::Server(self.0.get().accept(tcp).await?))))
    }
}

fn load(folder: &Path) -> anyhow::Result<TlsAcceptor> {
    let chain = certificates::read(&folder.join(CERTIFICATE_FILE)).map_err(|why| anyhow!("{why}"))?;
    // The parser's own error may quote a line of the key.
    let key = PrivateKeyDer::from_pem_file(folder.join(KEY_FILE)).map_err(|_| anyhow!("it has no unencrypted key"))?;
    let versions = ServerConfig::builder_with_provider(Arc::new(crypto::aws_lc_rs::default_provider()));
    let server = versions.with_safe_default_protocol_versions()?.with_no_client_auth().with_single_cert(chain, key)?;
    Ok(Arc::new(server).into())
}

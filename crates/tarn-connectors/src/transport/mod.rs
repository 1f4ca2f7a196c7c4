//! Connections between a job's own processes: plain TCP, or TLS in which both ends show a certificate.
//!
//! Processes come and go at any address, so a certificate proves only that its holder belongs to the job: it is signed
//! by the job's authority and bears [`CERTIFIED_NAME`]. The greeting then says which process it is.

mod aside;
mod handed_over;
mod https;
pub mod listener;
mod socket;
pub mod users;

pub use handed_over::HandedOver;
pub use https::Https;
pub use socket::Socket;

use crate::certificates::{self, Renewable};
use crate::{Error, Result};
use std::fmt::Display;
use std::io;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;
use tokio::net::TcpStream;
use tokio_rustls::rustls::pki_types::pem::PemObject;
use tokio_rustls::rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName};
use tokio_rustls::rustls::server::{ParsedCertificate, WebPkiClientVerifier};
use tokio_rustls::rustls::{self, ClientConfig, RootCertStore, ServerConfig};
use tokio_rustls::{TlsAcceptor, TlsConnector, TlsStream};

/// The DNS name that every process's certificate must bear.
pub const CERTIFIED_NAME: &str = "tarn";
/// The file of the authorities that are trusted. The three names are those of a Kubernetes TLS secret.
pub const AUTHORITY_FILE: &str = "ca.crt";
/// The file of this process's certificate, followed by any intermediate ones.
pub const CERTIFICATE_FILE: &str = "tls.crt";
/// The file of that certificate's key.
pub const KEY_FILE: &str = "tls.key";

const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(5);

/// How this process's connections are protected.
#[derive(Clone)]
pub struct Transport(Protection);

#[derive(Clone)]
enum Protection {
    None,
    OwnUser,
    Tls(Renewable<(TlsConnector, TlsAcceptor)>),
}

impl Transport {
    /// Plain TCP. On loopback, the other end must be this user's or root's.
    pub const PLAIN: Transport = Transport(Protection::OwnUser);
    /// Plain TCP with anyone.
    pub const INSECURE: Transport = Transport(Protection::None);

    /// Mutual TLS 1.3, with the three PEM files in `folder`. When they change, new connections use the new ones.
    pub fn mutual_tls(folder: &Path) -> Result<Transport> {
        let [authority, chain, key] = [AUTHORITY_FILE, CERTIFICATE_FILE, KEY_FILE].map(|name| folder.join(name));
        let folder = folder.to_owned();
        let ends = Renewable::new(Some(&authority), Some((&chain, &key)), move |_, _| Transport::load(&folder))?;
        Ok(Transport(Protection::Tls(ends)))
    }

    fn load(folder: &Path) -> Result<(TlsConnector, TlsAcceptor)> {
        let [authority_path, chain_path, key_path] =
            [AUTHORITY_FILE, CERTIFICATE_FILE, KEY_FILE].map(|name| folder.join(name));
        let mut roots = RootCertStore::empty();
        for authority in certificates(&authority_path)? {
            roots.add(authority).map_err(|error| unusable(&authority_path, error))?;
        }
        let (roots, chain) = (Arc::new(roots), certificates(&chain_path)?);
        check_name(&chain[0]).map_err(|error| unusable(&chain_path, error))?;
        // The parser's own error may quote a line of the key.
        let key = PrivateKeyDer::from_pem_file(&key_path)
            .map_err(|_| unusable(&key_path, "no unencrypted key can be read from it"))?;

        let provider = Arc::new(rustls::crypto::aws_lc_rs::default_provider());
        let verifier = WebPkiClientVerifier::builder_with_provider(roots.clone(), provider.clone()).build();
        let verifier = verifier.map_err(|error| unusable(&authority_path, error))?;
        let configure = || {
            let mut server = ServerConfig::builder_with_provider(provider.clone())
                .with_protocol_versions(&[&rustls::version::TLS13])?
                .with_client_cert_verifier(verifier)
                .with_single_cert(chain.clone(), key.clone_key())?;
            // Connections last, and each one's certificate should be checked afresh.
            server.send_tls13_tickets = 0;
            let client = ClientConfig::builder_with_provider(provider)
                .with_protocol_versions(&[&rustls::version::TLS13])?
                .with_root_certificates(roots)
                .with_client_auth_cert(chain, key)?;
            Ok((Arc::new(client).into(), Arc::new(server).into()))
        };
        configure().map_err(|error: rustls::Error| unusable(&key_path, error))
    }

    /// Protects a connection that this process made.
    pub async fn as_client(&self, tcp: TcpStream) -> io::Result<Socket> {
        tcp.set_nodelay(true)?;
        let (connector, _) = match &self.0 {
            Protection::Tls(ends) => ends.get(),
            Protection::OwnUser if let Some(user) = users::foreign_server(&tcp)? => return Err(foreign(user)),
            Protection::OwnUser | Protection::None => return Ok(Socket::Plain(tcp)),
        };
        Ok(Socket::Tls(Box::new(TlsStream::Client(
            handshake(connector.connect(certified_name(), tcp)).await.map_err(of_server)?,
        ))))
    }

    /// Protects a connection that this process accepted. Under TLS, nothing that a stranger sent is ever returned.
    pub async fn as_server(&self, tcp: TcpStream) -> io::Result<Socket> {
        tcp.set_nodelay(true)?;
        let (_, acceptor) = match &self.0 {
            Protection::Tls(ends) => ends.get(),
            Protection::OwnUser if let Some(user) = users::foreign_caller(&tcp)? => return Err(foreign(user)),
            Protection::OwnUser | Protection::None => return Ok(Socket::Plain(tcp)),
        };
        let stream = handshake(aside::run(acceptor.accept(tcp))).await.map_err(of_caller)?;
        // rustls checks a server's name, but not a client's, and the authority may sign for other things too.
        let shown = stream.get_ref().1.peer_certificates().and_then(<[_]>::first);
        shown.ok_or(rustls::Error::NoCertificatesPresented).and_then(check_name).map_err(refused)?;
        Ok(Socket::Tls(Box::new(TlsStream::Server(stream))))
    }
}

async fn handshake<T>(shake: impl Future<Output = io::Result<T>>) -> io::Result<T> {
    tokio::time::timeout(HANDSHAKE_TIMEOUT, shake).await?
}

/// A caller without TLS sends a greeting, which is invalid data. So one that only hangs up shows nothing of its settings.
fn of_caller(error: io::Error) -> io::Error {
    match error.kind() {
        io::ErrorKind::InvalidData => refused(error),
        kind => io::Error::new(kind, format!("it hung up or fell silent during the TLS handshake ({error})")),
    }
}

/// A server without TLS just hangs up, as does one that is exiting.
fn of_server(error: io::Error) -> io::Error {
    match error.kind() {
        io::ErrorKind::InvalidData => refused(error),
        _ => io::Error::new(
            io::ErrorKind::InvalidData,
            format!("the TLS handshake failed: {error}; the other end is exiting or cut off, or else lacks --tls"),
        ),
    }
}

fn foreign(user: users::User) -> io::Error {
    io::Error::new(
        io::ErrorKind::InvalidData,
        format!("{user}; run the job's processes as one user, or give them --tls"),
    )
}

fn refused(why: impl Display) -> io::Error {
    let advice = "every process of the job needs --tls, with certificates from one authority";
    io::Error::new(io::ErrorKind::InvalidData, format!("the TLS handshake failed: {why}; {advice}"))
}

fn certified_name() -> ServerName<'static> {
    ServerName::try_from(CERTIFIED_NAME).expect("it is a valid DNS name")
}

fn check_name(certificate: &CertificateDer) -> Result<(), rustls::Error> {
    rustls::client::verify_server_name(&ParsedCertificate::try_from(certificate)?, &certified_name())
}

fn certificates(path: &Path) -> Result<Vec<CertificateDer<'static>>> {
    certificates::read(path).map_err(|error| unusable(path, error))
}

fn unusable(path: &Path, why: impl Display) -> Error {
    Error::fatal(format!(
        "cannot use {} for TLS: {why}; --tls needs a folder with {AUTHORITY_FILE}, {CERTIFICATE_FILE} and {KEY_FILE}, \
         such as `tarn certs` makes",
        path.display()
    ))
}

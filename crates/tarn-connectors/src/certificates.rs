//! Certificate files, which are renewed while a process runs, or else expire.
//!
//! One thread reads every file that is in use once a second, so that making a connection never waits for a disk. It
//! compares contents, because Kubernetes renews a secret by moving a link.

use crate::{Error, Result};
use parking_lot::Mutex;
use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Once, Weak};
use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};
use tokio_rustls::rustls::pki_types::pem::PemObject;
use tokio_rustls::rustls::pki_types::{CertificateDer, PrivateKeyDer};
use tokio_rustls::rustls::{self, ClientConfig, RootCertStore};
use x509_cert::der::Decode;

const READ_INTERVAL: Duration = Duration::from_secs(1);
const LOG_INTERVAL: Duration = Duration::from_hours(1);
/// A warning begins in the last quarter of a certificate's life, since tools renew at two thirds, but no earlier than this.
const NOTICE_MAX: Duration = Duration::from_hours(30 * 24);

static IN_USE: Mutex<Vec<Weak<Files>>> = Mutex::new(Vec::new());

/// What a person must do about this process's certificates. Each warning is worded to follow the name of a process.
pub fn warnings() -> BTreeSet<String> {
    in_use().iter().flat_map(|files| files.warnings(SystemTime::now())).collect()
}

/// When the first of this process's own certificates expires, in seconds since 1970.
pub fn first_expiry_unix_seconds() -> Option<u64> {
    let expiries = in_use().into_iter().filter_map(|files| files.health.lock().validity.map(|it| it.until));
    Some(expiries.min()?.duration_since(UNIX_EPOCH).ok()?.as_secs())
}

/// TLS to a `server`, such as "Kafka". It trusts the authorities in one PEM file, or else the system's.
/// `identity` names a certificate and its key.
pub fn client_config(
    server: &str,
    authorities: Option<&Path>,
    identity: Option<(&Path, &Path)>,
) -> Result<ClientConfig> {
    let unusable = |path: &Path, why: &dyn std::fmt::Display| {
        let path = path.display();
        Error::fatal(format!("cannot use {path} for TLS with {server}: {why}; it must be an unencrypted PEM file"))
    };
    let certificates = |path| read(path).map_err(|why| unusable(path, &why));
    let mut roots = RootCertStore::empty();
    roots.add_parsable_certificates(match authorities {
        Some(path) => certificates(path)?,
        None => rustls_native_certs::load_native_certs().certs,
    });
    let builder = ClientConfig::builder_with_provider(Arc::new(rustls::crypto::aws_lc_rs::default_provider()))
        .with_safe_default_protocol_versions()
        .expect("the default provider has the default versions")
        .with_root_certificates(roots);
    let Some((certificate, key)) = identity else { return Ok(builder.with_no_client_auth()) };
    // The parser's own error may quote a line of the key.
    let private_key = PrivateKeyDer::from_pem_file(key).map_err(|_| unusable(key, &"no key can be read from it"))?;
    builder.with_client_auth_cert(certificates(certificate)?, private_key).map_err(|error| unusable(key, &error))
}

/// The certificates in a PEM file, of which there must be one at least.
pub(crate) fn read(path: &Path) -> anyhow::Result<Vec<CertificateDer<'static>>> {
    let found = CertificateDer::pem_file_iter(path)?.collect::<Result<Vec<_>, _>>()?;
    anyhow::ensure!(!found.is_empty(), "it holds no certificate");
    Ok(found)
}

/// Something that is made from certificate files, and made again when they change.
#[derive(Clone)]
pub(crate) struct Renewable<T> {
    current: Arc<Mutex<T>>,
    files: Arc<Files>,
}

impl<T: Clone + Send + 'static> Renewable<T> {
    /// `load` reads the `authorities`, and the certificate and key of this process's `identity`.
    pub fn new(
        authorities: Option<&Path>,
        identity: Option<(&Path, &Path)>,
        load: impl Fn(Option<&Path>, Option<(&Path, &Path)>) -> Result<T> + Send + Sync + 'static,
    ) -> Result<Renewable<T>> {
        let paths = Paths {
            authorities: authorities.map(Path::to_owned),
            identity: identity.map(|(certificate, key)| (certificate.to_owned(), key.to_owned())),
        };
        let (contents, validity) = (Mutex::new(paths.contents()), paths.validity());
        let current = Arc::new(Mutex::new(load(authorities, identity)?));
        let renewed = current.clone();
        let reload = Box::new(move |paths: &Paths| {
            let identity = paths.identity.as_ref().map(|(certificate, key)| (certificate.as_path(), key.as_path()));
            load(paths.authorities.as_deref(), identity).map(|loaded| *renewed.lock() = loaded)
        });
        let files = Arc::new(Files { paths, contents, reload, health: Mutex::new(Health { validity, refusal: None }) });
        if authorities.is_some() || identity.is_some() {
            watch(&files);
        }
        Ok(Renewable { current, files })
    }

    /// Makes it again now, unless its files cannot be used.
    pub fn renew(&self) {
        let _ = (self.files.reload)(&self.files.paths);
    }

    /// As of the last files that could be used.
    pub fn get(&self) -> T {
        self.current.lock().clone()
    }
}

struct Paths {
    authorities: Option<PathBuf>,
    identity: Option<(PathBuf, PathBuf)>,
}

impl Paths {
    fn all(&self) -> impl Iterator<Item = &PathBuf> {
        self.identity.iter().flat_map(|(certificate, key)| [certificate, key]).chain(&self.authorities)
    }

    fn contents(&self) -> Vec<Option<Vec<u8>>> {
        self.all().map(|path| std::fs::read(path).ok()).collect()
    }

    /// Of whichever expires first: the process's own certificate, or an intermediate one.
    fn validity(&self) -> Option<Validity> {
        let chain = read(&self.identity.as_ref()?.0).ok()?;
        let parsed = chain.iter().filter_map(|certificate| x509_cert::Certificate::from_der(certificate).ok());
        parsed
            .map(|certificate| certificate.tbs_certificate.validity)
            .map(|it| Validity { from: it.not_before.to_system_time(), until: it.not_after.to_system_time() })
            .min_by_key(|validity| validity.until)
    }
}

#[derive(Clone, Copy)]
struct Validity {
    from: SystemTime,
    until: SystemTime,
}

type Reload = Box<dyn Fn(&Paths) -> Result<()> + Send + Sync>;

struct Files {
    paths: Paths,
    /// As they were last read, whether or not they could be used.
    contents: Mutex<Vec<Option<Vec<u8>>>>,
    reload: Reload,
    health: Mutex<Health>,
}

struct Health {
    /// Of the certificate that is in use.
    validity: Option<Validity>,
    /// Why the files that are there now are not.
    refusal: Option<Error>,
}

impl Files {
    /// Files that are half written, or a key that does not yet match, leave the old ones in use.
    fn renew(&self) {
        let contents = self.paths.contents();
        if std::mem::replace(&mut *self.contents.lock(), contents.clone()) == contents {
            return;
        }
        let validity = self.paths.validity();
        match (self.reload)(&self.paths) {
            Ok(()) => {
                *self.health.lock() = Health { validity, refusal: None };
                let paths: Vec<_> = self.paths.all().map(|path| path.display().to_string()).collect();
                tracing::info!("new connections use the renewed {}", paths.join(", "));
            }
            Err(error) => self.health.lock().refusal = Some(error),
        }
    }

    fn warnings(&self, now: SystemTime) -> impl Iterator<Item = String> + use<> {
        let health = self.health.lock();
        let expiry = health.validity.zip(self.paths.identity.as_ref()).and_then(|(validity, (path, _))| {
            let Validity { from, until } = validity;
            let notice = (until.duration_since(from).unwrap_or_default() / 4).min(NOTICE_MAX);
            let (path, at) = (path.display(), humantime::format_rfc3339_seconds(until));
            let verb = if now < until { "expires" } else { "expired" };
            (now + notice >= until)
                .then(|| format!("must have {path} renewed: it {verb} at {at}; replace the file, with no restart"))
        });
        let refusal = health.refusal.as_ref().map(|why| format!("must keep to the old certificates: {why}"));
        expiry.into_iter().chain(refusal)
    }
}

fn in_use() -> Vec<Arc<Files>> {
    let mut in_use = IN_USE.lock();
    in_use.retain(|files| files.strong_count() > 0);
    in_use.iter().filter_map(Weak::upgrade).collect()
}

fn watch(files: &Arc<Files>) {
    static STARTED: Once = Once::new();
    IN_USE.lock().push(Arc::downgrade(files));
    STARTED.call_once(|| {
        // By such a name a worker's watchdog knows that the thread is not the job's.
        if let Err(error) = std::thread::Builder::new().name("tarn:certs".into()).spawn(keep_renewing) {
            tracing::error!("renewed certificates will not be read, because no thread can be started: {error}");
        }
    });
}

fn keep_renewing() {
    let (mut logged, mut logged_at) = (BTreeSet::new(), Instant::now());
    loop {
        std::thread::sleep(READ_INTERVAL);
        in_use().iter().for_each(|files| files.renew());
        if logged_at.elapsed() >= LOG_INTERVAL {
            (logged, logged_at) = (BTreeSet::new(), Instant::now());
        }
        let warnings = warnings();
        warnings.difference(&logged).for_each(|warning| tracing::warn!("this process {warning}"));
        logged = warnings;
    }
}

//! `tarn certs`: certificates and tokens for trying a job on several machines.

use anyhow::{Context, Result};
use rcgen::ExtendedKeyUsagePurpose::{ClientAuth, ServerAuth};
use rcgen::{BasicConstraints, CertificateParams, CertifiedIssuer, DnType, IsCa, KeyPair};
use std::fs::{DirBuilder, OpenOptions};
use std::io::{self, Write};
use std::os::unix::fs::{DirBuilderExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use tarn_connectors::transport::{AUTHORITY_FILE, CERTIFICATE_FILE, CERTIFIED_NAME, KEY_FILE};
use uuid::Uuid;

#[derive(clap::Args)]
pub struct Options {
    /// The folder to write them in
    dir: PathBuf,
}

pub fn run(Options { dir }: Options) -> Result<()> {
    let [authority, certificate, key] = certify()?;
    let token = || Uuid::new_v4().simple().to_string();
    let files = [
        (AUTHORITY_FILE, authority),
        (CERTIFICATE_FILE, certificate),
        (KEY_FILE, key),
        ("admin-token", token()),
        ("read-token", token()),
        ("serve-token", token()),
    ];
    for (name, contents) in files {
        write_new(&dir, name, &contents)
            .with_context(|| format!("cannot write {}; name a new folder", dir.join(name).display()))?;
    }
    let dir = dir.display();
    Ok(writeln!(
        io::stdout(),
        "Copy {dir} to each machine, keep it private, and start every process with:\n\n    \
         export TARN_TLS={dir} TARN_ADMIN_TOKEN=$(cat {dir}/admin-token) TARN_READ_TOKEN=$(cat {dir}/read-token)\n\n\
         `tarn status` and the other commands use those variables too, or TARN_TOKEN. These certificates never expire;\n\
         in production, use ones from your own authority."
    )?)
}

/// An authority, a certificate from it, and that certificate's key. The authority's key is never written anywhere.
fn certify() -> Result<[String; 3]> {
    let mut authority = CertificateParams::default();
    authority.distinguished_name.push(DnType::CommonName, "Tarn test authority");
    authority.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
    let authority = CertifiedIssuer::self_signed(authority, KeyPair::generate()?)?;

    let (mut process, key) = (CertificateParams::new([CERTIFIED_NAME.to_owned()])?, KeyPair::generate()?);
    process.distinguished_name.push(DnType::CommonName, CERTIFIED_NAME);
    process.extended_key_usages = vec![ServerAuth, ClientAuth];
    Ok([authority.pem(), process.signed_by(&key, &authority)?.pem(), key.serialize_pem()])
}

fn write_new(dir: &Path, name: &str, contents: &str) -> io::Result<()> {
    DirBuilder::new().recursive(true).mode(0o700).create(dir)?;
    OpenOptions::new().write(true).create_new(true).mode(0o600).open(dir.join(name))?.write_all(contents.as_bytes())
}

//! Certificates that expire and are renewed, and HTTPS in front of a job.

use crate::*;
use rcgen::{BasicConstraints, CertificateParams, CertifiedIssuer, IsCa, KeyPair, date_time_ymd};
use std::fs;
use std::sync::Arc;
use std::time::UNIX_EPOCH;
use tokio_rustls::TlsAcceptor;
use tokio_rustls::rustls::pki_types::{CertificateDer, PrivateKeyDer, pem::PemObject};
use tokio_rustls::rustls::{ServerConfig, crypto};

const DAY: Duration = Duration::from_hours(24);

/// Writes a new authority, and a certificate from it that is 80 days old. Gives the second in which that expires.
fn issue(folder: &Path, name: &str, days_left: u32) -> u64 {
    let mut authority = CertificateParams::default();
    authority.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
    let authority = CertifiedIssuer::self_signed(authority, KeyPair::generate().unwrap()).unwrap();
    let (mut own, key) = (CertificateParams::new([name.to_owned()]).unwrap(), KeyPair::generate().unwrap());
    let (now, zero) = (Duration::from_secs(UNIX_EPOCH.elapsed().unwrap().as_secs()), date_time_ymd(1970, 1, 1));
    (own.not_before, own.not_after) = (zero + now - 80 * DAY, zero + now + days_left * DAY);
    fs::create_dir_all(folder).unwrap();
    fs::write(folder.join("ca.crt"), authority.pem()).unwrap();
    fs::write(folder.join("tls.crt"), own.signed_by(&key, &authority).unwrap().pem()).unwrap();
    fs::write(folder.join("tls.key"), key.serialize_pem()).unwrap();
    (now + days_left * DAY).as_secs()
}

#[test]
fn a_certificate_is_warned_of_before_it_expires_and_its_renewal_is_used_with_no_restart() {
    let dir = TempDir::new().unwrap();
    let certs = dir.path().join("certs");
    let expiry = issue(&certs, "tarn", 10);
    let mut command = tarn_run_job(dir.path(), &format!("--tls {}", certs.display()), &example("template"), "");
    let launcher = Launcher::start_as(&dir, command.stderr(fs::File::create(dir.path().join("stderr")).unwrap()));
    let await_warning = |text: &str| {
        eventually(text, || launcher.status()["warnings"].to_string().contains(text).then_some(()));
        wait_for_text(&dir.path().join("stderr"), text);
    };
    let await_expiry = |expiry: u64| {
        eventually("the metric has the expiry", || {
            let metrics = String::from_utf8(launcher.request("GET /metrics", &[], b"").1).unwrap();
            metrics.contains(&format!("\ntarn_certificate_expiry_timestamp_seconds {expiry}\n")).then_some(())
        })
    };
    launcher.await_state("running");
    await_warning("tls.crt renewed: it expires at");
    await_expiry(expiry);

    fs::write(certs.join("tls.key"), KeyPair::generate().unwrap().serialize_pem()).unwrap();
    await_warning("must keep to the old certificates");

    await_expiry(issue(&certs, "tarn", 300));
    eventually("the warnings are over", || launcher.status()["warnings"].as_array()?.is_empty().then_some(()));
    // Its successor knows only the new authority.
    let pids = launcher.pids();
    signal(pids[3], Signal::KILL);
    eventually("another worker has joined", || {
        (launcher.pids()[3] != pids[3] && launcher.status()["protected"] == true).then_some(())
    });
    assert_eq!(launcher.pids()[..3], pids[..3]);
}

/// Adds TLS to the server at `behind`, and gives the port.
async fn proxy(certs: PathBuf, behind: String) -> u16 {
    let certificate = CertificateDer::from_pem_file(certs.join("tls.crt")).unwrap();
    let config = ServerConfig::builder_with_provider(crypto::aws_lc_rs::default_provider().into());
    let config = config.with_safe_default_protocol_versions().unwrap().with_no_client_auth();
    let config =
        config.with_single_cert(vec![certificate], PrivateKeyDer::from_pem_file(certs.join("tls.key")).unwrap());
    let acceptor = TlsAcceptor::from(Arc::new(config.unwrap()));
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let port = listener.local_addr().unwrap().port();
    tokio::spawn(async move {
        loop {
            let (handshake, behind) = (acceptor.accept(listener.accept().await.unwrap().0), behind.clone());
            tokio::spawn(async move {
                let (mut client, mut server) = (handshake.await?, tokio::net::TcpStream::connect(behind).await?);
                tokio::io::copy_bidirectional(&mut client, &mut server).await
            });
        }
    });
    port
}

#[test]
fn commands_speak_https_to_a_server_that_a_given_authority_or_the_systems_vouches_for() {
    let (dir, runtime) = (TempDir::new().unwrap(), tokio::runtime::Runtime::new().unwrap());
    let (launcher, certs) = (Launcher::start(&dir, ""), dir.path().join("certs"));
    issue(&certs, "localhost", 10);
    let port = runtime.block_on(proxy(certs.clone(), launcher.url.replace("http://", "")));
    let (url, authority) = (format!("--url https://localhost:{port}"), certs.join("ca.crt"));

    outcome(tarn(&format!("send in {url} --ca-file")).arg(&authority), r#"{"value": "sealed"}"#).unwrap();
    let tail = outcome(tarn(&format!("tail in --no-follow {url}")).env("TARN_CA_FILE", &authority), "").unwrap();
    assert!(tail.contains("sealed"), "{tail}");
    outcome(tarn(&format!("status {url}")).env("SSL_CERT_FILE", &authority), "").unwrap();

    assert_refused(&mut tarn(&format!("status {url}")), "name its authority with --ca-file");
    assert_refused(tarn(&format!("status --url https://127.0.0.1:{port} --ca-file")).arg(&authority), "not valid for");
    assert_refused(&mut tarn(&format!("status {url} --ca-file /nowhere")), "cannot use /nowhere");
}

#[test]
fn a_command_does_not_follow_a_spare_out_of_https_however_that_is_spelt() {
    let (dir, runtime) = (TempDir::new().unwrap(), tokio::runtime::Runtime::new().unwrap());
    issue(dir.path(), "localhost", 10);
    let spare = runtime.block_on(tokio::net::TcpListener::bind("127.0.0.1:0")).unwrap();
    let port = runtime.block_on(proxy(dir.path().into(), spare.local_addr().unwrap().to_string()));
    let refusal = r#"{"error": "it is a spare", "leader": "127.0.0.1:1", "warnings": []}"#;
    let routes = axum::Router::new().fallback((axum::http::StatusCode::SERVICE_UNAVAILABLE, refusal));
    runtime.spawn(axum::serve(spare, routes).into_future());
    for scheme in ["https", "HTTPS", "Https"] {
        let mut command = tarn(&format!("status --url {scheme}://localhost:{port} --ca-file"));
        assert_refused(command.arg(dir.path().join("ca.crt")), "has no TLS");
    }
}

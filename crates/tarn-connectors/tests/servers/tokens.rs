//! Short-lived tokens, which Kafka's own validator of unsigned JWTs accepts until they expire.

// Each test binary uses only part of this.
#![allow(dead_code)]

use base64::Engine;
use base64::prelude::{BASE64_STANDARD, BASE64_URL_SAFE_NO_PAD};
use std::io::{BufRead, BufReader, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, UNIX_EPOCH};

pub const TOKEN_LIFE: Duration = Duration::from_secs(4);

/// Has a `--secure` broker take such tokens too.
pub const BROKER_OPTIONS: [&str; 4] = [
    "--set",
    "sasl.enabled.mechanisms=PLAIN,SCRAM-SHA-256,SCRAM-SHA-512,OAUTHBEARER",
    "--set",
    "listener.name.sasl_ssl.oauthbearer.sasl.jaas.config=org.apache.kafka.common.security.oauthbearer.\
     OAuthBearerLoginModule required unsecuredLoginStringClaim_sub=\"admin\";",
];

/// Gives out tokens for the user `admin`, until it is dropped.
pub struct Issuer {
    /// It always holds a fresh one.
    pub file: PathBuf,
    /// It answers the client `tarn`, whose secret is `hunter2`, for the scope `kafka write`.
    pub url: String,
    is_away: Arc<AtomicBool>,
    _dir: tempfile::TempDir,
}

impl Issuer {
    pub fn start() -> Issuer {
        let (dir, listener) = (tempfile::tempdir().unwrap(), TcpListener::bind("127.0.0.1:0").unwrap());
        let (file, url) = (dir.path().join("token"), format!("http://{}/token", listener.local_addr().unwrap()));
        let issuer = Issuer { file: file.clone(), url, is_away: Arc::default(), _dir: dir };
        let renew = move || {
            let partial = file.with_extension("partial");
            std::fs::write(&partial, token()).and_then(|()| std::fs::rename(&partial, &file)).is_ok()
        };
        assert!(renew());
        let is_away = Arc::downgrade(&issuer.is_away);
        std::thread::spawn(move || {
            while is_away.upgrade().is_some_and(|is_away| is_away.load(Relaxed) || renew()) {
                std::thread::sleep(TOKEN_LIFE / 16);
            }
        });
        let is_away = issuer.is_away.clone();
        std::thread::spawn(move || listener.incoming().flatten().for_each(|it| _ = answer(it, is_away.load(Relaxed))));
        issuer
    }

    /// While it is away, the file goes stale and the endpoint fails.
    pub fn set_away(&self, is_away: bool) {
        self.is_away.store(is_away, Relaxed);
    }
}

fn token() -> String {
    let now = UNIX_EPOCH.elapsed().unwrap();
    let claims = serde_json::json!({"sub": "admin", "iat": now.as_secs(), "exp": (now + TOKEN_LIFE).as_secs()});
    let [header, claims] = [r#"{"alg":"none"}"#, &claims.to_string()].map(|part| BASE64_URL_SAFE_NO_PAD.encode(part));
    format!("{header}.{claims}.")
}

fn answer(mut socket: TcpStream, is_away: bool) -> std::io::Result<()> {
    let mut reader = BufReader::new(&socket);
    let head: Vec<String> = reader.by_ref().lines().map_while(|line| line.ok().filter(|it| !it.is_empty())).collect();
    let length = head.iter().find_map(|line| line.strip_prefix("content-length: ")?.parse().ok());
    let mut form = String::new();
    reader.take(length.unwrap_or(0)).read_to_string(&mut form)?;
    let is_known = head.contains(&format!("authorization: Basic {}", BASE64_STANDARD.encode("tarn:hunter2")));
    let (status, body) = match is_known && form == "grant_type=client_credentials&scope=kafka+write" {
        _ if is_away => (503, serde_json::json!({"error": "temporarily_unavailable"})),
        true => (200, serde_json::json!({"access_token": token(), "expires_in": TOKEN_LIFE.as_secs()})),
        false => (401, serde_json::json!({"error": "invalid_client"})),
    };
    write!(socket, "HTTP/1.0 {status} \r\n\r\n{body}")
}

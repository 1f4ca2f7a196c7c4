//! Bearer tokens for SASL OAUTHBEARER (RFC 7628): where they come from, and keeping one ready.
//!
//! Tokens are renewed in the background when half their life is over, so that no connection, and so no takeover, waits
//! for an identity provider. Having no good token never fails a job: it waits, as it would for a broker.

use super::failure::{Attempt, Failure};
use crate::certificates::client_config;
use crate::kafka::usage;
use crate::{Error, OAuthToken, Result, TokenProvider};
use anyhow::{Context, anyhow, ensure};
use base64::Engine;
use base64::prelude::BASE64_URL_SAFE_NO_PAD;
use serde_json::Value;
use std::path::Path;
use std::process::Stdio;
use std::sync::{Arc, OnceLock};
use std::time::{Duration, SystemTime, UNIX_EPOCH};
use tokio::sync::{Notify, watch};
use tokio::time::{sleep, timeout};

const FETCH_PATIENCE: Duration = Duration::from_secs(30);
/// However short a token's life, or however often brokers refuse it, its source is asked no more often than this.
const REFRESH_MIN: Duration = Duration::from_secs(1);
const REFRESH_MAX: Duration = Duration::from_secs(3600);
/// For a token that does not say when it expires.
const REFRESH_DEFAULT: Duration = Duration::from_secs(60);

impl OAuthToken {
    /// Reads a bare token, or OAuth's JSON answer with `access_token` and perhaps `expires_in`.
    fn parse(text: &str) -> anyhow::Result<OAuthToken> {
        let Ok(Value::Object(answer)) = serde_json::from_str(text) else {
            return Ok(OAuthToken { value: text.trim().to_owned(), expires_at: None });
        };
        let value = answer.get("access_token").and_then(Value::as_str).context("its JSON has no access_token")?;
        let life = answer.get("expires_in").and_then(Value::as_u64).map(Duration::from_secs);
        Ok(OAuthToken { value: value.to_owned(), expires_at: life.and_then(|it| SystemTime::now().checked_add(it)) })
    }

    /// Refuses what would break the login's framing, and fills in the expiry.
    fn checked(self) -> anyhow::Result<OAuthToken> {
        let is_token = !self.value.is_empty() && self.value.bytes().all(|byte| byte.is_ascii_graphic());
        ensure!(is_token, "what it gave is empty, or has characters that no token has");
        Ok(OAuthToken { expires_at: self.expires_at.into_iter().chain(self.jwt_expiry()).min(), ..self })
    }

    fn jwt_expiry(&self) -> Option<SystemTime> {
        let claims = BASE64_URL_SAFE_NO_PAD.decode(self.value.split('.').nth(1)?).ok()?;
        let seconds = serde_json::from_slice::<Value>(&claims).ok()?.get("exp")?.as_f64()?;
        UNIX_EPOCH.checked_add(Duration::try_from_secs_f64(seconds).ok()?)
    }

    fn life_left(&self) -> Option<Duration> {
        self.expires_at.map(|at| at.duration_since(SystemTime::now()).unwrap_or_default())
    }
}

/// Where tokens come from.
#[derive(Clone)]
pub struct TokenSource {
    /// For errors.
    name: String,
    provider: TokenProvider,
}

/// An OpenID Connect client, which gets tokens by the client credentials grant (RFC 6749, section 4.4).
pub struct OidcClient<'a> {
    pub url: reqwest::Url,
    pub id: &'a str,
    pub secret: &'a str,
    pub scope: Option<&'a str>,
    pub authorities: Option<&'a Path>,
}

impl TokenSource {
    pub fn job(provider: TokenProvider) -> TokenSource {
        TokenSource { name: "the job's kafka_oauth_tokens".to_owned(), provider }
    }

    pub fn file(path: &str) -> TokenSource {
        let (name, path) = (format!("the file {path}"), path.to_owned());
        TokenSource::of_text(name, move || {
            let reading = tokio::fs::read_to_string(path.clone());
            async { Ok(reading.await?) }
        })
    }

    /// The command is never shown, since it may hold a secret. Its standard error goes to this process's.
    pub fn command(line: &str) -> TokenSource {
        let line = line.to_owned();
        TokenSource::of_text("sasl.oauthbearer.token.command".to_owned(), move || {
            let mut shell = tokio::process::Command::new("sh");
            let child =
                shell.args(["-c", &line]).stdin(Stdio::null()).stdout(Stdio::piped()).kill_on_drop(true).spawn();
            async {
                let output = child?.wait_with_output().await?;
                ensure!(output.status.success(), "it ended with {}", output.status);
                Ok(String::from_utf8(output.stdout)?)
            }
        })
    }

    pub fn oidc(OidcClient { url, id, secret, scope, authorities }: OidcClient<'_>) -> Result<TokenSource> {
        let name = format!("{}{}", url.origin().ascii_serialization(), url.path());
        let http = reqwest::Client::builder()
            .tls_backend_preconfigured(client_config(&name, authorities, None)?)
            .redirect(reqwest::redirect::Policy::none())
            .pool_max_idle_per_host(0)
            .build()
            .map_err(|why| Error::fatal(format!("cannot set up a client for {name}: {why}")))?;
        let fields = [("grant_type", "client_credentials")].into_iter().chain(scope.map(|scope| ("scope", scope)));
        let form = form_urlencoded::Serializer::new(String::new()).extend_pairs(fields).finish();
        let (id, secret) = (id.to_owned(), secret.to_owned());
        Ok(TokenSource::of_text(name, move || {
            let request = http.post(url.clone()).basic_auth(&id, Some(&secret)).header("accept", "application/json");
            let request = request.header("content-type", "application/x-www-form-urlencoded").body(form.clone());
            async {
                let response = request.send().await.map_err(reqwest::Error::without_url)?;
                let (status, text) = (response.status(), response.text().await?);
                let refusal = || serde_json::from_str::<Value>(&text).unwrap_or_default()["error"].take();
                ensure!(status.is_success(), "it answered {status}, with the error {}", refusal());
                Ok(text)
            }
        }))
    }

    fn of_text<F>(name: String, fetch: impl Fn() -> F + Send + Sync + 'static) -> TokenSource
    where
        F: Future<Output = anyhow::Result<String>> + Send + 'static,
    {
        let provider: TokenProvider = Arc::new(move || {
            let fetching = fetch();
            Box::pin(async { Ok(OAuthToken::parse(&fetching.await?)?) })
        });
        TokenSource { name, provider }
    }

    /// The job's provider runs as a task of its own, so that its panic is one more failed attempt.
    async fn fetch(&self) -> std::result::Result<OAuthToken, String> {
        let provider = self.provider.clone();
        let fetching = tokio::spawn(async move {
            let provided = timeout(FETCH_PATIENCE, provider()).await;
            provided.map_err(|_| anyhow!("no answer in {FETCH_PATIENCE:?}"))?.map_err(anyhow::Error::from_boxed)
        });
        let token = fetching.await.unwrap_or_else(|panic| Err(panic.into())).and_then(OAuthToken::checked);
        token.map_err(|why| format!("cannot get a token for Kafka from {}: {why:#}", self.name))
    }

    async fn keep_fetching(self, latest: watch::Sender<Latest>, refused: Arc<Notify>) {
        let mut _warning = None;
        loop {
            let fetched = self.fetch().await;
            let pause = match &fetched {
                Ok(token) => token.life_left().map_or(REFRESH_DEFAULT, |left| (left / 2).min(REFRESH_MAX)),
                Err(why) => {
                    tracing::warn!("{why}");
                    REFRESH_MIN
                }
            };
            latest.send_modify(|latest| {
                let is_alive = |token: &OAuthToken| token.life_left() != Some(Duration::ZERO);
                if fetched.is_ok() || !matches!(latest, Some(Ok(token)) if is_alive(token)) {
                    *latest = Some(fetched);
                }
            });
            // A call would tell only once it had given up, long after the job has come to a halt.
            _warning = latest.borrow().clone().and_then(|it| it.err()).map(usage::note_lack_of_token);
            tokio::select! {
                () = sleep(pause.max(REFRESH_MIN)) => {}
                _ = async { tokio::join!(sleep(REFRESH_MIN), refused.notified()) } => {}
                () = latest.closed() => return,
            }
        }
    }
}

/// The token to use or why there is none, once the first attempt to get one has ended.
type Latest = Option<std::result::Result<OAuthToken, String>>;

/// One client's tokens.
pub struct Tokens {
    source: TokenSource,
    /// Each as `KEY=VALUE`.
    extensions: Vec<String>,
    latest: OnceLock<watch::Receiver<Latest>>,
    refused: Arc<Notify>,
}

impl Tokens {
    /// It fetches none until the first login.
    pub fn new(source: TokenSource, extensions: Vec<String>) -> Tokens {
        Tokens { source, extensions, latest: OnceLock::new(), refused: Arc::default() }
    }

    /// What a client says to log in.
    pub(super) async fn initial_response(&self) -> Attempt<String> {
        let start = || {
            let (sender, latest) = watch::channel(None);
            tokio::spawn(self.source.clone().keep_fetching(sender, self.refused.clone()));
            latest
        };
        let mut latest = self.latest.get_or_init(start).clone();
        let latest = latest.wait_for(Option::is_some).await.ok().and_then(|latest| latest.clone());
        let token = latest.unwrap_or_else(|| Err("this process is ending".to_owned())).map_err(Failure::Stale)?;
        let extensions: String = self.extensions.iter().map(|extension| format!("{extension}\x01")).collect();
        Ok(format!("n,,\x01auth=Bearer {}\x01{extensions}\x01", token.value))
    }

    /// Notes that a broker has refused a token. It may have been revoked, so another is fetched soon.
    pub(super) fn refusal(&self, why: &str) -> Failure {
        self.refused.notify_one();
        let source = &self.source.name;
        Failure::Stale(format!("Kafka refuses the token from {source}: {why}; check its expiry, audience and scope"))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_token_expires_when_its_claims_or_its_answer_say() {
        let read = |text: &str| OAuthToken::parse(text).and_then(OAuthToken::checked);
        let jwt = format!("e30.{}.", BASE64_URL_SAFE_NO_PAD.encode(r#"{"exp": 7}"#));
        assert_eq!(read(&format!("{jwt}\n")).unwrap().expires_at, Some(UNIX_EPOCH + Duration::from_secs(7)));
        assert_eq!(read("opaque").unwrap().expires_at, None);
        let answered = read(r#"{"access_token": "opaque", "expires_in": 600}"#).unwrap();
        assert!(answered.value == "opaque" && answered.life_left() > Some(Duration::from_secs(300)));
        assert!(["", "two words", "a\x01b", r#"{"token": "a"}"#].iter().all(|text| read(text).is_err()));
    }
}

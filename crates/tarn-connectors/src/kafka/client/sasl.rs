//! Logging in to a broker, by PLAIN (RFC 4616), SCRAM (RFC 5802) or OAUTHBEARER (RFC 7628).

use super::connection::Connection;
use super::failure::{Attempt, Failure};
use super::oauth::Tokens;
use aws_lc_rs::{digest, hmac, pbkdf2};
use base64::Engine;
use base64::prelude::BASE64_STANDARD as BASE64;
use kafka_protocol::messages::{SaslAuthenticateRequest, SaslAuthenticateResponse, SaslHandshakeRequest};
use std::fmt::Display;
use std::num::NonZeroU32;
use std::sync::Arc;
use std::time::Duration;

/// What Kafka allows. Fewer would help an impostor to guess the password, and more would stall this process.
const SCRAM_ITERATIONS: std::ops::RangeInclusive<u32> = 4096..=16384;

#[derive(Clone)]
pub enum Login {
    Password(Credentials),
    Token(Arc<Tokens>),
}

impl Login {
    /// Tells how long the login lasts, if the broker sets a limit.
    pub(super) async fn log_in(&self, connection: &mut Connection) -> Attempt<Option<Duration>> {
        let mechanism = match self {
            Login::Password(credentials) => credentials.mechanism.name,
            Login::Token(_) => "OAUTHBEARER",
        };
        let response = connection.send(&SaslHandshakeRequest::default().with_mechanism(mechanism.into())).await?;
        if response.error_code != 0 {
            return Err(Failure::suspect(format!(
                "cannot log in to Kafka by {mechanism}: this listener offers the mechanisms {:?}; check sasl.mechanism",
                response.mechanisms
            )));
        }
        let last = match self {
            Login::Password(credentials) => credentials.prove(connection).await?,
            Login::Token(tokens) => present_token(tokens, connection).await?,
        };
        Ok((last.session_lifetime_ms > 0).then(|| Duration::from_millis(last.session_lifetime_ms as u64)))
    }
}

async fn present_token(tokens: &Tokens, connection: &mut Connection) -> Attempt<SaslAuthenticateResponse> {
    let request = SaslAuthenticateRequest::default().with_auth_bytes(tokens.initial_response().await?.into());
    let response = connection.send(&request).await?;
    if response.error_code != 0 {
        return Err(tokens.refusal(&response.error_message.unwrap_or_default()));
    }
    // The usual refusal has no error code. It is a challenge, which holds the reason.
    if !response.auth_bytes.is_empty() {
        return Err(tokens.refusal(&String::from_utf8_lossy(&response.auth_bytes)));
    }
    Ok(response)
}

#[derive(Clone, Copy)]
pub struct Mechanism {
    name: &'static str,
    scram: Option<(hmac::Algorithm, pbkdf2::Algorithm)>,
}

impl Mechanism {
    pub fn named(name: &str) -> Option<Mechanism> {
        let all = [
            Mechanism { name: "PLAIN", scram: None },
            Mechanism { name: "SCRAM-SHA-256", scram: Some((hmac::HMAC_SHA256, pbkdf2::PBKDF2_HMAC_SHA256)) },
            Mechanism { name: "SCRAM-SHA-512", scram: Some((hmac::HMAC_SHA512, pbkdf2::PBKDF2_HMAC_SHA512)) },
        ];
        all.into_iter().find(|mechanism| mechanism.name.eq_ignore_ascii_case(name))
    }
}

#[derive(Clone)]
pub struct Credentials {
    pub mechanism: Mechanism,
    pub username: String,
    pub password: String,
}

impl Credentials {
    async fn prove(&self, connection: &mut Connection) -> Attempt<SaslAuthenticateResponse> {
        match self.mechanism.scram {
            Some((mac, derivation)) => self.scram(connection, mac, derivation).await,
            None => self.exchange(connection, format!("\0{}\0{}", self.username, self.password)).await,
        }
    }

    async fn scram(
        &self,
        connection: &mut Connection,
        mac: hmac::Algorithm,
        derivation: pbkdf2::Algorithm,
    ) -> Attempt<SaslAuthenticateResponse> {
        let mut nonce = [0; 24];
        aws_lc_rs::rand::fill(&mut nonce).map_err(|_| self.refused("this machine gave no random bytes"))?;
        let nonce = BASE64.encode(nonce);
        let greeting = format!("n={},r={nonce}", self.username.replace('=', "=3D").replace(',', "=2C"));
        let response = self.exchange(connection, format!("n,,{greeting}")).await?;
        let text = String::from_utf8_lossy(&response.auth_bytes);
        let challenge = Challenge::parse(&text, &nonce).ok_or_else(|| self.refused("its challenge is not valid"))?;

        let sign = |key: &[u8], text: &str| hmac::sign(&hmac::Key::new(mac, key), text.as_bytes()).as_ref().to_vec();
        let mut salted = vec![0; mac.digest_algorithm().output_len()];
        pbkdf2::derive(derivation, challenge.iterations, &challenge.salt, self.password.as_bytes(), &mut salted);
        let answer = format!("c={},r={}", BASE64.encode("n,,"), challenge.nonce);
        let transcript = format!("{greeting},{text},{answer}");
        let client_key = sign(&salted, "Client Key");
        let signature = sign(digest::digest(mac.digest_algorithm(), &client_key).as_ref(), &transcript);
        let proof: Vec<u8> = client_key.iter().zip(signature).map(|(key, signature)| key ^ signature).collect();

        let response = self.exchange(connection, format!("{answer},p={}", BASE64.encode(proof))).await?;
        let expected = format!("v={}", BASE64.encode(sign(&sign(&salted, "Server Key"), &transcript)));
        if !response.auth_bytes.starts_with(expected.as_bytes()) {
            return Err(self.refused("the broker did not prove that it knows the password"));
        }
        Ok(response)
    }

    async fn exchange(&self, connection: &mut Connection, text: String) -> Attempt<SaslAuthenticateResponse> {
        let response = connection.send(&SaslAuthenticateRequest::default().with_auth_bytes(text.into())).await?;
        if response.error_code != 0 {
            return Err(self.refused(response.error_message.unwrap_or_default()));
        }
        Ok(response)
    }

    fn refused(&self, why: impl Display) -> Failure {
        let (username, mechanism) = (&self.username, self.mechanism.name);
        Failure::suspect(format!(
            "cannot log in to Kafka as {username:?} by {mechanism}: {why}; check the sasl.* options"
        ))
    }
}

/// The broker's first SCRAM message.
struct Challenge<'a> {
    nonce: &'a str,
    salt: Vec<u8>,
    iterations: NonZeroU32,
}

impl<'a> Challenge<'a> {
    fn parse(text: &'a str, client_nonce: &str) -> Option<Challenge<'a>> {
        let field = |name| text.split(',').find_map(|field| field.strip_prefix(name));
        Some(Challenge {
            nonce: field("r=").filter(|nonce| nonce.starts_with(client_nonce))?,
            salt: BASE64.decode(field("s=")?).ok()?,
            iterations: NonZeroU32::new(field("i=")?.parse().ok().filter(|count| SCRAM_ITERATIONS.contains(count))?)?,
        })
    }
}

#[cfg(test)]
mod fuzz {
    use super::*;
    use tarn_fuzz::Fuzz;

    #[test]
    fn challenges() {
        Fuzz::new("SCRAM challenges")
            .examples(["r=nonce1,s=c2FsdA==,i=4096"])
            .run(|text| Challenge::parse(&String::from_utf8_lossy(text), "nonce").is_some());
    }
}

//! The hook through which a job supplies bearer tokens. It is apart from Kafka's client, which a job may be built without.

use futures::future::BoxFuture;
use std::sync::Arc;
use std::time::SystemTime;

/// A bearer token with which to log in to Kafka. It is a secret, and so it has no `Debug`.
#[derive(Clone)]
pub struct OAuthToken {
    /// The token, as the broker wants it.
    pub value: String,
    /// When it expires. With `None`, that is read from the token if it is a JWT, or else it is renewed every minute.
    pub expires_at: Option<SystemTime>,
}

/// Gives a new token each time that it is called.
pub type TokenProvider = Arc<dyn Fn() -> BoxFuture<'static, Provided> + Send + Sync>;
type Provided = std::result::Result<OAuthToken, Box<dyn std::error::Error + Send + Sync>>;

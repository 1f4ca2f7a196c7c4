//! What a job's code can say about its Kafka: where new sources start, and where tokens come from.

use crate::{Error, Job};
use std::sync::Arc;
use tarn_connectors::{OAuthToken, StartingOffsets};

impl Job {
    /// Says where the source named `stage` starts, which is otherwise at the earliest offsets.
    ///
    /// It counts only for a new source: one of a new job, one that an upgrade adds, or one whose place has been
    /// [discarded](Self::discard). The offsets are looked up once and kept in the control store. So no takeover,
    /// rollback or restart moves them, even with another setting. Partitions that are added later are read whole.
    ///
    /// It has no effect on a [`TestRun`](crate::testing::TestRun), whose input is empty when the job starts.
    ///
    /// ```
    /// use tarn::{Job, StartingOffsets, format::Json};
    ///
    /// let job = Job::new("scoring");
    /// job.source::<u64>("read", "payments", Json).sink("scores", Json);
    /// // Goes on where the application that it replaces stopped.
    /// job.starting_offsets("read", StartingOffsets::group_or("old-scoring", StartingOffsets::Earliest));
    /// # job.build()?;
    /// # Ok::<(), tarn::Error>(())
    /// ```
    pub fn starting_offsets(&self, stage: &str, offsets: StartingOffsets) {
        self.graph.borrow_mut().starting_offsets.insert(stage.to_owned(), offsets);
    }

    /// Has `provider` make the tokens for `--kafka-option sasl.mechanism=OAUTHBEARER`, as Amazon MSK's IAM needs.
    ///
    /// Each process calls it, on a Tokio runtime, for its first token and whenever half of a token's life is over.
    /// After an error it is called again each second, and the last token is used while it lasts. An option that names
    /// another source of tokens overrides it.
    ///
    /// ```
    /// use std::time::{Duration, UNIX_EPOCH};
    /// use tarn::{Job, OAuthToken};
    /// # async fn generate_auth_token(_: &str) -> std::io::Result<(String, i64)> { Ok((String::new(), 0)) }
    ///
    /// let job = Job::new("scoring");
    /// job.kafka_oauth_tokens(|| async {
    ///     // The crate aws-msk-iam-sasl-signer has such a function.
    ///     let (value, expiry_ms) = generate_auth_token("eu-west-1".into()).await?;
    ///     Ok(OAuthToken { value, expires_at: Some(UNIX_EPOCH + Duration::from_millis(expiry_ms as u64)) })
    /// });
    /// ```
    pub fn kafka_oauth_tokens<F>(&self, provider: impl Fn() -> F + Send + Sync + 'static)
    where
        F: Future<Output = Result<OAuthToken, Error>> + Send + 'static,
    {
        self.graph.borrow_mut().token_provider = Some(Arc::new(move || Box::pin(provider())));
    }
}

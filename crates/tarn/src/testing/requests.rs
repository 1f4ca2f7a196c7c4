//! Calling a job's endpoints in a test run.

use super::TestRun;
use crate::Error;
use crate::format::RawMessage;
use serde_json::Value;
use std::time::{Duration, Instant};
use tarn_plan::endpoint::messages::{Identity, Label, REPLY_HEADER, Verdict, error_json};

/// What the caller of an [endpoint](crate::Job::serve) gets.
#[derive(Clone, Debug, PartialEq)]
pub struct Response {
    /// 200 for an answer or the fallback, 400 for a bad request, and 409 for an id that another request has.
    pub status: u16,
    /// The answer, the fallback or `{"error": ...}`.
    pub body: Value,
    /// Whether the job gave no answer.
    pub is_fallback: bool,
}

impl TestRun {
    /// Does what a gateway does for `POST /serve/ENDPOINT`, and takes the steps that this needs.
    ///
    /// It gives the fallback if the job has no answer by then. A job with lookups gets until the endpoint's deadline, by the
    /// real clock. The test's clock does not move, so if the answer waits for a timer, advance that and send a retry.
    pub fn request(&mut self, endpoint: &str, body: impl AsRef<[u8]>) -> Result<Response, Error> {
        let served = self.endpoints.iter().find(|served| served.name == endpoint).cloned();
        let served = served.ok_or_else(|| format!("the job does not serve {endpoint:?}"))?;
        let reply = |verdict: Verdict, body: &[u8]| {
            Ok(Response { status: verdict.status(), body: serde_json::from_slice(body)?, is_fallback: false })
        };
        let Identity { id, digest, key } = match Identity::of(body.as_ref(), &served.id_field, &served.order) {
            Ok(identity) => identity,
            Err(why) => return reply(Verdict::Invalid, error_json(&why).as_bytes()),
        };
        let verdict_in = |message: &RawMessage| {
            let header = message.headers.iter().find(|header| header.name == REPLY_HEADER)?;
            Label::parse(header.value.as_ref()?).filter(|label| label.digest == digest).map(|label| label.verdict)
        };
        let earlier_count = self.written(&served.replies);
        self.send(&served.requests, Some(key.as_bytes()), body.as_ref());
        let has_lookup = self.plan.vertices.iter().any(|vertex| vertex.has_lookup);
        // Only the time between steps counts, since a step with faults may take long.
        let mut patience = if has_lookup { served.deadline } else { Duration::ZERO };
        loop {
            self.step()?;
            let mut replies = self.outputs[&served.replies].iter().skip(earlier_count);
            if let Some(response) = replies.find_map(|message| Some(reply(verdict_in(message)?, &message.value))) {
                return response;
            }
            if patience.is_zero() {
                return Ok(Response { status: 200, body: served.fallback_for(&id), is_fallback: true });
            }
            let paused = Instant::now();
            std::thread::sleep(Duration::from_millis(1));
            patience = patience.saturating_sub(paused.elapsed());
        }
    }
}

//! Receiving a request's body, within bounds on its size, its time, and the memory that it shares with others.

use axum::Json;
use axum::body::Body;
use axum::http::{StatusCode, header};
use axum::response::{IntoResponse, Response};
use bytesize::ByteSize;
use futures::StreamExt;
use std::sync::Arc;
use std::time::Duration;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// A body holds room while it arrives, so it may not dawdle.
const PATIENCE: Duration = Duration::from_secs(30);

/// Why a body was not taken.
#[derive(Debug)]
pub(crate) struct Refusal(pub StatusCode, pub String);

impl IntoResponse for Refusal {
    fn into_response(self) -> Response {
        let retry = (self.0 == StatusCode::TOO_MANY_REQUESTS).then_some([(header::RETRY_AFTER, "1")]);
        (self.0, retry, Json(serde_json::json!({ "error": self.1 }))).into_response()
    }
}

/// Gives the body, and a permit of `room` for each of its bytes and of `overhead_bytes`.
///
/// It reads on after a refusal, because a client that is still sending may never see an early answer.
pub(crate) async fn receive(
    body: Body,
    bytes_max: usize,
    room: &Arc<Semaphore>,
    overhead_bytes: usize,
) -> Result<(Vec<u8>, OwnedSemaphorePermit), Refusal> {
    let take_room = |bytes: usize| {
        let why = "too many requests are arriving or waiting to be stored; try again shortly";
        room.clone()
            .try_acquire_many_owned(bytes as u32)
            .map_err(|_| Refusal(StatusCode::TOO_MANY_REQUESTS, why.into()))
    };
    let (mut kept, mut chunks) = (take_room(overhead_bytes).map(|held| (Vec::new(), held)), body.into_data_stream());
    let reading = async {
        while let Some(chunk) = chunks.next().await {
            let chunk = chunk.map_err(|why| Refusal(StatusCode::BAD_REQUEST, format!("the body broke off: {why}")))?;
            kept = kept.and_then(|(mut bytes, mut held)| {
                if bytes.len() + chunk.len() > bytes_max {
                    let why = format!(
                        "the body is too large; a request may have {:.0}, so split it",
                        ByteSize(bytes_max as u64)
                    );
                    return Err(Refusal(StatusCode::PAYLOAD_TOO_LARGE, why));
                }
                held.merge(take_room(chunk.len())?);
                bytes.extend_from_slice(&chunk);
                Ok((bytes, held))
            });
        }
        kept
    };
    let too_slow = |_| Refusal(StatusCode::REQUEST_TIMEOUT, format!("the body took over {PATIENCE:?}"));
    tokio::time::timeout(PATIENCE, reading).await.map_err(too_slow)?
}

//! Any bytes at all, as greetings, as what workers and coordinators tell each other, and as HTTP headers.

use crate::golden::{HANDSHAKE_CALLS, NOTICE};
use crate::guard::admit;
use crate::net::{self, CONTROL_BYTES_MAX, Call, FromWorker, Greeting, Notice, ToWorker, Welcome};
use crate::settings::Security;
use axum::http::{HeaderMap, HeaderValue, Method, header};
use futures::FutureExt;
use serde::de::DeserializeOwned;
use tarn_fuzz::Fuzz;
use tarn_plan::program::Plan;
use tarn_protocol::{Assignment, wire};

/// Reads `contents` as if they had a header, and then with a right one.
fn read<T: DeserializeOwned>(contents: &[u8]) -> Option<T> {
    let read = |mut bytes: &[u8]| net::read(&mut bytes, CONTROL_BYTES_MAX).now_or_never()?.ok();
    read(contents).or_else(|| read(&wire::packet_of(contents)))
}

#[test]
fn greetings() {
    Fuzz::new("greetings and welcomes").run_as::<Greeting>(|contents| {
        let _ = read::<Welcome>(contents);
        read::<Greeting>(contents).is_some()
    });
    Fuzz::new("calls").examples(HANDSHAKE_CALLS).run(|text| serde_json::from_slice::<Call>(text).is_ok());
}

#[test]
fn what_a_worker_says() {
    Fuzz::new("what a worker tells a coordinator")
        .run_as::<FromWorker>(|contents| read::<FromWorker>(contents).is_some());
}

#[test]
fn what_a_coordinator_says() {
    let last = Assignment { members: vec![Default::default()], tasks: vec![Default::default()], ..Default::default() };
    Fuzz::new("what a coordinator tells a worker").run_as::<ToWorker>(|contents| match read(contents) {
        Some(ToWorker::Amend(amendment)) => amendment.apply(&last).is_ok(),
        other => other.is_some(),
    });
}

#[test]
fn notices() {
    Fuzz::new("notices").examples([NOTICE]).run(|text| !Notice::decode_all(&[text.to_vec().into()]).is_empty());
}

#[test]
fn saved_plans() {
    let vertex = r#"{"stages":["a"],"source":"in","shape":{"parallelism":2,"upstreams":[0],"sink":true}}"#;
    let plan = format!(r#"{{"name":"job","vertices":[{vertex}],"outputs":["out"]}}"#);
    let outline = |text: &[u8]| serde_json::from_slice::<Plan>(text).map(|plan| crate::job::outline(&plan));
    Fuzz::new("saved plans").examples([plan]).run(|text| outline(text).is_ok());
}

#[test]
fn http_headers() {
    let open = Security {
        tls: None,
        admin_token: None,
        read_token: None,
        serve_token: None,
        gateway_tls: None,
        encrypted_network: false,
        insecure: false,
    };
    let locked = Security { admin_token: "token".parse().ok(), ..open.clone() };
    let examples = ["localhost:1\nBearer token\nhttp://localhost:1", "[::1]:1\nBasic YTp0b2tlbg==", "10.0.0.1"];
    Fuzz::new("HTTP headers").examples(examples).run(|input| {
        let values = input.split(|byte| *byte == b'\n').filter_map(|value| HeaderValue::from_bytes(value).ok());
        let headers: HeaderMap =
            [header::HOST, header::AUTHORIZATION, header::ORIGIN].into_iter().zip(values).collect();
        let has_host = headers.contains_key(header::HOST);
        admit(&locked, &Method::POST, "/", &headers).is_ok()
            | (admit(&open, &Method::POST, "/", &headers).is_ok() && has_host)
    });
}

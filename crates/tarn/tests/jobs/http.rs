//! The HTTP lookup, against a real server.

use crate::{Outcome, send, take};
use axum::extract::{Path, State};
use axum::http::{HeaderMap, StatusCode};
use std::collections::BTreeSet;
use std::sync::{Arc, Mutex};
use tarn::format::Json;
use tarn::http::{Http, Refusal, Request};
use tarn::testing::TestRun;
use tarn::{Job, Lookup};
use tokio::runtime::Runtime;

/// The name and idempotency key of each request so far.
type Seen = Arc<Mutex<Vec<(String, String)>>>;

async fn answer(
    State(seen): State<Seen>,
    Path(name): Path<String>,
    headers: HeaderMap,
    body: String,
) -> (StatusCode, String) {
    assert_eq!(headers["authorization"], "secret");
    let mut seen = seen.lock().unwrap();
    seen.push((name.clone(), headers["idempotency-key"].to_str().unwrap().to_owned()));
    match name.as_str() {
        "busy" if seen.len() <= 2 => (StatusCode::SERVICE_UNAVAILABLE, String::new()),
        "slow" if seen.len() == 1 => (StatusCode::GATEWAY_TIMEOUT, String::new()),
        "slow" | "taken" if seen.len() <= 3 || name == "taken" => (StatusCode::CONFLICT, String::new()),
        "absent" => (StatusCode::NOT_FOUND, "no such thing".to_owned()),
        "garbled" => (StatusCode::OK, "<html>".to_owned()),
        "huge" => (StatusCode::OK, format!("{:?}", "x".repeat(2 << 20))),
        "posted" => (StatusCode::OK, body),
        _ => (StatusCode::OK, format!("{name:?}")),
    }
}

fn start(server: &Runtime) -> Result<(TestRun, Seen), tarn::Error> {
    let (listener, seen) = (server.block_on(tokio::net::TcpListener::bind("127.0.0.1:0"))?, Seen::default());
    let api =
        Http::<String>::new(&format!("http://{}/v1/", listener.local_addr()?))?.header("authorization", "secret")?;
    let routes = axum::Router::new().route("/v1/things/{name}", axum::routing::any(answer)).with_state(seen.clone());
    server.spawn(axum::serve(listener, routes).into_future());

    let ask = |name: &String| match name.as_str() {
        "posted" | "slow" | "taken" => Some(Request::post(["things", name], &"a body")),
        _ => Some(Request::get(["things", name]).query("of", name)),
    };
    let job = Job::new("test");
    let keyed = job.source("read", "in", Json).key_by(|_: &String| ());
    keyed.lookup("ask", Lookup::new(api), ask, |_, outcome| outcome).sink("out", Json);
    Ok((TestRun::new(job, 1)?, seen))
}

fn answers(run: &mut TestRun, count: usize) -> Result<Vec<Result<String, u16>>, tarn::Error> {
    run.step_until(|run| run.written("out") >= count)?;
    let answer = |outcome: tarn::Outcome<Result<String, Refusal>>| match outcome {
        tarn::Outcome::Answered(answer) => answer.map_err(|refusal| refusal.status),
        other => panic!("{other:?}"),
    };
    Ok(take(run, "out").into_iter().map(answer).collect())
}

#[test]
fn each_kind_of_answer_is_final_and_a_replay_asks_for_none_again() -> Outcome {
    let server = Runtime::new()?;
    let (mut run, seen) = start(&server)?;
    send(&mut run, "in", ["a/b?c", "posted", "absent", "garbled", "huge", ".."]);
    assert_eq!(answers(&mut run, 6)?, [Ok("a/b?c".into()), Ok("a body".into()), Err(404), Err(200), Err(200), Err(0)]);
    run.crash()?;
    send(&mut run, "in", ["last"]);
    answers(&mut run, 1)?;
    assert_eq!(seen.lock().unwrap().len(), 6);
    Ok(())
}

#[test]
fn a_record_has_one_idempotency_key_through_errors_a_rollback_and_a_takeover() -> Outcome {
    let server = Runtime::new()?;
    let (mut run, seen) = start(&server)?;
    send(&mut run, "in", ["busy"]);
    run.roll_back()?;
    run.step()?;
    run.crash()?;
    assert_eq!(answers(&mut run, 1)?, [Ok("busy".into())]);
    let seen = seen.lock().unwrap();
    assert!(seen.len() >= 3 && BTreeSet::from_iter(seen.iter()).len() == 1, "{seen:?}");
    Ok(())
}

#[test]
fn a_conflict_is_final_unless_an_earlier_attempt_may_be_its_cause() -> Outcome {
    let server = Runtime::new()?;
    let (mut run, seen) = start(&server)?;
    for (name, answer) in [("slow", Ok("slow".into())), ("taken", Err(409))] {
        send(&mut run, "in", [name]);
        assert_eq!(answers(&mut run, 1)?, [answer]);
    }
    assert_eq!(seen.lock().unwrap().len(), 5);
    Ok(())
}

//! Endpoints, without HTTP: what is scored, and who gets which answer.

use serde::{Deserialize, Serialize};
use serde_json::json;
use std::collections::{BTreeMap, HashMap};
use std::time::Duration;
use tarn::format::{Json, Message, RawMessage};
use tarn::testing::{Response, TestRun};
use tarn::{Either, Endpoint, Id, Job};

type Outcome = Result<(), tarn::Error>;

const REMEMBER: Duration = Duration::from_secs(60);
const SECOND: Duration = Duration::from_secs(1);

#[derive(Clone, Serialize, Deserialize)]
struct Visit {
    id: Id,
    page: u8,
}

/// Page 0 panics, and page 1 is filtered out.
fn visits() -> Job {
    let job = Job::new("visits");
    job.serve::<Visit>(Endpoint::new("visit").remember(REMEMBER).fallback(json!({"count": 0})))
        .filter("open", |visit, _| 1 / visit.page == 0)
        .key_by(|visit| visit.page)
        .map_with_state("count", |visit, count: &mut u64, cx| {
            *count += 1;
            json!({"id": visit.id, "count": count, "draw": cx.random()})
        })
        .reply("visit");
    job
}

fn visit(run: &mut TestRun, id: impl Serialize, page: u8) -> Response {
    run.request("visit", json!({"id": id, "page": page}).to_string()).unwrap()
}

/// Lets time pass for a job that keeps running.
fn pass(run: &mut TestRun, time: Duration) -> Outcome {
    (0..time.as_secs().div_ceil(5)).try_for_each(|_| {
        run.advance(5 * SECOND);
        run.step()
    })
}

#[test]
fn each_id_is_scored_once_and_keeps_its_answer_through_faults_and_rescales() -> Outcome {
    for seed in 0..4 {
        let (mut run, mut random) = (TestRun::with_faults(visits(), 2, seed)?, fastrand::Rng::with_seed(seed));
        let mut answers = BTreeMap::new();
        for round in 0..40 {
            let (id, page) = (random.u8(..12), random.u8(2..4));
            // As from a gateway that appends twice, or a second caller.
            if random.bool() {
                run.send("visit-requests", None, format!(r#"{{ "page": {page}, "id": {id} }}"#).as_bytes());
            }
            let response = visit(&mut run, id, page);
            match answers.get(&id) {
                Some((first_page, first)) if *first_page == page => assert_eq!(response, *first),
                Some(_) => assert_eq!(response.status, 409),
                None => {
                    assert_eq!(response.body["count"], 1 + answers.values().filter(|(it, _)| *it == page).count());
                    answers.insert(id, (page, response));
                }
            }
            if round % 15 == 14 {
                run = run.restart_as(visits(), random.u32(1..4))?;
            }
        }
    }
    Ok(())
}

#[test]
fn a_string_and_a_number_are_two_ids_and_come_back_as_they_were_sent() -> Outcome {
    let mut run = TestRun::new(visits(), 2)?;
    for (count, id) in (1..).zip([json!(7), json!("7"), json!(-7), json!(7.5), json!(u64::MAX), json!("\"é\n")]) {
        let Response { body, .. } = visit(&mut run, &id, 2);
        assert_eq!((&body["id"], &body["count"]), (&id, &json!(count)));
    }
    Ok(())
}

#[test]
fn a_request_that_does_not_fit_is_told_why_and_leaves_its_id_free() -> Outcome {
    let mut run = TestRun::new(visits(), 2)?;
    for (body, words) in [
        (r#"{"id": 1}"#, "missing field `page`"),
        (r#"{"id": 1, "page": "two"}"#, "field `page`: invalid type"),
        (r#"{"id": 1, "page": 256}"#, "field `page`: invalid value"),
        (r#"{"page": 2}"#, "missing field `id`"),
        (r#"{"id": 1, "#, "not valid JSON"),
    ] {
        let Response { status, body, .. } = run.request("visit", body)?;
        assert!(status == 400 && body["error"].as_str().unwrap().contains(words), "{status} {body}");
    }
    run.send("visit-requests", None, b"from a producer that is no gateway");
    assert_eq!(visit(&mut run, 1, 2).body["count"], 1);
    assert_eq!(run.written("visits-failed"), 1);
    Ok(())
}

#[test]
fn a_request_that_fails_or_is_filtered_out_gets_the_fallback_and_is_not_tried_again() -> Outcome {
    let mut run = TestRun::new(visits(), 2)?;
    for page in [0, 1, 0, 1] {
        let body = json!({"id": page, "count": 0, "fallback": true});
        assert_eq!(visit(&mut run, page, page), Response { status: 200, body, is_fallback: true });
    }
    assert_eq!(run.written("visits-failed"), 1);
    Ok(())
}

#[test]
fn a_stage_that_no_request_reaches_has_dead_letters_only_if_the_job_asks_for_them() -> Outcome {
    for stream in [None, Some("failed")] {
        let job = visits();
        job.source::<u64>("read", "entries", Json).sink("books", Json);
        stream.into_iter().for_each(|stream| job.dead_letters(stream));
        let mut run = TestRun::new(job, 2)?;
        run.send("entries", None, b"nonsense");
        match stream {
            None => assert!(run.step().unwrap_err().to_string().contains("call Job::dead_letters")),
            Some(stream) => assert_eq!(run.step().map(|()| run.written(stream))?, 1),
        }
    }
    Ok(())
}

#[test]
fn an_id_is_free_after_the_stated_time_and_its_state_goes() -> Outcome {
    let mut run = TestRun::new(visits(), 1)?;
    let first = visit(&mut run, 1, 2);
    pass(&mut run, REMEMBER)?;
    assert_eq!(visit(&mut run, 1, 2), first);
    run.advance(SECOND);
    let second = visit(&mut run, 1, 3);
    assert!(second.body["count"] == 1 && second != first);
    // The first request's timers fire meanwhile.
    pass(&mut run, REMEMBER)?;
    assert_eq!(visit(&mut run, 1, 3), second);

    (2..100u8).for_each(|id| drop(visit(&mut run, id, 1 + id % 2)));
    assert!(run.rows()? > 196);
    pass(&mut run, 12 * REMEMBER)?;
    assert!(run.rows()? < 20, "{}", run.rows()?);
    Ok(())
}

#[test]
fn a_retry_that_was_sent_in_time_is_not_scored_however_long_the_job_stood_still() -> Outcome {
    let mut run = TestRun::new(visits(), 2)?;
    let (first, sent_ms) = (visit(&mut run, 1, 2), run.now_us() / 1000 + 50);
    run.advance(100 * REMEMBER);
    run.step()?;
    let retry = Message::new(None, br#"{"id": 1, "page": 2}"#).into();
    run.send_message("visit-requests", &RawMessage { timestamp_ms: Some(sent_ms), ..retry });
    run.step()?;
    assert_eq!(run.take_text("visit-replies"), vec![first.body.to_string(); 2]);
    Ok(())
}

#[test]
fn an_answer_that_comes_after_its_id_was_used_again_goes_to_nobody() -> Outcome {
    let job = Job::new("slow");
    job.serve::<Visit>(Endpoint::new("visit").remember(REMEMBER))
        .key_by(|visit| visit.page)
        .process_with_timers(
            "dawdle",
            |visit, held: &mut Option<Visit>, cx| {
                cx.set_timer(3 * REMEMBER);
                held.replace(visit)
            },
            |held, _| held.take(),
        )
        .reply("visit");
    let mut run = TestRun::new(job, 2)?;
    assert!(visit(&mut run, 1, 2).is_fallback);
    pass(&mut run, 5 * REMEMBER / 2)?;
    for _ in 0..6 {
        assert_eq!(visit(&mut run, 1, 3).status, 409);
        pass(&mut run, 40 * SECOND)?;
    }
    Ok(())
}

#[test]
fn a_second_answer_is_not_kept_for_the_next_request_with_its_id() -> Outcome {
    let job = Job::new("visits");
    job.serve::<Visit>(Endpoint::new("visit").remember(REMEMBER)).reply("visit");
    job.source::<Visit>("read", "afterthoughts", Json).reply("visit");
    let mut run = TestRun::new(job, 2)?;
    assert_eq!(visit(&mut run, 7, 2).body["page"], 2);
    pass(&mut run, REMEMBER - 5 * SECOND)?;
    run.send("afterthoughts", None, br#"{"id": 7, "page": 2}"#);
    run.step()?;
    pass(&mut run, 10 * SECOND)?;
    assert_eq!(visit(&mut run, 7, 3).body["page"], 3);
    Ok(())
}

#[test]
fn several_streams_may_answer_and_the_first_answer_counts() -> Outcome {
    #[derive(Clone, Serialize, Deserialize)]
    struct Order {
        key: uuid::Uuid,
        count: u8,
    }
    let job = Job::new("orders");
    let (empty, others) = job
        .serve::<Order>(Endpoint::new("order").id_field("key"))
        .split("check", |order, _| if order.count == 0 { Either::Left(order) } else { Either::Right(order) });
    empty.reply("order");
    others.flat_map("each", |order, _| (1..=order.count).map(move |count| Order { count, ..order })).reply("order");
    let mut run = TestRun::with_faults(job, 2, 0)?;
    for (count, answer) in [(0, 0), (3, 1), (3, 1)] {
        // The job's type writes a UUID in lower case.
        let order = json!({"key": format!("ABCDEF0{count}-0000-0000-0000-000000000000"), "count": count});
        assert_eq!(run.request("order", order.to_string())?.body["count"], answer);
    }
    assert_eq!(run.written("order-replies"), 3);
    Ok(())
}

#[test]
fn mistakes_in_an_endpoint_are_named() {
    let job = Job::new("careless");
    job.serve::<Visit>(Endpoint::new("a/b").deadline(Duration::ZERO).fallback("approve")).sink("out", Json);
    let visits = job.serve::<Visit>(Endpoint::new("visit").remember(Duration::ZERO));
    visits.map("table", |_, _| HashMap::from([(1u8, 1u8)])).reply("vist");
    let error = job.build().err().unwrap().to_string();
    for words in
        ["needs a name", "deadline of 0ns", "no JSON object", "would forget", "HashMap", "spelling", "nothing answers"]
    {
        assert!(error.contains(words), "{words}: {error}");
    }
}

mod known_issues {
    use super::*;

    #[test]
    #[should_panic(expected = "the caller got an answer to the id's former request")]
    fn a_second_answer_after_the_id_was_forgotten_is_not_given_to_its_next_request() {
        let job = Job::new("visits");
        job.serve::<Visit>(Endpoint::new("visit").remember(REMEMBER)).reply("visit");
        job.source::<Visit>("read", "afterthoughts", Json).reply("visit");
        let mut run = TestRun::new(job, 2).unwrap();
        assert_eq!(visit(&mut run, 7, 2).body["page"], 2);
        pass(&mut run, REMEMBER + 5 * SECOND).unwrap();
        run.send("afterthoughts", None, br#"{"id": 7, "page": 2}"#);
        run.step().unwrap();
        assert_eq!(visit(&mut run, 7, 3).body["page"], 3, "the caller got an answer to the id's former request");
    }
}

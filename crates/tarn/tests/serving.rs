//! Endpoints, without HTTP: what is scored, and who gets which answer.

use serde::{Deserialize, Serialize};
use serde_json::json;
use std::collections::{BTreeMap, HashMap};
use std::time::Duration;
use tarn::format::{Json, Message, RawMessage};
use tarn::testing::{Response, TestRun};
use tarn::{DeadLetter, Either, Endpoint, Id, Job};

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

fn send_at(run: &mut TestRun, sent_us: u64, id: u8) {
    let request = Message::new(None, json!({"id": id, "page": 2}).to_string().as_bytes()).into();
    run.send_message("visit-requests", &RawMessage { timestamp_ms: Some(sent_us / 1000), ..request });
}

fn reasons(run: &mut TestRun) -> Vec<String> {
    Vec::from_iter(
        run.take_text("visits-failed").iter().map(|it| serde_json::from_str::<DeadLetter>(it).unwrap().reason),
    )
}

#[test]
fn a_retry_that_was_sent_in_time_is_not_scored_however_long_the_job_stood_still() -> Outcome {
    for (seconds, is_stored_first) in (60..200).step_by(3).chain([6000]).flat_map(|it| [(it, true), (it, false)]) {
        let mut run = TestRun::new(visits(), 2)?;
        let (first, sent_us) = (visit(&mut run, 1, 2), run.now_us() + 50_000);
        if is_stored_first {
            send_at(&mut run, sent_us, 1);
        }
        run.advance(seconds * SECOND);
        if !is_stored_first {
            run.step()?;
            send_at(&mut run, sent_us, 1);
        }
        run.step()?;
        assert_eq!(run.take_text("visit-replies"), vec![first.body.to_string(); 2]);
    }
    Ok(())
}

#[test]
fn the_same_body_is_a_retry_while_its_id_is_kept_whatever_its_stamp() -> Outcome {
    let mut run = TestRun::new(visits(), 2)?;
    let (first, sent_us) = (visit(&mut run, 1, 2), 2 * run.now_us());
    send_at(&mut run, sent_us, 1);
    run.advance(100 * REMEMBER);
    run.step()?;
    assert_eq!(run.take_text("visit-replies"), vec![first.body.to_string(); 2]);
    Ok(())
}

#[test]
fn a_retry_that_reaches_the_store_after_its_id_was_forgotten_is_a_dead_letter() -> Outcome {
    let mut run = TestRun::with_faults(visits(), 2, 1)?;
    let sent_us = run.now_us();
    visit(&mut run, 1, 2);
    pass(&mut run, 10 * REMEMBER)?;
    for parallelism in [3, 1, 2] {
        // The last moment at which it is a retry.
        send_at(&mut run, sent_us + REMEMBER.as_micros() as u64, 1);
        run.step()?;
        assert!(reasons(&mut run)[0].contains("may have been scored and forgotten"));
        run = run.restart_as(visits(), parallelism)?;
    }
    assert_eq!(visit(&mut run, 2, 2).body["count"], 2);
    Ok(())
}

#[test]
fn a_corrected_request_is_answered_once_its_id_is_free() -> Outcome {
    let mut run = TestRun::new(visits(), 2)?;
    assert!(visit(&mut run, 1, 1).is_fallback);
    pass(&mut run, REMEMBER + 5 * SECOND)?;
    for _retry in 0..2 {
        assert_eq!(visit(&mut run, 1, 2).body["count"], 1);
    }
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
    // The first request's answer comes between these two.
    for _ in 0..2 {
        assert!(visit(&mut run, 1, 3).is_fallback);
        pass(&mut run, 40 * SECOND)?;
    }
    pass(&mut run, 3 * REMEMBER)?;
    assert_eq!(run.take_text("visit-replies"), [r#"{"id":1,"page":3}"#]);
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
fn a_second_answer_goes_to_no_later_request_whenever_it_comes() -> Outcome {
    // The second request comes after 65 s, and is answered after 75.
    for second_after in [30, 62, 65, 70, 75] {
        let job = || {
            let job = Job::new("visits");
            job.serve::<Visit>(Endpoint::new("visit").remember(REMEMBER))
                .key_by(|visit| visit.page)
                .process_with_timers(
                    "twice",
                    move |visit, held: &mut Option<Visit>, cx| {
                        [10, second_after].into_iter().for_each(|seconds| cx.set_timer(seconds * SECOND));
                        held.replace(visit)
                    },
                    |held, _| held.clone(),
                )
                .reply("visit");
            job
        };
        let mut run = TestRun::with_faults(job(), 2, 2)?;
        visit(&mut run, 7, 2);
        run = run.restart_as(job(), 3)?;
        pass(&mut run, REMEMBER + 5 * SECOND)?;
        assert!(visit(&mut run, 7, 3).is_fallback);
        pass(&mut run, 10 * SECOND)?;
        assert_eq!(visit(&mut run, 7, 3).body["page"], 3);
    }
    Ok(())
}

/// Requests for page 0 get no answer of their own. All others wait in a `reorder` for page 1.
fn with_a_stream(endpoint: Endpoint) -> Job {
    let job = Job::new("visits");
    let visits = job.serve::<Visit>(endpoint).filter("open", |visit, _| visit.page > 0);
    let all = visits.union(job.source("read", "offline", Json));
    all.key_by(|_| ()).reorder("in-turn", 1, |visit| visit.page.into()).reply("visit");
    job
}

#[test]
fn another_sources_record_answers_no_request_that_has_its_id() -> Outcome {
    let mut run = TestRun::with_faults(with_a_stream(Endpoint::new("visit")), 2, 3)?;
    assert!(visit(&mut run, 8, 0).is_fallback);
    for (id, page) in [(7, 2), (8, 3)] {
        run.send("offline", None, json!({"id": id, "page": page}).to_string().as_bytes());
    }
    assert!(visit(&mut run, 7, 4).is_fallback);
    run.cut()?;
    run.crash()?;
    visit(&mut run, 1, 1);
    assert_eq!(visit(&mut run, 7, 4).body["page"], 4);
    assert!(visit(&mut run, 8, 0).is_fallback);
    assert_eq!(reasons(&mut run).iter().filter(|it| it.contains("another source's record")).count(), 2);
    Ok(())
}

#[test]
fn where_streams_may_answer_they_answer_only_the_requests_that_came_before() -> Outcome {
    let mut run = TestRun::with_faults(with_a_stream(Endpoint::new("visit").answered_by_streams(true)), 2, 4)?;
    run.send("offline", None, br#"{"id": 7, "page": 1}"#);
    run.step()?;
    run.advance(2 * SECOND);
    assert!(visit(&mut run, 7, 0).is_fallback);
    run.send("offline", None, br#"{"id": 7, "page": 2}"#);
    assert_eq!(visit(&mut run, 7, 0).body["page"], 2);
    Ok(())
}

#[test]
fn a_stage_may_keep_a_request_and_answer_it_when_another_comes() -> Outcome {
    let job = Job::new("visits");
    job.serve::<Visit>(Endpoint::new("visit"))
        .key_by(|_| ())
        .process("swap", |visit, held: &mut Option<Visit>, _| held.replace(visit))
        .reply("visit");
    let mut run = TestRun::with_faults(job, 2, 5)?;
    assert!(visit(&mut run, 1, 5).is_fallback && visit(&mut run, 2, 6).is_fallback);
    assert_eq!(visit(&mut run, 1, 5).body["page"], 5);
    Ok(())
}

#[test]
fn a_request_to_another_endpoint_may_release_the_answer_though_it_has_the_same_id() -> Outcome {
    let job = Job::new("visits");
    let all = job.serve::<Visit>(Endpoint::new("visit")).union(job.serve(Endpoint::new("confirm"))).key_by(|_| ());
    let (released, own) = all
        .process("swap", |visit, held: &mut Option<Visit>, _| held.replace(visit))
        .split("whose", |visit, _| if visit.page == 5 { Either::Left(visit) } else { Either::Right(visit) });
    released.reply("visit");
    own.reply("confirm");
    let mut run = TestRun::with_faults(job, 2, 6)?;
    assert!(visit(&mut run, 1, 5).is_fallback);
    run.request("confirm", r#"{"id": 1, "page": 6}"#)?;
    assert_eq!(visit(&mut run, 1, 5).body["page"], 5);
    Ok(())
}

#[test]
fn a_pair_answers_the_request_on_either_side_of_a_join() -> Outcome {
    #[derive(Clone, Serialize, Deserialize)]
    struct Event {
        id: u8,
    }
    impl tarn::Timed for Event {
        fn event_time_us(&self) -> u64 {
            1_000_000
        }
    }
    for is_left in [true, false] {
        let job = Job::new("visits");
        let requests = job.serve::<Event>(Endpoint::new("visit")).key_by(|it| it.id);
        let watermarks = tarn::Watermarks::lagging(SECOND);
        let events = job.timed_source::<Event>("read", "events", Json, watermarks).key_by(|it| it.id);
        let (left, right) = if is_left { (requests, events) } else { (events, requests) };
        let (pairs, late) = left.interval_join("join", right, SECOND, SECOND);
        pairs.map("left", |pair, _| pair.left).reply("visit");
        late.sink("late", Json);
        let mut run = TestRun::new(job, 2)?;
        run.send("events", None, br#"{"id": 7}"#);
        run.step()?;
        assert!(!run.request("visit", r#"{"id": 7}"#)?.is_fallback, "{:?}", reasons(&mut run));
    }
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

/// Its stage keeps each request for `delay`, and then writes it to "scored".
fn dawdling(remember: Duration, delay: Duration) -> Job {
    let job = Job::new("visits");
    let keep = move |visit, held: &mut Option<Visit>, cx: &mut tarn::TimerContext<()>| {
        cx.set_timer(delay);
        held.replace(visit)
    };
    let visits = job.serve::<Visit>(Endpoint::new("visit").remember(remember)).key_by(|_| ());
    let scored = visits.process_with_timers("dawdle", keep, |held, _| held.take());
    scored.clone().sink("scored", Json);
    scored.reply("visit");
    job
}

fn expect_one_scoring(mut run: TestRun) -> Outcome {
    pass(&mut run, 4 * REMEMBER)?;
    visit(&mut run, 1, 2);
    pass(&mut run, 5 * REMEMBER)?;
    assert_eq!(run.written("scored"), 1, "it is scored again");
    Ok(())
}

#[test]
fn a_request_is_remembered_from_its_scoring() {
    let mut run = TestRun::new(dawdling(REMEMBER, 4 * REMEMBER), 1).unwrap();
    visit(&mut run, 1, 2);
    expect_one_scoring(run).unwrap();
}

#[test]
fn a_longer_memory_holds_for_the_ids_that_the_job_has() {
    let mut run = TestRun::new(dawdling(REMEMBER, SECOND), 1).unwrap();
    visit(&mut run, 1, 2);
    expect_one_scoring(run.restart_as(dawdling(60 * REMEMBER, SECOND), 1).unwrap()).unwrap();
}

/// The first request begins so many recurring timers, which take turns. Only one of them gives answers.
fn expect_an_answer_once_more(timers: u32, answering: u32) {
    let job = Job::new("visits");
    job.serve::<Visit>(Endpoint::new("visit").remember(REMEMBER))
        .key_by(|_| ())
        .process_with_timers(
            "batch",
            move |visit, (ticks, held): &mut (u32, Option<Visit>), cx| {
                if *ticks == 0 {
                    (0..timers).for_each(|_| cx.set_timer(SECOND));
                    *ticks = 1;
                }
                held.replace(visit)
            },
            move |(ticks, held), cx| {
                cx.set_timer(SECOND);
                *ticks += 1;
                held.take_if(|_| *ticks % timers == answering)
            },
        )
        .reply("visit");
    let mut run = TestRun::new(job, 1).unwrap();
    for (page, time) in [(2, 4 * REMEMBER), (3, 10 * SECOND)] {
        visit(&mut run, 1, page);
        pass(&mut run, time).unwrap();
    }
    assert!(!visit(&mut run, 1, 3).is_fallback, "it gets only the fallback");
}

#[test]
fn a_timer_that_sets_itself_again_may_answer_the_id_that_began_it_once_more() {
    expect_an_answer_once_more(1, 0);
}

#[test]
fn a_request_that_was_admitted_just_before_an_outage_is_remembered_from_its_end() -> Outcome {
    let mut run = TestRun::new(visits(), 2)?;
    let first = visit(&mut run, 1, 2);
    run.advance(100 * REMEMBER);
    pass(&mut run, REMEMBER)?;
    assert_eq!(visit(&mut run, 1, 2), first);
    Ok(())
}

#[test]
fn a_timer_that_sets_itself_again_answers_no_later_request_that_went_to_another_key() -> Outcome {
    let job = Job::new("visits");
    let tick = |held: &mut Option<Visit>, cx: &mut tarn::TimerContext<u8>| {
        cx.set_timer(SECOND);
        held.clone()
    };
    job.serve::<Visit>(Endpoint::new("visit").remember(REMEMBER))
        .filter("open", |visit, _| visit.page > 0)
        .key_by(|visit| visit.page)
        .process_with_timers("repeat", move |visit, held, cx| held.replace(visit).or(tick(held, cx)), tick)
        .reply("visit");
    let mut run = TestRun::with_faults(job, 2, 7)?;
    assert_eq!(visit(&mut run, 1, 2).body["page"], 2);
    for time in [2 * REMEMBER, 10 * SECOND] {
        pass(&mut run, time)?;
        assert!(visit(&mut run, 1, 0).is_fallback);
    }
    Ok(())
}

#[test]
fn each_of_several_recurring_timers_may_answer_the_id_that_began_them_once_more() {
    (2..5).for_each(|timers| (0..timers).for_each(|answering| expect_an_answer_once_more(timers, answering)));
}

#[test]
fn a_caller_that_goes_on_retrying_is_scored_once_and_answered_however_long_a_stage_keeps_its_request() -> Outcome {
    for seed in 0..8 {
        let mut random = fastrand::Rng::with_seed(seed);
        let delay = random.u32(15..200) * REMEMBER;
        let (mut run, mut waited) = (TestRun::with_faults(dawdling(REMEMBER, delay), 2, seed)?, Duration::ZERO);
        while visit(&mut run, 1, 2).is_fallback {
            assert!(waited < delay, "seed {seed}: it is never answered");
            // Up to the whole time for which an id is kept where stages can wait.
            let pause = if random.bool() { random.u32(1..60) } else { random.u32(60..600) } * SECOND;
            for _ in 0..4 {
                run.advance(pause / 4);
                run.step()?;
            }
            waited += pause;
            if random.u8(..10) == 0 {
                run = run.restart_as(dawdling(REMEMBER, delay), random.u32(1..4))?;
            }
        }
        for _ in 0..30 {
            run.advance(10 * REMEMBER);
            run.step()?;
        }
        assert_eq!((run.written("scored"), run.rows()? < 20), (1, true), "seed {seed}");
    }
    Ok(())
}

#[test]
fn a_retry_keeps_the_answer_for_as_long_as_the_id() -> Outcome {
    // The last retry comes at each phase of the minute, and the next at any time after it.
    for (last_seconds, pause_seconds) in
        (55..200).step_by(29).flat_map(|it| (0..330).step_by(11).map(move |at| (it, at)))
    {
        let mut run = TestRun::new(visits(), 2)?;
        let first = visit(&mut run, 1, 2);
        for seconds in [last_seconds / 2, last_seconds / 2] {
            pass(&mut run, seconds * SECOND)?;
            assert_eq!(visit(&mut run, 1, 2), first);
        }
        pass(&mut run, pause_seconds * SECOND)?;
        let next = visit(&mut run, 1, 2);
        assert!(next == first || pause_seconds > 115 && next.body["count"] == 2, "{pause_seconds}: {next:?}");
    }
    Ok(())
}

/// Lists the ids of each page in the order in which they reach its state. Page 0 fails before that.
fn listing(endpoint: Endpoint) -> Job {
    let job = Job::new("visits");
    let listed = job
        .serve::<Visit>(endpoint)
        .try_map("open", |visit, _| if visit.page > 0 { Ok(visit) } else { Err("it has no page".into()) })
        .key_by(|visit| visit.page)
        .map_with_state("list", |visit, ids: &mut Vec<Id>, _| {
            ids.push(visit.id.clone());
            json!({"id": visit.id, "page": visit.page, "ids": ids})
        });
    listed.clone().sink("lists", Json);
    listed.reply("visit");
    job
}

#[test]
fn each_key_gets_its_requests_in_the_order_of_the_store_among_retries_and_refusals() -> Outcome {
    for seed in 0..16 {
        let (mut random, is_by_page) = (fastrand::Rng::with_seed(seed), seed % 2 == 1);
        let job = || listing(if is_by_page { Endpoint::new("visit").order_by("page") } else { Endpoint::new("visit") });
        let (mut run, mut pages) = (TestRun::with_faults(job(), random.u32(2..6), seed)?, Vec::new());
        let send = |run: &mut TestRun, page: u8, body: serde_json::Value, timestamp_ms| {
            let request = Message::new(is_by_page.then_some(&[page]), body.to_string().as_bytes()).into();
            run.send_message("visit-requests", &RawMessage { timestamp_ms, ..request });
        };
        // Only a task that has forgotten something finds a request stale.
        visit(&mut run, "stale", 0);
        pass(&mut run, 4 * REMEMBER)?;
        for _ in 0..400 {
            let (id, page) = (pages.len(), random.u8(..5));
            let (old_id, old_page) = random.choice(pages.iter().copied().enumerate()).unwrap_or((id, page));
            match random.u8(..40) {
                0..=3 if id > 0 => send(&mut run, old_page, json!({"id": old_id, "page": old_page}), None),
                4 if id > 0 => send(&mut run, old_page, json!({"id": old_id, "page": old_page, "other": 1}), None),
                5 => send(&mut run, page, json!({"id": id, "page": "mistyped"}), None),
                6 => send(&mut run, page, json!({"id": "stale", "page": page}), Some(1)),
                7 => send(&mut run, page, json!("no request"), None),
                8..=14 => run.step_unevenly()?,
                15 => run.advance(random.u32(..3) * SECOND),
                16 => run.cut().map(drop)?,
                17 => run.crash()?,
                18 if random.u8(..3) == 0 => run = run.restart_as(job(), random.u32(1..6))?,
                _ => {
                    pages.push(page);
                    send(&mut run, page, json!({"id": id, "page": page}), None);
                }
            }
        }
        run.step()?;
        let lists = run.take_text("lists").into_iter().map(|it| it.parse::<serde_json::Value>().unwrap());
        let last_lists = BTreeMap::from_iter(lists.map(|it| (it["page"].to_string(), it["ids"].clone())));
        for page in 1..5 {
            let ids = Vec::from_iter((0..pages.len()).filter(|id| pages[*id] == page));
            assert_eq!(last_lists[&page.to_string()], json!(ids), "seed {seed}");
        }
    }
    Ok(())
}

#[test]
fn an_id_with_another_key_is_refused_and_the_order_may_change_in_an_upgrade() -> Outcome {
    let endpoint = || Endpoint::new("visit");
    let mut run = TestRun::with_faults(listing(endpoint().unordered()), 3, 8)?;
    let first = visit(&mut run, 0, 1);
    for (id, next) in (1..).zip([endpoint().order_by("page"), endpoint(), endpoint().unordered()]) {
        run = run.restart_as(listing(next), 3)?;
        assert!((2..9).all(|page| visit(&mut run, 0, page).status == 409));
        assert_eq!(visit(&mut run, 0, 1), first);
        assert_eq!(visit(&mut run, id, 1).body["ids"], json!(Vec::from_iter(0..=id)));
    }
    Ok(())
}

#[test]
fn only_requests_whose_order_counts_share_a_partition() {
    use tarn_plan::endpoint::messages::Order;
    let order_of = |job: Job| job.build().unwrap().endpoints().remove(0).order;
    let stateless = Job::new("echo");
    stateless.serve::<Visit>(Endpoint::new("visit")).map("same", |visit, _| visit).reply("visit");
    assert_eq!([order_of(stateless), order_of(visits())], [Order::None, Order::Whole]);
}

#[test]
fn a_request_that_is_lost_after_it_got_its_number_holds_up_no_other_for_good() -> Outcome {
    /// Each decoding from bytes adds 1, and 101 cannot be encoded.
    #[derive(Clone, Serialize, Deserialize)]
    struct Brittle {
        id: u8,
        #[serde(serialize_with = "write", deserialize_with = "read")]
        wear: u8,
    }
    fn write<S: serde::Serializer>(wear: &u8, to: S) -> Result<S::Ok, S::Error> {
        if *wear == 101 { Err(serde::ser::Error::custom("worn out")) } else { wear.serialize(to) }
    }
    fn read<'de, D: serde::Deserializer<'de>>(from: D) -> Result<u8, D::Error> {
        let is_json = from.is_human_readable();
        u8::deserialize(from).map(|wear| wear + u8::from(wear == 100 && !is_json))
    }
    let job = Job::new("visits");
    job.serve::<Brittle>(Endpoint::new("visit")).key_by(|_| ()).reply("visit");
    let mut run = TestRun::new(job, 2)?;
    for (id, wear) in [(1, 100), (2, 0)] {
        run.request("visit", json!({"id": id, "wear": wear}).to_string())?;
    }
    pass(&mut run, 10 * SECOND)?;
    assert_eq!((run.take_text("visit-replies"), reasons(&mut run).len()), (vec![r#"{"id":2,"wear":0}"#.into()], 1));
    Ok(())
}

/// Counts requests whose id is an `I`.
fn with_id<I: tarn::Data>() -> Job {
    #[derive(Clone, Serialize, Deserialize)]
    struct Counted<I> {
        #[serde(default)]
        count: u8,
        id: I,
    }
    let job = Job::new("visits");
    job.serve::<Counted<I>>(Endpoint::new("visit"))
        .key_by(|_| ())
        .map_with_state("count", |it, count: &mut u8, _| {
            *count += 1;
            Counted { count: *count, ..it }
        })
        .reply("visit");
    job
}

#[test]
fn an_upgrade_may_change_the_type_of_the_id_unless_either_rewrites_it() -> Outcome {
    #[derive(Clone, Serialize, Deserialize)]
    struct Wrapped<I>(I);
    let (text, number) = (json!("ABCDEF00-0000-0000-0000-000000000000"), json!(7));
    let types: [(fn() -> Job, _, _); 8] = [
        (with_id::<String>, "as sent", &text),
        (with_id::<Id>, "as sent", &text),
        (with_id::<Wrapped<Option<String>>>, "as sent", &text),
        (with_id::<u64>, "as sent", &number),
        (with_id::<i32>, "as sent", &number),
        (with_id::<uuid::Uuid>, "UUID", &text),
        (with_id::<Wrapped<uuid::Uuid>>, "UUID", &text),
        (with_id::<f64>, "float", &number),
    ];
    for ((old, old_kind, id), (new, new_kind, _)) in types.iter().flat_map(|old| types.iter().map(move |it| (old, it)))
    {
        let (mut run, body) = (TestRun::new(old(), 2)?, json!({"id": id}).to_string());
        let first = run.request("visit", &body)?;
        match run.restart_as(new(), 3) {
            Ok(mut run) => assert_eq!((run.request("visit", &body)?, old_kind), (first, new_kind)),
            Err(error) => assert!(old_kind != new_kind && error.to_string().contains("convert it in a map"), "{error}"),
        }
    }
    Ok(())
}

#[test]
fn a_plan_without_the_type_of_the_id_goes_by_the_layout_of_its_requests_or_asks() {
    let verdict = |old: Job, new: Job| {
        let mut plan = old.build().unwrap().plan(1);
        plan.shapes.get_mut("visit-admit").unwrap().remove("the id").unwrap();
        new.build().unwrap().heirs(&plan).err().unwrap_or_default()
    };
    let (text, uuid) = (with_id::<String>, with_id::<uuid::Uuid>);
    assert_eq!([verdict(text(), text()), verdict(uuid(), uuid())], ["", ""]);
    assert!(verdict(uuid(), text()).contains("was Uuid"));
    assert!(verdict(text(), uuid()).contains("job.confirm_layouts(1)"));
    let confirmed = uuid();
    confirmed.version(1);
    confirmed.confirm_layouts(1);
    assert_eq!(verdict(text(), confirmed), "");
}

/// The job's code has named that id, and Tarn cannot tell a second answer from a first one.
#[test]
fn an_answer_that_another_request_releases_goes_to_the_request_that_has_its_id_then() -> Outcome {
    let job = Job::new("visits");
    job.serve::<Visit>(Endpoint::new("visit").remember(REMEMBER))
        .filter("open", |visit, _| visit.page > 0)
        .key_by(|_| ())
        .map_with_state("repeat", |visit, first: &mut Option<Visit>, _| first.get_or_insert(visit).clone())
        .reply("visit");
    let mut run = TestRun::new(job, 1)?;
    let first = visit(&mut run, 1, 5);
    assert_eq!(visit(&mut run, 1, 0).status, 409);
    pass(&mut run, 4 * REMEMBER)?;
    assert!([(1, 0), (2, 6)].into_iter().all(|(id, page)| visit(&mut run, id, page).is_fallback));
    assert_eq!(visit(&mut run, 1, 0), first);
    Ok(())
}

mod known_issues {
    use super::*;

    /// record-203.
    #[test]
    #[should_panic(expected = "it is scored again")]
    fn a_request_that_a_stage_keeps_while_its_caller_is_silent_for_a_quarter_of_an_hour_is_scored_once() {
        let mut run = TestRun::new(dawdling(REMEMBER, 15 * REMEMBER), 1).unwrap();
        for _ in 0..2 {
            visit(&mut run, 1, 2);
            pass(&mut run, 15 * REMEMBER).unwrap();
        }
        assert_eq!(run.written("scored"), 1, "it is scored again");
    }
}

//! Formats that work with a schema registry.

use crate::{Outcome, take};
use axum::http::StatusCode;
use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;
use tarn::format::{Avro, Changelog, Envelope, Header, Json, Protobuf, RawMessage, SchemaRegistry, WithMetadata};
use tarn::testing::TestRun;
use tarn::{DeadLetter, Job};

/// What the registry says as time goes on: a proxy's page, its own denial, and the schema.
const ANSWERS: [(StatusCode, &str); 3] = [
    (StatusCode::NOT_FOUND, "no such page"),
    (StatusCode::NOT_FOUND, r#"{"error_code": 40403, "message": "Schema not found"}"#),
    (StatusCode::OK, r#"{"schema": "\"long\""}"#),
];

#[test]
fn a_message_whose_id_the_registry_denies_is_set_aside_and_the_id_may_still_come_into_use() -> Outcome {
    let (server, phase, asked) = (tokio::runtime::Runtime::new()?, Arc::new(AtomicUsize::new(0)), Arc::default());
    let listener = server.block_on(tokio::net::TcpListener::bind("127.0.0.1:0"))?;
    let registry = SchemaRegistry::new(&format!("http://{}", listener.local_addr()?))?;
    let (now, count): (_, Arc<AtomicUsize>) = (phase.clone(), Arc::clone(&asked));
    let routes = axum::Router::new().fallback(move || {
        count.fetch_add(1, Relaxed);
        std::future::ready(ANSWERS[now.load(Relaxed)])
    });
    server.spawn(axum::serve(listener, routes).into_future());

    let job = Job::new("test");
    job.dead_letters("failed");
    let avro = Avro::new(&registry.unknown_id_timeout(Duration::from_millis(1)), r#""long""#)?;
    job.source::<i64>("read", "in", avro).sink("out", Json);
    let mut run = TestRun::new(job, 1)?;
    run.send("in", None, b"\0\0\0\0\x07\x02");
    run.step_until(|_| asked.load(Relaxed) >= 3)?;
    assert_eq!(run.written("failed"), 0);

    phase.store(1, Relaxed);
    run.step_until(|run| run.written("failed") == 1)?;
    assert!(take::<DeadLetter>(&mut run, "failed")[0].reason.contains("no schema with id 7"));

    phase.store(2, Relaxed);
    run.send("in", None, b"\0\0\0\0\x07\x04");
    run.step_until(|run| run.written("out") == 1)?;
    assert_eq!(run.take_text("out"), ["2"]);
    run.crash()
}

/// A registry that has these schemas at these paths, and gives a sink the id 9. It has no other page for GUIDs.
fn serve(schemas: &'static [(&str, &str)]) -> Result<(tokio::runtime::Runtime, SchemaRegistry), tarn::Error> {
    let server = tokio::runtime::Runtime::new()?;
    let listener = server.block_on(tokio::net::TcpListener::bind("127.0.0.1:0"))?;
    let registry = SchemaRegistry::new(&format!("http://{}", listener.local_addr()?))?;
    let answer = async move |uri: axum::http::Uri, _: String| {
        let (status, page) = ANSWERS[usize::from(uri.path().starts_with("/schemas/ids/"))];
        match schemas.iter().find(|(path, _)| uri.path() == *path) {
            Some((_, schema)) => (StatusCode::OK, serde_json::json!({"schema": schema}).to_string()),
            None if uri.path().starts_with("/subjects") => (StatusCode::OK, r#"{"id": 9}"#.to_owned()),
            None => (status, page.to_owned()),
        }
    };
    server.spawn(axum::serve(listener, axum::Router::new().fallback(answer)).into_future());
    Ok((server, registry))
}

fn longs(registry: &SchemaRegistry) -> Result<TestRun, tarn::Error> {
    let job = Job::new("test");
    job.dead_letters("failed");
    job.source::<i64>("read", "in", Avro::new(registry, r#""long""#)?).sink("out", Json);
    TestRun::new(job, 1)
}

#[test]
fn an_id_that_no_registry_can_have_is_undecodable_without_asking() -> Outcome {
    let mut run = longs(&SchemaRegistry::new("http://127.0.0.1:1")?)?;
    run.send("in", None, b"\0\xc8\x01\x08quay");
    run.step()?;
    assert!(take::<DeadLetter>(&mut run, "failed")[0].reason.contains("no registry has ids over"));
    Ok(())
}

#[test]
fn a_run_of_unknown_ids_shares_one_wait() -> Outcome {
    let (_server, registry) = serve(&[("/schemas/ids/1", r#""long""#)])?;
    // One wait after another would outlast the test's patience.
    let mut run = longs(&registry.unknown_id_timeout(Duration::from_secs(1)))?;
    for id in 2..=200 {
        let headers = Vec::from_iter(
            (id % 2 == 0).then(|| Header::new("__value_schema_id", [[1].as_slice(), &[id; 16]].concat())),
        );
        let value = vec![0, 0, 0, 0, id, 2];
        run.send_message("in", &RawMessage { value, headers, timestamp_ms: Some(0), ..RawMessage::default() });
    }
    run.send("in", None, b"\0\0\0\0\x01\x0e");
    run.step_until(|run| run.written("out") == 1)?;
    assert_eq!((run.take_text("out"), run.written("failed")), (vec!["7".to_owned()], 199));
    run.crash()
}

#[test]
fn a_header_may_have_the_schemas_id_or_guid_and_a_sink_does_not_pass_it_on() -> Outcome {
    const GUID: &str = "/schemas/guids/07070707-0707-0707-0707-070707070707";
    let (_server, registry) = serve(&[(GUID, r#""int""#), ("/schemas/ids/3", r#""string""#)])?;
    let (job, keys, values) =
        (Job::new("test"), Avro::new(&registry, r#""string""#)?, Avro::new(&registry, r#""long""#)?);
    job.source::<(String, Option<i64>)>("changes", "table", Changelog(keys, values.clone())).sink("pairs", Json);
    job.source::<Envelope<i64>>("read", "in", WithMetadata(values.clone())).sink("out", WithMetadata(values));

    let mut run = TestRun::new(job, 1)?;
    let (of_key, of_value) = (Header::new("__key_schema_id", [0, 0, 0, 0, 3]), [[1].as_slice(), &[7; 16]].concat());
    let headers = vec![Header::new("__value_schema_id", of_value), of_key.clone()];
    let message = RawMessage { key: Some(b"\x02a".into()), value: vec![14], headers, ..RawMessage::default() };
    ["table", "in"].iter().for_each(|stream| run.send_message(stream, &message));
    run.step_until(|run| run.written("pairs") + run.written("out") == 2)?;
    assert_eq!(run.take_text("pairs"), [r#"["a",7]"#]);
    let out = run.take("out").remove(0);
    assert_eq!((out.value, out.headers), (vec![0, 0, 0, 0, 9, 14], vec![of_key]));
    run.crash()
}

#[test]
fn a_protobuf_source_sets_aside_a_message_of_another_type_and_so_does_its_replay() -> Outcome {
    #[derive(Clone, prost::Message, serde::Serialize, serde::Deserialize)]
    struct Payment {
        #[prost(int64, tag = "1")]
        cents: i64,
    }
    let (_server, registry) = serve(&[
        ("/schemas/ids/1", r#"syntax = "proto3"; package shop; message Refund {} message Payment {}"#),
        ("/schemas/ids/2", r#"syntax = "proto3"; package shop; message Fee {}"#),
    ])?;
    let job = Job::new("test");
    job.dead_letters("failed");
    job.source::<Payment>("read", "in", Protobuf::reader(&registry, "shop.Payment")).sink("out", Json);
    let mut run = TestRun::new(job, 1)?;
    for message in [&b"\0\0\0\0\x01\0\x08\x01"[..], b"\0\0\0\0\x02\0\x08\x02", b"\0\0\0\0\x01\x02\x02\x08\x03"] {
        run.send("in", None, message);
    }
    run.step_until(|run| run.written("out") == 1)?;
    assert_eq!(run.take_text("out"), [r#"{"cents":3}"#]);
    let letters = take::<DeadLetter>(&mut run, "failed");
    assert!(letters[0].reason.contains("it is a shop.Refund") && letters[1].reason.contains("it is a shop.Fee"));
    run.crash()
}

#[test]
fn a_protobuf_sink_refuses_a_hash_map_whose_order_no_replay_could_repeat() -> Outcome {
    #[derive(Clone, prost::Message, serde::Serialize, serde::Deserialize)]
    struct Hashed {
        #[prost(map = "string, string", tag = "1")]
        labels: HashMap<String, String>,
    }
    #[derive(Clone, prost::Message, serde::Serialize, serde::Deserialize)]
    struct Sale {
        #[prost(message, repeated, tag = "1")]
        items: Vec<Hashed>,
    }
    #[derive(Clone, prost::Message, serde::Serialize, serde::Deserialize)]
    struct Sorted {
        #[prost(btree_map = "string, string", tag = "1")]
        labels: BTreeMap<String, String>,
    }
    let registry = SchemaRegistry::new("http://localhost")?;
    let writer = Protobuf::writer(&registry, r#"syntax = "proto3"; message Sale {}"#, "Sale")?;
    let [plain, wrapped, sound] = ["plain", "wrapped", "sound"].map(Job::new);
    plain.source::<Sale>("read", "in", Protobuf::one_type()).sink("out", writer.clone());
    let envelopes = wrapped.source::<Envelope<Hashed>>("read", "in", WithMetadata(Protobuf::one_type()));
    envelopes.sink("out", WithMetadata(writer.clone()));
    let sort = |it: Hashed, _: &mut tarn::Context<_>| Sorted { labels: it.labels.into_iter().collect() };
    sound.source("read", "in", Protobuf::one_type()).map("sort", sort).sink("out", writer);

    for job in [plain, wrapped] {
        let refusal = job.build().err().map(|error| error.to_string()).unwrap_or_default();
        assert!(refusal.contains("\"out\"") && refusal.contains("btree_map"), "{refusal}");
    }
    Ok(sound.build().map(drop)?)
}

#[test]
fn faults_do_not_keep_a_denied_id_waiting() -> Outcome {
    let (_server, registry) = serve(&[])?;
    let job = Job::new("test");
    job.dead_letters("failed");
    let avro = Avro::new(&registry.unknown_id_timeout(Duration::from_millis(1)), r#""long""#)?;
    job.source::<i64>("read", "in", avro).sink("out", Json);
    let mut run = TestRun::with_faults(job, 2, 0)?;
    run.send("in", None, b"\0\0\0\0\x07\x02");
    run.step_until(|run| run.written("failed") == 1)?;
    assert!(take::<DeadLetter>(&mut run, "failed")[0].reason.contains("no schema with id 7"));
    Ok(())
}

#[test]
fn without_a_registry_each_schema_id_is_read_set_aside_or_stops_the_job_as_the_source_says() -> Outcome {
    for seed in 0..40 {
        let mut random = fastrand::Rng::with_seed(seed);
        let ids = Vec::from_iter((0..4).map(|_| random.u8(1..=5)));
        let (own, rejected) = ([1, 2, random.u8(1..=4)], 5);
        let job = Job::new("test");
        job.dead_letters("failed");
        let format = Protobuf::with_ids(own.map(u32::from)).reject_id(rejected.into());
        let (read, rejects) = job.source_with_rejects::<Envelope<u64>>("read", "in", WithMetadata(format));
        read.map("value", |it, _| it.value).sink("out", Json);
        rejects.sink("rejects", tarn::format::Raw);
        let mut run = TestRun::new(job, 1)?;
        ids.iter().for_each(|id| run.send("in", None, &[0, 0, 0, 0, *id, 0, 8, *id]));
        let failure = run.step().err().map(|failure| failure.to_string());
        if let Some(id) = ids.iter().find(|id| !own.contains(id) && **id != rejected) {
            assert!(failure.is_some_and(|it| it.contains(&format!("add {id} to the source's ids"))), "seed {seed}");
            continue;
        }
        let (taken, others): (Vec<_>, Vec<_>) = ids.iter().partition(|id| own.contains(id));
        assert_eq!((failure, take::<u8>(&mut run, "out"), run.take("rejects").len()), (None, taken, others.len()));
    }
    Ok(())
}

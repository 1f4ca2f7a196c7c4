//! A table from Debezium, with what the real one cannot be made to do on demand: partitions that pass each other, repeats
//! from any point, and messages that cannot be read. `python/tests/test_debezium.py` has the real one.

use crate::*;
use serde::Deserialize;
use serde_json::{Value, json};
use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;
use tarn::format::{Debezium, Header, Json, RawMessage};
use tarn::{Change, Job, Watermarks};

const START_US: u64 = 1_700_000_000_000_000;
const UNCHANGED: &str = "__debezium_unavailable_value";

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct Row {
    level: u64,
    notes: String,
}

fn bare() -> Debezium {
    Debezium::json_without_schemas("").unwrap()
}

fn job_of(format: Debezium) -> Job {
    let job = Job::new("test");
    job.debezium_source::<u8, Row>("table", "in", format).sink("out", Json);
    job
}

/// Three changes share each time, as those of a transaction do.
fn change(op: &str, key: Option<u8>, lsn: u64, after: Value) -> RawMessage {
    let value = json!({"op": op, "after": after, "source": {"ts_us": START_US + lsn / 3, "lsn": lsn}});
    let key = key.map(|id| json!({"id": id}).to_string().into());
    RawMessage { key, value: value.to_string().into(), ..RawMessage::default() }
}

fn write(key: u8, lsn: u64, notes: &str) -> RawMessage {
    change("u", Some(key), lsn, json!({"level": lsn, "notes": notes}))
}

fn tombstone(key: u8) -> RawMessage {
    RawMessage { is_tombstone: true, value: Vec::new(), ..write(key, 0, "") }
}

fn feed(run: &mut TestRun, messages: impl IntoIterator<Item = RawMessage>) -> Outcome {
    messages.into_iter().try_for_each(|message| {
        run.send_message("in", &message);
        run.step()
    })
}

/// The messages of random changes, and every row that each key has had, or `None`, in order.
fn history(random: &mut fastrand::Rng) -> (Vec<RawMessage>, BTreeMap<u8, Vec<Option<Row>>>) {
    let (mut log, mut versions) = (Vec::new(), BTreeMap::<u8, Vec<Option<Row>>>::new());
    for lsn in 1..100 {
        let key = random.u8(..6);
        let own = versions.entry(key).or_default();
        match (own.last().cloned().flatten(), random.u8(..40)) {
            (_, 0) => {
                log.push(change("t", None, lsn, Value::Null));
                versions.values_mut().filter(|it| matches!(it[..], [.., Some(_)])).for_each(|it| it.push(None));
            }
            (Some(_), 1..10) => {
                log.extend([change("d", Some(key), lsn, Value::Null), tombstone(key)]);
                own.push(None);
            }
            (Some(row), 10..30) => {
                log.push(write(key, lsn, UNCHANGED));
                own.push(Some(Row { level: lsn, ..row }));
            }
            _ => {
                log.push(write(key, lsn, &lsn.to_string()));
                own.push(Some(Row { level: lsn, notes: lsn.to_string() }));
            }
        }
    }
    versions.retain(|_, it| !it.is_empty());
    (log, versions)
}

#[test]
fn repeats_and_overtaking_partitions_never_bring_back_or_mix_a_row() -> Outcome {
    for seed in 0..24 {
        let (mut random, is_in_order) = (fastrand::Rng::with_seed(seed), seed % 3 == 0);
        let (mut log, versions) = history(&mut random);
        // Kafka Connect goes back to the last change whose offset it has saved.
        let end = random.usize(1..=log.len());
        let start = (0..=random.usize(..end)).rfind(|it| !log[*it].is_tombstone).unwrap();
        log.splice(end..end, log[start..end].to_vec());
        let mut queues = BTreeMap::<_, VecDeque<_>>::new();
        log.into_iter().for_each(|it| queues.entry(it.key.clone().filter(|_| !is_in_order)).or_default().push_back(it));
        let mut run = TestRun::with_faults(job_of(bare()), 1, seed)?;
        let mut written = BTreeMap::<u8, Vec<Option<Row>>>::new();
        while let Some(queue) = random.choice(Vec::from_iter(queues.values_mut().filter(|it| !it.is_empty()))) {
            queue.drain(..random.usize(..=queue.len().min(9))).for_each(|it| run.send_message("in", &it));
            run.step()?;
            take(&mut run, "out").into_iter().for_each(|(key, row)| written.entry(key).or_default().push(row));
            if random.u8(..8) == 0 {
                run = run.restart_as(job_of(bare()), 1)?;
            }
        }
        for (key, all) in &versions {
            let (own, mut rest) = (written.remove(key).unwrap_or_default(), all.iter());
            assert!(own.iter().flatten().all(|row| rest.any(|it| it.as_ref() == Some(row))), "seed {seed}: {own:?}");
            assert_eq!(own.last().unwrap_or(&None), all.last().unwrap(), "seed {seed}, key {key}");
            assert!(!is_in_order || own == *all, "seed {seed}, key {key}: {own:?}");
        }
    }
    Ok(())
}

#[test]
fn a_change_that_cannot_be_read_stops_the_job_or_else_deletes_its_key() -> Outcome {
    let cases = [
        (change("u", Some(1), 5, json!({"level": null, "notes": ""})), "field `level`"),
        (RawMessage { value: b"{".into(), ..write(1, 5, "") }, "no JSON"),
        (RawMessage { value: br#"{"level": 5}"#.into(), ..write(1, 5, "") }, "unwraps the row"),
        (change("x", Some(1), 5, Value::Null), "its `op` is \"x\""),
    ];
    for (message, cause) in cases {
        let messages = [write(1, 1, "a"), message, write(1, 6, "b")];
        let error = feed(&mut TestRun::new(job_of(bare()), 2)?, messages.clone()).unwrap_err();
        assert!(error.to_string().contains(cause), "{error}");
        let job = job_of(bare());
        job.dead_letters("failed");
        let mut run = TestRun::with_faults(job, 2, 1)?;
        feed(&mut run, messages)?;
        assert_eq!(
            run.take_text("out"),
            [r#"[1,{"level":1,"notes":"a"}]"#, "[1,null]", r#"[1,{"level":6,"notes":"b"}]"#]
        );
        assert!(
            matches!(&take::<Value>(&mut run, "failed")[..], [it] if it["reason"].as_str().unwrap().contains(cause))
        );
    }
    Ok(())
}

#[test]
fn a_message_that_could_be_any_rows_stops_even_a_job_with_dead_letters_until_it_is_skipped() -> Outcome {
    let cases = [
        (RawMessage { key: None, ..write(1, 2, "") }, "primary key"),
        (RawMessage { key: Some(br#"{"id": 1, "part": 2}"#.into()), ..write(1, 2, "") }, "in its key"),
        (RawMessage { value: b"?".into(), ..RawMessage::default() }, "may be a truncation"),
        (RawMessage { value: br#"{"op": "t", "source": {}}"#.into(), ..RawMessage::default() }, "no time of commit"),
    ];
    for (message, cause) in cases {
        let [stopped, skipped] = [bare(), bare().skip(0, 1)].map(|format| {
            let job = job_of(format);
            job.dead_letters("failed");
            let mut run = TestRun::new(job, 1)?;
            feed(&mut run, [write(1, 1, "a"), message.clone(), write(1, 3, UNCHANGED)]).map(|()| run.take_text("out"))
        });
        let error = stopped.unwrap_err().to_string();
        assert!(error.contains(cause) && error.contains("Debezium::skip(0, 1)"), "{error}");
        assert_eq!(skipped?[1], r#"[1,{"level":3,"notes":"a"}]"#);
    }
    Ok(())
}

#[test]
fn what_is_not_known_is_asked_for() -> Outcome {
    let error = |format, message| feed(&mut TestRun::new(job_of(format), 1)?, [message]);
    assert!(error(bare(), write(1, 1, UNCHANGED)).unwrap_err().to_string().contains("REPLICA IDENTITY FULL"));
    assert!(error(Debezium::json(), write(1, 1, "")).unwrap_err().to_string().contains("json_without_schemas"));
    error(bare(), change("c", Some(1), 1, json!({"level": 1, "notes": "", "unread": UNCHANGED})))?;
    assert!(Debezium::json_without_schemas("credit inet").is_err_and(|it| it.to_string().contains("`credit inet`")));
    Ok(())
}

#[test]
fn a_key_has_all_the_primary_keys_columns() -> Outcome {
    #[derive(Clone, Serialize, Deserialize)]
    struct Short {
        shop: u8,
    }
    fn keys_as<K: tarn::Data>() -> Result<Vec<String>, tarn::Error> {
        let job = Job::new("test");
        let format = Debezium::json_without_schemas("day date")?;
        job.debezium_source::<K, Row>("table", "in", format).map("key", |it, _| it.0).sink("out", Json);
        let mut run = TestRun::new(job, 1)?;
        let insert = change("c", None, 1, json!({"shop": 4, "day": 7305, "level": 1, "notes": ""}));
        feed(&mut run, [RawMessage { key: Some(br#"{"shop": 4, "day": 7305}"#.into()), ..insert }])?;
        Ok(run.take_text("out"))
    }
    assert_eq!(keys_as::<(u8, String)>()?, [r#"[4,"1990-01-01"]"#]);
    assert!(keys_as::<Short>().unwrap_err().to_string().contains("`day` too"));
    Ok(())
}

#[test]
fn a_tombstone_deletes_by_itself_and_a_restored_database_is_followed() -> Outcome {
    let restored =
        json!({"op": "u", "after": {"level": 0, "notes": "new"}, "source": {"ts_us": START_US + 99, "lsn": 1}});
    let restored = RawMessage { value: restored.to_string().into(), ..write(2, 0, "") };
    let mut run = TestRun::new(job_of(bare()), 1)?;
    feed(&mut run, [change("t", None, 5, Value::Null), write(1, 6, ""), write(2, 7, ""), tombstone(1), restored])?;
    assert_eq!(run.take_text("out")[2..], ["[1,null]", r#"[2,{"level":0,"notes":"new"}]"#]);
    Ok(())
}

#[test]
fn a_source_that_is_discarded_takes_no_change_for_a_repeat() -> Outcome {
    let mut run = TestRun::new(job_of(bare()), 1)?;
    feed(&mut run, [write(1, 1, "a")])?;
    let next = job_of(bare());
    next.version(1);
    next.discard("table", 1);
    let mut run = run.restart_as(next, 2)?;
    run.take("out");
    feed(&mut run, [write(1, 1, "a")])?;
    assert_eq!(run.take_text("out"), [r#"[1,{"level":1,"notes":"a"}]"#]);
    Ok(())
}

#[test]
fn versions_that_a_truncation_has_passed_in_another_partition_stop_a_timed_source() -> Outcome {
    let run = |parallelism, messages: Vec<RawMessage>| {
        let job = Job::new("test");
        job.timed_debezium_source::<u8, Row>("table", "in", bare(), Watermarks::lagging(Duration::ZERO))
            .sink("out", Json);
        let mut run = TestRun::new(job, parallelism)?;
        feed(&mut run, messages).map(|()| take::<Change<u8, Row>>(&mut run, "out"))
    };
    let (truncation, rows) = (|| change("t", None, 30, Value::Null), |lsn| (0..8).map(move |key| write(key, lsn, "")));
    let times = run(4, rows(3).chain([truncation()]).collect())?
        .into_iter()
        .map(|it| (it.time_us - START_US, it.value.is_some()));
    assert!(times.eq([(1, true); 8].into_iter().chain([(10, false); 8])));
    for messages in [rows(60).chain([truncation()]).collect(), [truncation()].into_iter().chain(rows(3)).collect()] {
        assert!(run(4, messages).unwrap_err().to_string().contains("one partition"));
    }
    Ok(())
}

/// A change to key 1 in PostgreSQL, with more fields for its envelope.
fn of_postgres(op: &str, lsn: u64, after: Value, more: Value) -> RawMessage {
    let source = json!({"connector": "postgresql", "ts_us": START_US + lsn / 10, "lsn": lsn});
    let mut value = json!({"op": op, "after": after, "source": source});
    value.as_object_mut().unwrap().extend(more.as_object().cloned().unwrap_or_default());
    let headers = vec![Header::new("__debezium.context.connectorName", "postgresql")];
    RawMessage { value: value.to_string().into(), headers, ..write(1, 0, "") }
}

/// The column `v` of each row that these messages give, or why the job has stopped.
fn values<V: tarn::Data>(listed: &str, messages: impl IntoIterator<Item = RawMessage>) -> Result<Vec<V>, String> {
    #[derive(Clone, Serialize, Deserialize)]
    struct Wanted<V> {
        v: V,
    }
    let (job, format) = (Job::new("test"), Debezium::json_without_schemas(listed).unwrap());
    job.debezium_source::<u8, Wanted<V>>("table", "in", format)
        .flat_map("v", |it, _| it.1.map(|it| it.v))
        .sink("out", Json);
    let mut run = TestRun::new(job, 2).unwrap();
    feed(&mut run, messages).map(|()| take(&mut run, "out")).map_err(|error| error.to_string())
}

#[test]
fn a_text_that_reads_as_a_placeholder_is_kept_where_nothing_can_have_been_left_out() {
    let (plain, odd) = (json!({"v": "plain"}), json!({"v": UNCHANGED}));
    let write = |op, lsn, after: &Value| of_postgres(op, lsn, after.clone(), Value::Null);
    let in_full = of_postgres("u", 20, odd.clone(), json!({"before": plain}));
    assert_eq!(values::<String>("", [write("r", 1, &odd)]).unwrap(), [UNCHANGED]);
    assert_eq!(values::<String>("", [write("c", 1, &plain), in_full]).unwrap(), ["plain", UNCHANGED]);

    // With REPLICA IDENTITY USING INDEX, `before` has defaults for the columns that the index lacks.
    let in_part = of_postgres("u", 20, odd.clone(), json!({"before": {"v": ""}}));
    assert_eq!(values::<String>("", [write("c", 1, &plain), in_part]).unwrap(), ["plain", "plain"]);
    let insert = write("c", 20, &odd);
    let of_new_key = [&insert.headers[..], &[Header::new("__debezium.oldkey", "2")]].concat();
    for headers in [insert.headers.clone(), of_new_key, Vec::new()] {
        let messages = [write("c", 1, &plain), RawMessage { headers, ..insert.clone() }];
        assert!(values::<String>("", messages).unwrap_err().contains("REPLICA IDENTITY FULL"));
    }
}

#[test]
fn a_batch_that_is_written_twice_leaves_no_snapshots_row_in_place_of_a_later_change() {
    let write = |op, lsn, v: &str| of_postgres(op, lsn, json!({"v": v}), Value::Null);
    let batch = [write("r", 10, "open"), write("u", 20, "blocked")];
    let messages = [&[write("c", 1, "open")][..], &batch, &batch].concat();
    assert_eq!(values::<String>("", messages).unwrap().last().unwrap(), "blocked");
}

#[test]
fn a_snapshots_row_that_changes_nothing_lets_no_repeat_through() {
    let write = |op, lsn, v: &str| of_postgres(op, lsn, json!({"v": v}), Value::Null);
    let changes = [write("c", 1, "open"), write("u", 20, "blocked")];
    let messages = [&changes[..], &[write("r", 30, "blocked")], &changes].concat();
    assert_eq!(values::<String>("", messages).unwrap(), ["open", "blocked", "blocked"]);
}

#[test]
fn a_null_in_place_of_a_large_list_that_has_no_placeholder_is_in_doubt() {
    let nulled = |list: Value, more| {
        let messages =
            [of_postgres("c", 1, json!({"v": list}), Value::Null), of_postgres("u", 20, json!({"v": null}), more)];
        values::<Option<Vec<f64>>>("", messages).map(|all| all[1].is_none())
    };
    let floats = json!(vec![0.5; 400]);
    assert!(nulled(floats.clone(), Value::Null).unwrap_err().contains("REPLICA IDENTITY FULL"));
    assert_eq!(nulled(floats.clone(), json!({"before": {"v": floats}})), Ok(true));
    assert_eq!(nulled(json!(vec![0.5; 40]), Value::Null), Ok(true));
    assert_eq!(nulled(json!(vec![5; 400]), Value::Null), Ok(true));
}

#[test]
fn a_column_that_goes_missing_or_a_key_that_moves_stops_the_job_whichever_key_shows_it() -> Outcome {
    let (has, lacks) = (|| change("c", Some(1), 30, json!({"v": 1})), |lsn| change("c", Some(2), lsn, json!({})));
    assert_eq!(values::<Option<u8>>("", [has(), lacks(3)]), Ok(vec![Some(1), None]));
    for messages in [[has(), lacks(60)], [lacks(60), has()]] {
        assert!(values::<Option<u8>>("", messages).unwrap_err().contains("lacks the column `v`"));
    }

    let moved = |key: u8| RawMessage { key: Some(json!({"number": key}).to_string().into()), ..write(0, 9, "") };
    let error = feed(&mut TestRun::new(job_of(bare()), 1)?, [write(1, 1, ""), moved(2)]).unwrap_err().to_string();
    assert!(error.contains("its key is `number`, but that of other messages is `id`"), "{error}");
    feed(&mut TestRun::new(job_of(bare().skip(0, 1)), 1)?, [write(1, 1, ""), moved(2), moved(3)])
}

#[test]
fn two_rows_with_one_key_stop_the_job_only_if_their_transaction_deletes_one() {
    let write = |op, lsn| of_postgres(op, lsn, json!({"v": lsn}), Value::Null);
    for first in ["r", "c"] {
        let error = values::<u8>("", [write(first, 1), write("c", 20), write("d", 21)]).unwrap_err();
        assert!(error.contains("DEFERRABLE"), "{error}");
    }
    assert_eq!(values::<u8>("", [write("c", 1), write("c", 20), write("d", 30)]), Ok(vec![1, 20]));
    assert_eq!(values::<u8>("", [write("c", 20), write("d", 21)]), Ok(vec![20]));
}

#[test]
fn a_listed_column_is_read_by_the_rules_of_its_database_and_in_any_spelling() {
    let read = |connector: &str, kind: &str, value: Value| {
        let source = json!({"connector": connector, "ts_ms": START_US / 1000});
        values::<String>(&format!("v {kind}"), [of_postgres("c", 1, json!({"_V": value}), json!({"source": source}))])
    };
    let cases = [
        ("mysql", "datetime", json!(1_700_000_000_000u64), "2023-11-14T22:13:20"),
        ("mysql", "time(3)", json!(45_500_000), "00:00:45.5"),
        ("mysql", "time", json!(-3_016_801_000_000i64), "-838:00:01"),
        ("mysql", "decimal", json!("DA=="), "12"),
        ("sqlserver", "datetime2", json!(1_700_000_000_000_000_000u64), "2023-11-14T22:13:20"),
        ("sqlserver", "time", json!(45_500_000_000u64), "00:00:45.5"),
        ("oracle", "date", json!(1_700_000_000_000u64), "2023-11-14T22:13:20"),
        ("postgresql", "time(3)", json!(45_500), "00:00:45.5"),
        ("postgresql", "time", json!(86_400_000_000u64), "24:00:00"),
        ("postgresql", "timestamp", json!(9_223_372_036_825_200_000i64), "infinity"),
        ("postgresql", "timestamp(3)", json!(-9_223_372_036_832_400i64), "-infinity"),
        ("postgresql", "date", json!(-622_191_234), "infinity"),
        ("postgresql", "money", json!("AeJA"), "1234.56"),
    ];
    for (connector, kind, value, expected) in cases {
        assert_eq!(read(connector, kind, value).unwrap(), [expected], "{connector}'s {kind}");
    }
    assert!(read("mysql", "timestamp", json!(1_700_000_000_000u64)).unwrap_err().contains("MySQL has no `timestamp`"));
}

#[test]
fn a_change_has_the_time_of_its_commit_and_an_incremental_snapshot_moves_no_watermark() -> Outcome {
    let job = Job::new("test");
    job.timed_debezium_source::<u8, Row>("table", "in", bare(), Watermarks::lagging(Duration::ZERO))
        .key_by(|change| change.key)
        .process("times", |change, _: &mut (), cx| [(change.time_us - START_US, cx.watermark_us() > START_US + 9000)])
        .sink("out", Json);
    let (mut run, start_ms) = (TestRun::new(job, 1)?, START_US / 1000);
    let from = |key, op, source| RawMessage {
        value: json!({"op": op, "after": {"level": 0, "notes": ""}, "source": source}).to_string().into(),
        ..write(key, 0, "")
    };
    let row = from(1, "r", json!({"snapshot": "incremental", "ts_ms": start_ms + 50}));
    let commit = from(2, "c", json!({"connector": "oracle", "ts_ms": start_ms + 1, "commit_ts_ms": start_ms + 7}));
    let same_row = RawMessage { key: commit.key.clone(), ..row.clone() };
    feed(&mut run, [row, commit, same_row, from(2, "d", json!({"ts_ms": start_ms + 8}))])?;
    assert_eq!(take::<(u64, bool)>(&mut run, "out"), [(50_000, false), (7000, false), (8000, false)]);
    Ok(())
}

#[test]
fn a_truncation_that_meets_another_name_asks_whether_that_is_the_same_table() -> Outcome {
    let of = |table: &str, op, key, lsn: u64| {
        let source = json!({"table": table, "ts_us": START_US + lsn, "lsn": lsn});
        let value = json!({"op": op, "after": {"level": 0, "notes": ""}, "source": source}).to_string().into();
        RawMessage { value, ..change(op, key, 0, Value::Null) }
    };
    let (insert, truncation) = (of("clients", "c", Some(1), 1), of("customers", "t", None, 2));
    for messages in [[insert.clone(), truncation.clone()], [truncation, insert]] {
        let has_row = |format| {
            let mut run = TestRun::new(job_of(format), 1)?;
            feed(&mut run, messages.clone()).map(|()| run.take_text("out").pop().is_some_and(|it| it != "[1,null]"))
        };
        assert!(has_row(bare()).unwrap_err().to_string().contains("one_table()"));
        assert_eq!((has_row(bare().one_table())?, has_row(bare().several_tables())?), (false, true));
    }
    Ok(())
}

#[test]
fn a_decimal_is_in_doubt_by_the_size_that_postgres_stores() {
    let nulled = |digits: String| {
        let row = |v: &str| {
            let times = String::from_iter((0..80).map(|it| format!(r#""at{it}": "2025-01-01T00:00:00.123456Z", "#)));
            let value = of_postgres("u", 1 + 20 * u64::from(v == "null"), json!("row"), Value::Null).value;
            let value = String::from_utf8(value).unwrap().replace(r#""row""#, &format!(r#"{{{times}"v": {v}}}"#));
            RawMessage { value: value.into(), ..write(1, 0, "") }
        };
        values::<Option<String>>("v numeric(38, 18)", [row(&digits), row("null")]).map(|all| all[1].is_none())
    };
    assert_eq!(nulled("5.000000000000000000".into()), Ok(true));
    assert_eq!(nulled(format!("-{}.{}", "9".repeat(20), "9".repeat(18))), Ok(true));
    assert!(nulled(format!("{}.5", "9".repeat(300))).unwrap_err().contains("REPLICA IDENTITY FULL"));
}

#[test]
fn an_update_at_an_earlier_offset_is_passed_over_only_if_it_is_old_and_lacks_its_row() -> Outcome {
    let mut run = TestRun::new(job_of(bare()), 1)?;
    let history = [write(1, 1, "a"), write(1, 4, UNCHANGED), write(1, 7, "b"), write(1, 10, UNCHANGED)];
    feed(&mut run, history.clone())?;
    run.take("out");
    // The last is from a topic that has been made anew.
    for (offset, message) in [(1, &history[1]), (3, &history[3]), (0, &write(1, 13, UNCHANGED))] {
        run = run.restart_as(job_of(bare()), 1)?;
        run.send_at("in", message, (0, offset), None);
        run.step()?;
    }
    assert_eq!(run.take_text("out"), [r#"[1,{"level":10,"notes":"b"}]"#, r#"[1,{"level":13,"notes":"b"}]"#]);
    Ok(())
}

#[test]
fn a_commit_behind_a_snapshot_holds_from_its_own_time_and_in_place_of_the_snapshots_row() -> Outcome {
    let job = Job::new("test");
    job.timed_debezium_source::<u8, Row>("table", "in", bare(), Watermarks::lagging(Duration::ZERO)).sink("out", Json);
    let mut run = TestRun::new(job, 1)?;
    let row = change("r", Some(1), 30, json!({"level": 6, "notes": ""}));
    feed(&mut run, [write(1, 3, ""), row, write(1, 6, ""), change("t", None, 9, Value::Null), write(1, 60, "")])?;
    let versions = take::<Change<u8, Row>>(&mut run, "out").into_iter();
    let versions = Vec::from_iter(versions.map(|it| (it.time_us - START_US, it.value.map(|row| row.level))));
    assert_eq!(
        versions,
        [(1, Some(3)), (10, Some(6)), (2, Some(6)), (10, Some(6)), (3, None), (10, None), (20, Some(60))]
    );
    Ok(())
}

mod known_issues {
    use super::*;

    /// clients-807
    #[test]
    #[should_panic(expected = "the job has stopped")]
    fn a_null_of_json_fills_an_optional_list() {
        let insert = of_postgres("c", 1, json!({"v": "null"}), Value::Null);
        assert_eq!(values::<Option<Vec<u8>>>("v jsonb", [insert]).expect("the job has stopped"), [None]);
    }

    #[test]
    #[should_panic(expected = "the old text has stayed")]
    fn an_update_to_the_placeholders_text_is_read_without_replica_identity_full() {
        let write = |op, lsn, text| of_postgres(op, lsn, json!({"v": text}), Value::Null);
        let texts = values::<String>("", [write("c", 1, "plain"), write("u", 20, UNCHANGED)]);
        assert_ne!(texts, Ok(vec!["plain".to_owned(); 2]), "the old text has stayed");
    }

    #[test]
    #[should_panic(expected = "the list has become null")]
    fn a_large_list_of_smallints_is_kept_without_schemas() {
        let write = |op, lsn, list| of_postgres(op, lsn, json!({"v": list}), Value::Null);
        let lists = values::<Option<Vec<u8>>>("", [write("c", 1, json!(vec![5; 4000])), write("u", 20, Value::Null)]);
        assert!(!lists.is_ok_and(|it| it[1].is_none()), "the list has become null");
    }

    #[test]
    #[should_panic(expected = "the change has been dropped")]
    fn a_change_counts_after_a_restore_to_a_server_whose_clock_is_behind() {
        let write = |lsn| of_postgres("u", lsn, json!({"v": lsn}), Value::Null);
        assert_eq!(values::<u8>("", [write(90), write(20)]), Ok(vec![90, 20]), "the change has been dropped");
    }

    /// Compaction has removed the deletion of the older row with this key.
    #[test]
    #[should_panic(expected = "the newer row is gone")]
    fn a_deferrable_key_outlasts_the_lone_tombstone_of_its_other_row() {
        let write = |lsn| of_postgres("c", lsn, json!({"level": lsn, "notes": ""}), Value::Null);
        let mut run = TestRun::new(job_of(bare()), 1).unwrap();
        let has_stopped = feed(&mut run, [write(1), write(20), tombstone(1)]).is_err();
        assert!(has_stopped || run.take_text("out").pop().unwrap() != "[1,null]", "the newer row is gone");
    }
}

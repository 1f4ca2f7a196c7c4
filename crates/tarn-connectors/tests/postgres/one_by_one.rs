//! A batch has the effect of its records one by one. The server itself, given a transaction for each, says what that is.

use super::*;
use std::time::Instant;

/// Each is added to two tables alike. `@` stands for the table's name.
const RULES: [&str; 15] = [
    "",
    "CREATE INDEX ON @ (note)",
    "CREATE INDEX ON @ ((100 / (n - 7)))",
    "ALTER TABLE @ ADD UNIQUE (n)",
    "ALTER TABLE @ ADD UNIQUE (n) DEFERRABLE INITIALLY DEFERRED",
    "INSERT INTO @_side SELECT generate_series(0, 25); ALTER TABLE @ ADD FOREIGN KEY (n) REFERENCES @_side",
    "ALTER TABLE @ ADD FOREIGN KEY (n) REFERENCES @ (id)",
    "CREATE TRIGGER t BEFORE UPDATE ON @ FOR EACH ROW WHEN (NEW.n < OLD.n) EXECUTE FUNCTION refuse()",
    "CREATE TRIGGER t AFTER INSERT OR UPDATE ON @ FOR EACH ROW EXECUTE FUNCTION audit()",
    "CREATE TRIGGER t AFTER INSERT ON @ EXECUTE FUNCTION audit()",
    "CREATE CONSTRAINT TRIGGER t AFTER INSERT OR UPDATE ON @ INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION audit()",
    "ALTER TABLE @ ADD FOREIGN KEY (n) REFERENCES @_side INITIALLY DEFERRED;
        CREATE TRIGGER t AFTER INSERT ON @ FOR EACH ROW EXECUTE FUNCTION add_parent()",
    "CREATE FUNCTION @_sum() RETURNS bigint STABLE LANGUAGE sql AS 'SELECT sum(n) FROM @';
        ALTER TABLE @ ADD CHECK (@_sum() + n < 200)",
    "ALTER TABLE @ RENAME TO @_part; CREATE TABLE @ (LIKE @_part INCLUDING ALL) PARTITION BY RANGE (id);
        ALTER TABLE @ ATTACH PARTITION @_part FOR VALUES FROM (1) TO (1000);
        CREATE TRIGGER t BEFORE UPDATE ON @_part FOR EACH ROW WHEN (NEW.n < OLD.n) EXECUTE FUNCTION refuse()",
    "ALTER TABLE @_side DROP CONSTRAINT @_side_pkey, ADD UNIQUE (n) DEFERRABLE;
        CREATE FUNCTION @_count() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
            INSERT INTO @_side VALUES (NEW.n, 1);
            RETURN NULL;
        EXCEPTION WHEN unique_violation THEN
            UPDATE @_side SET sum = sum + 1 WHERE n = NEW.n;
            RETURN NULL;
        END $$;
        CREATE TRIGGER t AFTER INSERT OR UPDATE ON @ FOR EACH ROW EXECUTE FUNCTION @_count()",
];
const FUNCTIONS: &str = "
    CREATE FUNCTION refuse() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN RAISE 'stale'; END $$;
    CREATE FUNCTION audit() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
        EXECUTE format(
            'INSERT INTO %1$s_side SELECT (SELECT count(*) FROM %1$s_side), sum(n) FROM %1$s', TG_RELID::regclass
        );
        RETURN NULL;
    END $$;
    CREATE FUNCTION add_parent() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
        EXECUTE format('INSERT INTO %s_side VALUES (%s) ON CONFLICT DO NOTHING', TG_RELID::regclass, NEW.n);
        RETURN NULL;
    END $$";
const TABLE: &str =
    "CREATE TABLE @ (id numeric PRIMARY KEY, n int CHECK (n >= 0), note text DEFAULT '-', place serial);
    CREATE TABLE @_side (n int PRIMARY KEY, sum int)";

#[tokio::test]
async fn random_batches_have_the_effect_of_a_transaction_for_each_record() {
    let (database, _) = Database::start(&["--set", "fsync=off"]).await;
    database.query(FUNCTIONS).await;
    let (mut random, client) = (fastrand::Rng::with_seed(103), database.connect().await);
    let long = String::from_iter((0..4000).map(|_| random.alphanumeric()));
    for (case, (rule, is_upsert)) in RULES.into_iter().flat_map(|rule| [(rule, true), (rule, false)]).enumerate() {
        let [ours, theirs] = ["ours", "theirs"].map(|whose| format!("{whose}_{case}"));
        for table in [&ours, &theirs] {
            client.batch_execute(&format!("{TABLE}; {rule}").replace('@', table)).await.unwrap();
        }
        let (mut records, mut refused) = (Vec::new(), Vec::new());
        for place in 0..150 {
            // Some keys have a second spelling, and the second half has no value that a check refuses.
            let id = format!("{}{}", random.u8(..if is_upsert { 9 } else { 200 }), ["", "", ".0"][random.usize(..3)]);
            let n = random.i32(if place < 75 { -2 } else { 0 }..30);
            let note = (place % 50 < 40).then(|| if random.u8(..20) == 0 { &long[..] } else { &long[place..][..3] });
            let [field, value] = note.map_or([String::new(), "DEFAULT".into()], |note| {
                [format!(r#","note":"{note}""#), format!("'{note}'")]
            });
            let conflict = if is_upsert { "ON CONFLICT (id) DO UPDATE SET id = @id, n = @n, note = @note" } else { "" };
            let insert = format!("INSERT INTO {theirs} VALUES ({id}, {n}, {value}) {conflict}");
            records.push(format!(r#"{{"id":{id},"n":{n}{field}}}"#));
            if client.batch_execute(&insert.replace('@', "excluded.")).await.is_err() {
                refused.push(records[place].clone());
            }
        }
        let (mut sink, mut rest) = (database.sink(&ours, is_upsert).await.unwrap(), &records[..]);
        while let Some(batch) = rest.split_off(..random.usize(1..70).min(rest.len().max(1))) {
            sink.write(batch).await.unwrap();
        }
        assert_eq!(database.refused(&ours).await, refused, "{rule}, upsert: {is_upsert}");
        for query in ["SELECT (id, n, note) FROM @ ORDER BY place", "SELECT (n, sum) FROM @_side ORDER BY n"] {
            let expected = database.query(&query.replace('@', &theirs)).await;
            assert_eq!(database.query(&query.replace('@', &ours)).await, expected, "{rule}, upsert: {is_upsert}");
        }
    }
}

#[tokio::test]
async fn a_rule_that_is_added_under_a_writer_sees_every_record() {
    let (database, _) = Database::start(&[]).await;
    let mut sink = database.sink("latest", true).await.unwrap();
    database.query(&format!("{FUNCTIONS}; {}", RULES[7].replace('@', "latest"))).await;
    let records = [1, 2, 9, 3].map(|n| format!(r#"{{"shop":"a","n":{n}}}"#));
    assert!(matches!(sink.write(&records).await, Err(Error::Unavailable(_))));
    database.sink("latest", true).await.unwrap().write(&records).await.unwrap();
    assert_eq!(database.query("SELECT n FROM latest").await, ["9"]);
}

#[tokio::test]
async fn a_long_commit_that_fails_halfway_has_counted_the_frames_that_it_wrote() {
    let (database, output) = Database::start(&[]).await;
    database.query("ALTER TABLE latest ADD UNIQUE (n), ADD CHECK (n < 2500)").await;
    let records = Vec::from_iter((0..3000).map(|n| format!(r#"{{"shop":"hot","n":{n}}}"#)));
    let frames = Vec::from_iter(records.chunks(100).map(|records| frame(records, Default::default())));
    assert_fatal(output.open(role(1, 1)).await.unwrap().0.commit(&frames, position(30)).await, "latest_n_check");
    let count = output.open(role(1, 1)).await.unwrap().1.count;
    assert!(count > 0);
    assert_eq!(database.query("SELECT n + 1 FROM latest").await, [(count * 100).to_string()]);
}

#[tokio::test]
async fn writers_of_a_keyed_stream_may_not_race_for_a_row() {
    let (database, mut output) = Database::start(&[]).await;
    output.tables.insert(TaskId(0), output.tables[&TaskId(1)].clone());
    let rows = |shops: std::ops::Range<u32>, n, headers| {
        [frame(&Vec::from_iter(shops.map(|shop| format!(r#"{{"shop":"{shop}","n":{n}}}"#))), headers)]
    };
    let (mut former, _) = output.open(role(0, 1)).await.unwrap();
    former.commit(&rows(0..1000, 1, Table::KEYED), position(1)).await.unwrap();
    // Neither a predecessor nor a writer of other rows is a rival, and records without keys have no order to keep.
    let (mut first, mut second) = (output.open(role(0, 2)).await.unwrap().0, output.open(role(1, 1)).await.unwrap().0);
    first.commit(&rows(0..1000, 2, Table::KEYED), position(2)).await.unwrap();
    second.commit(&rows(1000..2000, 2, Table::KEYED), position(1)).await.unwrap();
    second.commit(&rows(0..1000, 2, Default::default()), position(2)).await.unwrap();
    assert_fatal(second.commit(&rows(0..1000, 1, Table::KEYED), position(3)).await, "two writers race");
    assert_eq!(database.query("SELECT DISTINCT n FROM latest").await, ["2"]);
}

#[tokio::test]
#[ignore = "it measures"]
async fn measure_upserts() {
    let (database, _) = Database::start(&[]).await;
    database.query(FUNCTIONS).await;
    for (case, (rule, keys)) in [0, 7].into_iter().flat_map(|rule| [1, 100, 100_000].map(|it| (rule, it))).enumerate() {
        let table = format!("measured_{case}");
        database.query(&format!("{TABLE}; {}", RULES[rule]).replace('@', &table)).await;
        let records = Vec::from_iter((0..100_000).map(|n| format!(r#"{{"id":{},"n":{n}}}"#, n % keys)));
        let frames = Vec::from_iter(records.chunks(1000).map(|records| frame(records, Table::KEYED)));
        let (Sink { mut writer, count }, began) = (database.sink(&table, true).await.unwrap(), Instant::now());
        writer.commit(&frames, position(count + 100)).await.unwrap();
        let (rate, began) = (1e5 / began.elapsed().as_secs_f64(), Instant::now());
        for more in 101..301 {
            writer.commit(&[frame(&records[99_999..], Table::KEYED)], position(count + more)).await.unwrap();
        }
        println!("rule {rule}, {keys} keys: {rate:.0} records/s; a commit of one takes {:?}", began.elapsed() / 200);
    }
}

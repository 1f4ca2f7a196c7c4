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
async fn a_record_that_is_refused_for_its_company_gets_a_transaction_of_its_own_and_is_written_once() {
    let (database, output) = Database::start(&[]).await;
    let history = "ALTER TABLE latest ADD CHECK (n <> 4); CREATE TABLE history (since timestamptz PRIMARY KEY, n int);
        CREATE FUNCTION keep() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
            INSERT INTO history VALUES (now(), NEW.n);
            RETURN NULL;
        END $$;
        CREATE TRIGGER t AFTER INSERT OR UPDATE ON latest FOR EACH ROW EXECUTE FUNCTION keep()";
    database.query(history).await;
    let frames =
        [[0, 1, 2], [3, 4, 5]].map(|it| frame(&it.map(|n| format!(r#"{{"shop":"a","n":{n}}}"#)), Headers::default()));
    assert_fatal(output.open(role(1, 1)).await.unwrap().0.commit(&frames, position(2)).await, "latest_n_check");
    database.query("ALTER TABLE latest DROP CONSTRAINT latest_n_check").await;
    let (mut writer, at) = output.open(role(1, 2)).await.unwrap();
    assert_eq!(at, Position { count: 1, ..position(2) });
    writer.commit(&[], at).await.unwrap();
    writer.commit(&frames[1..], position(2)).await.unwrap();
    assert_eq!(database.query("SELECT n FROM history ORDER BY since").await, ["0", "1", "2", "3", "4", "5"]);
}

#[tokio::test]
async fn without_dead_letters_a_tables_own_refusal_leaves_no_half_of_a_frame() {
    let (database, mut output) = Database::start(&[]).await;
    database.query(&format!("{FUNCTIONS}; {TABLE}; {}", RULES[13]).replace('@', "whole")).await;
    for name in ["whole", "whole_part"] {
        output.tables.insert(TaskId(0), Table { name: name.into(), is_upsert: false });
        let (mut writer, _) = output.open(role(0, 1)).await.unwrap();
        assert_fatal(commit(&mut writer, &[r#"{"id":1,"n":1}"#, r#"{"id":2,"n":-1}"#], 1).await, "whole_n_check");
        assert!(database.query("SELECT id FROM whole").await.is_empty());
    }
}

/// Upserts that set these shops to their `key` in the stream.
fn keyed(shops: std::ops::Range<u32>, key: u64, read_us: u64, arrived_us: u64) -> Bytes {
    let rows = Vec::from_iter(shops.map(|shop| format!(r#"{{"shop":"{shop}","n":{key}}}"#)));
    frame(&rows, Keyed { key, arrived_us, read_us }.encode(&mut Vec::new()))
}

async fn with_two_writers() -> (Database, WithTables) {
    let (database, mut output) = Database::start(&[]).await;
    output.tables.insert(TaskId(0), output.tables[&TaskId(1)].clone());
    (database, output)
}

/// Each commit is by a new writer, which knows only what the database does.
async fn commit_anew(output: &WithTables, task: u32, frames: &[Bytes]) -> Result<()> {
    let (mut writer, at) = output.open(role(task, 1)).await?;
    writer.commit(frames, position(at.count + frames.len() as u64)).await
}

#[tokio::test]
async fn writers_of_a_keyed_stream_may_not_race_for_a_row() {
    let (database, output) = with_two_writers().await;
    // Neither a predecessor nor a writer of other rows is a rival, and records without keys have no order to keep.
    commit_anew(&output, 0, &[keyed(0..1000, 1, 0, 10)]).await.unwrap();
    commit_anew(&output, 0, &[keyed(0..1000, 1, 0, 20)]).await.unwrap();
    commit_anew(&output, 1, &[keyed(1000..2000, 2, 0, 20)]).await.unwrap();
    commit_anew(&output, 1, &[frame(&[r#"{"shop":"0","n":1}"#], Headers::default())]).await.unwrap();
    for _ in 0..2 {
        assert_fatal(commit_anew(&output, 1, &[keyed(999..2000, 2, 15, 30)]).await, r#"(shop) is ("999")"#);
    }
    let together = [keyed(5000..5001, 1, 15, 30), keyed(5000..5001, 3, 15, 40)];
    assert_fatal(commit_anew(&output, 0, &together).await, "two writers race");
    assert_eq!(database.query("SELECT count(*) FROM latest WHERE n = 1").await, ["1000"]);
    let recovered = WithTables { generation: Epoch(7), ..output };
    commit_anew(&recovered, 1, &[keyed(999..2000, 2, 15, 30)]).await.unwrap();
}

#[tokio::test]
async fn a_row_may_take_another_key_once_nothing_older_is_on_its_way_and_is_then_forgotten() {
    let (database, output) = with_two_writers().await;
    let notes = async || database.query("SELECT count(*) FROM tarn_rows WHERE length(id) > 4").await;
    commit_anew(&output, 0, &[keyed(0..100, 1, 0, 10)]).await.unwrap();
    commit_anew(&output, 1, &[keyed(0..1, 2, 11, 20), keyed(0..1, 4, 21, 30)]).await.unwrap();
    assert_eq!(notes().await, ["100"], "the first writer may still have older records");
    commit_anew(&output, 0, &[keyed(1..2, 1, 25, 40)]).await.unwrap();
    assert_eq!(notes().await, ["2"]);
    assert_fatal(commit_anew(&output, 0, &[keyed(0..1, 1, 25, 50)]).await, "two writers race");
}

/// Whether two writers are found to race, if they give a primary key of this type these values.
async fn is_race((database, output): &mut (Database, WithTables), column: &str, values: [&str; 2]) -> bool {
    database.query(&format!("DROP TABLE IF EXISTS spelled; CREATE TABLE spelled (id {column} PRIMARY KEY)")).await;
    database.query("DELETE FROM tarn_rows").await;
    output.tables.values_mut().for_each(|table| table.name = "spelled".into());
    let [first, second] = [0, 1].map(|key| {
        let keyed = Keyed { key: key as u64, arrived_us: 10, read_us: 0 };
        [frame(&[format!(r#"{{"id":{}}}"#, values[key])], keyed.encode(&mut Vec::new()))]
    });
    commit_anew(output, 0, &first).await.unwrap();
    let outcome = commit_anew(output, 1, &second).await;
    outcome.inspect_err(|error| assert!(error.to_string().contains("two writers race"), "{error}")).is_err()
}

async fn with_notes() -> (Database, WithTables) {
    let (database, output) = with_two_writers().await;
    commit_anew(&output, 0, &[keyed(0..1, 1, 0, 10)]).await.unwrap();
    (database, output)
}

/// A figure of the server's for `tarn_rows`, once the sessions that have added so many notes have ended and reported.
async fn figure_of_notes(database: &Database, figure: &str, added: u32) -> u64 {
    let query =
        format!("SELECT {figure} FROM pg_stat_user_tables WHERE relname = 'tarn_rows' AND n_tup_ins >= {added}");
    eventually("the writer has reported", async || database.query(&query).await.pop()).await.parse().unwrap()
}

#[tokio::test]
async fn a_burst_after_a_quiet_spell_does_not_scan_the_notes_for_each_row() {
    let (database, output) = with_notes().await;
    database.query("ANALYZE tarn_rows").await;
    let (mut writer, at) = output.open(role(0, 1)).await.unwrap();
    for (count, shops) in (at.count + 1..).zip([1; 8].into_iter().chain([10_000])) {
        writer.commit(&[keyed(0..shops, 1, 0, 10)], position(count)).await.unwrap();
    }
    drop(writer);
    assert!(figure_of_notes(&database, "seq_scan", 10_000).await < 100);
}

#[tokio::test]
async fn a_sweep_reads_only_a_part_of_many_notes_and_the_next_goes_on() {
    let (database, output) = with_notes().await;
    let fill = "INSERT INTO tarn_rows SELECT instance, generation, sink, decode(md5(n::text), 'hex'), 1, 10
        FROM (TABLE tarn_rows LIMIT 1) note, generate_series(1, 300000) n";
    database.query(fill).await;
    // The other writer has told no mark, so none can go.
    commit_anew(&output, 0, &[keyed(1..2, 1, 20, 30)]).await.unwrap();
    assert!(figure_of_notes(&database, "seq_tup_read + idx_tup_fetch", 300_003).await < 250_000);
    let (mut writer, _) = output.open(role(1, 1)).await.unwrap();
    for count in 1..=4 {
        writer.commit(&[keyed(2..3, 2, 20, 30)], position(count)).await.unwrap();
    }
    assert_eq!(database.query("SELECT count(*) FROM tarn_rows WHERE at_us = 10").await, ["0"]);
}

#[tokio::test]
async fn writers_may_not_race_for_a_row_whose_key_they_spell_differently() {
    let mut both = with_notes().await;
    both.0.query("CREATE EXTENSION citext; CREATE DOMAIN amount AS numeric").await;
    let uuid = r#""abcdef00-0000-0000-0000-000000000000""#;
    for (column, [one, same, other]) in [
        ("numeric", ["10", "10.0", "1"]),
        ("amount", ["1.50", r#""15e-1""#, "15"]),
        ("float8", ["0.0", "-0.0", "0.1"]),
        ("bigint", ["7", r#""07""#, "-7"]),
        ("text", [r#""1.0""#, "1.0", "1"]),
        ("text", [r#""é""#, r#""\u00e9""#, r#""\u00c9""#]),
        ("char(3)", [r#""a""#, r#""a ""#, r#"" a""#]),
        ("citext", [r#""a""#, r#""A""#, r#""b""#]),
        ("uuid", [uuid, &uuid.to_uppercase(), &uuid.replace('f', "e")]),
        ("timestamptz", [r#""2030-01-01T12:00:00Z""#, r#""2030-01-01T13:00:00+01:00""#, r#""2030-01-01T13:00:00Z""#]),
    ] {
        assert!(is_race(&mut both, column, [one, same]).await, "{column}: {one} and {same}");
        assert!(!is_race(&mut both, column, [one, other]).await, "{column}: {one} and {other}");
    }
}

#[tokio::test]
async fn a_race_is_found_after_an_outage_of_days() {
    let ((_database, output), later_us) = (with_notes().await, 48 * 3600 * 1_000_000);
    commit_anew(&output, 0, &[keyed(1..2, 1, later_us, later_us)]).await.unwrap();
    assert_fatal(commit_anew(&output, 1, &[keyed(0..1, 2, 0, 5)]).await, "two writers race");
}

/// Records with different keys in the stream have no order, so either may be the last.
#[tokio::test]
async fn writers_whose_keys_are_equal_but_stored_differently_share_one_row_and_are_not_stopped() {
    let mut both = with_notes().await;
    assert!(!is_race(&mut both, "interval", [r#""1 day""#, r#""24 hours""#]).await);
    assert_eq!(both.0.query("SELECT count(*) FROM spelled").await, ["1"]);
}

mod known_issues {
    use super::*;

    /// clients-406: a writer tells its mark only in a commit that has records.
    #[tokio::test]
    #[should_panic(expected = "an old note is kept")]
    async fn notes_are_dropped_though_a_writer_gets_no_records() {
        let ((database, output), hour_us) = (with_notes().await, 3_600_000_000);
        let (mut idle, _) = output.open(role(1, 1)).await.unwrap();
        idle.commit(&[], position(0)).await.unwrap();
        commit_anew(&output, 0, &[keyed(1..2, 1, hour_us, hour_us)]).await.unwrap();
        assert!(database.query("SELECT 1 FROM tarn_rows WHERE at_us = 10").await.is_empty(), "an old note is kept");
    }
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
        let mut headers = Vec::new();
        let headers = Keyed { key: 1, arrived_us: 1, read_us: 0 }.encode(&mut headers);
        let frames = Vec::from_iter(records.chunks(1000).map(|records| frame(records, headers)));
        let (Sink { mut writer, count }, began) = (database.sink(&table, true).await.unwrap(), Instant::now());
        writer.commit(&frames, position(count + 100)).await.unwrap();
        let (rate, began) = (1e5 / began.elapsed().as_secs_f64(), Instant::now());
        for more in 101..301 {
            writer.commit(&[frame(&records[99_999..], headers)], position(count + more)).await.unwrap();
        }
        println!("rule {rule}, {keys} keys: {rate:.0} records/s; a commit of one takes {:?}", began.elapsed() / 200);
    }
}

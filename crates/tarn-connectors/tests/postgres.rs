//! Tables as output, against a real PostgreSQL.

mod conformance;
#[path = "postgres/errors.rs"]
mod errors;
#[path = "postgres/one_by_one.rs"]
mod one_by_one;
#[path = "servers/saboteur.rs"]
mod saboteur;
mod servers;
#[path = "postgres/values.rs"]
mod values;

use async_trait::async_trait;
use bytes::Bytes;
use servers::{Servers, assert_fatal, eventually};
use std::sync::Arc;
use tarn_connectors::postgres::{Server, Table, WithTables};
use tarn_connectors::{
    ClaimStore, Error, Headers, JobIdentity, Keyed, Message, Output, Position, Result, StoredClaim, Writer, Written,
};
use tarn_protocol::{Epoch, Role, TaskId, Tick};
use tokio_postgres::{Client, NoTls, SimpleQueryMessage};

const TABLES: &str = r#"
    CREATE TABLE log (place serial, n bigint CHECK (n >= 0), "odd ""name" text DEFAULT 'none');
    CREATE TABLE latest (shop text PRIMARY KEY, n bigint)"#;
const LOG: &str = "SELECT n FROM log ORDER BY place";

/// Task 0 inserts into `log`, and task 1 upserts into `latest`.
struct Database(Servers);

/// The streams of a job that has only tables.
struct NoStreams;

#[async_trait]
impl Output for NoStreams {
    async fn claim(&self, _new: bool) -> Result<()> {
        Ok(())
    }

    async fn vet_new(&self) -> Result<()> {
        Ok(())
    }

    async fn open(&self, sink: Role) -> Result<(Box<dyn Writer>, Position)> {
        panic!("{sink:?} has a table")
    }
}

impl Database {
    async fn start(options: &[&str]) -> (Database, WithTables) {
        let database = Database(Servers::start("postgres", options));
        database.query(TABLES).await;
        let output = database.output(1, "sslmode=disable");
        output.claim(true).await.unwrap();
        (database, output)
    }

    fn url(&self) -> String {
        format!("postgres://tarn:tarn-secret@{}/tarn", self.0.endpoints)
    }

    fn output(&self, instance: u64, options: &str) -> WithTables {
        let table = |task, name: &str| (TaskId(task), Table { name: name.into(), is_upsert: task == 1 });
        WithTables {
            server: Server::new(&format!("{}?{options}", self.url())).unwrap(),
            job: JobIdentity {
                name: "job".into(),
                instance: u64::MAX - instance,
                outputs: Vec::new(),
                tasks: 2,
                workers: 1,
            },
            generation: Epoch(0),
            sinks: vec![vec![TaskId(0), TaskId(1)]],
            tables: [table(0, "log"), table(1, "public.latest")].into(),
            sets_aside: false,
            requested: [].into(),
            streams: Arc::new(NoStreams),
        }
    }

    async fn connect(&self) -> Client {
        let (client, connection) = tokio_postgres::connect(&self.url(), NoTls).await.unwrap();
        tokio::spawn(connection);
        client
    }

    /// The first column of each row.
    async fn query(&self, sql: &str) -> Vec<String> {
        let first = |message| match message {
            SimpleQueryMessage::Row(row) => row.get(0).map(str::to_owned),
            _ => None,
        };
        self.connect().await.simple_query(sql).await.unwrap().into_iter().filter_map(first).collect()
    }

    /// Opens task 0 as the writer of any table, for a job that has dead letters.
    async fn sink(&self, table: &str, is_upsert: bool) -> Result<Sink> {
        let tables = [(TaskId(0), Table { name: table.into(), is_upsert })].into();
        let output = WithTables { tables, sets_aside: true, ..self.output(1, "sslmode=disable") };
        output.claim(false).await?;
        output.open(role(0, 1)).await.map(|(writer, at)| Sink { writer, count: at.count })
    }

    /// The records that a table has refused, in order.
    async fn refused(&self, table: &str) -> Vec<String> {
        self.query(&format!("SELECT record FROM tarn_refused WHERE target = '{table}' ORDER BY at, cmin::text::int"))
            .await
    }
}

struct Sink {
    writer: Box<dyn Writer>,
    count: u64,
}

impl Sink {
    async fn write(&mut self, records: &[impl AsRef<str>]) -> Result<()> {
        self.count += 1;
        self.writer.commit(&[frame(records, Headers::default())], position(self.count)).await
    }
}

fn frame(records: &[impl AsRef<str>], headers: Headers<'_>) -> Bytes {
    let mut frame = Vec::new();
    for record in records {
        let message = Message { headers, ..Message::new(None, record.as_ref().as_bytes()) };
        Written { stream: 0, message }.append(&mut frame);
    }
    frame.into()
}

fn role(task: u32, since: u32) -> Role {
    Role { task: TaskId(task), since: Epoch(since) }
}

fn position(count: u64) -> Position {
    Position { count, frontier: Tick { epoch: Epoch(7), span: u32::MAX, beat: count as u32 } }
}

async fn commit(writer: &mut Box<dyn Writer>, rows: &[&str], count: u64) -> Result<()> {
    writer.commit(&[frame(rows, Headers::default())], position(count)).await
}

#[tokio::test]
async fn a_commit_of_no_rows_settles_the_frontier() {
    let (database, output) = Database::start(&[]).await;
    conformance::streams::settle_and_reopen(&output, frame(&[r#"{"n":1}"#], Headers::default())).await;
    assert_eq!(database.query(LOG).await, ["1"]);
}

#[tokio::test]
async fn fields_fill_their_columns_in_order_and_an_upsert_keeps_the_last() {
    let (database, output) = Database::start(&[]).await;
    let (mut log, _) = output.open(role(0, 1)).await.unwrap();
    let rows = [r#"{"n":9007199254740993}"#, r#"{"odd \"name":"'); --","n":2}"#, r#"{"n":1}"#];
    commit(&mut log, &rows, 1).await.unwrap();
    let found = database.query(r#"SELECT n || ' ' || "odd ""name" FROM log ORDER BY place"#).await;
    assert_eq!(found, ["9007199254740993 none", "2 '); --", "1 none"]);

    let (mut latest, _) = output.open(role(1, 1)).await.unwrap();
    commit(&mut latest, &[r#"{"shop":"a","n":1}"#, r#"{"shop":"b","n":9}"#, r#"{"shop":"b","n":2}"#], 1).await.unwrap();
    commit(&mut latest, &[r#"{"shop":"a","n":3}"#], 2).await.unwrap();
    assert_eq!(database.query("SELECT shop || n FROM latest ORDER BY shop").await, ["a3", "b2"]);
}

#[tokio::test]
async fn an_upsert_takes_its_key_from_a_rows_sorted_form_and_nothing_else() {
    let (database, output) = Database::start(&[]).await;
    database.query("ALTER TABLE latest DROP shop, ADD cards int[] PRIMARY KEY, ADD seen int[]").await;
    let (mut latest, _) = output.open(role(1, 1)).await.unwrap();
    let (mut frame, sorted) = (Vec::new(), r#"{"cards":[1,2],"seen":[3,4]}"#.as_bytes());
    for row in [r#"{"cards":[1,2],"seen":[3,4]}"#, r#"{"cards":[2,1],"seen":[4,3]}"#] {
        Written { stream: 0, message: Message::new(Some(sorted), row.as_bytes()) }.append(&mut frame);
    }
    latest.commit(&[frame.into()], position(1)).await.unwrap();
    assert_eq!(database.query("SELECT cards::text || seen::text FROM latest").await, ["{1,2}{4,3}"]);
}

#[tokio::test]
async fn an_upsert_gives_the_default_to_a_column_that_the_record_leaves_out() {
    let (database, output) = Database::start(&[]).await;
    let columns = "ADD id int GENERATED ALWAYS AS IDENTITY, ADD twice bigint GENERATED ALWAYS AS (n * 2) STORED";
    database.query(&format!("ALTER TABLE latest ADD alert text DEFAULT 'calm', {columns}")).await;
    let (mut latest, _) = output.open(role(1, 1)).await.unwrap();
    commit(&mut latest, &[r#"{"shop":"a","n":1,"alert":"new"}"#, r#"{"shop":"a","n":2}"#], 1).await.unwrap();
    assert_eq!(database.query("SELECT latest::text FROM latest").await, ["(a,2,calm,1,4)"]);
}

#[tokio::test]
async fn bytes_reach_a_bytea_however_they_are_written_and_wherever_it_is() {
    let (database, output) = Database::start(&[]).await;
    let types = "CREATE DOMAIN digest AS bytea; CREATE TYPE part AS (body bytea, size int)";
    database.query(&format!("{types}; ALTER TABLE log ADD one digest, ADD many bytea[], ADD part part")).await;
    let (mut log, _) = output.open(role(0, 1)).await.unwrap();
    let forms = ["[1,92,255]", r#""\\x015cff""#, r#""a\\\\é""#, "[]", "null"];
    let rows = forms.map(|it| format!(r#"{{"one":{it},"many":[{it}],"part":{{"body":{it}}}}}"#));
    commit(&mut log, &rows.each_ref().map(String::as_str), 1).await.unwrap();
    for column in ["one", "many[1]", "(part).body"] {
        let found =
            database.query(&format!("SELECT coalesce(encode({column}, 'hex'), '-') FROM log ORDER BY place")).await;
        assert_eq!(found, ["015cff", "015cff", "615c5cc3a9", "", "-"], "{column}");
    }
    for (row, words) in [(r#"{"one":[256]}"#, "bytes"), (r#"{"one":7}"#, "bytes"), (r#"{"part":{"sise":1}}"#, "sise")] {
        assert_fatal(commit(&mut output.open(role(0, 1)).await.unwrap().0, &[row], 2).await, words);
    }
}

#[tokio::test]
async fn a_slow_table_takes_a_backlog_in_statements_that_it_can_finish() {
    let (database, output) = Database::start(&[]).await;
    // It gives up at once where a table that takes 3 ms for each row would meet the server's timeout.
    let trigger = "CREATE FUNCTION slowly() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
            IF (SELECT count(*) FROM added) > 10000 THEN RAISE query_canceled; END IF;
            RETURN NULL;
        END $$;
        CREATE TRIGGER slowly AFTER INSERT ON log REFERENCING NEW TABLE AS added EXECUTE FUNCTION slowly()";
    database.query(trigger).await;
    let rows = Vec::from_iter((0..50_000).map(|n| format!(r#"{{"n":{n}}}"#)));
    let (mut log, _) = output.open(role(0, 1)).await.unwrap();
    commit(&mut log, &Vec::from_iter(rows.iter().map(String::as_str)), 1).await.unwrap();
    assert!(database.query(LOG).await.into_iter().eq((0..50_000).map(|n| n.to_string())));
}

#[tokio::test]
async fn a_commit_is_waited_for_while_its_deferred_triggers_run() {
    let (database, output) = Database::start(&[]).await;
    // Together they take longer than a statement may.
    let trigger = "CREATE FUNCTION slowly() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
            PERFORM pg_sleep(16);
            RETURN NULL;
        END $$;
        CREATE CONSTRAINT TRIGGER slowly AFTER INSERT ON log INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION slowly()";
    database.query(trigger).await;
    let (mut log, _) = output.open(role(0, 1)).await.unwrap();
    commit(&mut log, &[r#"{"n":1}"#, r#"{"n":2}"#], 1).await.unwrap();
    assert_eq!(database.query(LOG).await, ["1", "2"]);
}

#[tokio::test]
async fn refused_rows_can_be_set_aside_in_the_transaction_that_writes_the_rest() {
    let (database, output) = Database::start(&[]).await;
    database.query("ALTER TABLE log ADD UNIQUE (n) DEFERRABLE INITIALLY DEFERRED").await;
    let output = WithTables { sets_aside: true, ..output };
    output.claim(false).await.unwrap();
    let (mut log, _) = output.open(role(0, 1)).await.unwrap();
    let rows = ["1", "-1", "2", "3", "\"x\"", "4", "5", "5"].map(|n| format!(r#"{{"n":{n}}}"#));
    commit(&mut log, &rows.each_ref().map(String::as_str), 1).await.unwrap();
    commit(&mut log, &[r#"{"n":1}"#, r#"{"n":6}"#], 2).await.unwrap();
    assert_eq!(database.query(LOG).await, ["1", "2", "3", "4", "5", "6"]);
    let refused = database.query("SELECT record FROM tarn_refused ORDER BY record COLLATE \"C\"").await;
    assert_eq!(refused, [r#"{"n":"x"}"#, r#"{"n":-1}"#, r#"{"n":1}"#, r#"{"n":5}"#]);
    assert_fatal(commit(&mut log, &[r#"{"nn":1}"#], 3).await, "no column");
}

#[tokio::test]
async fn a_table_that_is_altered_under_its_writer_does_not_stop_the_job() {
    let (database, output) = Database::start(&[]).await;
    let row = [r#"{"shop":"a","more":1}"#];
    for (count, change) in (1..).zip(["ADD more int", "DROP n"]) {
        let (mut latest, _) = output.open(role(1, 1)).await.unwrap();
        database.query(&format!("ALTER TABLE latest {change}")).await;
        assert!(matches!(commit(&mut latest, &row, count).await, Err(Error::Unavailable(_))));
        commit(&mut output.open(role(1, 1)).await.unwrap().0, &row, count).await.unwrap();
    }
}

#[tokio::test]
async fn no_row_is_set_aside_for_what_its_table_was_before_it_was_altered() {
    let (database, output) = Database::start(&[]).await;
    database.query("CREATE TYPE part AS (size int); ALTER TABLE log ADD part part").await;
    let output = WithTables { sets_aside: true, ..output };
    output.claim(false).await.unwrap();
    let (mut log, _) = output.open(role(0, 1)).await.unwrap();
    database.query("ALTER TYPE part ADD ATTRIBUTE colour text").await;
    let row = [r#"{"part":{"size":1,"colour":"red"}}"#];
    assert!(matches!(commit(&mut log, &row, 1).await, Err(Error::Unavailable(_))));
    commit(&mut output.open(role(0, 1)).await.unwrap().0, &row, 1).await.unwrap();
    assert_eq!(database.query("SELECT part FROM log").await, ["(1,red)"]);
}

#[tokio::test]
async fn no_row_is_written_for_what_its_column_was_before_it_was_altered() {
    let (database, output) = Database::start(&[]).await;
    database.query("ALTER TABLE log ADD body text").await;
    let (mut log, _) = output.open(role(0, 1)).await.unwrap();
    database.query("ALTER TABLE log ALTER body TYPE bytea USING NULL").await;
    let row = [r#"{"body":[1,2]}"#];
    assert!(matches!(commit(&mut log, &row, 1).await, Err(Error::Unavailable(_))));
    commit(&mut output.open(role(0, 1)).await.unwrap().0, &row, 1).await.unwrap();
    assert_eq!(database.query("SELECT encode(body, 'hex') FROM log").await, ["0102"]);
}

#[tokio::test]
async fn a_time_does_not_lose_its_offset_in_a_column_that_has_no_zone() {
    let (database, output) = Database::start(&[]).await;
    database.query("ALTER TABLE log ADD at timestamp, ADD hours time[]").await;
    let (mut log, _) = output.open(role(0, 1)).await.unwrap();
    let times = ["2030-01-02T00:00:00Z", "2030-01-02T00:00:00+00:00", "2030-01-02 00:00:00.0", "2030-01-02"];
    let rows = times.map(|it| format!(r#"{{"at":"{it}"}}"#));
    commit(&mut log, &rows.each_ref().map(String::as_str), 1).await.unwrap();
    assert_eq!(database.query("SELECT at FROM log").await, ["2030-01-02 00:00:00"; 4]);
    for row in [r#"{"at":"2030-01-02T01:00:00+01:00"}"#, r#"{"hours":["12:00:00.5-00:30"]}"#] {
        assert_fatal(commit(&mut output.open(role(0, 1)).await.unwrap().0, &[row], 2).await, "offset");
    }
}

#[tokio::test]
async fn a_writer_does_not_commit_over_a_position_that_was_put_back_under_it() {
    let (database, output) = Database::start(&[]).await;
    let (mut log, _) = output.open(role(0, 1)).await.unwrap();
    commit(&mut log, &[r#"{"n":1}"#], 1).await.unwrap();
    database.query("DELETE FROM log; UPDATE tarn_sinks SET count = 0").await;
    assert_eq!(commit(&mut log, &[r#"{"n":2}"#], 2).await, Err(Error::Fenced));
}

#[tokio::test]
async fn each_opening_fences_the_last_and_an_older_incarnation_cannot_open() {
    let (database, output) = Database::start(&[]).await;
    let (mut old, at) = output.open(role(0, 1)).await.unwrap();
    assert_eq!(at, Position::default());
    commit(&mut old, &[r#"{"n":1}"#], 1).await.unwrap();
    for count in [1, 2] {
        let (mut new, at) = output.open(role(0, 2)).await.unwrap();
        assert_eq!(at, position(count));
        assert_eq!(commit(&mut old, &[r#"{"n":666}"#], 9).await, Err(Error::Fenced));
        assert_eq!(output.open(role(0, 1)).await.err(), Some(Error::Fenced));
        commit(&mut new, &[&format!(r#"{{"n":{}}}"#, count + 1)], count + 1).await.unwrap();
        old = new;
    }
    assert_eq!(database.query(LOG).await, ["1", "2", "3"]);
}

#[tokio::test]
async fn a_writer_stuck_in_its_transaction_neither_holds_up_its_successor_nor_commits() {
    let (database, output) = Database::start(&[]).await;
    let (mut stuck, _) = output.open(role(0, 1)).await.unwrap();
    let obstacle = database.connect().await;
    obstacle.batch_execute("BEGIN; LOCK log IN SHARE MODE").await.unwrap();
    let succeed = async {
        let waiting = "SELECT pid FROM pg_stat_activity WHERE wait_event_type = 'Lock'";
        eventually("the writer waits", async || database.query(waiting).await.pop()).await;
        eventually("the successor opens", async || output.open(role(0, 2)).await.ok()).await.1
    };
    let (outcome, at) = tokio::join!(commit(&mut stuck, &[r#"{"n":1}"#], 1), succeed);
    obstacle.batch_execute("COMMIT").await.unwrap();
    assert!(matches!(outcome, Err(Error::Unavailable(why)) if why.contains("terminating") || why.contains("closed")));
    assert_eq!((at, database.query(LOG).await), (Position::default(), vec![]));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_commit_that_races_an_open_is_in_the_position_or_never_happens() {
    let (database, output) = Database::start(&[]).await;
    let (mut writer, mut at) = output.open(role(0, 1)).await.unwrap();
    for since in 2..30 {
        let write_until_stopped = async {
            let mut count = at.count;
            while commit(&mut writer, &[&format!(r#"{{"n":{count}}}"#)], count + 1).await.is_ok() {
                count += 1;
            }
        };
        let open = eventually("the successor opens", async || output.open(role(0, since)).await.ok());
        (writer, at) = tokio::join!(write_until_stopped, open).1;
    }
    assert_eq!(database.query(LOG).await, (0..at.count).map(|count| count.to_string()).collect::<Vec<_>>());
}

#[tokio::test]
async fn a_confirmed_commit_survives_a_crash_even_if_the_server_would_not_sync() {
    let (database, output) =
        Database::start(&["--set", "synchronous_commit=off", "--set", "wal_writer_delay=10s"]).await;
    let (mut writer, _) = output.open(role(0, 1)).await.unwrap();
    commit(&mut writer, &[r#"{"n":1}"#], 1).await.unwrap();
    database.0.order("kill", "postgres").await;
    assert!(matches!(output.open(role(0, 1)).await.err(), Some(Error::Unavailable(_))));
    database.0.order("start", "postgres").await;
    assert_eq!(output.open(role(0, 1)).await.unwrap().1, position(1));
    assert_eq!(database.query(LOG).await, ["1"]);
}

#[tokio::test]
async fn a_row_that_the_table_refuses_stops_the_job_and_leaves_nothing_behind() {
    let (database, output) = Database::start(&[]).await;
    for (row, words) in [(r#"{"n":-1}"#, "log_n_check"), (r#"{"n":"x"}"#, "bigint"), (r#"{"nn":1}"#, "nn")] {
        let (mut writer, at) = output.open(role(0, 1)).await.unwrap();
        assert_eq!(at, Position::default());
        assert_fatal(commit(&mut writer, &[r#"{"n":1}"#, row], 1).await, words);
    }
    assert!(database.query(LOG).await.is_empty());
    database.query("ALTER TABLE latest DROP CONSTRAINT latest_pkey").await;
    assert_fatal(output.claim(false).await, "no primary key");
    database.query("DROP TABLE log").await;
    assert_fatal(output.claim(false).await, "no table log");
}

#[tokio::test]
async fn a_job_is_refused_if_the_database_and_the_control_store_disagree() {
    let (database, output) = Database::start(&[]).await;
    let other = database.output(2, "sslmode=disable");
    assert_fatal(other.claim(false).await, "tarn_jobs does not");
    commit(&mut output.open(role(0, 1)).await.unwrap().0, &[r#"{"n":1}"#], 1).await.unwrap();
    assert_fatal(other.claim(true).await, "DELETE FROM tarn_jobs WHERE instance = -2");
    output.claim(false).await.unwrap();
    database.query("DELETE FROM tarn_jobs WHERE instance = -2").await;
    other.claim(true).await.unwrap();
}

#[tokio::test]
async fn a_claim_changes_only_from_the_version_that_it_is_at() {
    let (_database, output) = Database::start(&[]).await;
    let claims = tarn_connectors::postgres::Claims::new(output.server.clone(), output.job.instance);
    for (version, value, wins) in [(0, "a", true), (0, "b", false), (1, "c", true), (1, "d", false)] {
        assert_eq!(claims.swap_claim(version, value.into()).await, Ok(wins));
    }
    assert_eq!(claims.read_claim().await, Ok(StoredClaim { version: 2, value: "c".into() }));
}

#[tokio::test]
async fn neither_an_unknown_certificate_nor_a_wrong_password_gets_through_or_shows_the_password() {
    let (database, _) = Database::start(&["--secure"]).await;
    let untrusted = database.output(1, "sslmode=require").claim(false).await.unwrap_err().to_string();
    assert!(untrusted.contains("UnknownIssuer") && !untrusted.contains("tarn-secret"), "{untrusted}");
    let wrong = database.output(1, "sslmode=disable&password=hunter2").claim(false).await.unwrap_err().to_string();
    assert!(wrong.contains("password authentication failed") && !wrong.contains("hunter2"), "{wrong}");
}

#[tokio::test]
async fn a_url_may_name_the_authority_and_a_client_certificate() {
    let (database, _) = Database::start(&["--secure"]).await;
    let tls = database.0.dir.join("postgres-tls");
    let options = format!("sslmode=verify-full&sslrootcert={0}/ca.pem&sslcert={0}/server.pem", tls.display());
    database.output(1, &options).claim(false).await.unwrap();
}

#[tokio::test]
async fn a_login_waits_for_its_file_to_have_the_rotated_password() {
    let (database, _) = Database::start(&[]).await;
    let (file, session) = (database.0.dir.join("secret"), database.connect().await);
    for (parameter, start) in [("password_file", ""), ("passfile", "*:*:tarn:tarn:")] {
        let output = database.output(1, "");
        let url = format!("postgres://tarn@{}/tarn?{parameter}={}", database.0.endpoints, file.display());
        let output = WithTables { server: Server::new(&url).unwrap(), ..output };
        for password in ["monday", "tuesday"] {
            session.batch_execute(&format!("ALTER USER tarn PASSWORD '{password}'")).await.unwrap();
            let refusal = output.open(role(0, 1)).await.err();
            assert!(
                matches!(&refusal, Some(Error::Unavailable(why)) if why.contains("renew that file")),
                "{refusal:?}"
            );
            std::fs::write(&file, format!("{start}{password}\n")).unwrap();
            output.open(role(0, 1)).await.unwrap();
        }
    }
}

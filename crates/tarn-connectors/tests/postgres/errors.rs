//! Each error ends in a retry, a record that is set aside, or a failure that names its cause.

use super::*;

#[tokio::test]
async fn a_triggers_error_is_its_records_unless_the_code_says_to_try_again() {
    let (database, _) = Database::start(&["--set", "fsync=off"]).await;
    let trigger = "CREATE FUNCTION refuse() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
            RAISE 'no' USING ERRCODE = NEW.shop;
        END $$;
        CREATE TRIGGER t BEFORE INSERT ON latest FOR EACH ROW EXECUTE FUNCTION refuse()";
    database.query(trigger).await;
    let record = |code: &str| format!(r#"{{"shop":"{code}"}}"#);
    let mut records = Vec::from(
        ["42501", "42P01", "55000", "0A000", "21000", "XX000", "U0001", "55006", "53400", "40000"].map(record),
    );
    records.extend((1..100).map(|class| record(&format!("{class:02}999"))));
    database.sink("latest", false).await.unwrap().write(&records).await.unwrap();
    for code in ["40001", "40P01", "53100", "55P03", "57014", "08006", "25006"] {
        let outcome = database.sink("latest", false).await.unwrap().write(&[record(code)]).await;
        assert!(matches!(outcome, Err(Error::Unavailable(_))), "{code}: {outcome:?}");
    }
    assert_eq!(database.refused("latest").await, records);
}

#[tokio::test]
async fn no_record_is_blamed_for_what_would_refuse_them_all() {
    let (database, _) = Database::start(&[]).await;
    database.query("CREATE SEQUENCE unused").await;
    for (body, each, words) in [
        ("INSERT INTO gone VALUES (1)", "ROW", "gone"),
        ("PERFORM current_setting('app.who')", "ROW", "app.who"),
        ("PERFORM currval('unused')", "ROW", "unused"),
        ("RAISE 'shut'", "STATEMENT", "shut"),
    ] {
        let trigger = format!(
            "CREATE OR REPLACE FUNCTION f() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN {body}; END $$;
            CREATE OR REPLACE TRIGGER t BEFORE INSERT ON log FOR EACH {each} EXECUTE FUNCTION f()"
        );
        database.query(&trigger).await;
        assert_fatal(database.sink("log", false).await.unwrap().write(&[r#"{"n":1}"#]).await, words);
    }
    assert!(database.refused("log").await.is_empty());
}

#[tokio::test]
async fn a_table_that_cannot_keep_the_promises_is_refused_by_name() {
    let (database, _) = Database::start(&[]).await;
    let tables =
        "CREATE TABLE whole (n int) PARTITION BY LIST (n); CREATE UNLOGGED TABLE part PARTITION OF whole DEFAULT;
        CREATE VIEW front AS TABLE whole; CREATE TABLE lax (n int PRIMARY KEY DEFERRABLE)";
    database.query(tables).await;
    for table in ["part", "whole", "front"] {
        assert_fatal(database.sink(table, false).await.map(drop), "table part is unlogged");
    }
    assert_fatal(database.sink("lax", true).await.map(drop), "DEFERRABLE");
    let mut sink = database.sink("log", false).await.unwrap();
    database.query("ALTER TABLE log SET UNLOGGED").await;
    assert_fatal(sink.write(&[r#"{"n":1}"#]).await, "table log is unlogged");
}

#[tokio::test]
async fn a_record_is_set_aside_with_escapes_for_what_the_encoding_lacks() {
    let (database, output) = Database::start(&[]).await;
    database.query("CREATE DATABASE latin ENCODING 'LATIN1' LOCALE 'C' TEMPLATE template0").await;
    let url = format!("postgres://tarn:tarn-secret@{}/latin", database.0.endpoints);
    let (client, connection) = tokio_postgres::connect(&url, NoTls).await.unwrap();
    tokio::spawn(connection);
    client.batch_execute(TABLES).await.unwrap();
    let output = WithTables { server: Server::new(&url).unwrap(), sets_aside: true, ..output };
    output.claim(true).await.unwrap();
    let records = [r#"{"shop":"café"}"#, r#"{"shop":"Joe’s 😀"}"#];
    commit(&mut output.open(role(1, 1)).await.unwrap().0, &records, 1).await.unwrap();
    let row = client.query_one("SELECT shop, record FROM latest, tarn_refused", &[]).await.unwrap();
    assert_eq!([row.get::<_, &str>(0), row.get(1)], ["café", r#"{"shop":"Joe\u2019s \ud83d\ude00"}"#]);
}

#[tokio::test]
async fn a_frozen_host_does_not_hide_the_next() {
    let (database, output) = Database::start(&[]).await;
    let frozen = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let url = format!("postgres://tarn:tarn-secret@{},{}/tarn", frozen.local_addr().unwrap(), database.0.endpoints);
    let output = WithTables { server: Server::new(&url).unwrap(), ..output };
    eventually("a host answers", async || output.server.greet().await.then_some(())).await;
    commit(&mut output.open(role(0, 1)).await.unwrap().0, &[r#"{"n":1}"#], 1).await.unwrap();
}

/// A login with few rights, which takes on a role that has the tables.
async fn as_loader(database: &Database, output: WithTables, connections: u32) -> WithTables {
    let roles = format!(
        "CREATE ROLE app; GRANT ALL ON ALL TABLES IN SCHEMA public TO app;
        CREATE USER loader PASSWORD 'p' NOINHERIT IN ROLE app CONNECTION LIMIT {connections};
        ALTER ROLE loader SET role = app"
    );
    database.query(&roles).await;
    WithTables { server: Server::new(&format!("postgres://loader:p@{}/tarn", database.0.endpoints)).unwrap(), ..output }
}

#[tokio::test]
async fn a_login_that_takes_on_a_role_ends_its_predecessor() {
    let (database, output) = Database::start(&[]).await;
    let output = as_loader(&database, output, 10).await;
    let (mut stuck, _) = output.open(role(1, 1)).await.unwrap();
    let obstacle = database.connect().await;
    obstacle.batch_execute("BEGIN; LOCK latest IN SHARE MODE").await.unwrap();
    let succeed = async {
        let waiting = "SELECT pid FROM pg_stat_activity WHERE wait_event_type = 'Lock'";
        eventually("the writer waits", async || database.query(waiting).await.pop()).await;
        eventually("the successor opens", async || match output.open(role(1, 2)).await {
            Err(Error::Unavailable(_)) => None,
            outcome => Some(outcome.unwrap()),
        })
        .await
    };
    let (outcome, _) = tokio::join!(commit(&mut stuck, &[r#"{"shop":"a"}"#], 1), succeed);
    assert!(matches!(outcome, Err(Error::Unavailable(why)) if why.contains("terminating") || why.contains("closed")));
}

#[tokio::test]
async fn a_writer_needs_no_second_connection_to_read_the_claim() {
    let (database, output) = Database::start(&[]).await;
    let output = as_loader(&database, output, 1).await;
    let claims = tarn_connectors::postgres::Claims::new(output.server.clone(), output.job.instance);
    let (mut writer, _) = output.open(role(1, 1)).await.unwrap();
    assert_eq!(claims.read_claim().await, Ok(StoredClaim::default()));
    commit(&mut writer, &[r#"{"shop":"a"}"#], 1).await.unwrap();
}

#[tokio::test]
async fn logins_return_to_the_first_host_once_it_is_back() {
    let ((first, output), second) = (Database::start(&[]).await, Servers::start("postgres", &[]));
    let server =
        Server::new(&format!("postgres://tarn:tarn-secret@{},{}/tarn", first.0.endpoints, second.endpoints)).unwrap();
    for (order, has_job) in [("kill", false), ("start", true)] {
        first.0.order(order, "postgres").await;
        assert_eq!(server.has_job(output.job.instance).await, Ok(has_job));
    }
}

#[tokio::test]
async fn what_a_standby_lacks_is_not_taken_for_lost() {
    let ((database, output), standby) = (Database::start(&[]).await, Servers::start("postgres", &[]));
    standby.order("stop", "postgres").await;
    std::fs::write(standby.dir.join("postgres-1/data/standby.signal"), "").unwrap();
    standby.order("start", "postgres").await;
    let at = |hosts: &str| Server::new(&format!("postgres://tarn:tarn-secret@{hosts}/tarn")).unwrap();
    let (lone, instance) = (at(&standby.endpoints), output.job.instance);
    let swapped = tarn_connectors::postgres::Claims::new(lone.clone(), instance).swap_claim(0, "a".into()).await;
    for outcome in [swapped, lone.has_job(instance).await] {
        assert!(matches!(&outcome, Err(Error::Unavailable(why)) if why.contains("standby")), "{outcome:?}");
    }
    assert_eq!(at(&format!("{},{}", standby.endpoints, database.0.endpoints)).has_job(instance).await, Ok(true));
}

#[tokio::test]
async fn a_record_that_waits_for_its_parent_holds_up_no_writer_of_other_parents() {
    let (database, output) = Database::start(&[]).await;
    database.query("ALTER TABLE log ADD shop text REFERENCES latest; INSERT INTO latest VALUES ('old')").await;
    let (mut lines, mut shops) = (output.open(role(0, 1)).await.unwrap().0, output.open(role(1, 1)).await.unwrap().0);
    let add_parent = async {
        // The whole batch, and then each record by itself.
        let tried = "SELECT 1 FROM log_place_seq WHERE last_value >= 4";
        eventually("the second has been tried", async || database.query(tried).await.pop()).await;
        commit(&mut shops, &[r#"{"shop":"old"}"#, r#"{"shop":"new"}"#], 1).await
    };
    let records = [r#"{"n":1,"shop":"old"}"#, r#"{"n":2,"shop":"new"}"#];
    tokio::try_join!(commit(&mut lines, &records, 1), add_parent).unwrap();
    assert_eq!(database.query(LOG).await, ["1", "2"]);
}

#[tokio::test]
async fn a_record_waits_for_a_parent_that_another_writer_commits() {
    let (database, output) = Database::start(&[]).await;
    database.query("ALTER TABLE log ADD shop text REFERENCES latest").await;
    let output = WithTables { sets_aside: true, ..output };
    output.claim(false).await.unwrap();
    let (mut lines, mut shops) = (output.open(role(0, 1)).await.unwrap().0, output.open(role(1, 1)).await.unwrap().0);
    let records = [r#"{"n":1}"#, r#"{"n":2,"shop":"late"}"#, r#"{"n":3,"shop":"none"}"#, r#"{"n":4,"shop":"late"}"#];
    let add_parent = async {
        eventually("the first is written", async || database.query(LOG).await.pop()).await;
        commit(&mut shops, &[r#"{"shop":"late"}"#], 1).await
    };
    tokio::try_join!(commit(&mut lines, &records, 1), add_parent).unwrap();
    assert_eq!(database.query(LOG).await, ["1", "2", "4"]);
    assert_eq!(database.refused("log").await, [records[2]]);
}

#[tokio::test]
async fn a_session_has_its_name_whatever_a_pooler_has_made_of_its_login() {
    let (database, output) = Database::start(&[]).await;
    let (pooler, server) = (tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap(), database.0.endpoints.clone());
    let url = format!("postgres://tarn:tarn-secret@{}/tarn?sslmode=disable", pooler.local_addr().unwrap());
    tokio::spawn(async move {
        use tokio::io::{AsyncReadExt, AsyncWriteExt};
        let (mut client, mut server) = (pooler.accept().await?.0, tokio::net::TcpStream::connect(server).await?);
        let size_bytes = client.read_u32().await?;
        let mut login = vec![0; size_bytes as usize - 4];
        client.read_exact(&mut login).await?;
        server.write_u32(size_bytes).await?;
        server.write_all(String::from_utf8_lossy(&login).replace("task", "pool").as_bytes()).await?;
        tokio::io::copy_bidirectional(&mut client, &mut server).await
    });
    let _writer = WithTables { server: Server::new(&url).unwrap(), ..output }.open(role(1, 1)).await.unwrap();
    assert_eq!(
        database.query("SELECT count(*) FROM pg_stat_activity WHERE application_name LIKE '% task 1'").await,
        ["1"]
    );
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn any_one_fault_at_any_request_is_overcome() {
    let (database, output) = Database::start(&["--set", "max_connections=400", "--set", "fsync=off"]).await;
    WithTables { sets_aside: true, ..output }.claim(false).await.unwrap();
    let errors = ["08P01", "25006", "40001", "53100", "53300", "55P03", "57014", "57P01", "58030"].map(|code| {
        let fields = format!("SFATAL\0C{code}\0Mno\0\0");
        saboteur::Fault::Refusal(format!("E\0\0\0{}{fields}", char::from(4 + fields.len() as u8)))
    });
    let scenario = async |task, proxy| {
        let server = Server::new(&format!("postgres://tarn:tarn-secret@{proxy}/tarn?sslmode=disable")).unwrap();
        let tables = [(TaskId(task), Table { name: "log".into(), is_upsert: false })].into();
        let output = WithTables { server, tables, sets_aside: true, ..database.output(1, "sslmode=disable") };
        conformance::persistence::write(&output, task).await
    };
    let tasks = saboteur::Target::at(&database.0.endpoints).sweep(errors, scenario).await;
    let expected = Vec::from_iter((0..2 * tasks).map(|n| n.to_string()));
    assert_eq!(database.query("SELECT n FROM log ORDER BY n / 2, place").await, expected);
}

/// Each takes the parents' locks in the order of its own records.
#[tokio::test]
async fn the_writers_of_children_and_of_their_parents_get_past_a_deadlock() {
    let (database, output) = Database::start(&[]).await;
    let tables = "ALTER TABLE log ADD shop text REFERENCES latest; ALTER TABLE latest ADD UNIQUE (n);
            INSERT INTO latest VALUES ('a'), ('b');
            CREATE FUNCTION gate() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN PERFORM pg_advisory_xact_lock(NEW.n); RETURN NEW; END';
            CREATE TRIGGER gate BEFORE INSERT ON log FOR EACH ROW EXECUTE FUNCTION gate()";
    database.query(tables).await;
    let (mut lines, mut shops) = (output.open(role(0, 1)).await.unwrap().0, output.open(role(1, 1)).await.unwrap().0);
    let gate = database.connect().await;
    gate.batch_execute("SELECT pg_advisory_lock(2)").await.unwrap();
    let await_waiters = async |count: usize| {
        let waiting = "SELECT pid FROM pg_stat_activity WHERE wait_event_type = 'Lock'";
        eventually("they wait", async || (database.query(waiting).await.len() == count).then_some(())).await
    };
    let update = async {
        await_waiters(1).await;
        commit(&mut shops, &[r#"{"shop":"b","n":1}"#, r#"{"shop":"a","n":2}"#], 1).await
    };
    let open_gate = async {
        await_waiters(2).await;
        drop(gate);
    };
    let records = [r#"{"n":1,"shop":"a"}"#, r#"{"n":2,"shop":"b"}"#];
    let (inserted, updated, ()) = tokio::join!(commit(&mut lines, &records, 1), update, open_gate);
    assert_eq!(inserted.and(updated), Ok(()), "the writers deadlock");

    // The loser now goes alone, so the same records meet no deadlock again.
    let gate = database.connect().await;
    gate.batch_execute("SELECT pg_advisory_lock(2)").await.unwrap();
    let update = async {
        await_waiters(1).await;
        commit(&mut shops, &[r#"{"shop":"b","n":1}"#, r#"{"shop":"a","n":2}"#], 2).await
    };
    let open_gate = async {
        await_waiters(2).await;
        let waits = database.query("SELECT wait_event FROM pg_stat_activity WHERE wait_event_type = 'Lock'").await;
        assert_eq!(waits, ["advisory"; 2]);
        drop(gate);
    };
    let (inserted, updated, ()) = tokio::join!(commit(&mut lines, &records, 2), update, open_gate);
    assert_eq!(inserted.and(updated), Ok(()));
    assert_eq!(database.query(LOG).await, ["1", "2", "1", "2"]);
}

#[tokio::test]
async fn a_commit_is_not_taken_as_done_when_its_wait_for_the_standby_is_cancelled() {
    let (database, output) = Database::start(&[]).await;
    let (mut writer, _) = output.open(role(0, 1)).await.unwrap();
    database.query("ALTER SYSTEM SET synchronous_standby_names = 'absent'").await;
    database.query("SELECT pg_reload_conf()").await;
    let is_cancelled = std::cell::Cell::new(false);
    let cancel = async || {
        let waiting =
            "SELECT pid FROM pg_stat_activity WHERE wait_event = 'SyncRep' AND application_name LIKE 'tarn %'";
        let pid = eventually("a commit waits for the standby", async || database.query(waiting).await.pop()).await;
        is_cancelled.set(true);
        database.query(&format!("SELECT pg_cancel_backend({pid})")).await;
        eventually("it has ended", async || (!database.query(waiting).await.contains(&pid)).then_some(())).await;
    };
    // The setting takes effect some time after the reload, so commits go on until one has had to wait.
    let commits = async {
        let mut counts = 1..;
        while !is_cancelled.get() {
            commit(&mut writer, &[r#"{"n":1}"#], counts.next().unwrap()).await?;
        }
        Ok(())
    };
    let (outcome, ()) = tokio::join!(commits, cancel());
    assert!(matches!(outcome, Err(Error::Unavailable(_))), "{outcome:?}");

    // Nor does the next writer believe it before the standby has it.
    let (reopened, ()) = tokio::join!(output.open(role(0, 1)), cancel());
    assert!(matches!(reopened, Err(Error::Unavailable(_))));
}

/// Bugs that are still open. Each test asserts the right behaviour, and is expected to fail.
mod known_issues {
    use super::*;

    /// fixes-601: the records before it are committed, so that it can be tried in a new transaction.
    #[tokio::test]
    #[should_panic(expected = "code that leaves the record out cannot resume")]
    async fn without_dead_letters_another_tables_refusal_leaves_no_half_of_a_frame() {
        let (database, output) = Database::start(&[]).await;
        let copying = "CREATE TABLE small (n int CHECK (n < 2));
            CREATE FUNCTION copy() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO small VALUES (NEW.n); RETURN NEW; END';
            CREATE TRIGGER copy AFTER INSERT ON log FOR EACH ROW EXECUTE FUNCTION copy()";
        database.query(copying).await;
        let (mut writer, _) = output.open(role(0, 1)).await.unwrap();
        assert_fatal(commit(&mut writer, &[r#"{"n":1}"#, r#"{"n":2}"#], 1).await, "small_n_check");
        assert!(database.query(LOG).await.is_empty(), "code that leaves the record out cannot resume");
    }

    /// fixes-905: without dead letters, neither commits the parent that the other waits for.
    #[tokio::test]
    #[should_panic(expected = "valid rows fail the job")]
    async fn two_writers_of_a_table_that_refers_to_itself_may_each_have_the_others_parent() {
        let (database, mut output) = Database::start(&[]).await;
        database.query("CREATE TABLE tree (id int PRIMARY KEY, parent int REFERENCES tree)").await;
        output.tables.values_mut().for_each(|table| *table = Table { name: "tree".into(), is_upsert: false });
        let write =
            async |task, records: [&str; 2]| commit(&mut output.open(role(task, 1)).await?.0, &records, 1).await;
        let first = write(0, [r#"{"id":1}"#, r#"{"id":3,"parent":2}"#]);
        let second = write(1, [r#"{"id":2}"#, r#"{"id":4,"parent":1}"#]);
        assert_eq!(tokio::try_join!(first, second), Ok(((), ())), "valid rows fail the job");
    }

    /// clients-306: a writer cannot tell whether another still has the parent.
    #[tokio::test]
    #[should_panic(expected = "a valid row was set aside")]
    async fn a_record_waits_for_its_parent_however_long_that_is_held_up() {
        let (database, output) = Database::start(&[]).await;
        database.query("ALTER TABLE log ADD shop text REFERENCES latest").await;
        let (output, obstacle) = (WithTables { sets_aside: true, ..output }, database.connect().await);
        output.claim(false).await.unwrap();
        obstacle.batch_execute("BEGIN; LOCK latest IN SHARE MODE").await.unwrap();
        let write = async |task| commit(&mut output.open(role(task, 1)).await?.0, &[r#"{"shop":"a"}"#], 1).await;
        tokio::select! {
            _ = write(0) => {}
            _ = write(1) => {}
        }
        assert!(database.refused("log").await.is_empty(), "a valid row was set aside");
    }
}

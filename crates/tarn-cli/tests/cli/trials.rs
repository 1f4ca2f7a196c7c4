//! A copy of a stopped job that is given other outputs is refused, and so is an upgrade whose tables would fail it.

use crate::histories::{Site, assert_turned_away, copy_of};
use crate::operations::tally;
use crate::servers::{Servers, run};
use crate::*;

const WOULD_SHUT_OUT: &str = "shut the original out for good";

struct Database(Servers);

impl Database {
    fn flag(&self) -> String {
        format!("--postgres postgres://tarn:tarn-secret@{}/tarn", self.0.endpoints)
    }

    fn query(&self, sql: &str) -> String {
        run(Command::new("psql").args([
            self.flag().trim_start_matches("--postgres "),
            "--no-psqlrc",
            "-qAt",
            "-c",
            sql,
        ]))
    }

    fn await_rows(&self, table: &str, count: u64) {
        let sql = format!("SELECT count(*), count(DISTINCT message) FROM {table}");
        eventually("the table has each row once", || (self.query(&sql) == format!("{count}|{count}")).then_some(()));
    }
}

#[test]
fn a_copy_with_other_outputs_is_refused_and_the_original_goes_on_and_may_change_its_own() {
    let (site, etcd) = (Site::new(), Servers::start("etcd", &[]));
    let original = TempDir::new().unwrap();
    let launcher = site.start(&original, "", "");
    site.send(0..500);
    site.assert_counted(500);
    launcher.end("stop");

    let copy = copy_of(&original);
    for (outputs, change) in [("--output trial", "no longer writes"), ("--output out --output trial", "also writes")] {
        assert!(assert_turned_away(&mut site.command(&copy, "", outputs), WOULD_SHUT_OUT).contains(change));
    }
    let launcher = site.start(&original, "", "--output out --output more");
    site.send(500..1000);
    site.assert_counted(1000);
    launcher.end("stop");

    // A job that has been moved takes the step that the refusal names.
    let moved = copy_of(&original);
    assert_turned_away(&mut site.command(&moved, "", ""), "start it here with its former outputs");
    let launcher = site.start(&moved, "", "--output out --output more");
    outcome(&mut launcher.upgrade(&moved, "", ""), "").unwrap();
    site.send(1000..1500);
    site.assert_counted(1500);

    // With etcd the copy has the very same record, and would take the original's input to its own output.
    let (flags, original) = (format!("--etcd {}", etcd.endpoints), TempDir::new().unwrap());
    site.start(&original, &flags, "--output second").end("stop");
    assert_turned_away(&mut site.command(&copy_of(&original), &flags, "--output trial"), WOULD_SHUT_OUT);
    site.start(&original, &flags, "--output second");
}

#[test]
fn a_copy_may_have_other_outputs_only_if_it_shares_no_store() {
    let bucket = TempDir::new().unwrap();
    for (flags, is_shared) in [(String::new(), false), (format!("--checkpoints {}", bucket.path().display()), true)] {
        let original = TempDir::new().unwrap();
        let launcher = Launcher::start_as(&original, &mut tally(&original, &flags, ""));
        launcher.await_state("running");
        launcher.end("stop");
        let copy = copy_of(&original);
        let mut trial = tally(&copy, &flags, "--output trial");
        if is_shared {
            assert_turned_away(&mut trial, WOULD_SHUT_OUT);
        } else {
            Launcher::start_as(&copy, &mut trial).await_state("running");
        }
        let launcher = Launcher::start_as(&original, &mut tally(&original, &flags, ""));
        launcher.send(0..100);
        launcher.assert_tallied(100);
    }
}

#[test]
fn a_copy_with_another_table_or_database_is_refused_before_it_claims_the_streams() {
    let (site, original) = (Site::new(), TempDir::new().unwrap());
    let [database, other] = [(); 2].map(|()| Database(Servers::start("postgres", &[])));
    for database in [&database, &other] {
        database.query("CREATE TABLE rows (message bigint); CREATE TABLE trial (message bigint)");
    }
    site.start(&original, &database.flag(), "--table rows").end("stop");
    let copy = copy_of(&original);
    assert_turned_away(&mut site.command(&copy, &database.flag(), "--table trial"), "no longer writes table rows");
    assert_turned_away(&mut site.command(&copy, &other.flag(), "--table rows"), "the database that it had");
    let _launcher = site.start(&original, &database.flag(), "--table rows");
    site.send(0..500);
    site.assert_counted(500);
    database.await_rows("rows", 500);
}

#[test]
fn an_upgrade_whose_table_would_fail_it_is_refused_while_the_old_version_runs_on() {
    let (database, dir) = (Database(Servers::start("postgres", &[])), TempDir::new().unwrap());
    let launcher = Launcher::start_as(&dir, &mut tally(&dir, &database.flag(), ""));
    launcher.await_state("running");
    let (before, upgrade) = (launcher.pids(), || outcome(&mut launcher.upgrade(&dir, "", "--table rows"), ""));
    let refusal = upgrade().unwrap_err();
    assert!(refusal.contains("does not replace the other") && refusal.contains("rows"), "{refusal}");
    database.query("CREATE TABLE rows (message bigint)");
    let refusal = upgrade().unwrap_err();
    assert_eq!((launcher.pids(), &launcher.status()["state"]), (before, &"running".into()));

    let insert = &refusal[refusal.find("INSERT").expect(&refusal)..];
    database.query(&insert[..=insert.find(')').unwrap()]);
    upgrade().unwrap();
    launcher.send(0..500);
    launcher.assert_tallied(500);
    database.await_rows("rows", 500);
}

//! Every kind of state goes through a savepoint to another parallelism, with every answer right.

use super::making::{TABLES, begin, pack, send_the_last};
use super::site::{Build, Layout, Site, Stores};
use super::{assert_goes_on, for_each_format, restore, unpack};
use crate::servers::run;
use crate::*;

/// Each is a savepoint of the job `saved`, named after its own format and its stored format.
/// See "Stored bytes" in `CONTRIBUTING.md`.
const FIXTURES: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/savepoints");

/// Stops the job with a savepoint, and gives the flags that start from it.
fn save(mut launcher: Launcher, dir: &TempDir) -> String {
    let savepoint = dir.path().join("savepoint");
    outcome(launcher.tarn("savepoint --stop --memory 4MiB").arg(&savepoint), "").unwrap();
    assert!(launcher.child.wait().unwrap().success());
    format!("--from {} --yes --parallelism 3", savepoint.display())
}

fn run_until_saved(site: &Site) -> String {
    let launcher = begin(site, &Build::this());
    send_the_last(site, &launcher);
    save(launcher, &site.dir)
}

/// The same, once the watermark has released all that it can. Only then do two runs leave the same output behind them.
fn run_until_saved_at_rest(site: &Site) -> String {
    let launcher = begin(site, &Build::this());
    send_the_last(site, &launcher);
    let released = [("asked", 200), ("timer", 200), ("rolling", 202), ("sorted", 202), ("session", 20), ("window", 80)];
    eventually("the watermark has caught up", || {
        let output = site.output(&launcher);
        let count_of = |kind: &str| output.iter().filter(|(value, _)| value[0] == kind).count();
        released.iter().all(|(kind, count)| count_of(kind) >= *count).then_some(())
    });
    save(launcher, &site.dir)
}

#[test]
fn state_that_has_spilled_does() {
    let site = Site::new(Layout::Disk);
    assert_goes_on(&site, &run_until_saved(&site));
}

#[test]
fn state_that_earlier_releases_have_saved_does() {
    for_each_format(|_, folder| {
        let site = restore(folder, "memory", Layout::Memory);
        assert_goes_on(&site, &save(site.start(&Build::this(), ""), &site.dir));
    });
}

/// Gives `then` a site with a new etcd, and the flags that move a job there.
fn with_another_etcd(then: impl FnOnce(&Site<'_>, &str)) {
    let mut stores = Stores::start(|_, _| ());
    run(stores.psql().args(["-c", TABLES]));
    std::thread::scope(|scope| {
        let kafka = &stores.kafka;
        for topic in ["payments", "names", "limits", "out"] {
            scope.spawn(move || kafka.create_topic(topic, 2));
        }
    });
    let old = Site::new(Layout::Kafka(&stores));
    let (flags, _folder_with_savepoint) = (run_until_saved(&old), old.dir);
    stores.etcd = servers::Servers::start("etcd", &[]);
    then(&Site::new(Layout::Kafka(&stores)), &flags);
}

#[test]
fn a_job_in_kafka_and_postgres_moves_to_another_etcd() {
    with_another_etcd(|site, flags| {
        assert_refused(&mut site.command(&Build::this(), &flags.replace("--yes", "")), "which can never go on");
        assert_goes_on(site, flags);
    });
}

#[test]
fn an_erasure_names_what_the_run_before_a_move_has_left() {
    with_another_etcd(|site, flags| {
        let launcher = site.start(&Build::this(), flags);
        let erase = |more| outcome(&mut launcher.tarn(&format!("erase --key 1 --stages account {more}")), "");
        assert!(erase("").unwrap_err().contains("earlier-run (before the job moved"));
        erase("--wiped earlier-run").unwrap();
    });
}

#[test]
fn savepoints_that_releases_have_taken_go_on() {
    let archives = Vec::from_iter(std::fs::read_dir(FIXTURES).unwrap().map(|entry| entry.unwrap().file_name()));
    assert!(!archives.is_empty());
    for archive in archives {
        // This run only fills the streams as they were when the savepoint was taken.
        let site = Site::new(Layout::Memory);
        let flags = run_until_saved_at_rest(&site);
        std::fs::remove_dir_all(site.dir.path().join("savepoint")).unwrap();
        unpack(FIXTURES.as_ref(), archive.to_str().unwrap().trim_end_matches(".tar.xz"), site.dir.path());
        assert_goes_on(&site, &format!("{flags} --start-at saved"));
    }
}

#[test]
#[ignore = "run it once for each new format of savepoints, or stored format"]
fn save_a_savepoint() {
    let site = Site::new(Layout::Memory);
    run_until_saved_at_rest(&site);
    let manifest: Value =
        serde_json::from_slice(&std::fs::read(site.dir.path().join("savepoint/manifest.json")).unwrap()).unwrap();
    let name = format!("{}-{}.tar.xz", manifest["savepoint_format"], manifest["job"]["stored_format"]);
    pack(site.dir.path(), "savepoint", &Path::new(FIXTURES).join(name));
}

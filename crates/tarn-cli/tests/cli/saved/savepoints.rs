//! Every kind of state goes through a savepoint to another parallelism, with every answer right.

use super::making::{TABLES, begin, send_the_last};
use super::site::{Build, Layout, Site, Stores};
use super::{assert_goes_on, for_each_format, restore};
use crate::servers::run;
use crate::*;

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

#[test]
fn a_job_in_kafka_and_postgres_moves_to_another_etcd() {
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
    let site = Site::new(Layout::Kafka(&stores));
    assert_refused(&mut site.command(&Build::this(), &flags.replace("--yes", "")), "which can never go on");
    assert_goes_on(&site, &flags);
}

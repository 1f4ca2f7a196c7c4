//! Has another build of Tarn save the fixtures. `scripts/save-jobs` runs this.

use super::site::{Build, Layout, Site, Stores};
use super::{FIXTURES, model};
use crate::servers::{run, script};
use crate::*;

pub const TABLES: &str =
    "CREATE TABLE counts (card int, count bigint); CREATE TABLE latest (card int PRIMARY KEY, count bigint)";

/// The folder for the stored format of the build that runs this job.
fn folder_for(launcher: &Launcher) -> PathBuf {
    // Format 19 was the last that the status did not show.
    let format = launcher.status()["release"]["stored_format"].as_u64().unwrap_or(19);
    let folder = Path::new(FIXTURES).join(format.to_string());
    std::fs::create_dir_all(&folder).unwrap();
    folder
}

pub fn pack(dir: &Path, member: &str, archive: &Path) {
    let left_out = ["./*.log", "./said", "./url", "LOG", "LOG.old.*", "*.tmp"].map(|name| format!("--exclude={name}"));
    let mut tar = Command::new("tar");
    tar.args(["--create", "--xz", "--sparse", "--sort=name", "--owner=0", "--group=0", "--numeric-owner"]);
    // Kafka's and RocksDB's data is in files called *.log too, which are deeper down.
    run(tar.arg("--no-wildcards-match-slash").args(left_out).arg("-f").arg(archive).arg("-C").arg(dir).arg(member));
}

/// Runs the job through its tables, a checkpoint and most of the payments that it is to be saved with.
pub fn begin(site: &Site, build: &Build) -> Launcher {
    let launcher = site.start(build, "--parallelism 2");
    site.send(&launcher, "names", &model::names());
    site.send(&launcher, "limits", &model::limits());
    for card in 0..model::CARDS - 1 {
        let shown = || outcome(&mut launcher.tarn(&format!("state name {card}")), "").ok();
        eventually("the table is loaded", || shown().filter(|shown| shown.contains("holder")));
    }
    outcome(&mut launcher.tarn("checkpoint"), "").unwrap();
    site.send(&launcher, "payments", &model::payments(0..120));
    site.await_answers(&launcher, 120);
    outcome(&mut launcher.tarn("checkpoint"), "").unwrap();
    site.send(&launcher, "payments", &model::payments(120..200));
    site.await_answers(&launcher, 200);
    launcher
}

pub fn send_the_last(site: &Site, launcher: &Launcher) {
    site.send(launcher, "payments", &model::payments(200..model::SAVED_AT));
    site.await_answers(launcher, model::SAVED_AT);
}

/// Gives the folder that it has put the fixture in.
fn stop_and_pack(site: &Site, launcher: Launcher, name: &str) -> PathBuf {
    let (folder, output) = (folder_for(&launcher), site.output(&launcher));
    assert!(!output.iter().any(|(value, _)| value[0] == "timer" && value[2] == 0), "a timer has fired too soon");
    launcher.end("stop");
    pack(site.dir.path(), ".", &folder.join(format!("{name}.tar.xz")));
    folder
}

#[test]
#[ignore = "scripts/save-jobs runs it"]
fn save_a_job_that_is_killed_and_then_the_same_one_stopped() {
    let (site, build) = (Site::new(Layout::Memory), Build::other());
    let launcher = begin(&site, &build);
    send_the_last(&site, &launcher);
    let folder = folder_for(&launcher);
    launcher.kill();
    pack(site.dir.path(), ".", &folder.join("killed.tar.xz"));
    stop_and_pack(&site, site.start(&build, ""), "memory");
}

#[test]
#[ignore = "scripts/save-jobs runs it"]
fn save_a_job_whose_state_is_on_disk_after_a_takeover() {
    let site = Site::new(Layout::Disk);
    let launcher = begin(&site, &Build::other());
    let await_status = |what, is_so: fn(&Value) -> bool| eventually(what, || Some(launcher.status()).filter(is_so));
    await_status("state has been read from disk", |status| {
        let has_read = |worker: &Value| worker["counters"]["state_reads"].as_u64() > Some(0);
        status["protected"] == true && status["workers"].as_array().unwrap().iter().any(has_read)
    });
    signal(launcher.pids()[2], Signal::KILL);
    await_status("standbys have taken over", |status| status["takeovers"] == 1);
    send_the_last(&site, &launcher);
    stop_and_pack(&site, launcher, "disk");
}

#[test]
#[ignore = "scripts/save-jobs runs it"]
fn save_jobs_in_kafka_etcd_and_postgres() {
    let (stores, build) = (Stores::start(|_, _| ()), Build::other());
    run(stores.psql().args(["-c", TABLES]));
    let save = |layout, name| {
        let site = Site::new(layout);
        ["payments", "names", "limits", "out"].iter().for_each(|it| stores.kafka.create_topic(&site.stream(it), 2));
        // A job that has been reshaped has more in its stores.
        site.start(&build, "--parallelism 1").end("stop");
        let launcher = begin(&site, &build);
        send_the_last(&site, &launcher);
        stop_and_pack(&site, launcher, name)
    };
    save(Layout::Transactional(&stores), "transactional");
    let folder = save(Layout::Kafka(&stores), "kafka");

    for (kind, dir) in [("kafka", &stores.kafka.0.dir), ("etcd", &stores.etcd.dir)] {
        script(&["stop", kind, "--dir", dir.to_str().unwrap()]);
        pack(dir, &format!("{kind}-1/data"), &folder.join(format!("{kind}-server.tar.xz")));
    }
    let dump = run(Command::new("pg_dump").args([&stores.database(), "--no-owner"]));
    // What is left out would tie the dump to one release of PostgreSQL.
    let is_needed = |line: &&str| !["SET ", "--", "\\restrict", "\\unrestrict"].iter().any(|it| line.starts_with(it));
    let dump: String =
        dump.lines().filter(|line| !line.is_empty()).filter(is_needed).flat_map(|it| [it, "\n"]).collect();
    std::fs::write(folder.join("postgres.sql"), dump).unwrap();
}

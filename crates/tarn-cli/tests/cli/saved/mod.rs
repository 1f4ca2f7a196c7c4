//! Jobs that releases of Tarn have saved go on under this build, with every answer right.
//!
//! `tests/saved` has a folder of fixtures for each stored format. If one of these tests fails, this build would lose or
//! misread users' state. Never make the fixtures again to get past that: see "Stored bytes" in `CONTRIBUTING.md`.

mod making;
mod model;
mod savepoints;
mod site;

use crate::servers::run;
use crate::*;
use site::{Build, Layout, Site, Stores};
use tarn_connectors::local::{ControlClient, Limits, Store, serve};
use tarn_connectors::transport::Transport;
use tarn_connectors::{ControlStore, Stored};

const FIXTURES: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/saved");

/// Calls `test` with each stored format that has fixtures, and their folder.
///
/// They take turns. These tests run side by side, and a cluster for each format of each would stall the machine's disk.
fn for_each_format(test: impl Fn(u32, &Path)) {
    let folders = Vec::from_iter(std::fs::read_dir(FIXTURES).unwrap().map(|entry| entry.unwrap().path()));
    assert!(!folders.is_empty());
    for folder in folders {
        let format = folder.file_name().unwrap().to_str().unwrap().parse().unwrap();
        println!("stored format {format}");
        test(format, &folder);
    }
}

fn unpack(folder: &Path, name: &str, to: &Path) {
    let archive = folder.join(format!("{name}.tar.xz"));
    run(Command::new("tar").args(["--extract", "--no-same-owner", "-f"]).arg(archive).arg("-C").arg(to));
}

fn restore<'a>(folder: &Path, name: &str, layout: Layout<'a>) -> Site<'a> {
    let site = Site::new(layout);
    unpack(folder, name, site.dir.path());
    site
}

fn assert_goes_on(site: &Site, flags: &str) {
    site.finish(&Build::this(), site.start(&Build::this(), flags));
}

#[test]
fn a_job_with_its_state_in_memory_goes_on() {
    for_each_format(|_, folder| assert_goes_on(&restore(folder, "memory", Layout::Memory), ""));
}

#[test]
fn so_does_one_with_its_state_on_disk() {
    for_each_format(|_, folder| assert_goes_on(&restore(folder, "disk", Layout::Disk), ""));
}

#[test]
fn so_does_one_that_is_rescaled_and_has_only_its_checkpoint() {
    for_each_format(|_, folder| {
        let site = restore(folder, "disk", Layout::Disk);
        ["worker-1", "worker-2"].iter().for_each(|it| std::fs::remove_dir_all(site.dir.path().join(it)).unwrap());
        assert_goes_on(&site, "--parallelism 3");
    });
}

#[test]
fn one_that_has_lost_a_file_gives_up_only_that_task_though_its_release_cannot_come_back() {
    for_each_format(|_, folder| {
        let site = restore(folder, "disk", Layout::Disk);
        let lose = "rm -r worker-1 worker-2 && rm $(ls -S $(find bucket -type f) | head -n 1)";
        run(Command::new("sh").args(["-c", lose]).current_dir(&site.dir));
        let launcher = Launcher::start_as(&site.dir, &mut site.command(&Build::this(), ""));
        launcher.await_state("failed");
        let said = outcome(&mut launcher.tarn("recover --yes"), "").unwrap();
        assert_eq!(said.matches("its state, timers and waiting lookups are lost").count(), 1, "{said}");
        launcher.await_state("running");
    });
}

/// Its messages must keep the bytes of their keys, which a new job would write otherwise.
#[test]
fn so_does_one_that_is_stopped_and_reshaped_once_more() {
    for_each_format(|_, folder| {
        let site = restore(folder, "memory", Layout::Memory);
        site.start(&Build::this(), "").end("stop");
        assert_goes_on(&site, "--parallelism 3");
    });
}

/// The refusal must not go on to advise running the copy with its own release, which would shut the original out.
fn assert_a_trial_is_refused(site: &Site) {
    let own = site.command(&Build::this(), "");
    let mut trial = Command::new(own.get_program());
    trial.args(own.get_args().filter(|word| *word != "--tables"));
    trial.envs(own.get_envs().filter_map(|(name, value)| Some((name, value?))));
    let refusal = outcome(&mut trial, "").unwrap_err();
    assert!(refusal.trim_end().ends_with("change them by `tarn upgrade`"), "{refusal}");
}

#[test]
fn so_do_jobs_in_kafka_etcd_and_postgres_with_either_sink() {
    for_each_format(|_, folder| {
        let stores = Stores::start(|kind, dir| {
            if kind != "postgres" {
                unpack(folder, &format!("{kind}-server"), dir);
            }
        });
        run(stores.psql().arg("-f").arg(folder.join("postgres.sql")));
        assert_a_trial_is_refused(&restore(folder, "kafka", Layout::Kafka(&stores)));
        std::thread::scope(|scope| {
            scope.spawn(|| assert_goes_on(&restore(folder, "kafka", Layout::Kafka(&stores)), ""));
            assert_goes_on(&restore(folder, "transactional", Layout::Transactional(&stores)), "");
        });
    });
}

/// Every file of the job's checkpoints, and its control record.
fn contents_of(site: &Site) -> (String, Stored) {
    let sums =
        run(Command::new("sh").args(["-c", "find checkpoints -type f | sort | xargs cksum"]).current_dir(&site.dir));
    let limits = Limits { partitions: 1, backlog_messages: 1, disk_reserve_bytes: 0, queue_bytes: 1 << 20 };
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let control = ControlClient::new(listener.local_addr().unwrap(), Transport::PLAIN, "saved");
        tokio::spawn(serve(listener, Transport::PLAIN, Store::open(&site.dir.path().join("log"), limits).unwrap()));
        (sums, control.read().await.unwrap())
    })
}

/// The fixture `memory` is this very job after the step that the refusal names.
#[test]
fn a_job_that_was_killed_goes_on_in_its_own_format_and_is_otherwise_refused_unchanged() {
    for_each_format(|format, folder| {
        let site = restore(folder, "killed", Layout::Memory);
        if format == tarn_protocol::wire::STORED_FORMAT {
            return assert_goes_on(&site, "");
        }
        let (before, job_file) = (contents_of(&site), site.dir.path().join("job.json"));
        let remembered = std::fs::read(&job_file).unwrap();
        assert_refused(
            &mut site.command(&Build::this(), ""),
            "have it run with the build that saved it, run `tarn stop`",
        );
        assert_eq!((contents_of(&site), std::fs::read(&job_file).unwrap()), (before, remembered));
    });
}

/// `job` is the example `saved`, built without the feature `rocksdb`.
pub fn assert_only_old_tables_need_rocksdb(job: PathBuf) {
    let (lean, folder) = (Build { job, ..Build::this() }, Path::new(FIXTURES).join("20"));
    let site = restore(&folder, "memory", Layout::Memory);
    site.finish(&lean, site.start(&lean, ""));

    let site = restore(&folder, "disk", Layout::Disk);
    let (_, record) = contents_of(&site);
    assert_refused(&mut site.command(&lean, ""), "Add \"rocksdb\" to the features of `tarn`");
    assert_eq!(contents_of(&site).1, record);
    assert_goes_on(&site, "");
}

#[test]
fn a_job_goes_on_though_every_process_is_killed_again_and_again_as_it_opens() {
    for_each_format(|_, folder| {
        let site = restore(folder, "memory", Layout::Memory);
        // From before the coordinators have started, through their race to migrate, and into the reshaping.
        for delay_ms in [0, 5, 10, 20, 30, 45, 60, 80, 120, 200, 400, 800] {
            let _launcher = Launcher::start_as(&site.dir, &mut site.command(&Build::this(), ""));
            std::thread::sleep(Duration::from_millis(delay_ms));
        }
        assert_goes_on(&site, "");
    });
}

//! Every failed job has a way out that keeps its state: fixed code, or else `tarn recover`.

use crate::*;
use servers::{Broker, script};
use std::collections::BTreeMap;

const PAGES: u64 = 10;
/// A checkpoint comes only when a test asks for one.
const FLAGS: &str = "--checkpoint-interval 1h --memory 128MiB";

fn visits_to(pages: std::ops::Range<u64>) -> String {
    pages.map(|page| format!("{{\"key\": \"all\", \"value\": {{\"page\": \"{page}\"}}}}\n")).collect()
}

/// One job's folder, and the Kafka that it uses, if any.
struct Site {
    dir: TempDir,
    kafka: Option<Broker>,
}

impl Site {
    fn new(kafka: Option<Broker>) -> Site {
        Site { dir: TempDir::new().unwrap(), kafka }
    }

    fn command(&self, job: &str, arguments: &str) -> Command {
        let mut command = tarn_run_job(self.dir.path(), FLAGS, &example(job), arguments);
        command.envs(self.kafka.iter().map(|kafka| ("TARN_KAFKA", &kafka.0.endpoints)));
        command
    }

    fn start(&self, job: &str, arguments: &str) -> Launcher {
        Launcher::start_as(&self.dir, &mut self.command(job, arguments))
    }

    /// Visits each page once.
    fn visit(&self, launcher: Option<&Launcher>) {
        let lines = visits_to(0..PAGES);
        match &self.kafka {
            Some(kafka) => kafka.send("visits", &lines),
            None => drop(outcome(&mut launcher.unwrap().tarn("send visits"), &lines).unwrap()),
        }
    }

    fn read(&self, launcher: &Launcher, stream: &str) -> Vec<Value> {
        if let Some(kafka) = &self.kafka {
            return kafka.read(stream);
        }
        let lines = outcome(&mut launcher.tarn(&format!("tail {stream} --no-follow")), "").unwrap();
        lines.lines().map(|line| serde_json::from_str::<Value>(line).unwrap()["value"].take()).collect()
    }

    /// Each page has had just these counts, in this order.
    #[track_caller]
    fn assert_counts(&self, launcher: &Launcher, expected: &[u64]) {
        launcher.await_state("running");
        let is_enough = |values: &Vec<Value>| values.len() >= expected.len() * PAGES as usize;
        let mut counts = BTreeMap::<String, Vec<u64>>::new();
        for value in eventually("the counts are there", || Some(self.read(launcher, "counts")).filter(is_enough)) {
            counts.entry(value["page"].as_str().unwrap().into()).or_default().push(value["visits"].as_u64().unwrap());
        }
        assert_eq!(counts, (0..PAGES).map(|page| (page.to_string(), expected.to_vec())).collect());
    }

    #[track_caller]
    fn visit_and_assert(&self, launcher: &Launcher, expected: &[u64]) {
        self.visit(Some(launcher));
        self.assert_counts(launcher, expected);
    }

    /// Starts a job, and has it commit one visit to each page before a checkpoint, and one after.
    fn start_and_visit_twice(&self, job: &str, arguments: &str) -> Launcher {
        let launcher = self.start(job, arguments);
        self.visit_and_assert(&launcher, &[1]);
        outcome(&mut launcher.tarn("checkpoint"), "").unwrap();
        self.visit_and_assert(&launcher, &[1, 2]);
        launcher
    }

    fn kafka_tool(&self, tool: &str, words: &[&str]) {
        script(&[&["tool", tool, "--bootstrap-server", &self.kafka.as_ref().unwrap().0.endpoints], words].concat());
    }

    fn recreate_input(&self) {
        self.kafka_tool("TopicCommand", &["--delete", "--topic", "visits"]);
        self.kafka_tool("TopicCommand", &["--create", "--topic", "visits", "--partitions", "1"]);
    }
}

impl Launcher {
    #[track_caller]
    fn await_failure(&self, cause: &str) {
        self.await_advice(cause, true);
    }

    #[track_caller]
    fn await_advice(&self, cause: &str, can_be_waived: bool) {
        let has_cause = |error: &String| error.contains(cause);
        let error = eventually(cause, || self.status()["error"].as_str().map(str::to_owned).filter(has_cause));
        assert!(error.ends_with("`tarn recover`") == can_be_waived && error.contains("`tarn run`"), "{error}");
    }

    /// Asks a spare coordinator, as on a cluster that has no launcher.
    #[track_caller]
    fn recover(&self, losses: &[&str]) {
        // A job may fail as it starts, before its second coordinator is up.
        let address = eventually("a spare coordinator listens", || {
            let status = self.status_from_leader();
            let spare = status["coordinators"].as_array()?.iter().find(|it| it["leader"] == false)?;
            let variables = std::fs::read_to_string(format!("/proc/{}/environ", spare["pid"])).ok()?;
            let address = variables.split('\0').find_map(|variable| variable.strip_prefix("TARN_HTTP="))?;
            TcpStream::connect(address).ok().map(|_| address.to_owned())
        });
        let said = outcome(&mut tarn(&format!("recover --yes --url {address}")), "").unwrap();
        assert!(losses.iter().all(|loss| said.contains(loss)) && said.contains("has gone on from"), "{said}");
    }

    /// Asks again for as long as no coordinator leads.
    pub(crate) fn post_to_leader(&self, path: &str) -> (u16, Vec<u8>) {
        eventually("a leader answers", || {
            Some(self.request(&format!("POST {path}"), &[], b"")).filter(|it| it.0 != 503)
        })
    }

    fn kill_a_worker(&self) {
        let status = eventually("it is protected", || Some(self.status()).filter(|status| status["protected"] == true));
        signal(status["workers"][1]["pid"].as_u64().unwrap() as u32, Signal::KILL);
    }
}

fn fail_on_a_bad_message(site: &Site) {
    let first = site.start_and_visit_twice("template", "");
    outcome(&mut first.tarn("send visits"), r#"{"key": "all", "value": 7}"#).unwrap();
    first.await_advice("Job::dead_letters", false);
    assert_refused(&mut first.tarn("stop"), "`tarn run`");
    site.visit(Some(&first));
}

#[test]
fn a_new_project_that_fails_on_a_bad_message_resumes_once_it_has_dead_letters() {
    let site = Site::new(None);
    fail_on_a_bad_message(&site);
    let second = site.start("fragile", "--dead-letters");
    site.assert_counts(&second, &[1, 2, 3]);
    eventually("the letter is there", || site.read(&second, "dead").pop());
    drop(second);

    assert_refused(&mut site.command("template", ""), "an output is gone");
    let third = site.start("fragile", "--dead-letters");
    site.visit_and_assert(&third, &[1, 2, 3, 4]);
    assert_eq!((site.read(&third, "dead").len(), &third.status()["waivers"]), (1, &serde_json::json!([])));
}

#[test]
fn a_higher_version_resumes_a_job_that_failed_crashed_or_was_cancelled() {
    let site = Site::new(None);
    fail_on_a_bad_message(&site);
    assert_refused(&mut site.command("fragile", "--release 2 --discard"), "discards the state of stage \"read\"");
    let second = site.start("fragile", "--release 2 --lenient");
    site.assert_counts(&second, &[1, 2, 3]);
    drop(second);
    let third = site.start("fragile", "--release 3 --lenient");
    site.visit_and_assert(&third, &[1, 2, 3, 4]);
    third.end("cancel");
    assert_refused(&mut site.command("fragile", "--release 2 --lenient"), "its version is lower");
    site.visit_and_assert(&site.start("fragile", "--release 4"), &[1, 2, 3, 4, 5]);
}

#[test]
fn new_code_whose_replay_differs_commits_nothing_and_the_old_can_come_back() {
    let site = Site::new(None);
    drop(site.start_and_visit_twice("template", ""));
    site.start("fragile", "--release 2 --dead-letters --unordered").await_failure("gave different output");
    site.visit_and_assert(&site.start("template", ""), &[1, 2, 3]);
}

#[test]
fn new_code_does_not_take_a_job_from_processes_that_still_run_it() {
    let (site, etcd) = (Site::new(None), servers::Servers::start("etcd", &[]));
    let first = Launcher::start_as(&site.dir, site.command("template", "").env("TARN_ETCD", &etcd.endpoints));
    site.visit_and_assert(&first, &[1]);
    let elsewhere = Site::new(None);
    assert_refused(elsewhere.command("fragile", "--release 2").env("TARN_ETCD", &etcd.endpoints), "is running");
    site.visit_and_assert(&first, &[1, 2]);
    assert_eq!(first.status()["rollbacks"], 0);
}

#[test]
fn a_replay_that_differs_is_given_up_only_with_consent_to_that_very_failure() {
    let site = Site::new(None);
    let first = site.start_and_visit_twice("fragile", "--unordered");
    assert_refused(&mut first.tarn("recover --yes"), "only one that has failed");
    drop(first);

    let second = site.start("fragile", "--unordered");
    second.await_failure("gave different output");
    assert_refused(&mut second.tarn("recover"), "nothing was changed");
    let proposal: Value = serde_json::from_slice(&second.post_to_leader("/admin/recover").1).unwrap();
    let rollbacks = second.await_state("failed")["rollbacks"].as_u64();
    drop(second);

    // Mended code cannot make the old order again either.
    let third = site.start("fragile", "--release 2");
    eventually("it has tried", || (third.status()["rollbacks"].as_u64() > rollbacks).then_some(()));
    third.await_failure("gave different output");
    let (code, answer) = third.post_to_leader(proposal["again"].as_str().unwrap());
    assert!(code == 409 && String::from_utf8_lossy(&answer).contains("no longer those that were shown"));
    let said = outcome(&mut third.tarn("recover"), "yes\n").unwrap();
    assert!(said.contains("offsets 10 to 19 are processed again") && said.contains("output \"counts\""), "{said}");
    site.assert_counts(&third, &[1, 2, 2]);
    third.kill_a_worker();
    site.visit_and_assert(&third, &[1, 2, 2, 3]);
    drop(third);

    let fourth = site.start("fragile", "--release 2");
    site.visit_and_assert(&fourth, &[1, 2, 2, 3, 4]);
    let status = outcome(&mut fourth.tarn("status"), "").unwrap();
    assert!(status.contains("without replay, after: the job failed") && status.contains("10 to 19"), "{status}");
}

#[test]
fn an_input_topic_that_was_created_again_is_read_after_a_discard_or_with_consent() {
    let site = Site::new(Some(Broker::with_topic("visits", 2)));
    site.start_and_visit_twice("template", "").end("stop");
    site.recreate_input();
    let second = site.start("fragile", "--release 2 --discard");
    site.visit_and_assert(&second, &[1, 2, 3]);
    second.end("stop");

    site.recreate_input();
    site.visit(None);
    let third = site.start("fragile", "--release 2 --discard");
    third.await_failure("deleted and created again");
    third.recover(&["no output is repeated", "has been created again", "offsets from 10 on are gone"]);
    site.assert_counts(&third, &[1, 2, 3, 4]);
    third.kill_a_worker();
    site.visit_and_assert(&third, &[1, 2, 3, 4, 5]);
    drop(third);
    site.visit_and_assert(&site.start("fragile", "--release 2 --dead-letters"), &[1, 2, 3, 4, 5, 6]);
}

#[test]
fn an_input_that_was_cut_back_and_has_grown_again_stops_a_new_version_and_is_then_read_from_the_cut() {
    let site = Site::new(Some(Broker::with_topic("visits", 1)));
    let kafka = &site.kafka.as_ref().unwrap().0;
    let first = site.start("template", "");
    site.visit_and_assert(&first, &[1]);
    let kept_bytes = kafka.size_of_log("visits");
    site.visit_and_assert(&first, &[1, 2]);
    first.end("stop");
    kafka.cut_logs(&[("visits", kept_bytes)]);
    site.visit(None);
    site.visit(None);

    let second = site.start("fragile", "--release 2");
    second.await_failure("Kafka has lost its messages from 10 on");
    second.recover(&["cut back from offset 20, and is read from offset 10 on"]);
    site.assert_counts(&second, &[1, 2, 3, 4]);
}

/// Has a job count each page before a checkpoint and after it, and Kafka then compact all but the last visit away.
/// The visits after the checkpoint come in two parts, of which the first has so many.
fn compact_what_was_read(first_part: u64) -> Site {
    let servers = servers::Servers::start("kafka", &["--heap", "512m", "--set", "log.cleaner.backoff.ms=200"]);
    script(&["install", "kcat"]);
    let site = Site::new(Some(Broker(servers)));
    let kafka = site.kafka.as_ref().unwrap();
    kafka.create_topic("visits", 1);
    let first = site.start("template", "");
    site.visit_and_assert(&first, &[1]);
    outcome(&mut first.tarn("checkpoint"), "").unwrap();
    for pages in [0..first_part, first_part..PAGES] {
        let count = (PAGES + pages.end) as usize;
        kafka.send_as_one_batch("visits", &visits_to(pages));
        eventually("they are counted", || (kafka.read("counts").len() >= count).then_some(()));
    }
    site.assert_counts(&first, &[1, 2]);
    drop(first);
    let settings = "cleanup.policy=compact,segment.ms=100,min.cleanable.dirty.ratio=0";
    site.kafka_tool("ConfigCommand", &["--alter", "--topic", "visits", "--add-config", settings]);
    eventually("only the last visit is left", || {
        // The broker leaves the newest segment alone.
        kafka.send("visits", r#"{"key": "filler", "value": {"page": "filler"}}"#);
        (kafka.read("visits").iter().filter(|it| it["page"] != "filler").count() == 1).then_some(())
    });
    site
}

#[test]
fn input_that_kafka_has_compacted_since_it_was_read_stops_a_rollback_until_it_is_given_up() {
    assert_stopped_by_compaction(&compact_what_was_read(PAGES), "when Kafka compacts it");
}

#[test]
fn so_does_a_step_whose_last_message_kafka_has_compacted() {
    assert_stopped_by_compaction(
        &compact_what_was_read(1),
        "has other messages than the job has read, among offsets 10..11",
    );
}

fn assert_stopped_by_compaction(site: &Site, refusal: &str) {
    let (second, kafka) = (site.start("template", ""), site.kafka.as_ref().unwrap());
    second.await_failure(refusal);
    assert_refused(&mut second.tarn("recover"), "nothing was changed");
    assert_eq!(kafka.read("counts").len() as u64, 2 * PAGES);
    second.recover(&["may be repeated", "the messages that it has removed are not processed again"]);
    // This comes after the visit that is left.
    eventually("a filler has been counted", || {
        kafka.read("counts").iter().any(|it| it["page"] == "filler").then_some(())
    });
}

#[test]
fn output_that_was_lost_under_a_stopped_job_stops_it_until_it_is_given_up() {
    let site = Site::new(Some(Broker::with_topic("visits", 1)));
    let kafka = site.kafka.as_ref().unwrap();
    kafka.create_topic("counts", 1);
    let first = site.start("template", "");
    site.visit_and_assert(&first, &[1]);
    let kept_bytes = kafka.0.size_of_log("counts");
    site.visit_and_assert(&first, &[1, 2]);
    first.end("stop");
    kafka.0.cut_logs(&[("counts", kept_bytes)]);

    let second = site.start("template", "");
    second.await_failure("has lost messages that Kafka had confirmed");
    second.recover(&["no longer says what the job has committed"]);
    site.visit_and_assert(&second, &[1, 3]);
}

/// Has a job count twice and stop, and its `successor` start and stop with nothing to do. Then Kafka loses the second counts.
fn lose_an_earlier_versions_output(first: impl Fn(&Site) -> Launcher, successor: impl Fn(&Site) -> Launcher) -> Site {
    let site = Site::new(Some(Broker::with_topic("visits", 1)));
    let kafka = site.kafka.as_ref().unwrap();
    kafka.create_topic("counts", 1);
    let first = first(&site);
    site.visit_and_assert(&first, &[1]);
    let kept_bytes = kafka.0.size_of_log("counts");
    site.visit_and_assert(&first, &[1, 2]);
    first.end("stop");
    let second = successor(&site);
    second.await_state("running");
    second.end("stop");
    kafka.0.cut_logs(&[("counts", kept_bytes)]);
    site
}

#[test]
fn lost_output_can_be_given_up_under_a_new_version_though_the_last_wrote_nothing() {
    let start = |site: &Site, release: u32| {
        let mut command = site.command("fragile", &format!("--release {release}"));
        Launcher::start_as(&site.dir, command.env("TARN_KAFKA_OPTION", "sink=transactional"))
    };
    let site = lose_an_earlier_versions_output(|site| start(site, 1), |site| start(site, 2));
    let third = start(&site, 3);
    third.await_failure("what an earlier version of the job wrote to output");
    third.recover(&["has lost output from before the checkpoint"]);
    site.visit_and_assert(&third, &[1, 3]);
}

#[test]
fn lost_output_is_noticed_though_a_rescale_has_removed_the_sinks_that_wrote_it() {
    let start = |site: &Site, parallelism: &str| {
        Launcher::start_as(&site.dir, site.command("template", "").env("TARN_PARALLELISM", parallelism))
    };
    let site = lose_an_earlier_versions_output(|site| start(site, "2"), |site| start(site, "1"));
    let third = start(&site, "1");
    third.await_failure("what an earlier version of the job wrote to output");
    third.recover(&["has lost output from before the checkpoint"]);
    site.visit_and_assert(&third, &[1, 3]);
}

#[test]
fn an_upgrade_that_finds_the_jobs_own_topics_gone_can_be_recovered_by_the_old_code() {
    let site = Site::new(Some(Broker::with_topic("visits", 1)));
    site.start_and_visit_twice("template", "").end("stop");
    site.kafka_tool("TopicCommand", &["--delete", "--topic", "tarn-my-job-.*(bookmarks|ledger)"]);
    let second = site.start("fragile", "--release 2");
    second.await_error("tarn-my-job-");
    drop(second);

    let old = site.start("template", "");
    old.await_state("failed");
    old.recover(&["no longer says what the job has committed"]);
    site.visit_and_assert(&old, &[1, 2, 3]);
    old.end("stop");
    site.visit_and_assert(&site.start("fragile", "--release 2"), &[1, 2, 3, 4]);
}

#[test]
fn a_job_keeps_its_state_when_retention_passes_it_and_when_its_own_topics_are_deleted() {
    let site = Site::new(Some(Broker::with_topic("visits", 1)));
    site.start_and_visit_twice("template", "").end("stop");
    site.visit(None);
    site.visit(None);
    let offsets = site.dir.path().join("offsets.json");
    std::fs::write(&offsets, r#"{"partitions": [{"topic": "visits", "partition": 0, "offset": 30}]}"#).unwrap();
    site.kafka_tool("DeleteRecordsCommand", &["--offset-json-file", offsets.to_str().unwrap()]);
    let second = site.start("template", "");
    second.await_failure("retention has deleted");
    second.recover(&["no output is repeated", "offsets 20 to 29 are gone", "from offset 30 on"]);
    site.assert_counts(&second, &[1, 2, 3]);
    drop(second);

    let mut counts = vec![1, 2, 3];
    for (topics, loss) in [("ledger", "may be repeated"), ("(positions|pins)", "no longer says")] {
        site.kafka_tool("TopicCommand", &["--delete", "--topic", &format!("tarn-my-job-.*{topics}")]);
        let launcher = site.start("template", "");
        launcher.await_failure("tarn-my-job-");
        launcher.recover(&[loss, "offsets from 30 on may be processed again"]);
        counts.push(3);
        site.assert_counts(&launcher, &counts);
    }
    site.visit_and_assert(&site.start("template", ""), &[1, 2, 3, 3, 3, 4]);
}

#[test]
fn output_that_kafka_loses_after_an_upgrade_stops_the_job() {
    let upgraded = |site: &Site| site.start("fragile", "--release 2");
    let site = lose_an_earlier_versions_output(|site| site.start("template", ""), upgraded);
    upgraded(&site).await_failure("has lost messages that Kafka had confirmed");
}

#[test]
fn lost_output_is_noticed_though_the_kind_of_sink_has_changed() {
    let start = |site: &Site, kind: &str| {
        Launcher::start_as(&site.dir, site.command("template", "").env("TARN_KAFKA_OPTION", format!("sink={kind}")))
    };
    let change = |former: &str, latter: &str| {
        let site = lose_an_earlier_versions_output(|site| start(site, former), |site| start(site, latter));
        let launcher = start(&site, latter);
        launcher.await_failure("has lost messages that Kafka had confirmed");
        launcher.recover(&[]);
        site.visit_and_assert(&launcher, &[1, 3]);
        // What has been given up stays so.
        launcher.end("stop");
        site.visit_and_assert(&start(&site, former), &[1, 3, 4]);
    };
    std::thread::scope(|scope| {
        scope.spawn(|| change("idempotent", "transactional"));
        change("transactional", "idempotent");
    });
}

#[test]
fn a_new_version_can_go_on_though_the_stopped_jobs_own_topics_are_deleted() {
    let site = Site::new(Some(Broker::with_topic("visits", 1)));
    site.start_and_visit_twice("template", "").end("stop");
    let mut counts = vec![1, 2];
    for (release, topic) in [(2, "ledger"), (3, "bookmarks")] {
        site.kafka_tool("TopicCommand", &["--delete", "--topic", &format!("tarn-my-job-.*{topic}")]);
        let launcher = site.start("fragile", &format!("--release {release}"));
        launcher.await_failure(&format!("{topic}\" has been deleted"));
        launcher.recover(&[]);
        counts.push(release + 1);
        site.visit_and_assert(&launcher, &counts);
        launcher.end("stop");
    }
}

#[test]
fn a_new_version_can_go_on_though_the_pins_are_deleted() {
    let site = Site::new(Some(Broker::with_topic("visits", 1)));
    site.start_and_visit_twice("template", "").end("stop");
    site.kafka_tool("TopicCommand", &["--delete", "--topic", "tarn-my-job-pins"]);
    let launcher = site.start("fragile", "--release 2");
    launcher.await_failure("tarn-my-job-pins");
    launcher.recover(&[]);
    site.visit_and_assert(&launcher, &[1, 2, 3]);
    drop(launcher);
    site.visit_and_assert(&site.start("fragile", "--release 2"), &[1, 2, 3, 4]);
}

#[test]
fn a_batch_with_a_wrong_checksum_can_be_given_up_and_nothing_else_is() {
    let site = Site::new(Some(Broker::with_topic("visits", 1)));
    let kafka = site.kafka.as_ref().unwrap();
    site.visit(None);
    kafka.send("visits", "{\"key\": \"all\", \"value\": {\"page\": \"0\"}}\n");
    kafka.0.spoil_last_batch("visits");
    site.visit(None);
    let launcher = site.start("template", "");
    launcher.await_failure("fails its checksum");
    launcher.recover(&["offsets 10 to 10 cannot be read", "nothing is processed again"]);
    site.assert_counts(&launcher, &[1, 2]);
    drop(launcher);
    site.visit_and_assert(&site.start("template", ""), &[1, 2, 3]);
}

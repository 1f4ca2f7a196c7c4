//! Avro and Protobuf through Kafka and a real schema registry, which goes away, learns late and forgets.

use super::*;
use serde_json::json;
use servers::registry::{API_PATH, Producer, Registry};
use servers::{Broker, PORT};
use std::collections::{BTreeMap, BTreeSet};
use std::net::{Shutdown, TcpListener};
use std::sync::atomic::{AtomicI64, AtomicU16, Ordering::Relaxed};
use strikes::are_gone;

/// Older than the job's schema, and newer.
const OLD: &str = r#"{"type": "record", "name": "Sale", "fields": [{"name": "id", "type": "int"}]}"#;
const NEW: &str = r#"{"type": "record", "name": "Sale", "fields": [
    {"name": "tags", "type": {"type": "map", "values": "int"}, "default": {}},
    {"name": "currency", "type": "string", "default": "EUR"}, {"name": "id", "type": "long"}]}"#;
const LATE: &str = r#"{"type": "record", "name": "Sale", "fields": [{"name": "id", "type": "long"}]}"#;

struct Site {
    launcher: Launcher,
    kafka: Broker,
    registry: Registry,
    dir: TempDir,
    /// The sales have the ids below this.
    sent: AtomicI64,
}

impl Site {
    /// `prepare` gives the variables that lead the job to the registry.
    fn start(prepare: impl FnOnce(&Registry) -> Vec<(&'static str, String)>) -> Site {
        let (kafka, registry) = std::thread::scope(|scope| {
            let registry = scope.spawn(Registry::start);
            (Broker::with_topic("sales", 2), registry.join().unwrap())
        });
        kafka.create_topic("gifts", 1);
        kafka.create_topic("tips", 1);
        let dir = TempDir::new().unwrap();
        let flags = "--workers 4 --parallelism 2 --checkpoint-interval 1h --silence 2s --memory 128MiB";
        let mut command = tarn_run_job(dir.path(), flags, &example("sales"), "");
        command.env("TARN_KAFKA", &kafka.0.endpoints).envs(prepare(&registry));
        Site { launcher: Launcher::start_as(&dir, &mut command), kafka, registry, dir, sent: 0.into() }
    }

    fn await_status(&self, what: &str, is_wanted: impl Fn(&Value) -> bool) -> Value {
        eventually(what, || {
            let status = self.launcher.status();
            assert!(status["state"] != "failed", "{status}");
            Some(status).filter(&is_wanted)
        })
    }

    fn await_warning(&self, words: &str) -> Value {
        self.await_status(words, |status| status["warnings"].to_string().contains(words))
    }

    fn sell(&self, producer: &mut Producer, value_of: impl Fn(i64) -> Value) {
        for _ in 0..10 {
            let id = self.sent.fetch_add(1, Relaxed);
            producer.send(&id.to_string(), &value_of(id));
        }
        producer.flush();
    }

    fn read(&self, kind: &str, topic: &str) -> Vec<(u32, Value)> {
        self.registry.read(kind, &self.kafka, topic)
    }

    /// Needs no registry.
    fn catch_up(&self) {
        let sent = self.sent.load(Relaxed) as usize;
        for topic in ["receipts", "draws"] {
            self.await_status("the output catches up", |_| self.read("bytes", topic).len() >= sent);
        }
    }

    /// Kills the primary of the stage's first task, or else every copy of it.
    fn kill(&self, stage: &str, every_copy: bool) {
        let is_well = |status: &Value| status["protected"] == true && status["workers"][3].is_object();
        let is_victim = |task: &Value| {
            task["stages"][0] == stage && task["index"] == 0 && (every_copy || task["role"] == "primary")
        };
        let (before, pids) =
            self.launcher.kill_workers(|| self.await_status("the job is protected", is_well), is_victim);
        let figure = if every_copy { "rollbacks" } else { "takeovers" };
        self.await_status(figure, |it| it[figure].as_u64() > before[figure].as_u64() && are_gone(&pids, it));
        self.catch_up();
    }

    fn kill_while_selling(&self, producer: &mut Producer, victims: &[(&str, bool)]) {
        std::thread::scope(|scope| {
            let killer = scope.spawn(|| victims.iter().for_each(|(stage, every_copy)| self.kill(stage, *every_copy)));
            while !killer.is_finished() {
                self.sell(producer, |id| json!({"id": id}));
                std::thread::sleep(Duration::from_millis(20));
            }
        });
        self.catch_up();
    }

    /// Checks all of the output, as Confluent's client reads it.
    fn check_output(&self, currency_of: impl Fn(i64) -> &'static str) {
        let (mut ids, mut draws, mut last) = (Vec::new(), Vec::new(), BTreeMap::new());
        for (_, receipt) in self.read("avro", "receipts") {
            let (id, draw) = (receipt["id"].as_i64().unwrap(), receipt["draw"].as_i64().unwrap());
            assert_eq!(last.insert(id % 10, draw), receipt["previous"].as_i64(), "{receipt} breaks its chain");
            assert_eq!(receipt["currency"], currency_of(id));
            ids.push(id);
            draws.push(draw);
        }
        let mut numbers: Vec<_> = self.read("protobuf", "draws").iter().map(|(_, it)| it.as_i64().unwrap()).collect();
        [&mut ids, &mut draws, &mut numbers].into_iter().for_each(|all| all.sort());
        assert!(ids.into_iter().eq(0..self.sent.load(Relaxed)), "a sale is missing or doubled");
        assert!(draws == numbers, "the two outputs differ");
    }
}

fn order(registry: &Registry, verb: &str) {
    tokio::runtime::Runtime::new().unwrap().block_on(registry.0.order(verb, "registry"));
}

#[test]
fn whatever_the_registry_does_the_job_only_waits_and_replays_the_same() {
    let mut old_id = 0;
    let site = Site::start(|registry| {
        old_id = registry.register("sales-value", OLD);
        order(registry, "pause");
        let authority = registry.0.dir.join("registry-tls/ca.pem").display().to_string();
        let url = format!("https://{}:{}{API_PATH}", registry.0.address, PORT + 6);
        vec![("SCHEMA_REGISTRY_URL", url), ("SCHEMA_REGISTRY_SSL_CA_LOCATION", authority)]
    });
    let (registry, kafka) = (&site.registry, &site.kafka);
    let mut raw = registry.producer("bytes", kafka, "sales");
    let by_hand = |schema: u32| move |id: i64| json!([&[0][..], &schema.to_be_bytes(), &[id as u8 * 2]].concat());

    // The registry is away from the start. Both ends wait, and no worker is taken for dead.
    site.sell(&mut raw, by_hand(old_id));
    site.await_warning("cannot register a schema");
    site.await_status("the job runs", |status| status["protected"] == true);
    assert!(site.read("bytes", "receipts").is_empty());
    order(registry, "resume");
    site.catch_up();

    // Confluent's serializers write an older schema, a newer one, and Protobuf.
    let mut old = registry.avro_producer(kafka, "sales", OLD);
    site.sell(&mut old, |id| json!({"id": id}));
    site.sell(
        &mut registry.avro_producer(kafka, "sales", NEW),
        |id| json!({"id": id, "currency": "USD", "tags": {"a": 1}}),
    );
    site.sell(&mut registry.producer("protobuf", kafka, "tips"), |id| json!(id));
    site.catch_up();
    let currency_of = |id| [(2, "USD"), (3, "none")].iter().find(|it| it.0 == id / 10).map_or("EUR", |it| it.1);

    // Messages come before their schema. Only the one whose id the job has given up on is rejected.
    let late_id = registry.register("spare", r#""string""#) + 1;
    raw.send("0", &json!([0, 1, 2, 3, 4]));
    site.sell(&mut raw, by_hand(late_id));
    let status = site.await_warning(&format!("reject_id({late_id})"));
    assert_eq!((&status["takeovers"], &status["rollbacks"]), (&json!(0), &json!(0)));
    assert_eq!(registry.register("sales-value", LATE), late_id);
    site.catch_up();
    site.await_status("the warning goes", |status| !status["warnings"].to_string().contains("schema"));

    // Neither a takeover nor a rollback needs the registry.
    order(registry, "pause");
    site.kill_while_selling(&mut old, &[("read", false), ("draw", false), ("draw", true)]);
    order(registry, "resume");
    site.check_output(currency_of);
    let seen = site.read("bytes", "receipts");

    // Nor does either notice that the schemas have gone, and would now be given other ids.
    ["sales-value", "receipts-value", "draws-value"].iter().for_each(|subject| registry.delete(subject));
    site.kill_while_selling(&mut old, &[("draw", false), ("read", false), ("read", true)]);
    for topic in ["receipts", "draws"] {
        let messages = site.read("bytes", topic);
        assert_eq!(messages.len(), site.sent.load(Relaxed) as usize);
        assert_eq!(messages.iter().map(|(schema, _)| schema).collect::<BTreeSet<_>>().len(), 1);
    }
    let all: BTreeSet<_> = site.read("bytes", "receipts").iter().map(|(_, bytes)| bytes.to_string()).collect();
    assert!(seen.iter().all(|(_, bytes)| all.contains(&bytes.to_string())), "a receipt that was seen has changed");
    let dead = kafka.read("dead");
    assert!(dead.len() == 1 && dead[0]["reason"].to_string().contains("rejects schema id"), "{dead:?}");
}

/// Passes on the connections whose first request has this header, as a proxy in front of a registry would.
fn guard(listener: &TcpListener, registry: &str, header: &parking_lot::Mutex<&str>) {
    for mut client in listener.incoming().flatten() {
        let (mut head, mut byte) = (Vec::new(), [0]);
        while !head.ends_with(b"\r\n\r\n") && client.read_exact(&mut byte).is_ok() {
            head.extend(byte);
        }
        if !String::from_utf8_lossy(&head).contains(*header.lock()) {
            let _ = client.write_all(b"HTTP/1.1 401 Unauthorized\r\nConnection: close\r\nContent-Length: 0\r\n\r\n");
            std::thread::spawn(move || std::io::copy(&mut client, &mut std::io::sink()));
            continue;
        }
        let mut server = TcpStream::connect(registry).unwrap();
        server.write_all(&head).unwrap();
        for (mut from, mut to) in [(client.try_clone().unwrap(), server.try_clone().unwrap()), (server, client)] {
            std::thread::spawn(move || std::io::copy(&mut from, &mut to).and(to.shutdown(Shutdown::Write)));
        }
    }
}

#[test]
fn a_refused_login_delays_the_job_and_its_password_stays_secret() {
    static HEADER: parking_lot::Mutex<&str> = parking_lot::Mutex::new("no user may log in yet");
    let site = Site::start(|registry| {
        let (listener, behind) = (TcpListener::bind("127.0.0.1:0").unwrap(), registry.0.endpoints.clone());
        // The first URL leads nowhere.
        let urls = format!("http://127.0.0.1:1,http://{}{API_PATH}", listener.local_addr().unwrap());
        std::thread::spawn(move || guard(&listener, &behind, &HEADER));
        vec![("SCHEMA_REGISTRY_URL", urls), ("SCHEMA_REGISTRY_BASIC_AUTH_USER_INFO", "tarn:hunter2".into())]
    });
    site.sell(&mut site.registry.avro_producer(&site.kafka, "sales", OLD), |id| json!({"id": id}));
    let status = site.await_warning("401 Unauthorized");
    *HEADER.lock() = "Basic dGFybjpodW50ZXIy";
    site.catch_up();
    site.check_output(|_| "EUR");

    let paths = site.dir.path().read_dir().unwrap().map(|entry| entry.unwrap().path());
    let logs: String = paths.filter_map(|path| std::fs::read_to_string(path).ok()).collect();
    assert!(logs.contains("401 Unauthorized"), "the logs were not found");
    assert!(!(logs + &status.to_string()).contains("hunter2"));
}

#[test]
fn envelopes_hold_avro_and_a_job_without_a_registry_says_so() {
    let (kafka, registry, dir) = (Broker::with_topic("numbers", 1), Registry::start(), TempDir::new().unwrap());
    let mut command = tarn_run_job(dir.path(), &format!("--kafka {}", kafka.0.endpoints), &example("stamps"), "");
    assert_refused(&mut command, "set SCHEMA_REGISTRY_URL");
    let _launcher = Launcher::start_as(&dir, command.env("SCHEMA_REGISTRY_URL", registry.url()));
    let mut producer = registry.avro_producer(&kafka, "numbers", r#""int""#);
    [10, 20].iter().for_each(|number| producer.send("key", &json!(number)));
    producer.flush();
    wait_for_text(&dir.path().join("said"), "the job is running");
    let stamped =
        eventually("both are out", || Some(registry.read("avro", &kafka, "stamped")).filter(|it| it.len() > 1));
    assert_eq!(Vec::from_iter(stamped.into_iter().map(|(_, number)| number)), [10, 21]);
}

/// A registry that answers everything with this status and the id 1, and its URL.
fn stub_registry(status: &'static AtomicU16) -> (tokio::runtime::Runtime, String) {
    let server = tokio::runtime::Runtime::new().unwrap();
    let listener = server.block_on(tokio::net::TcpListener::bind("127.0.0.1:0")).unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    let answer =
        async move |_: String| (axum::http::StatusCode::from_u16(status.load(Relaxed)).unwrap(), r#"{"id": 1}"#);
    server.spawn(axum::serve(listener, axum::Router::new().fallback(answer)).into_future());
    (server, url)
}

#[test]
fn an_upgrade_whose_schema_the_registry_refuses_leaves_the_old_version_running() {
    static STATUS: AtomicU16 = AtomicU16::new(200);
    let (_server, url) = stub_registry(&STATUS);

    let dir = TempDir::new().unwrap();
    let mut command = tarn_run_job(dir.path(), "--parallelism 1 --silence 2s", &example("sales"), "");
    let launcher = Launcher::start_as(&dir, command.env("SCHEMA_REGISTRY_URL", url));
    let upgrade = || outcome(launcher.tarn("upgrade --parallelism 2").arg("--dir").arg(dir.path()), "");
    eventually("the job runs", || (launcher.status()["state"] == "running").then_some(()));
    STATUS.store(409, Relaxed);
    let refusal = upgrade().unwrap_err();
    assert!(refusal.contains("receipts-value") && refusal.contains("409"), "{refusal}");
    STATUS.store(200, Relaxed);
    upgrade().unwrap();
}

#[test]
fn a_stop_that_waits_for_a_refused_schema_fails_the_job_and_loses_nothing() {
    static STATUS: AtomicU16 = AtomicU16::new(409);
    let (_server, url) = stub_registry(&STATUS);
    let dir = TempDir::new().unwrap();
    let command = || {
        let mut command = tarn_run_job(dir.path(), "--parallelism 1 --silence 2s", &example("sales"), "");
        command.env("SCHEMA_REGISTRY_URL", &url);
        command
    };
    let first = Launcher::start_as(&dir, &mut command());
    first.await_state("running");
    // The number 1, in Protobuf with a registry's header.
    outcome(&mut first.tarn("send gifts"), r#"{"key": "all", "value_base64": "AAAAAAEACAE="}"#).unwrap();
    let has_read =
        |vertex: &Value| vertex["source"] == "gifts" && vertex["partitions"].to_string().contains(r#""offset":1"#);
    eventually("the gift is on its way", || first.status()["vertices"].as_array()?.iter().any(has_read).then_some(()));
    let refusal = outcome(&mut first.tarn("stop"), "").unwrap_err();
    assert!(refusal.contains("cannot stop") && refusal.contains("409"), "{refusal}");
    drop(first);

    STATUS.store(200, Relaxed);
    // The next start finishes the stop.
    outcome(&mut command(), "").unwrap();
    let third = Launcher::start_as(&dir, &mut command());
    third.await_state("running");
    // That start may have rolled the source back, so that the stop came before the gift, which is read only now.
    let receipts = || outcome(&mut third.tarn("tail receipts --no-follow"), "").unwrap().lines().count();
    eventually("the receipt is out", || (receipts() > 0).then_some(()));
    outcome(&mut third.tarn("checkpoint"), "").unwrap();
    assert_eq!(receipts(), 1);
}

//! `POST /serve/NAME`, at the launcher and at gateways of their own. The fault suite's `serve` does this under load.

use crate::launcher::reserve_port;
use crate::servers::Broker;
use crate::upgrades::ByHand;
use crate::*;
use serde_json::json;
use std::fs;

fn launch(dir: &TempDir, flags: &str) -> Launcher {
    Launcher::start_as(dir, &mut tarn_run_job(dir.path(), flags, &example("served"), ""))
}

/// Posts as curl does by default. Gives the status, or 0 if there is none, and the body.
fn post(url: &str, options: &[&str], body: &str) -> (u16, Value) {
    let mut curl = Command::new("curl");
    curl.args(["--silent", "--data-binary", "@-", "--write-out", "\n%{http_code}", url]).args(options);
    let mut child = curl.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
    child.stdin.take().unwrap().write_all(body.as_bytes()).unwrap();
    let printed = String::from_utf8(child.wait_with_output().unwrap().stdout).unwrap();
    let (body, status) = printed.rsplit_once('\n').unwrap();
    (status.parse().unwrap(), body.parse().unwrap_or_default())
}

pub fn visit_with(url: &str, options: &[&str], id: u32, page: &str) -> (u16, Value) {
    post(&format!("{url}/serve/visit"), options, &json!({"id": id, "page": page}).to_string())
}

#[track_caller]
fn visit(url: &str, id: u32) -> Value {
    let (status, answer) = visit_with(url, &[], id, "home");
    assert!(status == 200 && answer["id"] == id && answer.get("fallback").is_none(), "{status} {answer}");
    answer
}

pub struct Gateway {
    process: ByHand,
    pub url: String,
    _reservation: tokio::net::TcpSocket,
}

impl Gateway {
    fn start(flags: &str) -> Gateway {
        let (_reservation, address) = reserve_port();
        let words = format!("gateway --http {address} {flags}");
        let process = ByHand(Command::new(example("served")).args(words.split_whitespace()).spawn().unwrap());
        eventually("the gateway listens", || TcpStream::connect(address).ok());
        Gateway { process, url: format!("http://{address}"), _reservation }
    }

    pub fn beside(dir: &TempDir, flags: &str) -> Gateway {
        Gateway::start(&format!("--local {} {flags}", fs::read_to_string(dir.path().join("local")).unwrap()))
    }
}

#[test]
fn bodies_are_taken_as_people_send_them_and_bad_ones_are_told_why() {
    let dir = TempDir::new().unwrap();
    let launcher = launch(&dir, "");
    let (url, first) = (format!("{}/serve/visit", launcher.url), r#"{"id":"a","page":"home","more":[1]}"#);
    let answer = post(&url, &[], first);
    assert_eq!((answer.0, &answer.1["count"]), (200, &json!(1)));
    let pretty = "\u{feff}{\r\n  \"more\": [ 1 ],\r\n  \"page\": \"home\",\r\n  \"id\": \"a\"\r\n}\r\n";
    assert_eq!(post(&url, &["-H", "Content-Type: text/plain", "-H", "Transfer-Encoding: chunked"], pretty), answer);

    for (body, expected, words) in [
        (&first.replace("home", "shop")[..], 409, "another body"),
        ("id=1&page=home", 400, "not valid JSON"),
        (r#"{"page":"home"}"#, 400, "missing field `id`"),
        (r#"{"id":1,"page":5}"#, 400, "field `page`"),
        (&json!({"id": 1, "page": "x".repeat(3 << 20)}).to_string(), 413, "too large"),
    ] {
        let (status, refusal) = post(&url, &[], body);
        assert!(status == expected && refusal["error"].as_str().unwrap().contains(words), "{status} {refusal}");
    }
    assert_eq!(post(&url, &["-H", "Tarn-Deadline: soon"], first).0, 400);
    assert_eq!(post(&format!("{url}s"), &[], first).0, 404);
    let fallback = visit_with(&launcher.url, &["-H", "Tarn-Deadline: 10ms"], 2, "poison");
    assert_eq!(fallback, (200, json!({"id": 2, "count": 0, "fallback": true})));
    launcher.await_output("served-failed", |letters| letters.len() == 1);
    assert_eq!(visit(&launcher.url, 1)["count"], 2);

    let metrics = String::from_utf8(launcher.request("GET /metrics", &[], b"").1).unwrap();
    for (outcome, count) in [("answered", 2), ("repeated", 1), ("conflict", 1), ("invalid", 5), ("fallback", 1)] {
        let line = format!("tarn_serve_requests_total{{endpoint=\"visit\",outcome=\"{outcome}\"}} {count}\n");
        assert!(metrics.contains(&line), "{metrics} lacks {line}");
    }
}

#[test]
fn retries_get_one_answer_through_other_gateways_a_fallback_an_upgrade_and_a_restart() {
    let dir = TempDir::new().unwrap();
    let launcher = launch(&dir, "");
    let gateway = Gateway::beside(&dir, "");
    let (first, pids) = (visit(&gateway.url, 1), launcher.pids());

    strikes::pause(&pids);
    let fallback = visit_with(&gateway.url, &["-H", "Tarn-Deadline: 20ms"], 2, "home");
    pids.into_iter().for_each(|pid| signal(pid, Signal::CONT));
    assert_eq!(fallback.1["fallback"], true);
    let urls = [&launcher.url, &gateway.url, &launcher.url, &gateway.url];
    let answers =
        std::thread::scope(|scope| urls.map(|url| scope.spawn(|| visit(url, 2))).map(|it| it.join().unwrap()));
    assert!(answers.iter().all(|answer| *answer == answers[0] && answer["count"] == 2), "{answers:?}");
    drop(gateway);

    eventually("the job is protected", || (launcher.status()["protected"] == true).then_some(()));
    let upgrade = format!("upgrade --parallelism 3 --dir {}", dir.path().display());
    outcome(launcher.tarn(&upgrade).arg("--").arg(example("served")).arg("--echo"), "").unwrap();
    assert_eq!(visit(&launcher.url, 1), first);
    let echoed = json!({"id": 1, "page": "home"});
    assert_eq!(post(&format!("{}/serve/echo", launcher.url), &[], &echoed.to_string()), (200, echoed));

    launcher.kill();
    let launcher = Launcher::start_as(&dir, &mut tarn_run_job(dir.path(), "", &example("served"), "--echo"));
    assert_eq!(visit(&launcher.url, 2), answers[0]);
    assert_eq!(visit(&launcher.url, 3)["count"], 3);
}

#[test]
fn requests_that_two_gateways_stored_for_a_paused_job_keep_their_order() {
    let dir = TempDir::new().unwrap();
    let launcher = launch(&dir, "--parallelism 3 --partitions 3");
    expect_order_through_a_pause(&launcher, &Gateway::beside(&dir, ""));
}

#[test]
fn so_they_do_on_kafka() {
    let (kafka, dir) = (Broker::with_topic("visit-requests", 3), TempDir::new().unwrap());
    let on_kafka = format!("--kafka {}", kafka.0.endpoints);
    expect_order_through_a_pause(&launch(&dir, &format!("{on_kafka} --parallelism 3")), &Gateway::start(&on_kafka));
}

fn expect_order_through_a_pause(launcher: &Launcher, gateway: &Gateway) {
    launcher.await_state("running");
    let urls = [&launcher.url, &gateway.url];
    urls.iter().zip(100..).for_each(|(url, id)| drop(visit_with(url, &[], id, "elsewhere")));
    let pids = launcher.pids();

    strikes::pause(&pids);
    for (id, url) in (1..=12).zip(urls.iter().cycle()) {
        let body = json!({"id": id, "page": "home"}).to_string();
        let curl = ["--silent", "--include", "-H", "Tarn-Deadline: 20ms", "-d", &body, &format!("{url}/serve/visit")];
        let head = || String::from_utf8(Command::new("curl").args(curl).output().unwrap().stdout).unwrap();
        eventually("it is stored", || head().contains("tarn-fallback: stored").then_some(()));
    }
    pids.into_iter().for_each(|pid| signal(pid, Signal::CONT));
    (1..=12).for_each(|id| assert_eq!(visit(&gateway.url, id)["count"], id));
}

#[test]
fn a_gateway_needs_tokens_and_encryption_and_the_serve_token_only_serves() {
    let (dir, [admin, read, serve]) = (TempDir::new().unwrap(), ["a", "r", "s"].map(|letter| letter.repeat(16)));
    let off_loopback = |flags: &str, remedy: &str| {
        let words = format!("gateway --local 127.0.0.1:1 --http 0.0.0.0:0 {flags}");
        assert_refused(Command::new(example("served")).args(words.split_whitespace()), remedy);
    };
    let tokens = format!("--admin-token {admin} --read-token {read} --serve-token {serve}");
    off_loopback("", "TARN_ADMIN_TOKEN");
    off_loopback(&format!("--serve-token {serve}"), "admin-token must be set too");
    off_loopback(&tokens, "--gateway-tls");
    assert_refused(&mut tarn_run(dir.path(), &format!("{tokens} --http 0.0.0.0:0 --gateway-tls .")), "is only for");

    let certified = rcgen::generate_simple_self_signed(["127.0.0.1".to_owned()]).unwrap();
    let certificate = dir.path().join("tls.crt");
    fs::write(&certificate, certified.cert.pem()).unwrap();
    fs::write(dir.path().join("tls.key"), certified.signing_key.serialize_pem()).unwrap();
    let launcher = launch(&dir, &tokens);
    let gateway = Gateway::beside(&dir, &format!("{tokens} --gateway-tls {}", dir.path().display()));
    for url in [&launcher.url, &gateway.url.replace("http", "https")] {
        let status =
            |token| visit_with(url, &["--cacert", certificate.to_str().unwrap(), "--oauth2-bearer", token], 1, "").0;
        assert_eq!(["wrong", &read, &serve, &admin].map(status), [401, 403, 200, 200]);
    }
    assert_eq!(visit_with(&gateway.url, &["--oauth2-bearer", &serve], 1, "").0, 0);
    for line in ["GET /status", "POST /admin/stop", "POST /streams/visit-requests/messages"] {
        assert_eq!(launcher.request(line, &[&format!("Authorization: Bearer {serve}")], b"").0, 403);
    }
}

#[test]
fn an_overloaded_job_has_requests_refused_and_a_gateway_leaves_in_good_order() {
    let dir = TempDir::new().unwrap();
    let launcher = launch(&dir, "");
    let mut gateway = Gateway::beside(&dir, "--deadline-ms 20");
    visit(&launcher.url, 0);
    let mut ids = 1..;
    // Each burst is half a second's work.
    eventually("a request is refused", || {
        let send = |id| {
            let mut socket = TcpStream::connect(gateway.url.trim_start_matches("http://")).unwrap();
            let body = json!({"id": format!("burst-{id}"), "page": "slow"}).to_string();
            write!(socket, "POST /serve/visit HTTP/1.0\r\nContent-Length: {}\r\n\r\n{body}", body.len()).unwrap();
            socket
        };
        let burst = Vec::from_iter(ids.by_ref().take(100).map(send));
        burst.into_iter().find(|socket| std::io::read_to_string(socket).unwrap().starts_with("HTTP/1.0 429"))
    });
    signal(gateway.process.0.id(), Signal::TERM);
    assert_eq!(gateway.process.await_exit(), Some(0));
}

#[test]
fn on_kafka_a_shadow_scores_the_same_requests_but_answers_and_takes_none() {
    let (kafka, [dir, shadow_dir]) =
        (Broker::with_topic("visit-replies", 2), [(); 2].map(|()| TempDir::new().unwrap()));
    let on_kafka = format!("--kafka {}", kafka.0.endpoints);
    let (gateway, original) = (Gateway::start(&on_kafka), launch(&dir, &on_kafka));
    original.await_state("running");
    let (first, savepoint) = (visit(&gateway.url, 1), dir.path().join("saved").display().to_string());
    outcome(&mut original.tarn(&format!("savepoint {savepoint}")), "").unwrap();

    let flags = format!("{on_kafka} --from {savepoint} --job-name shadow --stream served-failed=shadow-failed");
    assert_refused(&mut tarn_run_job(shadow_dir.path(), &flags, &example("served"), ""), "--stream visit-replies=");
    let shadow = launch(&shadow_dir, &format!("{flags} --stream visit-replies=shadow-replies"));
    let (status, refusal) = visit_with(&shadow.url, &[], 9, "home");
    assert!(status == 403 && refusal["error"].as_str().unwrap().contains("is a shadow"), "{status} {refusal}");

    assert_eq!(visit(&original.url, 1), first);
    let second = visit(&gateway.url, 2);
    shadow.await_state("running");
    let shadows =
        eventually("the shadow has replied", || Some(kafka.read("shadow-replies")).filter(|it| it.len() == 2));
    assert!(shadows.contains(&first) && shadows.iter().any(|it| it["count"] == 2 && *it != second), "{shadows:?}");
    assert_eq!(visit(&original.url, 2), second);
}

#[test]
fn nor_does_a_shadow_take_requests_for_a_topic_that_the_original_has_renamed() {
    let (kafka, [dir, shadow_dir]) = (Broker::with_topic("eu", 2), [(); 2].map(|()| TempDir::new().unwrap()));
    let on_kafka = format!("--kafka {} --stream visit-requests=eu", kafka.0.endpoints);
    let (original, savepoint) = (launch(&dir, &on_kafka), dir.path().join("saved").display().to_string());
    original.await_state("running");
    visit(&original.url, 1);
    outcome(&mut original.tarn(&format!("savepoint {savepoint}")), "").unwrap();

    let names = format!("{on_kafka} --job-name shadow --stream served-failed=failed --stream visit-replies=replies");
    let shadow = launch(&shadow_dir, &format!("{names} --from {savepoint}"));
    assert_eq!(visit_with(&shadow.url, &[], 9, "home").0, 403);
    let local = format!("--local {}", fs::read_to_string(shadow_dir.path().join("local")).unwrap());
    for (flags, refusal) in [("", "may be a shadow"), (&local, "--stream visit-requests=shadow-visit-requests")] {
        let words = format!("gateway --http 127.0.0.1:0 {names} {flags}");
        histories::assert_turned_away(Command::new(example("served")).args(words.split_whitespace()), refusal);
    }
    assert_eq!(visit(&original.url, 2)["count"], 2);
}

//! Commands and the launcher through faults that pass.

use crate::*;
use std::net::TcpListener;

/// Answers one request on each connection, in turn with each of these, and then goes away.
fn stub(listener: TcpListener, answers: Vec<(u16, String, &'static str)>) {
    std::thread::spawn(move || {
        for ((status, headers, body), socket) in answers.into_iter().zip(listener.incoming()) {
            let (mut socket, length) = (socket.unwrap(), body.len());
            assert!(socket.read(&mut [0; 4096]).unwrap() > 0);
            let head = format!("HTTP/1.1 {status} \r\n{headers}Connection: close\r\nContent-Length: {length}");
            socket.write_all(format!("{head}\r\n\r\n{body}").as_bytes()).unwrap();
            let _ = socket.read_to_end(&mut Vec::new());
        }
    });
}

#[test]
fn send_outlasts_a_proxy_whose_job_is_away() {
    let proxy = TcpListener::bind("127.0.0.1:0").unwrap();
    let mut command = tarn(&format!("send in --url {}", proxy.local_addr().unwrap()));
    let answers = [(200, ""), (502, ""), (504, ""), (200, r#"{"messages": 1, "duplicate": true}"#)];
    stub(proxy, answers.map(|(status, body)| (status, String::new(), body)).into());
    outcome(&mut command, r#"{"value": 1}"#).unwrap();
}

#[test]
fn a_command_goes_on_at_another_coordinator_when_the_one_that_it_was_given_dies() {
    let dir = TempDir::new().unwrap();
    let launcher = limits::start(&dir, "--silence 5s", "");
    limits::send(&launcher, &format!("knock and dawdle until {}/release", dir.path().display()), 0..1);
    eventually("the stage is held", || dir.path().join("knock").exists().then_some(()));
    let status = launcher.status_from_leader();
    let leader = &status["coordinators"].as_array().unwrap().iter().find(|it| it["leader"] == true).unwrap()["pid"];
    let variables = std::fs::read_to_string(format!("/proc/{leader}/environ")).unwrap();
    let address = variables.split('\0').find_map(|variable| variable.strip_prefix("TARN_HTTP=")).unwrap();
    eventually("it knows of the spare", || {
        let status = outcome(&mut tarn(&format!("status --json --url {address}")), "").ok()?;
        serde_json::from_str::<Value>(&status).unwrap()["coordinators"].get(1).map(drop)
    });

    let said = dir.path().join("caller");
    let mut command = tarn(&format!("checkpoint --url {address}"));
    let mut caller = command.stderr(std::fs::File::create(&said).unwrap()).spawn().unwrap();
    wait_for_text(&said, "saving the state");
    signal(leader.as_u64().unwrap() as u32, Signal::KILL);
    std::fs::write(dir.path().join("release"), "").unwrap();
    assert!(caller.wait().unwrap().success(), "{}", std::fs::read_to_string(said).unwrap());
}

#[test]
fn a_launcher_whose_log_will_take_no_more_writes_ends_and_the_next_has_all_that_was_confirmed() {
    let dir = TempDir::new().unwrap();
    let mut limited = after_shell("trap '' XFSZ && ulimit -f 2048", &tarn_run(dir.path(), "--partitions 1"));
    let mut launcher = Launcher::start_as(&dir, limited.stderr(Stdio::null()));
    let append = |launcher: &Launcher, size_bytes| {
        let line = format!(r#"{{"value": "{}"}}"#, "x".repeat(size_bytes));
        outcome(&mut launcher.tarn("send in --retry-for 0s"), &line)
    };
    append(&launcher, 1).unwrap();
    append(&launcher, 3 << 20).unwrap_err();
    assert_eq!(eventually("the launcher has ended", || launcher.child.try_wait().unwrap()).code(), Some(1));
    let launcher = Launcher::start(&dir, "");
    append(&launcher, 2).unwrap();
    assert_eq!(launcher.values_in("in"), ["x", "xx"]);
}

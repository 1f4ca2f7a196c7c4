//! Other users of the machine. Only root can act as one, so for anyone else these tests end at once.

use super::{ADMIN, LINES, READ, input_of};
use crate::floods::listening_addresses;
use crate::*;
use rustix::process::{Uid, geteuid};
use std::net::TcpListener;

const NOBODY: u32 = 65534;

fn as_nobody<T: Send>(work: impl FnOnce() -> T + Send) -> T {
    let as_nobody = || rustix::thread::set_thread_uid(Uid::from_raw(NOBODY)).map(|()| work());
    std::thread::scope(|scope| scope.spawn(as_nobody).join().unwrap().unwrap())
}

#[test]
fn without_tokens_http_answers_only_the_jobs_own_user_and_with_them_whoever_has_one() {
    if !geteuid().is_root() {
        return;
    }
    let token = format!("Authorization: Bearer {ADMIN}");
    for (flags, expected) in [
        ("", 403),
        ("--http [::ffff:127.0.0.1]:0", 403),
        ("--http 127.0.0.9:0", 403),
        ("--insecure", 200),
        (&format!("--admin-token {ADMIN}"), 200),
    ] {
        let dir = TempDir::new().unwrap();
        let launcher = Launcher::start(&dir, flags);
        let ask = |line| launcher.request(line, &[LINES, &token], b"").0;
        let ask_all = || ["GET /healthz", "GET /streams/in/messages", "POST /streams/in/messages"].map(ask);
        assert_eq!([ask_all(), as_nobody(ask_all)], [[200; 3], [200, expected, expected]], "{flags}");
    }
}

/// The kernel calls a socket that has been closed root's.
#[test]
fn another_user_does_not_get_in_by_hanging_up_before_the_job_looks() {
    if !geteuid().is_root() {
        return;
    }
    let dir = TempDir::new().unwrap();
    let launcher = Launcher::start(&dir, "");
    signal(launcher.child.id(), Signal::STOP);
    wait_for_text(Path::new(&format!("/proc/{}/stat", launcher.child.id())), ") T ");
    let request = format!("POST /streams/in/messages HTTP/1.1\r\n{LINES}\r\nContent-Length: 11\r\n\r\n{{\"value\":1}}");
    as_nobody(|| TcpStream::connect(&launcher.url["http://".len()..])?.write_all(request.repeat(9).as_bytes()))
        .unwrap();
    signal(launcher.child.id(), Signal::CONT);
    outcome(&mut launcher.tarn("send in"), "{\"value\": 2}").unwrap();
    assert_eq!(input_of(&launcher, &[]).1, 1);
}

#[test]
fn every_port_between_the_jobs_processes_turns_another_user_away() {
    if !geteuid().is_root() {
        return;
    }
    let dir = TempDir::new().unwrap();
    let mut command = tarn_run_job(dir.path(), "--memory 128MiB --silence 10s", &example("template"), "");
    command.stderr(std::fs::File::create(dir.path().join("launcher.log")).unwrap());
    let launcher = Launcher::start_as(&dir, &mut command);
    launcher.await_state("running");
    let addresses =
        Vec::from_iter(launcher.pids().into_iter().chain([launcher.child.id()]).flat_map(listening_addresses));
    let _connections = as_nobody(|| Vec::from_iter(addresses.iter().map(|it| TcpStream::connect(it).unwrap())));
    for name in ["launcher", "coordinator-1", "coordinator-2", "worker-1", "worker-2"] {
        wait_for_text(&dir.path().join(format!("{name}.log")), "belongs to another user of this machine");
    }
}

#[test]
fn a_command_sends_nothing_to_another_user_unless_that_one_is_named_and_then_the_lesser_token() {
    if !geteuid().is_root() {
        return;
    }
    let listener = as_nobody(|| TcpListener::bind("127.0.0.1:0")).unwrap();
    let overhear = |words: &str| {
        let mut command = tarn(&format!("{words} --url {}", listener.local_addr().unwrap()));
        command.envs([("TARN_ADMIN_TOKEN", ADMIN), ("TARN_READ_TOKEN", READ)]);
        let mut child = command.stdin(Stdio::null()).spawn().unwrap();
        let (mut socket, mut heard) = (as_nobody(|| listener.accept()).unwrap().0, [0; 4096]);
        let count = socket.read(&mut heard).unwrap();
        child.kill().and_then(|()| child.wait()).unwrap();
        String::from_utf8_lossy(&heard[..count]).into_owned()
    };
    for words in ["status", "tail in", "send in", "checkpoint", "state count 1", "status --job-uid 1"] {
        assert_eq!(overhear(words), "", "{words}");
    }
    for (words, token) in [("status", READ), ("tail in", READ), ("checkpoint", ADMIN)] {
        assert!(overhear(&format!("{words} --job-uid {NOBODY}")).contains(token), "{words}");
    }
}

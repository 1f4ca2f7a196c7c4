//! Floods of connections that say nothing, or only half of something.

use crate::stalls::Stalls;
use crate::*;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use std::collections::BTreeSet;
use std::fs;
use std::io::ErrorKind;
use std::net::SocketAddr;
use tarn_connectors::transport::Transport;

/// So few that a small flood would take them all.
const OPEN_FILES: usize = 480;
const FLOOD: usize = 500;
/// As the transport has it.
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(5);

fn with_few_files(command: &Command) -> Command {
    after_shell(&format!("ulimit -n {OPEN_FILES}"), command)
}

fn allow_many_files() {
    let limit = getrlimit(Resource::Nofile);
    setrlimit(Resource::Nofile, Rlimit { current: limit.maximum, ..limit }).unwrap();
}

fn open_files(pid: u32) -> Vec<PathBuf> {
    let entries = fs::read_dir(format!("/proc/{pid}/fd")).unwrap();
    entries.filter_map(|entry| fs::read_link(entry.ok()?.path()).ok()).collect()
}

pub fn listening_addresses(pid: u32) -> BTreeSet<SocketAddr> {
    const LISTENING: &str = "0A";
    let (files, sockets) = (open_files(pid), fs::read_to_string("/proc/net/tcp").unwrap());
    let rows = sockets.lines().map(|line| line.split_whitespace().collect::<Vec<_>>());
    rows.filter(|row| row[3] == LISTENING && files.contains(&format!("socket:[{}]", row[9]).into()))
        .map(|row| ([127, 0, 0, 1], u16::from_str_radix(&row[1][9..], 16).unwrap()).into())
        .collect()
}

fn flood(address: SocketAddr, count: usize, bytes: &[u8]) -> Vec<TcpStream> {
    allow_many_files();
    let connect = |_| {
        let mut connection = TcpStream::connect(address).unwrap();
        connection.set_write_timeout(Some(Duration::from_secs(60))).unwrap();
        connection.set_read_timeout(Some(Duration::from_secs(60))).unwrap();
        // To hang up is a fine answer.
        let _ = connection.write_all(bytes);
        connection
    };
    (0..count).map(connect).collect()
}

/// Watches a process for long enough to have accepted the flood.
fn assert_has_files_to_spare(pid: u32) {
    for _ in 0..10 {
        let count = open_files(pid).len();
        assert!(count < OPEN_FILES * 3 / 4, "process {pid} has {count} files open");
        std::thread::sleep(Duration::from_millis(20));
    }
}

fn assert_closed(connections: Vec<TcpStream>) {
    for mut connection in connections {
        let outcome = connection.read_to_end(&mut Vec::new());
        assert!(!outcome.is_err_and(|error| error.kind() == ErrorKind::WouldBlock), "a stranger is still connected");
    }
}

fn with_tls(dir: &TempDir) -> String {
    outcome(tarn("certs").arg(dir.path().join("certs")), "").unwrap();
    format!("--tls {}/certs", dir.path().display())
}

#[test]
fn silent_connections_to_every_port_neither_take_its_files_nor_keep_a_new_worker_out() {
    let dir = TempDir::new().unwrap();
    let command = tarn_run_job(dir.path(), &with_tls(&dir), &example("template"), "");
    let launcher = Launcher::start_as(&dir, &mut with_few_files(&command));
    launcher.await_state("running");
    let (pids, mut strangers) = (launcher.pids(), Vec::new());
    for (pid, count) in pids.into_iter().chain([launcher.child.id()]).zip([2, 2, 1, 1, 2]) {
        // A job runs without waiting for its spare coordinator.
        let ports = eventually("it listens", || Some(listening_addresses(pid)).filter(|all| all.len() >= count));
        strangers.extend(ports.into_iter().flat_map(|address| flood(address, FLOOD, b"")));
        assert_has_files_to_spare(pid);
    }
    assert!(strangers.len() >= 8 * FLOOD, "the launcher and coordinators have two ports each, and workers one");

    signal(pids[3], Signal::KILL);
    eventually("another worker has joined", || {
        (launcher.pids()[3] != pids[3] && launcher.status()["protected"] == true).then_some(())
    });
    outcome(&mut launcher.tarn("send visits"), r#"{"page": "home"}"#).unwrap();
    eventually("it is counted", || {
        outcome(&mut launcher.tarn("tail counts --no-follow"), "").ok().filter(|all| all.contains(r#""visits":1"#))
    });
    assert_closed(strangers);
    assert_eq!(launcher.pids()[..3], pids[..3]);
}

#[test]
fn half_sent_requests_take_little_memory_and_do_not_keep_the_operator_out() {
    let dir = TempDir::new().unwrap();
    let launcher = Launcher::start(&dir, "");
    let address = launcher.url.trim_start_matches("http://").parse().unwrap();
    let peak_mib = || {
        let status = fs::read_to_string(format!("/proc/{}/status", launcher.child.id())).unwrap();
        let line = status.lines().find(|line| line.starts_with("VmHWM:")).unwrap();
        line.split_whitespace().nth(1).unwrap().parse::<u64>().unwrap() >> 10
    };
    let post = "POST /streams/in/messages HTTP/1.1\r\nHost: localhost\r\n";
    let (header, body) = (format!("{post}Padding: "), format!("{post}Content-Length: 16000000\r\n\r\n"));
    for (start, padding_bytes) in [(&header, 400_000), (&header, 60_000), (&body, 400_000)] {
        let _strangers = flood(address, 2000, &[start.as_bytes(), &vec![b'x'; padding_bytes]].concat());
        launcher.status();
        assert!(peak_mib() < 512, "the launcher took {} MiB", peak_mib());
    }
}

#[tokio::test]
async fn six_hundred_processes_that_dial_at_once_get_in_during_a_flood_from_another_host() {
    allow_many_files();
    let dir = TempDir::new().unwrap();
    let launcher = Launcher::start(&dir, &with_tls(&dir));
    let is_store = |address: &SocketAddr| !launcher.url.ends_with(&address.to_string());
    let store = listening_addresses(launcher.child.id()).into_iter().find(is_store).unwrap();
    let dial = async |host, count| {
        let mut connections = Vec::new();
        for _ in 0..count {
            let socket = tokio::net::TcpSocket::new_v4().unwrap();
            socket.bind(([127, 0, 0, host], 0).into()).unwrap();
            connections.push(socket.connect(store).await.unwrap());
        }
        connections
    };
    let (transport, first_began) = (Transport::mutual_tls(&dir.path().join("certs")).unwrap(), Instant::now());
    loop {
        let (stalls, busy_before, mut peers) = (Stalls::of(&launcher), time_busy(), Vec::new());
        for host in 10..70 {
            let dialled_at = Instant::now();
            peers.extend(dial(host, 10).await.into_iter().map(|peer| (dialled_at, peer)));
        }
        let _strangers = dial(2, 1500).await;
        let greet = async |(dialled_at, peer): (Instant, _)| {
            transport.as_client(peer).await.map_err(|error| (dialled_at.elapsed(), error))
        };
        let greeted = futures::future::join_all(peers.into_iter().map(greet)).await;
        let Some((age, error)) = greeted.into_iter().filter_map(Result::err).min_by_key(|(age, _)| *age) else {
            return;
        };
        // A round shows nothing only if each peer that failed had run out of time, which this thread or the machine took.
        assert!(age >= HANDSHAKE_TIMEOUT, "after {age:?}: {error}");
        let busy = time_busy() - busy_before;
        stalls.catch_up();
        let taken = busy + stalls.total();
        assert!(
            taken >= HANDSHAKE_TIMEOUT / 2,
            "the server kept a peer waiting, and only {taken:?} were lost: {error}"
        );
        assert!(first_began.elapsed() < Duration::from_secs(120), "{error}");
    }
}

/// How long this thread has ever run, or waited for a core.
fn time_busy() -> Duration {
    let stat = fs::read_to_string("/proc/thread-self/schedstat").unwrap();
    stat.split(' ').take(2).map(|nanos| Duration::from_nanos(nanos.parse().unwrap())).sum()
}

/// A worker that has no coordinator, and the address of its HTTP. It ends when its standard input is dropped.
fn lone_worker(dir: &TempDir, flags: &str) -> (Launcher, SocketAddr) {
    let mut command = Command::new(example("template"));
    let usual = "worker --local 127.0.0.1:1 --http 127.0.0.1:0 --exit-with-stdin true --checkpoints";
    command.args(usual.split(' ')).arg(dir.path().join("checkpoints")).arg("--dir").arg(dir.path().join("worker"));
    let child = with_few_files(command.args(flags.split_whitespace())).stdin(Stdio::piped()).spawn().unwrap();
    let mut worker = Launcher { child, url: String::new() };
    let address = eventually("it serves", || {
        assert_eq!(worker.child.try_wait().unwrap(), None, "the worker has exited");
        listening_addresses(worker.child.id()).into_iter().find(|address| {
            let mut answer = String::new();
            let _ = flood(*address, 1, b"GET /healthz HTTP/1.0\r\n\r\n")[0].read_to_string(&mut answer);
            answer.starts_with("HTTP")
        })
    });
    worker.url = format!("http://{address}");
    (worker, address)
}

#[test]
fn a_flooded_worker_still_answers_its_probes() {
    let dir = TempDir::new().unwrap();
    let (worker, address) = lone_worker(&dir, "");
    let strangers = flood(address, FLOOD, b"GET /metrics HTTP/1.1\r\nHost: loc");
    assert_has_files_to_spare(worker.child.id());
    assert_eq!(worker.request("GET /healthz", &[], b"").0, 200);
    assert_closed(strangers);
}

#[test]
fn a_worker_runs_with_the_shortest_silence_that_the_settings_allow() {
    let dir = TempDir::new().unwrap();
    let (worker, _) = lone_worker(&dir, "--silence 3ms --tick-interval 1ms --flush-interval 1ms");
    eventually("its event loop has gone round many times", || {
        let metrics = String::from_utf8(worker.request("GET /metrics", &[], b"").1).unwrap();
        let line = metrics.lines().find(|line| line.starts_with("tarn_worker_rounds_total"))?;
        line.rsplit(' ').next()?.parse().ok().filter(|rounds: &u64| *rounds > 100)
    });
}

#[test]
fn readers_that_take_nothing_are_hung_up_on_when_their_answers_would_fill_the_memory() {
    const POSTS: usize = 2;
    let dir = TempDir::new().unwrap();
    let launcher = Launcher::start(&dir, "--partitions 1");
    let streams: Value = serde_json::from_slice(&launcher.request("GET /streams", &[], b"").1).unwrap();
    let path = format!("/streams/{}/messages", streams[0]["name"].as_str().unwrap());
    // It is more than a connection's buffers hold.
    let lines = format!("{{\"value\": \"{}\"}}\n", "x".repeat(900_000)).repeat(16);
    for _ in 0..POSTS {
        let posted =
            launcher.request(&format!("POST {path}"), &["Content-Type: application/x-ndjson"], lines.as_bytes());
        assert_eq!(posted.0, 200);
    }
    let address = launcher.url.trim_start_matches("http://").parse().unwrap();
    let readers = flood(address, 100, format!("GET {path} HTTP/1.0\r\n\r\n").as_bytes());
    for reader in &readers {
        // A wait that has a timeout is broken off by a signal, such as that of another test's child.
        let peek =
            || Some(reader.peek(&mut [0]).map_err(|it| it.kind())).filter(|it| *it != Err(ErrorKind::Interrupted));
        assert_eq!(eventually("its answer has begun", peek), Ok(1));
    }
    eventually("some readers have been hung up on", || (open_sockets(launcher.child.id()) < 100).then_some(()));
    drop(readers);
    let (_, all) = launcher.request(&format!("GET {path}"), &[], b"");
    assert_eq!(all.iter().filter(|byte| **byte == b'\n').count(), 16 * POSTS);
}

fn open_sockets(pid: u32) -> usize {
    open_files(pid).iter().filter(|file| file.to_string_lossy().starts_with("socket:")).count()
}

//! Who may use the HTTP API, and what is refused off loopback.

mod passwords;
mod users;

use super::*;
use base64::Engine;
use base64::prelude::BASE64_STANDARD;

const ADMIN: &str = "hunter2-admin-hunter2";
const READ: &str = "hunter2-read-hunter2";
const LINES: &str = "Content-Type: application/x-ndjson";

fn input_of(launcher: &Launcher, headers: &[&str]) -> (String, u64) {
    let streams: Value = serde_json::from_slice(&launcher.request("GET /streams", headers, b"").1).unwrap();
    let count = streams[0]["ends"].as_array().unwrap().iter().map(|end| end.as_u64().unwrap()).sum();
    (streams[0]["name"].as_str().unwrap().into(), count)
}

#[test]
fn another_address_is_refused_with_the_remedy_until_it_has_a_token_and_encryption_or_is_called_insecure() {
    let dir = TempDir::new().unwrap();
    assert_refused(&mut tarn_run(dir.path(), "--http 0.0.0.0:0"), "set TARN_ADMIN_TOKEN");
    assert_refused(&mut tarn_run(dir.path(), "--http 0.0.0.0:0 --insecure=false"), "give --insecure");
    assert_refused(&mut tarn_run(dir.path(), "--tls /nowhere"), "`tarn certs`");
    assert_refused(&mut tarn_run(dir.path(), "--http 0.0.0.0:0 --encrypted-network"), "set TARN_ADMIN_TOKEN");
    Launcher::start(&dir, &format!("--http 0.0.0.0:0 --admin-token {ADMIN} --encrypted-network"));
    Launcher::start(&TempDir::new().unwrap(), "--http 0.0.0.0:0 --insecure").status();
}

#[test]
fn the_read_token_only_reads_and_the_admin_token_does_everything() {
    let dir = TempDir::new().unwrap();
    let launcher = Launcher::start(&dir, &format!("--admin-token {ADMIN} --read-token {READ}"));
    let as_browser = format!("Authorization: Basic {}", BASE64_STANDARD.encode(format!("anyone:{READ}")));
    let (input, _) = input_of(&launcher, &[&as_browser]);
    for command in ["status".to_owned(), format!("tail {input}"), format!("status --token {}", &ADMIN[1..])] {
        assert_refused(&mut launcher.tarn(&command), "needs a valid token");
    }
    assert_eq!(launcher.request("GET /nowhere", &[], b"").0, 401);
    assert_ne!(launcher.request("GET /healthz", &[], b"").0, 401);

    let send = |token| outcome(launcher.tarn(&format!("send {input}")).env("TARN_TOKEN", token), "{\"a\": 1}\n");
    assert!(send(READ).unwrap_err().contains("use the admin token"));
    send(ADMIN).unwrap();
    assert_eq!(input_of(&launcher, &[&as_browser]).1, 1);
    outcome(&mut launcher.tarn(&format!("status --token {READ}")), "").unwrap();
}

#[test]
fn a_page_from_another_origin_can_neither_post_nor_read_by_rebinding_its_name() {
    let dir = TempDir::new().unwrap();
    let launcher = Launcher::start(&dir, "");
    let post = format!("POST /streams/{}/messages", input_of(&launcher, &[]).0);
    let status_of = |line, host: &str, origin: &str| {
        let headers = [LINES, &format!("Host: {host}"), &format!("Origin: {origin}")];
        launcher.request(line, &headers, b"{\"value\": 1}\n").0
    };
    for origin in ["https://evil.example", "null", "http://localhost:3000", "http://localhost:7070.evil.example"] {
        assert_eq!(status_of(&post, "localhost:7070", origin), 403, "{origin}");
    }
    for rebound in ["evil.example:7070", "localhost.evil.example", "127.0.0.1.evil.example"] {
        assert_eq!(status_of(&post, rebound, &format!("http://{rebound}")), 403, "{rebound}");
        assert_eq!(launcher.request("GET /status", &[&format!("Host: {rebound}")], b"").0, 403, "{rebound}");
    }
    assert_eq!(input_of(&launcher, &[]).1, 0);
    for own in ["localhost:7070", "127.0.0.1:7070", "[::1]:7070"] {
        assert_eq!(status_of(&post, own, &format!("http://{own}")), 200, "{own}");
    }
}

#[test]
fn no_complaint_about_a_setting_quotes_a_secret() {
    let dir = TempDir::new().unwrap();
    let broken_file = dir.path().join("tarn.toml");
    std::fs::write(&broken_file, "workers = 2\nadmin-token = \"hunter2\n").unwrap();
    for (flags, remedy) in [
        ("--admin-token hunter2", "at least 16"),
        (&format!("--read-token {READ}"), "admin-token must be set"),
        (&format!("--read-token {READ} --admin-token {READ}"), "something else"),
        (&format!("--config {}", broken_file.display()), "line 2"),
        ("--kafka k:1 --kafka-option sasl.password:hunter2", "KEY=VALUE"),
        ("--kafka me:hunter2@k:1", "must not hold a password"),
        ("--etcd e:1,http://me:hunter2@e:2", "must not hold a password"),
        ("--checkpoints s3://me:hunter2@bucket/x", "must not hold a password"),
        ("--checkpoints s3://me:hunter2/x@bucket", "must not hold a password"),
        ("--checkpoints s3://me:hunter2,x@bucket", "must not hold a password"),
        ("--checkpoints s3://hunter2@bucket", "must not hold a password"),
        ("--checkpoints s3://bucket/x?secret=hunter2", "must not hold a password"),
        ("--checkpoints /folder,http://me:hunter2@s3/bucket", "must not hold a password"),
        ("--checkpoints ./folder,s3://bucket/x?secret=hunter2", "must not hold a password"),
        ("--kafka me:hunter2/x@k:1", "must not hold a password"),
        ("--etcd me:hunter2,x@e:1", "must not hold a password"),
    ] {
        let complaint = outcome(&mut tarn_run(dir.path(), flags), "").unwrap_err();
        assert!(complaint.contains(remedy) && !complaint.contains("hunter2"), "{flags}: {complaint}");
    }
    for stores in ["s3://bucket/team@site", "/folder,s3://bucket"] {
        let mut command = tarn_run(dir.path(), &format!("--checkpoints {stores}"));
        assert_refused(command.env("AWS_ENDPOINT", "http://me:hunter2@s3"), "AWS_ENDPOINT must not hold a password");
    }
    let complaint = outcome(&mut tarn("status --url http://me:hunter2@127.0.0.1:1"), "").unwrap_err();
    assert!(complaint.contains("--token") && !complaint.contains("hunter2"), "{complaint}");
    for command in ["run --help", "status --help"] {
        let help = outcome(tarn(command).envs([("TARN_TOKEN", ADMIN), ("TARN_ADMIN_TOKEN", ADMIN)]), "").unwrap();
        assert!(!help.contains("hunter2"), "{help}");
    }
}

#[test]
fn the_port_that_gets_the_admin_token_cannot_be_taken_before_its_coordinator_listens() {
    let dir = TempDir::new().unwrap();
    // These coordinators never listen.
    let launcher = Launcher::start(&dir, "");
    let address = eventually("a coordinator has its settings", || {
        let variables = std::fs::read_to_string(format!("/proc/{}/environ", launcher.pids()[0])).ok()?;
        let address = variables.split('\0').find_map(|variable| variable.strip_prefix("TARN_HTTP="))?;
        Some(address.to_owned()).filter(|address| !address.ends_with(":0"))
    });
    let taken = std::net::TcpListener::bind(address).map_err(|error| error.kind());
    assert_eq!(taken.err(), Some(std::io::ErrorKind::AddrInUse));
}

#[test]
fn no_other_user_may_read_the_log_the_workers_files_or_the_checkpoints() {
    let (dir, elsewhere) = (TempDir::new().unwrap(), TempDir::new().unwrap());
    let flags = format!("--memory 128MiB --checkpoints {}/saved", elsewhere.path().display());
    let mut command = after_shell("umask 0", &tarn_run_job(dir.path(), &flags, &example("scaled"), ""));
    let launcher = Launcher::start_as(&dir, &mut command);
    launcher.await_state("running");
    launcher.end("stop");
    assert!(dir.path().join("worker-1").exists() && elsewhere.path().join("saved").exists());
    let mut find = Command::new("find");
    find.args([dir.path(), elsewhere.path()]).args("-mindepth 1 -perm /077 ! -name said".split(' '));
    assert_eq!(outcome(&mut find, "").unwrap(), "");
}

#[test]
fn the_launcher_runs_no_program_that_another_user_may_have_named() {
    use std::os::unix::fs::{PermissionsExt, chown};
    const NOBODY: u32 = 65534;
    let dir = TempDir::new().unwrap();
    let (launcher, trace) = (Launcher::start(&dir, ""), dir.path().join("it ran"));
    let job = ["sh", "-c", &format!("touch '{}'", trace.display())].map(std::ffi::OsString::from);
    for (id, mode, owner) in [(1, 0o666, None), (2, 0o644, Some(NOBODY))] {
        let order = dir.path().join(format!("upgrade-{id}.json"));
        std::fs::write(&order, serde_json::json!({ "job": job }).to_string()).unwrap();
        std::fs::set_permissions(&order, std::fs::Permissions::from_mode(mode)).unwrap();
        // Only root can give a file away.
        if chown(&order, owner, None).is_ok() {
            let (_, why) = eventually("the order has failed", || {
                Some(launcher.request(&format!("POST /admin/launch/{id}"), &[], b"")).filter(|(code, _)| *code == 409)
            });
            assert!(!trace.exists(), "another user's program has run");
            assert!(String::from_utf8_lossy(&why).contains("another user"));
        }
    }
}

#[test]
fn certs_are_private_and_never_overwritten() {
    let dir = TempDir::new().unwrap();
    let command = format!("certs {}/certs", dir.path().display());
    outcome(&mut tarn(&command), "").unwrap();
    let key = std::fs::metadata(dir.path().join("certs/tls.key")).unwrap();
    assert_eq!(std::os::unix::fs::MetadataExt::mode(&key) & 0o077, 0);
    assert_refused(&mut tarn(&command), "name a new folder");
}

#[test]
fn unfinished_bodies_share_one_room_whatever_their_routes() {
    use procfs::net::{TcpNetEntry, TcpState};
    let dir = TempDir::new().unwrap();
    let launcher = Launcher::start(&dir, "");
    let paths = ["/state", "/admin/erase", "/admin/state/set", "/admin/checkpoint", "/streams/in/messages"];
    for path in &paths[..4] {
        let (code, answer) = launcher.request(&format!("POST {path}"), &[], &vec![b' '; 3 << 20]);
        assert!(code == 413 && serde_json::from_slice::<Value>(&answer).unwrap()["error"].is_string(), "{path}");
    }
    let begin = |path: &&str| {
        let mut socket = TcpStream::connect(launcher.url.trim_start_matches("http://")).unwrap();
        write!(socket, "POST {path} HTTP/1.1\r\nContent-Length: {}\r\n\r\n", 2 << 20).unwrap();
        socket.write_all(&vec![b' '; 1 << 20]).unwrap();
        socket
    };
    let append = || launcher.request("POST /streams/in/messages", &[LINES], &vec![b'\n'; 8 << 20]).0;
    let unfinished = Vec::from_iter(paths.iter().cycle().take(60).map(begin));
    // A body that finds the room full gives up what it holds, so no other request may compete until these are in.
    let port = unfinished[0].peer_addr().unwrap().port();
    eventually("the server has read them", || {
        let mut sockets = procfs::net::tcp().unwrap().into_iter();
        let is_ours = |it: &TcpNetEntry| [it.local_address, it.remote_address].iter().any(|end| end.port() == port);
        sockets
            .all(|it| !is_ours(&it) || it.state != TcpState::Established || it.tx_queue + it.rx_queue == 0)
            .then_some(())
    });
    eventually("the room is full", || (append() == 429).then_some(()));
    drop(unfinished);
    eventually("it is free again", || (append() == 200).then_some(()));
}

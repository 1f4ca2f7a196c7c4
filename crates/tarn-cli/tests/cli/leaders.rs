//! Leaders that the checkpoint store does not serve.

use crate::*;
use servers::Servers;
use std::fs;
use std::net::{Shutdown, TcpListener};
use std::sync::{Arc, Mutex};

/// So long that what a busy machine adds to a wait is a few silences.
const SILENCE: Duration = Duration::from_secs(2);
/// A spare bids after 30. A leader that fences no sink gives way by itself after 120.
const PATIENCE_SILENCES: u32 = 60;
const NAMES: [&str; 4] = ["coordinator-1", "coordinator-2", "worker-1", "worker-2"];

/// One process's way to S3.
struct Gate {
    address: String,
    /// It hangs up on a request whose first line has both words of any pair.
    refusals: Arc<Mutex<Vec<[&'static str; 2]>>>,
}

impl Gate {
    fn to(server: &str) -> Gate {
        let (listener, server) = (TcpListener::bind("127.0.0.1:0").unwrap(), server.to_owned());
        let gate = Gate { address: listener.local_addr().unwrap().to_string(), refusals: Arc::default() };
        let refusals = gate.refusals.clone();
        std::thread::spawn(move || {
            for near in listener.incoming().flatten() {
                let (far, refusals) = (TcpStream::connect(&server), refusals.clone());
                std::thread::spawn(move || Gate::pass(&near, &far?, &refusals));
            }
        });
        gate
    }

    fn pass(mut near: &TcpStream, mut far: &TcpStream, refusals: &Mutex<Vec<[&str; 2]>>) -> std::io::Result<()> {
        std::thread::scope(|scope| {
            scope.spawn(move || (std::io::copy(&mut far, &mut near), near.shutdown(Shutdown::Both)));
            let mut buffer = [0; 1 << 16];
            while let Ok(size @ 1..) = near.read(&mut buffer) {
                let text = String::from_utf8_lossy(&buffer[..size]);
                let has = |word: &&str| text.lines().next().is_some_and(|line| line.contains(word));
                let is_refused = refusals.lock().unwrap().iter().any(|words| words.iter().all(has));
                if is_refused || far.write_all(&buffer[..size]).is_err() {
                    break;
                }
            }
            far.shutdown(Shutdown::Both)
        })
    }

    fn refuse(&self, method: &'static str, path: &'static str) {
        self.refusals.lock().unwrap().push([method, path]);
    }
}

/// A job whose record is in etcd, and so is backed up. Any worker's death rolls it back.
struct Site {
    launcher: Launcher,
    /// In the order of [`NAMES`].
    gates: [Gate; 4],
    s3: Servers,
    _etcd: Servers,
    _dir: TempDir,
}

impl Site {
    /// It has a checkpoint, and has written the numbers below ten.
    fn start() -> Site {
        let (s3, etcd, dir) = (Servers::start("s3", &[]), Servers::start("etcd", &[]), TempDir::new().unwrap());
        call(&s3, "PUT /bucket");
        let gates = NAMES.map(|_| Gate::to(s3.endpoints.trim_start_matches("http://")));
        let case = |(name, gate): (&&str, &Gate)| format!("{name}) address={};;\n", gate.address);
        let (script, cases) = (dir.path().join("job"), String::from_iter(NAMES.iter().zip(&gates).map(case)));
        let export = "export TARN_CHECKPOINTS=http://$address/bucket AWS_ACCESS_KEY_ID=a AWS_SECRET_ACCESS_KEY=b";
        let run = format!("exec {} \"$@\"", example("rows").display());
        fs::write(&script, format!("case $TARN_NAME in\n{cases}esac\n{export}\n{run}\n")).unwrap();
        let flags = format!(
            "--etcd {} --silence {SILENCE:?} --tolerate 0 --parallelism 2 --checkpoint-interval 2s --memory 128MiB",
            etcd.endpoints
        );
        let mut command = tarn_run_job(dir.path(), &flags, Path::new("sh"), script.to_str().unwrap());
        let site = Site { launcher: Launcher::start_as(&dir, &mut command), gates, s3, _etcd: etcd, _dir: dir };
        site.launcher.await_state("running");
        site.launcher.pids();
        site.assert_passes(0..10);
        site.await_status("it has a checkpoint", |status| status["checkpoints"].as_u64() > Some(0));
        site
    }

    #[track_caller]
    fn await_status(&self, what: &str, is_wanted: impl Fn(&Value) -> bool) -> Value {
        let began = Instant::now();
        loop {
            let status = self.launcher.status_from_leader();
            if is_wanted(&status) {
                return status;
            }
            assert!(began.elapsed() < SILENCE * PATIENCE_SILENCES, "gave up waiting until {what}: {status}");
            std::thread::sleep(Duration::from_millis(200));
        }
    }

    /// Sends the next numbers, and waits until the output has each one so far, once.
    #[track_caller]
    fn assert_passes(&self, numbers: std::ops::Range<u64>) {
        self.launcher.send_numbers(numbers.clone());
        self.launcher.assert_output(0..numbers.end);
    }

    fn cut_leader(&self) {
        let status = self.launcher.status_from_leader();
        let leader = status["coordinators"].as_array().unwrap().iter().find(|it| it["leader"] == true).unwrap();
        self.gates[NAMES.iter().position(|name| leader["name"] == *name).unwrap()].refuse("", "");
    }

    /// It kills only one worker, so that the other keeps the leader in office.
    fn roll_back(&self) {
        let is_first = |task: &Value| task["vertex"] == 0 && task["index"] == 0;
        let (before, pids) = self.launcher.kill_workers(|| self.launcher.status_from_leader(), is_first);
        self.await_status("the rollback has ended", |status| {
            let has_rolled_back = status["rollbacks"].as_u64() > before["rollbacks"].as_u64();
            has_rolled_back && status["state"] == "running" && strikes::are_gone(&pids, status)
        });
    }

    fn newest_backup(&self) -> String {
        eventually("a backup is listed", || {
            let listing = call(&self.s3, "GET /bucket?list-type=2");
            listing.split(['<', '>']).filter(|key| key.contains("/control/record-")).max().map(str::to_owned)
        })
    }
}

pub fn call(s3: &Servers, request: &str) -> String {
    let (address, mut answer) = (s3.endpoints.trim_start_matches("http://"), String::new());
    let mut server = TcpStream::connect(address).unwrap();
    write!(server, "{request} HTTP/1.0\r\nHost: {address}\r\nContent-Length: 0\r\n\r\n").unwrap();
    server.read_to_string(&mut answer).unwrap();
    answer
}

#[test]
fn a_spare_ends_a_rollback_whose_leader_alone_cannot_reach_the_checkpoint_store() {
    let site = Site::start();
    site.cut_leader();
    site.roll_back();
    site.assert_passes(10..20);
}

#[test]
fn a_spare_backs_up_and_counts_the_checkpoint_that_such_a_leader_cannot() {
    let site = Site::start();
    site.cut_leader();
    let (backup, before) = (site.newest_backup(), site.launcher.status_from_leader());
    // The first may have been inspected before the cut.
    for more in 1..=2 {
        site.assert_passes(more * 10..more * 10 + 10);
        let wanted = before["checkpoints"].as_u64().unwrap() + more;
        site.await_status("another checkpoint counts", |status| status["checkpoints"].as_u64() >= Some(wanted));
    }
    eventually("there is a newer backup", || (site.newest_backup() > backup).then_some(()));
}

/// A store that takes no backup, as when it is full, does not hold up a rollback. So the backup would be the newest.
#[test]
fn a_leader_stops_trying_to_back_up_a_checkpoint_that_a_rollback_has_undone() {
    let site = Site::start();
    let is_trying = |status: &Value| status["warnings"].to_string().contains("cannot back up the job's record");
    site.gates.iter().for_each(|gate| gate.refuse("PUT", "/control/record-"));
    site.assert_passes(10..20);
    site.await_status("the leader tries to back a checkpoint up", is_trying);
    // The inspection of a later checkpoint would end that too.
    site.gates.iter().for_each(|gate| gate.refuse("PUT", "/parts/"));
    site.roll_back();
    site.await_status("it has stopped trying", |status| !is_trying(status));
}

#[test]
fn a_pruning_that_fails_is_in_the_status_until_one_succeeds_and_checkpoints_go_on() {
    let site = Site::start();
    let is_warning = |status: &Value| status["warnings"].to_string().contains("cannot remove old checkpoints");
    site.gates.iter().for_each(|gate| gate.refuse("GET", "uploads="));
    site.assert_passes(10..20);
    let warned = site.await_status("the leader warns", is_warning);
    assert!(warned["warnings"].to_string().contains("s3:ListBucketMultipartUploads"), "{warned}");
    site.assert_passes(20..30);
    site.await_status("another checkpoint counts", |it| it["checkpoints"].as_u64() > warned["checkpoints"].as_u64());
    site.gates.iter().for_each(|gate| gate.refusals.lock().unwrap().clear());
    site.assert_passes(30..40);
    site.await_status("the warning has gone", |status| !is_warning(status));
}

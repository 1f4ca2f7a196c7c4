//! `tarn upgrade`, under `tarn run` and with processes that are started by hand.

use crate::limits::NO_FALSE_ALARM;
use crate::operations::tally;
use crate::*;
use std::fs::{self, File};
use std::io;
use std::net::{Shutdown, TcpListener};
use std::ops::Range;
use std::os::unix::process::CommandExt;

impl Launcher {
    pub fn upgrade(&self, dir: &TempDir, flags: &str, arguments: &str) -> Command {
        let mut command = self.tarn(&format!("upgrade {flags}"));
        command.arg("--dir").arg(dir.path()).arg("--").arg(example("tally")).args(arguments.split_whitespace());
        command
    }

    /// One of the workers' counters, once every worker has reported that it restored something.
    pub fn counted_since_restore(&self, name: &str) -> u64 {
        eventually("the workers have reported", || {
            let status = self.status();
            let counters = Vec::from_iter(status["workers"].as_array()?.iter().map(|worker| &worker["counters"]));
            let have_reported = counters.iter().all(|it| it["restored_locally"].as_u64() > Some(0));
            (status["protected"] == true && have_reported)
                .then(|| counters.iter().filter_map(|it| it[name].as_u64()).sum())
        })
    }
}

pub fn having_tallied(dir: &TempDir, count: u64) -> Launcher {
    let launcher = Launcher::start_as(dir, &mut tally(dir, "--parallelism 2 --partitions 6", ""));
    launcher.send(0..count);
    // An echo has only its key.
    launcher.await_output("out", |values| values.iter().filter(|value| value[1].is_u64()).count() as u64 >= count);
    launcher
}

#[test]
fn upgrades_in_a_row_keep_every_count_and_timer_and_download_nothing_unless_keys_move() {
    let dir = TempDir::new().unwrap();
    let launcher = having_tallied(&dir, 1000);
    outcome(&mut launcher.upgrade(&dir, "", "--release 2 --same-stages"), "").unwrap();
    assert_eq!(launcher.counted_since_restore("downloaded_bytes"), 0);
    let shown = outcome(&mut launcher.tarn("state count 7"), "").unwrap();
    assert!(shown.replace(' ', "").contains("\"value\":20"), "a value is shown as migrated: {shown}");
    launcher.send(1000..2000);

    // Every task is numbered anew.
    outcome(&mut launcher.upgrade(&dir, "", "--release 3"), "").unwrap();
    assert_eq!(launcher.counted_since_restore("downloaded_bytes"), 0);
    launcher.send(2000..3000);
    // Only the logic differs, and then only the parallelism.
    outcome(&mut launcher.upgrade(&dir, "", "--release 3 --note x"), "").unwrap();
    launcher.send(3000..4000);
    outcome(launcher.tarn("upgrade --parallelism 3").arg("--dir").arg(dir.path()), "").unwrap();
    launcher.send(4000..5000);
    assert_eq!(launcher.status()["rollbacks"], 0);
    drop(launcher);
    // After the crash it goes back to the logic without the note.
    Launcher::start_as(&dir, &mut tally(&dir, "--downgrade", "--release 3")).assert_tallied(5000);
}

#[test]
fn a_refused_upgrade_leaves_the_job_untouched_and_a_failed_one_can_be_taken_back() {
    let dir = TempDir::new().unwrap();
    let launcher = having_tallied(&dir, 500);
    let before = launcher.pids();
    assert_refused(&mut launcher.upgrade(&dir, "", "--release 2 --stage renamed"), "the running job, which runs on");
    assert_refused(&mut launcher.upgrade(&dir, "", "--release 2 --careless"), "Job::migrate");
    assert_refused(&mut launcher.upgrade(&dir, "", ""), "of the running job");
    assert_refused(&mut launcher.tarn("upgrade"), "name the new binary");
    assert_refused(&mut launcher.upgrade(&TempDir::new().unwrap(), "", "--release 2"), "no such order");
    launcher.await_state("running");
    assert_eq!((launcher.pids(), &launcher.status_from_leader()["rollbacks"]), (before, &0.into()));

    assert_refused(&mut launcher.upgrade(&dir, "", "--release 2 --broken"), "the migration is broken");
    launcher.send(500..1000);
    outcome(&mut launcher.upgrade(&dir, "", ""), "").unwrap();
    launcher.assert_tallied(1000);
}

#[test]
fn an_old_worker_that_is_sent_sigterm_during_an_upgrade_is_started_again() {
    let dir = TempDir::new().unwrap();
    let launcher = having_tallied(&dir, 500);
    let workers = launcher.pids()[2..].to_vec();
    // The new version's processes, which alone have names, hold the upgrade up until they are released.
    let [script, waiting, release, said] = ["next", "waiting", "release", "said"].map(|name| dir.path().join(name));
    let wait = format!("echo yes > {}; until [ -e {} ]; do sleep 0.05; done", waiting.display(), release.display());
    let run = format!("exec {} --release 2 \"$@\"", example("tally").display());
    fs::write(&script, format!("if [ \"$TARN_NAME\" ]; then {wait}; fi\n{run}\n")).unwrap();
    let mut upgrade = launcher.tarn("upgrade");
    // A file that has just been written cannot be run while another test's fork still has it open.
    upgrade.arg("--dir").arg(dir.path()).args(["--", "sh"]).arg(&script);
    let mut upgrade = ByHand(upgrade.stdout(Stdio::null()).stderr(Stdio::null()).spawn().unwrap());
    wait_for_text(&waiting, "yes");

    workers.iter().for_each(|pid| signal(*pid, Signal::TERM));
    for pid in workers {
        wait_for_text(&said, &format!("(pid {pid}) has left, as it was asked to; starting it again"));
    }
    fs::write(release, "").unwrap();
    assert_eq!(upgrade.await_exit(), Some(0));
    launcher.send(500..1000);
    launcher.assert_tallied(1000);
}

/// Asks for a stop as `tarn stop` does, but never again once that is under way. Returns when the launcher has seen the end.
fn stop_and_stall(dir: &TempDir) -> Launcher {
    // A leader that was replaced before it had stored the request would forget it.
    let launcher = Launcher::start_as(dir, &mut tally(dir, NO_FALSE_ALARM, ""));
    launcher.await_state("running");
    eventually("the stop is under way", || (launcher.request("POST /admin/stop", &[], b"").0 == 202).then_some(()));
    wait_for_text(&dir.path().join("said"), "the job is stopped");
    launcher
}

#[test]
fn a_caller_that_stalls_during_a_stop_still_hears_that_it_is_done() {
    let dir = TempDir::new().unwrap();
    let launcher = stop_and_stall(&dir);
    // This is the stall. It outlasts the second for which the launcher stays in any case.
    std::thread::sleep(Duration::from_secs(3));
    launcher.end("stop");
}

#[test]
fn one_that_never_asks_again_does_not_keep_the_launcher_for_ever() {
    let dir = TempDir::new().unwrap();
    let mut launcher = stop_and_stall(&dir);
    assert!(eventually("the launcher has ended", || launcher.child.try_wait().unwrap()).success());
}

/// A `tarn stop` that has been told to ask again, of a job that cannot stop until a file named `release` is in `dir`.
fn stop_that_is_held_up(dir: &TempDir, route: fn(&Launcher) -> String) -> (Launcher, ByHand) {
    let launcher = limits::start(dir, NO_FALSE_ALARM, "");
    limits::send(&launcher, &format!("knock and dawdle until {}/release", dir.path().display()), 0..1);
    eventually("the stage is held", || dir.path().join("knock").exists().then_some(()));
    let said = File::create(dir.path().join("caller")).unwrap();
    // In a group of its own, since the kernel hangs up on a paused process if the shell that made its group exits.
    let mut stop = tarn(&format!("stop --url {}", route(&launcher)));
    let caller = ByHand(stop.process_group(0).stdout(said.try_clone().unwrap()).stderr(said).spawn().unwrap());
    // By its first reminder it has long since made all its requests.
    let said = || fs::read_to_string(dir.path().join("caller")).unwrap();
    eventually("it has been told twice", || (said().matches("in flight").count() >= 2).then_some(()));
    (launcher, caller)
}

fn directly(launcher: &Launcher) -> String {
    launcher.url.clone()
}

/// The proxy passes on each connection, or answers 502 if the launcher does not take it.
fn through_a_proxy(launcher: &Launcher) -> String {
    let (listener, behind) = (TcpListener::bind("127.0.0.1:0").unwrap(), launcher.url.replace("http://", ""));
    let url = format!("http://{}", listener.local_addr().unwrap());
    let pass_on = |mut from: TcpStream, mut to: TcpStream| {
        std::thread::spawn(move || (io::copy(&mut from, &mut to), to.shutdown(Shutdown::Write)));
    };
    std::thread::spawn(move || {
        for mut client in listener.incoming().flatten() {
            if let Ok(server) = TcpStream::connect(&behind) {
                pass_on(client.try_clone().unwrap(), server.try_clone().unwrap());
                pass_on(server, client);
            } else if client.read(&mut [0; 4096]).is_ok() {
                let _ = client.write_all(b"HTTP/1.1 502 Bad Gateway\r\nConnection: close\r\n\r\n");
            }
        }
    });
    url
}

/// The caller is paused while `meanwhile` ends the job, and until the launcher has exited.
fn assert_late_caller_hears(route: fn(&Launcher) -> String, meanwhile: fn(&TempDir, Launcher), code: i32, words: &str) {
    let dir = TempDir::new().unwrap();
    let (launcher, mut caller) = stop_that_is_held_up(&dir, route);
    signal(caller.0.id(), Signal::STOP);
    wait_for_text(Path::new(&format!("/proc/{}/stat", caller.0.id())), ") T ");
    meanwhile(&dir, launcher);
    signal(caller.0.id(), Signal::CONT);
    let exit = eventually("the caller has ended", || caller.0.try_wait().unwrap());
    let said = fs::read_to_string(dir.path().join("caller")).unwrap();
    assert!(exit.code() == Some(code) && said.contains(words), "{exit}: {said}");
}

fn release_and_outwait(dir: &TempDir, mut launcher: Launcher) {
    fs::write(dir.path().join("release"), "").unwrap();
    // The launcher's own wait for the caller begins only after this.
    wait_for_text(&dir.path().join("said"), "the job is stopped");
    assert!(eventually("the launcher has ended", || launcher.child.try_wait().unwrap()).success());
}

#[test]
fn a_caller_that_stalls_until_the_launcher_has_gone_hears_that_the_job_has_stopped() {
    assert_late_caller_hears(directly, release_and_outwait, 0, "the job has stopped");
}

#[test]
fn so_does_a_late_caller_behind_a_proxy() {
    assert_late_caller_hears(through_a_proxy, release_and_outwait, 0, "the job has stopped");
}

#[test]
fn so_does_the_slower_of_two_callers() {
    let stop = |dir: &TempDir, launcher: Launcher| {
        fs::write(dir.path().join("release"), "").unwrap();
        launcher.end("stop");
    };
    assert_late_caller_hears(directly, stop, 0, "the job has stopped");
}

#[test]
fn a_late_caller_does_not_take_a_cancel_for_its_stop() {
    assert_late_caller_hears(directly, |_, launcher| launcher.end("cancel"), 1, "no stopping point");
}

#[test]
fn nor_a_launcher_that_was_killed() {
    assert_late_caller_hears(directly, |_, launcher| drop(launcher), 1, "may have been carried out");
}

#[test]
fn an_upgrade_is_refused_while_the_launcher_waits_for_that_caller() {
    let dir = TempDir::new().unwrap();
    let launcher = stop_and_stall(&dir);
    assert_refused(&mut launcher.upgrade(&dir, "", "--release 2"), "start it again, and then upgrade");
}

#[test]
fn a_stop_stands_though_the_workers_die_just_after_it() {
    let dir = TempDir::new().unwrap();
    let mut launcher = having_tallied(&dir, 100);
    let workers = launcher.pids()[2..].to_vec();
    outcome(&mut launcher.tarn("stop"), "").unwrap();
    // On a slow machine the launcher has ended them already.
    workers.into_iter().for_each(|pid| _ = kill_process(Pid::from_raw(pid as i32).unwrap(), Signal::KILL));
    assert!(launcher.child.wait().unwrap().success());
    Launcher::start_as(&dir, &mut tally(&dir, "--parallelism 3", "")).await_state("running");
}

#[test]
fn a_stop_stands_though_the_coordinators_die_with_the_workers() {
    let dir = TempDir::new().unwrap();
    let mut launcher = having_tallied(&dir, 100);
    let processes = launcher.pids();
    outcome(&mut launcher.tarn("stop"), "").unwrap();
    processes.into_iter().for_each(|pid| _ = kill_process(Pid::from_raw(pid as i32).unwrap(), Signal::KILL));
    assert!(eventually("the launcher has ended", || launcher.child.try_wait().unwrap()).success());
    Launcher::start_as(&dir, &mut tally(&dir, "--parallelism 3", "")).await_state("running");
}

/// A paused process would outlive its launcher, so dropping this kills them.
struct Paused([u32; 4]);

impl Drop for Paused {
    fn drop(&mut self) {
        self.0.into_iter().for_each(|pid| signal(pid, Signal::KILL));
    }
}

/// A process that is started by hand. Dropping it kills it.
pub struct ByHand(pub Child);

impl ByHand {
    pub fn await_exit(&mut self) -> Option<i32> {
        eventually("the process has exited", || self.0.try_wait().unwrap()).code()
    }
}

impl Drop for ByHand {
    fn drop(&mut self) {
        let _ = (self.0.kill(), self.0.wait());
    }
}

#[test]
fn a_coordinator_that_waits_for_its_turn_leaves_the_ports_to_the_old_one() {
    let dir = TempDir::new().unwrap();
    let launcher = having_tallied(&dir, 1);
    let variables = fs::read_to_string(format!("/proc/{}/environ", launcher.pids()[2])).unwrap();
    let (mut command, log) = (Command::new(example("tally")), dir.path().join("successor.log"));
    command.envs(variables.split('\0').filter_map(|variable| variable.split_once('=')));
    command.args("--release 2 coordinator --upgrade --http 127.0.0.1:0".split(' ')).stdin(Stdio::piped());
    let successor = ByHand(command.stderr(File::create(&log).unwrap()).spawn().unwrap());
    wait_for_text(&log, "waits for `tarn upgrade`");
    assert_eq!(floods::listening_addresses(successor.0.id()), [].into());
}

/// A job that has tallied 500 messages, and whose further processes are started by hand.
///
/// The launcher's own processes are paused for good. It only lends its store, and sends and reads the streams.
pub struct Cluster {
    _paused: Paused,
    pub launcher: Launcher,
    variables: String,
    port: std::net::SocketAddr,
    _reservation: tokio::net::TcpSocket,
    pub folders: TempDir,
    _dir: TempDir,
}

impl Cluster {
    pub fn new() -> Cluster {
        let dir = TempDir::new().unwrap();
        let launcher = having_tallied(&dir, 500);
        outcome(&mut launcher.tarn("checkpoint"), "").unwrap();
        Cluster::beside(launcher, dir)
    }

    /// One whose job has never been started, since the launcher's is another.
    pub fn without_a_job() -> Cluster {
        let dir = TempDir::new().unwrap();
        let launcher = Launcher::start_as(&dir, &mut tarn_run_job(dir.path(), "", &example("scaled"), ""));
        launcher.await_state("running");
        Cluster::beside(launcher, dir)
    }

    fn beside(launcher: Launcher, dir: TempDir) -> Cluster {
        let folders = TempDir::new().unwrap();
        let variables = fs::read_to_string(format!("/proc/{}/environ", launcher.pids()[2])).unwrap();
        let paused = Paused(launcher.pids());
        paused.0.into_iter().for_each(|pid| signal(pid, Signal::STOP));
        let (_reservation, port) = launcher::reserve_port();
        Cluster { _paused: paused, launcher, variables, port, _reservation, folders, _dir: dir }
    }

    pub fn log(&self, name: &str) -> PathBuf {
        self.folders.path().join(format!("{name}.log"))
    }

    pub fn start(&self, binary: &Path, name: &str, words: &str) -> ByHand {
        let mut command = Command::new(binary);
        command.envs(self.variables.split('\0').filter_map(|variable| variable.split_once('=')));
        command.envs([("TARN_NAME", name), ("TARN_HOST", name)]).env("TARN_DIR", self.folders.path().join(name));
        command.env_remove("TARN_EXIT_WITH_STDIN").args(words.split_whitespace());
        let log = File::options().create(true).append(true).open(self.log(name)).unwrap();
        ByHand(command.stderr(log).spawn().unwrap())
    }

    pub fn start_all(&self, binary: &Path, arguments: &str, flags: &str) -> [ByHand; 3] {
        let worker = |name| self.start(binary, name, &format!("{arguments} worker {flags}"));
        let leader = self.start(binary, "leader", &format!("{arguments} coordinator {} {flags}", self.http()));
        [leader, worker("one"), worker("two")]
    }

    /// The flag with which a coordinator answers [`Cluster::tarn`].
    pub fn http(&self) -> String {
        format!("--http {}", self.port)
    }

    pub fn assert_refuses(&self, binary: &Path, name: &str, words: &str, why: &str) {
        assert_eq!(self.start(binary, name, words).await_exit(), Some(78));
        wait_for_text(&self.log(name), why);
    }

    /// Sends these messages, and waits for the last one's answer.
    pub fn pass(&self, messages: Range<u64>) {
        self.launcher.send(messages.clone());
        self.launcher.await_output("out", |values| values.iter().any(|value| value[1] == messages.end - 1));
    }

    pub fn tarn(&self, words: &str) -> Command {
        tarn(&format!("{words} --url {}", self.port))
    }
}

#[test]
fn on_a_cluster_the_new_processes_wait_and_then_take_the_old_ones_folders_and_ports() {
    let (cluster, binary) = (Cluster::new(), example("tally"));
    let mut old = cluster.start_all(&binary, "", "");
    cluster.pass(500..1000);

    let other = cluster.folders.path().join("other");
    let elsewhere = format!("--release 2 worker --upgrade --checkpoints {}", other.display());
    cluster.assert_refuses(&binary, "one", &elsewhere, "is not shared with the job");

    let _new = cluster.start_all(&binary, "--release 2", "--upgrade");
    cluster.pass(1000..1500);
    assert!(old.iter_mut().all(|process| process.0.try_wait().unwrap().is_none()));
    assert!(outcome(&mut cluster.tarn("upgrade"), "").unwrap().contains("the new version is running"));
    old.iter_mut().for_each(|process| _ = process.await_exit());
    cluster.launcher.send(1500..2000);
    cluster.launcher.assert_tallied(2000);
}

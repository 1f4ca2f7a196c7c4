//! Running `tarn`, and waiting for what it does.

pub use rustix::process::{Pid, Signal, kill_process};
pub use serde_json::Value;
pub use std::io::{Read, Write};
pub use std::net::TcpStream;
pub use std::path::{Path, PathBuf};
pub use std::process::{Child, Command, Stdio};
pub use std::time::{Duration, Instant};
pub use tempfile::TempDir;

pub const JOB: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/cli/idle-job");

/// One of this package's examples, which cargo builds along with its tests.
pub fn example(name: &str) -> PathBuf {
    Path::new(env!("CARGO_BIN_EXE_tarn")).with_file_name("examples").join(name)
}

pub fn tarn(words: &str) -> Command {
    let mut command = Command::new(env!("CARGO_BIN_EXE_tarn"));
    command.args(words.split_whitespace());
    command
}

pub fn tarn_run(dir: &Path, flags: &str) -> Command {
    tarn_run_job(dir, flags, Path::new(JOB), "")
}

pub fn tarn_run_job(dir: &Path, flags: &str, job: &Path, arguments: &str) -> Command {
    let mut command = tarn("run");
    command.envs([("TARN_HTTP", "127.0.0.1:0"), ("TARN_WORKERS", "2"), ("TARN_DISK_RESERVE", "1MiB")]);
    command.arg("--dir").arg(dir).args(flags.split_whitespace()).arg("--").arg(job);
    command.args(arguments.split_whitespace());
    command
}

/// The same command, in a shell that has run `first`.
pub fn after_shell(first: &str, command: &Command) -> Command {
    let mut shell = Command::new("sh");
    shell.args(["-c", &format!(r#"{first} && exec "$0" "$@""#)]).arg(command.get_program());
    shell.args(command.get_args()).envs(command.get_envs().filter_map(|(name, value)| Some((name, value?))));
    shell
}

/// Runs a command to its end. Gives its output if it succeeded, and its complaint if it failed in good order.
pub fn outcome(command: &mut Command, input: &str) -> Result<String, String> {
    let mut child = command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
    // It may fail before it reads anything.
    let _ = child.stdin.take().unwrap().write_all(input.as_bytes());
    let output = child.wait_with_output().unwrap();
    let [printed, complaint] = [output.stdout, output.stderr].map(|bytes| String::from_utf8(bytes).unwrap());
    match output.status.code() {
        Some(0) => Ok(printed),
        Some(1 | 2) => Err(complaint),
        _ => panic!("{command:?} crashed: {complaint}"),
    }
}

#[track_caller]
pub fn assert_refused(command: &mut Command, expected: &str) {
    let complaint = outcome(command, "").unwrap_err();
    assert!(complaint.contains(expected), "{command:?} said: {complaint}");
}

#[track_caller]
pub fn eventually<T>(what: &str, mut look: impl FnMut() -> Option<T>) -> T {
    let started = Instant::now();
    loop {
        if let Some(found) = look() {
            return found;
        }
        assert!(started.elapsed() < Duration::from_secs(60), "gave up waiting until {what}");
        std::thread::sleep(Duration::from_millis(20));
    }
}

pub fn wait_for_text(path: &Path, text: &str) {
    eventually(&format!("{path:?} has {text:?}"), || {
        std::fs::read_to_string(path).ok().filter(|all| all.contains(text))
    });
}

pub fn signal(pid: u32, signal: Signal) {
    kill_process(Pid::from_raw(pid as i32).unwrap(), signal).unwrap();
}

/// A running `tarn run`. Dropping it kills it.
pub struct Launcher {
    pub child: Child,
    pub url: String,
}

impl Launcher {
    pub fn start(dir: &TempDir, flags: &str) -> Launcher {
        Launcher::start_as(dir, &mut tarn_run(dir.path(), flags))
    }

    pub fn start_as(dir: &TempDir, command: &mut Command) -> Launcher {
        let (url_file, said) = (dir.path().join("url"), std::fs::File::create(dir.path().join("said")).unwrap());
        let _ = std::fs::remove_file(&url_file);
        let child = command.stdout(said).spawn().unwrap();
        let mut launcher = Launcher { child, url: String::new() };
        launcher.url = eventually("it serves", || std::fs::read_to_string(&url_file).ok()).trim().into();
        launcher
    }

    pub fn tarn(&self, words: &str) -> Command {
        tarn(&format!("{words} --url {}", self.url))
    }

    pub fn status(&self) -> Value {
        serde_json::from_str(&outcome(&mut self.tarn("status --json"), "").unwrap()).unwrap()
    }

    pub fn await_state(&self, state: &str) -> Value {
        let mut last = String::new();
        eventually(&format!("the job is {state}"), || {
            let status = self.status();
            // Only a test that fails shows this.
            let news = format!("{}, {}, {}", status["state"], status["error"], status["warnings"]);
            if std::mem::replace(&mut last, news) != last {
                println!("while waiting until the job is {state}: {last}");
            }
            Some(status).filter(|status| status["state"] == state)
        })
    }

    /// Ends the job with `stop` or `cancel`, and waits for the launcher to exit.
    pub fn end(mut self, how: &str) {
        outcome(&mut self.tarn(how), "").unwrap();
        assert!(self.child.wait().unwrap().success());
    }

    /// The process ids of both coordinators and then both workers, once all four are up.
    pub fn pids(&self) -> [u32; 4] {
        eventually("every process is up", || {
            let status = self.status();
            let processes = ["coordinators", "workers"].iter().flat_map(|kind| status[kind].as_array().unwrap());
            processes.map(|process| process["pid"].as_u64().unwrap() as u32).collect::<Vec<_>>().try_into().ok()
        })
    }

    /// Speaks HTTP by hand, so that it can also speak it badly. Gives the status and the body.
    pub fn request(&self, line: &str, headers: &[&str], body: &[u8]) -> (u16, Vec<u8>) {
        let mut socket = TcpStream::connect(self.url.trim_start_matches("http://")).unwrap();
        let headers: String = headers.iter().map(|header| format!("{header}\r\n")).collect();
        write!(socket, "{line} HTTP/1.0\r\n{headers}Content-Length: {}\r\n\r\n", body.len()).unwrap();
        socket.write_all(body).unwrap();
        let mut answer = Vec::new();
        socket.read_to_end(&mut answer).unwrap();
        let body_at = answer.windows(4).position(|window| window == b"\r\n\r\n").unwrap() + 4;
        (str::from_utf8(&answer[9..12]).unwrap().parse().unwrap(), answer.split_off(body_at))
    }
}

impl Drop for Launcher {
    fn drop(&mut self) {
        let _ = self.child.kill();
        let _ = self.child.wait();
    }
}

//! The job's binary.

use super::Shell;
use super::kept_code::KeptCode;
use super::sql::{self, KeptSql};
use anyhow::{Context, Result, bail, ensure};
use rustix::fs::Access;
use std::ffi::OsString;
use std::fs::{self, File};
use std::io::Write;
use std::os::fd::AsRawFd;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::sync::Arc;
use std::time::Duration;
use tarn_runtime::settings::Given;
use tarn_runtime::{Description, REFUSED_EXIT_CODE};
use tokio::process::Command;

const DESCRIBE_PATIENCE: Duration = Duration::from_secs(30);

/// A binary and the job's own arguments.
#[derive(Clone)]
pub struct Job {
    binary: PathBuf,
    arguments: Vec<OsString>,
    /// Those that it has in place of the launcher's.
    variables: Vec<(String, OsString)>,
    /// The file that `binary` named at the start, unless that is a script.
    original: Option<Arc<File>>,
    /// A Python job's files, once it has been checked.
    kept_code: Option<Arc<KeptCode>>,
    /// The statements of a job in SQL, as they were at its start.
    kept_sql: Option<Arc<KeptSql>>,
    /// Whether a trial has gone back to it, so that its paths may name the code that was rejected.
    is_taken_back: bool,
}

impl Job {
    pub fn new(mut words: Vec<OsString>) -> Result<Job> {
        let file = words.first().map(Path::new).filter(|it| sql::is_sql(it));
        let kept_sql = file.map(KeptSql::of).transpose()?.map(Arc::new);
        if kept_sql.is_some() {
            words.insert(0, sql::binary()?.into());
        }
        let (binary, arguments) = words.split_first().context("name the job's binary after --")?;
        let original = open_binary(binary.as_ref());
        Ok(Job {
            binary: binary.into(),
            arguments: arguments.to_vec(),
            variables: Vec::new(),
            original,
            kept_code: None,
            kept_sql,
            is_taken_back: false,
        })
    }

    /// The job that these words name in another `shell`.
    pub fn typed_in(shell: &Shell, mut words: Vec<OsString>) -> Result<Job> {
        Shell::find_program(&mut words)?;
        let job = Job::new(words)?;
        let home = std::env::current_dir()?;
        let arguments = job.arguments.iter().map(|argument| shell.translate(argument, &home)).collect::<Result<_>>()?;
        Ok(Job { arguments, variables: shell.search_paths(), ..job })
    }

    pub fn is_sql(&self) -> bool {
        self.kept_sql.is_some()
    }

    pub fn taken_back(&self) -> Job {
        Job { is_taken_back: true, ..self.clone() }
    }

    /// The same command, with whatever files its paths name now, unless it has been taken back.
    pub fn reopened(&self) -> Result<Job> {
        if self.is_taken_back {
            return Ok(self.clone());
        }
        let kept_sql =
            self.kept_sql.as_ref().map(|_| KeptSql::of(self.arguments[0].as_ref())).transpose()?.map(Arc::new);
        Ok(Job { original: open_binary(&self.binary), kept_code: None, kept_sql, ..self.clone() })
    }

    /// A rebuild puts another file at the binary's path, and the running job would refuse a process of that.
    fn path(&self) -> PathBuf {
        let identity = |found: std::io::Result<fs::Metadata>| found.ok().map(|it| (it.dev(), it.ino()));
        match &self.original {
            Some(file) if identity(file.metadata()) != identity(fs::metadata(locate(&self.binary))) => {
                format!("/proc/self/fd/{}", file.as_raw_fd()).into()
            }
            _ => self.binary.clone(),
        }
    }

    /// The command that runs one of the binary's subcommands with exactly these settings.
    pub fn command(&self, subcommand: &str, given: &Given) -> Command {
        let mut command = Command::new(self.path());
        command.arg0(&self.binary);
        // Variables, unlike flags, are not shown to the machine's other users, and a setting may be a password.
        command.env_remove("TARN_CONFIG").envs(given.variables()).envs(self.variables.iter().cloned());
        self.kept_code.iter().for_each(|kept| kept.impose_on(&mut command));
        self.kept_sql.iter().for_each(|kept| kept.impose_on(&mut command));
        command.args(&self.arguments).arg(subcommand).kill_on_drop(true);
        command
    }

    /// Asks the binary whether it may go on from what the control store holds. Gives false if it could not find out.
    ///
    /// A Python job also keeps its files then, in `dir`, unless it has done so before, and from then on is run from those.
    pub async fn check(&mut self, given: &Given, dir: &Path) -> Result<bool> {
        // It finds the launcher's folder as the job's other processes do. It writes nothing in its own.
        let mut given = given.clone();
        given.set("dir", dir.join("check"));
        let (mut command, kept_code) =
            (self.command("check", &given), self.kept_code.is_none().then(|| KeptCode::create(dir)).flatten());
        kept_code.iter().for_each(|kept| kept.offer_to(&mut command));
        let outcome = tokio::time::timeout(DESCRIBE_PATIENCE, command.stdin(Stdio::null()).output()).await;
        self.kept_code = kept_code.filter(KeptCode::is_filled).map(Arc::new).or(self.kept_code.take());
        let Ok(Ok(output)) = outcome else { return Ok(false) };
        if output.status.code() == Some(REFUSED_EXIT_CODE.into()) {
            bail!("{}", String::from_utf8_lossy(&output.stderr).trim().trim_start_matches("error: "));
        }
        Ok(output.status.success())
    }

    /// Has the binary carry out `--from` and `--import`, and gives its news. It may ask the user for consent.
    pub async fn import_state(&self, given: &Given, dir: &Path, has_consent: bool) -> Result<String> {
        let mut given = given.clone();
        given.set("dir", dir.join("check"));
        // No worker runs yet, so the import may have the memory of them all.
        let settings = given.resolve()?;
        given.set("memory", format!("{}MiB", (settings.memory_bytes >> 20) * u64::from(settings.workers)));
        let mut command = self.command("import-state", &given);
        if has_consent {
            let (reply, mut replying) = std::io::pipe()?;
            writeln!(replying, "yes")?;
            command.stdin(reply);
        }
        let output = command.stdout(Stdio::piped()).spawn()?.wait_with_output().await?;
        ensure!(output.status.success(), "the job has not been started");
        Ok(String::from_utf8_lossy(&output.stdout).into_owned())
    }

    /// Asks the binary for its plan, which also shows whether it accepts its arguments.
    pub async fn describe(&self, given: &Given) -> Result<Description> {
        let binary = self.binary.display();
        let not_a_job = |how: &str| format!("`{binary} describe` {how}; is it the binary of a Tarn job?");
        let mut command = self.command("describe", given);
        let output = tokio::time::timeout(DESCRIBE_PATIENCE, command.stdin(Stdio::null()).output())
            .await
            .with_context(|| not_a_job("did not end"))?
            .with_context(|| format!("cannot run {binary}; give the path of a built job after --"))?;
        let complaint = String::from_utf8_lossy(&output.stderr);
        ensure!(
            output.status.success() || self.kept_sql.is_none(),
            "{}",
            complaint.trim().trim_start_matches("error: ")
        );
        ensure!(output.status.success(), "{binary} refused to start ({})\n{}", output.status, complaint.trim_end());
        // A script may have printed something of its own first.
        let start = output.stdout.windows(3).rposition(|bytes| bytes == b"\n{\n").unwrap_or(0);
        serde_json::from_slice(&output.stdout[start..]).with_context(|| not_a_job("printed no plan"))
    }
}

/// The file that a command runs. A bare name is looked for in `PATH`, and is the empty path if it is not there.
pub(super) fn locate(binary: &Path) -> PathBuf {
    if binary.parent() != Some(Path::new("")) {
        return binary.into();
    }
    let can_run = |path: &PathBuf| path.is_file() && rustix::fs::access(path, Access::EXEC_OK).is_ok();
    let dirs = std::env::var_os("PATH").unwrap_or_default();
    std::env::split_paths(&dirs).map(|dir| dir.join(binary)).find(can_run).unwrap_or_default()
}

fn open_binary(binary: &Path) -> Option<Arc<File>> {
    let (file, mut magic) = (File::open(locate(binary)).ok()?, [0; 4]);
    (file.read_exact_at(&mut magic, 0).is_ok() && magic == *b"\x7fELF").then(|| file.into())
}

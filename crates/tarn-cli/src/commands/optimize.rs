//! `tarn optimize`: a profile-guided build of a job in Rust.

use anyhow::{Context, Result, ensure};
use std::ffi::OsString;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::{env, fs};

/// LLVM writes the values that it has seen only in an exit handler, and refuses a profile that lacks them.
const COUNTERS_ONLY: &str = "-Cllvm-args=-disable-vp";
const RECORDING_FLAGS: [&str; 4] = [
    "-Cprofile-generate",
    COUNTERS_ONLY,
    // Counters then live in the profile's file. A job's processes run no exit handlers, which would otherwise write it.
    "-Cllvm-args=-runtime-counter-relocation",
    // Counters keep unused functions in the binary, and some of those name parts of RocksDB that Tarn does not compile.
    "-Clink-arg=-Wl,--unresolved-symbols=ignore-all,-z,lazy",
];

#[derive(clap::Args)]
pub struct Options {
    /// The job's package, if the folder is a workspace
    #[arg(long, short, value_name = "NAME")]
    package: Option<String>,
    /// LLVM's tool, of the version that `rustc -vV` names; by default the one from `rustup component add llvm-tools`
    #[arg(long, value_name = "FILE")]
    llvm_profdata: Option<PathBuf>,
    /// A command that runs the job on typical input for a minute or so, and then ends. The job's binary is in $JOB_DIR
    #[arg(last = true, required = true, value_name = "COMMAND")]
    training: Vec<OsString>,
}

pub fn run(Options { package, llvm_profdata, training }: Options) -> Result<()> {
    let print = |what| output_of(Command::new("rustc").args(["--print", what]));
    let profdata = llvm_profdata.unwrap_or(Path::new(&print("target-libdir")?).with_file_name("bin/llvm-profdata"));
    output_of(Command::new(&profdata).args(["merge", "--help"]))
        .context("LLVM's tools are needed; run `rustup component add llvm-tools`, or give --llvm-profdata")?;
    let manifest = output_of(Command::new("cargo").args(["locate-project", "--workspace", "--message-format=plain"]));
    let manifest = PathBuf::from(manifest.context("run this command in the folder of a job in Rust")?);
    let build = Build { dir: manifest.with_file_name("target/optimized"), host: print("host-tuple")?, package };

    let recording_dir = build.compile("recording", &RECORDING_FLAGS)?;
    // Cargo does not look into a profile, so only a new path has it compile the job again.
    let scratch = tempfile::tempdir_in(&build.dir)?;
    let (raw_dir, merged) = (scratch.path().join("raw"), scratch.path().join("merged"));
    let mut train = Command::new(&training[0]);
    train.args(&training[1..]).env("JOB_DIR", recording_dir).env("LLVM_PROFILE_FILE", raw_dir.join("%p%c.profraw"));
    output_of(train.stdin(Stdio::inherit()).stdout(Stdio::inherit())).context("the training command failed")?;
    ensure!(raw_dir.exists(), "the training command left no profile; have it run the job's binary from $JOB_DIR");
    output_of(Command::new(&profdata).args(["merge", "--output"]).args([&merged, &raw_dir]))
        .context("cannot merge the profiles; llvm-profdata must be of the version that `rustc -vV` names")?;

    // What was compiled for an earlier profile is of no more use.
    let _ = fs::remove_dir_all(build.dir.join("guided"));
    let job_dir = build.compile("guided", &[&format!("-Cprofile-use={}", merged.display()), COUNTERS_ONLY])?;
    eprintln!("the optimized job is in {}", job_dir.display());
    Ok(())
}

struct Build {
    dir: PathBuf,
    host: String,
    package: Option<String>,
}

impl Build {
    /// Gives the folder of the binaries. Naming the target keeps the flags away from build scripts.
    fn compile(&self, name: &str, flags: &[&str]) -> Result<PathBuf> {
        let (dir, mut cargo) = (self.dir.join(name), Command::new("cargo"));
        cargo.args(["build", "--release", "--target", &self.host, "--target-dir"]).arg(&dir);
        cargo.args(self.package.iter().flat_map(|package| ["--package", package]));
        // Cargo reads flags from its settings only if the variable is not set. Either way, the project's own stay.
        match env::var("RUSTFLAGS") {
            Ok(own) => cargo.env("RUSTFLAGS", format!("{own} {}", flags.join(" "))),
            Err(_) => cargo.arg(format!("--config=build.rustflags={}", serde_json::to_string(flags)?)),
        };
        output_of(&mut cargo).context("cannot build the job")?;
        Ok(dir.join(&self.host).join("release"))
    }
}

fn output_of(command: &mut Command) -> Result<String> {
    let program = command.get_program().display().to_string();
    let output = command.stderr(Stdio::inherit()).output().with_context(|| format!("cannot run {program}"))?;
    ensure!(output.status.success(), "{program} ended with {}", output.status);
    Ok(String::from_utf8(output.stdout)?.trim_end().to_owned())
}

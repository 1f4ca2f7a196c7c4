//! The console, the metrics and the probes of a real job under load, as a browser, Prometheus and a supervisor meet them.
//!
//! These run the `tarn` and `kestrel` that `make build` leaves beside `tarn-bench`.

mod browser;
mod console;
mod launcher;
mod probes;
mod troubles;

use anyhow::{Result, ensure};
use clap::Parser;
use parking_lot::Mutex;
use serde_json::Value;
use std::path::{Path, PathBuf};
use std::process::Command;
use tarn_bench::run::{Options, Run};

/// A job and a browser are enough for a small machine.
static ONE_AT_A_TIME: Mutex<()> = Mutex::new(());

fn binaries() -> &'static Path {
    Path::new(env!("CARGO_BIN_EXE_tarn-bench")).parent().unwrap()
}

fn repository() -> &'static Path {
    Path::new(env!("CARGO_MANIFEST_DIR")).parent().unwrap()
}

/// Runs Kestrel with these flags of `tarn-bench`, and checks every answer after `script`.
fn with_job(flags: &str, script: impl FnOnce(&mut Run) -> Result<()>) {
    let _turn = ONE_AT_A_TIME.lock();
    let usual = "watching --workers=4 --warm-up=1s --progress=0s --checkpoint-interval=5s";
    let mut options = Options::parse_from(usual.split(' ').chain(flags.split(' ')));
    (options.program, options.engine.bin_dir) = (Some(binaries().join("tarn-bench")), Some(binaries().into()));
    let report = Run::conduct("watching", &options, script).unwrap();
    report.explain();
    assert!(report.correct, "{:?}", report.problems);
}

/// Where one of the tools that `scripts/servers` installs is, once it has.
fn tool(name: &str) -> Result<PathBuf> {
    let installed = Command::new(repository().join("scripts/servers")).args(["install", "watching"]).status()?;
    ensure!(installed.success(), "cannot install Chromium and promtool");
    let fetched = std::env::var_os("TARN_SERVERS").map_or(repository().join(".servers"), PathBuf::from).join(name);
    Ok(if fetched.exists() { fetched } else { name.into() })
}

fn agent() -> ureq::Agent {
    ureq::Agent::config_builder().http_status_as_error(false).proxy(None).build().into()
}

fn get(url: &str) -> Result<(u16, String)> {
    let mut response = agent().get(url).call()?;
    Ok((response.status().as_u16(), response.body_mut().read_to_string()?))
}

fn get_json(url: &str) -> Result<Value> {
    Ok(serde_json::from_str(&get(url)?.1)?)
}

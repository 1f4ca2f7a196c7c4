//! Every kind of connection under mutual TLS, with strangers at every port.

use super::workers::expect_takeover;
use crate::patience::wait_for;
use crate::rig::Signal;
use crate::run::{Options, Report, Run};
use anyhow::{Result, ensure};
use std::net::SocketAddr;
use std::path::Path;
use std::process::{Command, Stdio};

pub fn run(name: &str, mut options: Options) -> Result<Report> {
    let folder = tempfile::tempdir_in(&options.dir)?;
    let [ours, forged] = ["ours", "forged"].map(|name| folder.path().join(name));
    for certificates in [&ours, &forged] {
        let made = Command::new(options.engine.binary("tarn")?).arg("certs").arg(certificates).output()?;
        ensure!(made.status.success(), "`tarn certs` failed: {}", String::from_utf8_lossy(&made.stderr));
    }
    // The forger trusts the job, so it is for the job to refuse.
    std::fs::copy(ours.join("ca.crt"), forged.join("ca.crt"))?;
    options.engine.variables.push(("TARN_TLS", ours.display().to_string()));

    let mut report = Run::conduct(name, &options, |run| {
        let before = run.engine.await_settled()?;
        let mut addresses = run.engine.listening_addresses()?;
        addresses.retain(|address| !is_http(*address));
        ensure!(addresses.len() == run.engine.pids()?.len(), "each process has one port, but there are {addresses:?}");
        for (certificates, refusal) in [(None, "corrupt message"), (Some(forged.as_path()), "invalid peer certificate")]
        {
            addresses.iter().try_for_each(|&address| intrude(run, address, certificates, refusal))?;
        }
        let status = run.engine.await_settled()?;
        ensure!(status.epoch == before.epoch, "strangers changed the assignment");

        expect_takeover(&run.kill(&status.holders_of("merchant")?[..1])?)?;
        let status = run.engine.await_settled()?;
        expect_takeover(&run.pause(status.holders_of("score")?[0])?)?;
        let leader = run.engine.await_settled()?.leader()?.clone();
        run.engine.signal(leader.pid, Signal::SIGKILL)?;
        run.engine.await_new_leader(&leader)?;
        let status = run.engine.await_settled()?;
        expect_takeover(&run.kill(&status.holders_of("score")?[..1])?)
    })?;
    report.expect(report.rollbacks == 0, "the job rolled back");
    Ok(report)
}

fn is_http(address: SocketAddr) -> bool {
    matches!(ureq::get(format!("http://{address}/status")).call(), Ok(_) | Err(ureq::Error::StatusCode(_)))
}

/// Runs a real worker that takes `address` for the launcher's store, until the job has logged another `refusal`.
fn intrude(run: &Run, address: SocketAddr, certificates: Option<&Path>, refusal: &str) -> Result<()> {
    let (folder, refusals) = (tempfile::tempdir_in(&run.options.dir)?, run.engine.count_in_logs(refusal));
    let mut command = Command::new(run.options.engine.binary("kestrel")?);
    command.args(["worker", "--name=stranger", "--exit-with-stdin=true", &format!("--local={address}")]);
    command.env("TARN_DIR", folder.path().join("data")).env("TARN_CHECKPOINTS", folder.path().join("checkpoints"));
    command.envs(certificates.map(|certificates| ("TARN_TLS", certificates)));
    let mut stranger = command.stdin(Stdio::piped()).stderr(Stdio::null()).spawn()?;
    let what = format!("{address} to refuse a stranger with {refusal:?}");
    let refused = wait_for(&what, || Ok((run.engine.count_in_logs(refusal) > refusals).then_some(())));
    // Waiting closes its standard input, which ends it.
    stranger.wait()?;
    refused
}

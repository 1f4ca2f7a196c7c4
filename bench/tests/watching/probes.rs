//! Metrics, probes, logs and progress.

use crate::{binaries, get, get_json, repository, tool, with_job};
use anyhow::{Context, Result, ensure};
use serde_json::Value;
use std::fs::{self, File};
use std::process::{Command, Stdio};
use tarn_bench::patience::wait_for;
use tarn_bench::rig::Ports;

/// The metrics at `url`, if `promtool` has nothing against them.
fn checked_metrics(url: &str) -> Result<String> {
    let ((code, metrics), file) = (get(&format!("{url}/metrics"))?, tempfile::NamedTempFile::new()?);
    ensure!(code == 200, "{url}/metrics answered {code}");
    fs::write(&file, &metrics)?;
    let verdict = Command::new(tool("promtool")?).args(["check", "metrics"]).stdin(file.reopen()?).output()?;
    ensure!(verdict.status.success(), "promtool says: {}", String::from_utf8_lossy(&verdict.stderr));
    Ok(metrics)
}

fn value_of(metrics: &str, series: &str) -> Option<f64> {
    metrics.lines().find_map(|line| line.strip_prefix(series)?.strip_prefix(' ')?.parse().ok())
}

fn is_ok(url: &str) -> bool {
    get(url).is_ok_and(|(code, _)| code == 200)
}

#[test]
fn the_metrics_pass_promtool_and_have_all_that_the_example_alerts_use() {
    let alerts = repository().join("docs/alerts.yml");
    assert!(Command::new(tool("promtool").unwrap()).args(["check", "rules"]).arg(&alerts).status().unwrap().success());
    with_job("--rate=2000", |run| {
        run.kill(&[run.engine.status()?.worker("worker-1")?])?;
        run.engine.await_checkpoint()?;
        let metrics = checked_metrics(&run.engine.url)?;
        let alerts = fs::read_to_string(alerts)?;
        for name in alerts.split(|it: char| !it.is_ascii_lowercase() && it != '_').filter(|it| it.starts_with("tarn_"))
        {
            ensure!(metrics.lines().any(|line| line.split([' ', '{']).next() == Some(name)), "there is no {name}");
        }
        let positive = [
            r#"tarn_recoveries_total{kind="takeover"}"#,
            r#"tarn_task_records_total{vertex="velocity",index="0"}"#,
            "tarn_commit_delay_seconds_count",
            "tarn_last_checkpoint_timestamp_seconds",
        ];
        positive.into_iter().try_for_each(|series| {
            ensure!(value_of(&metrics, series) > Some(0.0), "{series} is not above 0 in:\n{metrics}");
            Ok(())
        })
    });
}

#[test]
fn the_launcher_the_leader_and_the_spare_each_answer_probes_and_serve_the_console() {
    with_job("--rate=200", |run| {
        let urls = run.engine.listening_addresses()?.into_iter().map(|address| format!("http://{address}"));
        let mut leaderships = Vec::new();
        for url in urls.filter(|url| is_ok(&format!("{url}/healthz"))) {
            ensure!(is_ok(&format!("{url}/readyz")) && is_ok(&format!("{url}/console/main.js")), "{url} is not ready");
            leaderships.extend(value_of(&checked_metrics(&url)?, "tarn_leader"));
        }
        leaderships.sort_by(f64::total_cmp);
        ensure!(leaderships == [0.0, 1.0, 1.0], "tarn_leader is {leaderships:?}");
        Ok(())
    });
}

#[test]
fn a_worker_is_healthy_at_once_but_ready_only_in_a_job_and_can_log_json() {
    with_job("--rate=200", |run| {
        let (dir, ports) = (tempfile::tempdir()?, Ports::claim()?);
        let (url, log) = (format!("http://127.0.0.1:{}", ports.first), dir.path().join("log"));
        let fellow = procfs::process::Process::new(run.engine.status()?.worker("worker-1")?.pid as i32)?;
        let start = |flags: &[&str]| {
            let mut command = Command::new(binaries().join("kestrel"));
            command.args(&fellow.cmdline()?[1..]).envs(fellow.environ()?).args(flags).arg("--dir").arg(dir.path());
            command.args(["--name=extra", "--host=extra", "--log-format=json", "--http", &url["http://".len()..]]);
            // Like its fellow, it exits when its standard input is closed.
            anyhow::Ok(command.stdin(Stdio::piped()).stderr(File::create(&log)?).spawn()?)
        };

        let mut lost = start(&["--local=127.0.0.1:1"])?;
        wait_for("it to be healthy", || Ok(is_ok(&format!("{url}/healthz")).then_some(())))?;
        ensure!(get(&format!("{url}/readyz"))?.0 == 503, "it is ready, though it has found no job");
        lost.wait()?;
        let lines: Vec<Value> =
            fs::read_to_string(&log)?.lines().map(serde_json::from_str).collect::<Result<_, _>>()?;
        ensure!(lines.iter().any(|line| line["level"] == "INFO" && line["message"].is_string()), "it logged {lines:?}");

        run.disturb(|run| {
            let mut member = start(&[])?;
            wait_for("it to be ready", || Ok(is_ok(&format!("{url}/readyz")).then_some(())))?;
            let rounds = value_of(&checked_metrics(&url)?, r#"tarn_worker_rounds_total{worker="extra"}"#);
            ensure!(rounds > Some(0.0), "it has counted {rounds:?} rounds");
            member.wait()?;
            run.engine.await_well().map(drop)
        })
    });
}

#[test]
fn a_slow_copy_shows_its_progress_in_the_status_and_in_both_commands() {
    with_job("--rate=2000 -- --rebuild-rate=64KiB/s", |run| {
        run.disturb(|run| {
            run.hold(run.options.engine.checkpoint_interval)?;
            run.engine.destroy(&[run.engine.status()?.worker("worker-1")?])?;
            wait_for("a copy to be part done", || {
                let status = get_json(&format!("{}/status", run.engine.url))?;
                let copy =
                    status["progress"].as_array().context("it is a list")?.iter().find(|it| it["work"] == "copy");
                Ok(copy
                    .filter(|it| Some(0) < it["done"].as_u64() && it["done"].as_u64() < it["total"].as_u64())
                    .map(drop))
            })?;
            wait_for("`tarn status` to say so", || {
                let said = Command::new(binaries().join("tarn")).args(["status", "--url", &run.engine.url]).output()?;
                Ok(String::from_utf8(said.stdout)?.contains("copying state to").then_some(()))
            })?;
            wait_for(
                "the launcher to say so",
                || Ok((run.engine.count_in_logs("copying state to") > 0).then_some(())),
            )?;
            run.catch_up()
        })
    });
}

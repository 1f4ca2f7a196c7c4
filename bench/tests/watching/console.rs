//! The console, in Chromium. Each test leaves pictures in `target/tmp`; `docs/console.png` is one of them.

use crate::browser::Browser;
use crate::launcher::{ADMIN, Launcher, READER};
use crate::{agent, with_job};
use anyhow::{Result, ensure};
use serde_json::json;
use std::fs;
use tarn_bench::patience::wait_for;
use tarn_bench::risk::Mood;
use tarn_bench::run::Run;

/// As WebDriver writes that key.
const ESCAPE: char = '\u{e00c}';

fn visit(run: &Run, preparation: &str) -> Result<Browser> {
    let browser = Browser::start()?;
    browser.prepare(preparation)?;
    browser.open(&run.engine.url)?;
    Ok(browser)
}

pub fn ensure_sound(browser: &Browser) -> Result<()> {
    let complaints = browser.complaints()?;
    ensure!(complaints.is_empty(), "Chromium complained: {complaints:?}");
    let overflow = browser.evaluate("document.documentElement.scrollWidth - document.documentElement.clientWidth")?;
    ensure!(overflow == 0, "the page is {overflow} pixels wider than its window");
    Ok(())
}

#[test]
fn it_shows_a_running_job_and_the_recovery_that_its_button_causes() {
    with_job("--rate=2000 -- --kill-button", |run| {
        let browser = visit(run, "")?;
        browser.await_text("#condition", "protected against the loss of 1 host")?;
        browser.await_text("#vertices", "velocity")?;
        browser.await_text("#figures", "k/s")?;
        browser.await_text("#output", "verdicts")?;
        browser.await_text("#checkpoints", "iB")?;
        ensure!(browser.count("#workers tbody tr")? == 4 && browser.count("#edges g:not(.branch)")? == 10);
        ensure!(browser.count(".stream")? == 4, "the two inputs and the two outputs are not all drawn");
        ensure!(browser.count("#chart .p99")? > 0, "the chart has no line");

        run.hold(run.options.engine.checkpoint_interval * 2)?;
        browser.click("[data-worker='worker-2']")?;
        run.strike("the console's button", |run| {
            browser.click("#kill")?;
            run.engine.await_status("a takeover", |status| status.takeovers > 0)
        })?;
        browser.await_text("#kill", "Kill a worker")?;
        browser.await_text("#recoveries", "worker-2")?;
        browser.await_text(".timeline", "protected again")?;
        browser.await_text(".news", "ran again")?;
        let bottom = browser.evaluate("document.querySelector('.news').getBoundingClientRect().bottom + scrollY")?;
        ensure!(bottom.as_f64() < Some(800.0), "the takeover is told of {bottom} pixels down");
        run.engine.await_well()?;
        run.hold(run.options.engine.checkpoint_interval * 2)?;
        ensure!(browser.count("#chart .mark.takeover")? > 0, "the chart does not mark the takeover");
        browser.photograph("light")?;

        browser.click("#theme")?;
        browser.click("[data-vertex='0']")?;
        ensure!(browser.count("#tasks tbody tr")? == 4);
        browser.photograph("dark")?;
        ensure_sound(&browser)?;
        browser.resize(420, 900)?;
        browser.photograph("narrow")?;
        ensure_sound(&browser)
    });
}

#[test]
fn it_names_a_service_that_does_not_answer_as_the_bottleneck() {
    with_job("--rate=8000 --parallelism=1 --sample-permille=1000 --lookup-timeout=60s", |run| {
        let browser = visit(run, "")?;
        browser.await_text("#vertices", "lookup")?;
        run.disturb(|run| {
            run.risk.set_mood(Mood::Away)?;
            let named = browser.await_text("#bottleneck", "waits for answers to its lookups");
            browser.photograph("bottleneck")?;
            let is_marked = browser.text(".vertex.limiting")?.contains("lookup");
            run.risk.set_mood(Mood::Normal)?;
            named?;
            ensure!(is_marked, "the vertex with the lookup is not marked");
            run.catch_up()
        })?;
        ensure_sound(&browser)
    });
}

#[test]
fn six_hundred_workers_fit_on_a_page_and_their_words_are_never_markup() {
    with_job("--rate=2000", |run| {
        let browser = visit(run, include_str!("enlarge.js"))?;
        browser.await_text("#workers tbody tr", "worker-412")?;
        browser.await_text("#notices", "Copying state to 7 new standbys")?;
        browser.await_text("#errors", "<img id=injected")?;
        browser.click("[data-worker='worker-77']")?;
        browser.await_text("#workers tbody tr", "worker-77")?;
        browser.click("[data-vertex='2']")?;
        browser.await_text("#tasks", "12 of 600")?;
        browser.photograph("large")?;
        ensure!(browser.count(".squares span")? == 600 && browser.count("#injected")? == 0);
        let height = browser.evaluate("document.body.offsetHeight")?;
        ensure!(height.as_u64() < Some(2400), "the page is {height} pixels high");
        browser.click("[data-progress='copy']")?;
        browser.await_text("#notices", "582 on worker-587")?;
        ensure_sound(&browser)
    });
}

#[test]
fn no_worker_can_be_killed_without_the_flag() {
    with_job("--rate=200", |run| {
        let browser = visit(run, "")?;
        browser.await_text("#workers", "worker-1")?;
        ensure!(browser.text("#kill")?.is_empty(), "there is a button");
        let answer = agent().post(format!("{}/workers/worker-1/kill", run.engine.url)).send_empty()?;
        ensure!(answer.status() == 404, "the launcher answered {}", answer.status());
        Ok(())
    });
}

#[test]
fn a_double_click_kills_one_worker() -> Result<()> {
    let job = Launcher::start("--workers=3 --silence=2s --kill-button", &["totals"], &[])?;
    let browser = job.visit()?;
    browser.await_text("#condition", "protected against")?;
    // Nobody dies, so the status stays as it is between two clicks.
    browser.evaluate(
        "void ((real) => (window.kills = 0, window.fetch = async (url, options) => \
         url.pathname.endsWith('/kill') ? new Response(++window.kills) : real(url, options)))(fetch)",
    )?;
    for _click in 0..2 {
        browser.click("#kill")?;
    }
    ensure!(browser.evaluate("window.kills")? == 1);
    Ok(())
}

#[test]
fn a_reader_sees_a_locked_job_and_is_asked_for_the_admin_token_to_kill_a_worker() -> Result<()> {
    let tokens = [("TARN_READ_TOKEN", READER), ("TARN_ADMIN_TOKEN", ADMIN)];
    let job = Launcher::start("--workers=3 --kill-button", &["totals"], &tokens)?;
    let browser = Browser::start()?;
    // This is remembered, as if it had been typed into the browser's own dialog.
    browser.open(&job.url.replace("//", &format!("//anyone:{READER}@")))?;
    browser.await_text("#condition", "protected against")?;
    browser.open("about:blank")?;
    browser.open(&job.url)?;
    browser.await_text("#condition", "protected against")?;
    let await_keys = |words| {
        wait_for(&format!("the hottest key to be {words}"), || {
            job.send("sales", vec![json!({"shop": "quay", "cents": 1}); 20])?;
            Ok(browser.text("#keys td")?.contains(words).then_some(()))
        })
    };
    let press_kill = || browser.click("#kill").and_then(|()| browser.await_text("#token", "use the admin token"));

    press_kill()?;
    browser.type_in("#token input", &format!("{ADMIN}{ESCAPE}"))?;
    browser.await_text("#notices", "Cannot kill worker-")?;
    browser.click("#dismiss")?;
    ensure!(!browser.text("#notices")?.contains("Cannot kill"), "the error cannot be dismissed");

    press_kill()?;
    browser.type_in("#token input", "пароль\n")?;
    browser.await_text("#token", "needs a valid token")?;
    browser.click("#cancel")?;
    browser.await_text("#notices", "needs a valid token")?;
    ensure!(!browser.text("#notices")?.contains("--token"), "a page is told of the command's flags");
    await_keys("not shown")?;

    press_kill()?;
    browser.photograph("token")?;
    browser.type_in("#token input", "a-guess\n")?;
    browser.await_text("#token", "needs a valid token")?;
    browser.type_in("#token input", &format!("{ADMIN}\n"))?;
    browser.await_text("#recoveries", "died")?;
    ensure!(!browser.text("#notices")?.contains("Cannot kill"), "an old error stays");
    await_keys("quay")?;
    ensure_sound(&browser)
}

#[test]
fn it_draws_branches_names_an_empty_partition_and_shows_state_and_waivers() -> Result<()> {
    let dir = tempfile::tempdir()?;
    let marker = dir.path().join("broken").display().to_string();
    let job = Launcher::start(
        "--workers=3 --parallelism=2 --silence=2s",
        &["examples/visits", "--fail-while", &marker],
        &[],
    )?;
    let visit = |count: usize, user: u64, second: u64| {
        job.send("visits", vec![json!({ "user": user, "page": "home", "second": 1_800_000_000 + second }); count])
    };

    let browser = job.visit()?;
    visit(1, u64::MAX, 0)?;
    browser.await_text("#notices", "Watermarks::idle_after")?;
    browser.await_text("#partitions", "quiet")?;
    let top = |id: &str| browser.evaluate(&format!("document.getElementById('{id}').getBoundingClientRect().top"));
    ensure!(
        browser.text("#chain-1-1")? == "profile" && top("chain-1-1")? == top("chain-1-2")?,
        "they are not side by side"
    );
    ensure!(browser.count(".stream")? == 5 && browser.count("#edges .branch")? == 2);
    browser.photograph("stalled")?;

    visit(32, 1, 600)?;
    browser.await_text("#stages", "2027-01-15 08:10:00")?;
    visit(3, 1, 0)?;
    browser.await_text("#vertex-1", "late records")?;
    browser.type_in("#query input", "nobody\n")?;
    browser.await_text("#answer", "is keyed by u64")?;
    browser.evaluate("document.querySelector('#query input').value = ''")?;
    browser.type_in("#query input", &format!("{}\n", u64::MAX))?;
    browser.await_text("#answer", "from the standby")?;
    let asked: serde_json::Value = job.tarn(&["state", "profile", &u64::MAX.to_string()], "")?.parse()?;
    let draw = asked["state"]["value"]["draw"].to_string();
    ensure!(browser.text("#answer")?.contains(&draw), "{draw} has been rounded");
    browser.photograph("branches")?;
    browser.resize(420, 900)?;
    wait_for("the graph to run downwards", || Ok((browser.count("#vertices.down")? == 1).then_some(())))?;
    browser.photograph("branches-narrow")?;
    ensure_sound(&browser)?;
    browser.resize(1360, 900)?;

    fs::write(&marker, "")?;
    visit(1, 1, 600)?;
    browser.await_text("#notices", "The job has stopped")?;
    ensure!(browser.count(".command")? == 0, "it offers `tarn recover`, which would meet the same record");
    ensure!(browser.text(".vertex.broken .failed")? == "check", "the stage that failed is not marked");
    browser.click(".vertex.broken")?;
    browser.await_text("#tasks", "stopped")?;
    browser.photograph("failed")?;
    fs::remove_file(&marker)?;
    job.tarn(&["recover", "--yes"], "")?;
    browser.await_text(".waivers", "Not exactly once")?;
    browser.await_text("#condition", "protected against")?;
    browser.click(".waivers button")?;
    browser.await_text(".waivers", "a stage failed")?;
    browser.photograph("waivers")?;

    job.lose_all_state()?;
    browser.await_text("#notices", "tarn recover")?;
    ensure!(browser.text(".command")? == format!("tarn recover --url {}", job.url), "the command cannot be pasted");
    ensure_sound(&browser)
}

//! What the console shows of a job that is skewed, sets records aside, or stands still.

use crate::browser::Browser;
use crate::console::ensure_sound;
use crate::launcher::Launcher;
use anyhow::{Context, Result, ensure};
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use serde_json::json;
use tarn_bench::patience::wait_for;

#[test]
fn it_puts_the_task_with_the_hot_key_first_and_shows_whole_output_and_whose_state_it_is() -> Result<()> {
    let job = Launcher::start("--workers=2 --parallelism=32 --silence=2s", &["totals"], &[])?;
    let (browser, hot) = (job.visit()?, format!("<img id=injected src=x>{}", "m".repeat(230)));
    browser.await_text("#vertices", "add")?;
    browser.click("[data-vertex='1']")?;
    wait_for("the hot key's task to come first", || {
        let shop = |number: u32| if number < 400 { hot.clone() } else { format!("shop-{number}") };
        job.send("sales", (0..500).map(|number| json!({"shop": shop(number), "cents": 1})))?;
        let (task, first) = (browser.text("#keys td:last-child")?, browser.text("#tasks td")?);
        let is_skewed = browser.text("#tasks .aside")?.starts_with(&format!("Task {task} takes"));
        let has_whole_output = browser.text("#output")?.contains(&format!("{hot}\",\""));
        Ok((browser.text("#keys .key")? == hot && first == task && is_skewed && has_whole_output).then_some(()))
    })?;
    browser.click("[data-tasks]")?;
    ensure!(browser.count("#tasks tbody tr")? == 32 && browser.count("#injected")? == 0);
    browser.click("[data-tasks]")?;

    browser.type_in("#query input", "nobody\n")?;
    browser.await_text("#answer", "add for \"nobody\"")?;
    ensure!(browser.text("#answer")?.contains("No value is stored"));
    browser.photograph("skewed")?;
    browser.type_in("#query input", "2")?;
    ensure!(browser.text("#answer")?.is_empty(), "the answer for another key stays");

    browser.resize(360, 800)?;
    wait_for("the graph to run downwards", || Ok((browser.count("#vertices.down")? == 1).then_some(())))?;
    ensure!(browser.text("#output time")?.len() == "12:00:00".len(), "output has no time");
    ensure!(browser.evaluate("output.scrollWidth - output.clientWidth")? == 0, "output is cut off");
    let heights = browser.evaluate("[...document.querySelectorAll('.pill')].map((pill) => pill.offsetHeight)")?;
    ensure!(heights[0] == heights[1], "a pill wraps: {heights}");
    ensure_sound(&browser)
}

#[test]
fn it_shows_dead_letters_counters_and_fallbacks_and_takes_no_name_for_markup() -> Result<()> {
    let job = Launcher::start(
        "--workers=1 --tolerate=0 --silence=2s --kill-button",
        &["examples/served", "--deadline-ms=1"],
        &[],
    )?;
    let (browser, mut ids) = (job.visit()?, 0..);
    let mut await_under_load = |expected: &[(&str, &str)]| {
        wait_for(&format!("the page to have {expected:?}"), || {
            let request = json!({"id": ids.next(), "page": "poison"}).to_string();
            crate::agent().post(format!("{}/serve/visit", job.url)).send(request)?;
            let has = |(selector, words): &(&str, &str)| browser.text(selector).is_ok_and(|text| text.contains(words));
            Ok(expected.iter().all(has).then_some(()))
        })
    };
    await_under_load(&[
        ("#condition", "dead letters\nunanswered requests"),
        ("#notices", "stage \"count\" has failed on 100.0%"),
        ("#counts td", "count"),
        ("#counts .counter", "first"),
        ("#endpoints", "/serve/visit"),
        ("#keys", "poison"),
        ("#letters", "\"stage\":\"count\""),
    ])?;
    browser.photograph("dead-letters")?;
    browser.click("#kill")?;
    browser.await_text(".news", "ran again")?;
    ensure!(!browser.text("body")?.contains("protected again"), "a job without standbys is called protected");

    browser.prepare(include_str!("markup.js"))?;
    browser.open(&job.url)?;
    let places =
        ["h1", ".news", "#notices .warn", "#bottleneck .key", "#vertices", "#counts .counter", "#keys", "#endpoints"];
    await_under_load(&places.map(|place| (place, "<img")))?;
    await_under_load(&[("#condition", "promotable"), ("#workers", "zone-0<img"), ("#checkpoints", "A savepoint")])?;
    ensure!(browser.count("#injected")? == 0);
    ensure_sound(&browser)
}

#[test]
fn old_figures_never_look_live() -> Result<()> {
    let job = Launcher::start("--workers=2 --kill-button", &["totals"], &[])?;
    let browser = job.visit()?;
    let pids = |kind: &str| {
        let all = job.status()?[kind].as_array().context("it is a list")?.clone();
        anyhow::Ok(Vec::from_iter(all.iter().filter_map(|process| Some(process["pid"].as_i64()? as i32))))
    };
    let await_stale = |words: &str| {
        let is_shown = format!(
            "[condition.innerText, document.title].every((it) => it.includes('{words} since')) && kill.disabled && \
             !document.querySelector('.pill.good') && getComputedStyle(document.querySelector('main')).opacity < 1"
        );
        wait_for(&format!("the page to say {words}"), || Ok((browser.evaluate(&is_shown)? == true).then_some(())))
    };
    for (kind, words) in [("launcher", "unreachable"), ("coordinators", "no leader"), ("workers", "workers silent")] {
        browser.await_text("#condition", "protected against")?;
        let paused = match kind {
            "launcher" => {
                let child = procfs::process::Process::new(pids("coordinators")?[0])?;
                vec![child.stat()?.ppid]
            }
            _ => pids(kind)?,
        };
        paused.iter().try_for_each(|pid| kill(Pid::from_raw(*pid), Signal::SIGSTOP))?;
        let shown = await_stale(words).and_then(|()| browser.photograph("paused"));
        paused.iter().try_for_each(|pid| kill(Pid::from_raw(*pid), Signal::SIGCONT))?;
        shown?;
    }
    drop(job);
    await_stale("unreachable")?;
    ensure_sound(&browser)
}

#[test]
fn a_state_is_shown_as_the_job_has_it() -> Result<()> {
    let job = Launcher::start("--workers=2 --silence=2s", &["totals"], &[])?;
    let browser = Browser::start()?;
    browser.prepare(include_str!("amend.js"))?;
    browser.open(&job.url)?;
    browser.await_text("#condition", "protected")?;
    // As Python's dictionary with the keys -7 and "-7" is written.
    let state = r#"{"value":{"10":1,"2":[2,"\":"],"-7":3,"-7":4}}"#;
    let answer =
        json!(format!(r#"{{"stage":"add","key":"a  b","state":{state},"cut":1,"worker":"w","role":"standby"}}"#));
    browser.evaluate(&format!(
        "void (window.fetch = ((real) => (url, how) => String(url).endsWith('state') ? new Response({answer}) : real(url, how))(fetch))"
    ))?;
    browser.type_in("#query input", "a  b\n")?;
    browser.await_text("#answer pre", state)?;
    ensure!(browser.evaluate("document.querySelector('#answer code').innerText")? == "\"a  b\"");

    browser.evaluate("void (window.amend = (status) => Object.assign(status, { job: 'another', lag_ms: 125000 }))")?;
    browser.await_text("#figures", "2 min 5 s")?;
    ensure!(browser.text("#answer")?.is_empty(), "another job's state stays on the page");
    ensure_sound(&browser)
}

#[test]
fn what_is_not_known_is_not_drawn_as_zero_and_old_news_goes() -> Result<()> {
    let job = Launcher::start("--workers=2 --silence=2s", &["totals"], &[])?;
    let browser = Browser::start()?;
    browser.prepare(include_str!("amend.js"))?;
    browser.open(&job.url)?;
    let amend = |statements: &str| browser.evaluate(&format!("void (window.amend = (status) => {{ {statements} }})"));
    browser.await_text("#bottleneck", "No bottleneck")?;

    amend("status.lag_ms = 83000")?;
    browser.await_text("#bottleneck", "Input has waited 83 s")?;
    // A launcher that has just started knows nothing, and that is not how the job last was.
    amend("Object.assign(status, { vertices: [], workers: [], coordinators: [], lag_ms: undefined })")?;
    browser.await_text("#notices", "as of")?;
    ensure!(browser.text("#figures")?.contains("83 s") && browser.count(".vertex")? == 2);

    amend("delete status.lag_ms; status.workers.forEach((it) => it.tasks.forEach((task) => delete task.load))")?;
    browser.await_text("#bottleneck", "not known yet")?;
    let figures = browser.text("#figures")? + &browser.text("#vertices")?;
    ensure!(!["0 ms", "0/s", "0 records/s", "busy\n0%"].iter().any(|zero| figures.contains(zero)), "{figures}");
    browser.photograph("unknown")?;

    amend("status.state = 'failed'")?;
    browser.await_text("#condition", "failed")?;
    browser.type_in("#query input", "refused\n")?;
    browser.await_text("#answer", "No answer")?;
    amend("")?;
    wait_for("the refusal to go", || Ok(browser.text("#answer")?.is_empty().then_some(())))?;

    browser.tap("#output")?;
    job.send("sales", [json!({"shop": "tapped", "cents": 1})])?;
    browser.await_text("#output", "tapped")?;

    browser.evaluate("void Object.defineProperty(document, 'hidden', { value: true })")?;
    drop(job);
    let title = || browser.evaluate("document.title");
    wait_for("a hidden tab's title to change", || Ok(title()?.to_string().contains("unreachable").then_some(())))?;
    ensure_sound(&browser)
}

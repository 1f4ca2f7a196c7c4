//! Headless Chromium, driven through WebDriver.

use crate::{agent, tool};
use anyhow::{Context, Result, ensure};
use base64::prelude::{BASE64_STANDARD, Engine};
use serde_json::{Value, json};
use std::io::{BufRead, BufReader};
use std::path::Path;
use std::process::{Child, Command, Stdio};
use tarn_bench::patience::wait_for;

const WIDTH: u32 = 1360;
const FLAGS: &str = "--headless --disable-gpu --disable-quic --disable-dev-shm-usage --disable-background-networking \
                     --disable-component-update --no-proxy-server";

pub struct Browser {
    driver: Child,
    session: String,
}

impl Browser {
    pub fn start() -> Result<Browser> {
        let mut browser = wait_for("chromedriver to start", Browser::start_driver)?;

        // Chromium refuses to start as root with its sandbox.
        let is_root = procfs::process::Process::myself()?.uid()? == 0;
        let flags: Vec<_> = FLAGS.split(' ').chain(is_root.then_some("--no-sandbox")).collect();
        let wanted = json!({ "goog:chromeOptions": { "args": flags }, "goog:loggingPrefs": { "browser": "SEVERE" } });
        let started = browser.command("", json!({ "capabilities": { "alwaysMatch": wanted } }))?;
        browser.session += &format!("/{}", started["sessionId"].as_str().context("there is no session")?);
        browser.resize(WIDTH, 900)?;
        Ok(browser)
    }

    /// It picks a port that is free for IPv6, and exits if that is taken for IPv4.
    fn start_driver() -> Result<Option<Browser>> {
        let mut driver = Command::new(tool("chromedriver")?).arg("--port=0").stdout(Stdio::piped()).spawn()?;
        let said = BufReader::new(driver.stdout.as_mut().context("it is piped")?).lines().map_while(Result::ok);
        let port = said.filter_map(|line| Some(line.split_once("successfully on port ")?.1.replace('.', ""))).next();
        let Some(port) = port else { return Ok(driver.wait().map(|_| None)?) };
        Ok(Some(Browser { driver, session: format!("http://127.0.0.1:{port}/session") }))
    }

    fn command(&self, path: &str, body: Value) -> Result<Value> {
        let mut response = agent().post(format!("{}{path}", self.session)).send(body.to_string())?;
        let mut answer: Value = serde_json::from_reader(response.body_mut().as_reader())?;
        ensure!(response.status() == 200, "{path} failed: {}", answer["value"]["message"]);
        Ok(answer["value"].take())
    }

    fn devtools(&self, command: &str, parameters: Value) -> Result<Value> {
        self.command("/goog/cdp/execute", json!({ "cmd": command, "params": parameters }))
    }

    pub fn resize(&self, width: u32, height: u64) -> Result<()> {
        let size = json!({ "width": width, "height": height, "deviceScaleFactor": 1.25, "mobile": false });
        self.devtools("Emulation.setDeviceMetricsOverride", size).map(drop)
    }

    /// Has `script` run in every later page, before the page's own.
    pub fn prepare(&self, script: &str) -> Result<()> {
        self.devtools("Page.addScriptToEvaluateOnNewDocument", json!({ "source": script })).map(drop)
    }

    pub fn open(&self, url: &str) -> Result<()> {
        self.command("/url", json!({ "url": url })).map(drop)
    }

    pub fn evaluate(&self, expression: &str) -> Result<Value> {
        self.command("/execute/sync", json!({ "script": format!("return {expression}"), "args": [] }))
    }

    /// The text that a person can see in the first element that matches.
    pub fn text(&self, selector: &str) -> Result<String> {
        let element = format!("document.querySelector({selector:?})");
        let text = self.evaluate(&format!("{element}?.checkVisibility() ? {element}.innerText : ''"))?;
        Ok(text.as_str().unwrap_or_default().to_owned())
    }

    pub fn await_text(&self, selector: &str, words: &str) -> Result<()> {
        wait_for(&format!("{selector} to say {words:?}"), || Ok(self.text(selector)?.contains(words).then_some(())))
            .with_context(|| format!("it says {:?}; the log has {:?}", self.text(selector), self.complaints()))
    }

    pub fn count(&self, selector: &str) -> Result<u64> {
        self.evaluate(&format!("document.querySelectorAll({selector:?}).length"))?.as_u64().context("it is a count")
    }

    fn element(&self, selector: &str) -> Result<String> {
        let found = self.command("/element", json!({ "using": "css selector", "value": selector }))?;
        let id = found.as_object().and_then(|found| found.values().next()?.as_str());
        Ok(format!("/element/{}", id.context("an element has an id")?))
    }

    pub fn click(&self, selector: &str) -> Result<()> {
        self.command(&format!("{}/click", self.element(selector)?), json!({})).map(drop)
    }

    /// As a finger does.
    pub fn tap(&self, selector: &str) -> Result<()> {
        let middle = "(it.scrollIntoView(), (({ x, y }) => ({ x: x + 20, y: y + 10 }))(it.getBoundingClientRect()))";
        let point = self.evaluate(&format!("((it) => {middle})(document.querySelector({selector:?}))"))?;
        self.devtools("Emulation.setTouchEmulationEnabled", json!({ "enabled": true }))?;
        self.devtools("Input.dispatchTouchEvent", json!({ "type": "touchStart", "touchPoints": [point] }))?;
        self.devtools("Input.dispatchTouchEvent", json!({ "type": "touchEnd", "touchPoints": [] })).map(drop)
    }

    pub fn type_in(&self, selector: &str, text: &str) -> Result<()> {
        self.command(&format!("{}/value", self.element(selector)?), json!({ "text": text })).map(drop)
    }

    /// Exceptions, and whatever the page's security policy has refused. Failed requests are a recovery's due.
    pub fn complaints(&self) -> Result<Vec<Value>> {
        let log: Vec<Value> = serde_json::from_value(self.command("/se/log", json!({ "type": "browser" }))?)?;
        Ok(log.into_iter().filter(|entry| entry["source"] != "network").collect())
    }

    /// Leaves a picture of the whole page in `target/tmp`.
    pub fn photograph(&self, name: &str) -> Result<()> {
        let size = self.evaluate("[innerWidth, document.body.offsetHeight]")?;
        self.resize(size[0].as_u64().unwrap_or_default() as u32, size[1].as_u64().unwrap_or_default())?;
        self.devtools("Input.dispatchMouseEvent", json!({ "type": "mouseMoved", "x": 0, "y": 0 }))?;
        let picture = self.devtools("Page.captureScreenshot", json!({}))?;
        let bytes = BASE64_STANDARD.decode(picture["data"].as_str().context("there is no picture")?)?;
        Ok(std::fs::write(Path::new(env!("CARGO_TARGET_TMPDIR")).join(format!("console-{name}.png")), bytes)?)
    }
}

impl Drop for Browser {
    fn drop(&mut self) {
        _ = agent().delete(&self.session).call();
        _ = self.driver.kill();
        _ = self.driver.wait();
    }
}

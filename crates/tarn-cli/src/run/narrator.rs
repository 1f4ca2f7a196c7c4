//! Tells whoever started the job what happens to it.

use super::Leader;
use crate::commands::status::headline;
use std::fmt::Display;
use std::io::{self, Write};
use std::time::{Duration, Instant, SystemTime};
use tarn_runtime::status::{JobState, Status};

const LOOK_INTERVAL: Duration = Duration::from_millis(250);
/// Work that is over sooner than this is not worth a line.
const PROGRESS_INTERVAL: Duration = Duration::from_secs(2);

/// Prints a line with the time of day in UTC. The job carries on if nobody is listening.
pub fn say(news: impl Display) {
    let now = humantime::format_rfc3339_millis(SystemTime::now()).to_string();
    let time_of_day = now.split(['T', 'Z']).nth(1).unwrap_or_default();
    let _ = writeln!(io::stdout(), "{time_of_day}  {news}");
}

/// Says what changes in the job's status, until `ending`, which is shown each state, says how the job has ended.
pub async fn follow(leader: &Leader, ending: impl Fn(JobState) -> Option<JobState>) -> JobState {
    let (mut before, mut quiet_since) = (Status::default(), Instant::now());
    loop {
        tokio::time::sleep(LOOK_INTERVAL).await;
        let now = leader.status().await;
        news(&before, &now).into_iter().for_each(say);
        if now.progress.is_empty() {
            quiet_since = Instant::now();
        } else if quiet_since.elapsed() >= PROGRESS_INTERVAL {
            now.progress.iter().for_each(say);
            quiet_since = Instant::now();
        }
        if let Some(state) = ending(now.state) {
            return state;
        }
        before = now;
    }
}

fn news(before: &Status, now: &Status) -> Vec<String> {
    let mut news = Vec::new();
    let leader_of =
        |status: &Status| status.coordinators.iter().find(|it| it.leader).map(|it| (it.name.clone(), it.pid));
    if leader_of(now) != leader_of(before) {
        news.push(leader_of(now).map_or("no coordinator leads".into(), |(name, _)| format!("{name} leads")));
    }
    let told_until_ms = before.recoveries.last().map_or(0, |recovery| recovery.at_unix_ms);
    news.extend(now.recoveries.iter().filter(|recovery| recovery.at_unix_ms > told_until_ms).map(headline));
    // One whose figures have moved is no news.
    let words = |warning: &str| warning.replace(|letter: char| letter.is_ascii_digit(), "");
    let is_new = |warning: &&String| !before.warnings.iter().any(|old| words(old) == words(warning));
    news.extend(now.warnings.iter().filter(is_new).map(|warning| format!("warning: {warning}")));
    if now.warnings.is_empty() && !before.warnings.is_empty() {
        news.push("the warnings are over".into());
    }
    if condition(now) != condition(before) {
        news.push(condition(now));
    }
    news
}

fn condition(status: &Status) -> String {
    match status.state {
        JobState::Running if status.protected => "the job is running, and protected".into(),
        JobState::Running => {
            "the job is running, but not protected: some task has no standby that could take over".into()
        }
        JobState::Failed => format!("the job has failed: {}", status.error.as_deref().unwrap_or("see the logs")),
        state => format!("the job is {state}"),
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use tarn_runtime::status::Recovery;

    #[test]
    fn each_change_is_told_once() {
        let calm = Status { state: JobState::Running, protected: true, ..Status::default() };
        let (kind, cause) = ("takeover".into(), "worker-2 went silent".into());
        let takeover = Recovery { kind, cause, tasks: 3, at_unix_ms: 1, timeline: Vec::new() };
        let recovered = Status { recoveries: vec![takeover], ..calm.clone() };
        assert_eq!(news(&calm, &recovered), ["takeover of 3 tasks: worker-2 went silent"]);

        let failed = Status { state: JobState::Failed, error: Some("no reason".into()), ..recovered.clone() };
        assert_eq!(news(&recovered, &failed), ["the job has failed: no reason"]);
        assert!(news(&failed, &failed).is_empty());
    }
}

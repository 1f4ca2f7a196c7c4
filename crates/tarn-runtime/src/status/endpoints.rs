//! How the callers of a job's endpoints have fared, at all its gateways together.
//!
//! Gateways know no coordinator. They [tell the job](Missed) instead, and each endpoint's first keyed stage counts what they say.

use super::stages::share;
use super::{Counts, Status};
use crate::gateway::Gateway;
use serde::{Deserialize, Serialize};
use tarn_plan::endpoint::Served;
use tarn_plan::endpoint::messages::Missed;

/// A takeover costs a busy endpoint far less than this share of a minute's answers.
const MISSED_SHARE_MIN: f64 = 0.02;

/// One endpoint, over the last minute.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct EndpointStatus {
    /// The last part of its path.
    pub name: String,
    /// How long a caller waits for an answer, unless it asks for another time.
    pub deadline_ms: u64,
    /// The requests that the job has read.
    pub requests: u64,
    /// The callers who got the fallback.
    pub fallbacks: u64,
    /// The callers who were refused for overload. The job never got their requests.
    pub overloaded: u64,
}

impl EndpointStatus {
    /// Whether so many of its callers go without the job's answer that the status warns of it.
    pub(super) fn is_missing_answers(&self) -> bool {
        self.missed_share() >= MISSED_SHARE_MIN
    }

    pub(crate) fn missed_share(&self) -> f64 {
        self.missed() as f64 / self.callers().max(self.missed()).max(1) as f64
    }

    fn missed(&self) -> u64 {
        self.fallbacks.saturating_add(self.overloaded)
    }

    fn callers(&self) -> u64 {
        self.requests.saturating_add(self.overloaded)
    }

    fn warning(&self) -> Option<String> {
        let EndpointStatus { name, fallbacks, overloaded, .. } = self;
        self.is_missing_answers().then(|| {
            format!(
                "endpoint \"{name}\" has not answered {} of its callers in the last minute: {fallbacks} got the fallback, and \
                 {overloaded} were refused for overload. Look for dead letters, a filter that drops requests, or lag",
                share(self.missed(), self.callers())
            )
        })
    }
}

impl Status {
    /// Call it once the status has its stages.
    pub fn add_endpoints(&mut self, all: Vec<Served>) {
        for served in all {
            let counts =
                self.stages.iter().find(|it| it.stage == served.admitting_stage()).map(|it| it.last_minute.clone());
            let Counts { records: requests, counters, .. } = counts.unwrap_or_default();
            let [fallbacks, overloaded] = Missed::COUNTERS.map(|name| counters.get(name).copied().unwrap_or(0));
            let deadline_ms = served.deadline.as_millis() as u64;
            self.endpoints.push(EndpointStatus { name: served.name, deadline_ms, requests, fallbacks, overloaded });
        }
        self.warnings.extend(self.endpoints.iter().filter_map(EndpointStatus::warning));
        self.find_troubles();
    }

    /// Adds what a gateway has yet to tell the job, for want of a next request.
    pub fn add_untold(&mut self, gateway: &Gateway) {
        for endpoint in &mut self.endpoints {
            let (Missed { fallbacks, overloaded }, outdated) = (gateway.untold(&endpoint.name), endpoint.warning());
            self.warnings.retain(|warning| Some(warning) != outdated.as_ref());
            endpoint.fallbacks = endpoint.fallbacks.saturating_add(fallbacks);
            endpoint.overloaded = endpoint.overloaded.saturating_add(overloaded);
            self.warnings.extend(endpoint.warning());
        }
        self.find_troubles();
    }
}

//! Request and reply over HTTP, as `docs/serving.md` describes it.
//!
//! A gateway appends each request to a stream of the job, follows the stream of the job's committed replies, and matches
//! the two by the [digest](messages::Digest) of the request's body. The job alone decides what is a retry and what its
//! answer is. So a gateway may append a request twice, or die at any moment, and no answer changes.

mod backlog;
mod foreign;
mod handler;
mod line;
mod process;
mod throttle;

pub use foreign::ForeignStreams;
pub(crate) use line::Tally;
pub(crate) use process::run;

use crate::settings::{Settings, Start};
use crate::stores;
use anyhow::Result;
use axum::extract::Request;
use axum::response::Response;
use line::Line;
use parking_lot::RwLock;
use std::collections::BTreeMap;
use std::sync::Arc;
use tarn_connectors::{Exchange, TokenProvider};
use tarn_plan::endpoint::{Served, messages};

/// The path of each endpoint is this and its name.
pub const PATH_PREFIX: &str = "/serve/";

/// Serves a job's endpoints.
pub struct Gateway {
    job: String,
    /// Why there is none matters only to a job that has endpoints.
    exchange: Result<Arc<dyn Exchange>, String>,
    /// Whether other jobs can have the same streams.
    shares_streams: bool,
    /// Whether it is on the machine that runs the whole job.
    has_jobs_clock: bool,
    start: Start,
    endpoints: RwLock<BTreeMap<String, Arc<Endpoint>>>,
}

struct Endpoint {
    served: Served,
    /// Or why this gateway may not append the endpoint's requests.
    line: Result<Arc<Line>, String>,
}

impl Gateway {
    /// A gateway of the job called `job`, with no endpoints yet. Call it inside the Tokio runtime.
    pub fn new(settings: &Settings, job: &str, tokens: Option<TokenProvider>, has_jobs_clock: bool) -> Arc<Gateway> {
        let exchange = stores::exchange(settings, job, tokens).map_err(|error| format!("{error:#}"));
        let shares_streams = settings.kafka.is_some();
        Arc::new(Gateway {
            job: job.to_owned(),
            exchange,
            shares_streams,
            has_jobs_clock,
            start: settings.start.clone(),
            endpoints: RwLock::default(),
        })
    }

    /// Serves these endpoints from now on. Callers who are waiting go on waiting.
    ///
    /// Call it inside a Tokio runtime other than the one that serves HTTP. There, each step of an append would wait behind
    /// thousands of connections.
    pub fn deploy(&self, all: &[Served]) {
        let mut endpoints = self.endpoints.write();
        let deploy = |served: &Served| {
            let streams = |it: &Served| (it.requests.clone(), it.replies.clone());
            let former = endpoints.get(&served.name).filter(|former| streams(&former.served) == streams(served));
            let line = former.map_or_else(|| self.open(served), |former| former.line.clone());
            (served.name.clone(), Arc::new(Endpoint { served: served.clone(), line }))
        };
        *endpoints = all.iter().map(deploy).collect();
    }

    fn open(&self, served: &Served) -> Result<Arc<Line>, String> {
        if served.is_shadow && self.shares_streams {
            return Err(format!(
                "job {0:?} is a shadow that reads another job's requests, and that job would score this one too; send it \
                 to that job, or give the shadow its own requests with --stream {1}={0}-{1}",
                self.job,
                self.start.name_in_code(&served.requests)
            ));
        }
        Ok(Arc::new(Line::open(self.exchange.clone()?, &self.job, served, self.has_jobs_clock)))
    }

    /// Answers a request whose path begins with [`PATH_PREFIX`].
    pub(crate) async fn serve(&self, request: Request) -> Response {
        handler::serve(self, request).await
    }

    /// Whether the job serves anything.
    pub fn has_endpoints(&self) -> bool {
        !self.endpoints.read().is_empty()
    }

    /// Whether it has found the streams of all its endpoints.
    pub fn is_ready(&self) -> bool {
        self.endpoints.read().values().flat_map(|endpoint| &endpoint.line).all(|line| line.is_ready())
    }

    /// What it has yet to tell the job of one endpoint's callers.
    pub(crate) fn untold(&self, endpoint: &str) -> messages::Missed {
        self.endpoints.read().get(endpoint).and_then(|it| it.line.as_ref().ok()?.untold()).unwrap_or_default()
    }

    /// How each endpoint's requests have ended.
    pub(crate) fn tallies(&self) -> Vec<(String, Tally)> {
        let endpoints = self.endpoints.read();
        endpoints.iter().filter_map(|(name, it)| Some((name.clone(), it.line.as_ref().ok()?.tally()))).collect()
    }
}

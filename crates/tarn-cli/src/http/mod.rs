//! The launcher's HTTP API, as `docs/http.md` describes it.

mod admin;
mod append;
mod read;
mod room;
mod watch;

pub use append::{CLIENT_HEADER, SEQUENCE_HEADER};
pub use read::Place;

use crate::client::Failure;
use crate::run::{Deployment, Leader, Upgrades};
use axum::body::Body;
use axum::extract::State;
use axum::extract::rejection::{PathRejection, QueryRejection};
use axum::http::{HeaderValue, Method, StatusCode, Uri, header};
use axum::response::{IntoResponse, Response};
use axum::routing::get;
use axum::{Extension, Json, Router};
use serde::{Deserialize, Serialize};
use std::convert::Infallible;
use std::sync::Arc;
use tarn_connectors::Error;
use tarn_connectors::local::{Store, Stream};
use tarn_plan::program::Plan;
use tarn_runtime::gateway::Gateway;
use tarn_runtime::settings::Security;
use tarn_runtime::status::{JobState, Status};
use tokio::net::TcpListener;
use tokio::runtime::{Builder, Runtime};

/// The other cores are for the workers and the store.
const CORES_PER_THREAD: usize = 3;
const THREADS_MAX: usize = 4;
const ROUTES: &str = "there are the console at /, GET /status, /metrics and /streams, GET and POST /streams/NAME/messages, and POST /serve/NAME, /state and /admin/...";

/// What the API serves.
pub struct Api {
    /// The job's folder.
    pub dir: std::path::PathBuf,
    pub deployment: tokio::sync::watch::Receiver<Deployment>,
    /// How the job has ended, once the launcher is going to exit for that.
    pub end: tokio::sync::watch::Receiver<Option<JobState>>,
    pub store: Store,
    pub gateway: Arc<Gateway>,
    pub leader: Arc<Leader>,
    pub upgrades: Arc<Upgrades>,
    pub tolerate: u32,
    /// The brokers that have the streams, if the store does not.
    pub kafka: Option<String>,
    /// Whether it kills a worker when asked to.
    pub kill_button: bool,
}

/// Serves until it is dropped. It has threads of its own, so that no number of callers holds up the job's calls to the store.
pub struct Server(Option<Runtime>);

impl Server {
    pub fn start(listener: TcpListener, api: Api, security: Security) -> std::io::Result<Server> {
        let threads = std::thread::available_parallelism()?.get().div_ceil(CORES_PER_THREAD).min(THREADS_MAX);
        let runtime =
            Builder::new_multi_thread().worker_threads(threads).thread_name("tarn:http").enable_all().build()?;
        api.gateway.deploy(&api.deployment.borrow().endpoints);
        tokio::spawn(keep_deployed(api.gateway.clone(), api.deployment.clone()));
        let _inside = runtime.enter();
        tokio::spawn(serve(TcpListener::from_std(listener.into_std()?)?, api, security));
        Ok(Server(Some(runtime)))
    }
}

impl Drop for Server {
    fn drop(&mut self) {
        tokio::task::block_in_place(|| drop(self.0.take()));
    }
}

/// Has the gateway serve the endpoints of each new version of the job.
async fn keep_deployed(gateway: Arc<Gateway>, mut deployment: tokio::sync::watch::Receiver<Deployment>) {
    while deployment.changed().await.is_ok() {
        gateway.deploy(&deployment.borrow_and_update().endpoints);
    }
}

async fn serve(listener: TcpListener, api: Api, security: Security) -> Infallible {
    let gateway = api.gateway.clone();
    let router = Router::new()
        .route("/status", get(status))
        .route("/end", get(end))
        .route("/streams", get(streams))
        .route("/streams/{name}/messages", get(read::messages).post(append::messages))
        .layer(Extension(Arc::<room::Room>::default()))
        .merge(watch::routes(api.kill_button))
        .nest("/admin", admin::routes())
        .fallback(async |uri: Uri| Problem::new(StatusCode::NOT_FOUND, format!("nothing is at {uri}; {ROUTES}")))
        .method_not_allowed_fallback(async |method: Method| {
            Problem::new(StatusCode::METHOD_NOT_ALLOWED, format!("{method} is not allowed here; {ROUTES}"))
        })
        .with_state(Arc::new(api));
    tarn_runtime::http::serve_callers(listener, router, &security, None, Some(gateway), Default::default()).await
}

async fn status(
    State(api): State<Arc<Api>>,
    may: Option<axum::Extension<tarn_runtime::http::MaySeeKeys>>,
) -> Json<Status> {
    let refused_commits = api.kafka.is_none().then(|| api.store.refused_commits());
    let mut status = api.leader.status().await.for_caller(may.map(|it| it.0));
    status.add_untold(&api.gateway);
    Json(Status { refused_commits, kill_button: api.kill_button, ..status })
}

/// The body comes only when the job has ended. It then waits in the caller's own socket, for however long that stalls.
async fn end(State(api): State<Arc<Api>>) -> impl IntoResponse {
    let mut end = api.end.clone();
    let state = async move { anyhow::Ok(serde_json::to_vec(&*end.wait_for(Option::is_some).await?)?) };
    ([(header::CONTENT_TYPE, "application/json")], Body::from_stream(futures::stream::once(state)))
}

#[derive(Serialize)]
struct Listed {
    name: String,
    direction: &'static str,
    partitions: u32,
    starts: Vec<u64>,
    ends: Vec<u64>,
}

async fn streams(State(api): State<Arc<Api>>) -> Result<Json<Vec<Listed>>, Problem> {
    let mut listed = Vec::new();
    for name in api.stream_names() {
        let stream = api.stream(&name).await?;
        let direction = if api.is_input(&name) { "input" } else { "output" };
        let (partitions, starts, ends) = (stream.partitions(), stream.starts(), stream.ends());
        listed.push(Listed { name, direction, partitions, starts, ends });
    }
    Ok(Json(listed))
}

impl Api {
    fn plan(&self) -> Arc<Plan> {
        self.deployment.borrow().plan.clone()
    }

    fn is_input(&self, name: &str) -> bool {
        self.plan().inputs().any(|input| input == name)
    }

    /// Inputs and then outputs, each once.
    fn stream_names(&self) -> Vec<String> {
        let (plan, mut names) = (self.plan(), Vec::new());
        for name in plan.inputs().map(str::to_owned).chain(plan.outputs.iter().cloned()) {
            if !names.contains(&name) {
                names.push(name);
            }
        }
        names
    }

    /// One of the job's streams. Any other name is most likely a typo, and messages sent there would go unread.
    async fn stream(&self, name: &str) -> Result<Arc<Stream>, Problem> {
        let names = self.stream_names();
        let error = match &self.kafka {
            None if names.iter().any(|known| known == name) => return Ok(self.store.stream(name).await?),
            None => format!("job {:?} has no stream {name:?}; it has {}", self.plan().name, names.join(", ")),
            Some(brokers) => {
                format!(
                    "this job's streams are the Kafka topics {} at {brokers}; use a Kafka client, or `tarn tail --kafka {brokers}`",
                    names.join(", ")
                )
            }
        };
        Err(Problem::new(StatusCode::NOT_FOUND, error))
    }
}

/// The answer to a request that failed.
#[derive(Debug, Serialize, Deserialize)]
pub struct Problem {
    #[serde(skip)]
    status: StatusCode,
    /// What went wrong, and the remedy.
    pub error: String,
    /// From a spare coordinator: where the leader serves HTTP, if it knows.
    #[serde(default, skip_serializing)]
    pub leader: Option<String>,
    /// From a spare coordinator, and from nothing else: what it keeps retrying.
    #[serde(default, skip_serializing)]
    pub warnings: Option<Vec<String>>,
}

impl Problem {
    fn new(status: StatusCode, error: impl ToString) -> Problem {
        Problem { status, error: error.to_string(), leader: None, warnings: None }
    }

    fn bad_request(error: impl ToString) -> Problem {
        Problem::new(StatusCode::BAD_REQUEST, error)
    }
}

impl IntoResponse for Problem {
    fn into_response(self) -> Response {
        let mut response = (self.status, Json(&self)).into_response();
        if matches!(self.status, StatusCode::TOO_MANY_REQUESTS | StatusCode::SERVICE_UNAVAILABLE) {
            response.headers_mut().insert(header::RETRY_AFTER, HeaderValue::from(1));
        }
        response
    }
}

impl From<Error> for Problem {
    fn from(error: Error) -> Problem {
        match error {
            Error::Unavailable(_) => Problem::new(StatusCode::SERVICE_UNAVAILABLE, error),
            Error::Fenced | Error::Fatal(_) => Problem::new(StatusCode::INTERNAL_SERVER_ERROR, error),
        }
    }
}

impl From<Failure> for Problem {
    fn from(failure: Failure) -> Problem {
        match failure {
            Failure::Refused(status, error) => Problem::new(status, error),
            failure => Problem::new(StatusCode::SERVICE_UNAVAILABLE, failure),
        }
    }
}

impl From<PathRejection> for Problem {
    fn from(rejection: PathRejection) -> Problem {
        Problem::bad_request(rejection.body_text())
    }
}

impl From<QueryRejection> for Problem {
    fn from(rejection: QueryRejection) -> Problem {
        Problem::bad_request(rejection.body_text())
    }
}

//! The HTTP server of workers, coordinators and the launcher, with bounds on what any client can make it hold.

pub(crate) mod body;

use crate::gateway::{Gateway, PATH_PREFIX};
use crate::guard::{guard, stranger};
use crate::settings::Security;
use axum::Router;
use axum::body::Body;
use axum::extract::{DefaultBodyLimit, Request};
use axum::response::{IntoResponse, Response};
use hyper::body::Incoming;
use hyper::header::{CONNECTION, HeaderValue};
use hyper::server::conn::http1::{self, Connection};
use hyper::service::{Service, service_fn};
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use std::convert::Infallible;
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::time::Duration;
use tarn_connectors::transport::Https;
use tarn_connectors::transport::listener::{self, Callers};
use tarn_connectors::transport::users::User;
use tokio::net::TcpListener;
use tokio::sync::{Semaphore, watch};

pub use crate::guard::MaySeeKeys;

/// In each answer of a coordinator: where they all serve HTTP, with commas between.
pub const COORDINATORS_HEADER: &str = "tarn-coordinators";

/// What a connection reads at a time, and so the most that a request's headers may take.
const BUFFER_BYTES_MAX: usize = 64 << 10;
/// For the bodies of all the requests to a port that have not been answered. Each endpoint has a room of its own.
const ROOM_BYTES: usize = 64 << 20;
/// The largest body of messages for a stream, and the largest of any other kind.
const MESSAGES_BYTES_MAX: usize = 16 << 20;
const DOCUMENT_BYTES_MAX: usize = 2 << 20;
/// From one answer to the end of the next request's headers. It is longer than clients commonly keep an idle
/// connection, so that none is closed just as it is used. The listener gives a first request far less.
const IDLE_TIMEOUT: Duration = Duration::from_secs(120);

/// Serves `routes` to those whom `security` lets in, until the future is dropped.
pub fn serve(listener: TcpListener, routes: Router, security: &Security) -> impl Future<Output = Infallible> + use<> {
    serve_callers(listener, routes, security, None, None, Exit::default())
}

/// Lets a server end without cutting a call.
#[derive(Clone, Default)]
pub struct Exit(watch::Sender<Phase>);

#[derive(Clone, Copy, Default, PartialEq)]
enum Phase {
    #[default]
    Serving,
    /// Each answer is its connection's last, so a caller that keeps one busy goes elsewhere before that is closed under it.
    Leaving,
    /// No further request is read.
    Closing,
}

impl Exit {
    /// Serves for `notice`, and then returns once every call that has been taken has its answer.
    pub async fn leave(&self, notice: Duration) {
        self.0.send_replace(Phase::Leaving);
        tokio::time::sleep(notice).await;
        self.0.send_replace(Phase::Closing);
        // Each connection has a receiver.
        self.0.closed().await;
    }

    pub(crate) fn has_begun(&self) -> bool {
        *self.0.borrow() != Phase::Serving
    }

    /// `close` has the connection end after the answer that it owes.
    async fn see_out<C: Future>(&self, connection: C, close: impl FnOnce(Pin<&mut C>)) {
        let (mut connection, mut phase) = (pin!(connection), self.0.subscribe());
        tokio::select! {
            biased;
            // Clients hang up all the time, and one that sent nonsense has been told so.
            _ = connection.as_mut() => return,
            _ = phase.wait_for(|it| *it == Phase::Closing) => close(connection.as_mut()),
        }
        connection.await;
    }
}

/// The same, over TLS if there is `https`, and with the endpoints of any `gateway` beside the routes.
pub fn serve_callers(
    listener: TcpListener,
    routes: Router,
    security: &Security,
    https: Option<Https>,
    gateway: Option<Arc<Gateway>>,
    exit: Exit,
) -> impl Future<Output = Infallible> + use<> {
    let routes = TowerToHyperService::new(routes.layer(DefaultBodyLimit::disable()));
    let room = Semaphore::new(ROOM_BYTES).into();
    let site = Arc::new(Site { routes, security: security.clone(), gateway, room, exit });
    listener::serve(listener, Callers::Clients, move |tcp, ticket| {
        if site.gateway.as_ref().is_some_and(|gateway| gateway.has_endpoints()) {
            ticket.expect_crowd();
        }
        let (site, https) = (site.clone(), https.clone());
        async move {
            let (stranger, exit) = (stranger(&site.security, &tcp)?, site.exit.clone());
            let service = service_fn(move |mut request: Request<Incoming>| {
                request.extensions_mut().insert(ticket.clone());
                site.clone().answer(stranger, request.map(Body::new))
            });
            // Otherwise a followed stream's small chunks would wait for acknowledgements. Failing that is only slower.
            let _ = tcp.set_nodelay(true);
            let mut server = http1::Builder::new();
            server.timer(TokioTimer::new()).header_read_timeout(IDLE_TIMEOUT).max_buf_size(BUFFER_BYTES_MAX);
            match https {
                Some(https) => {
                    let connection = server.serve_connection(TokioIo::new(https.accept(tcp).await?), service);
                    exit.see_out(connection, Connection::graceful_shutdown).await
                }
                // Not a `Socket`, which has no vectored writes. hyper would copy each chunk out of the readers' bounded room.
                None => {
                    exit.see_out(server.serve_connection(TokioIo::new(tcp), service), Connection::graceful_shutdown)
                        .await
                }
            }
            Ok(())
        }
    })
}

/// What one port serves.
struct Site {
    routes: TowerToHyperService<Router>,
    security: Security,
    gateway: Option<Arc<Gateway>>,
    room: Arc<Semaphore>,
    exit: Exit,
}

impl Site {
    async fn answer(self: Arc<Site>, stranger: Option<User>, request: Request) -> Result<Response, Infallible> {
        let mut response = guard(&self.security, stranger, request, |request| self.route(request)).await;
        if self.exit.has_begun() {
            response.headers_mut().insert(CONNECTION, HeaderValue::from_static("close"));
        }
        Ok(response)
    }

    /// Endpoints skip the router, which would add several allocations to each request (see `journal/serving.md`).
    async fn route(&self, request: Request) -> Response {
        match self.gateway.as_ref().filter(|_| request.uri().path().starts_with(PATH_PREFIX)) {
            Some(gateway) => gateway.serve(request).await,
            None => self.route_whole(request).await.into_response(),
        }
    }

    /// No route sees a body until all of it has come, so none can forget to bound one.
    async fn route_whole(&self, request: Request) -> Result<Response, body::Refusal> {
        let (head, body) = request.into_parts();
        // Whoever may only read, or only probe, must not be able to fill the room.
        let body = if head.method.is_safe() { Body::empty() } else { body };
        let bytes_max = if head.uri.path().starts_with("/streams/") { MESSAGES_BYTES_MAX } else { DOCUMENT_BYTES_MAX };
        let (body, _room) = body::receive(body, bytes_max, &self.room, 0).await?;
        Ok(self.routes.call(Request::from_parts(head, Body::from(body))).await.into_response())
    }
}

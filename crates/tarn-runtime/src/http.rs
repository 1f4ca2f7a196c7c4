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
use hyper::server::conn::http1;
use hyper::service::{Service, service_fn};
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;
use tarn_connectors::transport::Https;
use tarn_connectors::transport::listener::{self, Callers};
use tarn_connectors::transport::users::User;
use tokio::net::TcpListener;
use tokio::sync::Semaphore;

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
    serve_callers(listener, routes, security, None, None)
}

/// The same, over TLS if there is `https`, and with the endpoints of any `gateway` beside the routes.
pub fn serve_callers(
    listener: TcpListener,
    routes: Router,
    security: &Security,
    https: Option<Https>,
    gateway: Option<Arc<Gateway>>,
) -> impl Future<Output = Infallible> + use<> {
    let routes = TowerToHyperService::new(routes.layer(DefaultBodyLimit::disable()));
    let site = Arc::new(Site { routes, security: security.clone(), gateway, room: Semaphore::new(ROOM_BYTES).into() });
    listener::serve(listener, Callers::Clients, move |tcp, ticket| {
        if site.gateway.as_ref().is_some_and(|gateway| gateway.has_endpoints()) {
            ticket.expect_crowd();
        }
        let (site, https) = (site.clone(), https.clone());
        async move {
            let stranger = stranger(&site.security, &tcp)?;
            let service = service_fn(move |mut request: Request<Incoming>| {
                request.extensions_mut().insert(ticket.clone());
                site.clone().answer(stranger, request.map(Body::new))
            });
            // Otherwise a followed stream's small chunks would wait for acknowledgements. Failing that is only slower.
            let _ = tcp.set_nodelay(true);
            let mut server = http1::Builder::new();
            server.timer(TokioTimer::new()).header_read_timeout(IDLE_TIMEOUT).max_buf_size(BUFFER_BYTES_MAX);
            // Clients hang up all the time, and one that sent nonsense has been told so.
            let _ = match https {
                Some(https) => server.serve_connection(TokioIo::new(https.accept(tcp).await?), service).await,
                // Not a `Socket`, which has no vectored writes. hyper would copy each chunk out of the readers' bounded room.
                None => server.serve_connection(TokioIo::new(tcp), service).await,
            };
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
}

impl Site {
    async fn answer(self: Arc<Site>, stranger: Option<User>, request: Request) -> Result<Response, Infallible> {
        Ok(guard(&self.security, stranger, request, |request| self.route(request)).await)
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

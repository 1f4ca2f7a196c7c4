//! The HTTP server of workers, coordinators and the launcher, with bounds on what any client can make it hold.

use crate::guard::guarded;
use crate::settings::Security;
use axum::Router;
use hyper::server::conn::http1;
use hyper::service::{Service, service_fn};
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use std::convert::Infallible;
use std::time::Duration;
use tarn_connectors::transport::listener::{self, Callers};
use tarn_connectors::transport::{Https, Socket};
use tokio::net::TcpListener;

/// What a connection reads at a time, and so the most that a request's headers may take.
const BUFFER_BYTES_MAX: usize = 64 << 10;
/// From one answer to the end of the next request's headers. It is longer than clients commonly keep an idle
/// connection, so that none is closed just as it is used. The listener gives a first request far less.
const IDLE_TIMEOUT: Duration = Duration::from_secs(120);

/// Serves `routes` to those whom `security` lets in, until the future is dropped.
pub fn serve(listener: TcpListener, routes: Router, security: &Security) -> impl Future<Output = Infallible> + use<> {
    serve_callers(listener, routes, security, None, || false)
}

/// The same, over TLS if there is `https`, and with room for many more connections once it `has_endpoints`.
pub fn serve_callers<F: Fn() -> bool>(
    listener: TcpListener,
    routes: Router,
    security: &Security,
    https: Option<Https>,
    has_endpoints: F,
) -> impl Future<Output = Infallible> + use<F> {
    let routes = TowerToHyperService::new(guarded(routes, security));
    listener::serve(listener, Callers::Clients, move |tcp, ticket| {
        if has_endpoints() {
            ticket.expect_crowd();
        }
        let (routes, https) = (routes.clone(), https.clone());
        let service = service_fn(move |mut request: hyper::Request<_>| {
            request.extensions_mut().insert(ticket.clone());
            routes.call(request)
        });
        async move {
            // Otherwise a followed stream's small chunks would wait for acknowledgements. Failing that is only slower.
            let _ = tcp.set_nodelay(true);
            let mut server = http1::Builder::new();
            server.timer(TokioTimer::new()).header_read_timeout(IDLE_TIMEOUT).max_buf_size(BUFFER_BYTES_MAX);
            // Clients hang up all the time, and one that sent nonsense has been told so.
            let _ = match https {
                Some(https) => server.serve_connection(TokioIo::new(https.accept(tcp).await?), service).await,
                None => server.serve_connection(TokioIo::new(Socket::Plain(tcp)), service).await,
            };
            Ok(())
        }
    })
}

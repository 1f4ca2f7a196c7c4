//! A bucket's HTTP connections, in a pool for each priority.
//!
//! A connection is served by the runtime that opened it. With one pool, a restore would download through the connections that
//! uploads had left, and so at their low priority.

use crate::priority::gives_way;
use object_store::ClientOptions;
use object_store::client::{
    HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest, HttpResponse, HttpService, ReqwestConnector,
};
use std::sync::{Arc, OnceLock};

#[derive(Debug)]
pub(super) struct ByPriority;

/// Each pool is made at its first request. To make one reads all the machine's certificates, and a process that starts would
/// otherwise do so several times for each store.
#[derive(Debug)]
struct Pools {
    options: ClientOptions,
    ordinary: Pool,
    low: Pool,
}

type Pool = OnceLock<Result<HttpClient, Arc<object_store::Error>>>;

impl HttpConnector for ByPriority {
    fn connect(&self, options: &ClientOptions) -> object_store::Result<HttpClient> {
        Ok(HttpClient::new(Pools { options: options.clone(), ordinary: Pool::new(), low: Pool::new() }))
    }
}

#[async_trait::async_trait]
impl HttpService for Pools {
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let pool = if gives_way() { &self.low } else { &self.ordinary };
        match pool.get_or_init(|| ReqwestConnector::default().connect(&self.options).map_err(Arc::new)) {
            Ok(client) => client.execute(request).await,
            Err(error) => Err(HttpError::new(HttpErrorKind::InvalidRequest, error.clone())),
        }
    }
}

//! Connections to one gateway, as many as there have been requests in flight at once.
//!
//! hyper's own pool dials whenever none is idle, and then takes whichever is free first. After a stall it dialled without end.

use anyhow::Result;
use bytes::Bytes;
use http_body_util::{BodyExt, Full};
use hyper::client::conn::http1::{SendRequest, handshake};
use hyper::{Request, StatusCode};
use hyper_util::rt::TokioIo;
use parking_lot::Mutex;
use std::net::SocketAddr;
use tokio::net::TcpStream;

pub struct Pool {
    address: SocketAddr,
    idle: Mutex<Vec<SendRequest<Full<Bytes>>>>,
}

impl Pool {
    pub fn new(address: SocketAddr) -> Pool {
        Pool { address, idle: Mutex::default() }
    }

    /// Gives the status, the body and whether that is marked as the fallback.
    pub async fn post(&self, body: Bytes) -> Result<(StatusCode, Bytes, bool)> {
        let idle = std::iter::from_fn(|| self.idle.lock().pop()).find(|connection| !connection.is_closed());
        let mut connection = match idle {
            Some(connection) => connection,
            None => self.dial().await?,
        };
        connection.ready().await?;
        let request = Request::post("/serve/authorise").header("host", "localhost").body(Full::new(body))?;
        let (head, reply) = connection.send_request(request).await?.into_parts();
        let reply = reply.collect().await?.to_bytes();
        self.idle.lock().push(connection);
        Ok((head.status, reply, head.headers.contains_key("tarn-fallback")))
    }

    async fn dial(&self) -> Result<SendRequest<Full<Bytes>>> {
        let tcp = TcpStream::connect(self.address).await?;
        tcp.set_nodelay(true)?;
        let (connection, driving) = handshake(TokioIo::new(tcp)).await?;
        tokio::spawn(driving);
        Ok(connection)
    }
}

//! A connection to one broker, for requests that the standard client has no good way to make.

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use kafka_protocol::messages::{RequestHeader, ResponseHeader};
use kafka_protocol::protocol::{Decodable, Encodable, HeaderVersion, Request};
use std::io::{ErrorKind, Read, Write};
use std::net::{TcpStream, ToSocketAddrs};
use std::time::Duration;

/// After this a broker is taken to be away.
const SILENCE: Duration = Duration::from_secs(5);
/// After this it may be, and its partitions may have another leader.
const DOUBT: Duration = Duration::from_millis(500);

/// It connects when it is first used, and again after any failure.
pub struct Line {
    address: (String, u16),
    stream: Option<TcpStream>,
}

impl Line {
    pub fn new(host: &str, port: u16) -> Line {
        Line { address: (host.to_owned(), port), stream: None }
    }

    /// While no answer comes, it asks now and then whether one `is_wanted` still.
    pub fn call<R: Request>(&mut self, request: &R, version: i16, is_wanted: impl Fn() -> bool) -> Result<R::Response> {
        let mut stream = self.stream.take().map_or_else(|| self.connect(), Ok)?;
        let header = RequestHeader::default().with_request_api_key(R::KEY).with_request_api_version(version);
        let size_bytes = header.compute_size(R::header_version(version))? + request.compute_size(version)?;
        let mut frame = (size_bytes as u32).to_be_bytes().to_vec();
        header.encode(&mut frame, R::header_version(version))?;
        request.encode(&mut frame, version)?;
        stream.write_all(&frame)?;

        stream.set_read_timeout(Some(DOUBT))?;
        while stream.peek(&mut [0]).is_err_and(|error| error.kind() == ErrorKind::WouldBlock) {
            ensure!(is_wanted(), "{}:{} does not answer", self.address.0, self.address.1);
        }
        stream.set_read_timeout(Some(SILENCE))?;
        let (mut size, mut answer) = ([0; 4], Vec::new());
        stream.read_exact(&mut size)?;
        (&stream).take(u32::from_be_bytes(size).into()).read_to_end(&mut answer)?;
        let mut answer = Bytes::from(answer);
        ResponseHeader::decode(&mut answer, R::Response::header_version(version))?;
        let response = R::Response::decode(&mut answer, version)?;
        self.stream = Some(stream);
        Ok(response)
    }

    fn connect(&self) -> Result<TcpStream> {
        let address = self.address.to_socket_addrs()?.next().context("a broker's host has no address")?;
        let stream = TcpStream::connect_timeout(&address, DOUBT)?;
        stream.set_nodelay(true)?;
        stream.set_write_timeout(Some(SILENCE))?;
        Ok(stream)
    }
}

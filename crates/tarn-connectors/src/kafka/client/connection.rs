//! One connection to one broker, which carries one request at a time.

use super::failure::{Attempt, Failure, check};
use super::releases::{digest_of_release, flaw_in_transactions, has_transaction_protocol_2, may_hang_transactions};
use super::vigil::Vigil;
use crate::Error;
use crate::kafka::Options;
use crate::kafka::usage::{Total, Traffic};
use crate::lost_packets::Watched;
use bytes::{Buf, BufMut, Bytes};
use futures::FutureExt;
use kafka_protocol::messages::*;
use kafka_protocol::protocol::{Decodable, Encodable, HeaderVersion, Request, StrBytes};
use std::any::Any;
use std::collections::HashMap;
use std::io;
use std::ops::RangeInclusive;
use std::os::fd::{AsRawFd, RawFd};
use std::time::Duration;
use tokio::io::{AsyncBufReadExt, AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, BufReader};
use tokio::net::TcpStream;
use tokio::time::{Instant, sleep_until};

/// More than a broker sends, and less than what the first bytes of TLS or HTTP mean when they are read as a length.
const RESPONSE_BYTES_MAX: usize = 256 << 20;
/// Fewer than the bytes of any greeting. They last for over half a minute.
const PRODS_MAX: usize = 26;

/// A request, and the versions of it that this client is written for. Kafka 3.1 has the lowest of each.
pub trait Api: Request<Response: Send> + Sync + Any {
    const SPOKEN: RangeInclusive<i16>;

    /// The highest of them that means what this very request is meant to. Those of transaction protocol 2 may be used
    /// in a transaction only once the cluster has enabled it.
    fn version_max(&self, _has_protocol_2: bool) -> i16 {
        *Self::SPOKEN.end()
    }

    const TRAFFIC: Traffic = match Self::KEY {
        ProduceRequest::KEY => Traffic::Produce,
        FetchRequest::KEY => Traffic::Fetch,
        CreatePartitionsRequest::KEY | CreateTopicsRequest::KEY | DeleteTopicsRequest::KEY => Traffic::Mutation,
        _ => Traffic::Other,
    };

    /// Whether it changes nothing, and so may be sent twice.
    const IS_READ: bool = matches!(
        Self::KEY,
        DescribeClusterRequest::KEY
            | DescribeConfigsRequest::KEY
            | DescribeProducersRequest::KEY
            | FetchRequest::KEY
            | FindCoordinatorRequest::KEY
            | ListOffsetsRequest::KEY
            | MetadataRequest::KEY
            | OffsetFetchRequest::KEY
            | OffsetForLeaderEpochRequest::KEY
    );

    /// For how long it asks the broker to hold it while there is nothing to give.
    fn hold(&self) -> Duration {
        let fetch = (self as &dyn Any).downcast_ref::<FetchRequest>();
        Duration::from_millis(fetch.map_or(0, |fetch| fetch.max_wait_ms as u64))
    }

    /// How long the broker wants no more such requests, because of a quota.
    fn throttle_time_ms(_: &Self::Response) -> i32 {
        0
    }
}

macro_rules! spoken {
    ($($request:ty: $versions:expr,)*) => {
        $(impl Api for $request {
            const SPOKEN: RangeInclusive<i16> = $versions;

            fn throttle_time_ms(response: &Self::Response) -> i32 {
                response.throttle_time_ms
            }
        })*
    };
}

spoken! {
    AddPartitionsToTxnRequest: 3..=3,
    ApiVersionsRequest: 3..=3,
    CreatePartitionsRequest: 2..=3,
    CreateTopicsRequest: 5..=7,
    DeleteRecordsRequest: 2..=2,
    DeleteTopicsRequest: 6..=6,
    DescribeClusterRequest: 1..=1,
    DescribeConfigsRequest: 4..=4,
    DescribeProducersRequest: 0..=0,
    FetchRequest: 13..=16,
    FindCoordinatorRequest: 4..=6,
    InitProducerIdRequest: 4..=5,
    ListOffsetsRequest: 6..=9,
    ListTransactionsRequest: 0..=0,
    MetadataRequest: 10..=12,
    OffsetCommitRequest: 8..=9,
    OffsetFetchRequest: 7..=7,
    OffsetForLeaderEpochRequest: 4..=4,
}

// Logging in is never throttled.
impl Api for SaslAuthenticateRequest {
    const SPOKEN: RangeInclusive<i16> = 2..=2;
}

impl Api for SaslHandshakeRequest {
    const SPOKEN: RangeInclusive<i16> = 1..=1;
}

impl Api for ProduceRequest {
    const SPOKEN: RangeInclusive<i16> = 9..=13;

    /// Version 13 has topics' ids instead of their names. No transaction gives ids, and a tripwire has none to give.
    fn version_max(&self, has_protocol_2: bool) -> i16 {
        match self.topic_data.iter().all(|topic| !topic.topic_id.is_nil()) {
            true => 13,
            false if has_protocol_2 => 12,
            false => 11,
        }
    }

    fn throttle_time_ms(response: &ProduceResponse) -> i32 {
        response.throttle_time_ms
    }
}

impl Api for EndTxnRequest {
    const SPOKEN: RangeInclusive<i16> = 3..=5;

    /// Only a fence aborts, and from version 5 on that would use up the epoch that it is meant to announce.
    fn version_max(&self, has_protocol_2: bool) -> i16 {
        match self.committed {
            true if has_protocol_2 => 5,
            true => 4,
            false => 3,
        }
    }

    fn throttle_time_ms(response: &EndTxnResponse) -> i32 {
        response.throttle_time_ms
    }
}

trait Stream: AsyncRead + AsyncWrite + Send + Unpin {}
impl<S: AsyncRead + AsyncWrite + Send + Unpin> Stream for S {}

/// After a failure, or a call that was dropped half way, it must not be used again.
pub struct Connection {
    _watched: Watched,
    address: String,
    stream: BufReader<Box<dyn Stream>>,
    /// That of `stream`.
    socket: RawFd,
    /// What is left of a request whose first bytes have been sent as [prods](Vigil::prods).
    prod: Bytes,
    client_id: StrBytes,
    correlation_id: i32,
    /// The broker's versions of each request, by its key.
    versions: HashMap<i16, RangeInclusive<i16>>,
    has_protocol_2: bool,
    /// A digest of what the broker supports, which changes when it is given another release.
    pub release: u64,
    /// When the broker will want a new login.
    expires_at: Option<Instant>,
    muted_until: Option<Instant>,
    is_transactional: bool,
    trusts_transactions: bool,
}

impl Connection {
    /// Connects, learns the broker's versions, and logs in.
    pub async fn open(address: &str, options: &Options) -> Attempt<Connection> {
        let tcp = TcpStream::connect(address).await.map_err(|error| lost(address, error))?;
        Total::Connections.add(1);
        tcp.set_nodelay(true).map_err(|error| lost(address, error))?;
        let _watched = Watched::to_broker(&tcp, address);
        let socket = tcp.as_raw_fd();
        let stream: Box<dyn Stream> = match &options.tls {
            Some(tls) => Box::new(tls.connect(address, tcp).await?),
            None => Box::new(tcp),
        };
        let mut connection = Connection {
            _watched,
            address: address.to_owned(),
            stream: BufReader::new(stream),
            socket,
            prod: Bytes::new(),
            client_id: options.client_id.clone().into(),
            correlation_id: 0,
            versions: HashMap::from([(ApiVersionsRequest::KEY, ApiVersionsRequest::SPOKEN)]),
            has_protocol_2: false,
            release: 0,
            expires_at: None,
            muted_until: None,
            is_transactional: options.is_transactional,
            trusts_transactions: options.trusts_transactions,
        };
        connection.learn_versions().await?;
        if let Some(login) = &options.login {
            let lifetime = login.log_in(&mut connection).await?;
            connection.expires_at = lifetime.and_then(|lifetime| Instant::now().checked_add(lifetime / 2));
        }
        Ok(connection)
    }

    /// Also serves to show the broker that the connection is still wanted.
    pub async fn learn_versions(&mut self) -> Attempt<()> {
        let response = self.send(&greeting()).await?;
        check(response.error_code, format_args!("list the versions that {} speaks", self.address))?;
        // Any broker may become a transaction's coordinator, also one that is upgraded while the job runs.
        self.vet_release(&response)?;
        self.has_protocol_2 = has_transaction_protocol_2(&response);
        self.release = digest_of_release(&response);
        self.versions.extend(response.api_keys.iter().map(|api| (api.api_key, api.min_version..=api.max_version)));
        Ok(())
    }

    fn vet_release(&self, response: &ApiVersionsResponse) -> Attempt<()> {
        if self.trusts_transactions {
            return Ok(());
        }
        if may_hang_transactions(response) {
            return Err(Failure::suspect(format!(
                "the Kafka broker {} speaks as a release before 3.8, which may never finish a transaction once a broker \
                 has failed (KAFKA-16352), so a sink could stop for good; upgrade Kafka. If it has that fix or is not \
                 Apache Kafka, or to accept the risk, add --kafka-option trust.transactions=true",
                self.address
            )));
        }
        if let Some(flaw) = flaw_in_transactions(response).filter(|_| self.is_transactional) {
            return Err(Failure::suspect(format!(
                "the Kafka broker {} {flaw}, so sink=transactional could double or lose output; use the default sink. If \
                 this release has been mended, or to stop a job so as to change its sink, add --kafka-option \
                 trust.transactions=true",
                self.address
            )));
        }
        Ok(())
    }

    /// Whether it has neither been closed nor expired while it was idle.
    pub fn is_usable(&mut self) -> bool {
        self.stream.fill_buf().now_or_never().is_none() && self.expires_at.is_none_or(|at| Instant::now() < at)
    }

    /// Until when the broker reads nothing from it, if it has broken a quota.
    pub fn muted_until(&self) -> Option<Instant> {
        self.muted_until.filter(|until| *until > Instant::now())
    }

    /// Whether it must be [made ready](Connection::finish_prod) before its next request.
    pub fn is_prodded(&self) -> bool {
        !self.prod.is_empty()
    }

    /// Sends the rest of the request that prods have begun, and drops its answer.
    pub async fn finish_prod(&mut self) -> Attempt<()> {
        let rest = std::mem::take(&mut self.prod);
        Total::OtherRequests.add(1);
        self.exchange(&rest, None).await.map(drop).map_err(|error| lost(&self.address, error))
    }

    /// For a handshake, during which the broker takes no other request.
    pub async fn send<R: Api>(&mut self, request: &R) -> Attempt<R::Response> {
        self.send_under(request, None).await
    }

    pub async fn send_under<R: Api>(&mut self, request: &R, vigil: Option<Vigil<'_>>) -> Attempt<R::Response> {
        assert!(!self.is_prodded(), "a request does not begin within another");
        let version = self.version::<R>()?.min(request.version_max(self.has_protocol_2));
        self.correlation_id = self.correlation_id.wrapping_add(1);
        let frame = encode(request, version, self.correlation_id, &self.client_id)
            .map_err(|error| Failure::Final(Error::fatal(format!("a request to Kafka cannot be encoded: {error}"))))?;
        total_for(request).add(1);
        let response = self.exchange(&frame, vigil).await.map_err(|error| lost(&self.address, error))?;
        let response = self.decode::<R>(response, version).map_err(|error| lost(&self.address, error))?;
        if let Ok(throttle_ms @ 1..) = u64::try_from(R::throttle_time_ms(&response)) {
            let throttle = Duration::from_millis(throttle_ms);
            R::TRAFFIC.note_throttle(throttle);
            self.muted_until = Some(Instant::now() + throttle);
        }
        Ok(response)
    }

    fn version<R: Api>(&self) -> Attempt<i16> {
        let shared = self.versions.get(&R::KEY).and_then(|theirs| {
            let highest = *theirs.end().min(R::SPOKEN.end());
            (theirs.contains(&highest) && R::SPOKEN.contains(&highest)).then_some(highest)
        });
        shared.ok_or_else(|| {
            let (address, key, ours) = (&self.address, R::KEY, R::SPOKEN);
            Failure::Final(Error::fatal(format!(
                "the Kafka broker {address} has none of versions {ours:?} of request {key}; Tarn needs Kafka 3.8 or later"
            )))
        })
    }

    async fn exchange(&mut self, frame: &[u8], vigil: Option<Vigil<'_>>) -> io::Result<Bytes> {
        let Connection { stream, socket, prod, client_id, .. } = self;
        let Some(vigil) = vigil else {
            stream.write_all(frame).await?;
            stream.flush().await?;
            return read_frame(stream).await;
        };
        let (reader, mut writer) = tokio::io::split(stream);
        let write = async {
            writer.write_all(frame).await?;
            writer.flush().await?;
            // The request is never finished here, so its answer cannot follow the one that is awaited.
            for at in vigil.prods().take(PRODS_MAX) {
                sleep_until(at).await;
                if prod.is_empty() {
                    let version = *ApiVersionsRequest::SPOKEN.end();
                    *prod = encode(&greeting(), version, 0, client_id).map_err(io::Error::other)?.into();
                }
                let count = writer.write(&prod[..1]).await?;
                prod.advance(count);
                writer.flush().await?;
            }
            std::future::pending().await
        };
        tokio::select! {
            biased;
            response = read_frame(reader) => response,
            failure = write => failure,
            () = vigil.await_healed_cut(*socket) => Err(io::Error::other("it was out of reach for a while")),
        }
    }

    fn decode<R: Api>(&self, mut response: Bytes, version: i16) -> anyhow::Result<R::Response> {
        let header = ResponseHeader::decode(&mut response, R::Response::header_version(version))?;
        anyhow::ensure!(header.correlation_id == self.correlation_id, "it answered another request");
        R::Response::decode(&mut response, version)
    }
}

fn greeting() -> ApiVersionsRequest {
    let request = ApiVersionsRequest::default().with_client_software_name("tarn".into());
    request.with_client_software_version(env!("CARGO_PKG_VERSION").into())
}

fn encode<R: Api>(request: &R, version: i16, correlation_id: i32, client_id: &StrBytes) -> anyhow::Result<Vec<u8>> {
    let header = RequestHeader::default()
        .with_request_api_key(R::KEY)
        .with_request_api_version(version)
        .with_correlation_id(correlation_id)
        .with_client_id(Some(client_id.clone()));
    let size_bytes = header.compute_size(R::header_version(version))? + request.compute_size(version)?;
    let mut frame = Vec::with_capacity(4 + size_bytes);
    frame.put_i32(size_bytes.try_into()?);
    header.encode(&mut frame, R::header_version(version))?;
    request.encode(&mut frame, version)?;
    Ok(frame)
}

async fn read_frame(mut stream: impl AsyncRead + Unpin) -> io::Result<Bytes> {
    let size_bytes = stream.read_u32().await? as usize;
    if size_bytes > RESPONSE_BYTES_MAX {
        return Err(io::Error::other("its answer is not Kafka's; check the port and security.protocol"));
    }
    let mut response = Vec::with_capacity(size_bytes);
    let mut body = stream.take(size_bytes as u64);
    while response.len() < size_bytes {
        if body.read_buf(&mut response).await? == 0 {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
    }
    Ok(response.into())
}

fn total_for<R: Api>(request: &R) -> Total {
    let is_ledger = |name: &str| name.starts_with("tarn-") && name.ends_with("-ledger");
    let produce = (request as &dyn Any).downcast_ref::<ProduceRequest>();
    match R::KEY {
        _ if produce.is_some_and(|it| it.topic_data.iter().any(|topic| is_ledger(&topic.name))) => {
            Total::LedgerRequests
        }
        ProduceRequest::KEY => Total::OutputRequests,
        FetchRequest::KEY => Total::FetchRequests,
        MetadataRequest::KEY => Total::MetadataRequests,
        ListOffsetsRequest::KEY => Total::ListOffsetsRequests,
        OffsetCommitRequest::KEY => Total::OffsetCommitRequests,
        InitProducerIdRequest::KEY | AddPartitionsToTxnRequest::KEY | EndTxnRequest::KEY => Total::TransactionRequests,
        _ => Total::OtherRequests,
    }
}

/// The failure of a connection.
pub fn lost(address: &str, why: impl std::fmt::Display) -> Failure {
    Failure::Stale(format!("cannot talk to the Kafka broker {address}: {why}"))
}

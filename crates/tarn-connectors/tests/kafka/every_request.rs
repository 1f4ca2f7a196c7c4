//! One fault at each request of a sink, the ledger and a reader.

use crate::Job;
use crate::conformance::{Streams, persistence};
use crate::saboteur::{Fault, Target};
use crate::servers::Servers;
use crate::slow::rewrite;
use kafka_protocol::ResponseError::*;
use kafka_protocol::messages::*;
use std::net::SocketAddr;

/// Has an answer name the proxy as its broker, and gives each of its parts the error `code`.
fn tamper(proxy: SocketAddr, request: &[u8], answer: Vec<u8>, code: Option<i16>) -> Vec<u8> {
    let (version, port) = (request[7].into(), i32::from(proxy.port()));
    let spoil = |error_code: &mut i16| *error_code = code.unwrap_or(*error_code);
    macro_rules! each_partition {
        ($kind:ty, $topics:ident, $partitions:ident, $code:ident) => {
            rewrite(answer, version, |it: &mut $kind| {
                it.$topics.iter_mut().flat_map(|topic| &mut topic.$partitions).for_each(|it| spoil(&mut it.$code))
            })
        };
    }
    match ApiKey::try_from(i16::from(request[5])).unwrap() {
        ApiKey::Metadata => rewrite(answer, version, |it: &mut MetadataResponse| {
            it.brokers.iter_mut().for_each(|broker| broker.port = port);
            it.topics.iter_mut().for_each(|topic| spoil(&mut topic.error_code));
        }),
        ApiKey::FindCoordinator => rewrite(answer, version, |it: &mut FindCoordinatorResponse| {
            it.coordinators[0].port = port;
            spoil(&mut it.coordinators[0].error_code);
        }),
        _ if code.is_none() => answer,
        ApiKey::Produce => each_partition!(ProduceResponse, responses, partition_responses, error_code),
        ApiKey::Fetch => each_partition!(FetchResponse, responses, partitions, error_code),
        ApiKey::ListOffsets => each_partition!(ListOffsetsResponse, topics, partitions, error_code),
        ApiKey::DescribeProducers => each_partition!(DescribeProducersResponse, topics, partitions, error_code),
        ApiKey::AddPartitionsToTxn => each_partition!(
            AddPartitionsToTxnResponse,
            results_by_topic_v3_and_below,
            results_by_partition,
            partition_error_code
        ),
        ApiKey::InitProducerId => rewrite(answer, version, |it: &mut InitProducerIdResponse| spoil(&mut it.error_code)),
        ApiKey::EndTxn => rewrite(answer, version, |it: &mut EndTxnResponse| spoil(&mut it.error_code)),
        ApiKey::DescribeConfigs => {
            rewrite(answer, version, |it: &mut DescribeConfigsResponse| spoil(&mut it.results[0].error_code))
        }
        _ => answer,
    }
}

async fn sweep(sink: &'static str) {
    let servers = Servers::start("kafka", &[]);
    let job = Job { options: vec![("sink", sink)], ..Job::on(&servers.endpoints) };
    // An open transaction holds up the readers of its partition.
    job.outsider.create_topic(job.output(0), 64, &[]);
    tarn_connectors::Input::pin(&job.claim().await, job.output(0)).await.unwrap();
    let errors = [UnknownServerError, RequestTimedOut, NotLeaderOrFollower, TopicAuthorizationFailed];
    let scenario = async |task, proxy: SocketAddr| {
        let clients = Job { brokers: proxy.to_string(), ..job.clone() }.connect(job.identity.clone());
        persistence::write_and_read(clients, job.output(0), task).await
    };
    // The broker's first transaction takes many more requests.
    persistence::write(&job.process(), 100_000).await;
    let target = Target { rewrite: Some(tamper), ..Target::at(&servers.endpoints) };
    target.sweep(errors.map(|error| Fault::Code(error.code())), scenario).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn any_one_fault_at_any_request_is_overcome_with_the_default_sink() {
    sweep("idempotent").await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn any_one_fault_at_any_request_is_overcome_with_transactions() {
    sweep("transactional").await;
}

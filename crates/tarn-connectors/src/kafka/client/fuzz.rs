//! Any bytes at all, as a broker's answer to each request, in each version that Tarn speaks.

use super::connection::Api;
use bytes::Bytes;
use kafka_protocol::messages::*;
use kafka_protocol::protocol::{Decodable, Encodable, HeaderVersion};
use tarn_fuzz::Fuzz;

/// A decoder of one version of one answer, and the simplest bytes that it accepts.
type Target = (Box<dyn Fn(Bytes) -> bool>, Vec<u8>);

fn targets<R: Api<Response: Default>>() -> Vec<Target> {
    let target = |version| -> Target {
        let (header_version, mut example) = (R::Response::header_version(version), Vec::new());
        ResponseHeader::default().encode(&mut example, header_version).unwrap();
        R::Response::default().encode(&mut example, version).unwrap();
        // Room for the elements of lists that a mutation makes longer: with nothing in them, or with nulls.
        example.extend([0, 1].repeat(50));
        let decode = move |mut bytes: Bytes| {
            ResponseHeader::decode(&mut bytes, header_version).is_ok()
                && R::Response::decode(&mut bytes, version).is_ok()
        };
        (Box::new(decode), example)
    };
    R::SPOKEN.map(target).collect()
}

#[test]
fn responses() {
    let all = [
        targets::<AddPartitionsToTxnRequest>(),
        targets::<ApiVersionsRequest>(),
        targets::<CreatePartitionsRequest>(),
        targets::<CreateTopicsRequest>(),
        targets::<DeleteRecordsRequest>(),
        targets::<DeleteTopicsRequest>(),
        targets::<EndTxnRequest>(),
        targets::<FetchRequest>(),
        targets::<FindCoordinatorRequest>(),
        targets::<InitProducerIdRequest>(),
        targets::<ListOffsetsRequest>(),
        targets::<MetadataRequest>(),
        targets::<OffsetCommitRequest>(),
        targets::<ProduceRequest>(),
        targets::<SaslAuthenticateRequest>(),
        targets::<SaslHandshakeRequest>(),
    ];
    let all: Vec<Target> = all.into_iter().flatten().collect();
    let examples = (0..).zip(&all).map(|(number, (_, example))| [&example[..], &[number]].concat());
    Fuzz::new("Kafka responses").examples(examples).run(|input| {
        let Some((number, response)) = input.split_last() else { return false };
        all[usize::from(*number) % all.len()].0(Bytes::copy_from_slice(response))
    });
}

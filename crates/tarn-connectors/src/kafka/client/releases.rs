//! The releases of Kafka whose transactions are known to hang, or to double or lose output. A broker does not tell its release, but
//! each supports a higher level of the feature `metadata.version` than the last.

use kafka_protocol::messages::{ApiKey, ApiVersionsResponse};
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};

/// The first that is sure to have the fix for KAFKA-16352.
const LEVEL_OF_3_8: i16 = 20;
/// For a broker that tells no level, such as one that uses ZooKeeper.
const PRODUCE_VERSION_OF_3_8: i16 = 11;
/// No later release is known to have the fix for KAFKA-20734.
const LEVEL_OF_4_3: i16 = 30;

pub fn has_transaction_protocol_2(broker: &ApiVersionsResponse) -> bool {
    broker.finalized_features.iter().any(|it| it.name == *"transaction.version" && it.max_version_level >= 2)
}

fn level(broker: &ApiVersionsResponse) -> Option<i16> {
    broker.supported_features.iter().find(|it| it.name == *"metadata.version").map(|it| it.max_version)
}

/// The same for all the connections to one broker, until it is replaced by another release or another maker's.
pub fn digest_of_release(broker: &ApiVersionsResponse) -> u64 {
    let versions = Vec::from_iter(broker.api_keys.iter().map(|it| (it.api_key, it.min_version, it.max_version)));
    BuildHasherDefault::<DefaultHasher>::default().hash_one((level(broker), versions))
}

/// Whether its coordinator may never finish a transaction, after another broker has failed. Every sink fences with one.
pub fn may_hang_transactions(broker: &ApiVersionsResponse) -> bool {
    let produce = broker.api_keys.iter().find(|it| it.api_key == ApiKey::Produce as i16);
    let speaks_as_older = produce.is_some_and(|it| it.max_version < PRODUCE_VERSION_OF_3_8);
    level(broker).map_or(speaks_as_older, |level| level < LEVEL_OF_3_8)
}

/// Why the transactional sink must not be used with this broker, as words that follow its name.
pub fn flaw_in_transactions(broker: &ApiVersionsResponse) -> Option<&'static str> {
    if level(broker).is_some_and(|level| level >= LEVEL_OF_4_3) {
        Some("is of release 4.3 or later, which may leave a partition out of a transaction (KAFKA-20734)")
    } else if !has_transaction_protocol_2(broker) {
        Some("does not have transaction.version 2, of Kafka 4.0, and so may commit half of a transaction")
    } else {
        None
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use kafka_protocol::messages::api_versions_response::{ApiVersion, FinalizedFeatureKey, SupportedFeatureKey};

    fn flaw(metadata_level: i16, protocol: Option<i16>) -> Option<&'static str> {
        let supported = SupportedFeatureKey::default().with_name("metadata.version".into());
        let finalized = FinalizedFeatureKey::default().with_name("transaction.version".into());
        let broker = ApiVersionsResponse::default()
            .with_supported_features(vec![supported.with_max_version(metadata_level)])
            .with_finalized_features(Vec::from_iter(protocol.map(|level| finalized.with_max_version_level(level))));
        flaw_in_transactions(&broker)
    }

    #[test]
    fn releases_before_3_8_are_known_by_their_level_or_else_by_their_requests() {
        let may_hang = |level: Option<i16>, (fetch, produce)| {
            let feature = SupportedFeatureKey::default().with_name("metadata.version".into());
            let api = |key: ApiKey, version| ApiVersion::default().with_api_key(key as i16).with_max_version(version);
            let apis = vec![api(ApiKey::Fetch, fetch), api(ApiKey::Produce, produce)];
            let features = Vec::from_iter(level.map(|level| feature.with_max_version(level)));
            may_hang_transactions(&ApiVersionsResponse::default().with_supported_features(features).with_api_keys(apis))
        };
        let (v3_4, v3_7, v3_8, v3_9, v4_4) = ((13, 9), (16, 10), (16, 11), (17, 11), (18, 13));
        assert_eq!([may_hang(None, v3_4), may_hang(Some(8), v3_4)], [true; 2]);
        assert_eq!([may_hang(None, v3_7), may_hang(Some(19), v3_7)], [true; 2]);
        assert_eq!([may_hang(None, v3_8), may_hang(Some(20), v3_8)], [false; 2]);
        assert_eq!([may_hang(None, v3_9), may_hang(Some(33), v4_4)], [false; 2]);
    }

    #[test]
    fn transactions_are_trusted_from_protocol_2_up_to_release_4_2() {
        assert_eq!([flaw(25, Some(2)), flaw(29, Some(2))], [None, None]);
        assert!([flaw(21, None), flaw(29, Some(1))].iter().all(|it| it.unwrap().contains("transaction.version")));
        assert!([flaw(30, Some(2)), flaw(33, Some(2))].iter().all(|it| it.unwrap().contains("KAFKA-20734")));
    }
}

//! Reading the settings of brokers and topics.

use super::failure::{Attempt, Failure, check, only};
use super::{Client, Topic};
use crate::Result;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use kafka_protocol::ResponseError;
use kafka_protocol::messages::describe_configs_request::DescribeConfigsResource;
use kafka_protocol::messages::{DescribeConfigsRequest, DescribeConfigsResponse};
use std::collections::BTreeMap;

const TOPIC: i8 = 2;
const BROKER: i8 = 4;
/// Only a broker itself knows its settings, and any one of them may be frozen.
const BROKERS_ASKED: usize = 3;

/// Settings by name, or `None` if this client may not read them.
type Settings = Option<BTreeMap<String, String>>;

impl Client {
    /// Those of `names` that a broker has. The brokers are taken to agree.
    pub async fn broker_settings(&self, names: &[&'static str]) -> Result<Settings> {
        self.retry(|| async {
            self.refresh().await?;
            let ask = async |broker: super::Broker| {
                settings_in(self.send(&broker, &request(BROKER, broker.id.to_string(), names)).await?, "a broker")
            };
            let mut asked = FuturesUnordered::from_iter(self.brokers().into_iter().take(BROKERS_ASKED).map(ask));
            let mut outcome = Err(Failure::Stale("Kafka lists no broker".into()));
            while outcome.is_err()
                && let Some(answer) = asked.next().await
            {
                outcome = answer;
            }
            outcome
        })
        .await
    }

    /// Those of `names` that the topic has.
    pub async fn topic_settings(&self, topic: &Topic, names: &[&'static str]) -> Result<Settings> {
        let request = request(TOPIC, topic.name.to_string(), names);
        self.retry(|| async { settings_in(self.ask_any(&request).await?, topic) }).await
    }
}

fn request(kind: i8, name: String, names: &[&'static str]) -> DescribeConfigsRequest {
    let resource = DescribeConfigsResource::default().with_resource_type(kind).with_resource_name(name.into());
    let names = names.iter().map(|name| (*name).into()).collect();
    DescribeConfigsRequest::default().with_resources(vec![resource.with_configuration_keys(Some(names))])
}

fn settings_in(response: DescribeConfigsResponse, of: impl std::fmt::Display) -> Attempt<Settings> {
    let result = only(response.results)?;
    if let Some(ResponseError::ClusterAuthorizationFailed | ResponseError::TopicAuthorizationFailed) =
        ResponseError::try_from_code(result.error_code)
    {
        return Ok(None);
    }
    check(result.error_code, format_args!("tell the settings of {of}"))?;
    let settings = result.configs.into_iter().filter_map(|it| Some((it.name.to_string(), it.value?.to_string())));
    Ok(Some(settings.collect()))
}

//! Reading the settings of brokers and topics.

use super::failure::{Attempt, Failure, check, only};
use super::{Client, Topic};
use crate::Result;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use kafka_protocol::ResponseError;
use kafka_protocol::messages::DescribeConfigsRequest;
use kafka_protocol::messages::describe_configs_request::DescribeConfigsResource;
use kafka_protocol::messages::describe_configs_response::DescribeConfigsResult;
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
                let response = self.send(&broker, &request(BROKER, [broker.id.to_string()], names)).await?;
                settings_in(&only(response.results)?, "a broker")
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
        Ok(self.settings_of_each(std::slice::from_ref(topic), names).await?.remove(0))
    }

    /// The same for each of these topics, in one request.
    pub async fn settings_of_each(&self, topics: &[Topic], names: &[&'static str]) -> Result<Vec<Settings>> {
        if topics.is_empty() {
            return Ok(Vec::new());
        }
        let request = request(TOPIC, topics.iter().map(|topic| topic.name.to_string()), names);
        self.retry(|| async {
            // A broker puts the topics that the client may not describe last.
            let results = self.ask_any(&request).await?.results;
            let result_for = |topic: &Topic| only(results.iter().filter(|it| it.resource_name == *topic.name));
            topics.iter().map(|topic| settings_in(result_for(topic)?, topic)).collect()
        })
        .await
    }
}

fn request(kind: i8, resources: impl IntoIterator<Item = String>, names: &[&'static str]) -> DescribeConfigsRequest {
    let keys = Some(names.iter().map(|name| (*name).into()).collect());
    let resource = DescribeConfigsResource::default().with_resource_type(kind).with_configuration_keys(keys);
    let resources = resources.into_iter().map(|name| resource.clone().with_resource_name(name.into()));
    DescribeConfigsRequest::default().with_resources(resources.collect())
}

fn settings_in(result: &DescribeConfigsResult, of: impl std::fmt::Display) -> Attempt<Settings> {
    if let Some(ResponseError::ClusterAuthorizationFailed | ResponseError::TopicAuthorizationFailed) =
        ResponseError::try_from_code(result.error_code)
    {
        return Ok(None);
    }
    check(result.error_code, format_args!("tell the settings of {of}"))?;
    let settings = result.configs.iter().filter_map(|it| Some((it.name.to_string(), it.value.as_ref()?.to_string())));
    Ok(Some(settings.collect()))
}

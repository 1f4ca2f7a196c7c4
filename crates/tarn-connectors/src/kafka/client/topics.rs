//! Creating topics: what Tarn asks for, and what it does without where a managed service refuses that.

use super::failure::{check, only};
use super::metadata::Layout;
use super::{Client, Topic, placement, random_below};
use crate::Result;
use kafka_protocol::ResponseError;
use kafka_protocol::messages::CreateTopicsRequest;
use kafka_protocol::messages::create_topics_request::{
    CreatableReplicaAssignment, CreatableTopic, CreatableTopicConfig,
};
use std::sync::Arc;
use std::time::Duration;

const REPLICAS_WANTED: usize = 3;
pub const IN_SYNC_MIN: &str = "min.insync.replicas";
pub const UNCLEAN_ELECTIONS: &str = "unclean.leader.election.enable";
const DEFAULT_REPLICAS: &str = "default.replication.factor";
const TIMESTAMP_TYPE: &str = "message.timestamp.type";
const MIB: u64 = 1 << 20;

/// How a topic is to be created. In each of them, what is acknowledged survives the loss of a broker.
pub enum TopicSettings {
    /// Otherwise as the brokers' defaults say.
    Default,
    /// The same, but it refuses timestamps older than `age_limit`.
    Guarded { age_limit: Duration },
    /// Messages stay until [`Client::delete_before`].
    Kept { partitions: u32 },
    /// The same, with twice as many partitions if there are enough brokers for it to be [paired](Layout::is_paired).
    Paired { pairs: u32 },
    /// Of each key only the last message stays. It refuses timestamps older than `age_limit`. It has so many `partitions`,
    /// unless there is a `placement` and Kafka allows that.
    Compacted { partitions: u32, placement: Option<Vec<Vec<i32>>>, age_limit: Duration },
}

/// A topic that is yet to be created.
struct Design {
    /// What Tarn cannot do without.
    needed: CreatableTopic,
    /// The other settings, each with its values from the best down.
    preferred: Vec<(&'static str, Vec<String>)>,
    /// Each partition's replicas, unless the brokers are to choose.
    placement: Option<Vec<Vec<i32>>>,
}

impl Design {
    /// A topic that survives the loss of a broker, if there are enough. With -1 the brokers choose how many partitions it has.
    fn replicated(topic: &Topic, partitions: i32, replicas: usize, in_sync: usize) -> Design {
        let named = CreatableTopic::default().with_name(topic.name.clone());
        let needed = named.with_num_partitions(partitions).with_replication_factor(replicas as i16);
        let design = Design { needed, preferred: Vec::new(), placement: None };
        let design = design.prefer(IN_SYNC_MIN, [in_sync]).prefer(UNCLEAN_ELECTIONS, [false]);
        // Kafka acknowledges before it syncs, and counts on other replicas to outlive a power cut.
        if replicas == 1 { design.prefer("flush.messages", [1]) } else { design }
    }

    fn need(self, name: &'static str, value: impl ToString) -> Design {
        Design { needed: with_setting(self.needed, name, &value.to_string()), ..self }
    }

    fn prefer(mut self, name: &'static str, values: impl IntoIterator<Item: ToString>) -> Design {
        self.preferred.retain(|(other, _)| *other != name);
        self.preferred.push((name, values.into_iter().map(|value| value.to_string()).collect()));
        self
    }

    fn best(&self) -> CreatableTopic {
        let set = |topic, (name, values): &(&'static str, Vec<String>)| with_setting(topic, name, &values[0]);
        self.placed(self.preferred.iter().fold(self.needed.clone(), set))
    }

    fn placed(&self, topic: CreatableTopic) -> CreatableTopic {
        let Some(placement) = &self.placement else { return topic };
        let assignments = (0..).zip(placement).map(|(index, brokers)| {
            let brokers = brokers.iter().map(|id| (*id).into()).collect();
            CreatableReplicaAssignment::default().with_partition_index(index).with_broker_ids(brokers)
        });
        topic.with_num_partitions(-1).with_replication_factor(-1).with_assignments(assignments.collect())
    }
}

impl Client {
    /// Creates the topic, unless there is one by that name.
    pub async fn ensure_topic(&self, topic: &Topic, settings: TopicSettings) -> Result<Arc<Layout>> {
        if let Some(layout) = self.describe(topic).await? {
            return Ok(layout);
        }
        let design = self.design(topic, settings).await?;
        if let Some(refusal) = self.create(topic, design.best(), false).await? {
            tracing::warn!("{refusal}; trying without the settings that Kafka refuses");
            if let Some(refusal) = self.create(topic, self.best_allowed(topic, &design).await?, false).await? {
                return Err(crate::Error::fatal(format!("{refusal}; ask the cluster's owners to allow that")));
            }
        }
        tracing::info!("created {topic} in Kafka");
        self.expect(topic).await
    }

    /// Like [`Client::describe`], but `None` is the controller's word, and not that of a broker which may lag.
    pub async fn describe_surely(&self, topic: &Topic) -> Result<Option<Arc<Layout>>> {
        if let Some(layout) = self.describe(topic).await? {
            return Ok(Some(layout));
        }
        let creatable = CreatableTopic::default().with_name(topic.name.clone()).with_num_partitions(-1);
        let request = CreateTopicsRequest::default().with_topics(vec![creatable.with_replication_factor(1)]);
        let request = request.with_validate_only(true);
        let exists = || async {
            let code = only(self.send(&self.controller()?, &request).await?.topics)?.error_code;
            // Any lasting refusal, such as of the right to create topics, leaves the broker's word standing.
            if ResponseError::try_from_code(code).is_some_and(|error| error.is_retriable()) {
                check(code, format_args!("look for {topic}"))?;
            }
            Ok(code == ResponseError::TopicAlreadyExists.code())
        };
        if self.retry(exists).await? { self.expect(topic).await.map(Some) } else { Ok(None) }
    }

    /// Whether the topic of this name is the one with this id.
    pub async fn has_topic(&self, topic: &Topic, id: u128) -> Result<bool> {
        Ok(self.describe_surely(topic).await?.is_some_and(|layout| layout.id.as_u128() == id))
    }

    /// How many replicas a topic should have, given the brokers that were alive at the last refresh.
    pub fn replicas_wanted(&self) -> usize {
        self.options.replication_factor.map_or(self.brokers().len().min(REPLICAS_WANTED), |given| given as usize)
    }

    async fn design(&self, topic: &Topic, settings: TopicSettings) -> Result<Design> {
        Ok(match settings {
            TopicSettings::Default => self.output(topic).await?,
            TopicSettings::Guarded { age_limit } => self.guarded(self.output(topic).await?, age_limit).await?,
            TopicSettings::Kept { partitions } => self.kept(topic, partitions),
            TopicSettings::Paired { pairs } => {
                // Otherwise every small job would lean on the same brokers.
                let first = random_below(1 << 16) as usize;
                let placement = placement::in_pairs(self.seats(), self.replicas_wanted(), pairs as usize, first);
                Design { placement, ..self.kept(topic, pairs) }
            }
            TopicSettings::Compacted { partitions, placement, age_limit } => {
                // A reader may go through all that has not been compacted yet, and the newest segment never has.
                let compacted = (self.kept(topic, partitions).need("cleanup.policy", "compact"))
                    .prefer("segment.bytes", [MIB, 16 * MIB, 64 * MIB])
                    .prefer("segment.ms", [600_000]);
                self.guarded(Design { placement, ..compacted }, age_limit).await?
            }
        })
    }

    /// It is as safe as Tarn's own topics, or as the brokers' defaults if those are stricter.
    async fn output(&self, topic: &Topic) -> Result<Design> {
        let defaults = self.broker_settings(&[DEFAULT_REPLICAS, IN_SYNC_MIN]).await?.unwrap_or_default();
        let default = |name| defaults.get(name).and_then(|value| value.parse().ok()).unwrap_or(1);
        let replicas = self.replicas_wanted().max(default(DEFAULT_REPLICAS));
        Ok(Design::replicated(topic, -1, replicas, in_sync_wanted(replicas).max(default(IN_SYNC_MIN)).min(replicas)))
    }

    fn kept(&self, topic: &Topic, partitions: u32) -> Design {
        let replicas = self.replicas_wanted();
        Design::replicated(topic, partitions as i32, replicas, in_sync_wanted(replicas))
            .need("cleanup.policy", "delete")
            .need("retention.ms", -1)
            .need("retention.bytes", -1)
            // With this, every acknowledgement tells the broker's time.
            .need(TIMESTAMP_TYPE, "LogAppendTime")
            // Disk space comes back a segment at a time.
            .prefer("segment.bytes", [64 * MIB])
            // An entry of the ledger has about 256 KiB at most, unless one step's lookups were answered with more.
            .prefer("max.message.bytes", [64 * MIB, 20 * MIB, 8 * MIB])
            .prefer("compression.type", ["producer"])
    }

    /// Has the topic refuse old timestamps, if the brokers can: Kafka has had that setting since 3.6.
    async fn guarded(&self, design: Design, age_limit: Duration) -> Result<Design> {
        let is_known =
            self.broker_settings(&["log.message.timestamp.before.max.ms"]).await?.is_none_or(|it| !it.is_empty());
        // The limit has no effect on a topic that stamps messages itself.
        let design = design.need(TIMESTAMP_TYPE, "CreateTime");
        Ok(if is_known { design.need("message.timestamp.before.max.ms", age_limit.as_millis()) } else { design })
    }

    /// The topic with each preference that the controller says it would accept. A refusal names no setting in any form
    /// that could be relied on, so each is tried by itself.
    async fn best_allowed(&self, topic: &Topic, design: &Design) -> Result<CreatableTopic> {
        let mut allowed = design.needed.clone();
        for (name, values) in &design.preferred {
            for value in values {
                let better = with_setting(allowed.clone(), name, value);
                if self.create(topic, better.clone(), true).await?.is_none() {
                    allowed = better;
                    break;
                }
            }
        }
        let placed = design.placed(allowed.clone());
        Ok(if self.create(topic, placed.clone(), true).await?.is_none() { placed } else { allowed })
    }

    /// Gives the controller's reason if it refuses the topic's settings or placement.
    async fn create(&self, topic: &Topic, creatable: CreatableTopic, is_trial: bool) -> Result<Option<String>> {
        let request = CreateTopicsRequest::default().with_topics(vec![creatable]).with_validate_only(is_trial);
        self.retry(|| async {
            let result = only(self.send(&self.controller()?, &request).await?.topics)?;
            let what = format!("create {topic} ({})", result.error_message.unwrap_or_default());
            match result.error_code {
                code if code == ResponseError::TopicAlreadyExists.code() => Ok(None),
                // A partition that it was placed beside may still list a broker that has been unregistered.
                code if is_against_policy(code) || code == ResponseError::InvalidReplicaAssignment.code() => {
                    Ok(Some(format!("Kafka could not {what}")))
                }
                code => check(code, what).map(|()| None),
            }
        })
        .await
    }
}

/// How many of a topic's replicas should have each write. With fewer than three, two would stop it at a broker's failure.
pub fn in_sync_wanted(replicas: usize) -> usize {
    if replicas >= REPLICAS_WANTED { 2 } else { 1 }
}

/// Whether this is how a managed service refuses a new topic's settings.
pub(super) fn is_against_policy(code: i16) -> bool {
    use ResponseError::{InvalidConfig, InvalidRequest, PolicyViolation};
    matches!(ResponseError::try_from_code(code), Some(PolicyViolation | InvalidConfig | InvalidRequest))
}

pub(super) fn with_setting(mut topic: CreatableTopic, name: &'static str, value: &str) -> CreatableTopic {
    topic.configs.retain(|config| config.name != *name);
    topic
        .configs
        .push(CreatableTopicConfig::default().with_name(name.into()).with_value(Some(value.to_owned().into())));
    topic
}

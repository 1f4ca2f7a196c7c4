//! Finding the job's topics in which one broker's failure could lose what Kafka has acknowledged, and the outputs that have
//! partitions to spare.

use super::Kafka;
use super::client::{IN_SYNC_MIN, Topic, UNCLEAN_ELECTIONS, in_sync_wanted};
use crate::Result;
use std::collections::{BTreeMap, BTreeSet};

const TOPICS_NAMED_MAX: usize = 6;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Flaw {
    /// With how many it should have.
    FewReplicas(usize),
    /// The same for one of Tarn's own topics, which gets no more than there are live brokers.
    MadeWithoutBrokers(usize),
    OneInSync,
    UncleanElections,
    UnusedPartitions,
}

impl Kafka {
    /// See [`Brokers::unsafe_topics`](crate::Brokers::unsafe_topics).
    pub async fn unsafe_topics(&self, inputs: &[String]) -> Result<Vec<String>> {
        let instance = self.job.instance;
        let own = [self.ledger_name(instance), self.progress_name(), self.claims_name(instance)];
        let own = own.into_iter().chain([self.pins.topic().name.to_string()]).map(|name| (name, true));
        let streams = inputs.iter().chain(&self.job.outputs).map(|name| (name.clone(), false));
        let mut flawed = BTreeMap::<Flaw, BTreeSet<String>>::new();
        for (name, is_own) in streams.chain(own) {
            for flaw in self.flaws_of(&Topic::named(&name), is_own).await? {
                flawed.entry(flaw).or_default().insert(format!("{name:?}"));
            }
        }
        for pin in self.output_pins().await? {
            if self.gained_partitions(&pin).await? > 0 {
                flawed.entry(Flaw::UnusedPartitions).or_default().insert(format!("{:?}", pin.name));
            }
        }
        Ok(flawed.into_iter().map(|(flaw, topics)| flaw.describe(topics)).collect())
    }

    async fn flaws_of(&self, topic: &Topic, is_own: bool) -> Result<Vec<Flaw>> {
        // The job says elsewhere that it waits for an input.
        let Some(layout) = self.client.describe(topic).await? else { return Ok(Vec::new()) };
        let replicas = (0..layout.partitions()).map(|index| layout.replicas(index).len()).min().unwrap_or(0);
        let wanted = self.client.replicas_wanted();
        let settings = self.client.topic_settings(topic, &[IN_SYNC_MIN, UNCLEAN_ELECTIONS]).await?.unwrap_or_default();
        let in_sync = settings.get(IN_SYNC_MIN).and_then(|value| value.parse::<usize>().ok());
        let is_unclean = settings.get(UNCLEAN_ELECTIONS).is_some_and(|value| value == "true");
        let flaws = [
            (replicas < wanted, if is_own { Flaw::MadeWithoutBrokers(wanted) } else { Flaw::FewReplicas(wanted) }),
            (in_sync.is_some_and(|in_sync| in_sync < in_sync_wanted(replicas)), Flaw::OneInSync),
            (is_unclean && replicas > 1, Flaw::UncleanElections),
        ];
        Ok(flaws.into_iter().filter_map(|(is_there, flaw)| is_there.then_some(flaw)).collect())
    }
}

impl Flaw {
    fn describe(self, topics: BTreeSet<String>) -> String {
        let (noun, has) = if topics.len() == 1 { ("topic", "has") } else { ("topics", "have") };
        let more = (topics.len() > TOPICS_NAMED_MAX).then(|| "and more".to_owned());
        let names = Vec::from_iter(topics.into_iter().take(TOPICS_NAMED_MAX).chain(more)).join(", ");
        let reassign = "add replicas with kafka-reassign-partitions";
        match self {
            Flaw::FewReplicas(wanted) => format!(
                "found that {noun} {names} {has} fewer than {wanted} replicas, so a broker's failure can lose messages \
                 that Kafka has confirmed; {reassign}, or accept fewer with --kafka-option replication.factor"
            ),
            Flaw::MadeWithoutBrokers(wanted) => format!(
                "found that Tarn's own {noun} {names} {has} fewer than {wanted} replicas, as when brokers were missing \
                 at the job's first start, so a broker's failure can stop the job; {reassign}"
            ),
            Flaw::OneInSync => format!(
                "found that {noun} {names} {has} {IN_SYNC_MIN}=1, so Kafka may confirm messages that only one broker \
                 holds; set it to 2"
            ),
            Flaw::UncleanElections => format!(
                "found that {noun} {names} {has} {UNCLEAN_ELECTIONS}=true, so a replica that lacks confirmed messages \
                 may become the leader; set it to false"
            ),
            Flaw::UnusedPartitions => format!(
                "found that output {noun} {names} {has} gained partitions, which stay empty until the job's next upgrade \
                 or rescale; run `tarn upgrade` to use them, which moves keys to other partitions"
            ),
        }
    }
}

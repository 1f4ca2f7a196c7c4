//! Setting up a job's topics, and checking that Kafka and the control store remember the same job.

use super::Kafka;
use super::append::Expiries;
use super::client::{Topic, TopicSettings};
use super::pins::{AllPins, Pin};
use crate::{Error, Result};
use futures::future::try_join_all;

/// A rollback reads a whole partition of the ledger on each worker that has any of its tasks, and so up to this many times.
const TASKS_PER_PARTITION: u32 = 8;
const OWN_PARTITIONS_MAX: u32 = 128;

impl Kafka {
    /// It may be repeated, and cut short at any point.
    pub(super) async fn claim_new(&self) -> Result<()> {
        self.refuse_rivals(&self.pins.all().await?).await?;
        // Bookmarks are placed by the outputs.
        try_join_all(self.job.outputs.iter().map(|name| self.adopt_output(name))).await?;
        self.adopt_own_topics().await?;
        // This pin comes last, so whoever sees it sees all the outputs that go with it.
        self.adopt(self.claims_name(self.job.instance), TopicSettings::Kept { partitions: 1 }).await?;
        let pins = self.pins.all().await?;
        self.refuse_rivals(&pins).await?;
        let fenced = self.shut_out_rivals(&pins).await?;
        if let Err(error) = self.delete_abandoned_topics(&pins, &fenced).await {
            tracing::warn!("cannot delete the topics of an earlier run: {error}");
        }
        Ok(())
    }

    pub(super) async fn claim_again(&self) -> Result<()> {
        let pins = self.pins.all().await?;
        for name in self.own_topics(self.job.instance).into_iter().chain([self.claims_name(self.job.instance)]) {
            let pin = pins.get(&(self.job.instance, name)).ok_or_else(|| {
                Error::fatal(format!(
                    "the control store knows job {:?} as instance {:016x}, but {} has no record of it, so nothing \
                     tells what it has committed; check that these are the right brokers",
                    self.job.name,
                    self.job.instance,
                    self.pins.topic()
                ))
            })?;
            self.client.expect(&pin.topic()).await?;
        }
        self.refuse_rivals(&pins).await?;
        let mut has_adopted = false;
        for output in &self.job.outputs {
            let pin = pins.get(&(self.job.instance, output.clone()));
            if let Some(pin) = pin.filter(|pin| pin.generation >= self.pins.generation) {
                if self.client.describe(&Topic::named(output)).await?.is_some_and(|it| it.id.as_u128() != pin.id) {
                    self.pin_anew(output).await?;
                }
            } else {
                self.adopt_output(output).await?;
                has_adopted = true;
            }
        }
        if has_adopted {
            let pins = self.pins.all().await?;
            self.refuse_rivals(&pins).await?;
            self.shut_out_rivals(&pins).await?;
        }
        Ok(())
    }

    pub(super) fn own_topics(&self, instance: u64) -> [String; 3] {
        [self.ledger_name(instance), self.positions_name(instance), self.bookmarks_name(instance)]
    }

    pub(super) async fn adopt_own_topics(&self) -> Result<()> {
        let partitions = own_partitions(self.job.tasks, self.job.workers);
        let age_limit = Expiries::read(&self.client).await?.age_limit();
        let placement = self.place_bookmarks().await?;
        let [ledger, positions, bookmarks] = self.own_topics(self.job.instance);
        tokio::try_join!(
            self.adopt(ledger, TopicSettings::Paired { pairs: partitions }),
            self.adopt(positions, TopicSettings::Kept { partitions }),
            self.adopt(bookmarks, TopicSettings::Compacted { partitions, placement, age_limit }),
        )
        .map(drop)
    }

    async fn adopt_output(&self, name: &str) -> Result<Pin> {
        self.adopt(name.to_owned(), self.output_settings().await?).await
    }

    pub(super) async fn output_settings(&self) -> Result<TopicSettings> {
        Ok(match self.is_transactional {
            true => TopicSettings::Default,
            false => TopicSettings::Guarded { age_limit: Expiries::read(&self.client).await?.age_limit() },
        })
    }

    async fn adopt(&self, name: String, settings: TopicSettings) -> Result<Pin> {
        let topic = Topic::named(&name);
        self.client.ensure_topic(&topic, settings).await?;
        // An output is read only when Kafka has just failed, which would be a bad time to find an ACL missing.
        self.client.check_readable(&topic.partition(0)).await?;
        self.pins.get_or_pin(&name).await
    }

    /// Each pin of one of this job's outputs that another instance has made, with that instance's pin of its claims.
    pub(super) fn rivals<'a>(&self, pins: &'a AllPins) -> Vec<(&'a Pin, &'a Pin)> {
        let is_rival = |pin: &&Pin| pin.instance != self.job.instance && self.job.outputs.contains(&pin.name);
        let with_claims = |pin: &'a Pin| Some((pin, pins.get(&(pin.instance, self.claims_name(pin.instance)))?));
        pins.values().filter(is_rival).filter_map(with_claims).collect()
    }

    /// An output belongs to the first instance that pinned both it and its own claims, until either is deleted.
    pub(super) async fn refuse_rivals(&self, pins: &AllPins) -> Result<()> {
        let own = |name: &str| pins.get(&(self.job.instance, name.to_owned()));
        for (output, claims) in self.rivals(pins) {
            let ours =
                own(&output.name).filter(|pin| pin.id == output.id).zip(own(&self.claims_name(self.job.instance)));
            let is_ours = ours.is_some_and(|(a, b)| a.offset.max(b.offset) < output.offset.max(claims.offset));
            if !is_ours && self.exists(output).await? && self.exists(claims).await? {
                return Err(Error::fatal(format!(
                    "another run of job {:?} has topic {:?}, and this control store knows nothing of it, so starting \
                     now would write everything twice; use that run's control store or folder, or to start afresh on \
                     purpose, end that run and delete topic {:?}, or give the job another name",
                    self.job.name, output.name, claims.name
                )));
            }
        }
        Ok(())
    }

    /// Whether the very topic that was pinned is still there.
    pub(super) async fn exists(&self, pin: &Pin) -> Result<bool> {
        self.client.has_topic(&Topic::named(&pin.name), pin.id).await
    }
}

/// Each worker of a large job writes one group of the ledger, and groups are dealt out to partitions in turn. So if this
/// number divides the workers', every partition has as many writers.
fn own_partitions(tasks: u32, workers: u32) -> u32 {
    let most = tasks.div_ceil(TASKS_PER_PARTITION).next_power_of_two().min(OWN_PARTITIONS_MAX);
    (most / 2 + 1..=most).rfind(|count| workers.is_multiple_of(*count)).unwrap_or(most)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_workers_of_a_large_job_divide_evenly_among_the_partitions_of_the_ledger() {
        assert_eq!([192, 600, 1000].map(|workers| own_partitions(3072, workers)), [96, 120, 125]);
        // With few workers that would make a rollback read too much.
        assert_eq!(own_partitions(3072, 8), OWN_PARTITIONS_MAX);
    }
}

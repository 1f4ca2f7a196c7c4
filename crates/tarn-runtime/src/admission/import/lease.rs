//! A lease in the control store, which keeps two runs of one piece of work apart.
//!
//! Its holder rewrites the record again and again. So nobody compares clocks: a record that stands still has been abandoned.

use crate::refusal::Refusal;
use anyhow::{Result, bail, ensure};
use std::time::Duration;
use tarn_connectors::ControlStore;
use tarn_connectors::retry::persist;
use tarn_protocol::wire;

const RENEWALS_PER_TERM: u32 = 10;

pub(super) struct Lease {
    pub record: Box<dyn ControlStore>,
    /// For how long it outlives its holder.
    pub term: Duration,
    /// The work, as an error names it.
    pub subject: String,
}

impl Lease {
    /// Does `work`, unless another process is doing it. The work is dropped if another takes the lease meanwhile.
    pub async fn hold<T>(&self, work: impl Future<Output = Result<T>>) -> Result<T> {
        let holder = Some(rand::random());
        self.acquire(holder).await?;
        let renewals = async {
            loop {
                tokio::time::sleep(self.term / RENEWALS_PER_TERM).await;
                self.pass(holder, holder).await?;
            }
        };
        let outcome = tokio::select! {
            outcome = work => outcome,
            lost = renewals => lost,
        };
        self.pass(holder, None).await?;
        // A renewal that was dropped on its way may have come in between.
        while self.read().await?.1 == holder {
            self.pass(holder, None).await?;
        }
        outcome
    }

    async fn acquire(&self, holder: Option<u64>) -> Result<()> {
        let (mut version, former) = self.read().await?;
        if former.is_some() {
            tokio::time::sleep(self.term).await;
            if let (later, None) = self.read().await? {
                version = later;
            }
        }
        self.swap(version, holder).await?;
        ensure!(self.read().await?.1 == holder, "another process is running {}; end it, or wait for it", self.subject);
        Ok(())
    }

    async fn pass(&self, from: Option<u64>, to: Option<u64>) -> Result<()> {
        match self.read().await? {
            (version, holder) if holder == from => self.swap(version, to).await,
            _ => bail!("another process began {} while this one stood still; run it once more, alone", self.subject),
        }
    }

    async fn read(&self) -> Result<(u64, Option<u64>)> {
        let stored = persist("reach the control store", || self.record.read()).await.map_err(Refusal::from)?;
        Ok((stored.version, if stored.version == 0 { None } else { wire::decode(&stored.progress)? }))
    }

    /// Only the next read tells whether it took effect, since a retry of a swap that did is refused.
    async fn swap(&self, version: u64, holder: Option<u64>) -> Result<()> {
        let swap = || self.record.swap(version, None, wire::encode(&holder));
        persist("reach the control store", swap).await.map(drop).map_err(|why| Refusal::from(why).into())
    }
}

#[cfg(test)]
mod tests {
    use super::super::shares::tests::control_store;
    use super::*;
    use std::future::pending;

    #[tokio::test]
    async fn a_second_run_is_refused_until_the_first_has_ended_or_died() {
        let (control, _dir) = control_store().await;
        let lease = |term| Lease { record: control.subrecord("lease"), term, subject: "it".to_owned() };
        let (first, second) = (lease(Duration::ZERO), lease(Duration::from_secs(2)));
        // The first renews without a pause, for as long as the second is trying.
        let refusal = first.hold(second.hold(async { Ok(()) })).await.unwrap_err();
        assert!(refusal.to_string().contains("another process is running it"), "{refusal}");
        lease(Duration::from_secs(86_400))
            .hold(async { Ok(()) })
            .await
            .expect("a lease that was given up is free at once");

        first.acquire(Some(1)).await.unwrap();
        first.hold(async { Ok(()) }).await.expect("an abandoned lease is taken");
    }

    #[tokio::test]
    async fn a_run_that_has_lost_its_lease_ends() {
        let (control, _dir) = control_store().await;
        let lease =
            Lease { record: control.subrecord("lease"), term: Duration::from_secs(1), subject: "it".to_owned() };
        let work = async {
            while let (version, holder) = lease.read().await?
                && holder != Some(1)
            {
                lease.swap(version, Some(1)).await?;
            }
            pending::<Result<()>>().await
        };
        assert!(lease.hold(work).await.unwrap_err().to_string().contains("run it once more"));
    }
}

//! A claim that changes only by compare-and-swap, in a store that need do no more than list what has been written.
//!
//! Each version is an object of its own, and the highest counts. Not every store can write on a condition, so a swap
//! first writes a *bid* for a version above all that it sees, under a name of its own. It then writes that version, and
//! after each write it looks for others. It goes on only while its bid is the highest.
//!
//! So of two swaps from one version, at most one succeeds. If the lower has succeeded, it saw no higher bid after it wrote
//! the claim, and so the higher sees that claim after its bid. A bid whose writer has died holds nobody up.

use super::{Checkpoints, unavailable};
use crate::error::Result;
use crate::folder::random_word;
use crate::sealed::{seal, unseal};
use futures::TryStreamExt;
use object_store::path::Path as ObjectPath;
use object_store::{Error, ObjectStoreExt};
use std::path::Path;
use std::time::Instant;
use tarn_protocol::Claim;

const CLAIMS: &str = "claims";
/// A swap that is outbid waits for up to this many times as long as it took, so that two do not outbid each other for ever.
const BACKOFF_FACTOR: f64 = 4.0;

/// The versions and the bids that the store has, each in order.
struct Entries {
    versions: Vec<u64>,
    bids: Vec<(u64, ObjectPath)>,
}

impl Entries {
    fn version(&self) -> u64 {
        self.versions.last().copied().unwrap_or(0)
    }

    fn highest(&self) -> u64 {
        self.bids.last().map_or(0, |(version, _)| *version).max(self.version())
    }

    /// Whether `bid` is there, and all others are lower.
    fn is_led_by(&self, version: u64, bid: &ObjectPath) -> bool {
        self.bids.iter().filter(|(other, _)| *other >= version).map(|(_, path)| path).eq([bid])
    }
}

impl Checkpoints {
    /// The claim's version, which is 0 at first, and the claim unless there is none or it is damaged. No swap from an
    /// earlier version can succeed after this.
    pub async fn read_claim(&self) -> Result<(u64, Option<Claim>)> {
        loop {
            let entries = self.claim_entries().await?;
            let version @ 1.. = entries.version() else { return Ok((0, None)) };
            let claim = match async { self.patient_store.get(&self.claim_path(version)).await?.bytes().await }.await {
                // It has just been replaced.
                Err(Error::NotFound { .. }) => continue,
                bytes => unseal(&bytes.map_err(unavailable)?).ok(),
            };
            match claim {
                // That bidder may not have seen this claim, and would then replace it.
                Some(claim) if entries.highest() > version => _ = self.swap_claim(version, claim).await?,
                _ => return Ok((version, claim)),
            }
        }
    }

    /// Replaces the claim if it is at `version`. Returns whether it has: if not, only a read can tell whose the claim is.
    pub async fn swap_claim(&self, version: u64, claim: Claim) -> Result<bool> {
        let began = Instant::now();
        // A store that has answered once is at worst busy, and then it is no help to start over.
        let entries = self.claim_entries().await?;
        let has_won = self.patiently().bid_and_write(entries, version, claim).await?;
        if !has_won {
            tokio::time::sleep(began.elapsed().mul_f64(BACKOFF_FACTOR * random_word() as f64 / u64::MAX as f64)).await;
        }
        Ok(has_won)
    }

    async fn bid_and_write(&self, entries: Entries, version: u64, claim: Claim) -> Result<bool> {
        if entries.version() != version {
            return Ok(false);
        }
        let next = entries.highest() + 1;
        let bid = self.root.clone().join(CLAIMS).join(format!("{next}_{:016x}", random_word()));
        self.write_empty(bid.clone()).await?;
        let entries = self.claim_entries().await?;
        // Only a later version removes a bid. To go on bidding in such a store would hold the job up in silence.
        if entries.version() == version && !entries.bids.contains(&(next, bid.clone())) {
            let reason = format!("{}{bid} has been written, but the store's listing lacks it", self.origin);
            return Err(crate::Error::Unavailable(format!("{reason}; use a store whose listings are up to date")));
        }
        if entries.version() != version || !entries.is_led_by(next, &bid) {
            return Ok(false);
        }
        self.store.put(&self.claim_path(next), seal(&claim).into()).await.map_err(unavailable)?;
        let entries = self.claim_entries().await?;
        // A listing is not taken in one instant. If it has missed a bid that was being removed, this version went first.
        if entries.version() != next || !entries.is_led_by(next, &bid) || !self.has(self.claim_path(next)).await? {
            return Ok(false);
        }
        let older = entries.versions.into_iter().filter(|version| *version < next);
        self.delete(older.map(|version| self.claim_path(version)).collect()).await?;
        self.delete(entries.bids.into_iter().map(|(_, bid)| bid).collect()).await?;
        Ok(true)
    }

    /// Where the claim is, for an operator.
    pub fn claim_address(&self) -> String {
        format!("{}{}", self.origin, self.root.clone().join(CLAIMS))
    }

    /// Whether its objects are files under `folder`, which must have no links in its path.
    pub fn is_under(&self, folder: &Path) -> bool {
        self.folder.as_ref().is_some_and(|own| own.starts_with(folder))
    }

    fn claim_path(&self, version: u64) -> ObjectPath {
        self.root.clone().join(CLAIMS).join(version.to_string())
    }

    async fn claim_entries(&self) -> Result<Entries> {
        let listed = self.store.list(Some(&self.root.clone().join(CLAIMS))).map_ok(|object| object.location);
        let objects: Vec<ObjectPath> = listed.try_collect().await.map_err(unavailable)?;
        let bid = |path: &ObjectPath| Some((path.filename()?.split_once('_')?.0.parse().ok()?, path.clone()));
        let mut versions = Vec::from_iter(objects.iter().filter_map(|path| path.filename()?.parse().ok()));
        let mut bids = Vec::from_iter(objects.iter().filter_map(bid));
        versions.sort_unstable();
        bids.sort_unstable();
        Ok(Entries { versions, bids })
    }
}

//! Compare-and-swap on a Kafka partition: each message is keyed by the version that it would make, and the first
//! message with the highest version counts.

use super::Kafka;
use super::client::{Partition, ScanEnd, Scanned};
use super::pins::foreign;
use crate::{ClaimStore, Message, Result, StoredClaim};
use async_trait::async_trait;
use bytes::Bytes;
use tarn_protocol::Epoch;

/// Every read scans the partition, so it is trimmed at this length.
const OFFSETS_MAX: u64 = 64;

#[async_trait]
impl ClaimStore for Kafka {
    async fn read_claim(&self) -> Result<StoredClaim> {
        self.claim_in(&self.claims_partition().await?, ScanEnd::Acknowledged).await
    }

    async fn peek_claim(&self) -> Result<StoredClaim> {
        self.claim_in(&self.claims_partition().await?, ScanEnd::Visible).await
    }

    async fn swap_claim(&self, version: u64, value: Bytes) -> Result<bool> {
        self.swap_claim_in(&self.claims_partition().await?, version, value).await
    }
}

impl Kafka {
    async fn claims_partition(&self) -> Result<Partition> {
        // A history proves itself here before it may start a generation.
        Ok(self.pins.get_since(&self.claims_name(self.job.instance), Epoch::default()).await?.topic().partition(0))
    }

    pub(super) async fn claim_in(&self, partition: &Partition, end: ScanEnd) -> Result<StoredClaim> {
        let follow = |claim: &mut StoredClaim, scanned: Scanned<'_>| {
            let version = u64::from_be_bytes(scanned.key.try_into().map_err(|_| foreign(partition, &scanned))?);
            if version > claim.version {
                *claim = StoredClaim { version, value: Bytes::copy_from_slice(scanned.value) };
            }
            Ok(())
        };
        Ok(self.client.scan(partition, end, follow).await?.0)
    }

    pub(super) async fn swap_claim_in(&self, partition: &Partition, version: u64, value: Bytes) -> Result<bool> {
        let wanted = StoredClaim { version: version + 1, value };
        let key = wanted.version.to_be_bytes();
        let message = Message::new(Some(&key), &wanted.value);
        let appended = self.client.append_one(partition, message).await?;
        let has_won = self.claim_in(partition, ScanEnd::Before(appended.offset + 1)).await? == wanted;
        if has_won
            && appended.offset >= appended.first_offset + OFFSETS_MAX
            && let Err(error) = self.client.delete_before(partition, appended.offset).await
        {
            tracing::warn!("cannot shorten {partition}: {error}");
        }
        Ok(has_won)
    }
}

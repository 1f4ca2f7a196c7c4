//! Where an output store keeps the claim of the one history that may write to it (rule 13).

use crate::Result;
use async_trait::async_trait;
use bytes::Bytes;

/// A claim as it is stored. The default is "none yet".
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct StoredClaim {
    /// How many swaps there have been.
    pub version: u64,
    /// Empty after a swap only if a job that was started afresh has taken over the outputs.
    pub value: Bytes,
}

/// One instance's claim, which changes only by compare-and-swap. It is there once [`Output::claim`](crate::Output::claim)
/// has succeeded.
#[async_trait]
pub trait ClaimStore: Send + Sync {
    /// The claim as it is now.
    async fn read_claim(&self) -> Result<StoredClaim>;

    /// The claim as it is now or was lately. Unlike [`read_claim`](ClaimStore::read_claim), it never writes to be sure.
    async fn peek_claim(&self) -> Result<StoredClaim> {
        self.read_claim().await
    }

    /// If the claim is at `version`, replaces it and returns true. Otherwise changes nothing and returns false.
    async fn swap_claim(&self, version: u64, value: Bytes) -> Result<bool>;
}

//! A worker's totals and gauges, as the status shows them.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use tarn_connectors::kafka;

/// One number.
#[derive(Default)]
pub struct Counter(AtomicU64);

impl Counter {
    #[inline]
    pub fn add(&self, amount: usize) {
        self.0.fetch_add(amount as u64, Relaxed);
    }

    #[inline]
    pub fn set(&self, value: u64) {
        self.0.store(value, Relaxed);
    }

    #[inline]
    pub fn get(&self) -> u64 {
        self.0.load(Relaxed)
    }
}

/// Takes the totals, a semicolon, and the gauges.
macro_rules! counters {
    ($($(#[doc = $total_doc:literal])* $total:ident,)* ; $($(#[doc = $gauge_doc:literal])* $gauge:ident,)*) => {
        #[derive(Default)]
        pub struct Counters { $(pub $total: Counter,)* $(pub $gauge: Counter,)* }

        /// Each one's name, and its meaning if the name does not say it all.
        pub(crate) const TOTALS: &[(&str, &str)] = &[$((stringify!($total), concat!($($total_doc),*)),)*];
        pub(crate) const GAUGES: &[(&str, &str)] = &[$((stringify!($gauge), concat!($($gauge_doc),*)),)*];

        impl Counters {
            pub fn by_name(&self) -> BTreeMap<String, u64> {
                let names = TOTALS.iter().chain(GAUGES).map(|(name, _)| name.to_string());
                let of_kafka = kafka::usage::totals().map(|(name, value)| (name.to_owned(), value));
                names.zip([$(self.$total.get(),)* $(self.$gauge.get(),)*]).chain(of_kafka).collect()
            }
        }
    };
}

counters! {
    rounds,
    steps,
    /// Records that steps took in.
    records,
    /// Records between tasks.
    payload_bytes,
    /// Decisions sent anywhere: to standbys, on frames and to the ledger.
    decision_bytes,
    decision_bytes_to_standbys,
    decision_bytes_carried,
    decision_bytes_to_ledger,
    /// Decisions of the steps that logged their messages, because their input is compacted or may be.
    logged_input_bytes,
    /// Headers, acknowledgements and probes on links.
    overhead_bytes,
    /// Messages passed on for other workers.
    relayed_bytes,
    /// Cuts sent to standbys.
    state_bytes,
    /// Files sent to new standbys.
    copied_bytes,
    /// Files sent to standbys that follow a checkpoint.
    followed_bytes,
    /// State that was written again, by merging files or by starting them afresh.
    compacted_bytes,
    /// Sent to the object store.
    uploaded_bytes,
    /// New standbys that found a local copy of their task on this worker, and fetched only the files that it lacked.
    returned_standbys,
    /// Checkpoints' files that came from the object store, because this worker had no local copy.
    downloaded_bytes,
    /// States that were restored from this worker's local copy of a checkpoint.
    restored_locally,
    /// New standbys that joined before all their files had come.
    lazy_starts,
    /// Fetched from the object store, to be lent to other workers' replicas.
    fetched_to_lend_bytes,
    /// Reads that it has served as a lender.
    lent_reads,
    /// Reads that lenders have served for it.
    borrowed_reads,
    /// Reads that a lender answered with wrong bytes. That lender is dropped, and the read is repeated elsewhere.
    wrong_lent_reads,
    /// Time that went to steps.
    step_ms,
    /// Time that went to making standbys.
    rebuild_ms,
    /// Time that went to writing and uploading checkpoints.
    checkpoint_ms,
    /// Time that went to compaction and the like.
    compaction_ms,
    /// Rows that were looked for on disk.
    state_reads,
    /// Writes to links' sockets.
    writes,
    commits,
    /// Messages from or to a role that had been replaced.
    refused_messages,
    /// Commits that the output store refused, because a later sink had fenced this one.
    refused_commits,
    /// Tasks that, in a rollback, found a replaced primary's steps in the ledger and passed over them.
    refused_ledger_logs,
    /// Connections closed because of bytes that made no sense.
    malformed_packets,
    resends,
    ;
    state_memory_bytes,
    state_disk_bytes,
    /// About how large its primaries' rows are, wherever they are, without stale versions.
    primary_bytes,
    /// All that its folder takes, with hard links counted once.
    disk_used_bytes,
    /// What is left on that disk.
    disk_free_bytes,
    /// Complete cuts that standbys have yet to apply.
    standby_lag_bytes,
    /// What it keeps on its disk as a lender.
    lent_bytes,
    /// How many workers are lending to its replicas.
    lenders,
    /// What those can serve of the files that its replicas lack.
    borrowed_bytes,
    /// The rest of those files, which only the object store can serve.
    unborrowed_bytes,
    sent_log_disk_bytes,
    sent_log_disk_frames,
    /// When the first of its certificates expires, or 0 if it has none.
    certificate_expiry_timestamp_seconds,
}

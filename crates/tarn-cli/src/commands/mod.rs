//! Every command but `tarn run`.

pub mod admin;
pub mod backfill;
pub mod certs;
pub mod edit;
pub mod import;
pub mod model;
pub mod new;
pub mod optimize;
pub mod revert;
pub mod savepoint;
pub mod scratch;
pub mod send;
pub mod sql;
pub mod state;
pub mod status;
pub mod tail;

/// "1 worker", "2 workers".
pub fn counted(count: impl TryInto<u64>, noun: &str) -> String {
    let count = count.try_into().unwrap_or(u64::MAX);
    format!("{count} {noun}{}", if count == 1 { "" } else { "s" })
}

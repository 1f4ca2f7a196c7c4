//! Taking a checkpoint: keeping each primary's snapshot, and uploading it.

pub(crate) mod heirs;
pub(crate) mod store_io;
pub(crate) mod uploads;

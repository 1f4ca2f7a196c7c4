//! Moving a task's state in bulk: to and from the object store, the local disk and other workers.

mod exchange;
pub(crate) mod lazy_copy;
pub(crate) mod ledger_pages;
pub(crate) mod local_copies;
pub(crate) mod other_code;
pub(crate) mod rescale;
pub(crate) mod salvage;
pub(crate) mod snapshot_copy;
pub(crate) mod store_io;
pub(crate) mod uploads;

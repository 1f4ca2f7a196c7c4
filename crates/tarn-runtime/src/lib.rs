//! What workers, coordinators and gateways share: settings, stores, admission, what they say to each other, and HTTP.

mod command;
#[cfg(test)]
mod fuzz;
pub mod gateway;
#[cfg(test)]
mod golden;
mod guard;
pub mod http;
pub mod monitor;
pub mod settings;
pub mod status;
pub mod stores;

// Only for `tarn-worker` and `tarn-coordinator`.
#[doc(hidden)]
pub mod admission;
#[doc(hidden)]
pub mod amendment;
#[doc(hidden)]
pub mod backup;
#[doc(hidden)]
pub mod clock;
#[doc(hidden)]
pub mod continuity;
#[doc(hidden)]
pub mod custody;
#[doc(hidden)]
pub mod death_note;
#[doc(hidden)]
pub mod decisions;
#[doc(hidden)]
pub mod disks;
#[doc(hidden)]
pub mod history;
#[doc(hidden)]
pub mod job;
#[doc(hidden)]
pub mod logs;
#[doc(hidden)]
pub mod migration;
#[doc(hidden)]
pub mod models;
#[doc(hidden)]
pub mod net;
#[doc(hidden)]
pub mod polling;
#[doc(hidden)]
pub mod record_recovery;
#[doc(hidden)]
pub mod refusal;
#[doc(hidden)]
pub mod starting_offsets;
#[doc(hidden)]
pub mod stored_record;
#[doc(hidden)]
pub mod threads;

pub use admission::Arguments;
pub use command::{Command, Description, Processes, run, set_up_process};
pub use disks::WORKER_LOCK_FILE;
pub use net::{listen, listen_on_reserved};
pub use refusal::{DISMISSED_EXIT_CODE, REFUSED_EXIT_CODE, exit_code};
pub use settings::Settings;

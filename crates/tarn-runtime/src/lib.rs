//! Worker and coordinator processes: the links, disks, threads and HTTP that drive the protocol.

mod admission;
mod amendment;
mod backup;
mod clock;
mod command;
mod coordinator;
mod custody;
mod disks;
pub mod edit;
mod forebears;
#[cfg(test)]
mod fuzz;
pub mod gateway;
#[cfg(test)]
mod golden;
mod guard;
mod history;
pub mod http;
mod job;
mod logs;
mod migration;
pub mod monitor;
mod net;
mod output_ends;
mod polling;
pub mod program;
#[doc(hidden)]
pub mod python_values;
pub mod query;
mod record_recovery;
mod refusal;
mod release;
mod retry;
pub mod savepoint;
pub mod settings;
pub mod shape;
pub mod status;
mod stored_record;
pub mod stores;
mod threads;
mod worker;

pub use admission::Arguments;
pub use command::{Command, Description, run, set_up_process};
pub use net::{listen, listen_on_reserved};
pub use refusal::{DISMISSED_EXIT_CODE, REFUSED_EXIT_CODE, exit_code};
pub use release::Release;
pub use retry::{Backoff, warn_while_kept};
pub use settings::Settings;
pub use worker::WORKER_LOCK_FILE;

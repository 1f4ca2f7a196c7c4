//! Worker and coordinator processes: the links, disks, threads and HTTP that drive the protocol.

mod command;
mod coordinator;
pub mod program;
pub mod settings;
pub mod status;
pub mod stores;
mod worker;

pub use command::{Command, exit_code, run, set_up_process};
pub use settings::Settings;

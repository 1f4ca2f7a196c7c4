//! A worker's connections to other workers and to the coordinators, and the sent logs behind them.

pub(crate) mod connection;
mod control_line;
pub(crate) mod coordinator_client;
mod dialer;
pub(crate) mod links;
pub(crate) mod listener;
mod orders;
pub(crate) mod sent_log_files;
mod sockets;
pub(crate) mod urgency;

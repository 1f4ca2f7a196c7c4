//! A worker's connections to other workers and to the coordinators, and the sent logs behind them.

mod attachments;
pub(crate) mod connection;
mod control_line;
pub(crate) mod coordinator_client;
mod dialer;
mod incoming;
pub(crate) mod links;
pub(crate) mod listener;
mod orders;
mod outgoing;
pub(crate) mod sent_log_files;
mod sockets;
pub(crate) mod urgency;

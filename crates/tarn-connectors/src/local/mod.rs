//! The launcher's store: input, output, the ledger and the control store on one machine, with no other server.
//!
//! The launcher opens a [`Store`] and [`serve`]s it over TCP. Workers and coordinators use a [`Client`] and a
//! [`ControlClient`]. Nothing is confirmed, or shown to a reader, until it has been synced to the disk.

mod client;
mod connection;
#[cfg(test)]
mod fuzz;
pub mod packed;
mod server;
mod store;
mod wire;

pub use client::{Client, ControlClient};
pub use server::serve;
pub use store::{Admission, Appended, Limits, Receipt, Refusal, Retention, Run, Store, Stream};

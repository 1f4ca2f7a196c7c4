//! A seeded simulator that attacks the protocol.
//!
//! It drives the shipped [`Worker`](tarn_protocol::Worker) and [`Coordinator`](tarn_protocol::Coordinator) on a virtual
//! clock, with a made-up job, network and stores. A seed picks the job, the cluster and the faults, and repeats the run
//! exactly. The promises are checked from committed output throughout; then everything is healed, and the job must
//! finish its input and come to rest. [`Trial`] runs seeds, and [`Sim`] is also the API for scripted scenarios.

mod audit;
mod calls;
mod drill;
mod event_time;
mod failure;
#[cfg(test)]
mod fuzz;
mod job;
mod loans;
mod moment;
mod nemesis;
mod nodes;
mod operator;
mod rest;
mod script;
mod setup;
mod sim;
mod trial;
mod world;

pub use drill::is_drilled;
pub use failure::{Failure, FailureKind};
pub use loans::{Loans, SimLender};
pub use moment::{Moment, Operation};
pub use setup::{Costs, Fencing, Setup};
pub use sim::Sim;
pub use trial::{Outcome, Summary, Trial, is_for_calls, is_local};
pub use world::{BarrierId, Node, Packet, Store, Traffic};

//! Tests of the crate from outside, in one binary so that it is linked once.

mod ahead;
mod bucket;
mod cache;
mod checkpoints;
mod claims;
mod contests;
mod copies;
mod corruption;
mod links;
mod local;
mod missing;
mod model;
mod purges;
#[path = "../../../tarn-connectors/tests/servers/saboteur.rs"]
mod saboteur;
mod scan;
mod scatter;
mod scripted;
mod scrubs;
#[path = "../../../tarn-connectors/tests/servers/mod.rs"]
mod servers;
mod shares;
mod spool;
mod standby;
mod support;

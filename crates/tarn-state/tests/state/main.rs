//! Tests of the crate from outside, in one binary so that RocksDB is linked once.

mod ahead;
mod cache;
mod checkpoints;
mod corruption;
mod leftovers;
mod model;
mod scan;
mod spool;
mod support;

//! The `tarn` binary, as a user or a script meets it.
//!
//! Mostly the job is `idle-job`, which has a plan and processes but does nothing, since the launcher is what is tested.

mod backfills;
mod backlogs;
mod backups;
mod beginnings;
mod broadcast;
mod certificates;
mod checkpoints;
mod clocks;
mod compaction;
mod counting;
mod edits;
mod etcd;
mod features;
mod floods;
mod formats;
mod fraud;
#[path = "../../../tarn-connectors/tests/servers/guarded_etcd.rs"]
mod guarded_etcd;
mod harness;
mod hash_order;
mod histories;
mod http;
mod inside;
mod joining;
mod launcher;
mod leaders;
mod limits;
mod long_cuts;
mod measure;
mod messages;
mod models;
mod operations;
mod optimizing;
mod outages;
mod people;
mod publishing;
mod record_recovery;
mod refusals;
mod releases;
mod rescaling;
mod restores;
mod resuming;
mod reverts;
mod rollouts;
mod rows;
mod saved;
mod savepoints;
mod security;
#[path = "../../../tarn-connectors/tests/servers/mod.rs"]
mod servers;
mod serving;
mod sinks;
mod spelling;
mod stalls;
mod strikes;
mod successors;
mod tables;
#[path = "../../../tarn-connectors/tests/servers/tokens.rs"]
mod tokens;
mod transport;
mod trials;
mod upgrades;

use harness::*;

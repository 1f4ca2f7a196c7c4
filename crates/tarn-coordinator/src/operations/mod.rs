//! What operators ask of the leader: stops, upgrades, savepoints, recovery from a failure, queries and edits of state, and new models.

pub(crate) mod admin;
pub(crate) mod damage;
pub(crate) mod edit;
pub(crate) mod losses;
mod meaning;
pub(crate) mod models;
mod purge;
pub(crate) mod query;
pub(crate) mod recover;
pub(crate) mod resuming;
mod rollout;
pub(crate) mod savepoint;
pub(crate) mod upgrade;

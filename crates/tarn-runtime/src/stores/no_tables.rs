//! What stands for `tables.rs` in a binary without the feature `postgres`.

use super::{Greeter, Stores, missing_feature};
use crate::job::{Instance, Job};
use crate::settings::Settings;
use anyhow::Result;
use tarn_connectors::JobIdentity;
use tarn_plan::program::{Plan, Program};
use tarn_protocol::Epoch;

pub(super) fn check(_: &Settings, plan: &Plan) -> Result<()> {
    plan.tables().next().map_or(Ok(()), |_| Err(missing_feature("postgres")))
}

pub(super) fn add(
    stores: Stores,
    settings: &Settings,
    plan: &Plan,
    _: JobIdentity,
    _: Epoch,
    _: &dyn Program,
) -> Result<Stores> {
    check(settings, plan).map(|()| stores)
}

pub(crate) async fn rehearse_claim(_: &Job, _: &Instance) -> tarn_connectors::Result<()> {
    Ok(())
}

pub(crate) async fn has_job(settings: &Settings, plan: &Plan, _: u64) -> Result<tarn_connectors::Result<bool>> {
    check(settings, plan).map(|()| Ok(false))
}

/// A way to see whether the job's PostgreSQL server answers, if it has one.
pub fn greeter(settings: &Settings, plan: &Plan) -> Result<Option<Greeter>> {
    check(settings, plan).map(|()| None)
}

pub(crate) async fn retire(_: &Job, _: u64) -> tarn_connectors::Result<()> {
    Ok(())
}

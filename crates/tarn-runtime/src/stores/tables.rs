//! The PostgreSQL server of a job that writes tables.

use super::{Claims, Greeter, Stores};
use crate::job::{Instance, Job};
use crate::settings::Settings;
use anyhow::{Context, Result};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use tarn_connectors::postgres::{self, Server, WithTables};
use tarn_connectors::{Error, JobIdentity, Table};
use tarn_plan::program::{Plan, Program};
use tarn_protocol::{Epoch, TaskId, VertexId};

pub(super) fn check(settings: &Settings, plan: &Plan) -> Result<()> {
    postgres_server(settings, plan).map(drop)
}

pub(super) fn add(
    stores: Stores,
    settings: &Settings,
    plan: &Plan,
    job: JobIdentity,
    generation: Epoch,
    program: &dyn Program,
) -> Result<Stores> {
    let Some(server) = postgres_server(settings, plan)? else { return Ok(stores) };
    let claims =
        Claims { tables: Some(Arc::new(postgres::Claims::new(server.clone(), job.instance))), ..stores.claims };
    let (sinks, tables) = (tasks_by_sink(plan), tables_by_task(plan));
    let (sets_aside, requested) = (program.has_dead_letters(), requested_tasks(plan, program));
    let output =
        Arc::new(WithTables { server, job, generation, sinks, tables, sets_aside, requested, streams: stores.output });
    Ok(Stores { output, claims, ..stores })
}

/// Those that an endpoint's requests reach.
fn requested_tasks(plan: &Plan, program: &dyn Program) -> BTreeSet<TaskId> {
    let (topology, endpoints, mut reached) = (plan.topology(), program.endpoints(), BTreeSet::new());
    // Each vertex comes after its upstreams.
    for (index, (vertex, planned)) in topology.vertices().iter().zip(&plan.vertices).enumerate() {
        let is_endpoint = endpoints.iter().any(|it| planned.source.as_ref() == Some(&it.requests));
        if is_endpoint || vertex.upstreams.iter().any(|upstream| reached.contains(upstream)) {
            reached.insert(VertexId(index));
        }
    }
    reached.into_iter().flat_map(|vertex| topology.tasks_of(vertex)).collect()
}

fn tasks_by_sink(plan: &Plan) -> Vec<Vec<TaskId>> {
    let topology = plan.topology();
    plan.tables().map(|(vertex, _)| topology.tasks_of(vertex).collect()).collect()
}

fn tables_by_task(plan: &Plan) -> BTreeMap<TaskId, Table> {
    let topology = plan.topology();
    plan.tables().flat_map(|(vertex, table)| topology.tasks_of(vertex).map(|task| (task, table.clone()))).collect()
}

/// Fails as the job would when it claims its tables.
pub(crate) async fn rehearse_claim(job: &Job, instance: &Instance) -> tarn_connectors::Result<()> {
    let server = postgres_server(&job.settings, &job.plan).map_err(|error| Error::fatal(format!("{error:#}")))?;
    let Some(server) = server else { return Ok(()) };
    let (tables, sets_aside) = (tables_by_task(&job.plan), job.program.has_dead_letters());
    let (generation, sinks) = (instance.generation, tasks_by_sink(&job.plan));
    let (job, streams) = (job.store_identity(instance.id), instance.stores.output.clone());
    let requested = BTreeSet::new();
    WithTables { server, job, generation, sinks, tables, sets_aside, requested, streams }.rehearse_claim().await
}

/// Whether this instance of the job has written to the server.
pub(crate) async fn has_job(settings: &Settings, plan: &Plan, instance: u64) -> Result<tarn_connectors::Result<bool>> {
    let Some(server) = postgres_server(settings, plan)? else { return Ok(Ok(false)) };
    Ok(server.has_job(instance).await)
}

/// Takes the job's tables from this instance of it.
pub(crate) async fn retire(job: &Job, instance: u64) -> tarn_connectors::Result<()> {
    let server = postgres_server(&job.settings, &job.plan).map_err(|error| Error::fatal(format!("{error:#}")))?;
    let Some(server) = server else { return Ok(()) };
    server.retire(instance).await
}

/// A way to see whether the job's PostgreSQL server answers, if it has one.
pub fn greeter(settings: &Settings, plan: &Plan) -> Result<Option<Greeter>> {
    let Some(server) = postgres_server(settings, plan)? else { return Ok(None) };
    Ok(Some(Box::new(move || {
        let server = server.clone();
        Box::pin(async move { server.greet().await })
    })))
}

/// Where the job's tables are, if it has any.
fn postgres_server(settings: &Settings, plan: &Plan) -> Result<Option<Server>> {
    let Some((_, table)) = plan.tables().next() else { return Ok(None) };
    let url = settings.postgres.as_ref().with_context(|| {
        format!("the job writes table {}; set TARN_POSTGRES to postgres://USER:PASSWORD@HOST/DATABASE", table.name)
    })?;
    Ok(Some(Server::new(url.reveal())?))
}

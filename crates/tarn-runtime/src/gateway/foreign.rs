//! Which streams of requests belong to another job, which would score whatever a shadow's gateway appended there.

use crate::settings::Settings;
use crate::{migration, stores};
use anyhow::{Result, anyhow, ensure};
use std::collections::BTreeSet;
use tarn_connectors::Error;
use tarn_connectors::retry::persist;
use tarn_plan::endpoint::Served;

/// The streams of the job that a shadow was made from. Only the shadow's record has their real names.
#[derive(Default)]
pub struct ForeignStreams(BTreeSet<String>);

impl ForeignStreams {
    /// For a launcher, once the job called `job` has made any import.
    pub async fn after_import(settings: &Settings, job: &str) -> Result<ForeignStreams> {
        if may_be_shadow(settings) {
            ForeignStreams::read(settings, job, false).await
        } else {
            Ok(ForeignStreams::default())
        }
    }

    /// For a process that is only a gateway. It needs the control store only if its settings leave the answer open.
    pub(super) async fn for_gateway(settings: &Settings, job: &str, endpoints: &[Served]) -> Result<ForeignStreams> {
        let start = &settings.start;
        let is_open = |Served { requests, is_shadow, .. }: &&Served| {
            let in_code = start.name_in_code(requests);
            !is_shadow && in_code != requests && *requests != format!("{job}-{in_code}") && !start.means(requests)
        };
        let Some(Served { requests, .. }) = endpoints.iter().find(is_open).filter(|_| may_be_shadow(settings)) else {
            return Ok(ForeignStreams::default());
        };
        ensure!(
            !settings.etcd.is_empty() || settings.local.is_some(),
            "job {job:?} may be a shadow, and {requests:?} the requests of its original. Give this gateway the job's --etcd \
             or --local, by which it can tell. If that stream is this job's own, say --stream {requests}={requests}"
        );
        ForeignStreams::read(settings, job, true).await
    }

    async fn read(settings: &Settings, job: &str, awaits_record: bool) -> Result<ForeignStreams> {
        let control = stores::control_store(settings, job)?;
        let read = || async {
            match migration::preview(&control.read().await?)? {
                record if record.version == 0 && awaits_record => Err(Error::Unavailable("it has not started".into())),
                record => Ok(record),
            }
        };
        let record = persist("find out whether the job is a shadow", read).await.map_err(|why| anyhow!(why))?;
        let streams = record.assignment.provenance.shadow.iter().flat_map(|shadow| shadow.streams.keys());
        Ok(ForeignStreams(streams.filter(|name| !settings.start.means(name)).cloned().collect()))
    }

    /// Marks those of the `endpoints` whose requests are another job's.
    pub fn mark(&self, endpoints: &mut [Served]) {
        endpoints.iter_mut().for_each(|served| served.is_shadow |= self.0.contains(&served.requests));
    }
}

fn may_be_shadow(settings: &Settings) -> bool {
    settings.kafka.is_some() && settings.start.job_name.is_some()
}

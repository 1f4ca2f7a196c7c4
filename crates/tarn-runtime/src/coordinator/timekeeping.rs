//! The leader moves the job's time forward when most hosts, and the brokers if there are any, have left it behind.
//!
//! No process can tell a pause of all the job's virtual machines from a jump of all their clocks, so both move the time.

use super::Process;
use crate::clock::{AGREEMENT_US, Lead};
use crate::job::Instance;
use crate::retry::warn_while_kept;
use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;
use tokio::time::{sleep, timeout};

const INTERVAL: Duration = Duration::from_secs(1);
const PATIENCE: Duration = Duration::from_secs(2);

/// Takes what a host's own clock read a moment ago. The delay only makes its lead look smaller.
pub(super) fn vote(process: &Process, host: &str, machine_us: u64) {
    process.clock_lead.lock().vote(process.clock.now(), host, machine_us.saturating_sub(process.clock.unix_us()));
}

/// For the leader of a running job.
pub(super) async fn keep_up(process: Arc<Process>, instance: Instance) {
    *process.clock_lead.lock() = Lead::default();
    let mut _warning = None;
    loop {
        sleep(INTERVAL).await;
        let Some(hosts_lead_us) = count(&process) else {
            _warning = None;
            continue;
        };
        let hosts_us = process.clock.unix_us() + hosts_lead_us;
        let brokers_us = match &instance.stores.kafka {
            Some(kafka) => timeout(PATIENCE, kafka.unix_us()).await.ok().and_then(Result::ok),
            None => Some(hosts_us),
        };
        let Some(reached_us) = brokers_us.map(|brokers_us| brokers_us.min(hosts_us)) else { continue };
        if reached_us > process.clock.unix_us() + AGREEMENT_US {
            process.clock.advance_to(reached_us);
            *process.clock_lead.lock() = Lead::default();
        } else {
            _warning = Some(warn_while_kept(format!(
                "most hosts' clocks are {} s ahead of the job's time, but Kafka's is not, so the job keeps its time; set \
                 the clocks that are wrong",
                hosts_lead_us / 1_000_000
            )));
        }
    }
}

fn count(process: &Process) -> Option<u64> {
    let own_host = &process.job.settings.host;
    vote(process, own_host, process.clock.machine_us());
    let assignment = process.led.borrow().as_ref()?.assignment.clone();
    let hosts = BTreeSet::from_iter(assignment.members.iter().map(|member| &member.host[..]).chain([&own_host[..]]));
    process.clock_lead.lock().count(process.clock.now(), &hosts)
}

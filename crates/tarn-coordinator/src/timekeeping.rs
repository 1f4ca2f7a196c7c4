//! The leader moves the job's time forward when most hosts, and the brokers if there are any, have left it behind.
//!
//! No process can tell a pause of all the job's virtual machines from a jump of all their clocks, so both move the time.
//! But if those clocks then go back, the job knows that its time is wrong. Since that never moves back, the job fails.

use super::Process;
use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;
use tarn_connectors::retry::warn_while_kept;
use tarn_runtime::clock::{AGREEMENT_US, Lead};
use tarn_runtime::job::Instance;
use tokio::time::{sleep, timeout};

const INTERVAL: Duration = Duration::from_secs(1);
const PATIENCE: Duration = Duration::from_secs(2);

/// A vote that was slow to come makes the job look ahead by less than this.
const WARNED_LEAD_US: u64 = 5_000_000;

/// How far most hosts are ahead of the job's time, and how far that is ahead of them.
#[derive(Default)]
pub(super) struct Leads {
    of_hosts: Lead,
    of_job: Lead,
}

/// Takes what a host's own clock read a moment ago. The delay only makes its lead look smaller.
pub(super) fn vote(process: &Process, host: &str, machine_us: u64) {
    let (now, job_us, Leads { of_hosts, of_job }) =
        (process.clock.now(), process.clock.unix_us(), &mut *process.clock_lead.lock());
    of_hosts.vote(now, host, machine_us.saturating_sub(job_us));
    of_job.vote(now, host, job_us.saturating_sub(machine_us));
}

/// For the leader of a running job.
pub(super) async fn keep_up(process: Arc<Process>, instance: Instance) {
    *process.clock_lead.lock() = Leads::default();
    let mut _warning = None;
    loop {
        sleep(INTERVAL).await;
        let [hosts_lead_us, job_lead_us] = count(&process).unwrap_or_default();
        let Some(hosts_lead_us) = hosts_lead_us else {
            let job_lead_us = job_lead_us.filter(|lead_us| *lead_us > WARNED_LEAD_US);
            if let Some(lead_us) = job_lead_us.filter(|lead_us| process.clock.owes_to_moves(*lead_us)) {
                fail_unless_brokers_agree(&process, &instance, lead_us).await;
            }
            _warning = job_lead_us.map(|lead_us| {
                warn_while_kept(format!(
                    "the job's time is {} s ahead of most hosts' clocks, and never moves back, so stages read that time, and \
                     timers may have fired early. If the clocks are right, end all the job's processes and start it again",
                    lead_us / 1_000_000
                ))
            });
            continue;
        };
        let asked_us = process.clock.unix_us();
        let brokers_us = brokers_us(&instance, u64::MAX).await;
        let (Some(brokers_us), now_us) = (brokers_us, process.clock.unix_us()) else { continue };
        let reached_us = brokers_us.min(now_us + hosts_lead_us);
        if reached_us > now_us + AGREEMENT_US {
            process.clock.advance_to(reached_us);
            *process.clock_lead.lock() = Leads::default();
        } else if is_behind_hosts(brokers_us, asked_us + hosts_lead_us) {
            _warning = Some(warn_while_kept(format!(
                "most hosts' clocks are {} s ahead of the job's time, but Kafka's is not, so the job keeps its time; set \
                 the clocks that are wrong",
                hosts_lead_us / 1_000_000
            )));
        }
    }
}

/// The hosts have taken back `lead_us` of the time's moves. Where the brokers had a say in those, they must have too.
async fn fail_unless_brokers_agree(process: &Process, instance: &Instance, lead_us: u64) {
    let asked_us = process.clock.unix_us();
    if brokers_us(instance, 0).await.is_some_and(|brokers_us| brokers_us.saturating_add(WARNED_LEAD_US) < asked_us) {
        process.wrong_time.get_or_init(|| {
            format!(
                "the job's time followed most hosts' clocks forward, and those have since gone back by {} s. Stages would \
                 read a time that is so far ahead, and timers may have fired early. End all the job's processes, since an \
                 upgrade would keep that time, and start it again",
                lead_us / 1_000_000
            )
        });
    }
}

/// Gives nothing if they do not answer, and `otherwise_us` if there are none.
async fn brokers_us(instance: &Instance, otherwise_us: u64) -> Option<u64> {
    match &instance.stores.kafka {
        Some(kafka) => timeout(PATIENCE, kafka.unix_us()).await.ok()?.ok(),
        None => Some(otherwise_us),
    }
}

/// The brokers read their clock after they were asked, so a slow answer never makes it look behind.
fn is_behind_hosts(brokers_us: u64, hosts_when_asked_us: u64) -> bool {
    brokers_us + AGREEMENT_US < hosts_when_asked_us
}

fn count(process: &Process) -> Option<[Option<u64>; 2]> {
    let own_host = &process.job.settings.host;
    vote(process, own_host, process.clock.machine_us());
    let assignment = process.led.borrow().as_ref()?.assignment.clone();
    let hosts = BTreeSet::from_iter(assignment.members.iter().map(|member| &member.host[..]).chain([&own_host[..]]));
    let Leads { of_hosts, of_job } = &mut *process.clock_lead.lock();
    Some([of_hosts, of_job].map(|lead| lead.count(process.clock.now(), &hosts)))
}

//! How much memory this machine can give to workers.

use std::fs::read_to_string;
use std::path::Path;

/// The machine's memory, or the tightest limit of the control groups that this process is in.
pub fn machine_memory_bytes() -> u64 {
    let membership = read_to_string("/proc/self/cgroup").unwrap_or_default();
    let group = membership.lines().find_map(|line| line.strip_prefix("0::/")).unwrap_or_default();
    let limit_of = |group: &Path| {
        let limit = read_to_string(Path::new("/sys/fs/cgroup").join(group).join("memory.max"));
        limit.ok()?.trim().parse().ok()
    };
    Path::new(group).ancestors().filter_map(limit_of).fold(installed_bytes(), u64::min)
}

/// A budget for a worker that does not know how many others share its machine.
pub(super) fn lone_worker_memory_bytes() -> u64 {
    // All of the machine's cores count, even those that this process may not use, since other workers may.
    let is_core = |line: &&str| line.strip_prefix("cpu").is_some_and(|rest| !rest.starts_with(' '));
    let cores = read_to_string("/proc/stat").unwrap_or_default().lines().filter(is_core).count();
    share_of(installed_bytes(), cores as u64, machine_memory_bytes())
}

/// There may be a worker for each core, and the page cache needs some too.
fn share_of(installed_bytes: u64, cores: u64, limit_bytes: u64) -> u64 {
    const USUAL_LEAST_BYTES: u64 = 1 << 30;
    (installed_bytes / cores.max(1) / 4 * 3).max(USUAL_LEAST_BYTES).min(limit_bytes / 2)
}

fn installed_bytes() -> u64 {
    let machine = rustix::system::sysinfo();
    machine.totalram.saturating_mul(machine.mem_unit.into())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_lone_worker_takes_most_of_one_cores_share_and_at_most_half_of_its_limit() {
        let mib = |gib: u64, cores, limit_gib: u64| share_of(gib << 30, cores, limit_gib << 30) >> 20;
        assert_eq!([mib(128, 32, 128), mib(128, 32, 2), mib(4, 1, 4), mib(8, 16, 8)], [3072, 1024, 2048, 1024]);
    }
}

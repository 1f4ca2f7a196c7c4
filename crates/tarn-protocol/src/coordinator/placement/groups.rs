//! Divides the hosts into groups of about six, within which a task's copies are kept where that costs no spread.
//!
//! If standbys are scattered over all hosts, almost any two of them hold both copies of some task. Within groups, few
//! pairs do. The groups are stretches of one fixed order of hosts, so a host that comes or goes shifts their edges a
//! little, and the hosts that it could ever share a task with stay few. No standby is moved for a group's sake.

use crate::Member;
use std::collections::BTreeSet;
use xxhash_rust::xxh3::xxh3_64;

const GROUP_HOSTS: usize = 6;

/// Each member's group, unless there are hosts for only one.
pub(crate) fn of(members: &[Member]) -> Option<Vec<usize>> {
    // Hosts whose names are alike are often in one rack, and so fail together.
    let rank = |member: &Member| xxh3_64(member.host.as_bytes());
    let order = Vec::from_iter(members.iter().map(rank).collect::<BTreeSet<_>>());
    let count = order.len() / GROUP_HOSTS;
    let group = |member| order.partition_point(|other| *other < rank(member)) * count / order.len();
    (count > 1).then(|| members.iter().map(group).collect())
}

//! Which workers a borrower asks.

use crate::{Assignment, Member, TaskId, WorkerId};
use std::collections::BTreeSet;
use xxhash_rust::xxh3::xxh3_64_with_seed;

pub(super) fn other_primary(assignment: &Assignment, me: WorkerId, task: TaskId) -> Option<WorkerId> {
    assignment.tasks.get(task.index()).map(|placement| placement.primary).filter(|primary| *primary != me)
}

/// A standby borrows for the moment at which its primary's host has failed, so nothing there is of use to it.
pub(super) fn fails_with_primary(assignment: &Assignment, me: WorkerId, task: TaskId, worker: WorkerId) -> bool {
    other_primary(assignment, me, task).is_some_and(|primary| assignment.share_host(primary, worker))
}

/// Those that may lend, the best first. The task's other standbys are likely to have its files. The rest are in an order of the
/// borrower's own, so that many borrowers' loans are spread over all the workers.
pub(super) fn ranked(assignment: &Assignment, me: WorkerId, task: TaskId) -> Vec<&Member> {
    let may_lend = |member: &&Member| {
        !assignment.share_host(member.id, me)
            && !fails_with_primary(assignment, me, task, member.id)
            && !assignment.leaving.contains(&member.id)
    };
    let mut members = Vec::from_iter(assignment.members.iter().filter(may_lend));
    members.sort_by_cached_key(|member| {
        let has_copy = assignment.tasks.get(task.index()).is_some_and(|it| it.seat(member.id).is_some());
        let is_exposed =
            other_primary(assignment, me, task).is_some_and(|it| assignment.may_fail_together(it, member.id));
        (!has_copy, is_exposed, xxh3_64_with_seed(&member.id.0.to_le_bytes(), me.0 ^ u64::from(task.0)))
    });
    members
}

/// One of the `members` for each host that none of the `lenders` is on. The workers of a host share its link.
pub(super) fn on_other_hosts(
    assignment: &Assignment,
    members: Vec<&Member>,
    lenders: impl Iterator<Item = WorkerId>,
) -> Vec<WorkerId> {
    let mut hosts = BTreeSet::from_iter(lenders.filter_map(|worker| Some(&assignment.member(worker)?.host)));
    members.into_iter().filter(|member| hosts.insert(&member.host)).map(|member| member.id).collect()
}

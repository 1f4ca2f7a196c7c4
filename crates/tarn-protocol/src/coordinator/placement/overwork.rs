//! Relieves a worker that is short of time because it has more than its share of primaries.
//!
//! Evicting it would leave all its tasks without standbys, and the next failure would roll the job back. So it first
//! trades places with those standbys, which copies nothing and leaves the job protected. That waits for no probation,
//! for no worker that is expected back, and for no other task's standbys. It is evicted only if it is still far too slow afterwards.

use crate::{Assignment, Move, Placement, Tick, WorkerId};
use std::collections::BTreeMap;

/// Whether a worker is handing a primary over, or has one that it could.
pub(crate) fn can_relieve(assignment: &Assignment, worker: WorkerId) -> bool {
    let counts = count_primaries(assignment);
    let mut own = assignment.tasks.iter().filter(|placement| placement.primary == worker);
    own.any(|placement| placement.is_trading() || choose_heir(placement, &counts).is_some())
}

/// Plans the trades that bring each of the `overworked` down to its standbys' level. Returns whether it planned any.
pub(crate) fn plan(next: &mut Assignment, overworked: &[WorkerId], cut: Tick) -> bool {
    if overworked.is_empty() {
        return false;
    }
    let (mut counts, mut planned) = (count_primaries(next), false);
    let is_ready = |placement: &Placement| placement.promotable(cut).count() == placement.standbys.len();
    for placement in next.tasks.iter_mut().filter(|it| overworked.contains(&it.primary) && is_ready(it)) {
        let Some(heir) = choose_heir(placement, &counts) else { continue };
        counts.entry(placement.primary).and_modify(|count| *count -= 1);
        counts.entry(heir).and_modify(|count| *count += 1);
        (placement.moving, planned) = (Some(Move::TradeWith(heir)), true);
    }
    planned
}

/// For each member that is not leaving.
fn count_primaries(assignment: &Assignment) -> BTreeMap<WorkerId, usize> {
    let staying = assignment.members.iter().filter(|member| !assignment.leaving.contains(&member.id));
    let mut counts = BTreeMap::from_iter(staying.map(|member| (member.id, 0)));
    for placement in &assignment.tasks {
        counts.entry(placement.primary).and_modify(|count| *count += 1);
    }
    counts
}

/// The standby with the fewest primaries, if a trade with it would make the counts more even.
fn choose_heir(placement: &Placement, counts: &BTreeMap<WorkerId, usize>) -> Option<WorkerId> {
    let own = *counts.get(&placement.primary).filter(|_| placement.moving.is_none())?;
    let standbys = placement.whole_standbys().filter_map(|seat| Some((*counts.get(&seat.worker)?, seat.worker)));
    standbys.min().filter(|(count, _)| count + 2 <= own).map(|(_, worker)| worker)
}

//! Whether a reset shows that a worker has died. Leader and spares go by this one rule.
//!
//! A process that dies resets all its connections at once. A firewall that rejects packets resets only those that cross it,
//! one after another, and the coordinator may be on its wrong side. So a reset is believed once most hosts have had the same
//! from that worker. Until then the worker has only gone silent, and the rules for silence decide which side goes on.

use crate::{Assignment, Member, WorkerId};
use std::collections::BTreeSet;

/// Where a coordinator runs.
#[derive(Default)]
pub(in crate::coordinator) struct Place {
    pub host: String,
    pub zone: Option<String>,
}

impl Place {
    /// Whether a coordinator here should believe the reset of `lost`, given which members have had one too.
    pub(super) fn believes_reset(
        &self,
        assignment: &Assignment,
        tolerate: usize,
        lost: &Member,
        is_witness: impl Fn(WorkerId) -> bool,
    ) -> bool {
        let linked = Vec::from_iter(assignment.neighbours(lost.id).into_iter().filter_map(|id| assignment.member(id)));
        let witnesses = Vec::from_iter(linked.iter().copied().filter(|member| is_witness(member.id)));
        let hosts = |of: &[&Member]| BTreeSet::from_iter(of.iter().map(|it| &it.host).chain([&self.host])).len();
        let (agreed, all) = (hosts(&witnesses), hosts(&linked));
        // Half will do if the job could not go on without that half anyway.
        let are_most = agreed * 2 > all || agreed * 2 == all && agreed > tolerate;
        // A zone is one failure, however many hosts it has. A coordinator that names none may be in any.
        let zones = BTreeSet::from_iter(witnesses.iter().map(|it| it.zone.as_ref()).chain(self.zone.iter().map(Some)));
        let may_be_cut_off = matches!(Vec::from_iter(zones)[..], [Some(zone)] if Some(zone) != lost.zone.as_ref());
        lost.host == self.host || are_most && !may_be_cut_off
    }
}

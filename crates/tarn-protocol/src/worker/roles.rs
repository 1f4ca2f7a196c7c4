//! The roles that a worker holds, and how they follow the assignment.

use crate::replica::Cx;
use crate::replica::primary::{Primary, Survey};
use crate::replica::standby::Standby;
use crate::{Halt, JobPhase, Role, Safeguard, TaskId, TraceEvent};
use bytes::Bytes;
use std::collections::BTreeMap;

/// What a worker is to one task.
pub(super) enum RoleState {
    /// Appointed by a rollback that has not yet fenced every sink.
    Appointed(Role),
    /// Loading a checkpoint and the ledger.
    Restoring(Role),
    /// Reading through that ledger before its replay.
    Surveying(Box<Survey>),
    Primary(Box<Primary>),
    Standby(Box<Standby>),
    /// Promoted without the cut that the assignment names. Only a rollback can help.
    Stranded(Role),
    /// One that has found a reason to stop the job. The reason ends with the role, so a zombie's never counts.
    Halted(Role, Halt),
}

impl RoleState {
    pub fn role(&self) -> Role {
        match self {
            RoleState::Appointed(role)
            | RoleState::Restoring(role)
            | RoleState::Stranded(role)
            | RoleState::Halted(role, _) => *role,
            RoleState::Surveying(survey) => survey.role(),
            RoleState::Primary(primary) => primary.role,
            RoleState::Standby(standby) => standby.role,
        }
    }

    /// What follows a survey that has just begun, or has taken a page.
    pub fn after(cx: &mut Cx, role: Role, survey: Result<Survey, Halt>) -> RoleState {
        let go_on = |mut survey: Survey| match survey.ask(cx) {
            true => Ok(RoleState::Surveying(survey.into())),
            false => Primary::roll_back(cx, survey).map(|primary| RoleState::Primary(primary.into())),
        };
        survey.and_then(go_on).unwrap_or_else(|reason| RoleState::Halted(role, reason))
    }

    fn take_ledger_page(self, cx: &mut Cx, page: usize, entries: Vec<Bytes>) -> RoleState {
        let role = self.role();
        match self {
            RoleState::Surveying(mut survey) => {
                let survey = survey.on_page(cx, page, entries).map(|()| *survey);
                RoleState::after(cx, role, survey)
            }
            RoleState::Primary(mut primary) => match primary.on_ledger_page(cx, page, entries) {
                Ok(()) => RoleState::Primary(primary),
                Err(reason) => RoleState::Halted(role, reason),
            },
            role_state => role_state,
        }
    }
}

/// In order of task, which puts producers before their consumers.
#[derive(Default)]
pub(super) struct Roles(pub BTreeMap<TaskId, RoleState>);

impl Roles {
    pub fn primary(&mut self, role: Role) -> Option<&mut Primary> {
        match self.0.get_mut(&role.task) {
            Some(RoleState::Primary(primary)) if primary.role == role => Some(primary),
            _ => None,
        }
    }

    /// Whether its standbys hold each of these primaries' logs up to the offset that is given with it.
    pub fn hold_logs(&self, ends: &[(Role, u64)]) -> bool {
        ends.iter().all(|&(primary, end)| {
            matches!(self.0.get(&primary.task), Some(RoleState::Standby(standby)) if standby.holds_log(primary, end))
        })
    }

    pub fn restoring(&mut self, role: Role) -> Option<&mut RoleState> {
        self.0.get_mut(&role.task).filter(|role_state| matches!(role_state, RoleState::Restoring(own) if *own == role))
    }

    pub fn take_ledger_page(&mut self, cx: &mut Cx, role: Role, page: usize, entries: Vec<Bytes>) {
        if let Some(role_state) = self.0.get_mut(&role.task).filter(|role_state| role_state.role() == role) {
            *role_state = std::mem::replace(role_state, RoleState::Restoring(role)).take_ledger_page(cx, page, entries);
        }
    }

    pub fn primaries_mut(&mut self) -> impl Iterator<Item = &mut Primary> {
        self.0.values_mut().filter_map(|role_state| {
            if let RoleState::Primary(primary) = role_state { Some(&mut **primary) } else { None }
        })
    }

    pub fn retire_all(&mut self, cx: &mut Cx) {
        std::mem::take(&mut self.0).values().for_each(|role_state| cx.driver.retire(role_state.role()));
    }

    /// Starts, promotes and ends roles to match a new assignment.
    pub fn follow_assignment(&mut self, cx: &mut Cx) {
        let me = cx.shared.me;
        for (task, placement) in cx.assignment().placements() {
            let is_primary = placement.primary == me;
            let since =
                if is_primary { Some(placement.incarnation) } else { placement.seat(me).map(|seat| seat.since) };
            let wanted = since.map(|since| Role { task, since });
            let role_state = match (self.0.remove(&task).map(|role_state| follow_trade(cx, role_state)), wanted) {
                (Some(role_state), Some(role)) if role_state.role() == role => Some(role_state),
                (Some(RoleState::Standby(standby)), Some(role)) if is_primary && !cx.shared.record.is_restoring() => {
                    Some(promote(cx, *standby, role))
                }
                (old, wanted) => {
                    old.into_iter().for_each(|old| cx.driver.retire(old.role()));
                    wanted.map(|role| appoint(cx, role, is_primary))
                }
            };
            self.0.extend(role_state.map(|role_state| (task, role_state)));
        }
        self.primaries_mut().for_each(|primary| primary.follow_assignment(cx));
    }

    /// Rule 6: each primary answers for its task's part of the checkpoint that is being uploaded, whoever recorded the cut.
    pub fn inherit_parts(&mut self, cx: &mut Cx) {
        let is_kept = cx.config().keeps(Safeguard::FormerParts);
        for primary in self.primaries_mut().filter(|_| is_kept) {
            cx.post.uploads.inherit(cx.driver, &cx.shared.record, primary.role);
        }
    }

    /// Acts on a complete cut, or on a rollback's target.
    pub fn follow_progress(&mut self, cx: &mut Cx) {
        for role_state in self.0.values_mut() {
            match role_state {
                RoleState::Appointed(role) if cx.progress().target.is_some() => {
                    match cx.progress().phase {
                        JobPhase::Reshaping => {
                            let waiver = cx.shared.record.waiver_of_checkpoint();
                            cx.driver.inherit(*role, &cx.assignment().former_job, cx.progress().checkpoint, waiver)
                        }
                        _ => cx.driver.restore(*role, cx.progress().checkpoint, cx.shared.record.pending_waiver()),
                    }
                    *role_state = RoleState::Restoring(*role);
                }
                RoleState::Primary(primary) => primary.follow_progress(cx),
                RoleState::Standby(standby) => standby.follow(cx),
                RoleState::Appointed(_)
                | RoleState::Restoring(_)
                | RoleState::Surveying(_)
                | RoleState::Stranded(_)
                | RoleState::Halted(..) => {}
            }
        }
    }
}

fn appoint(cx: &Cx, role: Role, is_primary: bool) -> RoleState {
    match is_primary {
        // A restore cannot end before its primaries have reported, so none that it appoints reads a later record first.
        true if cx.shared.record.is_restoring() => RoleState::Appointed(role),
        true => RoleState::Stranded(role),
        false => RoleState::Standby(Box::new(Standby::new(role))),
    }
}

/// Makes a standby of a primary that has traded places.
fn follow_trade(cx: &mut Cx, mut role_state: RoleState) -> RoleState {
    let primary = match &mut role_state {
        RoleState::Primary(primary) => primary,
        RoleState::Halted(role, _) => {
            // Its seat counts on a state that it no longer has, so the reason must outlive the role.
            if let Some(seat) = cx.placement(role.task).seat(cx.shared.me).filter(|seat| seat.is_by_trade()) {
                cx.driver.retire(std::mem::replace(role, Role { task: role.task, since: seat.since }));
            }
            return role_state;
        }
        _ => return role_state,
    };
    let Some(cut) = primary.take_traded_cut(cx) else { return role_state };
    let role = Role { task: primary.role.task, since: cut.tick.epoch };
    cx.driver.demote(primary.role, role);
    cx.driver.mark(role.task, TraceEvent::Demoted);
    RoleState::Standby(Box::new(Standby::after_trade(role, cut)))
}

fn promote(cx: &mut Cx, mut standby: Standby, role: Role) -> RoleState {
    standby.follow(cx);
    let former = standby.role;
    let Some((cut, log)) = standby.into_inheritance(cx.progress().cut) else {
        cx.driver.retire(former);
        return RoleState::Stranded(role);
    };
    cx.driver.promote(former, role);
    cx.driver.mark(role.task, TraceEvent::Promoted);
    RoleState::Primary(Box::new(Primary::take_over(cx, role, cut, log)))
}

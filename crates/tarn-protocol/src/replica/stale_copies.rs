//! The states that a worker keeps after their roles have ended, in case it is seated again (rule 11).

use crate::message::StaleCopy;
use crate::replica::Cx;
use crate::{Role, TaskId, Time};
use std::collections::BTreeMap;

/// In silences: how long a copy is kept once its task has other standbys, since the task may yet be handed back; and how
/// long at most, since its primary does not remember changed keys for ever.
const KEPT_UNNEEDED: u32 = 10;
const KEPT_MAX: u32 = 240;

#[derive(Default)]
pub(crate) struct StaleCopies(BTreeMap<TaskId, Kept>);

struct Kept {
    /// The role under which the driver has it.
    role: Role,
    copy: StaleCopy,
    since: Time,
    needed_at: Time,
}

impl StaleCopies {
    pub fn add(&mut self, cx: &mut Cx, role: Role, copy: StaleCopy) {
        self.discard(cx, role.task);
        self.0.insert(role.task, Kept { role, copy, since: cx.now, needed_at: cx.now });
    }

    pub fn tasks(&self) -> impl Iterator<Item = TaskId> {
        self.0.keys().copied()
    }

    pub fn get(&self, task: TaskId) -> Option<&StaleCopy> {
        self.0.get(&task).map(|kept| &kept.copy)
    }

    /// Gives up a copy for a standby to reuse, by the role under which the driver has it.
    pub fn take(&mut self, task: TaskId) -> Option<Role> {
        self.0.remove(&task).map(|kept| kept.role)
    }

    pub fn discard(&mut self, cx: &mut Cx, task: TaskId) {
        self.take(task).into_iter().for_each(|role| cx.driver.retire(role));
    }

    pub fn discard_all(&mut self, cx: &mut Cx) {
        std::mem::take(&mut self.0).values().for_each(|kept| cx.driver.retire(kept.role));
    }

    /// Discards those that have had their time. One that a standby has offered to its primary must stay.
    pub fn sweep(&mut self, cx: &mut Cx) {
        let (me, config) = (cx.shared.me, cx.config());
        self.0.retain(|task, kept| {
            let placement = cx.placement(*task);
            if cx.assignment().member(me).is_none() || placement.promotable(cx.progress().cut).count() < config.tolerate
            {
                kept.needed_at = cx.now;
            }
            let until = (kept.needed_at + config.silence * KEPT_UNNEEDED).min(kept.since + config.silence * KEPT_MAX);
            let stays = cx.now < until || placement.seat(me).is_some();
            if !stays {
                cx.driver.retire(kept.role);
            }
            stays
        });
    }
}

//! What each worker last said to this coordinator. Whether it is still there to say more is for `health` to judge.

use crate::message::Report;
use crate::{Epoch, Member, Time, WorkerId};
use std::collections::BTreeMap;

#[derive(Default)]
pub(super) struct Contacts(BTreeMap<WorkerId, Contact>);

#[derive(Default)]
pub(super) struct Contact {
    pub member: Member,
    /// Its last report, of whatever epoch.
    pub report: Option<Report>,
    /// When it was last sent the assignment.
    pub told_at: Option<Time>,
}

impl Contacts {
    pub fn on_report(&mut self, member: &Member, report: Report) -> &mut Contact {
        let new = || Contact { member: member.clone(), ..Contact::default() };
        let contact = self.0.entry(member.id).or_insert_with(new);
        contact.report = Some(report);
        contact
    }

    pub fn on_reset(&mut self, worker: WorkerId) {
        self.0.entry(worker).and_modify(|contact| contact.told_at = None);
    }

    pub fn forget_unless(&mut self, is_known: impl Fn(WorkerId) -> bool) {
        self.0.retain(|worker, _| is_known(*worker));
    }

    pub fn mark_all_told(&mut self, now: Time) {
        self.0.values_mut().for_each(|contact| contact.told_at = Some(now));
    }

    /// A worker that has spoken, be it a member or not.
    pub fn get(&self, worker: WorkerId) -> Option<&Contact> {
        self.0.get(&worker)
    }

    /// A worker's last report, if it speaks of `epoch`.
    pub fn report(&self, worker: WorkerId, epoch: Epoch) -> Option<&Report> {
        self.get(worker)?.report.as_ref().filter(|report| report.epoch == epoch)
    }

    /// Every worker's last report, in order of id.
    pub fn all(&self) -> impl Iterator<Item = (&Member, &Report)> {
        self.0.values().filter_map(|contact| Some((&contact.member, contact.report.as_ref()?)))
    }
}

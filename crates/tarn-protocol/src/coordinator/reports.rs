//! What each worker last said to this coordinator. Whether it is still there to say more is for `health` to judge.

use crate::message::Report;
use crate::{Assignment, Epoch, Member, Time, WorkerId};
use std::collections::BTreeMap;

#[derive(Default)]
pub(crate) struct Contacts(BTreeMap<WorkerId, Contact>);

#[derive(Default)]
pub(crate) struct Contact {
    pub member: Member,
    /// Its last report, of whatever epoch.
    pub report: Option<Report>,
    /// When it was last sent the assignment.
    pub told_at: Option<Time>,
}

impl Contact {
    /// Rule 13. What a worker says of another leader's epoch of the same number is nothing but a heartbeat here.
    fn disown_other_history(&mut self, assignment: &Assignment) {
        let is_foreign = |report: &&mut Report| report.epoch == assignment.epoch && report.leader != assignment.leader;
        if let Some(report) = self.report.as_mut().filter(is_foreign) {
            *report = Report { orphaned: report.orphaned, leaving: report.leaving, ..Report::default() };
        }
    }
}

impl Contacts {
    pub fn on_report(&mut self, member: &Member, report: Report, assignment: &Assignment) -> &mut Contact {
        let new = || Contact { member: member.clone(), ..Contact::default() };
        let contact = self.0.entry(member.id).or_insert_with(new);
        contact.report = Some(report);
        contact.disown_other_history(assignment);
        contact
    }

    /// A report that was ahead of this coordinator may only now turn out to be of another history.
    pub fn follow(&mut self, assignment: &Assignment) {
        self.0.values_mut().for_each(|contact| contact.disown_other_history(assignment));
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

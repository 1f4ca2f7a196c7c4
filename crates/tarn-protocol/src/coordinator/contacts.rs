//! What a coordinator knows of each worker, and so which ones it takes to have failed.
//!
//! A false alarm is safe, but costs a standby. So the benefit of the doubt goes to the workers whenever the fault
//! could be the coordinator's own.

use crate::message::Report;
use crate::{Assignment, Epoch, Member, Time, WorkerId};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

/// In silences: how long an evicted worker is first kept out, how much longer a deaf one is given than a silent one,
/// and how long a gone one is remembered.
const BAR_SILENCES: u32 = 4;
const BAR_DOUBLINGS_MAX: u32 = 5;
const DEAF_SILENCES: u32 = 1;
const FORGET_SILENCES: u32 = 600;

pub(super) struct Contacts {
    silence: Duration,
    contacts: BTreeMap<WorkerId, Contact>,
}

#[derive(Default)]
pub(super) struct Contact {
    pub member: Member,
    /// `None` for a member that this coordinator has only read about.
    pub report: Option<Report>,
    /// When it last spoke or was forgiven, and when it last spoke.
    heard_at: Time,
    spoke_at: Option<Time>,
    /// Its connection was reset, or a worker of the same name has started since.
    pub reset: bool,
    /// Since when it has said that it hears no leader, if this coordinator leads.
    deaf_since: Option<Time>,
    /// Since when it has lacked a broker that others hear.
    pub cut_off_since: Option<Time>,
    /// When it was last sent the assignment.
    pub told_at: Option<Time>,
    /// How often it has been a prime suspect when someone was evicted for a broken link.
    pub suspicions: u32,
    /// How often it has been evicted, and until when it is kept out.
    pub evictions: u32,
    barred_until: Time,
}

impl Contacts {
    pub fn new(silence: Duration) -> Contacts {
        Contacts { silence, contacts: BTreeMap::new() }
    }

    pub fn on_report(&mut self, now: Time, member: &Member, report: Report, is_leader: bool) -> &mut Contact {
        match self.contacts.get(&member.id) {
            None => self.namesakes(member).for_each(|earlier| earlier.reset = true),
            // If one is back from silence, the others may be about to follow.
            Some(contact) if !contact.reset && self.is_silent(now, contact) => self.forgive_all(now),
            Some(_) => {}
        }
        let contact = self.contacts.entry(member.id).or_insert_with(|| Contact::of(member, now));
        contact.deaf_since = contact.deaf_since.or(Some(now)).filter(|_| is_leader && report.orphaned);
        (contact.heard_at, contact.spoke_at, contact.reset, contact.report) = (now, Some(now), false, Some(report));
        contact
    }

    pub fn on_reset(&mut self, worker: WorkerId) {
        if let Some(contact) = self.contacts.get_mut(&worker) {
            (contact.reset, contact.told_at) = (true, None);
        }
    }

    /// Starts the clock on members that have never been heard, and forgets workers that are long gone.
    pub fn follow_assignment(&mut self, now: Time, assignment: &Assignment) {
        for member in &assignment.members {
            if !self.contacts.contains_key(&member.id) {
                let reset = self.namesakes(member).any(|other| other.report.is_some() && !other.reset);
                self.contacts.insert(member.id, Contact { reset, ..Contact::of(member, now) });
            }
        }
        let memory = self.silence * FORGET_SILENCES;
        self.contacts.retain(|id, contact| now < contact.heard_at + memory || assignment.member(*id).is_some());
    }

    /// Gives every worker a whole silence from now in which to be heard.
    pub fn forgive_all(&mut self, now: Time) {
        for contact in self.contacts.values_mut() {
            // Having been forgiven is not having been heard: it is given no role until it speaks again.
            if now >= contact.heard_at + self.silence {
                contact.report = None;
            }
            (contact.heard_at, contact.deaf_since) = (now, None);
        }
    }

    /// These are now the workers that lack a broker.
    pub fn note_cut_off(&mut self, now: Time, workers: &BTreeSet<WorkerId>) {
        for (id, contact) in &mut self.contacts {
            contact.cut_off_since = contact.cut_off_since.or(Some(now)).filter(|_| workers.contains(id));
        }
    }

    pub fn mark_all_told(&mut self, now: Time) {
        self.contacts.values_mut().for_each(|contact| contact.told_at = Some(now));
    }

    /// Keeps a worker out for a while, and for longer each time.
    pub fn bar(&mut self, now: Time, worker: WorkerId) {
        if let Some(contact) = self.contacts.get_mut(&worker) {
            contact.barred_until = now + self.silence * (BAR_SILENCES << contact.evictions.min(BAR_DOUBLINGS_MAX));
            contact.evictions += 1;
        }
    }

    pub fn suspect(&mut self, worker: WorkerId) {
        self.contacts.entry(worker).and_modify(|contact| contact.suspicions += 1);
    }

    pub fn get(&self, worker: WorkerId) -> Option<&Contact> {
        self.contacts.get(&worker)
    }

    /// A worker's last report, if it speaks of `epoch`.
    pub fn report(&self, worker: WorkerId, epoch: Epoch) -> Option<&Report> {
        self.contacts.get(&worker)?.report.as_ref().filter(|report| report.epoch == epoch)
    }

    /// The workers that are being heard, with what they last said.
    pub fn heard(&self, now: Time) -> impl Iterator<Item = (&Contact, &Report)> {
        let heard = self.contacts.values().filter(move |contact| !contact.reset && !self.is_silent(now, contact));
        heard.filter_map(|contact| Some((contact, contact.report.as_ref()?)))
    }

    /// Whether a worker's heartbeats are arriving, forgiveness aside, and say that it hears the leader.
    pub fn is_in_touch(&self, now: Time, worker: WorkerId) -> bool {
        self.get(worker)
            .filter(|contact| contact.deaf_since.is_none())
            .and_then(|contact| contact.spoke_at)
            .is_some_and(|at| now < at + self.silence / 2)
    }

    /// Whether nothing has come from a worker for so long, although its connection has not been reset.
    pub fn has_been_quiet(&self, now: Time, worker: WorkerId, time: Duration) -> bool {
        self.get(worker).is_some_and(|contact| !contact.reset && now >= contact.heard_at + time)
    }

    /// The workers that could be given roles, in order of id.
    pub fn available(&self, now: Time) -> impl Iterator<Item = &Member> {
        let heard = self.heard(now).filter(|(_, report)| !report.leaving).map(|(contact, _)| contact);
        heard
            .filter(move |contact| now >= contact.barred_until && !self.is_deaf(now, contact, 1))
            .filter(|contact| contact.cut_off_since.is_none())
            .map(|contact| &contact.member)
    }

    /// The members that have been reset, or silent, deaf or cut off from a broker for `silences` silences.
    pub fn failed(&self, now: Time, assignment: &Assignment, silences: u32) -> Vec<WorkerId> {
        let has_failed = |contact: &Contact| {
            let patience = self.silence * silences;
            contact.reset
                || now >= contact.heard_at + patience
                // It has waited for that broker already. The rest is for others to say that they lack it too.
                || contact.cut_off_since.is_some_and(|since| now >= since + patience - self.silence / 2)
                || self.is_deaf(now, contact, silences)
        };
        assignment.members.iter().map(|member| member.id).filter(|id| self.get(*id).is_none_or(has_failed)).collect()
    }

    fn is_silent(&self, now: Time, contact: &Contact) -> bool {
        now >= contact.heard_at + self.silence
    }

    /// A worker that is heard and cannot hear holds the frontier back as surely as a dead one.
    fn is_deaf(&self, now: Time, contact: &Contact, silences: u32) -> bool {
        contact.deaf_since.is_some_and(|since| now >= since + self.silence * (silences + DEAF_SILENCES))
    }

    fn namesakes(&mut self, member: &Member) -> impl Iterator<Item = &mut Contact> {
        self.contacts.values_mut().filter(|contact| contact.member.name == member.name)
    }
}

impl Contact {
    fn of(member: &Member, now: Time) -> Contact {
        Contact { member: member.clone(), heard_at: now, ..Contact::default() }
    }
}

//! Rule 10: a new incarnation ends the log that it inherits with a seal, which hides every later step of its predecessors.
//!
//! Under local finality, output is committed while a takeover is under way, and a rollback replays whatever it finds. So the
//! seal goes through [stages](SealStage). It is withheld until it is known to hide nothing that committed output came from.
//! And no step follows it until every rollback will find both it and the consumers' seals. Otherwise a rollback could offer
//! a consumer's step another frame than the one that the step had read.

use super::Primary;
use crate::log::Step;
use crate::message::SealStage;
use crate::replica::Cx;
use crate::{Config, Epoch, Finality, Safeguard, TraceEvent};

pub(super) struct Seal {
    /// Where it is in the log, once it has been made.
    offset: u64,
    /// The incarnation that chose the step before it.
    pub follows: Epoch,
    awaits: Option<Wait>,
}

/// What a seal waits for, in order.
#[derive(Clone, Copy, PartialEq)]
enum Wait {
    /// Rule 8's checks, of this task and of its consumers.
    Checks,
    /// The ledger and the standbys.
    Confirmation,
    ControlStore,
    ConsumersSeals,
}

impl Seal {
    pub fn new(config: &Config) -> Seal {
        let awaits = (config.finality == Finality::Local).then_some(Wait::Checks);
        Seal { offset: u64::MAX, follows: Epoch::default(), awaits }
    }

    pub fn stage(&self) -> SealStage {
        match self.awaits {
            Some(Wait::Checks) => SealStage::Withheld,
            Some(Wait::Confirmation | Wait::ControlStore) => SealStage::Shared,
            Some(Wait::ConsumersSeals) | None => SealStage::Established,
        }
    }

    pub fn allows_steps(&self) -> bool {
        self.awaits.is_none()
    }
}

impl Primary {
    pub(super) fn seal(&mut self, cx: &Cx) {
        self.seal.follows = self.log.range(0, self.log.end()).last().map_or(self.by, |step| step.by);
        self.seal.offset = self.log.end();
        if cx.config().keeps(Safeguard::Seal) {
            self.log.push(Step::seal(self.role.since, self.seal.follows));
        }
    }

    /// How much of the log the ledger and the standbys may be given.
    pub(super) fn shared_end(&self) -> u64 {
        if self.seal.stage() == SealStage::Withheld { self.seal.offset.min(self.log.end()) } else { self.log.end() }
    }

    pub(super) fn advance_seal(&mut self, cx: &mut Cx) {
        let Some(wait) = self.seal.awaits.filter(|_| self.seal.offset < u64::MAX) else { return };
        let config = cx.config();
        let consumers_reach = |stage, safeguard| self.outputs.have_seals_at(stage) || !config.keeps(safeguard);
        match wait {
            // A restore ends in the control store, after every task has reported its seal, and no step comes before that.
            Wait::Checks if cx.shared.record.is_restoring() => {
                self.seal.awaits = Some(wait).filter(|_| !self.is_live())
            }
            Wait::Checks
                if self.is_live() && consumers_reach(SealStage::Shared, Safeguard::ConsumersCheckFirst)
                    || !config.keeps(Safeguard::CheckBeforeSeal) =>
            {
                self.seal.awaits = Some(Wait::Confirmation);
                self.inputs.hurry_all();
            }
            Wait::Confirmation if self.confirmed(config) == self.log.end() => {
                self.seal.awaits = Some(Wait::ControlStore);
                match config.keeps(Safeguard::OwnerAfterSeal) {
                    true => cx.driver.read_after_seal(self.role),
                    false => self.establish_seal(cx),
                }
            }
            Wait::ConsumersSeals if consumers_reach(SealStage::Established, Safeguard::ConsumersSealFirst) => {
                self.seal.awaits = None;
            }
            _ => {}
        }
    }

    /// The worker has followed a record that was read after the seal was safe, and this role has outlived that. So a
    /// rollback that replaces this role begins to read the ledger after the seal is there.
    pub(super) fn establish_seal(&mut self, cx: &mut Cx) {
        assert!(self.seal.awaits == Some(Wait::ControlStore), "the control store answers once, when it has been asked");
        self.seal.awaits = Some(Wait::ConsumersSeals);
        self.inputs.hurry_all();
        cx.driver.mark(self.role.task, TraceEvent::SealEstablished);
    }

    /// A consumer tells of each stage once, and that word may be lost.
    pub(super) fn ask_after_seals(&self, cx: &mut Cx) {
        match self.seal.awaits.filter(|_| self.is_live()) {
            Some(Wait::Checks) => self.outputs.probe_seals_below(cx, SealStage::Shared),
            Some(Wait::ConsumersSeals) => self.outputs.probe_seals_below(cx, SealStage::Established),
            _ => {}
        }
    }
}

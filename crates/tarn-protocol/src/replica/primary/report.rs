//! Rule 3: report a tick only when no later step can have it, and the log through it is both in the ledger and
//! acknowledged by every standby.

use super::{Phase, Primary};
use crate::message::ProgressReport;
use crate::replica::Shared;
use crate::{Config, Finality, Safeguard, Settling, Tick};

impl Primary {
    /// Makes what holds for some other primaries hold for this one too. Uploads outlive primaries, so the worker speaks for those.
    pub fn lower(&self, standing: &mut ProgressReport, shared: &Shared) {
        let Shared { config, topology, .. } = shared;
        standing.tick = standing.tick.min(self.reportable_tick(config).unwrap_or_default());
        standing.cut_held = standing.cut_held.min(self.cuts.held_by(&self.standbys));
        standing.rested = standing.rested.min(self.cuts.rested);
        let awaited = if self.last_call > shared.settling.settled { self.last_call } else { Tick::ZERO };
        let settled = self.sink.as_ref().map_or(Tick::ZERO, |sink| sink.settled);
        standing.settling = standing.settling.merge(Settling { awaited, settled });
        self.promises
            .iter()
            .for_each(|promises| standing.watermarks.add(topology, self.role.task, promises.to_report()));
    }

    pub fn has_lost_decisions(&self) -> bool {
        matches!(self.phase, Phase::LostDecisions)
    }

    pub fn has_changes(&self) -> bool {
        self.log.end() > self.log.first() || self.standbys.await_cut()
    }

    /// Changes that were sent ahead of their cut may be what takes a standby's room. If it still lacks room after that
    /// cut, no step has been taken and no row sent again since, and another cut would free nothing.
    pub fn standby_needs_cut(&self) -> bool {
        let frees_room = self.standbys.lack_room() && (self.log.end() > self.log.first() || self.cuts.has_fed_early());
        frees_room || self.cuts.is_wanted
    }

    pub fn has_archive(&self) -> bool {
        self.outputs.has_archive()
    }

    pub fn uncut_steps(&self) -> Option<std::ops::Range<u64>> {
        matches!(self.phase, Phase::Live).then(|| self.log.first()..self.log.end())
    }

    pub fn log_bytes(&self) -> usize {
        self.log.memory_bytes()
    }

    /// A standby that lacks only steps which the ledger lacks too holds nothing up, if frames wait for both.
    pub fn awaits_standbys(&self, config: &Config) -> bool {
        self.outputs.are_held()
            && (config.finality == Finality::Global
                || self.standbys.steps_acked().any(|(acked, _)| acked < self.in_ledger))
    }

    pub fn awaits_frontier(&self, shared: &Shared) -> bool {
        let Shared { config, record, frontier, settling, .. } = shared;
        let Some(sink) = &self.sink else { return false };
        let output_waits = config.finality == Finality::Global || frontier.epoch < record.assignment.rollback;
        output_waits && sink.log().last_tick() > *frontier || sink.settles && settling.awaited > *frontier
    }

    /// Rule 4: how much of the log may have its output committed, wherever the frontier is.
    pub(super) fn committable_end(&self, config: &Config) -> u64 {
        if config.finality == Finality::Global {
            return 0;
        }
        let on_standbys = self.standbys.steps_acked().map(|(acked, _)| (acked, Safeguard::CommitAfterStandbys));
        let others = [(self.in_ledger, Safeguard::CommitAfterLedger), (self.debts.free_end(), Safeguard::DebtsFirst)];
        let ends = on_standbys.chain(others).filter(|(_, safeguard)| config.keeps(*safeguard));
        ends.map(|(end, _)| end).fold(self.offset, u64::min)
    }

    /// How much of the log is safe.
    pub(super) fn confirmed(&self, config: &Config) -> u64 {
        let in_ledger = if config.keeps(Safeguard::LedgerGate) { self.in_ledger } else { self.log.end() };
        self.standbys.steps_acked().map(|(acked, _)| acked).fold(in_ledger, u64::min).max(self.log.first())
    }

    pub fn reportable_tick(&self, config: &Config) -> Option<Tick> {
        // A new incarnation reports nothing until rule 8's check has passed.
        if !matches!(self.phase, Phase::Live) || self.outputs.await_restored_consumers() {
            return None;
        }
        self.log.get(self.confirmed(config)).map_or(self.clock, |step| step.tick).before()
    }
}

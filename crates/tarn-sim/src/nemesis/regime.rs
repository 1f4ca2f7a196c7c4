//! How hard a run is hit, and so what it must show.

use crate::{Failure, FailureKind, Fencing, Moment, Setup, Sim};
use fastrand::Rng;
use tarn_protocol::TaskId;

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Regime {
    /// No faults, so nobody may be replaced.
    Calm,
    /// A protected job loses at most f hosts at a time, so it may not roll back.
    Tolerable,
    /// The same for one whole zone at a time.
    ZoneLosses,
    /// One fault never ends, and the job must get round it.
    Lasting,
    /// One host keeps crashing through a rollback or an upgrade, which must end all the same.
    Flapping,
    /// Anything goes, but the job may not stop.
    Chaos,
    /// Each worker in turn is asked to leave, and nothing else happens.
    RollingRestart,
    /// An operator drains, stops, cancels and upgrades, and anything may go wrong meanwhile.
    Operated,
    /// In the last three, the job may stop, and must rather than commit wrong output.
    NondeterministicStage,
    ForgetfulLedger,
    ForgetfulOutput,
}

impl Regime {
    pub fn draw_operated(rng: &mut Rng) -> Regime {
        if rng.u8(..8) == 0 { Regime::RollingRestart } else { Regime::Operated }
    }

    pub fn draw(rng: &mut Rng, setup: &mut Setup) -> Regime {
        let regime = match rng.u8(..100) {
            0..3 => Regime::Calm,
            70.. if setup.config.tolerate > 0 && setup.zones > 0 => Regime::ZoneLosses,
            3..30 if setup.config.tolerate > 0 => Regime::Tolerable,
            30..33 => Regime::NondeterministicStage,
            33..37 => Regime::ForgetfulLedger,
            37..40 => Regime::ForgetfulOutput,
            40..46 if setup.hosts.len() > 1 && setup.coordinators > 1 => Regime::Lasting,
            46..52 if setup.config.tolerate > 0 && setup.host_count() > 2 => Regime::Flapping,
            _ => Regime::Chaos,
        };
        if regime == Regime::NondeterministicStage {
            setup.nondeterministic = Some(TaskId(rng.u32(..setup.topology.task_count() as u32)));
        }
        // Without transactions, a partition's loss cannot be told from its having had nothing to write.
        if regime == Regime::ForgetfulOutput && setup.fencing == Fencing::EachPartition {
            setup.fencing = Fencing::LastWins;
        }
        regime
    }

    /// Checks what it promises beyond the usual, once the run is over.
    pub fn check(self, sim: &Sim) -> Result<(), Failure> {
        let alarms = [Moment::Alarm, Moment::NewLeader];
        match self {
            Regime::Calm if alarms.iter().any(|alarm| sim.count(*alarm) > 0) => {
                Err(FailureKind::FalseAlarm.because("a sound process was replaced"))
            }
            Regime::Tolerable if sim.count(Moment::Rollback) > 0 => {
                Err(FailureKind::RolledBack.because("a protected job lost no more hosts than it tolerates"))
            }
            Regime::ZoneLosses if sim.count(Moment::Rollback) > 0 => {
                Err(FailureKind::RolledBack.because("a protected job lost only one zone"))
            }
            _ => Ok(()),
        }
    }
}

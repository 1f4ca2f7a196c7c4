//! The faults of `brokers`.

use super::layout::VICTIM;
use crate::clock::now_us;
use crate::rig::{Server, Signal, Worker, execute};
use crate::run::{Aftermath, Run};
use anyhow::{Result, ensure};
use std::process::Command;
use std::thread::sleep;
use std::time::Duration;

const STUTTERS: u32 = 5;
/// How long the broker is stopped in each, and then for how long it runs.
const STUTTER: [Duration; 2] = [Duration::from_secs(2), Duration::from_millis(100)];
const RESET: Duration = Duration::from_millis(200);
/// Between the two parts of a fault.
const STAGGER: Duration = Duration::from_millis(500);

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Fault {
    /// A broker is stopped for longer than Kafka waits for it
    Freeze,
    /// The same, and it has a replica of the job's consumer group
    FreezeGroup,
    /// The same, while a worker that was killed is due to get its tasks back
    FreezeHandBack,
    /// The same, and a worker is killed meanwhile
    FreezeTakeover,
    /// A broker is stopped for 2 s in every 2.1
    Stutter,
    /// For 0.2 s, what the brokers send one worker is answered with resets. It needs root
    Reset,
}

impl Fault {
    pub fn kills(self) -> bool {
        matches!(self, Fault::FreezeHandBack | Fault::FreezeTakeover)
    }

    /// Also gives when the fault was over.
    pub fn strike(
        self,
        run: &mut Run,
        brokers: &Server,
        worker: &Worker,
        freeze: Duration,
    ) -> Result<(Aftermath, u64)> {
        let (victim, mut ended_us) = (format!("kafka-{VICTIM}"), 0);
        let stop_during = |wait: &dyn Fn() -> Result<()>| {
            brokers.signal(&victim, Signal::SIGSTOP)?;
            wait().and(brokers.signal(&victim, Signal::SIGCONT))
        };
        let aftermath = run.strike(&format!("{self:?}"), |run| {
            let kill = || run.engine.kill(&[worker]).and_then(|()| run.engine.await_dismissal(&[worker]));
            match self {
                Fault::Freeze | Fault::FreezeGroup => stop_during(&|| run.hold(freeze))?,
                Fault::FreezeHandBack => {
                    kill()?;
                    run.engine.await_protected()?;
                    run.hold(STAGGER)?;
                    stop_during(&|| run.hold(freeze))?
                }
                Fault::FreezeTakeover => stop_during(&|| {
                    run.hold(STAGGER)?;
                    kill()?;
                    run.hold(freeze)
                })?,
                Fault::Stutter => (0..STUTTERS).try_for_each(|_| {
                    stop_during(&|| run.hold(STUTTER[0]))?;
                    run.hold(STUTTER[1])
                })?,
                Fault::Reset => reset(worker, &brokers.endpoints)?,
            }
            ended_us = now_us();
            run.engine.status()
        })?;
        Ok((aftermath, ended_us))
    }
}

/// The brokers close each connection on which they send anything, and the worker is not told.
fn reset(worker: &Worker, brokers: &str) -> Result<()> {
    let (sockets, owner) = (execute(Command::new("ss").arg("-Htnp"))?, format!("pid={},", worker.pid));
    let tuple_of = |line: &str| match Vec::from_iter(line.split_whitespace())[..] {
        [_, _, _, own, peer, ..] if line.contains(&owner) && brokers.split(',').any(|it| it == peer) => {
            // Connections to different brokers may have the same port.
            Some(format!("{} . {}", peer.replace(':', " . "), own.rsplit_once(':')?.1))
        }
        _ => None,
    };
    let tuples = Vec::from_iter(sockets.lines().filter_map(tuple_of));
    ensure!(!tuples.is_empty(), "{} has no connection to a broker", worker.name);
    let rule = format!("ip saddr . tcp sport . tcp dport {{ {} }} reject with tcp reset", tuples.join(", "));
    let nft = |script: &str| execute(Command::new("nft").arg(script)).map(drop);
    nft(&format!("table ip resets {{ chain input {{ type filter hook input priority 0; {rule}; }}; }}"))?;
    sleep(RESET);
    nft("delete table ip resets")
}

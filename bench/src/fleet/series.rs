//! Several runs in turn on the same servers. Each machine reads its own part from its own plan, and takes only the
//! time from the judge.

use super::plan::{BrokerFault, Harm};
use super::processes::Machine;
use super::wire::{self, Remark};
use crate::patience::wait_for;
use crate::rig::execute;
use anyhow::{Context, Result};
use std::cmp::Ordering;
use std::fs;
use std::net::TcpStream;
use std::os::unix::process::CommandExt;
use std::process::Command;
use std::thread::sleep;
use std::time::Duration;

const LOOK_INTERVAL: Duration = Duration::from_millis(100);

impl Machine {
    /// Removes what earlier runs left on this machine. One that is started again after a fault keeps this run's files.
    pub fn clear(&self) {
        for folder in ["engine", "minio-1/data/checkpoints"] {
            let runs = fs::read_dir(self.dir.join(folder)).into_iter().flatten().flatten();
            for run in runs.filter(|run| !run.file_name().to_string_lossy().contains(&self.plan.prefix)) {
                _ = fs::remove_dir_all(run.path());
            }
        }
    }

    /// Waits for this run's judge. Gives nothing if a later run has begun already.
    pub fn await_turn(&self) -> Result<Option<TcpStream>> {
        loop {
            let judge = wire::connect(self.plan.judge_address()?)?;
            match wire::ask(&judge, &Remark::Clock).map(|reply| reply.run.cmp(&self.plan.run)) {
                Ok(Ordering::Equal) => return Ok(Some(judge)),
                Ok(Ordering::Greater) => return Ok(None),
                Ok(Ordering::Less) | Err(_) => sleep(LOOK_INTERVAL),
            }
        }
    }

    /// Measures a broker that is already running, and strikes the faults that the plan has for it.
    pub fn tend_broker(&self, place: usize) -> Result<()> {
        let (name, judge) = (format!("kafka-{}", place + 1), wire::connect(self.plan.judge_address()?)?);
        self.watch_server(&name)?;
        let order = |verb: &str| {
            // A broker that is started again must outlast this run.
            execute(Command::new("scripts/servers").args([verb, &name, "--dir"]).arg(&self.dir).process_group(0))
        };
        for &BrokerFault { harm, at, duration, .. } in self.plan.broker_faults.iter().filter(|it| it.place == place) {
            loop {
                // Without a judge the run is over, and there is nothing left to strike.
                let Ok(reply) = wire::ask(&judge, &Remark::Clock) else { return Ok(()) };
                let elapsed_us = reply.timetable.and_then(|it| reply.now_us.checked_sub(it.load.from_us));
                if elapsed_us.is_some_and(|elapsed_us| Duration::from_micros(elapsed_us) >= at) {
                    break;
                }
                sleep(LOOK_INTERVAL);
            }
            let (strike, mend) = match harm {
                Harm::Freeze => ("pause", "resume"),
                Harm::Kill => ("kill", "start"),
            };
            let _unmended = self.unmended.lock();
            eprintln!("{strike} {name}, for {duration:?}");
            order(strike)?;
            sleep(duration);
            order(mend)?;
            self.watch_server(&name)?;
        }
        Ok(())
    }

    /// Has the meter follow a process of `scripts/servers`.
    pub fn watch_server(&self, name: &str) -> Result<()> {
        let path = self.dir.join(name).join("pid");
        let pid = wait_for(name, || Ok(fs::read_to_string(&path).ok().and_then(|text| text.trim().parse().ok())));
        self.meter.watch(name, pid.with_context(|| format!("there is no {}; give its --dir", path.display()))?);
        Ok(())
    }
}

//! Large state in bulk: each worker's machine makes one share of the cards, and imports it.

use super::processes::Machine;
use super::wire::{self, Remark};
use crate::contract::partition_of;
use crate::rig::execute;
use crate::workload::Workload;
use anyhow::{Context, Result};
use std::env::current_exe;
use std::fs;
use std::path::Path;
use std::time::Instant;

/// Every process must name the same files, so this is relative to each share's own folder.
const CARDS: &str = "cards";

impl Machine {
    /// The flags with which the coordinators wait for the shares.
    pub fn import_flags(&self) -> Result<Vec<String>> {
        let shares = format!("--import-shares={}", self.plan.workers.len());
        let command = format!("--tarn-command={}", current_exe()?.with_file_name("tarn").display());
        let flags = Workload::import_flags(Path::new(CARDS)).into_iter().chain([shares, command]);
        Ok(flags.filter(|_| self.plan.import_cards.is_some()).collect())
    }

    /// Does nothing on a machine that is started again once the load has begun.
    pub fn import_cards(&self, share: usize) -> Result<()> {
        let (plan, name) = (&self.plan, format!("import-{}", share + 1));
        if wire::ask(&wire::connect(plan.judge_address()?)?, &Remark::Clock)?.timetable.is_some() {
            return Ok(());
        }
        let (began, folder, shares) = (Instant::now(), self.engine_dir().join(&name), plan.workers.len());
        let mut workload = Workload::new(plan.import_cards.context("the plan has no --import-cards")?, &plan.shape)?;
        workload.assume_earlier_payments();
        let is_own = |card: &u64| partition_of(&card.to_le_bytes(), plan.parallelism()) as usize % shares == share;
        workload.write_cards(&folder.join(CARDS), plan.parameters.profile_bytes, shares as u64, is_own)?;
        eprintln!("the cards of share {share} are written, after {:.1?}", began.elapsed());
        let mut command = self.kestrel("import-share", &name, share)?;
        let news = execute(command.args(self.import_flags()?).arg(format!("--share={share}")).current_dir(&folder))?;
        eprintln!("{}, after {:.1?}", news.trim(), began.elapsed());
        Ok(fs::remove_dir_all(folder)?)
    }
}

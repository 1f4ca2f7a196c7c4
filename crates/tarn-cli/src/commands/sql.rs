//! `tarn sql check`.

use anyhow::Result;
use std::os::unix::process::CommandExt;
use std::path::PathBuf;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Find any mistake in a file of SQL, and show its stages and how long each keeps state
    Check {
        /// The job's statements
        file: PathBuf,
    },
}

pub fn run(Command::Check { file }: Command) -> Result<()> {
    Err(std::process::Command::new(crate::run::sql::binary()?).arg(file).arg("stages").exec().into())
}

//! A job in SQL. Its binary is `tarn-sql`, which comes with this command, and its one argument is its file.

use super::job::locate;
use anyhow::{Context, Result};
use clap::builder::{PathBufValueParser, TypedValueParser};
use rustix::fs::{MemfdFlags, memfd_create};
use std::ffi::OsString;
use std::fs::{self, File};
use std::io::Write;
use std::os::fd::AsRawFd;
use std::path::{Path, PathBuf};
use tokio::process::Command;

const BINARY: &str = "tarn-sql";

/// What may stand in place of `-- JOB-BINARY`.
#[derive(clap::Args)]
pub struct Argument {
    /// A job in SQL
    #[arg(value_name = "FILE.sql", conflicts_with = "job", value_parser = PathBufValueParser::new().try_map(sql_file))]
    sql: Option<PathBuf>,
}

/// A copy of the file. A process that starts after the file has been edited must still run what the others do.
pub struct KeptSql {
    path: PathBuf,
    _copy: File,
}

fn sql_file(path: PathBuf) -> Result<PathBuf, &'static str> {
    is_sql(&path).then_some(path).ok_or("the name of a file of SQL ends in .sql; any other job goes after --")
}

pub fn is_sql(path: &Path) -> bool {
    path.extension().is_some_and(|it| it.eq_ignore_ascii_case("sql"))
}

pub fn binary() -> Result<PathBuf> {
    let found =
        [std::env::current_exe()?.with_file_name(BINARY), locate(BINARY.as_ref())].into_iter().find(|it| it.is_file());
    found.context("a job in SQL needs the program tarn-sql, beside tarn or in PATH; Tarn's wheel has both")
}

impl Argument {
    pub fn is_none(&self) -> bool {
        self.sql.is_none()
    }

    /// The job's words.
    pub fn or(self, words: Vec<OsString>) -> Vec<OsString> {
        self.sql.map_or(words, |file| vec![file.into()])
    }
}

impl KeptSql {
    pub fn of(file: &Path) -> Result<KeptSql> {
        let mut copy = File::from(memfd_create(BINARY, MemfdFlags::CLOEXEC)?);
        copy.write_all(&fs::read(file).with_context(|| format!("cannot read {}", file.display()))?)?;
        Ok(KeptSql { path: fs::canonicalize("/proc/self")?.join(format!("fd/{}", copy.as_raw_fd())), _copy: copy })
    }

    pub fn impose_on(&self, command: &mut Command) {
        command.arg("--kept").arg(&self.path);
    }
}

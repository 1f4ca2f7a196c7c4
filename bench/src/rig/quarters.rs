//! A limit on each worker's memory that counts the page cache, as a machine of that size would.
//!
//! Each worker gets a control group inside this program's own, so any limit on this program still holds for them all.

use super::process::Undertaker;
use super::status::Worker;
use anyhow::{Context, Result};
use std::fs;
use std::path::{Path, PathBuf};

/// Control groups, which are removed once their processes have gone.
pub(super) struct Quarters {
    /// What their paths begin with.
    prefix: String,
    limit_file: &'static str,
    limit_bytes: u64,
    _undertaker: Undertaker,
}

impl Quarters {
    pub fn new(limit_bytes: u64) -> Result<Quarters> {
        let (own, limit_file) = own_group().context("this process is in no memory control group")?;
        let prefix = format!("{}/tarn-bench-{:08x}-", own.display(), rand::random::<u32>());
        let script = r#"for try in $(seq 50); do for it in "$1"*; do [ -d "$it" ] && ! rmdir "$it" && sleep 0.2 && continue 2; done; break; done"#;
        let quarters = Quarters { _undertaker: Undertaker::hire(script, &prefix)?, prefix, limit_file, limit_bytes };
        quarters.group("trial").context("cannot limit the workers' memory, which takes root; or pass --unconfined")?;
        Ok(quarters)
    }

    fn group(&self, name: &str) -> Result<PathBuf> {
        let group = PathBuf::from(format!("{}{name}", self.prefix));
        if !group.exists() {
            fs::create_dir(&group).with_context(|| group.display().to_string())?;
            fs::write(group.join(self.limit_file), self.limit_bytes.to_string())?;
        }
        Ok(group)
    }

    /// A restarted worker gets its predecessor's group, and so whatever that left in the page cache.
    pub fn admit(&self, worker: &Worker) -> Result<()> {
        Ok(fs::write(self.group(&worker.name)?.join("cgroup.procs"), worker.pid.to_string())?)
    }
}

/// Its folder, and the name of the limit in that version of control groups.
fn own_group() -> Option<(PathBuf, &'static str)> {
    let membership = fs::read_to_string("/proc/self/cgroup").ok()?;
    let find = |marker: &str| membership.lines().find_map(|line| Some(line.split_once(marker)?.1));
    let first = find(":memory:/").map(|it| (Path::new("/sys/fs/cgroup/memory").join(it), "memory.limit_in_bytes"));
    first.or_else(|| Some((Path::new("/sys/fs/cgroup").join(find("0::/")?), "memory.max")))
}

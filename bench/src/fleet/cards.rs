//! Large state in bulk: the workers' machines each make one share of the cards, and import it.

use super::Role;
use super::processes::Machine;
use super::wire::{self, Remark};
use crate::contract::partition_of;
use crate::rig::execute;
use crate::workload::Workload;
use anyhow::{Context, Result};
use rustix::fs::inotify::{self, CreateFlags, ReadFlags, WatchFlags};
use std::env::current_exe;
use std::mem::MaybeUninit;
use std::path::Path;
use std::thread::{self, JoinHandle};
use std::time::Instant;
use std::{fs, io};

/// Every process must name the same files, so this is relative to each share's own folder.
const CARDS: &str = "cards";

impl Machine {
    /// The flags with which the coordinators wait for the shares.
    pub fn import_flags(&self) -> Result<Vec<String>> {
        let shares = format!("--import-shares={}", self.plan.hosts(Role::Import).len());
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
        let (began, folder, shares) = (Instant::now(), self.engine_dir().join(&name), plan.hosts(Role::Import).len());
        let mut workload = Workload::new(plan.import_cards.context("the plan has no --import-cards")?, &plan.shape)?;
        workload.assume_earlier_payments();
        let is_own = |card: &u64| partition_of(&card.to_le_bytes(), plan.parallelism()) as usize % shares == share;
        workload.write_cards(&folder.join(CARDS), plan.parameters.profile_bytes, shares as u64, is_own)?;
        eprintln!("the cards of share {share} are written, after {:.1?}", began.elapsed());
        let [profiles, turns] = Workload::cards_folders(&folder.join(CARDS));
        delete_as_read(&profiles, &turns)?;
        let mut command = self.kestrel("import-share", &name, share)?;
        let news = execute(command.args(self.import_flags()?).arg(format!("--share={share}")).current_dir(&folder))?;
        eprintln!("{}, after {:.1?}", news.trim(), began.elapsed());
        Ok(fs::remove_dir_all(folder)?)
    }
}

/// Deletes each file in `folder` as the import opens it for its rows, so that the disk need not hold a share twice.
///
/// An import first looks at every file, in the order of its flags, and then opens each once more for its one row group. So it has
/// looked at all of these once it has opened one in `next_folder`. If that ever changes, the import fails and names the file.
///
/// The thread ends when no file is left. If it fails, the files only stay longer.
fn delete_as_read(folder: &Path, next_folder: &Path) -> Result<JoinHandle<io::Result<()>>> {
    let (folder, mut left) = (folder.to_owned(), fs::read_dir(folder)?.count());
    let watch = inotify::init(CreateFlags::CLOEXEC)?;
    let own = inotify::add_watch(&watch, &folder, WatchFlags::OPEN)?;
    inotify::add_watch(&watch, next_folder, WatchFlags::OPEN)?;
    Ok(thread::spawn(move || {
        let (mut buffer, mut has_looked) = ([MaybeUninit::uninit(); 4096], false);
        let mut events = inotify::Reader::new(watch, &mut buffer);
        while left > 0 {
            let event = events.next()?;
            let Some(name) = event.file_name().filter(|_| event.events() == ReadFlags::OPEN) else { continue };
            if event.wd() != own {
                has_looked = true;
            } else if has_looked {
                fs::remove_file(folder.join(&*name.to_string_lossy()))?;
                left -= 1;
            }
        }
        Ok(())
    }))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_file_goes_once_it_is_open_for_its_rows_and_can_still_be_read() {
        let folders = [(); 2].map(|()| tempfile::tempdir().unwrap());
        let paths = [(0, "0"), (0, "1"), (1, "0")].map(|(folder, name)| folders[folder].path().join(name));
        paths.iter().for_each(|path| fs::write(path, "rows").unwrap());
        let deleter = delete_as_read(folders[0].path(), folders[1].path()).unwrap();
        for path in paths.iter().flat_map(|path| [path; 3]) {
            fs::read(path).unwrap();
        }
        let files = paths.each_ref().map(|path| fs::File::open(path).unwrap());
        deleter.join().unwrap().unwrap();
        assert_eq!(paths.map(|path| path.exists()), [false, false, true]);
        assert_eq!(files.map(|file| io::read_to_string(file).unwrap()), ["rows"; 3]);
    }
}

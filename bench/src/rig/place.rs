//! A folder and some ports that no other run is using.

use super::process::Undertaker;
use anyhow::{Context, Result};
use nix::fcntl::{PosixFadviseAdvice, posix_fadvise};
use std::fs::{self, File};
use std::net::{Ipv4Addr, TcpListener, UdpSocket};
use std::ops::Range;
use std::path::{Path, PathBuf};

/// Below the kernel's ephemeral ports, so that no outgoing connection takes one while its server is restarting.
const PORTS: Range<u16> = 25_000..26_000;
const BLOCK: u16 = 10;

/// Ten free TCP ports in a row. Runs keep out of each other's way by holding the first one's UDP twin.
pub struct Ports {
    /// The lowest of them.
    pub first: u16,
    _claim: UdpSocket,
}

impl Ports {
    /// Takes the first block that is free.
    pub fn claim() -> Result<Ports> {
        let claim = |first| {
            let _claim = UdpSocket::bind((Ipv4Addr::LOCALHOST, first)).ok()?;
            let is_free = |port| TcpListener::bind((Ipv4Addr::LOCALHOST, port)).is_ok();
            (first..first + BLOCK).all(is_free).then_some(Ports { first, _claim })
        };
        PORTS.step_by(BLOCK.into()).find_map(claim).with_context(|| format!("no ports are free in {PORTS:?}"))
    }
}

/// A temporary folder, removed on any exit unless it is kept.
pub struct Folder {
    path: PathBuf,
    undertaker: Undertaker,
}

impl Folder {
    /// Makes one inside `parent`.
    pub fn create(parent: &Path) -> Result<Folder> {
        let made = tempfile::Builder::new().prefix("tarn-bench-").tempdir_in(parent);
        let path = made.with_context(|| format!("cannot make a folder in {}", parent.display()))?.keep();
        // The second try is for a process that was still writing as it died.
        let undertaker = Undertaker::hire(r#"rm -rf "$1" || { sleep 1; rm -rf "$1"; }"#, &path)?;
        Ok(Folder { path, undertaker })
    }

    /// Where it is.
    pub fn path(&self) -> &Path {
        &self.path
    }

    /// Leaves it for a person to look at. Unless `is_whole`, files too big to be logs are removed.
    pub fn keep(mut self, is_whole: bool) {
        self.undertaker.dismiss();
        if !is_whole {
            remove_data(&self.path);
        }
    }
}

fn remove_data(folder: &Path) {
    const KEPT_BYTES_MAX: u64 = 1 << 20;
    for entry in fs::read_dir(folder).into_iter().flatten().flatten() {
        let (path, Ok(metadata)) = (entry.path(), entry.metadata()) else { continue };
        if metadata.is_dir() {
            remove_data(&path);
        } else if metadata.len() > KEPT_BYTES_MAX && !is_text(&path) {
            _ = fs::remove_file(path);
        }
    }
}

fn is_text(path: &Path) -> bool {
    let mut start = [0; 256];
    File::open(path).and_then(|mut file| std::io::Read::read_exact(&mut file, &mut start)).is_ok()
        && !start.contains(&0)
}

/// Writes the files under `folder` to their disk and drops them from the page cache. Nobody else's pages are touched.
pub fn drop_cached_pages(folder: &Path) -> Result<()> {
    for path in fs::read_dir(folder).into_iter().flatten().flatten().map(|entry| entry.path()) {
        if path.is_dir() {
            drop_cached_pages(&path)?;
        } else if let Ok(file) = File::open(&path) {
            file.sync_data()?;
            posix_fadvise(&file, 0, 0, PosixFadviseAdvice::POSIX_FADV_DONTNEED)?;
        }
    }
    Ok(())
}

/// Opens a log for a child process to append to.
pub fn log_file(path: &Path) -> Result<File> {
    File::options().create(true).append(true).open(path).with_context(|| format!("cannot open {}", path.display()))
}

/// What a log holds so far.
pub fn read_log(path: &Path) -> String {
    String::from_utf8_lossy(&fs::read(path).unwrap_or_default()).into_owned()
}

//! A process's log file. The process writes to it directly, so that a launcher which stalls never holds it up.

use std::convert::Infallible;
use std::fmt;
use std::fs::File;
use std::io::{self, BufRead, BufReader, Seek, SeekFrom};
use std::path::PathBuf;
use std::time::Duration;

/// A log this large is set aside, in place of the one set aside before.
const BYTES_MAX: u64 = 16 << 20;
const LOOK_INTERVAL: Duration = Duration::from_secs(5);

#[derive(Clone)]
pub struct Log(PathBuf);

impl Log {
    pub fn new(path: PathBuf) -> Log {
        Log(path)
    }

    /// For appending, which is what lets the file be emptied under its writer.
    pub fn open(&self) -> io::Result<File> {
        File::options().create(true).append(true).open(&self.0)
    }

    /// Sets it aside whenever it has grown too large.
    pub async fn keep_short(&self) -> Infallible {
        loop {
            let log = self.clone();
            // A full disk is no reason to end a process, and there will be another try.
            let _ = tokio::task::spawn_blocking(move || log.set_aside_if_large()).await;
            tokio::time::sleep(LOOK_INTERVAL).await;
        }
    }

    /// The writer cannot be given another file, so this one is copied. A line written just as the copy ends is lost.
    fn set_aside_if_large(&self) -> io::Result<()> {
        let mut file = File::options().read(true).write(true).open(&self.0)?;
        if file.metadata()?.len() > BYTES_MAX {
            io::copy(&mut file, &mut File::create(self.0.with_extension("log.old"))?)?;
            file.set_len(0)?;
        }
        Ok(())
    }

    /// Its last line that is not a panic's advice.
    pub fn last_words(&self) -> Option<String> {
        let mut file = File::open(&self.0).ok()?;
        file.seek(SeekFrom::Start(file.metadata().ok()?.len().saturating_sub(4096))).ok()?;
        let lines = BufReader::new(file).split(b'\n').map_while(Result::ok);
        let line = lines.filter(|line| !line.is_empty() && !line.starts_with(b"note: ")).last()?;
        Some(String::from_utf8_lossy(&line).into_owned())
    }
}

impl fmt::Display for Log {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.display().fmt(f)
    }
}

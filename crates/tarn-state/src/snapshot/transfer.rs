//! A snapshot as a stream: the sealed list of its files, their bytes in that order, and then its sealed log of keys.

use super::Snapshot;
use super::listing::{self, Listed, Listing, pump};
use crate::disk::BulkWriter;
use crate::error::{At, Error, Result};
use crate::key_log::LoggedKeys;
use crate::store::is_dump;
use crate::{Transfer, folder, sealed};
use std::io::{Read, Write};
use std::path::Path;

impl Snapshot {
    /// Writes the snapshot to a stream, to seed a new standby. Blocks.
    pub fn send(&self, to: &mut impl Write) -> Result<()> {
        sealed::send(to, &self.listing())?;
        for file in self.files() {
            file.listed
                .forward(&self.disk, &self.path_of(file), |piece| to.write_all(piece).map_err(Error::transfer))?;
        }
        sealed::send(to, &self.logged_keys())
    }

    /// Reads exactly what [`send`](Snapshot::send) wrote into `dir`, replacing whatever was there, ready for
    /// [`State::open`](crate::State::open). Blocks.
    ///
    /// A standby uses [`State::receive`](crate::State::receive). This is how a test gets the folder that a download
    /// would leave, with no object store.
    #[doc(hidden)]
    pub fn receive(from: &mut impl Read, dir: &Path) -> Result<()> {
        Arrival::begin(from, &Transfer::default())?.into_folder(dir).map(drop)
    }
}

/// A snapshot that is coming from a stream.
pub(crate) struct Arrival<'a, R> {
    from: &'a mut R,
    files: Listing,
    transfer: &'a Transfer,
}

impl<'a, R: Read> Arrival<'a, R> {
    pub fn begin(from: &'a mut R, transfer: &'a Transfer) -> Result<Arrival<'a, R>> {
        let files = receive_list(from)?;
        transfer.begin(files.iter().map(|(listed, _)| listed.size_bytes).fold(0, u64::saturating_add));
        Ok(Arrival { from, files, transfer })
    }

    pub fn has_only_dumps(&self) -> bool {
        let names = || self.files.iter().map(|(listed, _)| &listed.name);
        names().all(|name| is_dump(name)) && names().is_sorted()
    }

    /// Gives each file to `take`, whole and checked.
    pub fn for_each(mut self, mut take: impl FnMut(&[u8]) -> Result<()>) -> Result<LoggedKeys> {
        let mut bytes = Vec::new();
        for (listed, _) in std::mem::take(&mut self.files) {
            bytes.clear();
            self.pass(&listed, |piece| bytes.write_all(piece).map_err(Error::transfer))?;
            take(&bytes)?;
        }
        LoggedKeys::receive(self.from)
    }

    pub fn into_folder(mut self, dir: &Path) -> Result<LoggedKeys> {
        folder::create_empty(dir)?;
        let files = std::mem::take(&mut self.files);
        for (listed, _) in &files {
            let path = dir.join(&listed.name);
            let mut to = BulkWriter::create(&path).at(&path)?;
            self.pass(listed, |piece| to.write_all(piece).at(&path))?;
            if !is_dump(&listed.name) {
                to.flush().at(&path)?;
            }
        }
        let keys = LoggedKeys::receive(self.from)?;
        listing::write(dir, &files).map(|()| keys)
    }

    fn pass(&mut self, listed: &Listed, mut sink: impl FnMut(&[u8]) -> Result<()>) -> Result<()> {
        let watched = |piece: &[u8]| sink(piece).inspect(|()| self.transfer.advance(piece.len()));
        match pump(self.from, listed.size_bytes, Error::transfer, watched)? == listed.checksum {
            true => Ok(()),
            false => Err(Error::transfer(format!("file {} does not match its checksum", listed.name))),
        }
    }
}

fn receive_list(from: &mut impl Read) -> Result<Listing> {
    let files: Listing = sealed::receive(from, "the list of files")?;
    match files.iter().find(|(listed, _)| !listed.has_plain_name()) {
        Some((listed, _)) => Err(Error::transfer(format!("{:?} is not a plain file name", listed.name))),
        None => Ok(files),
    }
}

#[cfg(test)]
mod fuzz {
    use super::*;
    use tarn_fuzz::Fuzz;

    #[test]
    fn streams_and_listings() {
        let list =
            vec![(Listed::of_bytes("1.dump", b"rows"), Some("object")), (Listed::of_bytes("CURRENT", b""), None)];
        Fuzz::new("snapshot streams and listings").value(&list).run(|input| {
            let _ = (receive_list(&mut &input[..]), sealed::unseal::<listing::Listing>(&sealed::forge(input)));
            let _ = LoggedKeys::receive(&mut &sealed::forge_sent(input)[..])
                .map(|keys| keys.since(tarn_protocol::Tick::MAX).map(|keys| keys.sorted().len()));
            let Ok(files) = receive_list(&mut &sealed::forge_sent(input)[..]) else { return false };
            for (listed, _) in files.iter().take(2) {
                assert_eq!(Path::new("dir").join(&listed.name).parent(), Some(Path::new("dir")));
                let _ = pump(&mut &input[..], listed.size_bytes, Error::transfer, |_| Ok(()));
            }
            true
        });
    }
}

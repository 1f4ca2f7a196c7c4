//! A standby fetches from its primary the files that it lacks.
//!
//! The primary sends its sealed list. The standby then asks for files by name, as often as it likes, and is sent their
//! bytes in that order. It ends by asking for none.

use super::Snapshot;
use crate::error::{Error, Result};
use crate::transfer::{FileReader, PIECE_BYTES};
use crate::{Folder, List, Precedence, Segment, Transfer, pace, sealed};
use std::collections::HashMap;
use std::io::{Read, Write};
use std::sync::Arc;
use tarn_segments::Name;

type Request = (Precedence, Vec<Name>);

impl Snapshot {
    /// The primary's side, which lasts until the standby has what it wants. Blocks.
    pub fn serve(&self, stream: &mut (impl Read + Write)) -> Result<()> {
        sealed::send(stream, &self.list())?;
        let files: HashMap<Name, _> = self.view().segments().into_iter().map(|file| (file.info().name, file)).collect();
        loop {
            let (precedence, wanted): Request = sealed::receive(stream, "the request for files")?;
            if wanted.is_empty() {
                return Ok(());
            }
            for name in wanted {
                let file =
                    files.get(&name).ok_or_else(|| Error::transfer(format!("the snapshot has no file {name}")))?;
                let send = |piece: &[u8]| {
                    precedence.give_way();
                    stream.write_all(piece).map_err(Error::transfer)
                };
                precedence.transfer(|| FileReader::new(file.clone()).forward(send))?;
            }
            stream.flush().map_err(Error::transfer)?;
        }
    }
}

/// The standby's side. All its methods block.
pub struct Fetch<Stream> {
    stream: Stream,
    snapshot: Snapshot,
    /// That of the files that it takes from now on.
    pub precedence: Precedence,
}

impl<Stream: Read + Write> Fetch<Stream> {
    /// Reads the list, and takes up the files that `folder` has already.
    pub fn begin(mut stream: Stream, folder: &Folder) -> Result<Fetch<Stream>> {
        let snapshot = Snapshot::open(folder, &receive_list(&mut stream)?)?;
        Ok(Fetch { stream, snapshot, precedence: Precedence::Awaited })
    }

    /// The snapshot, with the files that have come so far.
    pub fn snapshot(&self) -> &Snapshot {
        &self.snapshot
    }

    /// Fetches those of the missing files that are wanted, and keeps `transfer` up to date.
    pub fn take(&mut self, is_wanted: impl Fn(&Segment) -> bool, transfer: &Transfer) -> Result<()> {
        let wanted = Vec::from_iter(self.snapshot.view().missing().into_iter().filter(|file| is_wanted(file)));
        if wanted.is_empty() {
            return Ok(());
        }
        transfer.begin(wanted.iter().map(|file| file.info().size_bytes).sum());
        let request: Request = (self.precedence, wanted.iter().map(|file| file.info().name).collect());
        sealed::send(&mut self.stream, &request)?;
        let mut buffer = vec![0; PIECE_BYTES as usize];
        self.precedence.transfer(|| wanted.iter().try_for_each(|file| self.receive(file, &mut buffer, transfer)))
    }

    /// Lets the primary go. If it has gone already, that is no matter.
    pub fn end(mut self) -> Snapshot {
        let _ = sealed::send(&mut self.stream, &(self.precedence, Vec::<Name>::new()));
        self.snapshot
    }

    fn receive(&mut self, file: &Arc<Segment>, buffer: &mut [u8], transfer: &Transfer) -> Result<()> {
        let (mut incoming, mut left_bytes) = (file.receive()?, file.info().size_bytes);
        while left_bytes > 0 {
            pace();
            self.precedence.give_way();
            let piece = &mut buffer[..left_bytes.min(PIECE_BYTES) as usize];
            self.stream.read_exact(piece).map_err(Error::transfer)?;
            incoming.write(piece)?;
            transfer.advance(piece.len());
            left_bytes -= piece.len() as u64;
        }
        incoming.finish().map_err(|error| match error {
            tarn_segments::Error::Damaged { .. } => {
                Error::transfer(format!("file {} does not match its checksum", file.info().name))
            }
            error => error.into(),
        })
    }
}

fn receive_list(from: &mut impl Read) -> Result<List> {
    let list: List = sealed::receive(from, "the list of files")?;
    list.check().map_err(Error::transfer).map(|()| list)
}

#[cfg(test)]
mod fuzz {
    use super::*;
    use tarn_fuzz::Fuzz;

    #[test]
    fn lists_and_requests() {
        let request: Request = (Precedence::Yielding, vec!["0123456789abcdef0123456789abcdef".parse().unwrap()]);
        Fuzz::new("lists of files and requests for them").value(&List::default()).value(&request).run(|input| {
            let (_, sent) = (receive_list(&mut &input[..]), sealed::forge_sent(input));
            receive_list(&mut &sent[..]).is_ok() | sealed::receive::<Request>(&mut &sent[..], "it").is_ok()
        });
    }
}

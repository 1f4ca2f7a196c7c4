//! A standby fetches from its primary the files that it lacks.
//!
//! The primary sends its sealed list. The standby then asks for files by name, as often as it likes, and is sent their
//! bytes in that order. It ends by asking for none. A standby that has earlier snapshots may first ask for the runs since one
//! of those, and can then ask for their files too.

use super::Snapshot;
use crate::error::{Error, Result};
use crate::transfer::{FileReader, PIECE_BYTES};
use crate::{Folder, List, Precedence, Segment, Transfer, View, pace, sealed};
use serde::{Deserialize, Serialize};
use std::collections::HashMap;
use std::io::{Read, Write};
use std::sync::Arc;
use std::time::{Duration, Instant};
use tarn_segments::{Fingerprint, Name};

/// More runs than this are joined as they arrive. On top of a base's own, they would make a new primary wait for merges.
const RUNS_APART_MAX: usize = 8;
/// After this long without a file, the standby asks again or turns to the object store.
const ARRIVAL_WAIT_MAX: Duration = Duration::from_secs(50);
const ARRIVAL_GLANCE: Duration = Duration::from_millis(20);

#[derive(Serialize, Deserialize)]
enum Request {
    Files(Precedence, Vec<Name>),
    /// The answer is [`RunsSince`].
    RunsSinceAnyOf(Vec<Fingerprint>),
}

type RunsSince = Option<(Fingerprint, List)>;

impl Snapshot {
    /// The primary's side, which lasts until the standby has what it wants. Blocks.
    pub fn serve(&self, stream: &mut (impl Read + Write)) -> Result<()> {
        sealed::send(stream, &self.list())?;
        let files_of = |view: &View| view.segments().into_iter().map(|file| (file.info().name, file));
        let mut files: HashMap<Name, _> = files_of(self.view()).collect();
        loop {
            let (precedence, wanted) = match sealed::receive(stream, "the request for files")? {
                Request::Files(_, wanted) if wanted.is_empty() => return Ok(()),
                Request::Files(precedence, wanted) => (precedence, wanted),
                Request::RunsSinceAnyOf(bases) => {
                    let found = self.place.runs_since(&bases, self.folder().empty_view());
                    files.extend(found.iter().flat_map(|(_, runs)| files_of(runs)));
                    let answer: RunsSince = found.map(|(base, runs)| (base, runs.list()));
                    sealed::send(stream, &answer)?;
                    continue;
                }
            };
            for name in wanted {
                let file =
                    files.get(&name).ok_or_else(|| Error::transfer(format!("the snapshot has no file {name}")))?;
                await_arrival(file)?;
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

/// A primary that is still downloading a file sends it when it has come. To relay it would be to fetch it twice, over the link
/// that steps are waiting on.
fn await_arrival(file: &Segment) -> Result<()> {
    let began = Instant::now();
    while !file.is_here() {
        if began.elapsed() > ARRIVAL_WAIT_MAX {
            return Err(Error::transfer(format!("file {} has not reached the primary yet", file.info().name)));
        }
        std::thread::sleep(ARRIVAL_GLANCE);
    }
    Ok(())
}

/// The standby's side. All its methods block.
pub struct Fetch<Stream> {
    stream: Stream,
    snapshot: Snapshot,
    /// How many of its runs are to be joined once they have come.
    runs_to_join: usize,
    /// That of the files that it takes from now on.
    pub precedence: Precedence,
}

impl<Stream: Read + Write> Fetch<Stream> {
    /// Reads the list, and takes up the files that `folder` has already.
    pub fn begin(mut stream: Stream, folder: &Folder) -> Result<Fetch<Stream>> {
        let snapshot = Snapshot::open(folder, &receive_list(&mut stream)?)?;
        Ok(Fetch { stream, snapshot, runs_to_join: 0, precedence: Precedence::Awaited })
    }

    /// Goes on from one of the snapshots that are `held` here, if compaction has since replaced so much of it that the changes
    /// alone are far less to fetch. The rows are the same either way.
    pub fn shorten(&mut self, held: &[Snapshot]) -> Result<()> {
        let missing_bytes = |view: &View| view.missing().iter().map(|file| file.info().size_bytes).sum::<u64>();
        let whole = held.iter().filter(|snapshot| snapshot.view().has_all_files());
        let bases =
            Vec::from_iter(whole.flat_map(|snapshot| snapshot.fingerprints().map(move |list| (list, snapshot))));
        if bases.is_empty() || self.snapshot.view().has_all_files() {
            return Ok(());
        }
        sealed::send(&mut self.stream, &Request::RunsSinceAnyOf(bases.iter().map(|(list, _)| *list).collect()))?;
        let answer: RunsSince = sealed::receive(&mut self.stream, "the list of changes")?;
        let Some((chosen, runs)) = answer else { return Ok(()) };
        let base = bases.iter().find(|(list, _)| *list == chosen);
        let (_, base) = base.ok_or_else(|| Error::transfer("the changes are to a snapshot that is not here"))?;
        runs.check().map_err(Error::transfer)?;
        let runs = self.snapshot.folder().view(&runs)?;
        let count = runs.stats().runs;
        let view = base.view().with_newest_runs_of(&runs, count);
        // The primary's own files are worth something, since the next checkpoint would bring them anyway.
        let is_shorter = 2 * missing_bytes(&view) < missing_bytes(self.snapshot.view());
        if is_shorter {
            self.snapshot = Snapshot { twin: Some(self.snapshot.list().fingerprint()), ..Snapshot::new(&view) };
            self.runs_to_join = if count > RUNS_APART_MAX { count } else { 0 };
        }
        Ok(())
    }

    /// Whether its snapshot has other files than the primary's.
    pub fn is_shortened(&self) -> bool {
        self.snapshot.twin.is_some()
    }

    /// The snapshot, with the files that have come so far.
    pub fn snapshot(&self) -> &Snapshot {
        &self.snapshot
    }

    /// Fetches those of the missing files that are wanted, and keeps `transfer` up to date.
    pub fn take(&mut self, is_wanted: impl Fn(&Segment) -> bool, transfer: &Transfer) -> Result<()> {
        self.take_files(is_wanted, transfer)?;
        if self.runs_to_join > 0 && self.snapshot.view().has_all_files() {
            self.snapshot.view = self.snapshot.view.with_newest_runs_joined(std::mem::take(&mut self.runs_to_join))?;
        }
        Ok(())
    }

    /// Fetches these files one by one, but for those that have come by another way meanwhile.
    pub fn take_in_turn(&mut self, files: Vec<Arc<Segment>>, transfer: &Transfer) -> Result<()> {
        transfer.begin(files.iter().map(|file| file.info().size_bytes).sum());
        for file in files {
            if file.is_here() {
                transfer.advance(file.info().size_bytes as usize);
            } else {
                self.request(&[file], transfer)?;
            }
        }
        Ok(())
    }

    fn take_files(&mut self, is_wanted: impl Fn(&Segment) -> bool, transfer: &Transfer) -> Result<()> {
        let wanted = Vec::from_iter(self.snapshot.view().missing().into_iter().filter(|file| is_wanted(file)));
        if wanted.is_empty() {
            return Ok(());
        }
        transfer.begin(wanted.iter().map(|file| file.info().size_bytes).sum());
        self.request(&wanted, transfer)
    }

    fn request(&mut self, wanted: &[Arc<Segment>], transfer: &Transfer) -> Result<()> {
        let request = Request::Files(self.precedence, wanted.iter().map(|file| file.info().name).collect());
        sealed::send(&mut self.stream, &request)?;
        let mut buffer = vec![0; PIECE_BYTES as usize];
        self.precedence.transfer(|| wanted.iter().try_for_each(|file| self.receive(file, &mut buffer, transfer)))
    }

    /// Lets the primary go. If it has gone already, that is no matter.
    pub fn end(mut self) -> Snapshot {
        let _ = sealed::send(&mut self.stream, &Request::Files(self.precedence, Vec::new()));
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
        let request = Request::Files(Precedence::Yielding, vec!["0123456789abcdef0123456789abcdef".parse().unwrap()]);
        Fuzz::new("lists of files and requests for them").value(&List::default()).value(&request).run(|input| {
            let (_, sent) = (receive_list(&mut &input[..]), sealed::forge_sent(input));
            receive_list(&mut &sent[..]).is_ok()
                | sealed::receive::<Request>(&mut &sent[..], "it").is_ok()
                | sealed::receive::<RunsSince>(&mut &sent[..], "it").is_ok()
        });
    }
}

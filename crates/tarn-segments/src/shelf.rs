//! What a worker serves to another that lacks files: pieces that it has fetched for that one, and its own whole files.

use crate::disk::{self, Buffer, LOCAL_DISK, LocalFile, Wanted};
use crate::error::{At, Result};
use crate::folder::Folder;
use crate::list::Name;
use bytes::Bytes;
use std::collections::BTreeMap;
use std::fs::{self, File};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::sync::Arc;
use tarn_threads::Mutex;

/// Pieces of segments, in one file that has no name. So they leave the disk with the shelf, or with its process.
pub struct Shelf {
    folder: Folder,
    stock: Mutex<Stock>,
}

#[derive(Default)]
struct Stock {
    /// For writing and for reading. There is none before the first piece.
    file: Option<(Arc<File>, Arc<LocalFile>)>,
    size_bytes: u64,
    /// Where in the file each piece is, by its segment and its offset there.
    pieces: BTreeMap<(Name, u64), Range<u64>>,
}

impl Shelf {
    /// An empty one, on the disk of `folder`.
    pub fn new(folder: &Folder) -> Shelf {
        Shelf { folder: folder.clone(), stock: Mutex::default() }
    }

    /// Whether its folder has all of this segment.
    pub fn has_whole(&self, name: Name) -> bool {
        self.folder.held(name).is_some_and(|segment| segment.is_here())
    }

    /// Keeps the bytes that a segment has at `offset`, and gives their place for [`settle`](Shelf::settle). Blocks.
    pub fn put(&self, name: Name, offset: u64, bytes: &[u8]) -> Result<Range<u64>> {
        let mut stock = self.stock.lock();
        let place = stock.size_bytes..stock.size_bytes + bytes.len() as u64;
        let (file, _) = stock.file.clone().map_or_else(|| self.create(), Ok).map(|it| stock.file.insert(it).clone())?;
        stock.size_bytes = place.end;
        drop(stock);
        file.write_all_at(bytes, place.start).at(self.folder.path())?;
        self.stock.lock().pieces.insert((name, offset), place.clone());
        Ok(place)
    }

    fn create(&self) -> Result<(Arc<File>, Arc<LocalFile>)> {
        let path = self.folder.temporary_path()?;
        let writer = File::create_new(&path).at(&path)?;
        let reader = LocalFile::open(&path, File::options().read(true), false);
        fs::remove_file(&path).at(&path)?;
        Ok((writer.into(), reader.at(&path)?.into()))
    }

    /// Waits until the disk has a piece, so that its pages can be reclaimed. Blocks.
    pub fn settle(&self, place: Range<u64>) -> Result<()> {
        let file = self.stock.lock().file.clone();
        file.map_or(Ok(()), |(file, _)| LOCAL_DISK.write(&file, place).at(self.folder.path()))
    }

    /// The bytes of each range that lies in one of its pieces or in a file of its folder. They are not checked. Blocks.
    pub fn read(&self, ranges: &[(Name, Range<u64>)]) -> Result<Vec<Option<Bytes>>> {
        let find = |(name, range): &(Name, Range<u64>)| {
            (!range.is_empty()).then(|| self.in_piece(*name, range).or_else(|| self.in_whole(*name, range)))?
        };
        let found = Vec::from_iter(ranges.iter().map(find));
        let (are_found, mut buffer) = (Vec::from_iter(found.iter().map(Option::is_some)), Buffer::default());
        let wanted = Vec::from_iter(found.into_iter().flatten());
        let places = disk::read_batch(&wanted, &mut buffer, self.folder.may_use_ring()).map_err(|(_, error)| error);
        let (mut places, bytes) = (places.at(self.folder.path())?.into_iter(), buffer.into_bytes());
        Ok(are_found.into_iter().map(|is_found| Some(bytes.slice(is_found.then(|| places.next())??))).collect())
    }

    fn in_piece(&self, name: Name, range: &Range<u64>) -> Option<Wanted> {
        let stock = self.stock.lock();
        let ((_, offset), place) = stock.pieces.range((name, 0)..=(name, range.start)).next_back()?;
        let (_, file) = stock.file.clone().filter(|_| range.end - offset <= place.end - place.start)?;
        let range = place.start + (range.start - offset)..place.start + (range.end - offset);
        Some(Wanted { file, range, wants_page_cache: true })
    }

    /// A file that cannot be opened is left for its own readers to report.
    fn in_whole(&self, name: Name, range: &Range<u64>) -> Option<Wanted> {
        let segment = self.folder.held(name).filter(|segment| range.end <= segment.info().size_bytes)?;
        Some(Wanted { file: segment.open_for_rows().ok()??, range: range.clone(), wants_page_cache: false })
    }
}

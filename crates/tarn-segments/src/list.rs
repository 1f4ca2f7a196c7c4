//! What a store consists of, in a form that can be sent and saved.

use crate::error::{Error, Result};
use crate::hashes::Hashes;
use serde::{Deserialize, Serialize};
use std::collections::HashSet;
use std::fmt;
use std::hash::Hash;
use std::ops::Range;
use std::str::FromStr;
use xxhash_rust::xxh3::Xxh3;

/// A store's contents at one moment, as the names of its files. It takes about 70 bytes for each file. It has no
/// checksum of its own, so whoever sends or saves it adds one.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct List {
    /// Oldest first. The first run is the images.
    pub(crate) runs: Vec<ListedRun>,
    /// The hash at which the next fold starts.
    pub(crate) fold_from: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct ListedRun {
    /// In order of hash.
    pub slices: Vec<ListedSlice>,
    pub marker: Option<Marker>,
}

/// The part of a file that still counts. The rest has been merged into other files.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct ListedSlice {
    pub file: FileInfo,
    pub hashes: Hashes,
    pub sizes: Sizes,
}

/// Stands in place of a run, and says that only a share of the older runs' rows counts.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Marker {
    pub share: Share,
    /// The hashes that have not been folded since.
    pub ranges: Vec<Hashes>,
}

/// Which of another store's rows a store keeps when it adopts that store's files.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Share {
    /// What [`Folder::set_sieves`](crate::Folder::set_sieves) makes a sieve of.
    pub description: Vec<u8>,
    /// About how much is kept. It is used only to estimate sizes.
    pub kept_percent: u8,
}

/// A segment's name: 128 random bits, so that no two hosts or processes ever choose the same.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Name([u8; 16]);

/// Stands for a [`List`]. Two lists that have the same one have the same rows.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Fingerprint(u128);

/// What a list says of one segment.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FileInfo {
    /// Its name.
    pub name: Name,
    /// Its length.
    pub size_bytes: u64,
    /// The CRC-32C of all its bytes.
    pub checksum: u32,
    pub(crate) tail_checksum: u32,
    /// Whether it is written past the page cache, and can be read so. Its length is then a whole number of pages.
    pub(crate) is_direct: bool,
    /// The blocks of whole rows and deletions, with which the file starts.
    pub(crate) row_bytes: u64,
    pub(crate) patch_bytes: u64,
}

/// What a slice holds and what it makes obsolete.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Sizes {
    /// Whole rows and deletions.
    pub row_bytes: u64,
    pub patch_bytes: u64,
    /// An estimate of the rows in older runs that it replaces or deletes.
    pub hidden_run_bytes: u64,
    /// The same for rows in images.
    pub hidden_image_bytes: u64,
}

impl Sizes {
    /// Estimates stop here, so that no sum of them overflows.
    pub const BYTES_MAX: u64 = 1 << 40;

    pub fn total_bytes(self) -> u64 {
        self.row_bytes + self.patch_bytes
    }

    pub fn hidden_bytes(self) -> u64 {
        self.hidden_run_bytes + self.hidden_image_bytes
    }

    /// Of all the runs in some range: the rows that a fold would leave.
    pub fn live_bytes(self) -> u64 {
        self.row_bytes.saturating_sub(self.hidden_bytes())
    }
}

impl std::iter::Sum for Sizes {
    fn sum<I: Iterator<Item = Sizes>>(all: I) -> Sizes {
        all.fold(Sizes::default(), |sum, next| Sizes {
            row_bytes: sum.row_bytes + next.row_bytes,
            patch_bytes: sum.patch_bytes + next.patch_bytes,
            hidden_run_bytes: sum.hidden_run_bytes + next.hidden_run_bytes,
            hidden_image_bytes: sum.hidden_image_bytes + next.hidden_image_bytes,
        })
    }
}

impl FileInfo {
    /// Offsets in a segment have 32 bits.
    pub(crate) const BYTES_MAX: u64 = u32::MAX as u64;

    /// The end of the file, which has its patches, indexes and filters. Loading a segment reads exactly this.
    pub fn tail(&self) -> Range<u64> {
        self.row_bytes..self.size_bytes
    }
}

impl ListedSlice {
    fn is_sound(&self) -> bool {
        let ListedSlice { file, hashes, sizes } = self;
        let sizes = [sizes.row_bytes, sizes.patch_bytes, sizes.hidden_run_bytes, sizes.hidden_image_bytes];
        hashes.first <= hashes.last
            && sizes.iter().all(|size_bytes| *size_bytes <= Sizes::BYTES_MAX)
            && file.size_bytes <= FileInfo::BYTES_MAX
            && file.row_bytes.saturating_add(file.patch_bytes) < file.size_bytes
            && (!file.is_direct || file.size_bytes.is_multiple_of(crate::disk::PAGE_BYTES as u64))
    }
}

impl List {
    /// Its files, once each and oldest first.
    pub fn files(&self) -> Vec<&FileInfo> {
        let mut seen = HashSet::new();
        let files = self.runs.iter().flat_map(|run| &run.slices).map(|slice| &slice.file);
        files.filter(|file| seen.insert(file.name)).collect()
    }

    /// It covers which part of which file lies where, and none of the estimates.
    pub fn fingerprint(&self) -> Fingerprint {
        let mut hasher = Xxh3::new();
        for ListedRun { slices, marker } in &self.runs {
            let slices = Vec::from_iter(slices.iter().map(|slice| (slice.file.name, slice.hashes)));
            (slices, marker.as_ref().map(|marker| (&marker.share.description, &marker.ranges))).hash(&mut hasher);
        }
        Fingerprint(hasher.digest128())
    }

    /// The length of all its files.
    pub fn stored_bytes(&self) -> u64 {
        self.files().iter().fold(0, |sum, file| sum.saturating_add(file.size_bytes))
    }

    /// About what its rows would take with nothing obsolete among them.
    pub fn row_bytes(&self) -> u64 {
        let mut size_bytes = 0.0;
        for run in &self.runs {
            for ListedSlice { sizes, .. } in &run.slices {
                size_bytes += sizes.row_bytes as f64 - sizes.hidden_run_bytes as f64 - sizes.hidden_image_bytes as f64;
            }
            if let Some(Marker { share, ranges }) = &run.marker {
                let unfolded: f64 = ranges.iter().map(|range| Hashes::ALL.fraction_in(*range)).sum();
                size_bytes *= 1.0 - unfolded * (1.0 - f64::from(share.kept_percent.min(100)) / 100.0);
            }
        }
        size_bytes as u64
    }

    /// Refuses a list that no store could have made.
    pub fn check(&self) -> Result<()> {
        for (place, ListedRun { slices, marker }) in self.runs.iter().enumerate() {
            let is_sound = slices.iter().all(ListedSlice::is_sound)
                && slices.is_sorted_by(|one, next| one.hashes.last < next.hashes.first)
                && (marker.is_none() || place > 0 && slices.is_empty());
            if !is_sound {
                return Err(Error::Invalid(format!("run {place} of a list of segments is malformed")));
            }
        }
        Ok(())
    }
}

impl Name {
    pub(crate) fn random() -> Name {
        let mut name = Name([0; _]);
        getrandom::fill(&mut name.0).expect("the system gives random numbers");
        name
    }

    #[inline]
    pub(crate) fn salt(self) -> u32 {
        u128::from_be_bytes(self.0) as u32
    }
}

impl fmt::Display for Name {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:032x}", u128::from_be_bytes(self.0))
    }
}

impl fmt::Debug for Name {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, formatter)
    }
}

impl FromStr for Name {
    type Err = Error;

    fn from_str(text: &str) -> Result<Name> {
        let name = u128::from_str_radix(text, 16).ok().map(|number| Name(number.to_be_bytes()));
        name.filter(|name| name.to_string() == text)
            .ok_or_else(|| Error::Invalid(format!("\"{text}\" is not a segment's name, which has 32 hex digits")))
    }
}

//! `manifest.json`, which is written last and so makes a savepoint of the files beside it.

use crate::place::Place;
use anyhow::{Result, anyhow, bail, ensure};
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tarn::stored::Table;
use tarn_columns::Layout;
use tarn_plan::release::Release;
use tarn_plan::savepoint::Origin;

pub const NAME: &str = "manifest.json";
/// It is there from the start of an export until the manifest is.
pub const UNFINISHED: &str = "_unfinished";
/// The version of the layout that `docs/savepoints.md` describes.
const FORMAT: u32 = 1;
/// The last field, which covers all that comes before it.
const CHECKSUM_FIELD: &str = ",\n  \"checksum\": ";

#[derive(Serialize, Deserialize)]
pub struct Manifest {
    savepoint_format: u32,
    pub tables: Vec<SavedTable>,
    pub job: Origin,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct SavedTable {
    #[serde(flatten)]
    pub table: Table,
    /// The rows of one key keep their order through these.
    pub files: Vec<SavedFile>,
    pub cells: Layout,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct SavedFile {
    pub path: String,
    pub rows: u64,
    pub size_bytes: u64,
    pub checksum: String,
}

pub fn checksum(bytes: &[u8]) -> String {
    format!("{:016x}", xxhash_rust::xxh3::xxh3_64(bytes))
}

impl Manifest {
    pub fn new(job: Origin, tables: Vec<SavedTable>) -> Manifest {
        Manifest { savepoint_format: FORMAT, tables, job }
    }

    pub fn encode(&self) -> Result<Vec<u8>> {
        let text = serde_json::to_string_pretty(self)?;
        Ok(seal(text.strip_suffix("\n}").expect("it is an object")).into())
    }

    pub fn read(place: &Place) -> Result<Manifest> {
        let Some(bytes) = place.read(NAME)? else {
            ensure!(!place.list(1)?.is_empty(), "there is no savepoint at {}, nor any other file", place.url);
            bail!(
                "{} is an unfinished savepoint, or none at all, since it has no {NAME}; take it again, or give Parquet \
                 files of your own with --import",
                place.url
            );
        };
        Manifest::decode(&bytes).map_err(|why| anyhow!("savepoint {} {why}", place.url))
    }

    /// The error is what to say of the savepoint.
    pub fn decode(bytes: &[u8]) -> Result<Manifest, String> {
        #[derive(Deserialize)]
        struct Version {
            savepoint_format: u32,
        }
        let damaged = |why: &dyn std::fmt::Display| format!("is damaged: its {NAME} {why}");
        let unreadable = |error: serde_json::Error| damaged(&format_args!("cannot be read ({error})"));
        let later = |kind, format, own| {
            format!(
                "has {kind} format {format} in its {NAME}, and this release reads up to {own}; use a later release of Tarn"
            )
        };
        let Version { savepoint_format } = serde_json::from_slice(bytes).map_err(unreadable)?;
        if savepoint_format > FORMAT {
            return Err(later("savepoint", savepoint_format, FORMAT));
        }
        let text = String::from_utf8_lossy(bytes);
        if text.rsplit_once(CHECKSUM_FIELD).is_none_or(|(body, _)| seal(body) != text) {
            return Err(damaged(&"does not match its checksum"));
        }
        let manifest: Manifest = serde_json::from_slice(bytes).map_err(unreadable)?;
        match (manifest.job.stored_format, Release::this().stored_format) {
            (format, own) if format > own => Err(later("stored", format, own)),
            _ => Ok(manifest),
        }
    }
}

pub fn seal(body: &str) -> String {
    format!("{body}{CHECKSUM_FIELD}\"{}\"\n}}\n", checksum(body.as_bytes()))
}

impl SavedFile {
    /// Its bytes, if they are those that were written.
    pub fn read(&self, place: &Place) -> Result<Bytes> {
        let flaw = match place.read(&self.path)? {
            None => "is missing".to_owned(),
            Some(bytes) if bytes.len() as u64 != self.size_bytes => {
                format!("has {} bytes, and had {}", bytes.len(), self.size_bytes)
            }
            Some(bytes) if checksum(&bytes) != self.checksum => "does not match its checksum".to_owned(),
            Some(bytes) => return Ok(bytes),
        };
        bail!(
            "savepoint {} is damaged: its file {} {flaw}. Restore it, or give files that you have changed on purpose with --import",
            place.url,
            self.path
        )
    }
}

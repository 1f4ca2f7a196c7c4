//! Giving RocksDB the tables of a batch, without letting damage in.
//!
//! It takes a table's checksum from the disk, and that checksum goes into snapshots. So it is told to check the table's
//! blocks first, and the table must be the same afterwards as it was before.

use crate::error::{At, Error, Result};
use crate::snapshot::listing::pump;
use librocksdb_sys as ffi;
use rocksdb::{AsRawPtr, DB};
use std::ffi::{CStr, CString};
use std::fs::File;
use std::io::Seek;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::ptr::null_mut;

/// Moves the tables at `paths` into the database. After an error, that must not be used again.
pub(super) fn ingest(db: &DB, paths: &[PathBuf]) -> Result<()> {
    let open = |path: &PathBuf| {
        let file = File::open(path).at(path)?;
        Ok((checksum(&file, path)?, file))
    };
    let tables = paths.iter().map(open).collect::<Result<Vec<_>>>()?;
    check_and_move(db, paths).at(db.path())?;
    tables.iter().zip(paths).try_for_each(|((before, file), path)| check_unchanged(file, path, *before))
}

/// The table has been moved from `former_path`, so an error gives the name that it has now.
fn check_unchanged(file: &File, former_path: &Path, before: u32) -> Result<()> {
    if checksum(file, former_path)? == before {
        return Ok(());
    }
    Err(Error::corrupt(&present_path(file, former_path).unwrap_or_else(|| former_path.into())))
}

fn present_path(file: &File, former_path: &Path) -> Option<PathBuf> {
    let (inode, entries) = (file.metadata().ok()?.ino(), former_path.parent()?.read_dir().ok()?);
    let mut paths = entries.flatten().map(|entry| entry.path());
    paths.find(|path| path != former_path && path.metadata().is_ok_and(|it| it.ino() == inode))
}

fn checksum(mut file: &File, path: &Path) -> Result<u32> {
    let size_bytes = file.rewind().and_then(|()| file.metadata()).at(path)?.len();
    pump(&mut file, size_bytes, |error| Error::disk(path, error), |_| Ok(()))
}

/// The Rust bindings lack the option to check.
#[allow(unsafe_code)]
fn check_and_move(db: &DB, paths: &[PathBuf]) -> Result<(), String> {
    let names = paths.iter().map(|path| CString::new(path.as_os_str().as_encoded_bytes()));
    let names = names.collect::<Result<Vec<_>, _>>().map_err(|error| error.to_string())?;
    let (pointers, mut error) = (Vec::from_iter(names.iter().map(|name| name.as_ptr())), null_mut());
    // SAFETY: The database and the names outlive the call. The options and the error are allocated by RocksDB, and each
    // is freed once, after its last use.
    unsafe {
        let options = ffi::rocksdb_ingestexternalfileoptions_create();
        ffi::rocksdb_ingestexternalfileoptions_set_move_files(options, 1);
        ffi::rocksdb_ingestexternalfileoptions_set_verify_checksums_before_ingest(options, 1);
        ffi::rocksdb_ingest_external_file(db.as_raw_ptr(), pointers.as_ptr(), pointers.len(), options, &mut error);
        ffi::rocksdb_ingestexternalfileoptions_destroy(options);
        if error.is_null() {
            return Ok(());
        }
        let reason = CStr::from_ptr(error).to_string_lossy().into_owned();
        ffi::rocksdb_free(error.cast());
        Err(reason)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::fs;

    #[test]
    fn a_table_that_is_damaged_as_it_is_taken_in_is_named_as_it_is_now() {
        let dir = tempfile::tempdir().unwrap();
        let [former, other, present] = ["table.incoming", "000001.sst", "000002.sst"].map(|it| dir.path().join(it));
        [&former, &other].into_iter().for_each(|path| fs::write(path, "sound").unwrap());
        let file = File::open(&former).unwrap();
        let before = checksum(&file, &former).unwrap();
        fs::rename(&former, &present).unwrap();
        check_unchanged(&file, &former, before).unwrap();

        fs::write(&present, "wound").unwrap();
        let error = check_unchanged(&file, &former, before).unwrap_err().to_string();
        assert!(error.contains("000002.sst"), "{error}");
    }
}

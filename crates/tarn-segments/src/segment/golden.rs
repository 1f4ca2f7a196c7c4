//! Pins the bytes of lists and segments.

use super::block;
use crate::{FAMILY_MARKER, Folder, List, SERIES_PREFIX, Store, record};

tarn_fuzz::golden!(Stored, golden_list: List);

/// The tail has the keys' hashes, the lengths of the blocks, the patches and the filters.
#[test]
fn a_batch_makes_the_bytes_that_it_always_has() {
    let (dir, mut batch) = (tempfile::tempdir().unwrap(), Vec::new());
    for number in 0..200 {
        record::write_whole(&mut batch, &[number; 9], &vec![number; number.into()]);
        record::write_whole(&mut batch, &[SERIES_PREFIX, &[number; 5]].concat(), &[number; 50]);
        record::write_patch(
            &mut batch,
            &[FAMILY_MARKER, 0, 1, number / 9, 0, number],
            &[number; 300],
            [1..4, 200..290],
        );
    }
    let store = Store::new(&Folder::new(dir.path().into()));
    store.append(&batch).unwrap();
    let file = store.view().segments()[0].info().clone();
    let block = block::checksum("0123456789abcdef0123456789abcdef".parse().unwrap(), 77, b"records");
    assert_eq!(
        (file.size_bytes, file.tail_checksum, block),
        (59045, 3392983091, [18, 217, 46, 173]),
        "see \"Stored bytes\" in CONTRIBUTING.md"
    );
}

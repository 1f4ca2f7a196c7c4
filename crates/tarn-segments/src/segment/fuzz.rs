//! Any bytes as a batch, a patch, a list or a segment.

use super::Tail;
use super::block::{self, CHECKSUM_BYTES};
use crate::{Budget, Folder, List, Name, Record, Store, View, record};
use tarn_fuzz::Fuzz;
use tempfile::TempDir;

const KEYS: [[u8; 5]; 4] = [*b"key 0", *b"key 1", *b"key 2", *b"key 3"];

fn changes() -> Vec<u8> {
    let mut batch = Vec::new();
    record::write_patch(&mut batch, &KEYS[0], &[7; 12], [1..3, 8..12]);
    record::write_patch(&mut batch, &KEYS[0], &[8; 9], Some(2..5));
    record::write_whole(&mut batch, &KEYS[1], b"whole");
    record::write_whole(&mut batch, &KEYS[2], b"");
    batch
}

/// A run of rows, and a run of changes to them.
fn example() -> (View, TempDir) {
    let (dir, mut rows) = (tempfile::tempdir().unwrap(), Vec::new());
    let store = Store::new(&Folder::new(dir.path().into()));
    KEYS.iter().for_each(|key| record::write_whole(&mut rows, key, &[1; 10]));
    [rows, changes()].iter().for_each(|batch| store.append(batch).unwrap());
    (store.view(), dir)
}

/// Does all that can be done with a view.
fn exercise(view: View, batch: &[u8]) -> bool {
    let store = Store::new(view.folder());
    store.set_budget(Budget { page_cache_bytes: u64::MAX, ..Budget::default() });
    if store.switch(view).and_then(|()| store.append(batch)).is_err() {
        return false;
    }
    let view = store.view();
    let is_read = view.scan().page(usize::MAX).is_ok() & view.read(&KEYS).is_ok();
    is_read & store.load().is_ok() & store.next_merge().is_none_or(|it| it.commit().is_ok()) & store.fold_all().is_ok()
}

#[test]
fn a_joined_patch_does_what_its_two_parts_do() {
    Fuzz::new("patches").examples([changes()]).run(|mut input| {
        let mut patches = std::iter::from_fn(|| Record::take(&mut input)).filter(|record| record.is_patch);
        let Some((older, newer)) = patches.next().zip(patches.next()) else { return false };
        let (mut in_turn, mut at_once, mut data) = (Vec::from_iter(100..110), Vec::from_iter(100..110), Vec::new());
        let is_joined = newer.join(&older, &mut data);
        if !older.apply(&mut in_turn) {
            return false;
        }
        assert_eq!(newer.apply(&mut in_turn), is_joined);
        assert!(!is_joined || Record { data: &data, ..newer }.apply(&mut at_once) && at_once == in_turn);
        is_joined
    });
}

#[test]
fn batches() {
    let (view, _dir) = example();
    Fuzz::new("batches of rows").examples([changes()]).slower_by(5).run(|input| exercise(view.clone(), input));
}

#[test]
fn lists() {
    let (view, dir) = example();
    Fuzz::new("lists of segments").value(&view.list()).slower_by(5).run(|input| {
        let Ok(list) = postcard::from_bytes::<List>(input) else { return false };
        std::hint::black_box((list.row_bytes(), list.stored_bytes()));
        // A folder of its own, which does not know what the list should say of these files.
        let own = tempfile::tempdir_in(&dir).unwrap();
        let folder = Folder::new(own.path().into());
        view.segments().iter().for_each(|it| std::fs::hard_link(it.path(), folder.path_of(it.info().name)).unwrap());
        folder.view(&list).is_ok_and(|view| exercise(view, &[]))
    });
}

#[test]
fn segments() {
    let (view, _dir) = example();
    let newest = view.segments().pop().unwrap();
    let lengths = [newest.info().row_bytes as u8, newest.info().patch_bytes as u8];
    let example = [&lengths[..], &std::fs::read(newest.path()).unwrap()].concat();
    Fuzz::new("segments").examples([example]).slower_by(5).run(|input| {
        let [row_bytes, patch_bytes, bytes @ ..] = input else { return false };
        let Some(tail) = bytes.get(usize::from(*row_bytes)..) else { return false };
        let (mut list, mut bytes) = (view.list(), bytes.to_vec());
        let file = &mut list.runs[2].slices[0].file;
        (file.name, file.size_bytes) = (Name::random(), bytes.len() as u64);
        (file.row_bytes, file.patch_bytes) = (u64::from(*row_bytes), u64::from(*patch_bytes));
        if let Some((Tail { row_index, .. }, _)) = Tail::decode(tail, file, 0) {
            for block in row_index.blocks_in(crate::hashes::Hashes::ALL).map(|it| row_index.bytes_of(it..it + 1)) {
                if let Some((records, checksum)) = bytes[block.clone()].split_last_chunk_mut::<CHECKSUM_BYTES>() {
                    *checksum = block::checksum(file.name, block.start as u64, records);
                }
            }
        }
        (file.checksum, file.tail_checksum) = (crc_fast::crc32_iscsi(&bytes), crc_fast::crc32_iscsi(tail));
        view.folder().remove_unused().unwrap();
        std::fs::write(view.folder().path_of(file.name), bytes).unwrap();
        view.folder().view(&list).is_ok_and(|view| exercise(view, &[]))
    });
}

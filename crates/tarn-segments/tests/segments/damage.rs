//! Flipped bits, lost power and bad input give errors, and never a wrong row.

use crate::support::{self, SMALL, Source, Subject, folder_in};
use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::sync::Arc;
use tarn_segments::{Budget, Error, Segment, record};

const KEYS: u32 = 200;

fn flip(segment: &Segment, offset: u64, bit: u8) {
    let (file, mut byte) = (File::options().read(true).write(true).open(segment.path()).unwrap(), [0]);
    file.read_exact_at(&mut byte, offset).unwrap();
    file.write_all_at(&[byte[0] ^ 1 << bit], offset).unwrap();
}

#[test]
fn a_flipped_bit_in_any_byte_is_found_and_never_read_as_a_row() {
    let mut subject = Subject::new(0, Budget { file_bytes_min: 8 << 10, ..SMALL });
    subject.change(120, 60, 400);
    subject.store.fold_all().unwrap();
    (0..2).for_each(|_| subject.change(12, 60, 100));
    for segment in subject.store.view().segments() {
        for offset in 0..segment.info().size_bytes {
            let (bit, view) = (subject.rng.u8(..8), subject.store.view().unloaded());
            flip(&segment, offset, bit);
            assert!(matches!(segment.check(), Err(Error::Damaged { .. })));
            assert!(matches!(support::scanned(&view), Err(Error::Damaged { .. })), "byte {offset}");
            match support::read(&view, 60) {
                Ok(rows) => assert!(rows == subject.rows),
                Err(error) => assert!(matches!(&error, Error::Damaged { path, .. } if path == segment.path())),
            }
            flip(&segment, offset, bit);
        }
    }
    subject.check(60);
}

#[test]
fn a_fold_does_not_give_damage_a_new_checksum() {
    let mut subject = Subject::mixed(SMALL);
    subject.put(0..KEYS / 2, 500);
    let (before, image) = (subject.store.view().list(), subject.store.view().segments().remove(0));
    flip(&image, 10, 0);
    let mut fold = subject.store.next_merge().unwrap();
    assert!(matches!(fold.step(usize::MAX), Err(Error::Damaged { .. })));
    flip(&image, 10, 0);
    assert!(fold.commit().is_err(), "it may have skipped rows when it failed");
    assert_eq!(subject.store.view().list(), before);
    subject.settle();
    subject.check(KEYS);
}

#[test]
fn the_blocks_of_another_file_are_refused() {
    let mut subject = Subject::new(0, SMALL);
    (0..2).for_each(|_| subject.put(0..10, 100));
    let [older, newer] = &subject.store.view().segments()[..] else { panic!("each batch makes one file") };
    fs::write(newer.path(), fs::read(older.path()).unwrap()).unwrap();
    assert!(matches!(support::read(&subject.store.view(), 10), Err(Error::Damaged { .. })));
}

#[test]
fn a_file_that_is_cut_short_while_it_is_open_can_be_fetched_again() {
    for (page_cache_bytes, by_threads) in [(0, false), (0, true), (u64::MAX, false)] {
        let (original, copy) = (Subject::mixed(Budget { page_cache_bytes, ..SMALL }), Subject::new(0, SMALL));
        let (source, view) = (Source(original.store.view()), copy.folder.view(&original.store.view().list()).unwrap());
        source.fill(&view);
        view.load(u64::MAX).unwrap();
        if by_threads {
            copy.folder.read_by_threads();
        }
        let image = view.segments().remove(0);
        File::create(image.path()).unwrap();
        assert!(matches!(support::read(&view, KEYS), Err(Error::Damaged { path, .. }) if path == image.path()));
        image.discard().unwrap();
        source.fill(&view);
        support::check(&view, &original.rows, KEYS);
    }
}

/// A loss of power may leave a file that was not synced with any of its pages, any length, or no name.
#[test]
fn after_a_loss_of_power_exactly_the_torn_files_are_missing() {
    for page_cache_bytes in [0, u64::MAX] {
        let original = Subject::mixed(Budget { page_cache_bytes, ..SMALL });
        let (source, list) = (Source(original.store.view()), original.store.view().list());
        for seed in 0..3 {
            let (mut copy, mut torn) = (Subject::new(seed, SMALL), Vec::new());
            let view = copy.folder.view(&list).unwrap();
            std::mem::forget(view.segments()[0].receive().unwrap());
            source.fill(&view);
            for segment in view.segments() {
                let file = File::options().write(true).open(segment.path()).unwrap();
                match copy.rng.u8(..6) {
                    0 => segment.sync().unwrap(),
                    1 => file.set_len(copy.rng.u64(..segment.info().size_bytes)).unwrap(),
                    2 => file.write_all_at(&[0; 512], copy.rng.u64(..segment.info().size_bytes) / 512 * 512).unwrap(),
                    3 => fs::remove_file(segment.path()).unwrap(),
                    _ => {}
                }
                if fs::read(segment.path()).unwrap_or_default() != source.whole(segment.info()) {
                    torn.push(segment.info().name);
                }
            }

            copy.folder = folder_in(&copy.dir);
            let view = copy.folder.view(&list).unwrap();
            copy.folder.remove_unused().unwrap();
            assert_eq!(Vec::from_iter(view.missing().iter().map(|segment| segment.info().name)), torn);
            assert_eq!(copy.files_on_disk(), list.files().len() - torn.len());
            assert!(matches!(support::scanned(&view), Err(Error::Damaged { .. })));
            source.fill(&view);
            support::check(&view, &original.rows, KEYS);
        }
    }
}

#[test]
fn a_copy_that_arrives_damaged_is_not_kept() {
    let (original, copy) = (Subject::mixed(SMALL), Subject::new(0, SMALL));
    let segment = copy.folder.view(&original.store.view().list()).unwrap().missing().remove(0);
    let whole = Source(original.store.view()).whole(segment.info());
    for bytes in [whole[1..].to_vec(), [&whole[..], &[0]].concat(), [&[!whole[0]], &whole[1..]].concat()] {
        let mut incoming = segment.receive().unwrap();
        assert!(matches!(incoming.write(&bytes).and_then(|()| incoming.finish()), Err(Error::Damaged { .. })));
        assert!(!segment.is_here());
        assert_eq!(copy.files_on_disk(), 0);
    }
}

#[test]
fn damage_in_a_remote_file_is_found() {
    let (original, copy) = (Subject::mixed(SMALL), Subject::new(0, SMALL));
    flip(&original.store.view().segments()[0], 10, 3);
    copy.folder.set_remote(Arc::new(Source(original.store.view())));
    let view = copy.folder.view(&original.store.view().list()).unwrap();
    assert!(matches!(support::read(&view, KEYS), Err(Error::Damaged { .. })));
}

#[test]
fn a_patch_of_a_row_that_is_not_there_is_an_error() {
    let (subject, mut batch) = (Subject::mixed(SMALL), Vec::new());
    record::write_patch(&mut batch, b"absent", b"body", Some(0..2));
    subject.store.append(&batch).unwrap();
    assert!(matches!(subject.store.view().read(&[b"absent"]), Err(Error::Invalid(_))));
    assert!(matches!(support::scanned(&subject.store.view()), Err(Error::Invalid(_))));
    assert!(matches!(subject.store.fold_all(), Err(Error::Invalid(_))));
}

#[test]
fn an_append_that_fails_changes_nothing() {
    let (subject, mut batch) = (Subject::mixed(SMALL), Vec::new());
    record::write_whole(&mut batch, b"key", b"body");
    assert!(matches!(subject.store.append(&batch[..batch.len() - 1]), Err(Error::Invalid(_))));
    let aside = subject.dir.path().join("aside");
    fs::rename(subject.folder.path(), &aside).unwrap();
    fs::write(subject.folder.path(), "not a folder").unwrap();
    assert!(matches!(subject.store.append(&batch), Err(Error::Disk { .. })));
    fs::remove_file(subject.folder.path()).unwrap();
    fs::rename(aside, subject.folder.path()).unwrap();
    subject.check(KEYS);
}

//! Local copies of snapshots.

use crate::support::*;
use std::fs;
use std::path::PathBuf;
use tarn_protocol::TaskId;
use tarn_state::{Error, Folder, LocalCopy, SnapshotId, State};

const KEYS: std::ops::Range<u32> = 0..2000;

/// The list of a copy at version 1, whose state has gone on to version 2.
fn left_by(worker: &Worker) -> (PathBuf, LocalCopy) {
    let (mut state, lists) = (worker.create(), worker.disk.path().join("lists"));
    write(&mut state, KEYS, 1).unwrap();
    let id = SnapshotId { task: TaskId(7), ..SnapshotId::default() };
    let copy = LocalCopy::write(&lists, id, true, snapshot(&mut state)).unwrap();
    copy.sync().unwrap();
    write(&mut state, KEYS, 2).unwrap();
    snapshot(&mut state);
    (files_under(&lists).remove(0), copy)
}

#[test]
fn a_later_process_finds_a_copy_until_it_is_discarded() {
    for worker in [ROOMY, CRAMPED].map(Worker::new) {
        let (path, left) = left_by(&worker);
        for _ in 0..2 {
            let copy = LocalCopy::find(path.clone(), &Folder::new(worker.folder.path().into())).unwrap();
            assert_eq!((copy.id, copy.is_primarys), (left.id, true));
            let mut state = State::open(&worker.pool, &copy.snapshot).unwrap();
            verify(&mut state, KEYS, 1).unwrap();
            write(&mut state, KEYS, 3).unwrap();
            snapshot(&mut state);
            // A process that dies removes nothing.
            std::mem::forget(copy);
        }
        left.discard();
        assert!(LocalCopy::find(path, &worker.folder).is_err());
    }
}

#[test]
fn damage_to_any_file_fails_the_check_and_gives_no_wrong_row_without_it() {
    for worker in [ROOMY, CRAMPED].map(Worker::new) {
        let (path, left) = left_by(&worker);
        let files = left.snapshot.view().segments().into_iter().map(|file| file.path().to_owned());
        for (file, damage) in files.chain([path.clone()]).flat_map(|file| DAMAGES.map(|it| (file.clone(), it))) {
            let (sound, permissions) = (fs::read(&file).unwrap(), file.metadata().unwrap().permissions());
            let put_back = || fs::remove_file(&file).or(Ok(())).and_then(|()| fs::write(&file, &sound)).unwrap();
            put_back();
            damage(&file);
            // It passes for a file that was synced.
            let _ = fs::set_permissions(&file, permissions.clone());
            if let Ok(copy) = LocalCopy::find(path.clone(), &Folder::new(worker.folder.path().into())) {
                assert!(copy.snapshot.view().segments().iter().any(|it| it.check().is_err()), "{}", file.display());
                let read = State::open(&worker.pool, &copy.snapshot).and_then(|mut state| verify(&mut state, KEYS, 1));
                assert!(matches!(read, Ok(()) | Err(Error::Disk { .. })), "{read:?}");
                std::mem::forget(copy);
            }
            put_back();
            fs::set_permissions(&file, permissions).unwrap();
        }
    }
}

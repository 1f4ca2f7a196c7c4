//! Damage gives an error. [`verify`] panics on any wrong or missing value, so an `Err` here means that none came first.

use crate::support::*;
use std::fs;
use std::os::unix::fs::FileExt;
use tarn_protocol::{TaskId, Tick};
use tarn_state::{Checkpoints, Error, Folder, Snapshot, State};

fn filled(worker: &Worker) -> State {
    let mut state = worker.create();
    write(&mut state, 0..400, 1).unwrap();
    state
}

#[test]
fn a_chunk_with_any_bit_flipped_or_cut_short_is_refused() {
    let worker = Worker::new(ROOMY);
    let (mut primary, mut standby) = (worker.create(), worker.create());
    write(&mut primary, 0..2, 1).unwrap();
    let chunk = primary.cut(true).remove(0);
    for place in 0..chunk.len() {
        let mut flipped = chunk.to_vec();
        flipped[place] ^= 1 << (place % 8);
        assert!(matches!(standby.apply(&flipped), Err(Error::Transfer(_))));
        assert!(matches!(standby.apply(&chunk[..place]), Err(Error::Transfer(_))));
    }
    assert_eq!(standby.stats().cached_rows, 0);
}

#[test]
fn a_file_that_matches_its_checksum_but_cannot_be_read_is_told_from_a_failing_disk() {
    let (worker, other) = (Worker::new(ROOMY), Worker::new(ROOMY));
    let snapshot = snapshot(&mut filled(&worker));
    let path = snapshot.view().segments()[0].path().to_owned();
    // Flipping these bits leaves a CRC-32C as it was. They lie across two parts that have checksums of their own.
    let mut bytes = fs::read(&path).unwrap();
    let start = snapshot.list().files()[0].tail().start as usize - 2;
    bytes[start..].iter_mut().zip([0xf1, 0x76, 0xec, 0x05, 0x01]).for_each(|(byte, bits)| *byte ^= bits);
    fs::write(&path, bytes).unwrap();
    let error = State::open_cold(&other.pool, &other.receive(&snapshot).unwrap()).err().unwrap();
    assert!(error.unsoundness().is_some(), "{error}");
}

#[test]
fn damage_to_any_file_of_a_received_snapshot_never_gives_a_wrong_row() {
    for (from, to) in [(ROOMY, ROOMY), (ROOMY, CRAMPED), (CRAMPED, ROOMY), (CRAMPED, CRAMPED)] {
        let worker = Worker::new(from);
        let snapshot = snapshot(&mut filled(&worker));
        for file in snapshot.list().files() {
            for damage in DAMAGES {
                let other = Worker::new(to);
                let received = other.receive(&snapshot).unwrap();
                damage(&other.folder.path_of(file.name));
                match State::open(&other.pool, &received).and_then(|mut state| verify(&mut state, 0..400, 1)) {
                    Err(error) => assert!(matches!(error, Error::Disk { .. }), "{error}"),
                    // A flipped bit may lie where no read goes, such as in a range that a merge has replaced.
                    Ok(()) => assert!(from == CRAMPED, "damage to {} went unnoticed", file.name),
                }
                // The next process refuses the file, wherever the damage lies.
                let found = Snapshot::open(&Folder::new(other.folder.path().to_owned()), &snapshot.list()).unwrap();
                assert_eq!(Vec::from_iter(found.view().missing().iter().map(|it| it.info().name)), [file.name]);
            }
        }
    }
}

#[test]
fn files_that_are_damaged_under_a_live_state_give_an_error() {
    let (worker, other) = (Worker::new(CRAMPED), Worker::new(CRAMPED));
    let mut state = other.seed(&snapshot(&mut filled(&worker)));
    for path in files_under(other.disk.path()) {
        let bytes = fs::read(&path).unwrap();
        fs::write(path, bytes.iter().map(|&byte| if byte == 1 { 2 } else { byte }).collect::<Vec<_>>()).unwrap();
    }
    assert!(matches!(verify(&mut state, 0..400, 1), Err(Error::Disk { .. })));
}

#[test]
fn a_file_that_is_damaged_before_its_first_snapshot_gets_into_no_copy_and_no_checkpoint() {
    let (worker, other) = (Worker::new(CRAMPED), Worker::new(CRAMPED));
    let mut state = filled(&worker);
    state.settle().unwrap();
    for path in files_under(worker.disk.path()) {
        // A merge may remove it first.
        let _ = fs::File::options().write(true).open(path).and_then(|file| file.write_all_at(b"damage", 100));
    }
    let pending = state.snapshot();
    let is_blamed_on_the_disk = |error: Error| assert!(matches!(error, Error::Disk { .. }), "{error}");
    // A merge may meet the damage first.
    let Ok(snapshot) = finish(&mut state, pending).map_err(is_blamed_on_the_disk) else { return };
    let store = tempfile::tempdir().unwrap();
    let checkpoints = Checkpoints::new(store.path().to_str().unwrap(), "job", 1).unwrap();
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let uploaded = runtime.block_on(checkpoints.upload(TaskId(0), Tick::ZERO, Tick::ZERO, &snapshot, "meta".into()));
    match (other.receive(&snapshot), uploaded) {
        (Err(sending), Err(uploading)) => [sending, uploading].into_iter().for_each(is_blamed_on_the_disk),
        // Or it had read the files already.
        (Ok(received), Ok(_)) => verify(&mut State::open(&other.pool, &received).unwrap(), 0..400, 1).unwrap(),
        outcomes => panic!("only one found the damage: {outcomes:?}"),
    }
}

#[test]
fn a_disk_that_takes_no_writes_fails_the_snapshot_or_the_eviction() {
    for memory_bytes in [ROOMY, CRAMPED] {
        let worker = Worker::new(memory_bytes);
        fs::write(worker.folder.path(), "a file, where a folder should be").unwrap();
        let mut state = State::create(&worker.pool, worker.folder.path().join("task"));
        let outcome = write(&mut state, 0..400, 1).and_then(|()| {
            let pending = state.snapshot();
            finish(&mut state, pending)
        });
        assert!(matches!(outcome, Err(Error::Disk { .. })));
        assert!(eventually(|| state.maintain().err()).to_string().contains("task"));
    }
}

/// state-505.
#[tokio::test]
async fn no_part_is_stored_of_a_snapshot_whose_patch_does_not_fit_its_row() {
    let dir = tempfile::tempdir().unwrap();
    let checkpoints = Checkpoints::new(dir.path().join("store").to_str().unwrap(), "job", 1).unwrap();
    let (store, mut batch) =
        (tarn_segments::Store::new(&tarn_state::Folder::new(dir.path().join("files"))), Vec::new());
    let upload = async |span, base| {
        let snapshot = tarn_state::Snapshot::new(&store.view());
        checkpoints.upload(TaskId(0), Tick { span, ..Tick::ZERO }, base, &snapshot, "meta".into()).await
    };
    tarn_segments::record::write_whole(&mut batch, b"key", &[1; 20_000]);
    store.append(&std::mem::take(&mut batch)).unwrap();
    upload(1, Tick::ZERO).await.unwrap();

    tarn_segments::record::write_patch(&mut batch, b"key", &[2; 20_010], Some(0..8));
    store.append(&batch).unwrap();
    assert!(matches!(upload(3, Tick { span: 1, ..Tick::ZERO }).await, Err(Error::Unsound(_))));
    assert!(checkpoints.ticks().await.unwrap().iter().all(|tick| tick.span == 1));
}

//! Whatever is in an old copy, mending it gives the snapshot's rows or an error.

use crate::support::*;
use std::fs;
use std::ops::Range;
use tarn_state::{Error, Snapshot, State};

/// Several questions' worth of rows, and a tenth of the memory that they need.
const ROWS: u32 = 20_000;
const MEMORY_BYTES: usize = 1 << 20;

fn filled(worker: &Worker, keys: Range<u32>, version: u8) -> State {
    let mut state = worker.create();
    write(&mut state, keys, version).unwrap();
    state
}

fn assert_absent(state: &mut State, keys: Range<u32>) {
    in_steps(state, keys, |state, key, row| assert!(state.get(row, 0).is_none(), "row {key}")).unwrap();
}

#[test]
fn a_deposed_primary_is_sent_little_and_keeps_nothing_of_what_it_did_alone() {
    let (old, new) = (Worker::new(MEMORY_BYTES), Worker::new(MEMORY_BYTES));
    let mut deposed = filled(&old, 0..ROWS, 1);
    let mut primary = new.seed(&snapshot(&mut deposed));
    write(&mut deposed, 0..100, 7).and_then(|()| write(&mut deposed, ROWS..ROWS + 100, 7)).unwrap();
    in_steps(&mut deposed, 100..150, |state, _, row| state.clear(row, 0)).unwrap();
    drop(snapshot(&mut deposed));
    write(&mut primary, 200..300, 2).unwrap();
    in_steps(&mut primary, 300..350, |state, _, row| state.clear(row, 0)).unwrap();

    assert!(old.leave(deposed));
    let latest = snapshot(&mut primary);
    let (mut mended, sent_bytes) = old.mend(&latest).unwrap();
    assert!((sent_bytes as u64) < latest.size_bytes() / 10, "{sent_bytes} bytes of {}", latest.size_bytes());
    let mut copy = new.seed(&snapshot(&mut mended));
    for state in [&mut mended, &mut copy] {
        [(0..200, 1), (200..300, 2), (350..ROWS, 1)].into_iter().for_each(|(keys, v)| verify(state, keys, v).unwrap());
        assert_absent(state, 300..350);
        assert_absent(state, ROWS..ROWS + 100);
    }
}

#[test]
fn a_copy_that_has_nothing_in_common_with_the_snapshot_is_replaced_row_by_row() {
    for (stranger, wanted) in [(0..ROWS, ROWS..ROWS + 4000), (ROWS..ROWS + 4000, 0..ROWS)] {
        let (old, new) = (Worker::new(MEMORY_BYTES), Worker::new(MEMORY_BYTES));
        assert!(old.leave(filled(&old, stranger.clone(), 9)));
        let (mut mended, _) = old.mend(&snapshot(&mut filled(&new, wanted.clone(), 1))).unwrap();
        verify(&mut mended, wanted, 1).unwrap();
        assert_absent(&mut mended, stranger);
    }
}

fn spilled_snapshot(worker: &Worker) -> Snapshot {
    snapshot(&mut filled(worker, 0..400, 1))
}

#[test]
fn damage_to_any_file_of_an_old_copy_never_gives_a_wrong_row() {
    let (old, new) = (Worker::new(CRAMPED), Worker::new(CRAMPED));
    let latest = spilled_snapshot(&new);
    assert!(old.leave(old.seed(&latest)));
    let files: Vec<_> = files_under(&old.dir()).into_iter().map(|path| (fs::read(&path).unwrap(), path)).collect();
    for (_, victim) in files.iter().filter(|(bytes, _)| !bytes.is_empty()) {
        for damage in DAMAGES {
            fs::create_dir_all(old.dir()).unwrap();
            files.iter().for_each(|(bytes, path)| fs::write(path, bytes).unwrap());
            damage(victim);
            if let Err(error) = old.mend(&latest).and_then(|(mut state, _)| verify(&mut state, 0..400, 1)) {
                assert!(matches!(error, Error::Disk { .. }), "{error}");
            }
        }
    }
}

#[test]
fn a_snapshot_whose_manifest_is_cut_short_mends_nothing() {
    let (old, new) = (Worker::new(CRAMPED), Worker::new(CRAMPED));
    let latest = spilled_snapshot(&new);
    assert!(old.leave(old.seed(&latest)));
    let is_manifest =
        |path: &&std::path::PathBuf| ["snapshot", "MANIFEST"].iter().all(|word| path.to_string_lossy().contains(word));
    truncate(files_under(new.disk.path()).iter().find(is_manifest).unwrap());
    assert!(matches!(old.mend(&latest), Err(Error::Transfer(_))));
}

#[test]
fn a_state_that_fits_in_memory_leaves_nothing() {
    let worker = Worker::new(ROOMY);
    let mut state = filled(&worker, 0..400, 1);
    drop(snapshot(&mut state));
    assert!(!worker.leave(state));
    eventually(|| files_under(worker.disk.path()).is_empty().then_some(()));
}

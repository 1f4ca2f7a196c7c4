//! A purge takes deleted rows off the disk, and leaves the others as they are.

use crate::support::*;
use tarn_state::State;

const SECRET: &[u8] = b"4000-0000-secret";

fn is_on_disk(worker: &Worker) -> bool {
    let mut files = files_under(worker.disk.path()).into_iter().filter_map(|path| std::fs::read(path).ok());
    files.any(|bytes| bytes.windows(SECRET.len()).any(|part| part == SECRET))
}

/// Rows with the secret in their keys, all over the range of hashes.
fn set_secrets(state: &mut State, value: Option<&[u8]>) {
    for number in 0..64u8 {
        let row = state.resolve_one(&[SECRET, &[number]].concat()).unwrap();
        match value {
            Some(value) => state.set(row, 0, value),
            None => state.clear(row, 0),
        }
    }
}

#[test]
fn a_purge_leaves_no_trace_of_a_deleted_row_whether_the_state_is_spilled_or_busy_or_neither() {
    for (memory_bytes, is_busy) in [(ROOMY, false), (ROOMY, true), (CRAMPED, false), (CRAMPED, true)] {
        let worker = Worker::new(memory_bytes);
        let mut state = worker.create();
        set_secrets(&mut state, Some(b"balance"));
        write(&mut state, 0..2000, 1).unwrap();
        snapshot(&mut state);
        assert!(is_on_disk(&worker));
        assert_eq!(state.stats().evictions > 0, memory_bytes == CRAMPED);

        set_secrets(&mut state, None);
        let (purge, mut version) = (state.purge(), 0);
        eventually(|| {
            version = !version;
            write(&mut state, 2000..if is_busy { 2400 } else { 0 }, version).unwrap();
            state.maintain().unwrap();
            state.poll_purge(&purge).then_some(())
        });
        let other = Worker::new(ROOMY);
        let mut copy = other.seed(&snapshot(&mut state));
        assert!(!is_on_disk(&other), "with {memory_bytes} bytes, and busy: {is_busy}");
        eventually(|| worker.folder.remove_released().ok().filter(|()| !is_on_disk(&worker)));
        [&mut state, &mut copy].into_iter().for_each(|state| verify(state, 0..2000, 1).unwrap());
    }
}

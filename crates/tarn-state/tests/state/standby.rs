//! What a standby reads, writes and keeps in memory.

use crate::support::*;
use tarn_state::{Error, Snapshot, State};

const ROWS: u32 = 20_000;
/// A fifth of what those take.
const SPILLING: usize = 2 << 20;

struct Pair {
    primary: State,
    standby: State,
    /// The primary's worker, then the standby's.
    workers: [Worker; 2],
}

impl Pair {
    fn new(memory_bytes: usize) -> Pair {
        let workers = [memory_bytes; 2].map(Worker::new);
        let mut primary = workers[0].create();
        write(&mut primary, 0..ROWS, 1).unwrap();
        primary.cut(false);
        Pair { standby: workers[1].seed(&snapshot(&mut primary)), primary, workers }
    }

    /// Returns the length of the cut.
    fn cut(&mut self) -> usize {
        let chunks = self.primary.cut(true);
        chunks.iter().try_for_each(|it| self.standby.apply(it).and_then(|()| relieve(&mut self.standby))).unwrap();
        chunks.iter().map(|chunk| chunk.len()).sum()
    }

    fn checkpoint(&mut self) -> Snapshot {
        self.cut();
        // Rows that it evicted after the mark would rightly make a run of its own.
        self.standby.settle().unwrap();
        let (mark, snapshot) = (self.standby.mark(), snapshot(&mut self.primary));
        self.standby.follow(mark, self.workers[1].receive(&snapshot).unwrap());
        self.standby.settle().unwrap();
        snapshot
    }

    fn assert_standby_has_only(&self, snapshot: &Snapshot) {
        let folder = &self.workers[1].folder;
        let mut expected = Vec::from_iter(snapshot.list().files().iter().map(|file| folder.path_of(file.name)));
        expected.sort();
        assert_eq!(files_under(folder.path()), expected);
    }

    fn assert_standby_agrees(&mut self) {
        let mut values = Vec::new();
        in_steps(&mut self.primary, 0..ROWS, |state, _, row| values.push(state.get(row, 0).map(Vec::from))).unwrap();
        let agree = |state: &mut State, key: u32, row| {
            assert!(state.get(row, 0) == values[key as usize].as_deref(), "row {key}");
        };
        in_steps(&mut self.standby, 0..ROWS, agree).unwrap();
    }
}

#[test]
fn a_row_that_was_on_disk_goes_as_a_patch_and_the_standby_neither_reads_nor_writes() {
    let mut pair = Pair::new(SPILLING);
    let snapshot = pair.checkpoint();
    // Whatever the standby read from now on would be an error.
    let files = files_under(pair.workers[1].disk.path());
    files.iter().for_each(|path| flip_all(path));
    poke(&mut pair.primary, 0..500);
    assert!(pair.primary.stats().store_reads >= 500);
    assert!(pair.cut() < 500 * 24);
    pair.standby.settle().unwrap();
    assert_eq!(pair.standby.stats().store_reads, 0);
    pair.assert_standby_has_only(&snapshot);
    files.iter().for_each(|path| flip_all(path));
    pair.assert_standby_agrees();
}

#[test]
fn a_standby_that_follows_has_just_its_primarys_files_and_its_first_snapshot_adds_only_what_changed_since() {
    for memory_bytes in [ROOMY, SPILLING] {
        let mut pair = Pair::new(memory_bytes);
        for round in 2..5 {
            write(&mut pair.primary, 0..3000, round).unwrap();
            poke(&mut pair.primary, 2000..9000);
            let snapshot = pair.checkpoint();
            pair.assert_standby_has_only(&snapshot);
        }
        // So that no merge is due when the standby takes over.
        pair.primary.settle().unwrap();
        pair.checkpoint();
        let before_bytes = pair.standby.stats().stored_bytes;
        poke(&mut pair.primary, 1000..1100);
        pair.cut();
        assert!(snapshot(&mut pair.standby).size_bytes() < before_bytes + 100 * 100);
        pair.assert_standby_agrees();
        assert_eq!(pair.standby.stats().store_reads == 0, memory_bytes == ROOMY);
    }
}

#[test]
fn a_standby_to_which_no_files_come_stays_within_its_memory_and_bounds_its_disk() {
    let mut pair = Pair::new(SPILLING);
    for round in 0..100 {
        let keys = round % 10 * 2000..(round % 10 + 1) * 2000;
        match round / 10 % 2 {
            0 => write(&mut pair.primary, keys, round as u8).unwrap(),
            _ => poke(&mut pair.primary, keys),
        }
        pair.cut();
        assert!(pair.workers[1].pool.used_bytes() <= SPILLING);
        assert!(pair.standby.stats().stored_bytes < 3 * 520 * u64::from(ROWS), "{:?}", pair.standby.stats());
    }
    assert_eq!(pair.standby.stats().store_reads, 0);
    pair.assert_standby_agrees();
}

#[test]
fn a_standby_that_was_crowded_out_gets_all_its_rows_back_while_they_keep_changing() {
    let mut pair = Pair::new(20 << 20);
    poke(&mut pair.primary, 0..ROWS);
    pair.cut();
    pair.workers[1].pool.leave_room_for(usize::MAX);
    eventually(|| pair.standby.maintain().map(|_| (pair.standby.stats().evictions > 5000).then_some(())).unwrap());
    pair.workers[1].pool.leave_room_for(0);
    eventually(|| {
        poke(&mut pair.primary, 0..200);
        poke(&mut pair.primary, ROWS - 200..ROWS);
        pair.cut();
        (pair.standby.stats().cached_rows == u64::from(ROWS)).then_some(())
    });
    pair.assert_standby_agrees();
    assert_eq!(pair.standby.stats().store_reads, 0);
}

#[test]
fn a_patch_to_a_row_that_is_not_on_a_standbys_disk_either_is_refused_when_it_is_read() {
    let mut pair = Pair::new(SPILLING);
    write(&mut pair.primary, ROWS..ROWS + 1, 1).unwrap();
    pair.primary.cut(false);
    poke(&mut pair.primary, ROWS..ROWS + 1);
    pair.cut();
    assert!(matches!(verify(&mut pair.standby, ROWS..ROWS + 1, 1), Err(Error::Transfer(_))));
}

#[test]
fn files_that_come_late_undo_nothing_that_a_standby_has_applied_written_or_merged_since_their_cut() {
    for (memory_bytes, rounds) in [(ROOMY, 1), (SPILLING, 1), (SPILLING, 8)] {
        let mut pair = Pair::new(memory_bytes);
        write(&mut pair.primary, ROWS..ROWS + 10, 1).unwrap();
        pair.cut();
        let (mark, late) = (pair.standby.mark(), snapshot(&mut pair.primary));
        in_steps(&mut pair.primary, ROWS..ROWS + 10, |state, _, row| state.clear(row, 0)).unwrap();
        for round in 0..rounds {
            write(&mut pair.primary, round * 2000..round * 2000 + 4000, 2 + round as u8).unwrap();
            pair.cut();
        }
        pair.standby.follow(mark, pair.workers[1].receive(&late).unwrap());
        pair.standby.settle().unwrap();
        // Only its files count, so that the cache hides nothing.
        pair.standby = pair.workers[1].open_cold(&snapshot(&mut pair.standby));
        in_steps(&mut pair.standby, ROWS..ROWS + 10, |state, _, row| assert!(state.get(row, 0).is_none())).unwrap();
        pair.assert_standby_agrees();
    }
}

#[test]
fn a_standby_follows_its_mark_though_many_times_its_memory_is_loaded_before_the_files_come() {
    let mut pair = Pair::new(SPILLING);
    pair.cut();
    let (mark, late) = (pair.standby.mark(), snapshot(&mut pair.primary));
    for round in 1..20 {
        write(&mut pair.primary, ROWS + round * 1000..ROWS + (round + 1) * 1000, 1).unwrap();
        pair.cut();
    }
    pair.standby.follow(mark, pair.workers[1].receive(&late).unwrap());
    pair.standby.settle().unwrap();
    assert!(late.list().files().iter().all(|file| pair.standby.files().contains(&file.name)));
    assert_eq!(pair.workers[1].pool.compacted_bytes(), 0);
    verify(&mut pair.standby, ROWS + 1000..2 * ROWS, 1).unwrap();
}

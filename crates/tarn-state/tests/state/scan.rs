//! A scan shows each row once, as it is now, wherever it is kept.

use crate::support::*;
use std::collections::BTreeMap;
use tarn_state::Error;

#[test]
fn a_scan_shows_the_latest_of_each_row_whether_or_not_the_state_has_spilled() {
    for memory_bytes in [1 << 20, 256 << 20] {
        let worker = Worker::new(memory_bytes);
        let mut first = worker.create();
        write(&mut first, 0..20_000, 1).unwrap();
        let mut state = worker.seed(&snapshot(&mut first));
        write(&mut state, 100..200, 2).unwrap();
        in_steps(&mut state, 200..300, |state, _, row| state.clear(row, 0)).unwrap();

        let mut found = BTreeMap::new();
        let note = |key: &[u8], slot, value: &[u8]| {
            assert_eq!(found.insert((key.to_vec(), slot), value.to_vec()), None);
            Ok::<(), Error>(())
        };
        state.scan(note).unwrap();
        let kept = (0..200).chain(300..20_000);
        let mut expected: Vec<_> = kept.map(|key| value(key, if (100..200).contains(&key) { 2 } else { 1 })).collect();
        let mut found: Vec<_> = found.into_values().collect();
        [&mut expected, &mut found].into_iter().for_each(|values| values.sort());
        assert!(found == expected, "with {memory_bytes} bytes, {} rows were found", found.len());
    }
}

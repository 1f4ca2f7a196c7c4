//! Any bytes at all, as rows in a cut's chunk.

use super::State;
use crate::Pool;
use bytes::Bytes;
use tarn_fuzz::Fuzz;
use tarn_segments::Record;

const MEMORY_BYTES: usize = 256 << 20;
/// A state takes memory in large pieces.
const ALLOWANCE_BYTES: usize = 32 << 20;
const INPUTS_PER_STATE: u32 = 1000;

/// Real chunks, less their checksums: whole rows, then patches and a deletion.
fn examples(mut state: State) -> Vec<Bytes> {
    let mut chunks = Vec::new();
    for round in 0..2 {
        let mut rows = Vec::new();
        state.resolve(&[b"a", b"b", b""], &mut rows).unwrap();
        state.set(rows[0], 0, &[&[round], &[7; 90][..]].concat());
        state.set(rows[1], round, b"short");
        state.set(rows[2], 0, b"gone");
        if round == 1 {
            state.clear(rows[2], 0);
        }
        state.end_step();
        chunks.extend(state.cut(true).iter().map(|chunk| chunk.slice(..chunk.len() - 4)));
    }
    chunks.push(chunks.concat().into());
    chunks
}

/// Does what a new primary would with the rows that `records` made.
fn take_over(state: &mut State, mut records: &[u8]) {
    let keys: Vec<_> = std::iter::from_fn(|| Record::take(&mut records)).map(|record| record.key).take(4).collect();
    let mut rows = Vec::new();
    state.resolve(&keys, &mut rows).unwrap();
    for row in rows {
        let value = state.get(row, 0).unwrap_or(b"new").to_vec();
        state.set(row, 1, &value);
        state.clear(row, 2);
    }
    state.end_step();
    state.cut(true);
}

fn rows(name: &str, apply: impl Fn(&mut State, &[u8]) -> crate::Result<()>) {
    let (pool, dir) = (Pool::new(MEMORY_BYTES).unwrap(), tempfile::tempdir().unwrap());
    let fresh = || State::create(&pool, dir.path().join("state"));
    let (mut state, mut count) = (fresh(), 0);
    Fuzz::new(name).examples(examples(fresh())).allowing(ALLOWANCE_BYTES).run(|records| {
        count += 1;
        if count % INPUTS_PER_STATE == 0 {
            state = fresh();
        }
        apply(&mut state, records).map(|()| take_over(&mut state, records)).is_ok()
    });
}

#[test]
fn chunks() {
    rows("state chunks", |state, records| {
        let _ = state.apply(records);
        state.apply(&[records, &tarn_protocol::wire::checksum(records).to_le_bytes()].concat())
    });
}

//! Small changes to an input, aimed at tags, counts and lengths.

use crate::corpus::Corpus;
use fastrand::Rng;

const INPUT_BYTES_MAX: usize = 256 << 10;

pub fn mutate(rng: &mut Rng, input: &mut Vec<u8>, corpus: &Corpus) {
    let most = 1 << rng.u8(..3);
    for _ in 0..rng.usize(1..=most) {
        // What comes first decides how the rest is read.
        let reach = if rng.bool() { input.len() } else { input.len().min(4 << rng.u8(..4)) };
        let at = rng.usize(..=reach);
        let new = piece(rng, input, at, corpus);
        let replaced = match rng.u8(..8) {
            0 | 1 => 0,
            2 => 1,
            3 => rng.usize(..16),
            _ => new.len(),
        };
        input.splice(at..input.len().min(at + replaced), new);
    }
    let length = if rng.u8(..32) == 0 { rng.usize(..=input.len()) } else { INPUT_BYTES_MAX };
    input.truncate(length);
}

fn piece(rng: &mut Rng, input: &[u8], at: usize, corpus: &Corpus) -> Vec<u8> {
    let old = input.get(at).copied().unwrap_or(0);
    match rng.u8(..12) {
        0 => Vec::new(),
        1 => vec![old ^ 1 << rng.u8(..8)],
        2 => vec![old.wrapping_add_signed(rng.i8(-2..=2))],
        3 => vec![rng.u8(..)],
        4..=6 => vec![rng.u8(..8)],
        7 => postcard::to_stdvec(&edge(rng)).expect("a number can be encoded"),
        8 => {
            let mut number = edge(rng).to_le_bytes()[..2 << rng.u8(..3)].to_vec();
            if rng.bool() {
                number.reverse();
            }
            number
        }
        9 => edge(rng).to_string().into(),
        10 => {
            let other = corpus.pick(rng);
            other[rng.usize(..=other.len())..].iter().take(rng.usize(..64)).copied().collect()
        }
        _ => {
            let times = if rng.u16(..1000) == 0 { rng.usize(..70_000) } else { rng.usize(1..4) };
            input[at..input.len().min(at + rng.usize(1..8))].repeat(times)
        }
    }
}

/// A number at or beside a power of two.
fn edge(rng: &mut Rng) -> u64 {
    let bits = if rng.bool() { rng.u32(..=64) } else { 8 << rng.u8(..4) };
    1_u64.unbounded_shl(bits).wrapping_add_signed(rng.i64(-2..=1))
}

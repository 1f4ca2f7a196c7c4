//! A seeded fuzzer that runs as an ordinary test, beside the decoder that it attacks.
//!
//! It mutates examples, and breeds from inputs that the decoder treats differently. A panic fails the test even if it is
//! caught, and so does taking too much memory for one input. A target puts a right checksum on each input, so that the
//! decoder behind it is reached. `FUZZ_INPUTS` sets how many inputs each target gets, and `FUZZ_SEED` which.
//!
//! The crate also has [`golden`], the other test that every stored or sent type gets.

mod allocator;
mod corpus;
mod golden;
mod mutation;

pub use golden::{Bytes, Layout};

use corpus::Corpus;
use fastrand::Rng;
use serde::Serialize;
use serde::de::DeserializeOwned;
use std::cell::Cell;
use std::panic::{self, AssertUnwindSafe};
use std::sync::Once;
use std::time::Instant;

const INPUTS: u64 = 20_000;
/// serde reserves up to 1 MiB for a list on its length's word alone, and lists nest.
const ALLOWANCE_BYTES: usize = 8 << 20;
/// One byte on the wire may stand for a whole structure of defaults.
const ALLOWANCE_PER_INPUT_BYTE: usize = 512;

thread_local! {
    static PANICS: Cell<u64> = const { Cell::new(0) };
}

/// One target's run.
#[must_use]
pub struct Fuzz {
    name: String,
    examples: Vec<Vec<u8>>,
    allowance_bytes: usize,
    inputs: u64,
}

impl Fuzz {
    /// Starts from zeros, which postcard reads as the simplest value of nearly any type.
    pub fn new(name: &str) -> Fuzz {
        let inputs = variable("FUZZ_INPUTS").unwrap_or(INPUTS);
        Fuzz { name: name.into(), examples: vec![vec![0; 128]], allowance_bytes: ALLOWANCE_BYTES, inputs }
    }

    /// Adds inputs to start from.
    pub fn examples(mut self, examples: impl IntoIterator<Item: AsRef<[u8]>>) -> Fuzz {
        self.examples.extend(examples.into_iter().map(|example| example.as_ref().to_vec()));
        self
    }

    /// Adds a value, in postcard's encoding, to start from.
    pub fn value(self, value: &impl Serialize) -> Fuzz {
        self.examples([postcard::to_stdvec(value).expect("an example can be encoded")])
    }

    /// For a decoder that has a fixed limit of its own, above the usual.
    pub fn allowing(self, allowance_bytes: usize) -> Fuzz {
        Fuzz { allowance_bytes, ..self }
    }

    /// For a target that makes files or runs a job: it gets fewer inputs, unless `FUZZ_INPUTS` says how many.
    pub fn slower_by(self, factor: u64) -> Fuzz {
        Fuzz { inputs: variable("FUZZ_INPUTS").unwrap_or(INPUTS / factor), ..self }
    }

    /// Gives `target` each input. It returns whether the input was accepted, which some must be.
    pub fn run(self, mut target: impl FnMut(&[u8]) -> bool) {
        count_panics();
        let Fuzz { name, examples, allowance_bytes, inputs } = self;
        let (mut rng, mut corpus) = (Rng::with_seed(variable("FUZZ_SEED").unwrap_or(0)), Corpus::new(examples));
        let (mut input, mut accepted, mut most_bytes, began) = (Vec::new(), 0, 0, Instant::now());
        for number in 0..inputs {
            corpus.pick(&mut rng).clone_into(&mut input);
            mutation::mutate(&mut rng, &mut input, &corpus);

            let panics = PANICS.get();
            let (outcome, usage) = allocator::usage_of(|| panic::catch_unwind(AssertUnwindSafe(|| target(&input))));
            let (peak_bytes, is_accepted) = (usage.peak_bytes as usize, outcome.unwrap_or(false));
            let is_frugal = peak_bytes <= allowance_bytes + ALLOWANCE_PER_INPUT_BYTE * input.len();
            assert!(PANICS.get() == panics, "{name} panicked on input {number}: {}", input.escape_ascii());
            assert!(is_frugal, "{name} took {peak_bytes} bytes for input {number}: {}", input.escape_ascii());

            corpus.offer(&mut rng, &input, usage.allocations, is_accepted);
            (accepted, most_bytes) = (accepted + u64::from(is_accepted), most_bytes.max(peak_bytes));
        }
        let (percent, seconds) = (100.0 * accepted as f64 / inputs as f64, began.elapsed().as_secs());
        println!("fuzzed | {name} | {inputs} | {percent:.1}% | {} KiB | {seconds} s |", most_bytes >> 10);
        assert!(accepted > 0, "{name} accepted nothing, so something hides it from the fuzzer");
    }

    /// For values in postcard's encoding: `target` gets exactly the bytes of one, or else all of an input that is none.
    /// Decoders refuse bytes that are left over, and few mutations would otherwise end in just the right place.
    pub fn run_as<T: DeserializeOwned>(self, mut target: impl FnMut(&[u8]) -> bool) {
        self.run(|input| {
            let left_over = postcard::take_from_bytes::<T>(input).map_or(0, |(_, rest)| rest.len());
            target(&input[..input.len() - left_over])
        });
    }

    /// For a value that postcard alone decodes.
    pub fn decode<T: DeserializeOwned>(self) {
        self.run(|input| postcard::from_bytes::<T>(input).is_ok());
    }
}

fn variable(name: &str) -> Option<u64> {
    let text = std::env::var(name).ok()?;
    Some(text.parse().unwrap_or_else(|_| panic!("{name} is {text:?}, but must be a whole number")))
}

fn count_panics() {
    static HOOK: Once = Once::new();
    HOOK.call_once(|| {
        let usual = panic::take_hook();
        panic::set_hook(Box::new(move |panic| {
            PANICS.set(PANICS.get() + 1);
            usual(panic);
        }));
    });
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    #[should_panic(expected = "bytes for input")]
    fn it_finds_a_length_that_is_believed() {
        Fuzz::new("gullible").run(|input| {
            let length = input.first_chunk().map_or(0, |length| u32::from_le_bytes(*length));
            std::hint::black_box(Vec::<u8>::with_capacity(length as usize)).is_empty()
        });
    }

    #[test]
    #[should_panic(expected = "panicked on input")]
    fn it_finds_a_panic_deep_in_a_value_even_if_that_is_caught() {
        Fuzz::new("careless").run(|input| {
            let Ok(lists) = postcard::from_bytes::<Vec<Option<Vec<u64>>>>(input) else { return false };
            panic::catch_unwind(|| assert!(!lists.iter().flatten().flatten().any(|word| *word == u64::MAX))).is_ok()
        });
    }
}

//! The inputs to breed from.
//!
//! There is no instrumentation to say what an input covered, so how often the decoder allocated stands in for that. An
//! input displaces only one that is alike in this, or else the simplest would soon crowd out the rest.

use fastrand::Rng;
use std::collections::HashMap;

const OFFSPRING_BYTES_MAX: usize = 2048;
const ALLOCATIONS_MAX: usize = 64;
/// For each number of allocations. One input that was refused is kept too, as it may be a step from a new shape.
const ACCEPTED_PLACES: u8 = 8;

pub struct Corpus {
    /// The examples, and then the offspring.
    inputs: Vec<Vec<u8>>,
    examples: usize,
    places: HashMap<(usize, Option<u8>), usize>,
}

impl Corpus {
    pub fn new(examples: Vec<Vec<u8>>) -> Corpus {
        Corpus { examples: examples.len(), inputs: examples, places: HashMap::new() }
    }

    /// The examples always keep a fair share.
    pub fn pick(&self, rng: &mut Rng) -> &[u8] {
        let among = if rng.u8(..3) == 0 { self.examples } else { self.inputs.len() };
        &self.inputs[rng.usize(..among)]
    }

    pub fn offer(&mut self, rng: &mut Rng, input: &[u8], allocations: usize, is_accepted: bool) {
        if input.len() <= OFFSPRING_BYTES_MAX {
            let kind = (allocations.min(ALLOCATIONS_MAX), is_accepted.then(|| rng.u8(..ACCEPTED_PLACES)));
            let place = *self.places.entry(kind).or_insert(self.inputs.len());
            self.inputs.resize(self.inputs.len().max(place + 1), Vec::new());
            input.clone_into(&mut self.inputs[place]);
        }
    }
}

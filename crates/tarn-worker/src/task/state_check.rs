//! Rule 12 for state: a replay must keep what the original step kept, even where no output shows it.
//!
//! That is asked only of the code that made the step. Fixed code is there to do something else, and is held to the output
//! alone. So it is also the way out for a stage whose state no replay can repeat.

use tarn_runtime::job::Job;
use xxhash_rust::xxh3::xxh3_64_with_seed;

const WORD_BYTES: usize = size_of::<u32>();

/// Tells this job's plan, binary and arguments from any other's.
#[derive(Clone, Copy)]
pub(crate) struct StateCheck([u8; WORD_BYTES]);

impl StateCheck {
    pub fn of(job: &Job) -> StateCheck {
        StateCheck((xxh3_64_with_seed(job.identity.logic_id().as_bytes(), job.fingerprint) as u32).to_le_bytes())
    }

    /// What a step logs, given each stage's checksum. A stage that kept nothing takes one byte.
    pub fn summarize(self, checksums: &[u32]) -> Vec<u8> {
        postcard::to_stdvec(&(self.0, checksums)).expect("it is only numbers")
    }
}

/// The first stage that kept something else, if the same code made both summaries.
pub(crate) fn first_to_differ(logged: &[u8], replayed: &[u8]) -> Option<usize> {
    if logged == replayed {
        return None;
    }
    let read = |summary| postcard::from_bytes::<([u8; WORD_BYTES], Vec<u32>)>(summary).ok();
    let ((code, logged), (own_code, replayed)) = read(logged).zip(read(replayed))?;
    logged.iter().zip(&replayed).position(|(logged, replayed)| logged != replayed).filter(|_| code == own_code)
}

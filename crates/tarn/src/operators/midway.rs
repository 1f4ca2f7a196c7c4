//! Work that a stage has begun, and that is too much for one step.
//!
//! Such a stage is *midway*. Its task takes no input and is not at rest, and each step does a further slice of the work,
//! whatever its budget. So a stop or a savepoint waits, and only a takeover or a rollback meets a stage that is midway.

use crate::step::fault::{Fault, Result};
use serde::Serialize;
use serde::de::DeserializeOwned;

/// Starts the meta of a stage that is midway. No other meta starts so.
const MARK: &[u8] = b"\x80\0midway";

pub(crate) fn is_marked(meta: &[u8]) -> bool {
    meta.starts_with(MARK)
}

/// Puts in front of a stage's whole meta what it has left to do, if anything.
pub(super) fn mark(left: Option<impl Serialize>, meta: Vec<u8>) -> Result<Vec<u8>> {
    let Some(left) = left else { return Ok(meta) };
    Ok([MARK, &postcard::to_stdvec(&left)?, &meta].concat())
}

/// Takes that off again.
pub(super) fn unmark<L: DeserializeOwned>(meta: &[u8]) -> Result<(Option<L>, &[u8])> {
    let Some(marked) = meta.strip_prefix(MARK) else { return Ok((None, meta)) };
    Ok(postcard::take_from_bytes(marked).map(|(left, meta)| (Some(left), meta))?)
}

/// For a stage that inherits this meta.
pub(super) fn check_at_rest(meta: &[u8]) -> Result<()> {
    let why = "it was still releasing a key's records; let the job go on as it was, and stop it again";
    if is_marked(meta) { Err(Fault::new(why)) } else { Ok(()) }
}

//! Copies of a value that are made by reading it again. Unlike a clone's, their hash maps and sets have orders of their own.

use super::fingerprint::{self, Tolerance, is_permutation};
use super::self_describing::{pack, unpack};
use crate::step::fault::{Result, catch};
use serde::Serialize;
use serde::de::DeserializeOwned;
use std::cell::Cell;
use std::panic;
use std::sync::Once;

/// A set of two keeps its order in about three copies of five, and so in all of these once in 10^10 times.
pub(super) const COPIES: usize = 48;

/// The record as a replay might have it. It is a clone if it has no hash map or set, or cannot be read again.
pub(crate) fn afresh<T: Clone + Serialize + DeserializeOwned>(record: &T) -> T {
    // This also spares plain records the compiling of a decoder.
    if const { std::mem::needs_drop::<T>() } {
        let own = fingerprint::of(record, Tolerance::Sent);
        let copy = own.has_unordered.then(|| quietly(|| Ok(pack(record).ok().and_then(|it| unpack::<T>(&it).ok()))));
        if let Some(Ok(Some(copy))) = copy
            && fingerprint::of(&copy, Tolerance::Sent).hash == own.hash
        {
            return copy;
        }
    }
    record.clone()
}

/// Reads a value, and gives its new encoding and its fingerprint.
pub(super) type Rewrite = fn(&[u8]) -> Option<(Vec<u8>, u64)>;

/// Whether the value that was written as `encoded` comes back with the same bytes, in a random order that counts.
pub(super) fn lists_hash_order(encoded: &[u8], rewrite: Rewrite) -> bool {
    let copy = || rewrite(encoded).filter(|(bytes, _)| is_permutation(bytes, encoded)).map(|(_, hash)| hash);
    copy().is_some_and(|first| (0..COPIES).map_while(|_| copy()).any(|other| other != first))
}

/// Like [`catch`], but keeps a panic from the process's hook. Sound code may well panic on what Tarn has made up.
pub(crate) fn quietly<T>(work: impl FnOnce() -> Result<T>) -> Result<T> {
    let was_quiet = set_quiet(true);
    let done = catch(work);
    set_quiet(was_quiet);
    done
}

/// Gives what held before.
fn set_quiet(is_quiet: bool) -> bool {
    thread_local!(static IS_QUIET: Cell<bool> = const { Cell::new(false) });
    static HOOK: Once = Once::new();
    HOOK.call_once(|| {
        let report = panic::take_hook();
        panic::set_hook(Box::new(move |panic| {
            if !IS_QUIET.get() {
                report(panic);
            }
        }));
    });
    IS_QUIET.replace(is_quiet)
}

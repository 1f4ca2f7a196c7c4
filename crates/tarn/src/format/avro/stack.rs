//! Room on the stack for a deeply nested datum. In an unoptimised build a thread's own stack holds only a few levels.

use super::NESTING_MAX;
use super::place::parts_of;
use apache_avro::Schema;
use std::collections::BTreeMap;

/// The library also counts the union and the name that may stand before each value, and the bytes within a decimal.
pub(super) const CALLS_MAX: usize = 3 * (NESTING_MAX + 1) + 1;
/// Unoptimised, each of its calls takes about 50 KiB.
const CALL_BYTES: usize = 96 << 10;

/// Does `work`, which may nest so many calls, on a new stack if the thread's has too little left.
#[inline]
pub(super) fn with_room<T>(calls: usize, work: impl FnOnce() -> T) -> T {
    stacker::maybe_grow(calls * CALL_BYTES, 2 * calls * CALL_BYTES, work)
}

/// How many calls a datum of this schema can nest.
pub(super) fn calls_for(schema: &Schema) -> usize {
    fn count<'a>(schema: &'a Schema, by_name: &mut BTreeMap<&'a str, usize>) -> usize {
        if let Schema::Ref { name } = schema {
            // A type is declared before its name is used, so one that has no count yet contains itself.
            return by_name.get(name.as_ref()).map_or(CALLS_MAX, |calls| calls + 1);
        }
        let calls = 1 + parts_of(schema).into_iter().map(|part| count(part, by_name)).max().unwrap_or(1);
        by_name.extend(schema.name().map(|name| (name.as_ref(), calls)));
        calls
    }
    count(schema, &mut BTreeMap::new()).min(CALLS_MAX)
}

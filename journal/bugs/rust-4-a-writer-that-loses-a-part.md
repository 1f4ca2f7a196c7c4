# rust-4: a field that was rounded or skipped for the output was changed in state (and rust-5)

**Found by** the test of operators and state at dd40b911.

**Showed.** With a `serialize_with` that rounds, 25 fees of 0.004 summed to 0.1 or to 0.0, by the load. A `skip_serializing` field was emptied at a `key_by`.

**Cause.** A value was compared with its copy through the same lossy writer.

**Fix.** Tarn makes pairs of samples that differ in one number, text or length of a list, which only serde's own code has read (`encoding/twins.rs`). A type that writes such a pair alike is refused, and the field is named.

**Not chosen.** Comparing a whole sample with what was offered. One `Uuid` in the type would hide all its other fields.

**Cost.** Up to 1,600 more samples for each type and thread. A job is refused even if its values never need the rounding.

## What samples cannot show

Tarn sees a value only through its `Serialize`. A `with` that rounds makes the same calls for 0.004 as for 0.0, and the same as a sound type that holds whole cents and writes euros.
Under `flatten`, `tag` and `untagged`, serde reads from a buffer of its own, so a plain reader cannot be told from such a one. This page once concluded that only a bound of `PartialEq` on `Data` could tell, which would break most released jobs.

But those three attributes need `SelfDescribing`, which is Tarn's own type. **It now demands `PartialEq`, and compares each value with its unpacked copy.** That is exact, for any writer at any depth.
A value that is unequal to itself has a NaN, and gets only the earlier checks. A field with serde's `skip` cannot be told from one with `skip_serializing`, so it must be left out of equality.

Outside the wrapper, a type with a reader of its own **goes on as the copy that was read back**, after each record, in state and in every kind of window. So a sum no longer depends on the load.

| instructions for each record | 519d9e4a | now |
| --- | --- | --- |
| A plain state, 4 keys | 3,609 | 3,610 |
| The same with dead letters | 4,732 | 4,756 |
| A plain state, a key for each record of a step | 4,967 | 4,972 |
| A plain record at a `key_by` | 4,092 | 4,077 |
| A plain value in sliding windows | 4,489 | 4,497 |
| A wrapped record at a `key_by` | 16,134 | 19,803 |
| A wrapped state, a key for each record | 13,080 | 16,786 |
| A wrapped state, 4 keys | 3,650 | 3,666 |
| A state with a `with`, a key for each record | 6,277 | 6,348 |
| The same, 4 keys, with dead letters | 6,047 | 6,132 |
| The same, 4 keys, without | 3,619 | 5,864 |

Cachegrind counted whole test runs, with their input, of 20,000 records in steps of 1,000. The value had two numbers, a text and a list of eight. The crate `tarn` and the job had opt-level 3, and the other crates of the workspace 1.
Two runs of one binary differ by up to 27. The last row is the price of reading a hot key back after each record, and grows with its value. A first version cost plain sliding windows 101, since its test was not inlined.

## The twins had to stay

The plan was to delete them. They were switched off, and the three values that equality does not reach then changed in silence.

| value | with twins | without |
| --- | --- | --- |
| A `serialize_with` that rounds, in `SelfDescribing` | Stopped | Stopped |
| The same beside a NaN | Stopped | Changed |
| The same with no wrapper, as in this bug's own job | Stopped | Changed |
| A collection's element with `skip_serializing` | Stopped | Changed |

## Still open

Without the wrapper, a `with` that rounds is taken at its word, and so is a writer that cuts a list after over 256 elements. If that list has no reader of its own, the result still depends on the load.
A collection's element that is given names unasked has no equality either, so a loss under its `flatten`, `tag` or `untagged` stays unseen. Wrapping such an element changes no stored byte.

| option | why not |
| --- | --- |
| `PartialEq` for `Data`, or for elements | It breaks nearly every job, or every one with a collection of its own type |
| Demand the wrapper wherever a type has a writer of its own | So have `Uuid`, every library's times and `serde_bytes`, and their stored bytes would change |
| Demand it for elements that need names | A stage opens its collections as it runs, so sound jobs would fail after their upgrade |

**Tests.** `a_type_whose_writer_loses_a_part_is_refused`, in `crates/tarn/tests/jobs/encoding.rs`, and all of `lossy_writers.rs` beside it. Its last two are expected to fail.

**The reproducer** no longer compiles as it was. Its adapted copy derives `PartialEq` for the types that it wraps in `SelfDescribing`.

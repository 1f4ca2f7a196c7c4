# Fewer copies of a record

**The problem.** [One loop for each vertex](one-loop.md) had looked only at Kestrel, whose records are plain words. The fraud example, and a Python pipeline with two tables, two `features`, a model and rules, had gained little or nothing.
The aim for each was 1.4 times the work of 519d9e4a for each core-second.

## Where the time went

These are from profiles on four cores of a busy EPYC VM. The pipeline ran at 20,000 payments a second, and took about 125 µs for each.

| job | share | what |
| --- | --- | --- |
| Python | 40% | The interpreter, but only 3% in its loop of bytecodes. Most of the rest made, filled and freed dictionaries and objects |
| | 42% | Tarn's own code, in which no function had over 1.5% but the allocator, with 5% |
| | 8% | The model |
| Fraud | 9% | One load in the allocator, of the pointer to the next free block |
| | About 20% | Finding, making, moving and removing rows |
| | About 5% | Avro |

By reading the code, the pipeline copied or decoded each payment some 25 times. Each stage got a copy and its result was copied again, and so it was for each key and each feature's function.

**The outcome is a miss for both:** about 1.35 for the pipeline, and 1.1 for the fraud example.

## What was built

No stored bytes changed, and no job can tell the difference. Commit 0daec091 has all of these. Only the first three were kept.

- **A result that nothing else refers to is adopted.** One walk checks that each part that can change has a single reference. Dataclasses, and structs that allow weak references, are still copied.
- **A function that only reads fields is lent the record itself.** Its bytecode gives the paths that it follows from its argument, such as `it.payment.cents`. If each ends at a number, a text or another constant, the function cannot change the record.
  The function is still called, so errors and tracebacks are as they were. A record that came as bytes is decoded once for all such functions.
- **A dictionary of plain values is copied by the interpreter,** in one piece. `features` wrap the record without copying it. The keys of decoded dictionaries, and classes, are found in small caches.
- **A task's thread uses the small block that it freed last.** mimalloc first gives out the rest of a page's free blocks, which have left the processor's cache. Each size up to 512 bytes now has a stack of 32 blocks in front of it.
- **A sort lends its records** to the job's code, so dead letters need no copy, and it takes a record's checksum from the bytes that it stores.
- **A flat Avro record is read directly,** if the writer's fields are the job's. Anything else, and any damage, goes to the library as before.

## Each change by itself

A build of 0daec091 with switches took turns with 519d9e4a three times, on a quiet VM of 32 EPYC cores. Eight jobs ran side by side, each with three workers on four cores and the embedded log. Steps were the larger ones of that commit.
The pipeline had 150,000 payments and a model of 200 random trees, and wrote its alerts to a stream. Its customers' features were checked against a plain model, and the other jobs by `bench/jobs`. All were right.

| µs for each payment | Python pipeline | gain | fraud example | gain | kept |
| --- | --- | --- | --- | --- | --- |
| 519d9e4a | 124.7, 123.0, 135.8 | | 18.2, 16.7, 18.8 | | |
| All changes | 91.5, 94.3, 97.1 | **1.36, 1.30, 1.40** | 16.3, 16.0, 16.3 | 1.11, 1.04, 1.16 | |
| Without lending to readers | 101.7, 103.2, 105.8 | **1.10** | | | yes |
| Without copying dictionaries whole | 95.3, 98.1, 97.9 | 1.03 | | | yes |
| Without wrapping | 92.5, 97.9, 98.9 | 1.02 | | | yes |
| Without the caches of names and classes | 93.0, 98.2, 97.7 | 1.02 | | | yes |
| Without adopting | 92.6, 93.9, 96.7 | 1.00 | | | yes, since wrapping needs the same walk |
| Without the stacks of blocks | 90.1, 95.5, 100.6 | 1.01 | 17.1, 16.0, 16.5 | 1.02 | no |
| Without the sort's changes | | | 16.7, 15.5, 16.3 | 1.00 | no |
| Without flat Avro | | | 15.8, 15.8, 17.7 | 1.01 | no |

Equal runs differ by about 3%, so only lending is beyond doubt. The changes in Python overlap, since each makes the others' copies cheaper or rarer.

| other jobs, large, µs for each record | 519d9e4a | 0daec091 |
| --- | --- | --- |
| `totals` | 1.09, 0.94, 1.36 | 1.19, 1.13, 1.16 |
| `rides` | 7.2, 5.8, 8.2 | 5.0, 5.4, 5.6 |
| `nexmark` | 5.8, 5.5, 6.9 | 5.6, 5.8, 6.6 |
| `hash-map` | 4.5, 3.7, 4.4 | 4.5, 4.4, 3.8 |
| `btree-map` | 4.7, 3.9, 5.0 | 3.2, 3.3, 3.7 |
| `opaque` | 3.7, 3.5, 3.8 | 3.2, 3.0, 3.3 |
| `python-cards` | 9.0, 7.1, 9.0 | 7.7, 6.2, 8.8 |
| `python-rides` | 24.8, 23.9, 35.2 | 26.3, 25.9, 25.9 |
| `python-map` | 12.1, 11.1, 13.0 | 11.6, 10.8, 11.5 |

`totals` and `python-rides` were slower in two runs of three. None of these jobs has been timed again with the small steps, and without the changes that were dropped.

**What stands in the way.** With dead letters, each Python stage that may change its record still needs a copy. The fraud example makes and removes four rows for each payment. Keeping a key's rolling values in pages would spare two of those, but changes stored bytes.

## Options that were not built

| option | why not |
| --- | --- |
| Lend one copy to all of a stage's functions, and check afterwards that it is unchanged | It works for any function, but costs a walk for each call |
| Keep a key's history decoded between steps, or work on its bytes | Decoding and encoding histories were about 3% of the pipeline, beside their allocations |
| Keep a sort's records in memory until the next cut | A record's timer depends on whether its peers have a row, so every record that is no later than the last cut's would still need its row. Live, with a lag of a minute, all are written anyway |
| Another allocator with such stacks, such as jemalloc | Workers set mimalloc's options to keep freed memory, and that would have had to be tuned again |

## Wrong guesses

- That the allocator's 9% could be had. It was measured beside a hundred compilers, which may have emptied the shared cache.
- That the pipeline's cost was in decoding and encoding each key's whole state for each record. It was in the records.

## What a second reader found

168 cases on Python 3.11 to 3.14 showed nothing that depends on the version, and these three things.

- **An adopted value kept hashes of earlier values,** in a dictionary whose key had been changed, and in a struct with `cache_hash`. Such values are now copied. A tuple that a record holds twice stays one object until a shuffle, as text and numbers always have.
- **A function could reach its record through `f_locals`.** One that names that is now given a copy, and so is one that may call any of the job's own code, which could look into its frame. Only an operator or a property of some global object still could. The pipeline has not been timed since.
- **The test of filters and keys passed even if every function was lent its record,** since another branch was done with the record first. Each now has a record of its own.

**Tests.** `python/tests/test_uncopied.py` tries to change a record through each way that is not copied.

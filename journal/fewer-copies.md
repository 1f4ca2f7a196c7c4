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

## What was built

No stored bytes changed, and no job can tell the difference.

- **A result that nothing else refers to is adopted.** One walk checks that each part that can change has a single reference. Dataclasses, and structs that allow weak references, are still copied.
- **A function that only reads fields is lent the record itself.** Its bytecode gives the paths that it follows from its argument, such as `it.payment.cents`. If each ends at a number, a text or another constant, the function cannot change the record.
  The function is still called, so errors and tracebacks are as they were. A record that came as bytes is decoded once for all such functions.
- **A dictionary of plain values is copied by the interpreter,** in one piece. `features` wrap the record without copying it. The keys of decoded dictionaries, and classes, are found in small caches.
- **A task's thread uses the small block that it freed last.** mimalloc first gives out the rest of a page's free blocks, which have left the processor's cache. Each size up to 512 bytes now has a stack of 32 blocks in front of it.
- **A sort lends its records** to the job's code, so dead letters need no copy, and it takes a record's checksum from the bytes that it stores.
- **A flat Avro record is read directly,** if the writer's fields are the job's. Anything else, and any damage, goes to the library as before.

## Options that were not built

| option | why not |
| --- | --- |
| Lend one copy to all of a stage's functions, and check afterwards that it is unchanged | It works for any function, but costs a walk for each call |
| Keep a key's history decoded between steps, or work on its bytes | Decoding and encoding histories were about 3% of the pipeline, beside their allocations |
| Keep a sort's records in memory until the next cut | A record's timer depends on whether its peers have a row, so every record that is no later than the last cut's would still need its row. Live, with a lag of a minute, all are written anyway |
| Another allocator with such stacks, such as jemalloc | Workers set mimalloc's options to keep freed memory, and that would have had to be tuned again |

## A wrong guess

- That the pipeline's cost was in decoding and encoding each key's whole state for each record. It was in the records.

**Tests.** `python/tests/test_uncopied.py` tries to change a record through each way that is not copied. The allocator and the flat reader have seeded tests beside them.

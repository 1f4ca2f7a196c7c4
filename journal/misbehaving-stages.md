# Stages and input that misbehave

An operator's trial found five ways in which one message, or one stage, stopped a job for good or went unnoticed.
`crates/tarn-cli/tests/cli/limits.rs` has each. They had two causes: a size that the input chose met a limit that was
fatal, and the engine knew nothing of what a stage did unless it panicked.

## Sizes

| case | before | now |
| --- | --- | --- |
| 12 kB of zstd that holds 270 MiB | The batch was unpacked whole, up to 256 MiB, and then the job failed | A batch over 64 MiB is read as a stream, and a message over 64 MiB is cut to its first kilobyte and counts as undecodable. The worker peaked at 127 MB |
| One record emits eight million | A step's output was one frame, and a commit takes whole frames: 751 MB, against the launcher's 512 MiB | The output is divided into frames of 8 MiB |
| 300 kB of binary, with dead letters | JSON lists bytes, so the letter was too large for its topic | Letters are truncated |

Whether a message is truncated depends on that message alone. A limit on the fetch or the batch would have depended on where
reading began, and a replay begins elsewhere. For the same reason the limit is not a setting.

The first guess about the eight million was that the count mattered. It was the bytes: eight million short messages already
worked, and so did long ones through a shuffle, which spread them over three sinks. Raising the launcher's limit would only have
moved the failure, and one Kafka transaction of that size would race its timeout. The step itself is not divided, since a stage's iterator
cannot be put in a cut. So it takes seconds, which in each run by hand cost one takeover.

With every step's output divided in two, 27 of 3,000 simulated seeds broke the check on queue sizes, which allowed for the
overhead of one frame a step. With room for the second, all passed. That change to the simulator was not kept.

## Loops and aborts

A step stores the number of the running stage in one atomic, once for each stage and not for each record. A watchdog thread
reads it when the event loop has stood still, and so does a handler of `SIGABRT`, which is how Rust ends a stack overflow.
The worker tells the leader and dies. The second time, the leader has the workers refuse that stage, and one of them fails the job.

These were turned down without being built:

- **A marker in a file, read at the next start.** It would also see the kernel's kills, but would blame a stage for a
  `kill -9` that happened to land in it, and a replaced host has no such file.
- **The leader fails the job itself.** A failed job starts again once all its workers have gone, and the stuck ones are about to go.
- **Failing at the first offence.** A failed allocation aborts too, and a takeover mends that.

A loop cannot be told from a slow call, so the line is the one that was there already: a worker whose event loop stands
still for 120 silences exits, and such a step could never finish. The watchdog counts its own wake-ups, so a pause does not count.

## Stages that are not repeatable

To run a whole step twice needs a copy of the task's timers and waiting lookups, which grow with the job. A second, empty task
needs none, but would never fire a timer or finish a lookup. So the unit is one call of the job's function, with copies of its
record, its value and the collection rows that it reads. Its writes go through the undo log that dead letters use.

Two runs in a row would read the same millisecond from a hidden clock. So a call is kept and run a third time 1.1 s later, on
the rows as it first saw them. The value is decoded for each run, since a clone of a hash set keeps its order.

Kestrel on three cores of a busy shared machine, at 100,000 payments a second, old and new in turn:

| payments for each core second | runs |
| --- | --- |
| before | 73,508; 65,538; 71,981; 72,603 |
| after | 68,287; 71,779; 71,101; 67,043 |

That cannot show a difference of under a few percent. In a profile of a job's first 20 s, when it samples most, the checks' own
functions had 32 of the job's 17,627 samples. That leaves out the stages' code that they call.

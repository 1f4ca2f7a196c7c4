# Savepoints

The [manual's page](../docs/savepoints.md) says what they do. This one says why they are built so.

## What is in flight

A checkpoint holds frames that one task has sent and another has not yet taken. They are addressed to a task, and encoded in the types of one edge of one graph. A savepoint must go to another
parallelism and to other code.

| option | verdict |
| --- | --- |
| Come to rest by the protocol, as `tarn stop` does, and go on | Correct, but a pause of hundreds of milliseconds, and new durable states for every failure to meet |
| Save the frames, and drain them at the old parallelism before rescaling | Needs the old code and the old size at every start |
| Save the frames, and give each record to its key's new task | Needs the same graph and types. It loses the order on forward edges, and cannot tell which tasks have had a broadcast |
| Drain them in the command | Needs the job's code there. Its clock, random numbers and lookups would differ from what the live job goes on to output |
| Barriers | A second kind of cut in the data plane, with alignment, for one feature |
| **Hold the sources briefly, and check** | Chosen |

The hold is advice. It is not stored, so a takeover or a new leader may lose it, and the protocol does not know of it. Safety comes from the command, which reads every task's part and accepts the checkpoint
only if none has a frame. Otherwise it asks for a longer hold. Records that wait for a lookup are state already, and are inherited as in a rescale, so a slow service does not lengthen the hold.

The manifest is written only once the job has committed the output from before the checkpoint. So a savepoint carries no output, and a job that starts from it owes none.

## Who writes the Parquet

Workers could, behind a feature. That would scale with the cluster, but the job that needs a savepoint would be the one built without it, and the work would compete with records.
So the `tarn` command does it, from the checkpoint and the stored shapes. It needs none of the job's code, and no job links Arrow. The price is that one machine does it all.
Tasks are exported independently, so several machines could share them. They would have to agree on the columns of Python state that has no hints, which the first row decides.

While the command reads, it renews a lease that stops pruning. If the lease is lost and a file has gone, it begins again from a later checkpoint.

Python's values need not match their hints. Such a value also goes in the column `_exact`, so that the columns are real and the round trip still loses nothing.

## Starting from one

The importer writes a *stopping point* that no job ever stopped at. The job then takes it on as after any upgrade, with the same checks of types, the same migrations and the same recovery.
So neither the protocol nor a stored format changed, and nothing changes until one write of the job's record names that point. Keyed rows are dealt straight to the new tasks, which adopt them without sifting.
What belongs to a task and not to a key (positions, waiting lookups, broadcast state) goes in small former tasks, and is inherited.

A savepoint is never edited, since its checksums are what tells damage. Mended tables are laid over it with `--import`.

`--from` may stay in a cluster's settings: a job that has started from it resumes. Consent to repeat output is an id that serves once, so a forgotten setting cannot send the job back twice.

## Rescaling

From 32 tasks to 33, every new task has keys of every former one, and each used to download them all. Now one heir of each former task reads it, and deals the others their rows through the checkpoint store.
That needs no new connection, and a dealer that dies is simply run again. With two heirs or fewer, reading twice is cheaper than dealing.

| 130 MiB of state | downloaded, over the state | worst wait |
| --- | --- | --- |
| 5 tasks to 16 | 0.9 | 1.2 s |
| 16 to 32 | 0.3 | 1.4 s |
| 32 to 33 | 1.0, and 33 before | 2.4 s |

## Speed

Seconds of the command's CPU, the kernel's included, for Kestrel in four tasks and a folder as the store. Each is one run on a crowded machine.

| state | export, RocksDB | export, segments | import, RocksDB | import, segments |
| --- | --- | --- | --- | --- |
| 500,000 rows of 2 KB, 1 GB | 7.4 | 5.5 | 10.7 | 7.1 |
| 10 million of 24 bytes | 7.1 | 2.6 | 23 | 13 |
| 30 million of 24 bytes | 23 | 8.3 | 165 | 56 |

The command's memory stayed under 1 GiB in all of them. Small rows import slowly, and more so as they grow in number: each is first looked up in the store, to find a repeated key and to join
the values of a key's stages. Sorting the dealt rows and writing the store's files directly would end that.

With the command on the job's own four cores and disk, Kestrel's p99 rose from about 50 ms to between 70 and 230 ms in the worst second of three savepoints. It has not been measured from another machine.

## Wrong guesses

- That the columns could live in the exporter's crate. The crate `tarn` sets an allocator, and so does the fuzzer, so `tarn-columns` stands apart.
- That a job which is reshaping has its topics already. A new job that starts from a savepoint has none.
- That `--from` and `--stream` were free names. Jobs have such flags of their own, so Tarn's yield to them.
- That a former task's name is enough for its dealt rows. Its stages may go to several new vertices.
- That a count can be imported by itself. A later `reorder` then waited 6 to 16 s for each key's earlier numbers, so its turns can be imported too.

## Details of the behaviour

An import fails as the job starts if its JSON or its Python classes do not fit. If you repeat such a failed import with other rows, `--start-at latest` is refused once the stream has grown. Pass `--start-at previous` if the new rows have not counted the new messages, or else the time at which they end.

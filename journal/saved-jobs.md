# Saved jobs that outlive releases

**The problem.** One number, `wire::VERSION`, covered both messages and stored bytes, and a build refused any job that had another. So a change to
a heartbeat stranded every saved job. An earlier trial as a user found that a job stopped by 21ebaef7 was refused by 72ae7e51. Fixes had begun to
dodge the number: `fit_for` and `is_same_build` filtered new messages for older builds. One dodge failed. 04d434a3 added a field to `Notice` without
raising it, the new processes dropped the notices that they could not decode, and `tarn upgrade` waited for ever.

## What is migrated

| option | why not |
| --- | --- |
| Every reader understands every format | Old paths stay in the running engine for good, and the coming rework of the state store would need two stores |
| A neutral savepoint, exported and imported | It is the right feature for other reasons, but 72ae7e51 cannot write one, and it moves all the state at every release |
| Migrate any job, stopped or not | Its checkpoint is right only with the ledger, whose replay must repeat the old engine's steps, frame for frame |
| Migrate a stopped job, once, as it opens | Chosen. A stopping point is only rows, memos and positions |

The price is that a job which has crashed or failed needs its old build once more. The refusal says so.

## Where the conversions go

**The record changes by one compare-and-swap,** and all else comes before that and can be repeated. So there is no state of "half migrated", no lock,
and nothing to clean up after a crash. Two coordinators simply race.

The first idea was to rewrite the record and leave its leader alone. That breaks rule 13. Copies of a control store are told apart only by their
leaders, so a migrated copy at version v + 1 would pass for the original's own v + 1, and descend from a claim that it never made. The swap now
names a new, random leader. It also stores the migrating process's identity. Otherwise a second coordinator sees a record of other logic that has just moved,
takes that for a live job, and exits. Both were found by reading, not by a test.

**Tasks' state is converted by the reshaping.** A job with an unchanged plan would resume by a rollback, which reads cuts and the ledger. The migration
adds `saved_in_format` to the stored plan, so the plan always differs and the job always reshapes. That path reads only memos and rows, runs on all workers at once,
and already leaves the stopping point whole until the new job has a checkpoint. A coordinator that rewrote terabytes of checkpoint would do none of these.

**The ledger is emptied.** A reshaping does not read it, but the next rollback decodes every entry that has not been trimmed, old ones included.
Trimming after the swap would be skipped by a crash between the two. Trimming before it could hit a job that the old build has just resumed, or the
original of a stale copy. So the order is: mark the end, check the claims and the record, trim to the mark, swap.

**The launcher's folder has its own number,** which is still 19. If it followed the job's, a launcher would have to know what the job's binary
had done, and the two may be different builds. 72ae7e51's launcher ran the new binary, and the new launcher ran the old one.

## Upgrading across releases

The old and new processes need only five calls, the notice, and the exchange of clocks. Freezing them as postcard would forbid even a new field, which is just
what went wrong before. So notices and greetings are JSON, in which fields and variants have names. They are sent once for each connection, so speed does not matter.

Speaking 72ae7e51's own greeting would have let it hand over too. That would keep its postcard `Notice` and `Purpose` for good, and its processes
take a later record for an error and not for a dismissal. It is refused instead.

A refused successor used to exit unheard, while `tarn upgrade` waited for it. It now tells the old coordinators why. At first that failed the command at once,
and an existing test showed the flaw: an operator who mends the process, starts it and runs the command straight away got the old refusal. So the
refusal is shown at once, and ends the command after five seconds.

## Tests

| option for a second release in the tests | why not |
| --- | --- |
| Compile the tree again with other numbers | Minutes of CI for every run |
| Patch the numbers in a copy of the binary | It needs a marker that the optimiser must not fold |
| An example whose `main` sets other numbers | Chosen. Its messages do not really differ, but every check of a number is real |

The fixtures are real folders and real servers' data, 420 KB in all. etcd's keys cannot be dumped and loaded, since the record's version is the key's count of
changes. The answers are compared with a batch computation, and not with an uninterrupted run, which would share the engine's mistakes.

A fixture ages. With the clocks of Tarn and Kafka set 400 days ahead by libfaketime, the fixtures in memory and in Kafka still passed, in one run.

Golden bytes of sample values miss a variant that no sample has. So the pins are layouts, traced by `serde-reflection`, and the fixtures are the bytes.

Two builds whose messages really differ were tried once each by hand: one from before `Watermark` gained a field, and one from after it that had both numbers raised.
The job read 100,000 messages from Kafka at about 5,000 a second, a third of them for one key. It was upgraded in mid-stream under the earlier `tarn run`, and as a cluster on etcd,
where a new worker was then killed. Each upgrade reached its last step in 1.1 s, and all 200,000 outputs were right both times.

Tried once by hand against 72ae7e51's binaries, under `tarn run` and as a cluster on Kafka and etcd, on a crowded machine:

| case | outcome |
| --- | --- |
| `tarn upgrade` to the new binary, under the old launcher | Refused in 0.14 s, and the job ran on |
| A new coordinator or worker beside the running cluster, with or without `--upgrade` | Exit 78 within 0.13 s |
| The new `tarn upgrade` against the old leader | Refused in 0.05 s |
| A new coordinator after `tarn stop`, with the old processes still up | Exit 78 after 2.1 s, the time to see that they stay |
| The same once they had gone | Migrated; 200 outputs for 100 inputs, as due |
| 72ae7e51 on the migrated job | Its launcher and worker exit, naming format 20. Its coordinator stays up to show that in the status. The new job ran on |

## Other jobs, tried in a review

72ae7e51 saved each job below in mid-input, and this build went on. Each was compared with 72ae7e51's uninterrupted run on the same 600 records, 40% of them for one key. Each ran once in three ways:
stopped once; stopped twice, upgraded, then moved, rescaled and killed; and with all processes killed five times as the job opened, twice on the log line of the migration.

| job | outcome |
| --- | --- |
| The README's two, both tutorials', and `examples/fraud` on Avro | The same messages and keys |
| Python, with number keys, a table, sliding windows, an interval join, `reorder` and dead letters | The same, except for the keys of dead letters. Those were in a private form, and are now as a sink writes them |

On Kafka, with either sink, a Python job that had failed was refused. It was then recovered and stopped by 72ae7e51, and went on through a kill, a renamed folder and a copy, with right counts and its little-endian keys.
Trial copies with another output were refused before and after the migration.

Kestrel was stopped under load by 72ae7e51, and went on under this build through the rest of the fault case `rescale`, with all 152,285 verdicts right.

The refusal of a trial copy of format 19 ended with the advice for a lost record: run it with the build that saved it. That would have shut the original out, so a trial copy now gets no such advice.

# Open ways to lose data, and open holes

A list of all known bugs found these in the manual, but not among the known issues. Three have been mended since: [plain-stores](bugs/plain-stores.md), [model-runs-code](bugs/model-runs-code.md) and [handshake-flood](bugs/handshake-flood.md). This page says for each of the others whether a fix is possible, and what it would take.
The first four are shown by `python/tests/test_known_issues_losses.py`. The others were judged by reading.

## erase-all

`tarn erase --all-stages --key 4000` erases card 4000 and terminal 4000. A `key_by` is a function, so Tarn cannot tell whether two of them give the same kind of thing.

| option | verdict |
| --- | --- |
| Compare the names of fields | Most keys are closures, and `p.card = c.id` names one thing twice |
| Have jobs name their kinds of key | Right, but a new interface that no existing job uses |
| Refuse if the key has state after more than one `key_by`, and list the stages | It ends the loss. But it also refuses every card that is keyed twice, as by a Debezium table and its join, so scripts that erase on request would stop erasing |

So a fix is possible, at the price of breaking the flag's ordinary use. It was not built. The third option, with a flag that consents, is the one to try.

## short-reject

A reject of over 1,000,000 bytes, or a dead letter that its topic would refuse, is cut short. Where the topic cannot take the whole message, the only other choices are to stop the job, which any producer could then do, or to split the message, which no reader expects.
A cut reject names its partition and offset, so the message is lost only once the input's retention passes.
Where the topic *would* take more, the cut is needless, and a fix is possible: `Rejected::to_write` has a fixed limit, and should be given the sink's own, as dead letters are. That was not built.

## damage-unseen

An object that rots without a change to its ETag can be found only by reading it, so some time always passes between damage and repair. Reading faster shortens that time, and costs the store that many more reads, but cannot end it.
Only a second copy or parity in the store would survive the loss of all of a task's disks within that time. That is what a store that repairs its own objects has.

## one-store-lost

Several checkpoint stores add speed, and each file is in one of them. Until the primaries have uploaded a lost store's files again, a task that also loses all its disks has lost its state. [Spreading files](lenders.md) made that true of every large task.
A fix is possible, by a second copy of each file or by parity across stores. It changes the stored layout and up to doubles the uploads, and was not built.

## hash-flood

The order of rows in every stored file is that of a hash with no secret. A secret for each job is possible, but each process that writes files would need it, as would imports and backfills, and all stored state would have to be rewritten once.
It was not built. The harm is slow reads, which no test may assert.

## The others

| id | is a fix possible? |
| --- | --- |
| lost-end | No. Once retention or compaction has passed the place, the broker has nothing that differs from a sound partition |
| unsynced-stores | Not in Tarn, which cannot see whether a store has synced what it acknowledges |
| recover | No. It is for when what a replay needs is gone, and it asks first |
| [earlier output](bugs/earlier-output.md) | No. Those savepoints never noted how far the outputs went |
| erase-leftovers | Not for what others own: brokers' segments, logs, savepoints and a bucket's old versions. The folders of a killed `import-share` and of a backfill [now go](bugs/erase-leftovers.md) |
| port-and-proxy | Not for clients that Tarn does not make. Revocation could be added |

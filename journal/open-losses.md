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

The third option was built, with `--any-kind` as the consent. Stages share a kind of key if records pass between them with no `key_by`. A Debezium source's own rows go with the joins that they fill.
Asking whenever a job merely *has* several kinds of key of that type was turned down. Every job with an endpoint has, so each script would carry the flag, and nobody would be asked when two keys really met.

**What is left.** If only the terminal has state, it is erased, and the answer names its stage. Nothing in that request says that a card was meant.
**Cost.** A card that is keyed twice needs the flag or `--stages`, and each such erasure first asks the tasks what they have.
**Test.** `test_a_number_that_is_both_a_card_and_a_terminal_is_erased_only_with_consent` in `python/tests/test_erasure_kinds.py`.

## short-reject

A reject or a dead letter that its topic would refuse is cut short. Where the topic cannot take the whole message, the only other choices are to stop the job, which any producer could then do, or to split the message, which no reader expects.
A cut reject names its partition and offset, so the message is lost only once the input's retention passes.
Where the topic *would* take more, the cut was needless, and that is mended: the sink now writes a reject whole, and halves it only while its stream's own limit refuses it. A store that will not say its limit gets at most 1,000,000 bytes, as before.
The cost is that Python's `Rejected` now has the whole message, as Rust's had, so a job that writes it in another way must mind its size. `format/rejected.rs` and `python/tests/test_rejects.py` have the tests.
A dead letter still has at most 256 KiB of its record, and 16 KiB of a message that a source could not decode. `source_with_rejects` is the way to keep those whole.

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

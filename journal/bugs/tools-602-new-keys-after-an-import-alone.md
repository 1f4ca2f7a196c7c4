# tools-602: `--import` without `--from` gives writes new idempotency keys, and says that they keep them

**Found by** a test of the operator's tools with real processes, at 446ea3de.

**Showed.** A job that had run was given its state by `--import` and `--start-at TIME`, in its own folder. An order that was read again was charged under another key. With `--from` as well, it kept its key. [tools-3](tools-3-call-ids-after-a-move.md) notes the limit, but the guides and the question promise the opposite.

**Cause.** `origin_of` in `tarn-runtime/src/admission/import/starts.rs` draws a random origin if no savepoint has the source. It never looks at the job that is being replaced. `Takeover::warning` adds `calls_made_again` in any case.

**Fix.** Where no savepoint gives a source's origin, it keeps the one in the job's last checkpoint, unless its topic was created again.

**Test.** `test_writes_keep_their_keys_in_an_import_without_a_savepoint` in `python/tests/test_sources_read_again.py`.

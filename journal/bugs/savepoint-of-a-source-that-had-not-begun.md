# A savepoint of a source that had not begun lost input

**How it was known.** A source logs where each partition starts at its first step, unless it waits for a table or for
`load_first`. Until then its starting offsets are only in the control store, which a savepoint does not read. The import took a
source with no offsets for a new one, and looked its start up again. In a trial, a source at `latest` waited for history, message 5
was sent, and a savepoint was taken. The job that started from it never read 5, and said nothing.

**Options.** The leader could put the recorded starting offsets in the savepoint. That needs nothing of the user, but a read of the
control store in the admin call, and it was not built. Refusing only `latest` and groups is not enough: the original may have had a
`--start-at` that its code does not show, and history would then count twice.

**The first choice.** The import refuses any such source until `--start-at` says where it begins.

**What that missed, by reading only.** If a savepoint falls between the first steps of two tasks of one source, it has offsets for only
some partitions. The others are taken for younger ones, and are read from their start.

**The fix** is the first option after all. For each task that has read nothing, the leader adds the recorded offsets of its partitions. That is one rule
for a whole source and for a part of one. The refusal stays only where nothing is recorded. The test,
`test_a_source_that_had_not_begun_keeps_its_starting_offsets_or_must_be_told_them`, holds back all of a source's tasks. No test holds back just one.

**A second reading** found that the record could be written between two tasks' looks at it, so the leader now looks until two answers agree. That race has no test.
It also found that these offsets have no earlier message by which to tell another Kafka's stream from the original. That is open.

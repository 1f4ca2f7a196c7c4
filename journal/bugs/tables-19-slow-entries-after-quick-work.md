# tables-19: a standby could still decode 256 slow broadcast entries in one go, and be evicted

**Showed.** In the review of [tables-16](tables-16-slow-decoding-on-a-standby.md). All 600 entries of a table were replaced at once, and each took its standby 20 ms to decode. In two runs of three, with a `silence` of two seconds,
that worker was evicted for not answering the others. No answer was wrong.

**Cause.** A turn's slices double while there is time. Changed entries are first taken out, which is quick, so the slices had grown to 256 before any was decoded. Quick entries before slow ones do the same.

**Fix.** A mirror looks at the clock after each entry that it decodes. In two runs whose decoding kept a core busy, nobody was evicted. In one whose decoding slept, on that worker alone, it was evicted as too slow, as any worker
is that alone loses most of its time. Three primaries were also killed while their standbys decoded, and the answers were right.

**Test.** `a_standby_stops_decoding_as_soon_as_its_time_is_up_however_quick_the_work_before`, which counts 256 in place of 1 without the fix.

**Cost.** A look at the clock for each entry, and up to 255 rows that are read again in the next turn. Not measured.

**Checked.** By reading: a slice that stops early has filled a prefix of its entries, just as a smaller slice would, and the first entry is always decoded, so a turn cannot go by without progress.

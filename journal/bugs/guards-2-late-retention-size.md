# guards-2: a new `--retention-size` did not count what the log held

**Found by.** The test of guards at dd40b911.

**How it showed.** A job that had filled its disk went on refusing input after it was given a limit.

**Cause.** Sizes were known only from marks, which were made only under some retention, and as coarsely as that one needed.

**Fix.** Before its first deletion by size, the store measures its first and last stretches and any coarse ones, and divides them into marks. Nothing says which partition's messages came first in such a stretch, so [each stream keeps up to the limit](clients-216-retention-took-the-newest.md).

**Turned down.** Estimating from offsets would delete too much where sizes vary.

**Cost.** Those stretches are read once, in the background.

**Test.** `a_new_limit_on_size_counts_what_the_log_already_holds`.

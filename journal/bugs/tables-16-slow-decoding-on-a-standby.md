# tables-16: a standby whose broadcast values were slow to decode was evicted again and again

**Showed.** In the review of [tables-8](tables-8-large-broadcast-state.md), whose fix caused it. With 300 entries that took 20 ms each to decode, a worker was killed. Each time that it came back
it stopped answering its peer, and it was evicted three times in 25 s. The job stayed unprotected.

**Cause.** A mirror decoded 256 entries before it looked at the clock. By reading, a round that had been held up also gave as long again to decoding.

**Fix.** Each turn starts with one entry, and doubles that while there is time. A round gives decoding 50 ms at most. In the same run the job was then protected, and no record waited over 0.3 s.

**Test.** `a_standby_decodes_no_more_entries_without_a_look_at_the_clock_than_it_has_had_time_for`, which counts 256 without the fix. No test covers the 50 ms.

**Cost.** None was seen. A primary that has no mirror, as after a rollback, still loads 1,024 entries at a time, as it always has.

**Checked.** An independent review found, and showed by running, that quick work could still let 256 slow entries be decoded at once. That is [tables-19](tables-19-slow-entries-after-quick-work.md).

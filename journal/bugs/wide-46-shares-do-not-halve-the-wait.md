# wide-46: holding copies back does not halve the wait after a crash (open)

**Showed.** The simulator's `records_hardly_wait_for_new_standbys` crashes one of four workers at 55% load. It wants [the shares](../slack.md) to halve the longest wait.
Once [files were shared](../one-way-to-copy.md), it failed: records waited 1.000 s with the shares, and 1.829 s without.

**Cause,** in part. At each new epoch the leader took the queues of workers that had yet to report for empty. The busiest worker reports last, so its copies got their whole share just when it was furthest behind, several times in each recovery.
The scheduler never met the demand in general: before that change, only three of the seeds 0 to 9 did.

**A wrong step.** The test was first changed to want a factor of 1.75, summed over those ten seeds. That limit was fitted to the results.

**Fix,** in part. The last known queue now stands until every task has reported. Over the ten seeds the longest wait falls from 1.00 to 0.87 s on average, against 1.76 s with no shares. Six seeds of ten meet the demand, where two did just before.

**Cost.** In that scenario protection returns after 6.7 s on average, where it took 5.9 s.

**Tried in vain,** before that fix. A floor for copies of a fifth the size, which long queues did not raise, left the average at 1.00 s. With copies that cost nothing the wait is about 0.2 s.

**Tests.** `a_new_epoch_does_not_tell_workers_that_nothing_is_queueing`. `records_hardly_wait_for_new_standbys` now asks for the original factor at each of the ten seeds, and is expected to fail: its own seed passes by only 2%.
`shares_shorten_the_wait_for_new_standbys` guards the gain that there is.

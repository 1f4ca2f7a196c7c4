# wide-503: at the end of a start or a rollback the leader recounts all workers for every report, stalls, and is deposed

**Found by** a run of Kestrel at full size, at f3504233.

**At full size** it happened both times, with no fault. The last replay ended at 251.8. The leader's main thread went from 60% to 99% busy, and the spare led at 252.3. At the start, the last task was live at −8.9, the thread was 91 to 100% busy, and the spare led at −8.1. The profiles then have `count_reports`, `ProgressReport::lower` and `Watermarks::add_entry` on top. The last run put its changes of leader down to a late etcd. This time etcd had 300 requests a second at the rollback's end.

**Cause.** Every report calls `hasten_commits` (`coordinator/leader.rs:190`), which counts all 600 workers if the frontier could move. While the frontier is held it could, but does not (`finality/ticker.rs:128`). So each of up to 12,000 reports a second does the whole count, and etcd's answer, which would end the hold, queues behind them. That the spare bid for this reason is inferred: it logs none.

**The cost** was about a second in the rollback, and it grows with the square of the workers. A new leader also forgets which hosts are kept out. No answer was wrong, and no document promises that a sound leader stays.

**Fix.** `could_move_frontier` is false while the frontier is held. The gain has not been measured at full size.

**On one machine,** start 96 workers, and delay the leader's requests to etcd from the first `Gathered` on. Its thread then had 255 samples in those functions, against 15 and 8 under the same delay later. That was only 22% of a core against 13%, and 1.5 times in another try. A unit test can count the calls.

**Test.** `no_report_has_all_workers_counted_while_the_frontier_is_held` in `finality/ticker.rs`.

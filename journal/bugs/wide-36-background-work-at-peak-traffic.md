# wide-36: at peak traffic, new standbys and checkpoints take the time that records need

**Showed.** Eight workers on four cores of their own, at 70% of the peak ([the runs](../recovery.md#the-latest-runs)). In `neighbours`, 12 of 15 double kills had a worst wait over 2 s, and the worst was 5.4 s.
A longer run, with more state, reached 12.3 s. In `silence`, 3 of 36 faults did, up to 3.8 s. Output never stood still for more than 1.42 s in a run that finished, and no verdict that was checked was wrong.

**Cause.** Not the takeover, and not [spilling](known-40-spilled-for-good.md): no worker had more than 2.6 GiB of a budget of nearly 8. At 70% of the peak these cores are already about nine tenths busy.
After a double kill a quarter of all copies must be made again, which took 8 to 25 s. Meanwhile no core was idle, and the job often did 90,000 to 130,000 a second under a load of 142,526. About when the copies ended, it caught up at over 200,000.

In a profile of three such stretches, the threads that copy, read, write and upload state had 14 to 21% of the cores. The event loops resend and apply rows on top of that. Each has a share
[by design](../background-work.md#copies-get-a-share-after-all), and no share shrinks further as the backlog grows. Clearing fresh pages, which is dear in this kind of VM, took 6 to 12%.

The three misses in `silence` each came within seven seconds of a checkpoint's start. A checkpoint with no fault at all cost up to 1.9 s there. The third miss, of 2.06 s, came 9 s after protection had returned.
`silence` also ran at 70% of the peak that was found without network namespaces and loop devices. Its own peak was not searched for, and was a fifth lower in earlier runs.

With no fault at all, a full-length `calm` on two cores had [waits of up to 13.4 s](../recovery.md#the-latest-runs), while the machine around it grew busier. How much of that is this bug is not known.

**Tried.** `--rebuild-rate 20MiB/s`, a tenth of the default, in one run. Protection took up to 31 s, and four of five faults still cost over 2 s, up to 5.0. So the rate of snapshots is not the whole of it.

**Fix.** [Background work gets only the slack](../slack.md), by how long inputs queue. The event loops [no longer resend rows](../one-way-to-copy.md), and a late job puts a checkpoint off while it makes standbys.
Eight workers on four cores have not been run again, so the fix is not confirmed.

**Test.** The simulator's scenarios in `background.rs`, such as `a_checkpoint_is_put_off_while_standbys_are_copied_and_input_piles_up` and `records_hardly_wait_for_a_checkpoint`. To see the waits: `tarn-bench neighbours --cpus 0-3 --peak-traffic`.

# Checking patches and savepoints from outside

**The problem.** The store of state was replaced, and savepoints were added. The campaign had been written for neither, so a clean run might have meant nothing. Someone who wrote none of that code tested the campaign first.

## Does it notice?

One safeguard was taken out: a standby dropped each patch to a row that it had not cached, in place of keeping it in its backlog.

| campaign | seeds | takeovers | noticed |
| --- | --- | --- | --- |
| As it was, with rows of 8 kB and 16 MiB of memory | 60900, 60901 | 6 | No. Loom rewrote each large row whole, so none went as a patch |
| With `stripes=20`, which changes a twentieth of a row | 60910, 60911 | 5 | No |
| The same, with checkpoints every 30 s, `tolerate` 2, and only kills and pauses, about 6 s apart | 60920 | 3 | Yes, after two faults. Chains repeated a link, and a replay differed |

The guess that stripes would be enough was wrong. A standby takes its primary's files at each checkpoint, and a rollback discards what it had. Both erase its mistakes, and a dense storm is mostly rollbacks.
So a check of standbys needs rare checkpoints and sparse faults:

```console
$ bench/audit/campaign/run 60920 --launcher --storms 2 --seconds 30 --set job=loom --set ballast=1000 --set stripes=20 \
    --set memory=16MiB --set rate=1200 --set large=0.002 --set tolerate=2 --set hosts=4 --set gap=6 \
    --set checkpoint-interval=30s --set rebuild-rate=200MiB/s --set groups=kill_workers,pause_workers
```

## Savepoints

`--savepoints` reads each savepoint with PyArrow. Each saved chain must be a point on the committed one, and have exactly the inputs before the saved offsets. The job also starts again from savepoints that stopped it, and the usual checks must hold across that.

Its first two rounds failed through the rig's own mistake. It expected no question after `--stop`, but a job that has state always asks for consent, as documented. The question says that output is repeated even when none will be.

## The tests that changed

These were compared with `9043e4ce`, by reading.

| tests | verdict |
| --- | --- |
| `time_units.rs` and `test_formats.py` | Stricter. What was an expected failure or a warning must now be a dead letter |
| The simulator's `seeds.rs` and `stores.rs`, the command's `sinks.rs` and `savepoints.rs`, and the connectors' assertions | As strict |
| The simulator's `returning.rs` and `local.rs` | As strict for the new mechanism. They forbid whole copies, and bound no bytes |
| `records_hardly_wait_for_new_standbys` | Had been loosened after a failure. The original is back as an expected failure, [wide-46](bugs/wide-46-shares-do-not-halve-the-wait.md) |
| `pause-and-return`, `local-recovery`, and a spilled state's first checkpoint | Had lost their bounds on bytes. They have bounds again, which allow for compaction and so are still weaker. The original demand is [state-47](bugs/state-47-compacted-files-are-sent-whole.md) |
| The command's test of damage before a stop | Weaker, as the promise is. It needs `--verify` |
| The cluster cases' `force_rollback` | As strict about reading the store. It no longer covers a live worker whose local copy has vanished |

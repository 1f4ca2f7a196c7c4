# console-1 to console-9: what the status and the console got wrong

**Found by** the test of the console at dd40b911.

| id | showed | cause | fix |
| --- | --- | --- | --- |
| 1, 3 | After a restart the lag was 65 ms, while 12,000 records waited. After a takeover the latency fell likewise | A frame that comes from a cut has no origin, and counted as new | It is shown as old as the job's oldest input |
| 2 | The key 7 was shown as 504403158265495552 | Any eight bytes were read as a little-endian number | The task that wrote the key spells it, by its type. A Python job's keys have no one type, so its last such key tells which |
| 4 | "No bottleneck", while 2,640 records waited in a lookup | A lookup counted only once it had no room for records | It counts once calls wait for their turn |
| 5 | A long `Decimal` key was rounded | Its text was read as a float first | It is decoded as the key's type |
| 6 | `tarn recover` was offered for a bad record | Every failure ended with that advice | A stage's own failure does not |
| 7 | A double click killed two workers | The status was up to a second old, and still said protected | The button stays off while the status lists the process that it killed |
| 8 | After a restart, each worker was said to have died | The new leader found them all gone | If it has never heard any of them, the cause is "the job was restarted" |
| 9 | Nothing said where rare dead letters are | | The warning names the stream and the command |

**Tried in vain.** That guess was first given to the frame as its origin, and so to all that came of it. But tasks take turns by origins, and evictions go by the lag: a scenario of the simulator then had two alarms for one. So the guess is only shown. It travels beside the origin, so that it reaches a sink that is a `key_by` further on. Such frames cannot use the short form on a link.

**Cost.** A Python sink copies each numeric key once more. It was not measured.

**Tests.** `python/tests/test_figures.py`, and for 6 and 7, `bench/tests/watching/console.rs`.

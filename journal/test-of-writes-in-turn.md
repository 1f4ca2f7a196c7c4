# A test of writes in turn

This tried to break [the new rules for writes](writes-in-turn.md) at 14d68c8a, with Python jobs on real processes. It found three bugs, which are open.

| id | what |
| --- | --- |
| [writes-701](bugs/writes-701-a-409-of-an-earlier-run.md) | A 409 that comes of an earlier run ends as a refusal |
| [writes-702](bugs/writes-702-a-timeout-runs-without-the-lease.md) | A write's timeout runs while it waits for the lease |
| [writes-703](bugs/writes-703-a-renamed-job-asks-afresh-twice.md) | A renamed job can send two requests under one key |

## What held

- Four storms on Kafka had 97 faults, 9 takeovers, 13 rollbacks and 18,428 writes, and no breach. They covered both sinks, local finality, three brokers and as few as 20 keys. Their checker does not judge the order of a key's writes at the service.
- Four busy keys had 400 records, with reads among 228 writes and one answer in twenty lost. No write acted twice or out of order, and each read saw just the earlier writes. That held through a stop and a rescale, a savepoint with `--await-lookups`, SIGTERM to every worker, and a cancel.
- f3504233 saved 200 open writes of four keys, once named and once not. The new code moved them twice, at other parallelisms, and each acted once.
- No unchanged request was taken for a changed one. That was tried with records, clock readings, NumPy's views and scalars, decimals, zones and local sets, from savepoints of both builds.

## The changed tests

These are the rows under "Calls that write" in [the list of changed tests](changed-tests.md#calls-that-write). They were read, and not run against broken code.

| test | verdict |
| --- | --- |
| The true conflict | A little weaker. It now restarts every process, so nothing in that file doubts a 409 after a rollback under a leader that lives on. Its name still says crash |
| `test_charges.py` | Weaker. No key has two records in its lane any more, through a takeover, a rollback or a mend. A fourth payment that waits behind the first would restore that |
| The shadow | As strict |
| The simulator | Stricter about the lease. But a call that is released too early is now judged only if its worker then has a lease, where it was judged at its release |
| The audit | Stricter about order. But an attempt that gets a 409 is not recorded, so its request is not compared. The Python job turns a 409 into an error itself, so only the Rust job tries Tarn's rule |

## Not tried

- Rust jobs, and above all a request that goes by the order of a record's hash map, which may now stop the job after a restore.
- Savepoints of formats before 28 with waiting writes, whose fingerprints are now compared.
- The lease under long steps. With a stage of 2 s in another branch and a timeout of 1 s, a few writes timed out. That is probably writes-702, but those runs also had a takeover.
- A shadow's consent that is given only after its import. It is not stored, so a later start without the flag should stop again.
- One `tarn savepoint` in a storm had not ended after 40 s. The job rolled back meanwhile, and the cause was not looked for.

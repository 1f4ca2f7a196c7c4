# Checking new refusals and cached values

These tests ran on the real programs at 1e43b01c, unoptimised and with small loads. They looked for ordinary jobs that the latest fixes refuse or get wrong, and found [guards-801](bugs/guards-801-a-cached-values-class-stops-an-upgrade.md) and [guards-802](bugs/guards-802-a-cached-part-refuses-an-edit.md).

## What held

- Eleven backfills had dead letters before a `reorder`, with up to 429 gaps, and some had two such stages in a row. None was refused, and each gave the right number of rows.
- A job with TLS between its processes wrote floats to integer columns of two related tables, through three kills. The child table had each of its 8,000 rows once.
- `tarn model set` took the job's own pickle after two other files and a restart. It also went back to a pickle that had been set with trust.
- Kafka without TLS off loopback was refused. Six settings with loopback, a socket, TLS or `--encrypted-network` were not. No store was running for these.

## Small things

- Text is now rounded for a column of integers, as [clients-808](bugs/clients-808-a-whole-float.md) chose, but the manual speaks only of numbers. The text `12e3` became 12000, and the upsert keys `"1.1"` and `"1.2"` became one row, with no refusal.
- `--kafka PLAINTEXT://localhost:9092` is refused for a host called `PLAINTEXT`. Whether that spelling ever worked was not tried.
- By the code, a column that is missing for the job's own field no longer stops a job whose endpoint feeds that table. All its rows go to `tarn_refused`. The manual's table of errors also still says that a wrong column stops the job and skips nothing.

## Not tried

- A real failover after a cancelled wait for the standby, and a paused writer that has the related tables' lock alone.
- A flood of handshakes during a takeover.
- Azure's endpoint with `AZURE_ALLOW_HTTP`, which the rule for stores does not look at.
- The chart on a cluster, and the fleet's scripts.

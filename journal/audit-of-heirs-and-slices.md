# Heirs, slices and imports under faults

These are tests of [reserves](reserves.md), [bounded steps](bounded-steps.md) and the mended imports, with real processes of an unoptimised build of 6965e4c3, on three cores.

They found [heirs-801](bugs/heirs-801-a-large-record-vouched-for-small-ones.md), [802](bugs/heirs-802-no-consent-after-a-failed-import.md) and [803](bugs/heirs-803-the-start-of-a-failed-import.md).

## What held

| what was tried | outcome |
| --- | --- |
| A primary was killed or paused in a slow upload, under load, with 20 to 32 MB of state and `--memory 16MiB`. Then all processes ended, with every disk, one or none | 10 rounds under both finalities, and 11 parts from heirs. All 139,060 records found their key's state right |
| The same in a stop, a savepoint, a rescale and an idle job's checkpoint, with two workers and with three. Then every disk was lost | 8 rounds, all right. In the two rescales no heir had to upload |
| Primaries were killed in the uploads of an erasure | 4 erasures, 6 kills, and 14 parts from heirs. No object and no worker's file had a key afterwards |
| Three SQL rules with bursts of 4,097 to 10,000 peers, against a model | Right with no fault, through kills, savepoints and a stop, and in a backfill that ends with a burst |
| A `reorder` with lines of up to 12,000, before a sort with timers, a rolling aggregate, an as-of join and windows | The same output as at ab14c33d, in four runs, three of them through kills, restarts, stops, savepoints or a rescale |
| Reads and writes with answers of 40 kB, slow calls, 512 open files and two kills | All 2,500 in order, and each of the 50 writes had one idempotency key |
| `tarn recover` of 12 tasks with broadcast state, with no file in the store and one disk of three | Every task had all its rules |

The faults came at random times, so it is not known how many met a stage that was midway.

## Not tried

- Reserves of thin standbys, of standbys that still lack files, or with `tolerate` 2. A network that is cut in an upload.
- A former primary that replaces its heir's part while a restore, a savepoint or `StoredPart::mend` reads it. `mend` goes by the stored part's files, and a disk may have the other worker's.
- An erasure or an edit while a stage is midway.
- A source whose stream is replaced and whose parts are lost at once. It might take its noted origin for other messages.
- The budget of timers, whose costs can differ as those of records do.
- Reads that fill the room for answers behind an inherited write. Other keys' calls would then go one at a time.

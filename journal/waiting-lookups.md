# Bounding the records that wait in a lookup

## The problem

A lookup counted its waiting records, up to 16,384, and never their bytes. With records of 50 kB and a service that hung, a worker of 256 MiB took 1,396 MiB, and sound workers were evicted because each cut encoded all of those records on the event loop.
Under a container's cap the job never came back from an outage of etcd: each rollback built the same queue again. With `waiting_max(256)` the same job took 148 MiB.

## Options

| option | verdict |
| --- | --- |
| A lower count by default | No count suits both 100 bytes and 50 kB |
| One allowance for all of a worker's lookups | A service that hangs would take it all, and stop the lookups of sound services |
| **An allowance in bytes for each stage of each task (kept)** | A 32nd of the worker's memory, since a waiting record is held several times over, and 16 MiB at most |
| Keep waiting records as rows, as `reorder` does | A cut would then carry only changes, and the 16 MiB could go. It changes stored bytes, savepoints and reshaping, and is not built |

Whether a task has room only decides which step it takes next, and that is logged. So a replay needs no such limit, and workers may differ in memory.
The size is that of the encoded record, which the stage makes anyway. An answer that must wait behind an earlier call counts too.

With the bound, the same hung service left the largest worker at 86 MiB, and none was evicted. Under a cap of 400 MiB, the job came back as soon as etcd did, and no worker was killed.
Each is one run of an unoptimised build, and the job named its write with `lookup_with_id`, as it now must.

## What it costs

A task's lookups pass at most 16 MiB in the time that a call takes. For calls of 200 ms that is 80 MB a second. A step may overshoot the allowance by its own size.
While a service hangs, each cut still carries every waiting record.

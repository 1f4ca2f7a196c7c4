# A bucket that is slow, or behind a proxy

No cloud's S3 was used. The figures are from a small S3 in memory, whose requests share one link of a set speed.

## Limiting silence

**The problem.** `object_store` ends every request after 30 s, body included. A worker has eight transfers at once, and they share its link. On a link that moved 60 MB of state in 50 s, they timed out together and started again: no checkpoint ended in 150 s, and no restore in 240 s.
600 workers with eight pieces of 8 MiB each would need 1.3 GB a second from the store to escape that (computed).

| option | verdict |
| --- | --- |
| A longer limit | It moves the cliff, and a store that hangs is noticed that much later |
| The library's `read_timeout` for everything | Right for downloads. But its timer runs from a request's start until the answer's head, so it would end slow uploads just as before |
| Watch an upload's progress | The library hands a body to its client whole, and shows no socket. A client of our own would have to repeat all its settings for proxies and certificates, and would still not see the megabytes in the kernel's buffer |
| Move fewer pieces at once after a timeout | It helps only checkpoints, and only down to one piece |
| **`read_timeout` for requests without a large body. For the others, one more silence for each 4 MiB, doubled after each timeout** | Chosen. It is in the one place where clients are made, so savepoints and backfills have it too |

That checkpoint now takes 51 s, and the restore 88 s on a link that needs 80 (one run each).

So an upload's limit is not a true limit on silence. The kernel supplies most of that: it ends a connection that takes no bytes for 30 s. What is left is a store that takes a whole piece and never answers, which is noticed after 90 s where it was 30. One silence for each MiB was tried first, and made a hung request for a file of 2 MB cost 90 s.

A download of a user's file also goes on from where it broke off, under `If-Match`. The library does that only in a request's first minute.

## A 404 is not always the store's

**The problem.** A proxy with no route answered 404 for three seconds during a rollback. The job failed with "is missing; put it back from a backup", which leads towards giving that task's state up.

| option | verdict |
| --- | --- |
| Believe only a body with the store's error code | The answer to a `HEAD` has no body, and some stores send none |
| Always confirm by a listing | A rescaling polls for objects that are not there yet, and a listing costs twelve times as much as a read |
| Try again for some time | Any time is a guess |
| **The error code if there is one, and else a listing** | Chosen. Every read of a bucket passes through it |

## Smaller faults

- pyarrow, Hadoop and S3's console stand for a folder by an empty object, whose slash the library drops. A listing now leaves out an empty object that is the place itself, that the next key lies under, or that a `HEAD` does not find.
- The library repeats a plain `PUT` after a reset, but not a conditional one, so one reset failed a savepoint. A creation is now repeated if reading the file back shows that the store answers and lacks it.

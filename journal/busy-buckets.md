# Unfinished uploads, and a bucket that refuses requests

No cloud's S3 was used. All figures are from moto and MinIO on a crowded machine, one run each.

## Uploads that nobody finishes

**The problem.** A worker that is killed as it sends a file of over 8 MiB leaves a multipart upload, which S3 keeps and bills. In an earlier trial three kills left three,
after three more checkpoints and a stop. The same trial now leaves none.

| option | verdict |
| --- | --- |
| Ask for a lifecycle rule | The default would still leak. The manual suggests it only as a backstop |
| Store each upload's id beside it | A new kind of object, two more requests for each file, and a gap between beginning an upload and storing its id |
| No multipart uploads | A whole file in memory, or a new layout |
| Abort those above some age | It needs a clock, and a guess at the slowest upload |
| **List them when pruning, and abort by [pruning's own rule](checkpoint-pruning.md)** | Chosen. It costs one request for each checkpoint and store |

An upload is aborted only if the same pruning would remove its object. So one whose name a checkpoint still has stays until that name goes, since it may be a repair or a
background upload. `object_store` cannot list uploads. It signs that request and lends its HTTP client, so the user's proxy and certificates apply.

**A wrong guess.** The first version listed by `prefix`, and passed against moto. MinIO answered it with an empty list while seven uploads were open, because it takes a prefix for a whole name.
A listing of the whole bucket would work in both, but grows with other people's uploads. It now starts at the job's folder with `key-marker`, and ends with the page that leaves it.

## Refusals

**The problem.** A request had four tries in about half a second. In an earlier trial, MinIO was limited to 21.5 reads and 13.7 writes a second. Six sound objects were taken for damaged and
sent again, and nine of 36 multipart uploads were thrown away.

| option | verdict |
| --- | --- |
| More tries for every request | A store that is away would reach the status a minute late |
| A loop of our own around each call | The library numbers a piece anew at each call, and it already has such a loop |
| **A second client, which repeats for a minute, for work of many requests** | Chosen. The first request of an upload, a download or an inspection still uses the quick client |

The library draws each pause between the first and `base` times the last. With its base of 2 the logarithm falls by 0.3 on average (computed), so more tries alone would not have made pauses grow. The base is 4.

| limit, in reads and writes a second | requests refused | multipart uploads begun, completed | objects taken for damaged |
| --- | --- | --- | --- |
| 21.5 and 13.7, as in the earlier trial | 151 of 1,185 while it lasted. No piece was sent in that time | 11, 11 | 0 |
| 5 and 3, from the job's start | 2,607 of 4,364 in the whole run, and 260 of 338 for pieces | 12, 12 | 0 |

In the second run the first checkpoint took over three minutes. The claim and the probes still use the quick client, so a claim often had to start again, and one pruning waited for the next checkpoint.

**The price.** A refused reading was taken for damage on purpose: a store that checks its objects may refuse a rotten one for good, and a disk may too. Such an object used to be replaced unasked.
Now its task's upload fails until somebody deletes it, and the status names the object and that remedy. To pass over it in silence would complete checkpoints that cannot be restored.

## A failed pruning

It was only logged, while the bucket grew. The leader now keeps the last tidying's failures in the status, until a tidying succeeds.

## A request for each file

**The problem.** Each primary asked for each of its objects at each checkpoint, which at 8 TB is over 100,000 requests. In an earlier model, at S3's 5,500 reads a second, 31 of 512 tasks had finished after two minutes.
Names began with the tick, so all new objects fell in one range of keys. The leader's listings were over a hundred pages, one after another.

| option | verdict |
| --- | --- |
| Only the leader compares tags, from its one listing | The fewest requests. But only a primary can mend an object, so damage would cost a checkpoint and need a new message |
| **A prefix for each task, which its primary lists** | Chosen. One request for each thousand files, and damage is still mended in the very next checkpoint |

A prefix is the task's number with its bits reversed, so the prefixes of any job differ from their first letter on. The leader lists one page, and if there is more it lists the prefixes side by side.
A test counts as many requests for a checkpoint of twenty unchanged files as for one. An object is now known by its tag alone, because a header and a listing give its time to different precisions.

## Google's and Azure's stores

Both are the library's clients, with the same two patiences. Against Azurite, a job took checkpoints, stopped with `--verify`, lost every worker's disk, and went on with the right counts.
`fake-gcs-server` refused the library's uploads, so `gs://` is tested only against the S3 stand-in, whose XML is close to Google's. That cannot serve Google's batches of deletions, so pruning there is untested. Neither has met the real service, nor a file large enough to be sent in pieces.

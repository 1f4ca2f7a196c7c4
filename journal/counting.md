# Counting what stages do, and naming hot keys

## The problem

Three earlier trials, as users, showed the same blind spot.

- An upgrade to a bad model sent 4,243 of 10,000 payments to the dead letters. The status said "running, protected".
- A misspelt field gave every caller of an endpoint the fallback, with the same status.
- With 80% of the records under one key, the status said "look for a hot key", and offered nowhere to look. Twenty seconds later it said "Add workers or cores", which would not have helped.

A record must pay nothing for the cure, and the leader of 1,000 workers next to nothing. Only the chosen options were built; the others were turned down by reasoning.
All runs here were on four cores of a crowded machine.

## Where counts live

| option | for | against |
| --- | --- | --- |
| In each worker, as a Prometheus client would keep them | No stored bytes | A replay counts again, and a dead worker's counts vanish. No share could be trusted enough to undo an upgrade by |
| In rows of state | They would outlive a reshaping | A row's write for each count, and a changed counter would make a replay differ |
| **In the memo of each cut** | Exact through replays, at the price of a plain addition | They start again at a reshaping |

Starting again is useful: after an upgrade, the totals are the new version's own. The memo already had a map from names to numbers, for late records, and
every reshaping dropped that map. So the other counts went into it, and no stored layout changed.

A share's denominator is the vertex's records, which steps count anyway. Each stage's own input would have cost an addition for every record at every stage.

A primary reports steps that a failure may still undo, so a sum over tasks can dip. Prometheus takes a dip for a restart, and the whole total for new.
The leader therefore holds a task's totals until the next primary has taken in as many records. That happens while a status is made, off the thread that issues ticks.

The last minute's counts are kept by the workers, so a new leader warns at once. A task that moves forgets its own. Keeping twelve older copies in each cut was not worth that.

## Fallbacks

Only a gateway knows that a caller got the fallback, and a gateway knows no coordinator.

| option | against |
| --- | --- |
| Gateways report to the leader | They would need etcd and the job's certificates, and now need only the streams |
| The job compares requests with answers | It cannot see an answer that came too late, a caller's own deadline, or a refusal |
| A message of its own in the requests' stream | Whoever else reads that stream would meet messages that are no requests |
| **A header on the gateway's next request** | The last fallbacks before a silence are not told. The launcher adds its own gateway's |

## Hot keys

| option | work for each record |
| --- | --- |
| A frequent-items sketch, which `datasketches` has | A hash and a probe of a table |
| The first key of each step | None, but it is biased: small steps and the order of channels decide |
| **Random picks, with geometric jumps between them** | None. A step does a division, two comparisons and a subtraction |

The jumps lengthen with the rate, so a task makes some dozens of picks a second at 100 records a second or at 5,000,000. Each pick is weighted by the jump that it was drawn with.
Workers send stored bytes, and the leader's HTTP thread spells the few that are shown. So no Python runs on a worker for this.

The advice had changed because skew was measured by records processed. A saturated task processes no more than the others, so its skew fades just as it matters.
Now a key is blamed by its share of its own task times that task's share of the worker. Its share of the vertex is [measured where the records are sent](bugs/console-21-figures-that-were-wrong.md).

The busy stage needed no hook in the stages. They already leave a marker for the watchdog, which already wakes 32 times in each silence.

## What was measured

| run | result |
| --- | --- |
| Kestrel at 40,000 payments a second on three workers, under `perf` | 14 of the binary's 23,473 samples (0.06%) were in the new functions. That leaves out what was inlined, and their allocations. No whole runs were compared |
| An endpoint on Kafka, etcd, S3 and TLS, with a savepoint and a killed worker | The client sent 5,010 requests, 997 of them bad, and the status had exactly those totals. It had 974 of the 997 fallbacks, since the last had no later request to carry them |
| The same run, with keys that had 40, 20 and 10% of the requests | 42.5, 22.1 and 9.4% |
| A slow Python stage, with 80% of the records under one key, and lag rising to 16 s | Seven readings gave 80.1 to 81.9%, and all blamed the key and named the stage |

A worker's reports are 4 ms apart for each worker of the job, so the leader decodes at most 250 a second. That bound is by construction. No large job has been measured with it.

## Wrong guesses

- **Ten bytes in a memo do not matter.** The count of records was first stored under the name `records`. A test that bounds a small change's cuts at 400 bytes then measured 402. The name is now empty.
- **New panels can simply go under the old.** The page for 600 workers grew to 2,717 pixels, against a limit of 2,400. Putting short panels beside long ones, and scrolling the tasks, gave 2,287.
- **Redrawing only what differs keeps every button.** The page matches elements by position. A note that came or went before a button had the button replaced, and a browser test lost its click. Each such note now has a fixed place.
- **The input's rate really dipped after a takeover.** A new primary's average began at zero. It now goes by the primary's age until that is a second.

## The console's honesty

The page had trusted any answer, and waited 15 s for one. But a launcher answers with old figures while no coordinator leads, and so does a leader whose workers are all paused.
Now one function decides whether the figures are of the present, from the age of the request, the presence of a leader and the age of the workers' reports. The header, the tab, the button and the colours all follow it.

The token dialog had read its input however it was closed, so Escape killed a worker. It had also stored a token before trying it. Now a token is kept only once it has worked.

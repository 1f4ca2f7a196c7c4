# How often to cut

A takeover replays everything since the last cut, so frequent cuts shorten it. But a cut sends each changed row to the
standby, and the tails with it, so rare cuts let a hot key's changes merge. The default of 200 ms was a guess.

`crash` with five kills, at commit `5bb3491`: four workers on three cores of a Xeon VM whose other cores were busy, through
Kafka, at 100,000 payments a second. Each ran once, and every verdict was right.

| cut interval | state sent, for each byte of payload | payments per core-second | worst wait after each kill, ms |
| --- | --- | --- | --- |
| 50 ms | 0.94 | 52,700 | 319, 297, 248, 267, 204 |
| **200 ms** | 0.58 | 56,200 | 297, 264, 339, 234, 217 |
| 1 s | 0.43 | 52,200 | 316, 323, 300, 225, 200 |
| 5 s | 0.39 | 57,200 | 275, 287, 245, 215, 269 |
| 30 s, as in the classic design | 0.33 | 49,400 | **2,361**, 679, 238, 216, 235 |

One more run at 1 s is left out. It struck its first kill while the broker was still cold, and 1.5 of its 2.0 s were spent
before the input was acknowledged.

- **The bytes flatten out after 200 ms.** Most of Kestrel's keys are touched once in any of these intervals, so there is little
  to merge. Below that, the tails take over: they are the same size however short the interval.
- **CPU shows no trend** that this machine's noise would not hide. We expected rare cuts to be clearly cheaper. At 30 s the
  sent logs go to disk instead.
- **The table flatters long intervals.** Every new epoch gets a cut at once, and recovering from one kill makes several. So only
  a run's first kill can meet a log as long as the interval, and only if it falls late in it. At 30 s that one cost 2.4 s,
  although the workers had a third of their cores to spare.

So 200 ms stays. It has most of the saving in bytes, and its replay is lost in the 200 ms that the slowest lookup takes anyway.
A job whose few keys have large values that change all the time is the one to give a longer interval.

# A takeover that waited for Kafka's remote tier

**The problem.** Before it wrote, a new sink read back its last batch in every partition that it had ever written. In a quiet partition of a tiered topic, such as one of
dead letters, that batch is only in the remote tier. A broker that waits over `remote.fetch.max.wait.ms` for the tier, 500 by default, answers with no records and no error.
An earlier trial gave Kafka 4.2.0 a slow tier, and killed the worker of a sink with one busy partition and three quiet ones. The table has the gap in the busy partition's output, in two runs each.

| a remote read takes | 0 ms | 300 ms | 700 ms |
| --- | --- | --- | --- |
| At 72ae7e51, from that trial | 0.16 and 0.11 s | 0.48 and 0.41 s | No output in the 16 s that were watched |
| With this change, on crowded cores | 0.15 and 0.11 s | 0.11 and 0.08 s | 0.07 and 0.08 s |

A search also took such an empty answer for the partition's end, so the transactional sink could fail a job for output that was not lost. And a new *reader* looked back at the last message
before its offset, which in a quiet input is in the tier too.

| option | verdict |
| --- | --- |
| Check all old receipts after the sink has resumed | A new batch would replace a receipt before its check, and hide a loss. A restarted job would also write before it noticed a loss that it notices at once today |
| Give up on a receipt after a short time | A slow broker looks the same as a slow tier, so the check would lapse just when brokers are in trouble |
| **Ask the leader where its local log begins, and check only what is there** | Chosen. The question reads no message, and one request covers all of a broker's partitions |

What is only in the tier is left to the patrol, which makes one attempt for each receipt in its turn, and holds nothing up. The price is that a loss goes unnoticed if its place has been refilled and moved to the tier, and the sink writes to
that partition again before the patrol has looked. Retention has always had the same effect. A reader skips its look back likewise, and still has the leader check its epoch.

An empty answer below the high watermark is now a failure that is tried again, in the one function through which these fetches go. Its text names the setting.

**The tests** are in the Kafka suite's `tiered.rs`, where a proxy stands in for the tier.

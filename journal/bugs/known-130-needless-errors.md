# known-130: three needless errors

**Found** by reading the code.

| would show | cause | fix | cost | test |
| --- | --- | --- | --- | --- |
| A busy object store delays checkpoints | A claim takes several requests, and started over if one was refused four times | Once the store has answered the first, the others are tried for a minute. Probes are as they were, since they must also show an outage promptly. One that gives up costs nothing: a joining process probes again until it has an answer, and a worker greets several times in each silence | A store that fails within a claim is reported later | `nor_does_a_claim_start_over_in_a_busy_store` |
| A worker whose etcd token is refused reports an old error until its turn to log in | A renewal that had failed was still held against it | The refusal clears that, and brings the turn forward | None | `a_failed_renewal_is_not_held_against_a_token_that_is_refused_later` |
| A warning blames Kafka's clock, if the hosts are ahead by little more than a second | The hosts' time from before Kafka's answer was compared with the job's from after it | Both are taken afterwards, and the warning needs Kafka to be a second behind the hosts | None | None |

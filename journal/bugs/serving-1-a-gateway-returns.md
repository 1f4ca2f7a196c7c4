# A gateway that returned had its old requests scored again

**Found by** the test of endpoints and features at dd40b911.

**Showed.** One gateway was cut off from the store for longer than `remember`. Its 20 callers had their answers from another. When it returned, all 20 were scored again.

**Cause.** The gateway tried its appends for ever, and stamped requests as they left. The job took any id that it did not remember for new.

**Fix.** A request is stamped as it comes, in a header, since a broker may replace its timestamp. The first stage keeps the time up to which it has forgotten ids, through rescales and savepoints. An unknown request that was sent before then is *stale*: it is a dead letter, and a caller who still waits gets 429. Ids are kept for two minutes beyond `remember`, which is twice the longest deadline, so no request that was confirmed as stored is stale. The refusal has the job's time, which a gateway with a slow clock then goes by.

**Not chosen.** Having the gateway drop old requests: one that is already in a socket arrives all the same. Having it send a refused request again by itself: a machine that was paused cannot tell that the request is old. Failing `/readyz`: when the store is down for all, callers would lose their fallbacks.

**Cost.** A fifth more state at the default `remember`. A gateway whose clock is over two minutes behind has its first requests refused. If that takes longer than their deadline, their callers have had the fallback `stored`, and they are only in the dead letters.

**Test.** `a_retry_that_reaches_the_store_after_its_id_was_forgotten_is_a_dead_letter`, in `crates/tarn/tests/serving.rs`.

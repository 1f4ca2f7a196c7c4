# A thin standby held output back while the store was away

**Found by** reading the manual against the guarantees, which say that output goes on without the checkpoint store.

**Cause.** With no checkpoint to follow, a thin standby's patches outgrew its memory, and only a fold could free them. The fold read the store, and waited. The standby fell 16 MiB behind, and so held its primary back. It also held one of the four threads that write all of its worker's states.

**Fix.** A replica that is full of patches, and cannot reach its files, applies no more changes. They wait on its disk, and do not count as lag until it has caught up. It could not take over without the store anyway, so the job is not `protected` meanwhile.

**What is left.** A disk that fills up still holds the job back, as it does for any replica. A fold that has begun when the store goes away still holds its thread.

**Test.** `a_thin_standby_does_not_hold_its_primary_back_while_the_store_is_away`.

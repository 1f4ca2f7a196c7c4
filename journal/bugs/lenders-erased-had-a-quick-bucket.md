# The fault case `lenders-erased` failed at its precondition

**Found by** the case's first run with [keepers](../keepers-and-proofs.md#the-keeper).

**Showed.** The standby had all its files six seconds after the loans ended, so nothing showed that the erasure had ended them.

**Cause.** The case slowed only the copy from the primary, to a minute. An erasure's checkpoint has none of the earlier files, and a keeper downloads at once those that would hold pruning back.
In a second run the standby had downloaded 271 MB, which is the whole task, from a bucket with no limit. That is as designed.

**Fix.** The case slows the bucket's links too, until it has checked the loans. It then passed, in one run, and the erasure ended 54 s later.

# formats-14, -15, -18: a registry's 404 held a partition up for good

**Found by** the test of formats at dd40b911.

**Showed.** A partition waited without end for a deleted reference, for a soft-deleted one, and while a gateway at the first URL gave its own 404.

**Cause.** Only a page with "40403" anywhere in it was a denial, and only for the id itself. References were asked for without `deleted=true`. The next URL was tried only after a 5xx.

**Fix.** The client parses `error_code`, and a denied reference counts as a denied id. It asks for soft-deleted references, and for none of Protobuf's. It tries each URL until the API itself has answered.

**Test.** `test_a_partition_waits_only_while_no_registry_has_answered`.

# faults-401: a fault case failed to make its own topic

**Found by** the fault suite at 52b77b7e, on a crowded machine. It is a bug of the test's rig, and not of Tarn.

**Showed.** `tidying` failed once, before its job had started, with `TopicAlreadyExists`.

**Cause.** Not proven, since the brokers' logs were gone. The name was drawn for that run and the brokers make no topic unasked, so the rig's own request must have been carried out twice. A broker that waits in vain for its controller asks it again.

**Fix.** The rig takes that answer for success. No limit or check of the case has changed, and the fix costs nothing.

**Test.** None, since it takes a controller that is slow at just that moment. The case passed when it was run again.

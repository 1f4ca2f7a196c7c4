# state-48: a task that lacks files holds up its whole worker (fixed)

**Showed.** In seed 61300 of the campaign, every worker lost its disk, and the rollback of 40 MB took 124 s. Three workers in turn stood still for over 20 s, and were evicted for not answering their peers.
Each eviction began those tasks' restore again. The output was right. The store was moto, the machine's load was about 400, and a `rebuild-rate` of 6 MiB a second made tasks of 20 MB [start before their files had come](../lazy-copies.md).
At the default rate only a task that lacks over 400 MiB does.

Two rollbacks of the same job then ran side by side, once, at a load of about 300. The lazy one took 25.7 s, and the one that downloaded first took 5.6 s.

**Cause.** A replay touches thousands of rows, and each costs a request. Input whose rows have not come is held back for only 200 ms, which suits a disk. After that the event loop waits, so the worker serves no other task and answers no peer.
The downloads probably also queue behind those requests. That was not measured, and neither was a real object store.

**A wrong guess.** A long read seemed to stay with the store after its file had come. In fact it looks again for every 512 keys.

**Fix.** A primary takes no step until all its files are on its disk, and a rollback downloads first. [The options](../lazy-copies.md#why-a-task-then-took-no-step-without-its-files) are with the design.

**Tests.** `input_is_held_back_for_as_long_as_its_rows_are_coming_from_the_object_store`, and the fault case `lazy-copies-no-store`.

# waits-41: a leader that stalled every few seconds never replaced a worker that had lost the checkpoint store

**Showed.** In the simulator, while [waits-25](waits-25-last-resort-counts-afresh.md) was checked. A worker whose tasks have standbys loses the checkpoint store, and the leader is paused for 600 ms
in every three seconds. After 93 s the worker still had its task, though a last copy would have been given up by then. Nothing was lost.

**Cause.** A stall ends every suspicion, and one about that store takes some ten seconds to fall due. The worker's tally outlasts stalls, but counted only against a last copy.

**Fix.** The tally counts against any member. If the standbys can take its place, they do. Under such a leader that takes the tally's 88 silences.

**Test.** `a_worker_that_has_standbys_is_replaced_too_however_often_the_leader_stalls`, in the simulator's `last_resort.rs`. It fails without the fix.

**Cost.** None.

**Checked.** By an independent reading: a tally costs a rollback only if the standbys cannot take over, and counts only while another worker hears that store or broker.

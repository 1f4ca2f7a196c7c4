# record-401 and clients-407: without etcd, calls that may write were not made

**Found by** the check of clients' requests and the test of the connectors, both at 52b77b7e.

**Showed.** A job posts to a service after `process`. While etcd was paused for 12 s, it gave none of 12 outputs, and the lookup's timeout did not end the wait. All came once etcd was back.
With a GET it gave all 12, and so did dd40b911 with the POST.

**Cause.** Since [record-204](record-204-the-way-changes-the-call-id.md), such a call waits until a complete cut has its step, and a cut is complete only once etcd has stored it.

**Options.** A call may leave once no rollback can take its step afresh. A rollback goes to the last cut, or to the furthest tick that a sink has committed. These ways out were thought through.

| option | why not |
| --- | --- |
| Undo the fix of record-204, or let calls go after a while without a cut | That bug charges a payment twice. A fault that takes etcd away is also the likeliest to end in a rollback |
| Let calls go once a sink has committed past their step | Where all output depends on the calls, as here, no sink has anything to commit |
| Have idle sinks commit their frontier for the calls' sake | It would work. But it takes a new kind of commit in each of the four stores, and a way back from the sinks to the lookup's task |
| Note the frontier in the ledger, and roll back no further | Nothing fences the ledger. A replaced primary could note a later frontier after the leader had read it, and then call |
| Time the calls out | The job would take a service for down that it never asked |

**Fix.** The third, which cost less than it had seemed to: [a write waits for a commit of the frontier](../settled-calls.md).

**Test.** `test_a_call_that_may_write_is_made_while_etcd_is_away`, in `python/tests/test_outages.py`.

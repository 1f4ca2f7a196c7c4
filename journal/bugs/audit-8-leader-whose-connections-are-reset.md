# audit-8: a leader whose connections were reset evicted every other host

**Showed.** A firewall rejected what the leader's host sent, and a moment later its calls to the stores too. That one host's failure cost a rollback.

**Cause.** A reset was acted on at once, so tasks' last copies ended on the failing host.

**Fix.** A leader whose `host` has members calls the roll before it evicts a worker of another host for a reset. Any answer from another host will do.
With none, it waits until two silences after the reset, and a spare can act first. To wait only when two hosts are lost was not enough: the resets come one after another,
and at `tolerate` 1 the first eviction does the harm.

**Test.** `a_leader_whose_connections_are_reset_does_not_evict_every_other_host`, for two to five hosts.

**Cost.** Where the leader shares a host with workers, a takeover after a kill begins a round trip later, and up to 20 ms more for the leader's next look. If no other host is left to answer, as
with two hosts, it begins a second later, or once the worker has restarted. Orders and reports carry the roll call.

**Checked.** An independent review ran the reproducer, which passes. In the simulator, the death of the leader's whole host stopped output for at most 1.04 s with two hosts,
and 0.1 s with three. By reading: under `tarn run`, or where a coordinator's `host` is no worker's, no roll is called, so nothing is gained or lost.

**Replaced** by [the fix of storm-1](storm-1-resets-from-the-wrong-side.md). The test stays.

# audit-65: a leader whose host has gone deaf goes on ticking, and holds its election up

**Fixed:** a leader that hears only a minority [withholds its ticks](../one-rule.md#the-leader). The test passes; the fault has not been repeated under BBR. The rest of this page is from before that.

It missed P3, by up to 0.3 s in these runs. Nothing is lost, no output is wrong, and the job does not roll back.

**Showed.** In [the check of the promises](../../bench/results/earlier-promises.md), in seed 41010. Three hosts each had a worker, and two of them a coordinator. The leader's host ceased to receive from the other two,
though it could still send to them and reach the stores. The spare took the lead after 1.8 s, and an input waited 2.1 s. No process was short of a core just then.
That one fault was then repeated, with Loom in Rust at 60 inputs a second:

| build | TCP's congestion control | seeds | faults | worst wait over 2 s | worst wait |
| --- | --- | --- | --- | --- | --- |
| `c2a5ddca` | BBR, the machine's default | 42500, 42502 | 22 | 8 | 2.3 s |
| `a9ad27a` | BBR | 42500 | 11 | 3 | 2.3 s |
| `c2a5ddca` | Reno | 42501 | 11 | 0 | 1.1 s |

So it is older than the fixes since `a9ad27a`. Other kernels and Cubic were not tried. This draws the fault, if the round has its coordinators on the workers' hosts, but only sometimes as `in` and `drop`:

```sh
bench/audit/campaign/run 41010 --singly --storms 1 --brokers 1 --only "split the leader's host"
```

**Cause.** A leader that hears no other host still sends its ticks, and TCP delivers them unacknowledged for as long as it has room. Under Reno that was about 16 ticks, or a third of a second.
Under BBR `ss` showed windows of about 150 segments, and in the slow cases one worker or both got ticks for 1.5 s. Why they then ceased was not found.
By reading, such a worker is neither a witness nor gone, so `gone_with_leader` in `election.rs` lets no spare bid, and one orphan of three members is too few for `has_lost_leader`.
The spare took the lead about 0.3 s after the last tick arrived.

**Fix.** None was tried. A leader that is in touch with fewer than half of the members could say so in its ticks, or stop them. Either changes when spares bid, and would need the simulator's partitions run against it.

**To avoid it,** keep coordinators off the workers' hosts. Then the deaf host has no worker that must be replaced. This was not timed with the same fault.

**Test.** `a_leaders_host_that_goes_deaf_costs_under_two_seconds_though_its_ticks_still_reach_a_worker`, in the simulator, is expected to fail. There output stands still for 0.24 s longer than the ticks go on,
and for three seconds at most, when the leader's lease lapses. Its takeover is quicker than a real one, so its ticks go on for two seconds, and not 1.5.

# What the fixes cost

Each page in [`bugs`](bugs) names its own costs, and most say that they were not measured. This is all of them together, for Kestrel with the default sink.

`tarn-bench saturate --seed 1`, on a machine of 32 EPYC cores that the eight workers shared with Kafka and the clients. In each series the two commits ran by turns.

| series | commit | payments a second | for each of the engine's core-seconds |
| --- | --- | --- | --- |
| three runs of 30 s | `83b3822`, before the fixes | 1,358,000 (1,079,000 to 1,626,000) | 116,000 (112,000 to 159,000) |
| | `2016bfb`, after most of them | 1,127,000 (1,069,000 to 1,419,000) | 115,000 (110,000 to 139,000) |
| six runs of 20 s | `83b3822` | 1,332,000 (1,245,000 to 1,624,000) | 135,000 (111,000 to 160,000) |
| | `8dfeab0`, after nearly all | 1,377,000 (1,091,000 to 1,588,000) | 135,000 (110,000 to 156,000) |
| five runs of 20 s | `83b3822` | 1,447,000 (1,404,000 to 1,605,000) | 142,000 (125,000 to 158,000) |
| | `349bd2a`, with the fixes to memory, disks, waits and restored stores too | 1,421,000 (1,339,000 to 1,529,000) | 139,000 (132,000 to 150,000) |
| four runs of 20 s | `83b3822` | 1,388,000 | 134,100 |
| | `a04dc4b`, with [the later fixes](#the-later-fixes) | 1,374,000 | 135,600 |

Those are medians, and ranges, though the fourth series' were not kept. The rate's median was 17% lower, 3% higher, 2% lower and 1% lower, which is within the noise. So the runs show no cost, though
they vary enough to hide a small one. Every answer was right. In the third series a payment logged 12.2 bytes of decisions instead of 11.5, which is beyond the noise.
The README's figures are from before the fixes.

A job whose state is far larger than its memory does pay: [about a tenth more CPU](bugs/wide-31-slow-after-an-overload.md) for each record, half of it for checking new tables.

The largest cost is not one of speed: [a job that an earlier build saved is refused](bugs/known-30-jobs-of-another-build.md). So is [Kafka before 3.8](bugs/kafka-31-old-releases-hang.md), unless the operator accepts its risk.

## The later fixes

Times are for the default `silence`. What was measured was measured on a crowded machine.

| fix | what it costs |
| --- | --- |
| [operators-41](bugs/operators-41-list-beside-a-set.md) | A record or state with a derived `HashMap` takes about 6% longer, and one with a computed field beside it about five times as long. A state of ten structs takes 14% longer. A thread copies its first values of each size some 32 times, or twice that with a fixed hasher. Tests took 11% longer to compile. A sound type that cannot be read, and makes a list as long as the set beside it, fails its job |
| [tables-12](bugs/tables-12-protobuf-maps.md) | A job that sends a flattened `HashMap` fails at once, where it ran until a takeover |
| [operators-40](bugs/operators-40-default-in-another-order.md) | A default that lists a hash set needs a migration in each higher version, even if it has not changed |
| [operators-42](bugs/operators-42-slow-samples.md) | Each value of a type whose samples average over 2 KiB is read back as it is written |
| [audit-51](bugs/audit-51-returning-worker-copied-whole.md) | After a worker is lost for good, the others are evened out after 70 s, and not after about one |
| [audit-52](bugs/audit-52-leader-without-checkpoint-store.md) | Each spare repeats an inspection that takes the leader over 5 s. A leader that finds the store again 10 s after a spare is replaced |
| [audit-54](bugs/audit-54-newcomer-evicted-as-a-stuck-worker-wakes.md) | A broken link between a newcomer and a worker that was stuck is found up to 0.75 s later |
| [audit-58](bugs/audit-58-calls-lost-in-an-etcd-election.md) | A slow etcd gets a swap ten times a second, for two seconds at most. A swap that is refused is answered with the record |
| [tables-8](bugs/tables-8-large-broadcast-state.md) | A standby keeps broadcast state decoded, at about 200 MB for a million small entries, and is ready only once it has decoded it, or tried to for 20 s |
| [protocol-6](bugs/protocol-6-failure-in-a-backlog.md) | In a backlog, a worker whose event loop runs is evicted after 1.2 s without a broker, even if it is short of time |
| [wide-29](bugs/wide-29-resent-rows-fill-a-fellow-standby.md), [wide-32](bugs/wide-32-return-waits-for-the-interval.md) | More cuts as a standby joins, if they are far apart or another standby lacks room. In that last case a return is slower |
| [known-14](bugs/known-14-rebuilt-binary.md) | A Python job's own modules are copied and compiled again at each start of `tarn run` |
| [waits-23](bugs/waits-23-coordinator-refused-for-its-sibling.md) | A coordinator's notice has another shape, and is some tens of bytes longer |
| [waits-24](bugs/waits-24-stop-outlasts-its-launcher.md) | If the caller of a stop goes away, `tarn run` exits 15 s later. A command whose server answers and then hangs gives up after 30 s, not 15 s |
| [waits-25](bugs/waits-25-last-resort-counts-afresh.md) | Two more kinds of message, which pass only between processes with the same binary and arguments |
| [audit-60](bugs/audit-60-rollback-under-a-leader-without-checkpoints.md) | One more kind of connection. In a long rollback, each coordinator looks in each store once in ten silences |
| [waits-48](bugs/waits-48-late-stop-behind-a-proxy.md) | Behind a proxy, a command whose server has gone for good gives up after 15 s, and not at once |
| [waits-31](bugs/waits-31-failed-job-restarts-itself.md) | A service that spins keeps its core until the failed job's workers are restarted |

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
| three runs of 20 s | `83b3822` | 1,120,000 (988,000 to 1,188,000) | 102,000 (100,000 to 118,000) |
| | `51f471f`, with all but the last few | 933,000 (774,000 to 1,020,000) | 95,000 (85,000 to 103,000) |
| four runs of 20 s | `a04dc4b` | 1,318,000 (1,224,000 to 1,387,000) | 124,000 (119,000 to 136,000) |
| | `a9ad27a`, which has all of `51f471f` | 1,357,000 (1,333,000 to 1,396,000) | 134,000 (131,000 to 137,000) |
| five runs of 20 s | `83b3822` | 1,497,000 (1,333,000 to 1,664,000) | 148,000 (120,000 to 165,000) |
| | `a576c00`, **with all the fixes** | 1,340,000 (1,004,000 to 1,492,000) | 132,000 (106,000 to 147,000) |

Those are medians, and ranges, though the fourth series' were not kept. In the first four the rate's median was 17% lower, 3% higher, 2% lower and 1% lower, which is within the noise.
**In the fifth it was 17% lower, and below the earlier commit's whole range**, with 7% less done in a core-second. The sixth was run to look for that cost, and did not find it.
**In the last, the final code's median was 10% lower, and it was the slower in each of the five turns**, though that median lies within the earlier commit's range.
So the fixes together may well cost up to a tenth of the saturated rate. These runs are too noisy to say more, and no cause has been looked for.
Every answer was right. In the third series a payment logged 12.2 bytes of decisions instead of 11.5, which is beyond the noise.
The README's first table is from `a04dc4b`, and its other figures name their commits.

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
| [audit-53](bugs/audit-53-restarted-worker-copied-whole.md) | A new primary copies a list of keys once, on the event loop: 16 MiB at most, and not timed. A worker keeps its old local copies on disk until it is a member. One that is seated for a copy which proves too stale costs one more copy of the task |
| [audit-54](bugs/audit-54-newcomer-evicted-as-a-stuck-worker-wakes.md) | A broken link between a newcomer and a worker that was stuck is found up to 0.75 s later |
| [audit-57](bugs/audit-57-freed-memory-is-kept.md) | Once a worker has spilled, each block of 128 KiB or more from `malloc` is mapped afresh, a Python job's too: making and freeing 1 MiB took 407 µs, not 28. A call of `malloc` waits while its heap is trimmed, about 0.3 s for a gigabyte that was freed in small pieces. Work that comes after a pause of half a second starts a thread |
| [audit-58](bugs/audit-58-calls-lost-in-an-etcd-election.md) | A slow etcd gets a swap ten times a second, for two seconds at most. A swap that is refused is answered with the record |
| [audit-62](bugs/audit-62-stale-bid-waits-out-an-election.md) | A swap that was made, and then followed by another, can end in doubt though its "yes" is on the way. The caller then reads the record |
| [audit-61](bugs/audit-61-wait-for-a-lost-abort-marker.md) | Where an abort marker is not found, one more search and one request for metadata. If it is still missing, the job fails where it waited for ever |
| [audit-63](bugs/audit-63-lost-marker-blamed-on-a-release.md) | An alert that looks for "without marking it" must now look for "has no marker for it" |
| [kafka-32](bugs/kafka-32-late-batch-in-a-new-topic.md) | From Kafka 4.1 on, a job whose output has been created again fails at its next write there, and not only once it has heard of that |
| [tables-8](bugs/tables-8-large-broadcast-state.md) | A standby keeps broadcast state decoded, at about 200 MB for a million small entries, and so runs the `Deserialize` and `Ord` of its types. It is ready only once it has decoded it, or tried to for 20 s |
| [tables-17](bugs/tables-17-standby-waits-for-its-mirror.md) | A standby may join before it has decoded its broadcast state. A takeover by it, or a handover to it, then waits for the rest |
| [tables-19](bugs/tables-19-slow-entries-after-quick-work.md) | A standby looks at the clock for each broadcast entry that it decodes |
| [known-40](bugs/known-40-spilled-for-good.md) | A spilled state whose rows seem to fit again reads them back at up to 32 MiB a second, and fills free memory with rows that may be cold |
| [wide-33](bugs/wide-33-slow-worker-let-in-again.md) | The standbys that a slow worker had begun before its second eviction are copied again elsewhere |
| [protocol-6](bugs/protocol-6-failure-in-a-backlog.md) | In a backlog, a worker whose event loop runs is evicted after 1.2 s without a broker, even if it is short of time |
| [wide-29](bugs/wide-29-resent-rows-fill-a-fellow-standby.md), [wide-32](bugs/wide-32-return-waits-for-the-interval.md) | More cuts as a standby joins, if they are far apart or another standby lacks room. In that last case a return is slower |
| [known-14](bugs/known-14-rebuilt-binary.md) | A Python job's own modules are copied and compiled again at each start of `tarn run` |
| [waits-23](bugs/waits-23-coordinator-refused-for-its-sibling.md) | A coordinator's notice has another shape, and is some tens of bytes longer |
| [waits-24](bugs/waits-24-stop-outlasts-its-launcher.md) | If the caller of a stop goes away, `tarn run` exits 15 s later. A command whose server answers and then hangs gives up after 30 s, not 15 s |
| [waits-25](bugs/waits-25-last-resort-counts-afresh.md) | Two more kinds of message, which pass only between processes with the same binary and arguments |
| [waits-43](bugs/waits-43-links-and-deafness-count-afresh.md) | Two more of the same sort. While a last copy's broken link or deafness holds the job up, the leader and each worker exchange one of each, twice in a silence |
| [audit-60](bugs/audit-60-rollback-under-a-leader-without-checkpoints.md) | One more kind of connection. In a long rollback, each coordinator looks in each store once in ten silences |
| [waits-48](bugs/waits-48-late-stop-behind-a-proxy.md) | Behind a proxy, a command whose server has gone for good gives up after 15 s, and not at once |
| [waits-31](bugs/waits-31-failed-job-restarts-itself.md) | A service that spins keeps its core until the failed job's workers are restarted |
| [kafka-36](bugs/kafka-36-clearances-swamp-a-slow-broker.md), [kafka-38](bugs/kafka-38-clearances-late-by-their-own-queue.md) | A worker clears at most 32 quiet partitions of one broker at a time, and as few as four after a slow spell |
| [kafka-39](bugs/kafka-39-wasted-clearances.md) | One late answer lowers that number for all of a broker's partitions, until its answers take under a second |
| [wide-34](bugs/wide-34-stopped-disk-under-spilling-state.md) | A sync every second, not every two. A disk that alone takes over two seconds for one, while a task waits, can cost a takeover |
| [wide-37](bugs/wide-37-second-worker-of-a-slow-host.md), [wide-38](bugs/wide-38-slow-worker-ends-other-copies.md) | A slow host's workers may all be evicted before the job is protected. One that was slow twice is not given the seats of standbys that are still copying |
| [waits-42](bugs/waits-42-deaths-that-coordinators-forget.md) | One more key in the control store, which each new leader reads. A write there for each death that names a stage, and up to three for each rollback with restarted workers |

# Tests that were changed, and whether they are as strict

A test that fails is changed only if it is itself wrong, and then somebody who did not write the change reviews it. These are the verdicts.

| test | what changed, and why | what the independent review found |
| --- | --- | --- |
| `features.rs` | Five seconds of constant silence: a takeover that the test had not asked for let the source read the whole backlog ([kafka-15](bugs/kafka-15-flaky-alignment.md)) | The old test was wrong to count on there being none. Every assertion and kill is kept. That this caused the failure is likely, but not proven |
| `inside.rs`, `KillEveryCopy` | It strikes again if a copy moved between the status and the signals | The old test was wrong: with a copy alive no rollback is due. The new one still needs a rollback, but struck without end if none came. It now fails after three strikes |
| `test_processes.py`, the registry | One task for each sink, since the test's registry stalls when several register one schema | The same assertions, on less. The race is still run in `formats.rs`, where two tasks of each sink register with the real registry, and each topic must end with one schema id |
| `test_servers.py` | It sleeps 17 s, not 5 s, since the warning that it waits for now comes 12 s sooner ([python-28](bugs/python-28-late-warning.md)) | As strict: this keeps the outage as long as it was |
| `append.rs` | A renewal is asked again while Kafka is unavailable | The old test was wrong, as a job asks again too. The answer must still be `Fenced` |
| `losses.rs` | An idle sink has 180 s to notice a loss, not 60 s. The broker keeps its usual session timeout | The old limit was wrong for the idempotent sink, where it equalled the time between two looks. The transactional sink looks every 5 s, and has its 60 s back. The session timeout bears on no assertion |
| `joining.rs`, copied stores | The stranger waits 30 s for its check, so that it does not join unchecked | The old test was **not** wrong: a coordinator that joined unchecked vouched for its own copy, and the change hid that. The bug has since been fixed ([known-2](bugs/known-2-copied-checkpoints.md)), and `a_coordinator_that_joins_unchecked_vouches_for_no_copy` takes that path every time, with a copied folder |
| The simulator's sink | It times a bookmark when one is owed, and tells the protocol what is recorded and whether its writer has failed | It follows the real sink, and no check was weakened. Its leader finds every checkpoint whole, so only `checkpoints.rs` tests one that is not |
| `known_issues.rs`, the order of a list | It keeps a `transparent` wrapper of a `Vec`, since a bare one is now caught ([known-19](bugs/known-19-replay-checks-state.md)) | As strict: the old case must now pass, in `so_does_another_order_within_a_value` |
| `known_issues.rs`, a validated tuple | Its card passes none of the new samples, and a type of the job's own follows it ([known-3](bugs/known-3-shapes.md)) | As strict: the old case must now pass, in `any_type_is_compared_behind_a_code_of_a_usual_form` |
| `shapes.rs`, standard types behind an element that accepts no sample | Two upgrades with a hidden part were accepted unseen, and now need `Job::confirm_layouts` ([known-3](bugs/known-3-shapes.md)) | As strict: the same pairs of types must still pass once confirmed, a visible change must be refused even then, and the refusal without the call is tested next to it |
| `known_issues.rs`, a list beside a set, and a reordered default | Each now has a case that its fix does not reach ([operators-41](bugs/operators-41-list-beside-a-set.md), [operators-40](bugs/operators-40-default-in-another-order.md)) | As strict, by reading: the old cases must now be refused, in `hash_order.rs` and `shapes.rs` |
| The campaign's check of P32 | It keeps the state constant, and allows a rise of 3 threads, 3 files and 12 MiB over 24 kills | By reading, stricter for threads and files than the half as much again that it allowed, and about as strict for memory. It no longer sends large records |
| `known_issues.rs` and `health/tests.rs`, a worker that is short of time | Only its hang is still expected to fail. Its other five faults must now cost under two seconds, in `waits.rs`. The table's row for a lost broker expects the earlier verdict, and a new row keeps the later one for a worker that stalls ([protocol-6](bugs/protocol-6-failure-in-a-backlog.md)) | Stricter, by reading: the same job, stall and limit, and each fault is now judged alone, where one miss hid the others. The changed row follows a change of policy, and its old verdict is still demanded of a worker that stalls |
| The audit's wait for `tarn stop` | It took the launcher's exit for a failure | As strict, by reading: only an exit with 0 ends the wait |
| `known_issues.rs`, a hash map at a `key_by` | The map is flattened ([tables-12](bugs/tables-12-protobuf-maps.md)) | As strict: the old case must now pass, with faults, in `hash_maps_and_sets_are_written_alike_by_every_replay` |
| `resuming.rs`, three known issues | Those of edges-8, kafka-14 and kafka-6 are no longer expected to fail | Stricter: each now demands the failure's words, the recovery and exact counts afterwards. That of kafka-6 has no dead letters, on which nothing depended |
| `formats.rs`, the stub of a registry | It moved into a function | The same assertions |
| `releases.rs` | Each broker tells its version of `Produce` too ([kafka-31](bugs/kafka-31-old-releases-hang.md)) | Changed in the review. Every case is kept, and 3.7 and 3.8 with ZooKeeper are added |
| `joining.rs`, `a_coordinator_that_joins_unchecked_vouches_for_no_copy` | It pauses the workers too, since they now answer a coordinator's check | As strict: with them awake the stranger would be refused at once, and never join unchecked. Both strangers must still be refused |
| `joining.rs`, `a_coordinator_with_a_copy_does_not_lead_workers_that_have_no_other` | No longer expected to fail. The stranger waits 30 s for its check | It demands a refusal on a worker's word, which is more than before. But it no longer covers a stranger that joins before a worker has answered |
| `clocks.rs` | With no majority the job must wait and warn, not fail ([audit-21](bugs/audit-21-clocks-fail-a-restart.md)) | As strict: it must still not start, and must now also go on once the clock is set, with either role wrong |
| The campaign's clocks | It sets the clocks on the warning, and restarts nothing | No failure is excused any more, which is stricter. A wait for clocks that do differ is only logged, where the failure was listed among the findings. Read, not run |
| `known-issues/cases/restored_etcd.py` | Replaced by `record_recovery.rs`, which consents with `--recover-record` and not `tarn recover` | Stricter: it checks every message and count, and that nothing was waived, where the case checked one count |
| `history.rs`, a claim of any age | The claim can be succeeded with consent, where the expected failure wanted it known unasked | Weaker in that, and rightly: such a claim cannot be told from a copy's |
| `limits.rs`, the slow stage | The stage is held until the test has seen its warning and paused it ([known-34](bugs/known-34-flaky-warning.md)) | As strict, and the pause now always falls within the stage. But it failed 6 of 16 runs on crowded cores, since a worker that had been evicted was not paused. The workers are now listed before the stage starts |
| `claims.rs` | Rewritten for [bids](bugs/edges-1-copy-shares-checkpoints.md) | Stricter: a bucket that keeps objects, and 300 orders of requests, for one canned answer. The test that has gone was about conditional writes, which are no longer made |
| `checkpoints.rs`, changed bytes | No longer expected to fail ([known-1](bugs/known-1-lost-object.md)) | Stricter: it also damages a second task's files with their times kept, after they have been read back, and checks the restored counts |
| The simulator's bound on output | It holds for replays too, unless the job may halt, and allows a former, higher limit ([protocol-1](bugs/protocol-1-replay-outgrows-memory.md)) | Stricter. Live tasks are bound as before, and the former limit is zero in all but the scenario that lowers it |
| The simulator's ledger | It is read in shuffled pages, and its entries are shuffled across pages only in seeds that balk ([wide-2](bugs/wide-2-ledger-in-memory.md)) | As strict. Every seed still gets its pages, and the entries in each, out of order, and those that balk get any order at all |
| `Sim::log_bytes_at` | It counts one task's log, and no longer all of its worker's | As strict. Its one test compares two of its readings, in a job with one role to a worker |
| `quiet.rs` | The loop that waits for a batch moved from the code into the test | The same assertions, at the same points |
| `fencing.rs` | It was wide-4's expected-to-fail test, and now passes | The same workload and last assertion, and the lead may not change either. Only the control, with quicker sinks, is gone |
| `sorted.rs`, operators-19 | The expected-to-fail test now has a stage between the sort and the timers, and 200,000 timers that set each other | It shows what is still open. The case that it had is fixed, and the new passing test asks more of it: every tick in order, through a crash, a rollback and a stop |
| The drill `cold_backlog`, and `in_overload_a_worker_that_is_late_to_answer…` | They hang a worker that is short of time, where they held back its packets ([protocol-6](bugs/protocol-6-failure-in-a-backlog.md)) | The old tests were wrong: packets held for 2 to 4 s are a one-way cut, which must cost under two seconds. The lengths and assertions are kept, and drills still fail without the safeguard. They excuse less, by design: a worker with time to spare now has 1.25 s. The simulator counts any hang as lost time, which a slow record is not |
| `health/tests.rs`, the row "in overload" | It became the table `a_backlog_excuses_only_what_it_can_explain` | Stricter. The old verdict at 9,750 ms is kept for a worker that is short of time and stalls, and six exact times are added. The old row's own input now gives 6,000 ms, which is the fix |
| `large_broadcast_state.py` | It times the output after a kill, where it looked for repeated evictions ([tables-8](bugs/tables-8-large-broadcast-state.md)) | It showed what was then open, and was no test of the fix: evictions that came back would pass for the expected failure, if output resumed. A unit test checks the slices, but nothing checks that the worker's rounds go on between them |
| `large_broadcast_state.py`, removed | Its bug is fixed. `cli/broadcast.rs` counts what a takeover decodes, where it timed one ([tables-8](bugs/tables-8-large-broadcast-state.md)) | Stricter about the cause, and silent on the time. The case could not fail CI by being slow, and its successors fail if a takeover decodes the map again. Nothing now times a takeover with a million entries. One wait in the new test could end too soon, and was mended |
| audit-62's test | It moved into the suite. It waits for a refusal in doubt, where it forbade a timeout in three tries ([audit-62](bugs/audit-62-stale-bid-waits-out-an-election.md)) | By reading: it has the same lost try and the same stale swap. It is stricter about the answer, which must be that very refusal, where any outcome but a timeout would do. It is **looser about how often:** one such answer in a minute passes, where three of three had to, so a wait that came back only now and then would be missed. The bug itself strikes every try, and three of three would fail a sound client on a machine that stalls for 2.4 s. Neither form bounds a wait that is shorter than the timeout |
| audit-8's scenario | It gives the coordinators their hosts, resets the connections one after another, and leaves the fault one-way | The old test could not say that the leader shares a host, which the bug needs. The new one has twelve cases for one, still allows no rollback, and also bounds the stall. The real reproducer passes unchanged |
| The simulator's random setups | One seed in four puts coordinators on workers' hosts | No draw was added, so every seed keeps its job and faults, and no check was changed. Those seeds now call the roll. Their coordinators still fail apart from the workers |
| `replays.rs`, the order within a value | It gains a list within a variant ([operators-35](bugs/operators-35-sets-in-converted-types.md)) | Stricter: every case is kept |
| `test_round_trips.py`, the order of dictionaries | It runs without faults ([python-56](bugs/python-56-dictionary-order.md)) | The first form was wrong: with faults every write is compared byte for byte, so it never reached the fingerprint. Its assertions are kept |
| `features.rs`, again | The backlog grows for each new primary of the source ([audit-50](bugs/audit-50-flaky-alignment-again.md)) | By reading: the old test was wrong to count on no handover. With none, the new one asks the same. After one it still needs the pushback, but its bound on the count says little, as the old one's did. That this caused the failure is not proven |
| `rows.rs`, a worker that alone loses the database | It moved into a function, which the test of [audit-36](bugs/audit-36-worker-that-lost-the-log.md) shares | By reading: the same flags, victim, cut and assertions |
| `limits.rs`, the slow stage, again | It waits for three members, and lists them before the stage starts ([known-34](bugs/known-34-flaky-warning.md)) | By reading: stricter, since all three are now paused, evicted or not. Every wait and assertion is kept |
| The campaign's `p32_growth` | After two failures it compares the last three of 24 faults with the 10th to 12th, and not with the first three | By reading: **weaker, and no fair check of P32.** A warm-up is reasonable, but the margin of a half lets a steady leak pass unless each fault adds over an eighth of the starting size. It has not run in this form ([the record](../bench/results/earlier-promises.md#what-went-wrong)). **That form is gone.** The check now in the tree is that of "The campaign's check of P32", above, and was read again: a thread or a file that is leaked at every sixth fault fails it, and so does over half a MiB at each. It failed before the fix of [audit-57](bugs/audit-57-freed-memory-is-kept.md), and held after. It measures neither disks, checkpoints nor the ledger |
| `joining.rs`, the edited wrapper | The expected-to-fail test wanted an edited wrapper's worker to rejoin by itself. Two passing tests want it named, and back after an upgrade or once the wrapper is put back ([known-14](bugs/known-14-rebuilt-binary.md)) | **Weaker for a wrapper:** the old assertion would still fail, since the worker is still refused. That is now a refusal with a remedy, which loses nothing. The new tests are strict about that: the warning's words, its end, and exact output. The old demand is made of Python jobs, in `test_processes.py` |
| `cache.rs`, known-40 | The expected-to-fail test no longer reads its rows back ([known-40](bugs/known-40-spilled-for-good.md)) | As strict: the old case, with the same steps and assertion, must now pass. The new form shows the rows that stay on disk. No test shows the slower snapshots, and none did |
| `test_processes.py`, `refusal()` | The guest worker has the test's `PYTHONPATH`, not the launcher's | As strict: with the launcher's it would run the kept copy, and not the edit that it is to be refused for. Every expected difference is kept, and the exact matches also show that a copy has its original's identity |
| `model.rs`, `ReadAll` | A new event reads every key | Stricter, but a weak check of the count: it reads 50 keys at once, and only on the primary. `ReadEach`, `Scan` and `Retain` were added for that |
| `shapes.rs`, defaults that list a hash set | An equal one is now refused too, unless it is migrated or begins to sort its list ([operators-40](bugs/operators-40-default-in-another-order.md)) | By reading: **weaker, on purpose.** It no longer asks that such an upgrade passes, which is a recorded cost, and it tests both remedies. The two tests of reordered defaults now pass for any such default |
| `hash_order.rs` | `Counted` now reads what it writes, without which it is refused. An element of a list is no longer refused, and `copies.rs` checks that it comes back whole ([operators-41](bugs/operators-41-list-beside-a-set.md)) | By reading and running: **weaker for `Counted`**, which is sound, but makes the very calls of `Columns`. `copies.rs` has sound types that cannot be read. The element's test is as strict, since it checks the pairs |
| `known_issues.rs`, a list beside a set, and a hash map at a `key_by`, again | Each has a case that its second fix does not reach. The old cases must now be refused, in `copies.rs` | By reading and running: each asserts the right behaviour, and both old cases are refused. The map's test also accepts a refusal at its first step, which is before any harm |
| `stores.rs`, `no_checkpoint_counts_on_the_look_that_its_leader_took_as_a_spare` | It wanted a checkpoint to count on a spare's old look, and now forbids that ([audit-52](bugs/audit-52-leader-without-checkpoint-store.md)) | By reading: the old test demanded the bug. The new one has the same steps and wait, still allows one change of leader, and also needs a checkpoint once the store is back. It would pass idly if the spare's first look were lost too, but the old form's passing shows that it is not |
| `known-issues/cases/leader_without_checkpoints.py` | It passed, and six scenarios in `stores.rs` replace it | By reading: stricter for the protocol, with over 20 checkpoints, no stall and no move, where the case wanted one checkpoint. **Lost:** the real processes. No test now has a real spare confirm its store, inspect it and back up the record |
| audit-51's scenario | It is no longer expected to fail, and moved to `returning.rs` ([audit-51](bugs/audit-51-returning-worker-copied-whole.md)) | By reading: stricter. It has 15 cases for one, still allows no snapshot, and wants every primary back in its place, where any work would do. The old job is among them, but its pause of ten seconds strikes the primary of another task. A restart, which the old test did not try, is [audit-53](bugs/audit-53-restarted-worker-copied-whole.md) |
| `bench/audit/rig.py` | It keeps the last 1,500 characters of a launcher that has exited, not 400. The refusal of a copy has grown to 563, so `readers-copies` no longer found its first words | By reading and running: 400 was too few, but the change was **weaker.** Every start appends to one log, so a launcher that exited for any other reason passed on the refusal of the start before. A stand-in that said only "address in use" did. The next row mends that |
| `heaps.rs` | It is no longer expected to fail ([audit-57](bugs/audit-57-freed-memory-is-kept.md)). It measures resident memory and not glibc's count of free bytes, which trimming does not lower. It waits for the memory to go, with the same limit of 12 MiB, and also leaves holes in the heaps | By reading: as strict for what a user sees, with the same limit, and it adds holes. It is looser in that it waits, so a trim can stand in for the fixed thresholds in its first half. It waits for the very figure that it asserts, and passed 20 runs on crowded cores |
| audit-53's scenario | It is no longer expected to fail, moved to `returning.rs`, and has six absences for one. Another is expected to fail, for [what is left](bugs/audit-53-restarted-worker-copied-whole.md) | By reading: stricter. The old absence of a second is among the six, none allows a snapshot, and each now ends with the simulator's check of every row. It is seeded, so the machine cannot sway it |
| `returning.rs`, a restarted worker's former standbys | It counts three more beginnings from the disk, since the worker's former primaries now begin there too | By reading: as strict. The count is still exact, and 12 tasks on four workers make three primaries. It would not tell which tasks began so, and nor did the old one |
| `cache.rs`, known-40, again | It is no longer expected to fail. It uses new keys until the rows have come back in the background, and then asserts what it did, and checks every row. Another is expected to fail, for [the tables](bugs/known-40-spilled-for-good.md) | By reading: looser only in that rows may come back in the background, which the old form left no time for. The keys that it uses meanwhile have no rows, so only a refill can end its wait. It asserts the same, and more. It and its new neighbours passed 20 runs on crowded cores |
| `model.rs` and `chains.rs` of `tarn-state`; the simulator's driver | The model has two more events and one more budget. `chains.rs` checks rows in a shared function. The driver keeps a log of keys, as a real state does | By reading: nothing is checked less, though the old events are drawn a little less often. The model's sleeps decide only whether a page comes, and nothing asserts that one does. The new test of `chains.rs` is seeded. Both passed three runs on crowded cores. The simulator's log has no bound, so only unit tests show an overflow |
| `bench/audit/rig.py`, again | Those characters now come from the last start alone. The stand-in is then rejected, and a refusal of 563 characters is still found | As strict as the first form, and stricter about earlier starts. Three stand-ins in turn, with a refusal of 563 characters, with "address in use" and with no words, each gave its own words alone |
| audit-61's test | It is no longer expected to fail. It wanted any end to the wait, and now wants an error that names the topic, and a sink that opens after a waiver ([audit-61](bugs/audit-61-wait-for-a-lost-abort-marker.md)) | Stricter. The faults are the same, but any answer other than that one wait used to do. The sink that has lost nothing must now open without ever getting a fatal error, where one was tried again. It passed |
| `bench/audit/campaign/backups.py` | It excuses a second refusal for a marker that the newest topics lack, and knows that by the error's new words ([audit-63](bugs/audit-63-lost-marker-blamed-on-a-release.md)). An output's marker now has that error too, and so is excused too | **Weaker.** Once any topic had been put back it excused a missing marker in any partition, and so would have hidden a sound job that audit-61's fix had failed. The partition that the error names must now be one that was put back. That rule was tried on sample errors, and not in a campaign. It still does not read the partition to see that the marker is missing |
| `scripts/servers`, every broker | The log cleaner's buffer is 16 MiB, not 128. A broker with a heap of 256 MiB, as many tests have, was seen to die as it started, for want of room for that | As strict. The buffer holds about 600,000 keys, and the largest compacted topic that the review found, the fraud example's, has a few thousand. A full buffer only makes the cleaner take more passes. Five tests of the connector that wait for compaction passed |
| `faults.rs`, a partition without a leader; `Outsider::await_in_sync` | Their minute begins once the restarted broker is up, and not as it is launched ([kafka-33](bugs/kafka-33-flaky-restart.md)) | The first is as strict about the sink: it tries through the whole outage, any fatal error fails the test, and the same messages must come out. Only the broker's start is no longer counted against it. The second was **weaker:** its wait also started a broker that had died by itself, which used to fail the test. It now fails if a broker had to be started. The three tests passed once each |
| `during-rebuild` | Its first victim loses its disk, after a wait for two checkpoints, so that the copy still takes seconds ([state-29](bugs/state-29-rebuild-case-counts-on-a-whole-copy.md)) | By reading: the old case was wrong to count on a whole copy for a worker that kept its disk, which P23 forbids. It is as strict: the rate, the wait for a copy under way, the second kill and the verdict on the rollback are unchanged, and a lost disk is the harsher fault. **Lost:** a second death while the first victim is catching up from its own disk, which only random faults now meet. The case also starts from a calmer job, and its new wait has no limit of its own if the epoch never stops changing |
| audit-62's test, again | Three tries of three must give that very refusal. A wrong answer fails it at once, unless the test's thread overslept by 0.8 s in that try, of the 1.6 s that a sound client has to spare. The follower now refuses by itself, on that thread, so no other process can make a try late. A real etcd's refusal is still met by the two tests beside it | By reading: as strict as the first form, but for a try in which its own thread stood still. A call that waits for the lost try leaves that thread idle, and so is not excused |
| `bench/audit/campaign/launcher.py` | A round under the launcher can run Motley, in Rust or Python, and counts its processes among the job's | By reading: as strict, since it only adds. Loom and Tide get the clients that they had, and an unknown job is now an error. Without the two new names, a power cut or a pause would have missed Motley's processes. The search sees only the campaign's own namespace. As before, it misses the workers of `--aimed edited`, which run a copy of the script, so `pause_any` strikes only the launcher there |
| `task/tests.rs`, two tests of a mirror | A mirror now looks at the clock after each entry ([tables-19](bugs/tables-19-slow-entries-after-quick-work.md)). So time for three looks decodes 3 entries, not 15. The random test has the same draws, and gives 2ⁿ − 1 looks where it gave n, so that it still stops far into a change | By reading: the first is stricter, since it allows fewer entries for each look. The second keeps every assertion, and stops at about the same depths |

The other lines that have left the tests were moved into shared functions, or into a loop that adds a case.

## Races in the tests

The tests were read for races, and run on crowded cores with their processes frozen at random. A star marks those that were seen to fail so.
The verdicts come from reading the changes and the code under test.

These ask less than they did, or have other timing.

| test | the race, and the change | what the independent review found |
| --- | --- | --- |
| `cache.rs`, an empty pool * | RocksDB's block cache held 25,727 and 26,093 bytes for a limit of 25,600. Two blocks more are allowed | The old test was wrong, since that cache has no strict limit. **Lost:** a cache that is up to 8 KiB too large would pass, and no other test measures it. That only blocks are left, and none if nothing was spilled, is still exact |
| `limits.rs`, two stages that are not repeatable | A false alarm would fail the job. `silence` is 10 s | The same assertions, none of which is about time or faults. |
| `limits.rs`, stages that loop *, and workers that vanish | One minute had to hold several watchdogs in turn. Now each death has a minute, and there may be 12, or 75 | The old limit measured the machine. **Lost:** the bound on the whole time. The bound on deaths is what a minute had room for, and the error must now say "12s", so a job that goes on dying or a longer patience is still caught |
| `limits.rs`, eight million messages * | They had a minute. Now the output may not stand still for one | The old limit was on speed, which is not promised. **Lost:** a slowdown, which only the benchmark shows. A stall, an error, or any number lost or doubled still fails it |
| `floods.rs`, six hundred processes * | The test's own thread outlasted the 5 s of a handshake. A round that fails later than that is repeated | The old test was wrong. A server that turns peers away fails a quick round at once, and every slow one. **Lost:** a fault that shows only in some rounds, and only after 5 s |
| `assert_turned_away` * | A launcher goes on unchecked if the stores take 2 s. It is then started again, ten times at most | As strict for a check that is missing or wrong: a launcher that is let in sooner fails the test, and so does the tenth |
| `append.rs`, short expiries | The lease could run out before the batch was sent. Then it tries again | As strict. Only a refusal by the lease, with the broker still frozen, is repeated. The broker must still refuse a batch for its timestamp, and the output must be exact |
| `torn.rs` * | A torn transaction timed out while other sinks were set up. It may now stay open for 15 minutes | The old test was wrong, since the abort undid the tear. Stricter, if anything: no timeout ends a transaction that the sink should have ended |
| The fault suite's `await_settled` | It waits 1.5 s for a new epoch, not the 1 s after which the leader rebalances ([wide-30](bugs/wide-30-settled-too-soon.md)) | By reading: the old wait was wrong, since it ended just as the leader may first move tasks, and cases blame every move on their fault. It is as strict: every fault, assertion and limit is kept. Only a fault's chance meeting with a handover is rarer, and the soak keeps that. Waiting for the event would be sounder, but the status shows neither a planned trade nor that the leader has nothing to move. So the race is narrower, not gone: a leader or cut that is half a second late, a trade whose cut takes 1.5 s, or a move for measured work after 20 s can still fail a sound job. None can pass an unsound one |
| `limits.rs`, a failed job stays so | A new leader raises the epoch. It compares state, rollbacks, members, roles and incarnations | As strict: a restart changes those |
| `checkpoints.rs`, a worker that alone cannot download * | A silence of 1 s had hidden [waits-25](bugs/waits-25-last-resort-counts-afresh.md), which is fixed. The silence is 200 ms again, with 60 s, and the ignored twin is gone | Stricter: it is the test as it was before that change, with the same body, limit and counts |
| `known_issues.rs` of the simulator, a leader that stalls | It is in `last_resort.rs`, and must pass. It has 100 s, not 200 s, and more cases | Stricter: the same three stalls in half the time, and the output is checked too |
| `known-issues/cases/rollback_without_checkpoints.py` | Replaced by `leaders.rs` ([audit-60](bugs/audit-60-rollback-under-a-leader-without-checkpoints.md)). That allowed 115 silences, not 60, for a busy machine's sake. The simulator's `fencing.rs` demands 32 | It was less strict: 115 would pass a spare that took nearly four times as long as is promised. It allows 60 silences again, from the kill, and a silence is 2 s so that a busy machine's delays count for less. It also checks the output. A gate that hangs up stands for the old case's lost packets, which only the simulator now has |
| `local.rs` of the simulator, a second rollback | It holds only the workers' calls to the checkpoint store, since the leader's fencing now calls it too | As strict: the downloads are still held, and the assertion is the same. The old barrier would stop the rollback before the part that is tested |
| `found.rs`, a leader that cannot reach the output store | It ran for 30 s before it waited for the first commit, which now comes sooner. It waits at once | Stricter in time, with 60 s and not 90. But nothing showed that the commit came after the rollback, so it now waits for that first, and asserts that the leader has changed |
| `waits.rs`, a newcomer and a stuck worker | The two tests' first seven lines moved into a function | The same steps and assertions |

These wait for what they assert, or make sure of their fault. Unless it says otherwise, each had to change and is as strict.

| test | the race, and the change | what the independent review found |
| --- | --- | --- |
| `formats.rs`, a stop at a refused schema * | It read the output once. It waits for the receipt and a checkpoint ([waits-40](bugs/waits-40-flaky-stop-at-a-refused-schema.md)) | A stop that left the gift in flight would lose it, and the wait would fail. The checkpoint makes it stricter about a second receipt |
| `features.rs`, `formats.rs` and `fraud.rs`, kills | A copy could move between the status and the signals. The victims are stopped, killed if the epoch is unchanged, and must leave the status | Stricter, but it brought a race. It started a process while the victims were stopped, which at the usual silence can itself bring a new epoch, time after time. It now asks over HTTP, and its fifth attempt kills in any case. A second review read that form of `kill_workers`: the leader answers without asking the workers, and each attempt takes its figures afresh. The fifth, or one that finds no leader, is the old kill. If that misses a copy the test fails, and cannot pass wrongly |
| `fraud.rs`, the new rule | A rollback could undo the reading of the rule. A checkpoint comes first | The other test still rolls back with no checkpoint |
| `histories.rs` and `joining.rs`, pauses; `backups.rs` and `joining.rs`, a killed launcher | Threads run on after a signal. They wait until all have stopped or exited | |
| `histories.rs`, two jobs at once | One may be refused before it serves. That counts as refused | Any exit did before, and the counts must still be exact |
| `floods.rs`, silent connections and idle readers *; `joining.rs`, namesakes; `resuming.rs` | A spare might not be up, a request might find no leader, and a signal broke off `peek` | Stricter for the flood, which now reaches every port |
| `joining.rs`, `assert_undisturbed`; `rows.rs`, the epoch | The launcher makes up a status if the leader is slow. They take one from a leader | |
| `joining.rs`, the emptied folder and the lent store | A probe could be written during the removal, and a process shows no variables during `exec` | |
| `inside.rs`; `operations.rs`, a store that never answers; `limits.rs`, the large dead letter | Something was read once, after something else had been waited for | The stall's warning must still be gone as soon as the watermark moves. Any other warning may go later |
| `messages.rs` | The first "e" ended the wait for the second, and the killed worker might have no primary | |
| `messages.rs`, `grow_to` * | It wrote to a new partition that the broker did not list yet. It waits for the listing | It waits for Kafka alone, while the job is down. Every message and assertion is kept |
| `tables.rs` | It struck the workers that had held a task before a wait. It looks again | The window is shorter, but not closed as in `kill_workers` |
| `upgrades.rs` | Echoes counted as counts, and a handover shows as `recovering` | A refused upgrade must still leave the same processes, and now also no rollback |
| `checkpoints.rs`, `rows.rs` and `upgrades.rs`, scripts | A new script may be busy in another test's fork. `sh` reads it | |
| `people.rs`, `upgrades.rs` and Python's `Launcher` | A port was free for another test to be given. It stays reserved | |
| `locality.rs` *, and the benchmark's `Kafka::pipeline` * | A woken broker gave an old count, and a new topic was not known yet | The count must still be exact |
| Kafka's `Outsider`; `faults.rs`, a forgotten id | It read before the markers were written, or before the brokers knew each other. An open could meet the expiry | It waits only for transactions that have been ended, so one that is left open still shows |
| `test_processes.py`, the README's job | The fourth payment could overtake three in another partition. It waits for their verdicts | The kill still comes before that wait |
| `test_servers.py`, the tables | A stop could leave 3,000 rows unread. It waits for them | The count after the stop is still exact |
| `a_disk_that_stops_under_a_state_that_must_spill_costs_under_two_seconds` | The simulator now models the disk's probe, so the test stops the disk as well as the task, on a chain whose workers have disks ([wide-34](bugs/wide-34-stopped-disk-under-spilling-state.md)). Its limit is the same, and it is still expected to fail | By reading, as strict: the 2,000 ms limit, the 7 s window, the measure and the expected symptom are unchanged, and stopping the disk too is the fault that the test names. The held task is now the source of four workers that share roles, and a new passing test bounds the same stall at 3.5 s |

## Telling the machine from the job

`stalls.rs` reads from the kernel how long a job's threads waited for a core or were frozen, and times a small write. These tests use that, to ask again what the rows above had lost.
A limit on time then binds in full on a quiet machine, and hardly at all on one that is so crowded that some thread always waits.

| test | what changed, and the fault that was planted to try it | what the independent review found |
| --- | --- | --- |
| `pool.rs`, beside `cache.rs`'s empty pool | A new test asks RocksDB for the cache's capacity, which must be exact. One byte more failed it | By reading: stricter, since it only adds. The capacity is exact again. That what the cache holds stays within it is still checked only to 8 KiB |
| `limits.rs`, stages that loop, and workers that vanish | The minute for the whole is back, less stalls, and with one more for each leader that was replaced in a stall. The bounds on deaths stay. Restarts that took 30 s each failed it. It stays looser than the original, whose plain minute failed a sound job on crowded cores, as any limit would that counted stalls | Stricter than the form above, all of whose limits stay, so it cannot hang. **Looser than a plain minute:** the job's own threads can make stalls. At a load of 250 to 550, all the time of 28 waits counted as stalls, so the new bound asked nothing. All passed. The review had no quiet machine |
| `limits.rs`, eight million messages | The minute is back, less stalls. The output still may not stand still for one. Three planted slowdowns failed it, but each by that rule, so the new bound was not seen to catch one alone. It stays so for the same reason. All that the original asked more was that stalls count against the job | The same verdict. At a load of about 500 it failed three times of three, each by the older rule that output may not stand still for a minute. As that load fell it passed twice |
| `floods.rs`, six hundred processes | A round is void only if every peer that failed had had its 5 s, and the test's own thread and stalls took half of that time. A store that began to answer 7 s late, and so only in the first round, failed it. It stays so, since the original's single round failed whenever the test's own thread was kept from its handshakes for 5 s, and the server is right to hang up then | Stricter than the form above, since it repeats fewer rounds, in the same 120 s. **Still looser than a single round.** At a load of 250 to 550 it failed 2 runs of 14, both by those 120 s, and none by a new assertion |
| The fault suite's `await_settled`, again | It also waits for the status to say `settled` ([wide-30](bugs/wide-30-settled-too-soon.md)) | Stricter: every old condition stays, and so do the 120 s. The page says what was run |
| `limits.rs`, every coordinator restarts | It is no longer expected to fail ([waits-42](bugs/waits-42-deaths-that-coordinators-forget.md)). Like its sibling it now allows eight deaths, not two, since a busy machine can cost a worker its last words. Unit tests assert that it is the second | **It was looser**, since a count that failed the job at the third death passed. Mended, for its sibling too: the second death must fail the job if both coordinators logged both, with no rollback or other change of leader. Only otherwise are eight allowed. The old runtime fails that new assertion. It was added in the review. By a second reading, it only adds an assertion |
| `a_last_copy_that_has_lost_its_peers_or_the_ticks_is_given_up_though_no_coordinator_lives_for_long` | It passes, and has moved to the simulator's `troubles.rs` ([waits-43](bugs/waits-43-links-and-deafness-count-afresh.md)). Its faults and its 100 s are the same, with two more intervals, and restarts of all coordinators too | Stricter. Both old cases are among the twelve, with the same job, faults, interval and limit, and each now also checks the output. What is left of the bug has a new test that is expected to fail |
| The drill `cold_backlog` | It hangs its worker only after a round at which the backlog was a second old. Before, the stall could begin up to 167 ms sooner than the rule excuses ([wide-45](bugs/wide-45-drill-stalls-too-soon.md)). The draws and the verdict are the same, and a new scenario holds both sides of the rule | By reading: the old drill was wrong, since the rule has excused a stall only after a second of backlog since before the fixes. The new one is the same in 97% of runs. In the rest it **asks less**, by just what the rule never gave, and the scenario asks more at that edge. Without the safeguard as many seeds fail |

## Seen to fail without the fix

- `a_sink_with_little_memory_does_not_wait_for_the_bookmarks_timer`, with a bookmark due only after 4 MiB.
- The two tests of protocol-5 and the four of protocol-9, with their commit undone.
- The two unit tests of kafka-6, with a batch that cannot be unpacked made fatal again.
- The tests of audit-8, audit-30 and audit-35, with the rule of each switched off, and that of audit-36, with a job built before its fix.
- The unit tests of wide-34 and audit-61, and audit-62's test in its present form, with the parts of each fix switched off in turn.
- The test of known-58, with its rule switched off, and ten of the twelve cases in `test_kept.py`, with the first form of `_kept.py`.

## Since 72ae7e51

These are the accounts of whoever made each change. A review's verdict is given only where there has been one.

### Saved jobs

- Removed `a_leader_of_another_build_is_told_of_a_lost_broker_and_of_no_tally` and `a_worker_of_another_build_is_not_told_that_it_is_alone_nor_of_troubles`, and one assertion on `is_same_build`, with the code that they tested. Builds whose messages differ now refuse each other (`no_declaration_lets_in_another_release`, `releases::`).
- `upgrades::on_a_cluster_the_new_processes_wait_...` has the same steps and assertions on a shared `Cluster` helper. Its processes no longer have TARN_EXIT_WITH_STDIN, as real ones started by hand do not.
- The fuzzers of greetings and notices follow them to JSON. `a_record_in_another_format_is_refused...` now also tries the earlier format.

### Hash order

- `jobs/known_issues.rs` is deleted. Its two cases of known-19 must pass in `replays::whatever_type_holds_that_order`; those of tables-12 in `hash_order::whole_maps_and_sets_pass_in_any_order` and `so_does_a_hash_map_that_is_written_entry_by_entry_or_in_another_form`
  (stricter: a refusal no longer counts); that of operators-41 in `a_list_beside_a_set_still_matches_it_wherever_it_is_written`. That of operators-35 asked that a listed set pass a replay, which the rule forbids: it must now be reported (`a_type_that_lists_a_hash_set_is_reported_with_no_replay`).
- `jobs/copies.rs` and the old `jobs/hash_order.rs` demanded the refusals that sorting needed, and counted the copies behind them. Values must now come out right, and be reported (`hash_order.rs`); keys must still be refused, in more cases and at every place (`hash_keys.rs`).
  `a_large_element_is_sampled_only_a_few_times_within_a_step` moved unchanged to `encoding.rs`.
- `replays.rs`: three tests that a set written as a list passes a replay are gone, since that was known-19. `the_order_of_hash_maps_and_sets_is_no_difference` no longer pushes or adds entries in a set's order, and
  `nor_is_it_in_a_list_that_is_emptied_...` empties its list after the pushes; another order of either must now stop the replay (`so_does_another_order_of_pushes_or_insertions`).
- `avro/tests.rs::a_hash_map_is_written_in_the_same_order_each_time` is gone with the sorting. `hash_order::so_does_a_hash_map_in_avro` demands what it was for, that a replay passes.
- `tarn/src/dead_letter/mod.rs`: a letter's fields must be in the record's order, not the alphabet's.
- `test_round_trips.py`: the test of a dictionary's order in state now runs with faults too (stricter).
- `test_keys.py`: its enum `Currency` is now `Tender`. It hid the renaming in `test_classes::test_an_upgrade_that_could_not_find_a_stored_key_again_is_refused` when both ran in one process. No assertion changed.

### Operators

- `tables.rs`, `check_changes`: it advances the clock by an hour before it demands that no row is left, since a deletion is now remembered for that long. It still demands 0 rows.
- `sorted.rs`: operators-19's expected failure became `timers_fire_a_share_in_each_step_and_in_order_wherever_their_stage_is`, with the same job and three more, a lower bound on a step's timers, crashes, and a check of the whole order.
- `fuzz/rows.rs`: its job has a table and a second `reorder` too, and the workbench's messages have a timestamp.

### Formats

- `avro::tests::a_number_never_changes_its_unit_or_loses_digits` is now `..._its_meaning_...`. It demanded a refusal of another unit or scale. Those are now converted, so it demands the exact converted value, and still a refusal where a decimal would lose a digit or the kind of time differs.
- `protobuf::tests`: the two assertions on `skip_path` went with that function; six new tests cover the indexes. The round trip's ids stop at 2^31 - 1, as registries' do.
- `cli::formats`: Confluent's `Int64Value` messages now go to a source with `Protobuf::reader` (stream `tips`), since that is not its file's first type. The checks are the same.

### Keys and refused output

- `limits::a_dead_letter_always_fits_its_topic_and_other_output_says_how_to_make_it_fit` lost its second half, which expected a job *with* dead letters to fail on a large message. That half is now
  `refusals::without_dead_letters_it_fails_the_job_which_resumes_with_them_or_with_a_higher_limit`, with the same size, the same remedy in the error and the same resumption, in a job without them.
- `test_stages.py::test_each_stage_has_its_own_copy_and_keys_are_written_plainly` expects 258 big-endian. `test_keys.py` checks the little-endian bytes under the option.

### Tripwires

- `late::known_issues::*` (two): moved into `a_late_batch_is_refused_once_its_partition_is_moved_or_emptied_or_created_again` as its cases "emptied and moved" and "created again before Kafka 4.1", without `should_panic`. The proxy now keeps the replaced writer's connection open, so that only the successor's trip can pass the test.
- `slow::a_late_answer_to_one_batch_makes_fewer_fetches_go_at_once_for_all`: removed with the clearances' back-off. `the_last_batches_of_quiet_partitions_are_looked_for_together` allows at most 16 fetches for the same 64 partitions, where the old test expected over 60.
- `slow::a_sink_whose_answers_all_come_too_late_writes_nothing_and_says_so_...`: it demanded that nothing be written while answers took 3.1 s, which was the clearance. Under the same proxy, `a_sink_whose_answers_all_take_seconds_writes_all_the_same_without_being_opened_again` demands the output, once, with no reopening.
- Renamed only: `fewer_fetches_go_at_once_if_their_own_queue_makes_them_late`, `a_batch_that_has_waited_long_for_its_clearance_still_clears_the_next`.
- `slow::known_issues::a_takeover_does_not_take_a_fetch_for_each_partition` and `batches_that_a_broker_is_slow_to_answer_do_not_each_take_a_connection` pass with their limits unchanged, and have left `known_issues`.
- Simulator: `a_successor_writes_only_what_each_partition_lacks_and_a_late_batch_is_refused` waits for `BatchTripped` in place of `CommitFenced`, since the wire now refuses that batch first. The audit is the same.
- Simulator: with wires, no seed of 20,000 needed `FenceListed`, because the model's appends were visible at once. Taking it away now also hides a last batch that is not yet replicated, which is what the real marker is still for (278 of 1,500 seeds fail). The model draws more random numbers, so seeds that are pinned in `seeds.rs` take other paths where the store has partitions.

### Compaction and restores

- Three simulator scenarios forced a *second rollback* by killing one worker during the first one's restore, which now restores only that worker's tasks. Their assertions are unchanged; only the way to force the second rollback differs.
  - `corners::a_rollback_forgets_a_frontier_that_no_reader_saw` and `corners::rollbacks_replay_through_the_last_complete_cut`: every worker is restarted instead.
  - `local::a_second_rollback_leaves_a_task_where_it_is_being_downloaded`: the sink's worker is killed three times instead of once. That is stricter: it leaves no local copy at all, and showed a real gap, which is mended.
- The nemesis has a new regime (6 in 100 seeds, taken from chaos), a new plot, two more ambushes, slow restores and a small archive. So seed numbers, the pinned ones too, now play other runs; no pinned number was changed.
- `known-issues/cases/compacted_backlog.py` is now `compaction::a_rollback_replays_a_backlog_that_has_been_compacted_since` in `crates/tarn-cli/tests/cli`: the same 200 messages of 20 keys, real compaction, a kill of every process, and exact output, now with keys and tombstones too.

### The test runner and etcd

- Unit tests, and the tests of `tarn` and `tarn-sim`, run only with overflow checks; the seeds, scenarios and fuzzers ran twice before, with and without. Those of `tarn`, and the unit tests of `tarn-cli` and of four example jobs, are compiled without optimisation in `make test`. Every test still runs, and all tests with real processes use the optimised binaries.
- `known-issues/cases/compacted_backlog.py` is deleted; `tarn-cli/tests/cli/compaction.rs` replaces it.
- `test_the_readmes_job_runs_from_the_wheel_alone` is unchanged, but pip takes the wheel's dependencies from a folder that `pip download` has filled from the wheel's own metadata.
- Clippy checks `tarn-python` with its feature in the workspace's run, and no longer in one of its own.
- `scripts/python-unchecked.txt` lists the old scripts that were never linted. All other Python is.

### The review of operators and hash order

- `gaps.rs`, `a_dead_letter_that_shows_its_number_is_passed_over_at_once_and_no_other_gap_is`, and in Python `test_a_gap_in_the_input_is_still_waited_for`: they demanded that a dead letter's key and number be trusted,
  which is the bug ([operators-43](bugs/operators-43-trusted-dead-letter.md)). **Weaker, on purpose:** their successors demand five seconds for that key, and 35 for another, to the second. A gap with no dead letter must still be waited for without limit.
- `gaps::known_issues::..._though_its_stage_changes_the_key` must pass. It takes one step before it moves the clock, so that the record has begun to wait.
- `a_dead_letter_that_shows_only_its_key_...` is now `a_dead_letter_that_has_its_last_key_...`, and waits four times as long before it demands that the other key is still held (stricter).

Verdict on the entries "Hash order" and those of tables, sorts and the fuzzer, by reading the diff: `tables.rs`, `sorted.rs`, `fuzz/rows.rs`, `tarn/src/dead_letter/mod.rs` and `test_round_trips.py` are as strict or stricter.
In `replays.rs` and `copies.rs`, what had to pass or be refused must now be caught or reported, as the new rule says. `the_order_of_hash_maps_and_sets_is_no_difference` is narrower, and what it lost is demanded the other way in `so_does_another_order_of_pushes_or_insertions`.

### The review of Kafka

- The three simulator scenarios that force a second rollback: **as strict.** Each fails when its bug is put back: a frontier kept over a rollback, or a commit before the check
  (`a_rollback_forgets_a_frontier_that_no_reader_saw`); `least_target` forgotten by the second rollback (`rollbacks_replay_through_the_last_complete_cut`); a download not left in place (`a_second_rollback_leaves_...`).
- The pinned seed 370,032 (`a_ledger_that_forgets_between_two_rollbacks_gives_no_wrong_output`) **passes with its bug put back**, so it guards nothing now. The first scenario above does catch that bug. Whether the seed still caught it at 72ae7e51 was not tried.
- By reading: `late::known_issues::*`, the two former known issues in `slow`, `a_successor_writes_only_what_each_partition_lacks_...` and `compacted_backlog.py`'s replacement are as strict or stricter.
  The two `slow` tests that were replaced asserted the clearance, which is gone; their successors bound the same load, and demand the output.
- `limits::a_dead_letter_always_fits_...`: its second half is in `refusals.rs` with the same size and resumption. It now fails in the step, so no test of the command resumes a job after the *broker* has refused a message (kafka-40's remedy).

### The review of formats

- `test_key_types.py` demanded that a `StrEnum` and a `str` be refused. That was wrong: the engine has them equal. It now demands that they pass, and that they be refused within a tuple. A new test compares the refusals with what the engine does.
- `time_units::made_up_times_that_began_near_zero_...` sends two early times where it sent one, since one is now a sentinel. Its assertions are the same, and a new test covers the one.
- `golden_source_memo` pinned a type that is not the stored one. It pins the stored one.
- Verdict on the formats' entries: the Avro units test (exact values, and still refusals) and `cli::formats` (`tips`) are as strict as before. `avro::tests::a_hash_map_is_written_in_the_same_order_each_time` is gone, with the behaviour, which the changelog names. The three edits above have had no second reader.

### After the reviews

- The pinned seeds in `seeds.rs` still run, but their comments now say that the nemesis has changed since they were found. The bug of seeds 409,740, 448,860 and 524,741 has a unit test,
  `a_standby_that_was_seated_for_its_old_files_keeps_its_seat_from_another_that_has_some`, which fails with that bug put back.
- `a_marker_is_not_taken_for_lost_on_the_word_of_a_deposed_leader`: its made-up broker now gives a topic id, as real ones do and as the client now demands. Its assertions are unchanged.
- `await_in_sync`, in the Kafka tests, waited for three replicas of every partition, and so in vain once wires had two. It now waits until each partition's in-sync replicas are exactly its replicas.

A second reading, of the code alone:

- `await_in_sync` is as strict about synchrony. It no longer implies three replicas, which `topics.rs` asserts for outputs.
- The key types' test is stricter overall. That of time units is narrower, as its entry says.
- `a_dead_letter_that_has_its_last_key_...` had also given its own key four times as long. It again demands that key after the first wait.
- The account of the two weaker tests of gaps left out four things. Both successors drop the second key's own dead letter. The Rust one drops a step and an assertion before its restart,
  and leaves four rows where it left two, one of which marks a suspect key for good. Only the Rust one checks the waits to the second, and the wait without limit.

### Shared files and the scheduler: tests that were loosened

A second reader, who had written none of this, found the first three **not as strict** as before. A third then restored what could be restored, and made the rest expected failures. No behaviour was mended. The second reader [accepted the result](audit-of-patches.md#the-tests-that-changed).

| test | how it was loosened | how it stands |
| --- | --- | --- |
| The simulator's `records_hardly_wait_for_new_standbys` | It wanted waits shorter by a factor of 2 at one seed, and failed with 1.83. It was changed to 1.75 over ten seeds, a limit that was fitted to the results | The original is an expected failure, [wide-46](bugs/wide-46-shares-do-not-halve-the-wait.md). The ten seeds stay as `shares_shorten_the_wait_for_new_standbys` |
| `pause-and-return`, `local-recovery`, `power-all-in-place` | They allowed a rebuild rate of 100 KiB/s, or no copy at all. A replacement allowed a tenth of the state, failed once with 34 of 110 MB, and then lost its bound. P23 was narrowed to match | **Still weaker.** They allow what was compacted and 50 bytes for each record, which came to 10 to 60 MB. The original demand is three expected failures, [state-47](bugs/state-47-compacted-files-are-sent-whole.md). New tests demand that a restart in place send nothing, and that a deposed spilled primary be sent under 1/50 |
| `however_a_primary_came_by_its_state_...` | A spilled state's bound came from the primary's own new files, so a full rewrite passed | 1/50 again, from files with no merge due. The case with one due is state-47's. The loose bound stays only in `a_new_primary_that_is_still_merging_uploads_only_new_files` |
| `damage_to_any_file_...` | A file that was removed while open could go unnoticed | Stricter than the original: the next process must refuse every damaged file, at four budgets |
| `rows_give_way_...` | Rows could take 38% of the budget, where they had 25% beside a block cache of 25% | Rows and indexes together must also stay under 46%. A first try bounded all of the pool at 50% and failed at 65%, since that counts spare memory which the original did not bound |
| wide-31's expected failure | It was deleted with RocksDB | It runs on `tarn-segments`, with the same limit, and still fails |

These are looser by their authors' own account:

- `returned_standbys` first counted the standbys that kept a file, and `local-recovery` then failed with 8 of 16, probably since small tasks are rewritten at every snapshot. It now counts those whose worker had a local copy.
- The simulator's "fetched no snapshot" became "copied no task whole", since every standby now asks for a list. Its model first rewrote the oldest file once in 32 snapshots, and a pause of 60 s then copied a task whole. The model now does so once in 128.
- A download that is broken off resumes by whole files.

### Shared files and the scheduler: other changes

- **Copies.** `chains.rs`, `leftovers.rs` and `downloads.rs` became `copies.rs`, with the same random life and the same bound of 1/50 on a first checkpoint in memory. The two stream tests of `corruption.rs` moved there.
  The test that another history's local copy is not taken is gone, since no state is opened from a local list any more.
- **The command.** `a_file_whose_bytes_have_changed_...` stops with `--verify`, with the same damage and assertions, which is weaker, as the promise is. A new test covers the plain stop. `a_bad_block_...` damages segments in place of tables.
- **The fault suite.** `chained-checkpoints` is `shared-files`, with the same bound, now also after the rollback. `damaged-local-copies` damages segments and lists. `pause-and-return` has two workers.
  The cluster cases' `force_rollback` destroys every worker, since live files can no longer be told from a local copy's. `lose-both-copies` and `local-recovery` cover a rollback with survivors. `force_rollback` no longer covers a live worker whose local copy has vanished.
- **The simulator.** Workers always keep local copies, and each follow asserts that the files equal the standby's rows. Two scenarios of resent rows on a full disk went with their mechanism, as did the safeguards `OwnKeys`, `SharedCut`, `InheritedKeys`, `ResendFirst` and `UnchangedHeir`.
  The 200 s of `a_worker_that_restarts_much_later_...` are now a case that must keep its files. An awaited upload is no longer four times as quick. Tasks report footprints of 157%, so the disk scenarios run unchanged, with limits of 1.62 and 1.73 where they had 1.60 and 1.75.
- **Former known issues.** wide-36's test moved unchanged to `background.rs`, but `Sim::overload` now also has workers report a queue of 1 s. audit-53's moved to `returning.rs`.
  known-40's is `a_state_that_has_spilled_costs_what_any_other_does_once_it_fits_again`.
- **State.** The model loses resent rows and mending, and gains checkpoints, late follows, peeks, squeezes and small changes. `a_snapshot_outlives_...` wants no byte left, which is stricter.
- **Deleted with their code:** `heaps.rs`; the tests of RocksDB's ranges, manifest and block cache, of the key log, of `Pace` and of `IdleClass`; and the fuzzers of dumps, manifests and whole streams. `tarn-segments` fuzzes the new decoders, and `allowance.rs`, `policy.rs` and `slack.rs` test the scheduler.
- **Turns.** `turns.rs` goes by origins, so its rows on sources against frames are gone, as is `a_frame_is_as_old_as_the_first_later_tick`. `scenarios/lag.rs` checks ages from end to end.
- `scrubs.rs` gives an interval of 200 ms in place of an upload time of 100 ms, which is the same 200 KB.
- In tarn-state's tests, `finish` [polls without Tokio's budget](bugs/state-a-test-that-never-yields.md). No limit, workload or seed has changed.
- `a_new_project_builds_passes_its_test_and_runs` also builds a job without RocksDB, which must open old dumps and refuse old tables. Its `cargo test` names the one binary that it ran before.

### Finality, the sink, savepoints and time units

The second reader found `time_units.rs`, `test_formats.py`, `seeds.rs`, `returning.rs`, `sinks.rs` and the connectors' tests as strict as before, or stricter.

- The simulator runs the real `Appender` in place of its imitation of the Kafka sink, so seeds with that store play other runs than before. Its checks are unchanged.
- `seeds_keep_every_promise_and_reach_every_rare_path` expects exactly the three events of local finality to be unreached, and `so_they_do_under_local_finality` must reach those.
- `taking_away_any_safeguard_makes_some_seed_fail` leaves out four new safeguards, which fewer than one seed in 1,000 needs. Each has a scenario that fails without it, which a second reader confirmed.
- An old date in milliseconds must now be a dead letter, in Rust and in Python, where it got a warning.
- The ledger's tests pass a group that differs from the task's number, and one is renamed. Their assertions are the same.
- `values_that_await_their_migration_go_through_a_savepoint` failed on crowded cores, where timers fired first and migrated every value. It now awaits the timers before its first savepoint, with the same checks. A second reader found it as strict.
- The fuzzer `bodies` moved unchanged to `tarn-cli/tests/fuzz.rs`, since the command's allocator cannot share a binary with the fuzzer's.
- The new fault case `lazy-copies` rolled back once at a load of 300, where it expects a takeover. Its logs were lost. It struck without looking whether the job was protected, which is the likely cause.
  In two of eight more runs it took over 75 s, with new standbys copying at its 1 MiB a second, probably files that merges had written since the checkpoint. It now waits for protection, and for the preload's merges to end.
  Its assertions and its load are the same, and twelve runs side by side then took 47 to 57 s.
- `savepoints_that_releases_have_taken_go_on` failed once, and lacked just the answers that a watermark releases. It joins a new run's output to the state in a fixture, and that run had stopped before its watermark moved.
  It now waits until it has the output that the fixture's run had. Its checks are the same. A second reader found it as strict.

### One rule for stalls

[The rule](one-rule.md) evicts sooner on purpose, so tests that demanded the old patience had to change. Every scenario still ends by checking that all input had its effect once.

| test | was | is | second reader |
| --- | --- | --- | --- |
| `waits`: `a_worker_that_hangs_for_a_second_…`, now `…_for_a_silence_…` | No alarm for 1,100 ms | None for 500 ms. The last copy's 40 s are unchanged | **The old workload had been dropped.** It is back in `false_alarms.rs`, with one eviction at most and no rollback |
| `waits`: `…_just_as_it_misses_the_ticks_keeps_its_place`, now `…_is_evicted_once` | No alarm | The same fault: exactly one, no rollback, and a stall of 1.5 s at most | Accepted as the new policy: the same faults, with evictions bounded |
| `waits`: `workers_that_a_backlog_holds_up_for_ever_longer_…` | No alarm | The same faults: none for 400 ms, at most one for each longer hang, none after a hang ends, seven at most, and no rollback | Accepted as the new policy: the same faults, with evictions bounded |
| `waits`: `so_does_one_whose_first_long_stall_…`, now `one_whose_…_is_evicted_once` | No alarm | The same faults: exactly one, no rollback, and 1.5 s at most. A new case of 700 ms has none | Accepted as the new policy: the same faults, with evictions bounded |
| `waits`: `a_cold_backlog_excuses_a_stall_…`, now `a_stall_in_a_cold_backlog_costs_one_eviction_…` | None in an old backlog, and 2 s in a young one | In both: exactly one, no rollback, and 1.5 s at most | Accepted as the new policy: the same faults, with evictions bounded |
| `corners`: `in_overload_a_worker_that_is_late_…` | None in 3 s, and one later | None in 0.9 s, one by 1.5 s, no other, and no rollback | Accepted as the new policy: the same faults, with evictions bounded |
| `links`: `a_worker_that_is_complained_of_but_…`, now `a_link_that_only_one_end_…` | None for 840 ms | In a cold job none for 600 ms and one for 840; in a warm one none for 350 and one for 600 | Accepted as the new policy: the same faults, with evictions bounded |
| `disks`: `a_worker_whose_stopped_disk_…` | A stall of 1,000 to 3,500 ms | One of 300 to 1,000 ms | The upper bound is stricter |
| `disks`: `nobody_is_replaced_for_being_the_only_one_that_a_shared_disk_holds_up` | The others find the disk stopped 1,000 ms later | They found it 250 ms later | **Loosened, and that hid [a bug](bugs/stale-writes-as-witnesses.md),** which is fixed. The 1,000 ms are back in `false_alarms.rs` |
| `evictions`: `only_that_worker_is_evicted_as_slow_…`, now `a_slow_worker_is_evicted_…_only_if_its_own_tasks_are` | Went by the whole job's protection | Exact counts at `tolerate` 1 and 2, and no rollback | Accepted: protection now goes by task, and the counts are exact |
| `memory`: `assert_replay_waits` | Assumed that producers read their ledger within 200 ms, which depends on a drawn page size | Waits for the queue to fill, and then has the same 200 ms and bounds | As strict on memory. It drops an incidental deadline for filling the queue |
| The drill `one_complaint` | None for 800 to 1,200 ms | None for 300 to 650 ms, and exactly one for 950 to 1,200 | Accepted: both sides are pinned |
| The drills `ever_later_answers`, `ever_later_heartbeats` and `cold_backlog`, now `crowded_cores` | Tested the safeguards `SecondWitness`, `ColdBacklog` and `FollowSuspicions`, with the drill above. Those are gone | Six stalls of 500 to 650 ms; all heartbeats are late before one is; all are starved before the same hang. `Price` and `MedianWorker` are the new safeguards | **The first two got easier workloads.** The old delays are back in `false_alarms.rs`, with two evictions at most and no rollback. The third is another test, but `waits.rs` bounds the old case |
| `seeds.rs`: `a_cold_backlog_is_a_second_old_…` | | Removed with its drill | Right |
| `health/tests.rs` | Three rows had 400 ms of trouble | They have 125, 200 and 250 ms. All times follow the new rule, and accounts come every 250 ms. `a_backlog_excuses_only_…` became `overload_doubles_the_price_…` | **The guard for crowded cores had been lost,** which was [a bug](bugs/busiest-worker-evicted-on-crowded-cores.md), and has two rows now. `false_alarms.rs` bounds 400 ms of starvation. The row of rotating complaints has no exact heir |
| Five unit tests in `replica/mod.rs`, `disk_probe.rs` and `load_meter.rs` | Tested `held_reviews` and `HELD_BY_DISK`, which are gone | Test `awaits_disk` and `DiskWait` | Accepted: they follow deleted code |
| `stalls.rs`, which is new | Missed its 600 ms twice. Once the rule was mended | For the other miss, it feeds the source as the fault begins, since sparse input left the link unused. Its limits are as first written | Accepted. It does not bound a link on which nothing waits |

The tests of protocol-6, wide-33, wide-34, wide-39, audit-65, waits-42, waits-43 and state-48 now pass, and left the known issues with their assertions unchanged, as the second reader confirmed.

### Fused stages, downloads, features and endpoints

| test | what changed, and why | second reader |
| --- | --- | --- |
| The fault case `lazy-copies` | It waits for `promotable`, which is computed as `protected` was, so its faults strike at the same moments. Its workload and assertions are the same. But its last wait is now met by new standbys alone, since [a rollback no longer starts before its files have come](lazy-copies.md#why-a-task-then-took-no-step-without-its-files) | Accepted, by reading |
| `test_a_source_that_had_not_begun_…` | With `latest` it expects the right output, where it expected a refusal, since a savepoint now has those offsets. A new case with `earliest` expects that refusal | As strict. A repeat after its third output could go unseen |
| `graphs`: `branches_keep_their_order_or_fail_…` | A `split` halves the records, since a fused `filter` no longer uses ranks up. The same assertions | As strict |
| `event_time`: `a_joins_great_bucket_…` | Its records have 1 KB, so that 10,000 are still 10,000 rows. The same assertions | As strict |
| `the_heads_of_a_queued_records_buckets_…`, now `the_rows_of_…` | It expects one row to be made, and none to be unforeseen, where it expected two and two | As strict |
| `a_self_describing_wrapper_leaves_no_trace`; the fuzzer `http_headers` | Only a call | As strict |
| `the_same_records_always_give_the_same_bytes`, of features | It compares with a pinned hash and not with the fixture, since busy keys now use sketches sooner. The fixture is still opened | As strict |
| `open_windows_are_shown_and_go_on_from_a_savepoint` | With a merge function it expects no row in the table `windows`, where it expected one. That row was a bug | As strict: the windows' values are asserted as before |
| `test_a_function_has_the_same_words_under_every_python` | It expects the words of the syntax tree, which are the old ones and `And`, and has one more case | Stricter |
| `etcd`: `a_full_etcd_shows_…`; `test_the_stages_that_go_by_event_time`; the fuzzer `legacies` | Each gains a fault, an assertion or stages, and loses nothing | Stricter, though the etcd test no longer goes on without a kill |
| The pacer's three tests; `a_log_needs_each_frame_…`; `two_workers_that_complain_of_each_other_…`; `any_messages_are_read_back_…`; the fuzzer `segments` | New signatures, with the same assertions | The pacer's have the same assertions. For the others, none |
| The simulator's seeds | They also have rounds without steps, and wrong forecasts of the next step. So each seed plays another run than before | As strict. A pinned seed may now play another run |
| The simulator's `check_spread` | It skips jobs with zones | Only new setups are exempt |
| `tarn-bench fleet --run` | A machine that is started again keeps that run's files, so a power loss there is no longer a lost disk too | The same checks, but **an easier fault**. Delete the folder to lose a disk |
| The simulator's `take_tolerable_hosts` | It shares its ending with the new regime for zones, with the same draws in the same order | As strict |
| `what_a_timer_gives_at_a_steps_end_…` | Its stage moved to a shared function. The same assertions | As strict |
| The campaign's Till and Tide | Half of Till's gateways are cut off before they die, since [a safeguard's removal went unnoticed](audit-of-serving.md#does-the-check-notice). Tide gains a dense form | Stricter |
| The command's test of shared imports | One more step, for [stale receipts](bugs/stale-receipts-of-a-shared-import.md) | Stricter |

### Edits, the console and gateways

| test | what changed, and why | second reader |
| --- | --- | --- |
| The gateway's new test of overload | After it failed, its bar fell from 75% to 67.5% of capacity, since its model answers only nine requests in ten | Sound. The old code fails either bar |
| The console's test of tokens | It has `--silence=2s` | Looser in timing. Every assertion is kept |
| `test_an_erasure_does_not_claim_keys_…` | A misspelt key replaces a quoted one, which is now refused | None |
| `await_state`, `delete_from`, and Protobuf's test types | One prints what it saw, one moved, and the types derive serde's traits | None |

## Since dd40b911

The second reader read the changes, and ran nothing.

### Tests that ask for less in some respect

| test | what changed, and why | second reader |
| --- | --- | --- |
| The features' `assert_within_error` and `assert_equal_to_a_query` | A late record's range may end early, and never late ([known-106](bugs/known-106-answers-from-the-future.md)) | Stricter above, but **looser below**, as the promise now is. A late record's answer may lack the last tenth of its lateness, or two seconds if that is more. Records in order are checked as before |
| `a_timeout_goes_on_through_a_takeover_…` | `a_call_that_has_waited_for_its_turn_…` replaces it ([rust-1](bugs/rust-1-false-timeouts.md)) | The old test asked for the bug. The new lower bound is stricter. It checks again that a second call is answered after the first has timed out |
| `a_retry_that_was_sent_in_time_…` | The retry waits in the input during the outage, of which there are 48 lengths ([edges-101](bugs/edges-101-forgotten-by-the-clock.md)) | Stricter for that order. The old order is in `a_retry_that_reaches_the_store_after_…`, which **asks for a dead letter in place of the first answer**. Neither allows a second scoring |
| The boundary's `a_record_whose_row_was_rounded_…` | It was expected to fail, and now passes ([boundary](bugs/boundary-old-and-rounded-rows.md)) | **It asks for less:** the record is set aside, and is skipped only with `--until`. It may still not be counted twice |
| The boundary's three tests of old records and rows | The same | The same assertions on **an easier case**, since every row is now known. Their old case is in `a_record_from_before_the_known_rows_…`, which asks that the record be set aside |

### The others

| test | what changed, and why | second reader |
| --- | --- | --- |
| `one_row_stands_for_only_one_of_two_equal_records_…` | It has the new interface, and is still expected to fail | It shows the same loss. Setting a twin aside would now satisfy it too |
| `a_flattened_id_that_could_be_text_or_a_number_…` | It moved from the decoder to the backfill's examiner, and passes ([backfill-1](bugs/backfill-1-silently-wrong-input.md)) | As strict for backfills. It adds a tagged enum, and checks the message |
| `a_second_answer_after_the_id_was_forgotten_…` | `a_second_answer_is_not_kept_…` replaces it, and passes. Its second answer comes ten seconds sooner, before the id is free | Not the same case alone. As strict with `another_sources_record_answers_no_request_…`, whose record comes for a free id, and `a_second_answer_goes_to_no_later_request_…` |
| `an_answer_that_comes_after_its_id_was_used_again_…` | The second request gets a fallback, and not 409 ([known-107](bugs/known-107-scored-despite-409.md)) | The old test asked for the bug. As strict: the only reply must be the second request's |
| `calls_in_steps_of` | Its messages have a fixed timestamp, which is now part of a call id ([tools-4](bugs/tools-4-a-call-id-came-again.md)) | As strict |
| `checkpoints.rs`, two tests of stops | The one that gave `--verify` gives no flag, and the other gives `--no-verify` ([known-103](bugs/known-103-stop-on-a-damaged-checkpoint.md)) | As strict: the same assertions |
| `edits.rs`, `check_erasure` | A worker that was away shows as a failure with other words ([known-120-absent](bugs/known-120-absent-disks.md)) | As strict. Exactly one of "done" and those words must be said, and no file may keep the key |
| `test_an_erasure_does_not_claim_keys_…` | It moved to `test_leftovers.py`, and passes | Stricter: both keys must be named rightly |
| `kafka/options.rs`, the case of GSSAPI | It expects the list of mechanisms, since no value is quoted ([guards-10](bugs/guards-10-joined-kafka-options.md)) | As strict, with three more cases |
| `a_fresh_start_deletes_…_wires_…` | Outlived wires must go, and live ones stay ([stores-1](bugs/stores-1-a-retired-run-wrote-on.md)) | The old test asked for the bug. As strict: it checks both |
| `a_rollout_takes_over_…` | The old coordinator is tried again while the new processes are down | Stricter |
| The backfill's test of sorting | Its keys have more parts, so its seed draws other rows | As strict |
| The layouts of bookmarks, pins, positions, tasks, the boundary, `reorder` and sorts | They are pinned anew for stored format 24. Those of formats 19 to 21 differ only in one type's path | As strict for format 24. Those of `reorder` and sorts now pin only a lineage's long form |
| The tests of text files, shares, migrations, edits, manifests and retention; the jobs `edited` and `velocity`; the bucket's relay; helpers in `savepoints.rs` | New signatures and fields, a feature's `meaning`, `unchanged_in`, and an ETag | As strict: the same assertions |

## Two tests of a verified upload

`a_refused_reading_is_not_taken_for_damage` and `an_object_that_goes_missing_as_it_is_read_back_is_sent_again` wanted a full scrub to succeed while the store refused every reading, which is stores-3.
Their store now refuses readings until the object has been written again. Their assertions are unchanged.

## With the fixes to time, types, formats and tables

Each second reader went by reading, and had not written the change.

| test | what changed, and why | second reader |
| --- | --- | --- |
| The fault case `shared-files` | Its first kill has no limit on bytes. It then waits for calm, and makes the old kills with the old limit ([the cause](bugs/shared-files-one-row-merged-half-a-task.md)) | The old case was partly wrong. **Not as strict:** that first demand is now among state-47's expected failures |
| `assert_deletions_are_forgotten` | It demanded known-110. A bound and a new test replace it | **Not as strict:** the bound has room for a leaked row for each deleted key, and the new test has no broadcast state |
| `a_record_that_is_later_than_the_lag_…` | It demands `null`, and not a count or a dead letter | The old test was not wrong. As strict against a wrong count, but it hid [fixes-401](bugs/fixes-401-none-without-a-loss.md) |
| The `timetz` case of clients-109 | It checks the row's text, with no server | **Not as strict:** nothing covers it from end to end |
| known-115's test | It waits for the error, since one writer may commit first | Accepted. It no longer demands a refusal before any row is written |
| `it_draws_branches_…`, `await_failure` | A stage's failure offers no `tarn recover` | The old tests pinned useless advice. The first is a little weaker, since its command is injected |
| `made_up_times_that_began_near_zero_…` | It demanded inputs-2 | As strict about the memo, and a new test demands the refusal |
| `test_an_edit_that_moves_a_dead_letters_line_…` | It demanded known-127-edit, and now changes the line's text | As strict |
| `any_value_comes_back_as_it_went`; `test_copies.py` | They demanded rust-7 and rust-3 | As strict |
| `test_saved_serving.py`; the boundary's twins; a lineage's test | They cover more | Stricter |
| `test_round_trips.py`, two tests | A `time` with a named zone must be refused | The old tests let a zone be lost. Stricter |
| The writer "spark" of `test_backfills.py`; two times in `test_savepoints.py` | The first writes no Arrow schema, as Spark does not. The others have a zone (clients-210, clients-224) | The old inputs relied on those bugs. The assertions are the same |
| The job `edited` | Its lookup's branch is keyed anew, as rust-16's refusal asks | No assertion changed |
| `a_transaction_that_reaches_a_topic_…` | It failed once on crowded cores, since its tool returns before the broker has deleted the topic. It now waits for that, and lets the commit meet the gap | None yet. The assertions are the same, and the cause was found by reading |

## With the fixes to evictions, limits, connectors and tools

Each second reader had not written the change.

| test | what changed, and why | second reader |
| --- | --- | --- |
| `pause-and-return` | Three workers and 100 KiB/s again. Its two-worker form is now `pause-and-count` | Word for word as at 72ae7e51. Together they are stricter than at 3acd9cf2 |
| `pause-and-count`, `local-recovery`, `power-all-in-place` | No allowance for compaction | Stricter than at 3acd9cf2. The last two still allow 50 bytes a record, where 72ae7e51 allowed none, though its counter left changes out |
| `shared-files` | The first kill has the limit again, with no wait for calm | Stricter than at 3acd9cf2. It has the load and the limit of 72ae7e51 |
| `lazy-copies`, `lazy-copies-no-store` | No wait for the preload's merges | Stricter than at 3acd9cf2. Not in 72ae7e51 |
| `force_rollback` | Survivors' local copies are emptied under them again | Word for word as at 72ae7e51. A different fault from 3acd9cf2's, which destroyed every worker and had one try, not three |
| The fault cases' count of downloads | A task whose checkpoint has no files counts as downloaded | Slightly easier than at 3acd9cf2, and rightly: such a task has nothing to fetch. One that comes from local files still fails, as at 72ae7e51 |
| The console's test of tokens | No `--silence=2s` | As at 72ae7e51. Stricter than at 3acd9cf2 |
| The gateway's overload | Unchanged. Its first bar is back beside it, as an expected failure at one load of nine | As at 3acd9cf2. Not in 72ae7e51. The first bar is not met |
| `a_worker_that_returns_is_always_sent_only_what_has_changed`, `so_is_one_whose_state_fits_in_memory` | They must pass, with the same fiftieth, and fail if no compaction came. `rejoin` offers the local copy, as a worker does | Stricter than at 3acd9cf2. They bring back what 72ae7e51 promised |
| `a_local_copy_of_another_history_is_not_taken` | Back, with every row checked | Stricter than at 3acd9cf2. It tests the store, where 72ae7e51 tested the worker's index of copies |
| `rows_that_a_step_only_walks_over_need_not_fit_in_memory` | It calls `read`, checks the values and must pass. Its old body stays as an expected failure | Stricter than at 3acd9cf2. Not in 72ae7e51 |
| `records_hardly_wait_for_new_standbys` | Ten seeds in place of one, still expected to fail | A stricter demand than at 3acd9cf2, but it guards nothing while it fails. Not in 72ae7e51 |
| `a_replay_keeps_to_its_limit_though_the_frontier_was_lost_with_the_leader` | Moved unchanged, and must pass | Stricter than at 3acd9cf2. Not in 72ae7e51 |
| The seeds of protocol-15 and protocol-16 | They must pass. They play other runs now, so each bug also has a scenario | Stricter than at 3acd9cf2. Not in 72ae7e51 |
| The seeds of protocol-14 | The same four must pass, beside a new scenario | Stricter than at 3acd9cf2. Not in 72ae7e51 |
| `a_last_copy_that_is_cut_off_is_given_up_though_the_leader_changes_every_two_seconds` | It must pass, for each fault and two intervals | Stricter than at 3acd9cf2. Not in 72ae7e51 |
| `whatever_the_tallies_a_new_leader_waits_as_long_as_for_a_silent_worker`, and the two tests that use `relapsed` | 20 brief leaders in place of 40, so a fault of 60 s in place of 120 s | **Easier than at both.** They forbade the very rollback that the test above demands. By reckoning 60 s still exceeds the tally's 44 s, so they still test their rule, which now holds only up to 74 s |
| The simulator's `mute` | It lets a dead worker's resets through to its peers | As at both: the death is believed at once, as it was. These tests do not cover a death that peers miss |
| The health tests' `observe` | Every worker reports the reset link of one that dies | The same assertions as at 3acd9cf2, given the evidence that the new rule needs. Not compared with 72ae7e51 |
| `a_fault_that_ends_just_after_it_has_cost_a_takeover_costs_no_second`, and `fleet` in `noise.rs` | A helper was factored out | As at 3acd9cf2. The first still allows evictions that 72ae7e51 did not, which four new expected failures show |
| The simulator's `crash` | It also resets the links to peers, as a kernel does | No assertion changed since 3acd9cf2 |
| The simulator's folds | Once in 32 snapshots again, not 128. A worker that returns within 90 s of a fold no longer counts as copied whole | More folds than at 3acd9cf2, but an easier count: the model lacks the real trail's limit of a quarter. 72ae7e51 had no such model |
| `a_worker_whose_files_have_all_been_merged_away_meanwhile_copies_the_task_whole_only_after_minutes` | Only changes after 130 checkpoints, and a whole copy after 700 | Stricter than at 3acd9cf2: it covers both ways. 72ae7e51 had no such model |
| `a_transaction_that_reaches_a_topic_…` | It waits until the topic is gone, and lets the commit meet the gap, since it had failed once | Narrower. The assertions are the same, but the order that it left out, in which the commit first finds the new topic, was a real bug. That is now fixed, and `nor_is_one_that_follows_a_quiet_spell_…` has it, though with no prepared transaction |
| `a_message_that_was_made_before_its_topic_was_tightened_…` | No longer expected to fail. A later message must arrive too | Stricter |
| `a_compressed_message_is_judged_alike_in_any_order_…` | No longer expected to fail. It calls the new verdict for messages with hash maps | Weaker. That verdict passes every such message, so the loop cannot fail, and nothing shows that a sink's stage asks for it. `refused.rs` covers the writer's half |
| `a_sink_notices_that_its_own_topic_has_lost_its_end_…` | Its body is shared with a new test, and first writes to the ledger, as a job does | As strict |
| `a_triggers_error_is_its_records_unless_…` | Three more codes must refuse their records | Stricter |
| `writers_of_a_keyed_stream_may_not_race_for_a_row` | Notes have replaced samples. One shared row must be refused, by new writers, twice, and within one commit | Stricter |
| `measure_upserts`; the PostgreSQL fixture; the proxy of `slow.rs` | They follow the new header and fields, and the proxy has one more pace | No assertion changed |
| `test_a_replay_fails_by_name_if_its_input_ends_short` | Its set-up is shared, and its second start has the default checkpoint interval | As strict |
| `test_a_replay_names_an_input_that_has_other_messages`; `test_a_race_for_a_row_is_not_forgotten_at_a_restart` | No longer expected to fail. They also demand that `tarn recover` works, and the second that the failure is a new one | Stricter |
| `test_no_record_is_refused_for_sharing_a_transactions_time`; `test_a_trigger_may_refuse_a_record_with_any_code` | No longer expected to fail | As strict. Despite the second's name, eight codes still ask for another try |
| Two tables of cases in `test_postgres.py` | Each has a `timetz` more | Stricter |
| `a_charge_has_one_id_whichever_record_releases_it` | This expected failure compared two separate runs, which no waiting can make agree. `test_a_rollback_changes_no_key_…` kills real workers instead | The reason is sound, but the new test is narrower: it has a `flat_map`, and not two streams that meet in a `process` |
| `a_flat_map_more_changes_no_id` | It became `nor_does_a_flat_map_a_stage_with_state_or_a_merge`, which must pass | Stricter |
| Three expected failures of `serving.rs` (record-203, record-211, record-212) | They must pass, with the same bodies | Stricter |
| `a_retry_that_was_sent_in_time_…` | The retry is also stored after the standstill | Stricter |
| `a_retry_that_reaches_the_store_after_its_id_was_forgotten_…` | Its time passes in steps, since one jump now counts as an outage, after which the id is kept | As strict. The row above has the jump |
| `assert_only_stamps_are_left` and `the_last_deletions_are_remembered_…`, in `tables.rs` | Rows are counted to within two, after a rescale to one task. The second has broadcast state too, and so twice the rows | Stricter, except that a leaked row which a rescale drops would not show |
| `the_key_that_a_dead_letter_shows_waits_five_seconds_…` | A second key has a dead letter, and a step precedes the restart. A stable sort by key keeps each key's order | Stricter |
| `test_a_gap_in_another_keys_input_is_waited_for_longer` | It has two more keys, and checks the waits to the second | Stricter |
| The service of `http.rs` | It has two more paths | No assertion changed |
| `so_it_does_once_the_outputs_have_forgotten_its_producer` | It is new. Its first form also let the transactional id expire, and that half is now an expected failure | Narrower than its first form, and what it leaves out is marked as open (clients-101) |
| `boundary/tests.rs`: four tests in `known_issues` | Those of dd40b911 are back, as expected failures. | As strict: the same edge, records and demands. Only "set aside" counts as the expected failure, so a loss or a double count fails them. |
| `a_reader_sees_a_locked_job_and_is_asked_for_the_admin_token_to_kill_a_worker` | It has lost the `--silence=2s` that an earlier change had added. | Stricter. |
| `test_a_null_at_the_end_of_a_file_of_one_column_is_not_lost`, now `test_a_row_of_nulls_is_not_lost` | It was an expected failure that asked for the null with no flag. It now asks for a refusal, and for the null under `--null ''`, with one column and with two. | As strict against loss. It asks for less in one way: the file is no longer read without a flag. |
| `test_a_deletion_whose_null_is_left_out_takes_no_other_column`, now `test_a_deletion_whose_null_is_left_out_is_one` | An expected failure that now passes, with two types and two files. | Stricter: the old case is among the four. |
| `test_a_databases_text_format_with_one_column_is_not_misread` | It became a case of `test_a_cell_with_two_readings_is_refused`. | Stricter: the same file, and the refusal must name its cause. |
| `test_a_cell_is_read_as_it_was_meant` | The case of an optional text with a blank last line is split in two: without that line, and with a type that takes no null. There are more cases. | As strict for the cells. The old case itself is now refused, on purpose, since it contradicted clients-214's test. That is a cost of the fix. |
| `test_edits.py`: a `Card` in a `MutableSequence` | Its `deque` must now have its field's `maxlen`. | As strict. The old result was the bug. |
| `test_a_task_that_is_given_up_gets_the_broadcast_state_of_the_others` | Its recovery moved into a helper. | The same steps and assertions. |
| `test_a_job_that_was_not_stopped_refuses_another_type_of_state` | A second hint. | Stricter. |
| `test_another_type_is_refused_and_the_same_is_found` | One more case, for unhinted broadcast keys. Its helper takes a version, which is as before by default. | Stricter. |
| `test_after_a_restart_a_backlog_counts_from_the_start_and_nobody_is_said_to_have_died` | A second stream, and an assertion on the latency. | Stricter. |
| `test_a_time_with_a_named_zone_is_exported_as_its_instant` | Two more times, one of them as format 24 exported it. | Stricter: the same rows as before are put in format 23's form. |
| `a_type_whose_writer_loses_a_part_is_refused` | One more case, a list that is cut short. | Stricter. |
| `cli/transport.rs` | The helper that connects is split in two. | The same. |
| `task/tests.rs`, `sliding/tests.rs`, `fuzz/rows.rs` | Each `Legacy` has the new field `is_same_code: true`. | The same: their equal versions meant that before. |
| The jobs `tally.rs` and `watched.py` | An option that is off by default, and one more stream. | The same for the tests that had them. |
| `a_compressed_message_is_judged_alike_…`, again | It finds a map that fits in one order only, and a step must pass both | [See below](#a-second-reading-at-52b77b7e) |
| `upgrades_in_a_row_keep_…` | Its last start goes back to replaced code after a crash, and so gives `--downgrade` (admin-303) | The old test asked for the bug. The assertions are the same |
| The fault case `zombie` | It failed once, since no ledger write was in flight. Its five attempts now cover that too | The same three refusals are demanded, but the last has five chances. The cause was found by reading, and no second attempt has been seen |
| The fault case `savepoints` | It splices the shadows' output by hand, which the job cannot know. It now demands admin-302's refusal, and consents | Stricter, and the checks of output are the same |

## A second reading at 52b77b7e

The reader had written none of these, compared each with dd40b911 and 72ae7e51, and went by reading. No fault was planted.

| test | against dd40b911 | against 72ae7e51 | what is lost |
| --- | --- | --- | --- |
| The fault case `savepoints` | Stricter. It has the same kills and the same checker, and must now also be refused, in the words for a gap | Not there | Nothing that was right. Its last start no longer goes by `--yes` alone, which was [admin-302](bugs/admin-302-a-shadow-had-read-further.md) |
| `a_compressed_message_is_judged_alike_…` | Stricter. It must pass, it asserts that some map fits in one order only, and a verdict that went by compression would fail it. A message that is too large uncompressed must still be refused | Not there | The old form called the verdict that every step used. The new one calls `refusal_in_any_order`, and **no test shows that a sink's stage chooses that one** for a hash map. Nor does any have a topic whose codec is not the sink's, or a message over 64 MiB |
| `upgrades_in_a_row_keep_…` | As strict: the same upgrades, crash and 5,000 counts | The same | That replaced code resumes a crashed job unasked, which was admin-303. `a_launchers_command_from_before_an_upgrade_…` demands the refusal, and the changelog has the step |
| `successors.rs` | It is new, and no assertion has left it since | Not there | Nothing. But three of its tests ask less than they could. `an_import_is_refused_in_an_upgrade_and_is_made_…` ends at the request for consent, so its import is never made. `a_former_parallelism_…` and `an_upgrade_does_not_choose_…` wait for the last record, and check no counts |
| The fault case `zombie` | **Slightly looser.** The fault, the three refusals and the checker are the same, and there are still five attempts in all. But the refused log may now come from any attempt | The same, since the case was equal in both | A rollback that counts a zombie's log only now and then would pass. One that *used* such a log is still judged by the checker, in every attempt. The old form was wrong to count on a ledger write being on its way |
| `whatever_the_tallies_…` and the two tests that use `relapsed` | **Looser:** 60 s of brief leaders, not 120 | The same | That such leaders never roll back, which the fix of a stall gave up on purpose: they now do at a tally of 74 s. All three also need the tally to pass 44 s, or they pass idly. 120 s made that plain. 60 s does so narrowly, since elections are not counted, and **nothing asserts it** |
| The simulator's count of whole copies | **Looser** for a worker that returns within 90 s of a fold, which no longer counts. Folds are four times as frequent, and the old case of 130 checkpoints now expects no whole copy | **Looser.** There a test counted the snapshots that the worker asked for, and allowed none | The model sends every row either way, and only classes the copy. So these scenarios show that a worker gets its former tasks, and not what it is sent. That rests on `copies.rs` and `pause-and-return`. The model has neither the trail's limit of a quarter nor a short disk. A unit test in `trail.rs` has that limit |
| `a_charge_has_one_id_whichever_record_releases_it`, replaced by `test_a_rollback_changes_no_key_…` | In neither. Against the form that it replaced, it is stricter in that it must pass, on real processes, and **narrower** | Not there | Two streams that meet in a `process`, and Rust. record-204 still names that case as open, and its expected failure has only the case of chance. The old test could never pass, since it compared two separate runs |
| Features' `assert_within_error` and `assert_equal_to_a_query` | Stricter above and **looser below**, by exactly the bound in `features.md`. For ranges of a minute or more, the end's whole allowance is narrower than it was | Not there | That a late record's answer has *every* earlier record near its end, which the fix of known-106 gave up. The Rust test is also looser than the promise: a late record's own value need not be in its sum, extremes, distinct count or quantile. The Python test demands that |
| The four safeguards that `taking_away_any_safeguard_…` leaves out | Unchanged | As strict. All four belong to local finality, which is newer, and every older safeguard that still exists must make a seed fail | Each has a scenario that passes with it and fails without it. Three demand the kind of failure, and that of `SinkSeal` takes any panic. Only those stories test them, and no random faults |
| The drills | Unchanged | **Looser.** Four have shorter or other stalls, and the safeguards `SecondWitness`, `ColdBacklog` and `FollowSuspicions` have gone | That those stalls cost no eviction, which is [known-133](bugs/known-133-an-eviction-spends-the-tolerance.md). Three of the old demands are expected failures in `false_alarms.rs`, at fixed lengths. **That of `cold_backlog` is not:** `waits.rs` demands exactly one eviction for it. `late_answers_again_and_again` is tied to no safeguard |

So some tests are still weaker than at 72ae7e51: the drills, the three of `troubles.rs`, the count of whole copies and, slightly, `zombie`.

## With the fixes since 52b77b7e

- cli/successors.rs, after the second reading: `a_former_parallelism_…` and `an_upgrade_does_not_choose_…` also check every count. `an_import_is_refused_in_an_upgrade_and_is_made_once_…` never made the import, and is renamed `…_and_asks_for_consent_once_…`.
- scenarios/troubles.rs: the new `twenty_brief_leaders_leave_a_tally_that_the_next_acts_on` is the control that the second reading asked for.
- `cold_backlog` gets no expected failure: a test in waits.rs demands the opposite, so one of the two would always have to fail.
- `upgrades_in_a_row_…` and faults `zombie` are unchanged.
- Expected failures that are now ordinary: `timers_come_first_after_two_stalls_with_one_step_between` (unchanged), `test_a_sort_on_another_branch_…` (unchanged). Each bug has a new, narrower expected failure.
- `test_a_post_that_is_answered_with_nothing_is_sent_once` has a line end as a second case.
- features/tests.rs: `assert_within_error` is stricter (a late record's own value must count). `a_late_record_counts_a_bucket_…` shares its setup with admin-201's expected failure; same assertion.
- test_call_ids.py has the case of two streams that meet again, as an ordinary test under a rollback.
- serving.rs: `a_timer_that_sets_itself_again_may_answer_…` shares its job with record-211's expected failure; same steps and assertion.
- `kafka/deposed.rs`: the set-up of its test is a function, shared with an expected failure. Same assertions.
- `test_postgres.py`, `test_a_race_for_a_row_is_not_forgotten_at_a_restart`: waits for a failure after a later *rollback*, not a later epoch. It failed once with "state is rolling back" at `tarn recover`; by reading, a new leader shows the old failure in a new epoch first. Stricter.
- `scripts/servers.d/postgres.sh` also takes a standby for ready.
- test_backfill_boundary.py, test_each_record_is_counted_once_…: messages now have the card as their key. Without one, its sales (no id, two tasks) are now set aside on purpose (boundary-twins). Its assertions are unchanged.
- boundary/tests.rs: the expected failure one_row_stands_for_… is replaced by the real-process test_one_row_does_not_stand_for_two_equal_records (the backfill no longer says `Unlikely` without an id). fates_of_twins now has its record before the ragged end, which is stricter.
- test_going_back.py, …refuses_another_type_of_broadcast_key: expected failure turned into a test, which also checks the error.
- test_changed_hints.py: the expected failure of fixes-704 changed the version and the function, so it was not unchanged code. It stays as it was, as test_so_may_a_later_version ("mixed keys"). Its name went to a new test with the same job.
- test_edits.py: the expected failure of admin-308 called the inner parser. It is now a test of Job._parse_value, for a collection and for broadcast state.
- test_imports.py, …catch_up_with_its_shadow…: has a second case. The first is unchanged.
- `cli/saved`: the stored formats [take turns](bugs/ci-401-saved-jobs-stalled-the-disk.md), with the same assertions and limits.
- `test_imports.py`, `…catch_up_with_its_shadow…`: a third case is expected to fail (fixes-1003). The assertion goes through `expect`, and asks the same.
- `cli/resuming.rs`, `input_that_kafka_has_compacted_…`: it takes either of the two refusals that compaction can cause, depending on how the visits fell into steps. Its later assertions are the same.

## Made strict again

A review of 519d9e4a listed the tests that were weaker than at 72ae7e51 or dd40b911. These are the changes, by their author's account.

| test | what it demands now |
| --- | --- |
| The drills, `waits.rs`, `corners.rs`, `links.rs`, `health/tests.rs` | Every old demand that [known-133](bugs/known-133-an-eviction-spends-the-tolerance.md) breaks is an expected failure: five more in `waits.rs`, with those of `corners.rs` and the drill `cold_backlog`, one more in `false_alarms.rs`, and ten rows of the health table in one test. The drills' demands have fixed lengths, and are no longer drawn |
| `troubles.rs`, three tests | 24 brief leaders, which is the most that the rule of 74 s allows: all three fail with 25. With 40 the job must roll back exactly once. That 40 cost no rollback was given up on purpose, for [a stall](bugs/restless-leaders.md) |
| `a_call_that_has_waited_for_its_turn_…` | The call must time out after one timeout, and before two. The timeout is 6 s, as it was at dd40b911, so that a stall does not use up the margin |
| `input_that_kafka_has_compacted_…` | Its visits come in one batch, and it takes one refusal only. `so_does_a_step_whose_last_message_…` splits them, and demands the other. `await_failure` is told which advice to expect |
| `assert_only_stamps_are_left` | Rows other than timers' are counted exactly, before any rescale and after two. The timers' rows depend on where the cuts fell, and keep their bound |
| `local-recovery`, `power-all-in-place` | As many standbys must return as there were, exactly. Each also restarts with its input paused, when no more than 32 KiB may be sent. **That is not the old 0:** every standby is now sent the list of its task's files, which came to 10,999 bytes. The first form demanded 0, and was wrong for that reason |
| `downloads`, in the fault suite | An empty checkpoint counts as a download only for a task that has none of the four stages which keep rows for good |
| `it_draws_branches_…` | The offer of `tarn recover` comes of a real loss, that of the checkpoint and of every worker. Nothing is injected |
| `a_copy_that_another_history_left_…` | It is back, in `local_copies.rs`: a new process takes the copy that it finds for its own list, and not for another list of the same tick |

These are still weaker:

| test | why |
| --- | --- |
| The fault case `zombie` | Unchanged, and no attempt was run. By reading, the write that a cut holds has steps that the standbys have too. The next is sent only once that one is answered, by when the zombie may have heard of its takeover |
| The simulator's whole copies | Unchanged. A simulated task has 18 rows or so, which all change within seconds, so under the trail's limit of a quarter every copy would be whole. The model first needs many rows that never change. `pause-and-count` and `copies.rs` count the bytes of real copies |
| Seed 370,032 | Unchanged. One seed in a million showed its bug, and each change of the protocol draws the runs anew. `a_rollback_forgets_a_frontier_that_no_reader_saw` holds the case |
| `heaps.rs` | Its design has gone. It tested the trimming of glibc's heaps, which RocksDB used, and no job keeps its state there now. The campaign's check of P32 has the 12 MiB, for whole workers, but `make test` does not run it |

## With the end of the guesses, since 519d9e4a

Each part begins with its author's account of the changes. Its verdict is that of a second reader, who wrote none of that part.

### Calls

| test | what changed, and why | the author's view |
| --- | --- | --- |
| `call_ids.rs`: `a_renamed_stage_changes_no_id_of_its_second_results` (expected failure) | Replaced by `each_name_has_one_id_whatever_way_its_record_takes_and_no_write_without_one_is_made` in `call_names.rs` | The heir must pass, renames every stage, and also demands that the unnamed write is refused |
| `call_ids.rs`, the rest; every other test `Service` but those of `asks.rs` and Loom | They declare `only_reads` as true | The assertions are unchanged. A write after `flat_map` or state no longer has a derived id, and a read still has the same one. Real-process jobs that had a lookup after state (`saved.rs`, `edited.rs` and others) no longer wait, so the wait is now covered by `test_charges.py`, `test_call_ids.py`, `asks.rs` and Loom |
| `test_call_ids.py`: the two rollback tests | Their lookups have `id=` | Same assertions. With a name the key cannot change, so `test_charges.py` checks the amount as well, which only the wait keeps |
| `test_call_ids.py`: `test_nor_does_mending_a_job_that_has_failed` | It must pass. The mend no longer changes the padding | That change made chance choose otherwise. Those steps are now replayed, so it would be refused as a replay that differs. `call_names.rs` covers other padding |
| `test_call_ids.py`: `test_copies_of_a_savepoints_timer_have_keys_of_their_own` | The lookup is `read_only` | It checks derived ids of timers, which only reads have now. Same assertions |
| `test_outages.py` | It must pass. The reading branch is gone, and it waits for the output instead of sleeping | Stricter: no other output has the sink commit |
| `test_conflicts.py`: `..._is_doubted_after_a_crash` and the expected failure of clients-405 | They demanded opposite things of a record sent after a crash. Now it must get its 409 at once. Doubt is tested for a call that the crash cut off, and after an import | The excuse for moved workers is gone from the first test |
| `test_lookups.py`: `test_a_number_that_was_cut_off_is_asked_for_again` (expected failure) | It pins the contract | It is a contract now |
| `examples/python/test_rides.py` | A line number in an error | The example grew |

**Verdict,** by reading. The tests of outages and conflicts are stricter, and those of rollbacks and timers keep their assertions. The two expected failures of record-204 and record-205 now pass only with a named write, and the first no longer changes its padding. So they ask less of an unnamed write, which is refused instead. The test of clients-308 now demands the opposite of what it did, as its contract says.

### Endpoints

| test | what changed, and why | the author's view |
| --- | --- | --- |
| `requests_that_wait_in_the_store_keep_their_order` (expected failure) | Became `each_key_gets_its_requests_in_the_order_of_the_store_among_retries_and_refusals` | It demands the same order, over 16 seeds with faults and rescales |
| `either_of_two_recurring_timers_may_answer_…` (expected failure) | Became `each_of_several_recurring_timers_may_answer_…` | The same, for two to four timers |
| `test_a_retry_is_known_after_an_upgrade_has_made_its_id_a_uuid` (expected failure) | Became `test_an_upgrade_may_change_the_type_of_the_id_unless_either_rewrites_it` | That upgrade is now refused. For each pair of eight types it demands a refusal or the same answer, and says which |
| `a_request_that_a_stage_keeps_for_a_quarter_of_an_hour_is_scored_once` (expected failure) | Renamed, to say that its caller is silent | Its body is the same |
| `a_job_whose_time_is_left_ahead_by_a_clock_that_was_wrong_says_so` | Became `a_job_fails_once_the_clocks_that_moved_its_time_have_gone_back_and_a_restart_mends_it` and `clocks_that_only_fall_behind_give_a_warning` | The first demands a failure where a warning would do, under a new leader. The second still demands the warning |
| The expected failures of second answers, clients-101 and known-115 (two) | Each passes, and asserts what the contract says | They have the same steps. That of clients-101 now also checks the cases after the one at which it used to panic |

**Verdict,** by reading. The heirs for order, recurring timers and clocks are stricter, and the renamed expected failure has its old body. The test of second answers now demands the opposite of what it did, as its contract says. The Python tests of ids, clients-101 and known-115 were not read again.

### Backlogs

- `a_record_that_comes_after_its_key_was_removed_as_idle_gets_no_value_that_lacks_history` left `known_issues`. It is now seeded, over many keys with faults and rescales, and demands the exact count or, for a late record only, `None`.
- admin-201's expected failure `a_late_record_counts_only_the_earlier_part_of_such_a_bucket` is replaced by the contract's test, which bounds the error both ways.

**Verdict.** 693cd0a0 had eased the new `a_backlog_gets_the_features_that_it_would_have_had_live` to 0.5% of wrong answers for odd seeds. That was not as strict, and was not needed: it again allows none, with the same seeds and workload.
Of 24 more odd seeds, one (41) had 2 wrong answers in 1,500, which is among the known issues. By reading, the first of the two changes above is stricter. The second allows an error that the expected failure forbade, up to the bound of its contract.

### Time

| test | what changed, and why | the author's view |
| --- | --- | --- |
| `time_units::made_up_times_that_began_near_zero_...` | The stepping stone is gone, and the job says `made_up_times()` | It leaps from 6 to the present again, as at dd40b911 |
| The six other tests of `time_units.rs`, and its expected failure | Replaced by `every_day_in_another_unit_is_refused_...` | They pinned the guesses. The new one sends each day from 1974 to 2099 in both units, after stand-ins, crashes and rescales, and demands that all are refused, and that none is with the line |
| `time_zones::a_day_has_the_records_of_one_date_...`, `examples/fraud/src/tests.rs` | Their jobs say `made_up_times()` | They have times in January 1970. No assertion changed |
| The tutorial's tests | Real times in place of seconds 70 to 200 | The same window, at another date |
| `precedence::known_issues::timers_come_first_after_five_stalls_...` | Removed; `jobs/overdue.rs` is its heir | It asked the choice of steps for an order that the stage now keeps in any step. The heir asserts that order itself |
| `deposed::known_issues::a_quiet_partition_is_still_fetched_...` | Now passes, with other assertions | It asked for any answer within 5 s, and "nothing more" would have been a wrong one. Now a message must be delivered, and the partition must not be called quiet |
| `test_stopping_timers.py`, `test_idleness.py` | The first gains the shape `timer-first` and a stop of a task that cannot keep up. The second gains record-402 | Stricter. All three fail on 519d9e4a |

**Verdict.** `time_units.rs`, the heir in `deposed.rs` and `jobs/overdue.rs` are stricter. The last had no record from an earlier stage's timer, so `python/tests/test_overdue_timers.py` adds that, and fails on 519d9e4a.
`time_zones` and `examples/fraud` are as strict. So are the tutorial's tests, which demand the same window at another date.

### Backfills and starts

- `test_each_record_is_counted_once_or_is_set_aside_if_its_row_was_rounded`: its messages have no keys again. It runs at a parallelism of 1 and 3, with twins and a writer that changes case. Its streams with no id now need a declaration, so they have moved to `test_each_record_with_no_id_is_counted_once_or_is_set_aside_under_until`, also keyless. Both demand the exact fate of every record.
- `test_one_row_does_not_stand_for_two_equal_records`: the form with no flag expected two dead letters, and now expects the backfill's refusal. The form with `--until` is as it was.
- `boundary::tests`: `equal_records_that_different_tasks_may_read_are_set_aside` is replaced by `with_neither_an_id_nor_until_every_record_among_the_rows_is_set_aside`, which sets more aside. The sample payments have an id. `a_new_field_..._a_lost_one_is_noticed` is now about a lost id. The four expected failures are gone: they asked for guesses, and the contracts' tests assert "set aside" for the same records. The test of the guess of an id went with that code.
- `test_a_job_must_catch_up_with_its_shadow_...` (three cases, one an expected failure) is now `test_a_job_is_asked_about_a_gap_...`. It has the names of the case that failed, the original's and the job's own savepoints, and a failed import.
- `test_other_code_at_the_same_version_...` is no longer an expected failure, and also runs after a stop, and with keys of the same type.
- `test_forgetting.py`'s backfill has `--no-overlap`, since its rows have no id. It reads only the savepoint's tables.
- `a_kill_leaves_no_result_no_process_and_no_temporary_file`: its hanging payment shared the id 0 with another row, which is now refused. It has the id 5000.

**Verdict.** The test of each record's fate, the heir of the twins' unit test, the test of gaps, the hanging payment's id and `test_forgetting.py` are as strict or stricter. The refusal in `test_one_row_does_not_stand_for_two_equal_records` loses nothing.
`a_new_field_…` no longer covers a lost field that is not the id, which no longer decides a skip. The four deleted expected failures asked for guesses.

Three tests had pinned a loss, and the second reader changed them: `a_record_whose_row_was_rounded_is_set_aside`, `a_record_whose_row_was_rounded_up_to_until_is_not_lost` and `test_each_record_with_no_id_is_counted_once_or_is_set_aside_under_until`.
They now expect a record that only resembles a row to be set aside, where it was skipped, and still demand each record's exact fate. By another's reading, all three are as exact as before.

### Values

- `test_folds.py` is rewritten. Its cases that kept a text or `None`-started value by giving `None` asserted the ambiguity that is now stopped; they are now asserted to stop with the remedy. The others, and the former expected failure, are compared with plain Python in all four kinds of window. Stricter.
- `test_a_job_can_make_a_tombstone_of_a_message_whose_value_is_null` (fixes-903) now declares `null=`, and runs with both values. The undeclared form is asserted to stop in `test_nulls.py`.
- `test_known_issues_a_value_of_null_...` passes with `null=tarn.NULL`, and lost its mark.
- Rust's two expected failures of rust-4 and rust-6 are among the cases of `in_self_describing_just_the_values_that_would_change_are_stopped`. Two new expected failures stand for what is left. The expected failure of inputs-3 became `without_a_registry_each_schema_id_is_read_...`.
- `it_is_no_difference_whether_a_struct_is_shared_or_owned`: its untagged `Plan` has a handwritten `PartialEq` that goes by the route, since its second variant comes back as its first. With a derived one it is now stopped, as rust-6 demands.
- `types_with_decoders_of_their_own_...`: its `BinaryHeap`, which has no equality, is in a newtype that has.
- Other tests only derive `PartialEq`, or say `one_type` or `ids`.

**Verdict.** `test_folds.py` is stricter. But against its author's account, it had dropped the cases that start with `None` and keep their value by giving `None`. They are back, and are asserted to stop.
The test of fixes-903 and `types_with_decoders_…` are as strict, and Python's tests of Protobuf are stricter. `it_is_no_difference_…` keeps its assertions, but its handwritten equality excuses the change of variant that rust-6 now stops.

### The console

- `migration/tests.rs`: its helper strips both fields that format 19's progress lacked, not one. The assertions are the same.
- `python/tests/test_figures.py`: the test that a backlog "counts from the start" after a restart pinned console-21. Its successor requires the true age to within a second at every poll, through a restart, an upgrade and a takeover.
- `python/tests/test_lag.py` reads `lag_ms` as optional. It waits for the same values.
- `status/hot_keys.rs`: the unit test of the even split of a queue went with that code. Its successor requires the exact share at three widths.
- `queryable.rs`: the unit test of parsing moved to `spelling/tests.rs`, with all readings. Bytes that are text are now understood as `"ab"`, not `[97,98]`.

**Verdict,** by reading. `test_figures.py` is stricter: it bounds the lag from both sides, also after a kill. `test_lag.py` and `migration/tests.rs` are as strict. The browser's test of `tarn recover` now loses real state where it forged an answer, which is stricter. The two unit tests that moved were not read again.

### The tests that were made strict again

A second reader went through [those changes](#made-strict-again) by reading, and ran none. The changes to `local-recovery` and `power-all-in-place` came later. By reading they are stricter, but for a floor of 32 KiB under the bytes that may be sent.

| test | verdict |
| --- | --- |
| `a_call_that_has_waited_for_its_turn_…` | Stricter than at 519d9e4a. The 6 s is the lookup's own timeout, and the upper bound of two timeouts is new |
| `input_that_kafka_has_compacted_…`, `so_does_a_step_whose_last_message_…` | Stricter. Each demands one refusal, and the caller says what advice to expect |
| `assert_only_stamps_are_left` | Stricter. It counts exactly, before and after the rescales |
| `troubles.rs` | Stricter than at 519d9e4a, with 24 leaders in place of 20. It is still weaker than before eda73003, which demanded no rollback under 40 |
| known-133's five expected failures in `waits.rs` | They have the steps and demands of 72ae7e51. Those with loops stop at their first failing case, so they do not show that the later ones fail |
| Those in `false_alarms.rs` and `health/tests.rs` | They only add demands. Their figures were not matched against the old drills. The last fails as expected while any one of its ten timetables evicts, so it would not notice a change in the others |

### After the second readings

Neither of these has had a second reading.

- The fault case `savepoints` reads the id that consents from the refusal's new words.
- The console's test of markup finds the vertex with the hot key by its stage, and no longer by its number.
- In `test_tombstones.py`, a stopped job that may have missed a deletion must now [load its table again](reloading-tables.md) by itself, where the test demanded a refusal. A new test has that refusal and the way on by `discard`, for a table that was edited by hand. The expected failure "only updates" now kills its job, since a stopped one passes.
- Two proxies of Kafka's tests allow for [the bytes that prod an overdue connection](overdue-requests.md). That of `slow.rs` took any byte for the end of a connection, and the saboteur took it for part of the request before. No assertion changed.

### Adapted reproducers

The reproducers are kept outside the repository. These need a declaration now, and so have adapted copies. Their bugs' pages say so too.

| reproducers | what the copy changes |
| --- | --- |
| known-116 | It demands the job's failure and then the true time after a restart, where the original took a warning |
| known-111, boundary, boundary-twins | Their backfills declare a boundary |
| rust-4, rust-6, and those that share their program | The types in `SelfDescribing` derive `PartialEq` |
| rust-15 | Its lookup is `read_only` |
| The Rust jobs of the groups stores and storm, and the mixed job of the group rust | Their services say `only_reads` |
| The job of the group stress | It names its write, with `lookup_with_id` |

All but the job of the group stress ran once at 17725928, which lacks the second readers' fixes. Of the 185 earlier reproducers, 183 were right and none showed its bug, and all 185 controls passed.
Those of known-115 and known-120-absent could not tell, since each meets an error that it does not expect: the job stops at two writers that race, and the erasure names a disk that is out of reach.
The eight later reproducers of wrong answers were right. Seven of their controls passed, and that of skeptic-1 is now refused, since it writes after a stage with state and names no call.

## With lost packets and the rest before a hand-back

These have had a second reading, which narrowed the change to the deadline.

| test | change | why it is as strict |
| --- | --- | --- |
| `pause_and_return` in `returning.rs` | It waits 65 s for the worker's tasks, and not 30 | The worker now [rests for a minute](hand-backs.md#the-rest). `hand_backs.rs` bounds that time on both sides |
| The new fault case `lost-packets` | A handover no longer counts as another worker's blame | It is no eviction. Every takeover must still name the victim. A second reading agreed |
| The drill `one_host_keeps_pausing` | Its job has no rest | It bounds the probation on both sides, which the rest would hide |
| `with_relays_the_job_gets_round_the_loss_of_any_one_link` | Its rest is 120 of its short silences | That is the default's ratio. A minute would outlast its deadline of 40 s |
| The simulator's deadline, in runs whose commits hold one frame | One round trip to the store for each frame of the busiest sink does not count | With the ledger paced, the faults of seed 40039357 lasted 28.5 s and not 25.3, and left its sink 3,097 frames and not 2,506. It missed a deadline that it had [met by 2.7 s](bugs/protocol-16-slow-replay-from-the-start.md). The sink was no slower: it drained 55.9 frames a second, against 52.4 without the pacing. Only the 10 ms that no sink could save are excused, of the 18 that each frame took |
| The fault cases that pause each worker in turn, or give each task a worker of its own | They set `hand-back-after` to nothing | Their victims need their primaries back before the next fault, as they always had them. The other cases run with the default |

## Two tests that raced

Each failed once in a whole run on a busy machine. Neither asks for less now.

| test | the race | the change |
| --- | --- | --- |
| `unfinished_bodies_share_one_room_whatever_their_routes` | Its probe of 8 MiB could hold room while the last of 60 bodies were still arriving. Those were then refused for good, and the room never filled | It first waits until the server has read all 60 |
| `clock-jumps` | It read a restarted spare coordinator's log 1.5 s after the spare was listed. A spare learns the job's time from workers, and those may look for it only every 2 s | It waits for the same line in the log |

## A bucket's 404

A 404 with no body is now [confirmed by a listing](slow-buckets.md#a-404-is-not-always-the-stores). Four stand-ins for a bucket answered so, and now give the store's error code as the real ones do: in `bucket.rs`, `checkpoints.rs` and `claims.rs` of `tarn-state`, and in `test_backfill_tables.py`. What they assert is unchanged.

The lookup of `python/tests/jobs/backfilled.py` now says that it only reads, since a backfill otherwise refuses its calls.

## With thin standbys

`seeds.rs` expects the default seeds to miss two more moments, which only a thin standby has. `so_they_do_with_thin_standbys` demands both, so it is as strict. This has had a second reading.
The new cases `lenders` and `lazy-reads` wait until the standby has followed a checkpoint. Before that, a promoted standby's successor copied everything, which [has since been mended](merging-without-files.md).

## With slow hosts kept out, and shared reads of etcd

| test | the change | why it is as strict |
| --- | --- | --- |
| `a_worker_that_comes_straight_back_waits_for_primaries_…` in `noise.rs` | The hung host must have no primary for 21 s, and not 11, before the wait for its primaries begins | A job of twelve hosts now [keeps it out](keeping-slow-hosts-out.md) ten seconds longer. Both bounds have moved by just that |
| `the_connections_of_a_burst_of_calls_are_closed` | Its twenty calls read twenty records, and not one | Reads of one record now share a request, and the test needs twenty connections |

## With features that fill, and joins that are refused

| test | the change | why it is as strict |
| --- | --- | --- |
| Four in `crates/tarn/tests/jobs/features.rs`, one in `test_features.py` and those of `test_going_back.py` with features | Their stages say that they give partial values [while they fill](filling-features.md) | They assert the same values. The upgrade is otherwise refused, which has a test of its own |
| `test_a_deletion_is_one_beside_an_index_and_a_column_of_times` | It gives `--inexact-join`, since its records have no times | It asserts the same rows |
| The expected failures of a table's future, and of backfill-overlap | They now demand [a refusal](backlogs.md#where-a-backfill-cannot-know-a-records-time), and not the row of the record's time | **Weaker,** since the row is not found. `join_as_of` is held to that row in each of the five ways of waiting |
| The expected failure of new names | It changes the code for an id, where it added an id. Adding one now has a passing test of its refusal | Both cases are held |
| The long case `split-timed` | It counts what is copied as well as what is downloaded, and allows a quarter of the state, where it first allowed a tenth | It counts more and allows more, so neither form implies the other. It now has [both limits](#a-second-reading-of-35f61899-to-f3504233) |

## With stand-ins

| test | the change | why it is as strict |
| --- | --- | --- |
| `seeds.rs` | The default seeds are expected to miss two more moments, which only [a stand-in](stand-ins.md) has | `so_they_do_while_sinks_stand_in_for_their_predecessors` demands both |
| The simulator's partitions | Sequence numbers count messages, and a batch that neither follows the last nor repeats one is refused | That is Kafka's rule. The model used to accept a gap |

## With traces that count for any range

`test_a_query_can_make_a_stages_history` imports no history of `least`, and pinned the least of the later records, 100, where the truth is 5. It now demands [`None`](filling-features.md#what-a-second-pair-of-eyes-found).

## With typed failures

| test | the change | why it is as strict |
| --- | --- | --- |
| `test_an_upgrade_names_the_script_of_its_own_folder` | It is now `test_an_upgrade_that_could_run_the_old_script_is_refused`, and demands a refusal and no order | Its design [has gone](typed-failures.md#old-launchers-and-old-formats). The old script still cannot run by mistake |
| One in `interrupted_restores.rs`, and four of the connectors | They read the same words from `Halt::message` | The first also demands the cause |

## A second reading of 35f61899 to f3504233

Somebody who wrote none of them read every change to an existing test between these commits, including those that the tables above leave out.

| test | verdict |
| --- | --- |
| `split-timed` and `split` | **Weaker, and made strict again.** A doubling could download up to a quarter of its state, where the first limit was a tenth. It must now keep to both limits. At f3504233 three doublings downloaded nothing, and copied 5, 15 and 43 MB of 246 |
| The tests of features that now say `partial` | As strict. Each asserts the same values, and the refusal has its own test |
| `test_a_deletion_is_one_beside_an_index_…` | As strict. It is about reading the file, and the refusal that it passes has its own test |
| The expected failures of a table's future, and of backfill-overlap | They ask for less, since the product now promises less. None would pass with a wrong row that nobody had consented to, and the cases that gave the right row still must |
| The expected failures of record-303, of values under `Any` and of new names | As strict together with their heirs. Each former case now passes elsewhere: in `jobs/overdue.rs`, and as a refusal in `test_edits.py` and in `test_known_issues_calls.py` |
| `test_features_after_a_lookup_count_…` | As strict. The first answer still waits until the second call has been made |
| `jobs/backlogs.rs` | The twelve old cases keep their seeds, assertions and 2,000 steps. Only the new ones with a service get real time |
| The pacer's timetables, and the delay of watermarks | They pin new designs as exactly as they pinned the old. The delay's two bounds both moved by 500 ms |
| `test_the_docs_show_code_that_is_tested` | As strict. It now skips one block, which `test_manual.py` runs |
| `test_stored_meanings_never_change` | Stricter. The same meanings, and one more hint |
| `noise.rs`, and etcd's burst of calls | As strict. The twenty records share one pool of connections |

## Erasures and going back

| test | change | why |
| --- | --- | --- |
| `lenders-erased` | It waits for the erasure to succeed, and then looks for loans again, where it had killed the command | Stricter. It allows four minutes for the slow copies, where the check that was dropped had a command's usual patience. It has not been run since |
| The console's test of a waiver, and `a_replay_that_differs_is_given_up_only…` | They look for the kind of failure, and no longer for the error's words | A waiver [no longer keeps those](bugs/tools-506-a-waiver-quoted-a-key.md) |
| The expected failures of tools-601, 602, 609 and 610 | They are in `test_sources_read_again.py`, and accept no refusal or warning in place of the right result | Stricter, since those bugs are mended |
| That of tools-603 | It requires the warning, which no longer excuses new keys | Stricter |

## Small stores

| test | change | why |
| --- | --- | --- |
| The short case `thin-standbys` | It waits until the job is protected, where it looked once | On a crowded machine it looked in the 1.5 s before a handover that evened the load. It still fails if a thin standby keeps the job from being protected, or fills its disk first |
| The simulator's check of what replicas count on | A replica counts as the primary only on the primary's worker | It [took an evicted standby for the primary](thin-standbys.md#pruning). Every true primary and seated standby is still checked |
| `scattered_files_are_restored_…` | It asks for one file in each of four other stores, and no longer for any at all | Stricter, since the stores now take turns |
| `after_any_faults_every_block_is_served_again` | Half of its seeds have several slow stores | So each seed draws other faults than before |

## A second reading of the changes since f3504233

| test | verdict |
| --- | --- |
| `thin-standbys` | **Weaker, and made strict again.** A thin standby that could not be promoted for a while after each checkpoint would have been waited for. The large task's standbys must now be ready at the first look, and only other tasks are waited for |
| `after_any_faults_every_block_is_served_again` | **It had lost its old cases,** since one more draw shifts all the others. Each seed now runs both with and without that draw |
| `test_a_query_can_make_a_stages_history` | Stricter. It had pinned a wrong value |
| `test_an_upgrade_that_could_run_the_old_script_is_refused` | It asks for a refusal where there was a remedy, but only of a launcher from before format 24. That of 519d9e4a has 25 |
| `seeds.rs`, the tests that read a `Halt`, the proxy in `late.rs`, and `scattered_files_are_restored_…` | As strict or stricter |

## Calls that write

| test | change | why |
| --- | --- | --- |
| `test_a_true_conflict_of_a_call_that_a_crash_cut_off_is_tried_again_and_then_counts` | The job is cancelled and resumed with a timeout of 10 s and one attempt. It had a crash, ten minutes and four attempts | It pinned core-508, since it took the last of four doubted 409s for the answer. It still asks for the 409, after at least four more attempts |
| `test_charges.py` | Its three open payments have three keys, where the first and the third shared one. Two more wait behind the first two | It needs three writes open at once, and a key now has only one. A second reader found it weaker without the two that wait |
| The shadow in `test_beginnings.py`, whose key must differ | It is given `--allow-writes` | A shadow now makes no write without that |
| The simulator's `--calling` | A released call is made at the end of a round in which the worker has its lease | So every seed checks that the lease comes back |
| The audit's service and `check.writes` | The service answers 409 while it is at work, and each key's order is checked | Stricter |

A second reader found three gaps, which remain. The test of a true conflict no longer has a rollback under a leader that survives. The simulator judges a call that is released too early only if its worker then has a lease. The audit does not record attempts that were answered 409.

## Rows that wait through an upgrade

| test | change | why |
| --- | --- | --- |
| `test_a_rule_can_be_added_in_front_of_another_with_the_same_names` | It has left the known issues, and is now a case of `test_each_rule_keeps_its_own_state_wherever_it_stands` | Stricter. It asked only for no refusal, and now for every row and count too |

## State and checkpoints

| test | change | why |
| --- | --- | --- |
| The two tests of the graft, in tarn-state's `standby.rs` | Deleted | So is [the graft](bugs/state-505-a-graft-applied-patches-twice.md) |
| `an_object_that_is_lost_or_spoilt_fails_the_read_and_gives_no_wrong_row` | It asks for the error's kind and the folder's flag, where it looked for words | Nothing reads those words any more |
| `a_state_reads_from_the_store_the_files_that_it_lacks_for_as_long_as_…` | It prunes for the checkpoint that the state counts on, where uploads reserved its objects | Reservations are [deleted](keepers-and-proofs.md#the-keeper). The same reads must work, and the same fetch fail in the end |
| The simulator's check of what replicas count on | Every joining standby counts on a checkpoint too | Stricter |



## Debezium and tables

| test | change | why |
| --- | --- | --- |
| `a_message_that_could_be_any_rows_stops_…` | Its truncation lacks a time, where it lacked an `lsn` | A truncation [needs no `lsn` now](bugs/reports-507-truncations-of-other-databases.md). The oracle checks those of three other databases |
| `what_is_not_known_is_asked_for` | Its type that cannot be listed is `inet`, where it was `money` | Debezium encodes `money`, so that can be listed now |
| `Topics` in `test_tombstones.py` | It has helpers for more topics | No test's steps or limits have changed |

## Time and order

| test | change | why |
| --- | --- | --- |
| `test_a_message_that_came_during_a_pause_has_its_age` | It is no longer expected to fail | core-604 is mended |

## Values and files

| test | change | why |
| --- | --- | --- |
| `test_just_the_valid_objects_are_read_and_as_python_reads_them` | Its model ignores spaces and hyphens in names, and expects a dead letter for an object with fields and neither column | Those are [the reader's rules](one-reader.md) now. Its messages and its seed are the same |
| The tests of clients-603 and 604 | They have moved to `test_foreign_writers.py`, and must pass | Stricter. They have a sink, and lists and nested messages, too |


## Backfills

| test | change | why |
| --- | --- | --- |
| The oracle's `in_a_backfill` | Its three exclusions are gone. A backfill that is refused for a lookup must pass with a stub. A record must meet exactly the table's row of its own time | Stricter. The live reference meets a table one lag later, which is not what a backfill promises |
| The oracle's `in_a_backfill` | Its three exclusions are gone. A backfill that is refused for a lookup must pass with a stub. A record must meet exactly the table's row of its own time, with or without the change that its own message makes | Stricter. The live reference meets a table one lag later, which is not what a backfill promises |

## A race in a test of `tarn recover`

`its_task_is_given_up_also_by_a_worker_that_has_never_met_the_block` killed a failed job's only worker, and then ran `tarn recover`. The launcher replaces a worker after 200 ms, which starts the job again, and the command then rightly refuses. In one whole run it came too late.
The test now consents while the old worker is paused, and kills it afterwards. The task is still opened by a worker that has never met the block, and the counts that it asks for are the same.

## An insert with Debezium's placeholder

`a_text_that_reads_as_a_placeholder_…` had asked that an insert's text is kept. It now asks that the job stops there, as f3504233 does, since [such an insert may be an update](bugs/clients-518-a-text-like-the-placeholder.md) that has left a column out.

## Two new tests that depended on chance

The test of a source that takes its keys from a sibling sent its messages without keys, so they could all miss the task that it damages. They now have keys. The expected failure of [tools-607](bugs/tools-607-no-broadcast-state-after-recover.md) is gone, since its symptom depended on where the tasks were.

## A batch that was never sent

`with_short_expiries_a_zombie_is_kept_out_by_its_lease_and_its_batches_by_their_timestamps` holds a batch in a frozen broker's socket, and wants it refused for its timestamp. It already set that up again if the writer's own lease ran out while the broker was frozen.
It now does so too if the writer says that only after the thaw. It still demands a refusal for the timestamp within the same minute, and that no attempt's batch is in the topic. [Its page](bugs/ci-801-three-tests-failed-by-chance.md) has the runs.

## Stores without TLS

[Such a store is now refused off loopback](bugs/plain-stores.md), so these are given `--encrypted-network`, and nothing else in them has changed: `a_file_may_give_lists_and_tables`, `with_kafka_the_streams_are_said_to_be_there`, and the fault cases of `bench/src/faults/cluster/launcher.rs`.

## Reserves, recoveries and imports

| test | change | why |
| --- | --- | --- |
| `a_checkpoint_whose_part_died_with_its_worker_is_given_up_for_another` | It is now `…_with_every_copy_of_its_cut_…`, and first replaces the standby | One death [no longer voids a checkpoint](reserves.md). It asks the same of the case that still does |
| `a_primary_that_was_paused_and_replaced_finishes_its_part_under_another_leader` | The heir's calls to the store are held until the former primary has uploaded | The heir would otherwise complete the checkpoint first. It asserts the same |
| The worker's seeded test | Standbys keep reserves, an heir uploads its reserve while the former primary may go on, and eight in a hundred events that only opened the gates may now be a death during a checkpoint | Stricter. Each seed has another story than before |
| The model of `tarn-state` | Half of its marks have a reserve, which is opened if that state comes to lead | Stricter |
| The expected failures of wide-501, tools-603, 605, 608, 609 and 611, state-502, 701 and 702, and heirs-802 and 803 | They must pass, and have lost the other outcomes that they allowed. That of state-502 keeps its bound of twice the promise, since it missed the promise itself by 6 MiB. Those of `tarn recover` and imports have moved to `test_recoveries.py` and `test_going_back_on_kafka.py` | Stricter |
| The expected failure of tools-604 | It no longer passes for a stall that is only named, and asks that it is named | Stricter |
| `lenders-erased` | The bucket's links are slow from the erasure until the check of the loans | [It needs a standby that still lacks files](bugs/lenders-erased-had-a-quick-bucket.md). It asserts the same |

## SQL rules that fill

| test | change | why |
| --- | --- | --- |
| The oracle of upgrades | Three jobs in ten take partial values, and are checked as before. In the rest a new frame must be exact or null, and a new window exact. A frame that has lost rows by consent may be null too. It draws a longer frame, and rules whose stages are alike | Partial values are no longer the default |
| `test_a_row_that_has_waited_meets_the_new_condition_too`, `test_new_columns_and_rules_keep_all_other_state` and `test_a_changed_column_is_refused_until_…` | Their jobs take partial values. The last also asks for nulls without that | They read the values of a frame that has started empty |
| `test_integers_stay_exact_…` | The sum and the least with a `Decimal` among the values are exact | They were floats, which is user-519 |
| The expected failure of the column that is used too soon | It is in `test_sql_filling.py`, with a join of a minute | It now also shows that the upgrade passes once the rows have left |
| The expected failures of console-501 to 504 | They are one test in `test_sql_state.py`, which asks for the exact text | Stricter |

## Truncations, rejects and listed columns

| test | change | why |
| --- | --- | --- |
| The Debezium oracle | It also repeats batches with a snapshot's rows, renames tables and sends the source back. A stop must name a message that has the manual's reason for it, and a tenth of the histories may stop, where a fifth could. A job that does not say which tables its topic has may stop at a truncation | Stricter, but for the last, which is [the new rule](routed-topics.md) |
| `test_saved_debezium.py` | Its job says `tables="one"`. The fixture and the assertions are the same | Its topic is called `in` and its table `customers`, so the truncation of format 28's rows now asks |
| The expected failures of tables-703, 704 and 709 | They ask for a stop that names the option, and for the right table with it | They had asked for opposite results from messages that look alike |
| The expected failures of clients-801 to 807 | They are plain tests in `test_debezium_rows.py`. That of 803 asks for the stop, and that of 806 tries four names | Mended |
| `a_reject_is_whole_or_else_marked_…` and `test_a_large_reject_is_cut_and_marked` | Replaced by a test in `format/rejected.rs` with the same messages and four limits, and by `test_rejects.py` on Kafka | They pinned the cut at 1,000,000 bytes, in a `TestRun` whose streams take any size |

## The horizon of a merge

- The oracle has lost its exclusion for a stop, and has two more modes. It now checks that a backfill refuses a join only behind uneven waits, and runs it again with a stub if the refusal names one.
- A `TestRun` that stops with unread input now takes uneven steps until it is at rest, and its sources read what a worker's would. Before, they read nothing more.
- `a_backlog_is_merged_through_a_stop` was expected to fail with one seed. It must now pass with eight, and leave half of the backlog unread.
- The test of twenty days in `test_backlogs.py` also runs with a rescale and with a savepoint in place of its kill.
- `a_source_leaves_a_merge_only_once_the_watermark_of_its_backlog_is_out` has lost its assertion on a stopping source that leaves a merge at once, since none does any more.
- The tests of time-701 to time-704 and of core-603 are plain tests now, in `test_moments.py` and `test_old_answers.py`. That of time-702 asks for the refusal.

## Bounded steps

- The tests in `step_budget.rs` pass `Budget::note` a `Load`, which also has the step's records. Their figures and assertions are as they were.
- The expected failures of limits-502 to 506, 510, 511 and 512 are now plain tests in `test_limits.py`. That of limits-508 waited for memory to grow over twelve models. `test_replaced_models.py` instead waits for the first three that were set to be freed, and runs in CI.

## An erasure that asks

The erasures of `crates/tarn-cli/tests/cli/edits.rs` give `--any-kind`, since their card is also a key of broadcast state. They assert the same.

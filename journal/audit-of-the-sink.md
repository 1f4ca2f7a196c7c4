# The audit of the Kafka sink

Its checks come from the README and `docs/`, and its author had no part in the sink and did not read the connector's code. The job, the clients and the checker are
[the audit's own](../bench/audit/README.md). It ran on **1d50ed8**, on six cores of a busy 32-core Xeon VM, with three brokers. The cores were full, so it judges
what was read, and not when. [The log](../bench/results/audit-of-the-sink.log) has every run, the failed ones too.

**While Kafka kept what it had confirmed, Tarn lost, repeated and changed no output.** One job failed when it should not have. When Kafka lost output, [Tarn sometimes failed to notice](#output-that-kafka-loses).

## An idle job can fail after an outage (open)

`idle-after-outage` ends the input, kills all brokers for 45 s, and sends again once retention, of 120 s, has deleted the output. No process of the job died, and
Kafka had been back for 68 s before it deleted anything. Yet the job failed with the first new input: *nothing tells what task 18 has committed there*. Only `tarn recover`
goes on from that. The docs ask only that retention outlast the outage. Presumably an idle sink does not open again after the outage, so its bookmark goes on listing its partitions.

## Exactly once

One reader's record is checked against all that was acknowledged. Eight more must equal it: librdkafka's and Java's, at both isolation levels, during the faults and
afterwards. With transactions, only the `read_committed` ones must. `readers-NN-*` kill, freeze and truncate brokers while workers die, pause and roll back.
`late-*` hold a worker's batches in the network until it has been replaced.

| part | sink | Kafka | messages | batches truncated | refused for an old epoch | outcome |
| --- | --- | --- | --- | --- | --- | --- |
| `readers-39-many`, `readers-39-one` | idempotent | 3.9.1 | 69,045 and 219,012 | 23 and 44 | not counted, and 0 | passed |
| `readers-42-many` | idempotent | 4.2.0 | 54,764 | 29 | not counted | passed |
| `readers-44-many`, `readers-44-one` | idempotent | 4.4.0 | 65,920 and 281,312 | 30 and 20 | not counted, and 3 | passed |
| `late-39`, `late-44` | idempotent | 3.9.1, 4.4.0 | 265,750 and 198,896 | | 130 and 89 | passed |
| `readers-copies` | idempotent | 4.2.0 | 179,157 | 33 | not counted | passed |
| `readers-39-transactional` | transactional | 3.9.1 | 497,568 | 10 | 14 | passed |
| `readers-42-transactional` | transactional | 4.2.0 | 336,952 | 6 | 16 | passed alone; see below |
| `readers-44-transactional` | transactional | 4.4.0 | 313,779 | 3 | 10 | passed alone; see below. One run does not disprove [KAFKA-20734](lost-markers.md) |
| `readers-changes` | each in turn | 4.2.0 | 181,915 | 15 | not counted | **failed**, with right output after three changes |
| `readers-expiries` | idempotent | 4.2.0 | 323,318 | 28 | 0 | **failed**, through the rig's producer |

The checks can fail: with transactions, every `read_uncommitted` reader was found to differ, and the checker found the losses below.

**The runs that failed.**

- With three or four parts on the six cores, four gave up because the job never caught up within a second: transactions on 4.2 and 4.4, `readers-changes` and
  `readers-expiries`. Their output was right. Two also reported a late rollback, which was that of the fault at which they gave up. All but `readers-changes` then ran
  with fewer neighbours and the same limits, and caught up.
- That second run of `readers-expiries` read five inputs twice. The input topic holds just those five twice. Presumably the brokers forgot the rig's own producer, with expiries of 12 s, while it retried.
  The part needs a producer that cannot do that.
- `idle-after-outage` read nothing, because its readers started before the brokers knew the topics. The rig now waits. Its second run found the bug above.
- `losses-one` deleted a running job's messages before the readers had them. `losses-deleted` replaces that case, and deletes only what was written 1.5 s before.
  It fails if the sink ignores removed messages. The change had dropped deletions with nine partitions and with transactions, which now have parts of their own, and pass.

## Output that Kafka loses

The guarantees assume this away, as it takes an unclean election or a power cut with no flush. `losses.py` cuts the end off one partition's file.

| the job | the partition loses | outcome |
| --- | --- | --- |
| Runs on | A batch, or 2.5 s | Stops with an error, 2 of 2 |
| Crashes whole | A batch, 0.4 s or 2.5 s | Stops with an error 10 times, and writes the messages again twice |
| Loses one of two workers | 0.4 s | Stops with an error 6 times. **Twice the messages were gone, and the job ran on** |
| Is idle, and is then stopped and started | A batch | **The messages were gone, and the job ran on**, 2 of 2 |

So a loss can pass unnoticed at a takeover, presumably if it falls after the sink's last bookmark, and whenever the sink stops without writing to that partition again.
Output that is *deleted* did no harm to a job that was running, idle or stopped, and a crashed job stopped with an error, as documented.

## A wrong guess

That pausing a worker tests the broker's fence. Two runs with many pauses had three refusals between them, since a worker seldom has a batch on its way as it stops.
Holding its packets back gives about a hundred in a run.

## Tests that had been changed along with their code

| test | as strict? | now |
| --- | --- | --- |
| `a_rollback_forgets_a_frontier_that_no_reader_saw` | No. It was right to stop waiting for a commit, but it then passed with the frontier kept over a rollback, as did every other scenario | It looks at the frontier, and fails with that bug |
| `a_new_instance_is_refused_once_another_has_the_output` | Stricter before a commit, but it no longer tried after one | It tries both |
| `sinks_and_instances_do_not_share_positions` | No. With other outputs, the stranger would pass even if positions were kept by output | A job of another name has the same outputs, and a fresh start on Kafka must find no position |
| The other tests of claims, and the ledger's stranger | Yes | |
| `only_s3` looks for a checkpoint's part | Yes. The marker would have met the old check | |
| `--skip-cluster`, `strangers`, and the soak's bookmarks | Yes, or stricter | |
| The fault suite reads the default sink with `read_uncommitted` | For wrong output, yes. It cannot see a `read_committed` reader stall, and no `make` target now tries transactions | The audit has both levels and both sinks |

## Not tested

The parts `readers-42-one`, `late-42`, `readers-six-brokers`, `readers-copies-transactional`, `idle-after-restart`, `losses-many` and `losses-transactional` have not been run.
Nor has a change of sink without a stop, a compacted output, or an output with no limit on timestamps. The load was a few hundred inputs a second, in bursts.

# The simulator, and what it found

## The problem

The protocol was written in one go, from rules that a model had checked, and had never run. The model shares no code with
it, and knows nothing of credit, archives, elections or eviction. `crates/tarn-sim` drives the shipped `Worker` and
`Coordinator` instead.

    cargo run --release -p tarn-sim -- run --seeds 100000    # counts rare paths; prints how to replay a failure
    cargo run --release -p tarn-sim -- trace 31525 -v        # one seed's story
    cargo run --release -p tarn-sim -- run --drilled         # late workers must stay, and failed ones go soon
    cargo run --release -p tarn-sim -- without --seeds 4000  # takes each safeguard away in turn

A seed picks the job (eight shapes, 1 to 3 tasks a vertex), 1 to 9 workers, every setting, and one of these regimes:

| regime | faults | beyond exactly once, order, chains, and coming to rest, it must show |
| --- | --- | --- |
| calm | none | nobody is replaced |
| tolerable | at most f hosts at a time, each time from a protected job | no rollback |
| lasting | one fault that never ends | the job gets round it |
| flapping | one host keeps crashing through a rollback or an upgrade, whose restore outlasts its life | the restore ends, within five rollbacks |
| chaos | twenty kinds, with loss, delay and failing stores, aimed at the middles of recoveries | no halt |
| sabotage | chaos, and a nondeterministic stage, or a ledger or output store that loses data | a halt or the right output |

Timeouts are only 5 to 14 ticks long, so that a run spends its time on recoveries. A seed costs 6 to 7 ms of one core of
a shared 32-core Xeon VM. One test runs 1,000 workers through a crash, a pause and the loss of their leader.

## What it found

We expected the rules' small clauses to be where the code went wrong. They were not: with sound stores and deterministic
code, no seed has ever committed wrong output. The bugs were in what the model left out. Each has a scenario in
`tests/scenarios/found.rs` or `evictions.rs`, which fails if its fix is undone.

| bug | how it showed | fix |
| --- | --- | --- |
| If a request to resend was lost, receipts that said nothing new kept putting off the probe, and the frontier stood still | stuck, 1 of the first 1,000 seeds | only progress puts off a probe |
| After a rollback, a sink reported ticks before it had read its count. If the ledger had lost steps, another sink committed a different history | **wrong**, 1 of 15,000 | it goes live only after the check |
| If the ledger lost a seal, the zombie's steps behind it replayed without a fault | **wrong**, 1 of 25,000 | the assignment remembers earlier incarnations, and a rollback looks for their seals |
| If the ledger lost a producer's steps, its consumer's replay waited for ever | stuck, 1 of 25,000 | the consumer keeps asking, and the producer stops the job |
| A worker was evicted for accusing a host that had died, or for answers that a dead relay had not passed on | rollback within f, 1 of 25,000, and after a narrower fix 1 of 100,000 | no link is blamed while any member is out of touch |
| A worker that came back with a bad link got a sound primary evicted | rollback within f, once | an end that holds nothing goes first |
| A leader cut off from the control store kept ticking, so no spare bid and no failure was answered | stuck, 29 of 10,000 | a lapsed record is enough for a bid |
| A leader cut off from the output store never finished a rollback | stuck, 1 of 100,000 | after a minute it lets its record lapse |
| A worker that was heard but could not hear held the frontier for ever | stuck, 5 of 10,000 | it counts as failed |
| Any message cleared a doubt, so a link that failed one way went unnoticed | stuck | only an answer does; other traffic buys eight silences |
| A relay that was cut off got the workers at both ends evicted | stuck, 1 of 12,000 | the relay is doubted too |
| Those last two fixes each had a bug: an accusation flickered, and a relayed answer passed for the relay's own | stuck, 3 of 100,000 | |
| Of a broken link's two ends, the innocent one was evicted again and again | stuck, 1 of 12,000 | suspicion builds up on the end that stays |
| Evening out counts undid a move made for measured work, every 20 seconds | never at rest, 6 of 12,000 | counts may not make things worse |

Two wrong guesses about the simulator itself. Healing everything before asking for progress hides every bug in getting
*round* a fault; half of the table came from the lasting regime, added late. And single faults at random were too blunt:
rule 8's check failed once in 15,000 seeds, and 3,000 seeds missed the removal of `OrphanCheck` and of `OwnerCheck`. Four
*plots*, faults of several acts, brought the first to 105 in 15,000 and caught both.

Four of its checks were themselves wrong at first. A bound on output ignored that a replay never blocks; it now forbids a
live step to add to a queue that is over. The look for leaks could always fall while a cut was on its way. A "lost host"
could come back with links still stalled, which is a partition. And an idle sink was expected to notice lost output.

## Safeguards

Failing seeds with each one taken away, at `88e871b`:

| without | seeds | Wrong | Halted | Panicked | Stuck | RolledBack | FalseAlarm | Untidy | first seed |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| LedgerGate | 3000 | 0 | 82 | 0 | 0 | 0 | 0 | 0 | 33 |
| CarryOrWait | 3000 | 0 | 0 | 0 | 0 | 47 | 0 | 0 | 51 |
| OrphanCheck | 3000 | 0 | 15 | 0 | 0 | 0 | 0 | 0 | 507 |
| Fence | 3000 | 24 | 1 | 11 | 30 | 1 | 0 | 15 | 8 |
| OwnerCheck | 3000 | 16 | 9 | 0 | 0 | 0 | 0 | 0 | 119 |
| InFlightTail | 3000 | 0 | 250 | 0 | 1187 | 0 | 0 | 0 | 0 |
| Seal | 3000 | 0 | 2 | 0 | 0 | 0 | 0 | 0 | 37 |

The eleven bugs that were rarest in the model are scripted in `tests/scenarios/corners.rs`. Each was put into the protocol
for a moment, and its scenario failed. For eight, a promise was broken or the job stuck. For the other three, only the
scenario's own assertion failed: keeping the frontier over a rollback moved the next target; opening letters of an unread
epoch held none back; and a coordinator that never reads again lost a swap, from which it learned all that it needed.

## Rare paths

Seeds 0 to 99,999 at `88e871b`: **no failure**, in 11 minutes of one core. Every halt was in a sabotaged run. The moments are
explained in `Mark` and `Moment`.

| moment | count | moment | count | moment | count |
| --- | --- | --- | --- | --- | --- |
| Promoted | 293,303 | Relayed | 6,682,334 | Checkpoint | 815,971 |
| Settled | 1,126,385 | Rerouted | 51,529 | NewLeader | 45,167 |
| WentLive | 1,086,406 | HeldForEpoch | 1,011,844 | NewLeaderMidRollback | 1,068 |
| CheckFailed | 621 | Fenced | 679,619 | Eviction | 9,117 |
| FirstCommit | 498,599 | SinkReopened | 250,909 | EvictionOfLaggard | 953 |
| ExtendedByCarried | 6,516 | CutAbandoned | 300,700 | Halt | 7,637 |
| ExtendedByFellow | 6,810 | Alarm | 294,898 | SwapRefused | 177,627 |
| StoppedAtZombieStep | 2,327 | Takeover | 262,530 | SwapUnknown | 23,401 |
| InheritedSeal | 96,808 | TakeoverOfNewPrimary | 15,072 | CommitFenced | 31,371 |
| ReplaysLedger | 305,817 | Handover | 60,812 | CommitUnknown | 83,272 |
| AnswerHeldBack | 108,351 | MovePlanned | 95,697 | OpenRefused | 8,618 |
| LogNeedsMore | 59,249 | StandbyJoining | 1,126,627 | ZombieFenced | 8,742 |
| AskedAgain | 10,280 | StandbyListed | 1,086,420 | LedgerWriteTorn | 362,579 |
| Carried | 8,299,883 | Rollback | 97,643 | LedgerTrimmed | 555,057 |
| Resent | 760,480 | RollbackOfRollback | 28,824 | CheckpointPruned | 710,506 |
| ReadArchive | 17,809 | TargetStored | 196,122 | Tolerated | 47,333 |

## A million seeds

Seeds 0 to 999,999 at `ba47ec5` gave no wrong output, but ten got stuck. 50,000 with `--event-time`, and as many with
`--operated`, all passed.

- In three, two workers that both had a task's old files won its standby's seat from each other in every epoch, so no
  standby was ever listed. A seat that was given for old files is now kept. At `0e2cd99` the same million
  left only the next seven.
- In those seven, such as 292370, a worker was cut off for good from its peers, and was a relay for answers alone. Frames
  and answers take different corners of the grid, and a consumer has nothing overdue, so nobody doubted that relay. The
  leader evicted the two ends in turn. Now whoever sends a relayed ping or pong on tests its own next link, and only
  neighbours are accused. With that one change all seven passed, three of them at the second eviction.

At `da650b3` all million pass.

**After the bug fixes,** at `05c4ca5`, seeds 9,000,000 to 9,999,999 all passed, with overflow checks: 600,000 plain, 200,000 with `--operated`, 100,000 with `--event-time`
and 100,000 with both. Drills were not among them: of some 60,000 at that commit and just before, one failed, [by its own fault](bugs/wide-45-drill-stalls-too-soon.md).

**Under local finality,** with [the early check of a sink's owner](a-wide-takeover.md#the-owners-check-beside-the-fence), 64,000 new seeds from 1,700,000,000 on all passed, without overflow checks.
Three in eight had no other flag, and the rest one each of `--operated`, `--event-time`, `--calling`, `--zoned` and `--thin`. The million are still to be run.

**At `52b77b7e`,** seeds 610,000,000 to 610,283,999 all passed, without overflow checks. The protocol's stepping has changed since, and at `12dd8b33` only 2,000 new seeds have run, which passed too.

| flags | seeds at `52b77b7e` | at `12dd8b33` |
| --- | --- | --- |
| None | 48,000 | 1,000 |
| `--local` | 48,000 | 500 |
| `--operated` | 24,000 | 500 |
| `--local --operated` | 24,000 | |
| `--operated --event-time` | 22,000 | |
| `--event-time`, with and without `--local` | 24,000 each | |
| `--zoned`, with and without `--local` | 24,000 each | |
| `--drilled` | 22,000 | |

## A sink without transactions

About half the seeds draw an output store whose partitions advance alone, and a model of the Kafka sink that writes it. The model has the bookmark,
an open that fences one partition at a time, batches that split frames, repeated batches, partitions that stall, and a lease that ends every
70 commits or so. The audit sees each batch as it lands. It shares no code with the connector.

**No seed of 200,000 failed**: 130,000 plain, 40,000 with `--operated` and 30,000 with `--event-time`. In the plain ones, 1.6 million commits confirmed
fewer frames than they had been given, and 6,464 opens met a later one's fence. Failing seeds of 1,500, with each safeguard taken away:

| without | Wrong | Halted |
| --- | --- | --- |
| SkipWritten | 549 | 0 |
| ListFirst | 27 | 10 |
| FenceListed | 25 | 2 |
| PartialTarget | 0 | 126 |
| OwnerRecheck | 10 | 7 |

Partitions that forget a producer came with [tripwires](tripwires.md#in-the-simulator). It does not model retention, `tarn recover`, or a partition that loses batches which it had confirmed.

## Not covered

- The runtime: sockets, threads, disks, real stores, lookups, and the time that copying state takes.
- Damaged bytes, clocks that run at different rates, and more than three tasks a vertex under random faults.
- Two lasting faults at once. Even spread is checked only with one worker to a host and f + 1 hosts or more.
- A worker that is cut off for good from the object store alone. Nothing evicts it, and checkpoints wait.
- An output store that loses transactions and keeps its connections open, which no sink could notice.
- A lost seal more than eight incarnations back.
- It is random search. Several bugs showed in about 1 seed of 100,000, so a rarer one could be hiding.

## A ledger that forgets gave wrong output

At `ca7c7e9`, **one seed of a million failed**: `tarn-sim trace -v 370032`. The ledger loses a task's last four confirmed entries, between two
rollbacks. The job should stop. Instead that task, which has both a sink and consumers, commits a frame that differs from what a later sink had
already committed from it.

The trace shows that the commit came during the replay, under the rollback's target, before the task or its consumers had checked anything. We take
it that the loss laid bare a step of an earlier incarnation. Whether older code has the same hole is not known.

Now a sink commits nothing while `frontier.epoch < assignment.rollback`, since only a new frontier shows that every task has passed its check.
The fix was held back for a while by the scenario `a_rollback_forgets_a_frontier_that_no_reader_saw`, and **the scenario was wrong**: it kept the sinks'
seals out of the ledger and then waited for a commit, which is just what must not happen. It now asserts that nothing is committed, and so fails without the fix.
With no commit, though, a frontier that was kept over the rollback could no longer move the next target, and the scenario passed with that bug put back. So it also
compares the sink's frontier with the target.

## The latest seeds

All ran under local finality, without overflow checks, in batches of 5,000. Two batches in ten had no other flag, and two had `--thin`. One each had `--calling`, `--event-time`, `--operated`, `--zoned`, `--drilled`, and `--thin` with `--operated`.

| protocol | seeds | failed |
| --- | --- | --- |
| `f3504233` | 50,000, from 1,800,000,000 on | None |
| With stand-ins, `6ba5ef4e` | 90,000, from 2,100,000,000 on | One gave [wrong output](ending-a-restore.md#a-log-that-changed-between-two-readings). One met [a wrong check](thin-standbys.md#pruning) of the simulator's |
| With that wrong output mended, `930cf900` | 200,000, from 2,100,100,000 on | Two met the same wrong check, and pass now. Two missed their deadline |
| The same, with the check mended | 205,000, from 2,100,300,000 on | None |

The two late ones are 2,100,150,788, and 2,100,207,613 with `--thin`. In a trial with twice the deadline, they ended 4.7 and 6.4 s after the true one, with right output. The deadline was left as it is.
Both pass without the mend. With it, the first has one more rollback, and its faults last 24 s and not 21, which leaves a longer backlog. The second was not traced.

**A wrong guess** was that 141,000 earlier seeds had shown all that local finality could do wrong. The million are still to be run.

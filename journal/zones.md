# Zones

## The problem

The only way to survive the loss of a zone was to give its name as every worker's `host`. That label also decides who is blamed for a broken link, who is put on probation, and whose clocks vote.
So one bad machine put a third of a job on probation. And a job of two zones that lost one had no second host, and stayed unprotected until the zone returned.

## Options

| option | verdict |
| --- | --- |
| A hard rule, as for hosts: no two copies in one zone | Three copies need three zones, and the last zone cannot protect itself |
| Only a preference, when a standby is first seated | The balancer's later moves would undo it, and nothing would mend the placement after a zone's return |
| **A task is in as many zones as it can be.** No move lowers that number, and the leader moves standbys to raise it | Built |
| Workers with no label share one zone | While labels are rolled out, the first worker that has one would get every standby of the job |
| **A worker with no label has its host for a zone** | Built. A job without zones then keeps the rule by keeping the rule for hosts, and places every task as before |

## What else had to change

- **Carrying.** A frame may carry decisions that the standby has not confirmed, because the consumer is their second holder. A consumer in the producer's zone is not. With that clause taken out, the scenario
  `decisions_are_not_carried_to_a_consumer_in_their_producers_zone` fails. None of 1,500 zoned seeds did, so the seeds say little about it.
- **Evening out primaries.** The balancer tried only the fullest worker and the emptiest. With two zones a primary can cross only by a trade with its own standby, and those two workers seldom share a task. So it now tries the fullest worker's standbys too.
- **A zone that boots slowly.** Its first host is the best place for every standby. Each worker is therefore given only an even share in one round of moves. A zone that stays small still ends with a copy of every task, as far as its disks go.
- **The flag.** One of our own test jobs had a `--zone`, and users' jobs will too. In such a job Tarn's flag is `--tarn-zone`.

## Evidence

`tarn-sim run --zoned` deals the hosts into two or three zones, and in about a quarter of its seeds takes whole zones away at any moment of a move. The fault suite's `zone-loss` has six machines in two zones. It kills one zone, replaces the other's disks,
cuts a zone off with the leader, and cuts a zone's power. Its first run, on four crowded cores, had no rollback and a worst wait of 2.5 s.

## The cost

This is computed from Kestrel's counters at tenth scale. No run has had a real delay between zones.

| bytes for each payment | in all | cross three zones without labels | with labels |
| --- | --- | --- | --- |
| Frames, with their relayed copies | 860 | 570 | 570 |
| State and decisions for standbys, and the files that they follow | 910 | 610 | 910 |

So the labels add a quarter to the engine's traffic between zones. Each of Kestrel's three shuffles waits for a standby's round trip, since only 2.9 of its 16 bytes of decisions were carried, and so does its sink. With labels all four cross zones, where two thirds did.
At a round trip of 1.5 ms that is 2 ms more on average.

The placement still asks only whether one *host's* failure would overload a worker. After the loss of one zone of three, every worker has half as much work again, and no placement can change that.

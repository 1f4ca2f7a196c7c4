# False evictions

## The problem

[The one rule](one-rule.md) evicted a worker at 200 ms of debt, and a silent one after 250 ms. [At 600 workers](the-target.md#why-the-waits-missed) that cost 45 sound workers. It also struck on crowded cores, and in the backlog after a broker's return.

The leaders' logs of that run show four things.

- **Nearly every mistake was for broken links,** on machines whose hosts took their time in bursts. Heartbeats went on arriving. The only sound workers that went for silence were the nine that a leader evicted as it was cut off.
- **Brief complaints added up.** In one eviction the two that stood were 14 and 2 ms old.
- **The same machines went again and again:** one three times in 17 s, and one five times in 23 s. The first had its primaries back after 7 s, and lost them 4.5 s later.
- **A takeover cost 400 to 600 ms,** and the handover back left the job unprotected for 200 to 650 more. The price had been set by takeovers of 170 ms.

## The principle

An eviction is a bet that a stall will outlast the takeover. The leader can measure both sides of that bet, so it no longer assumes either. [Mechanisms](../docs/mechanisms.md#what-an-eviction-is-worth) has the resulting table.

- **The cost.** The leader times its takeovers. Before the first, and in a backlog, the job's own lag stands in, since an heir must replay that much.
- **The odds.** Noise makes many stalls that end by themselves for each one that reaches the price. Real faults make none. So the stalls that ended tell the two apart, and a job on punctual machines waits no longer than before.
- **Whose noise.** One noisy host says nothing about its heirs, and should go. Once two hosts stall, heirs probably will too.

Silence and stalls keep separate records. So noisy links, as at the target, do not lengthen the wait for a machine that has lost power.

## In the simulator

Twelve hosts have two workers each, with relays and a tree (`scenarios/noise.rs`). Bursts strike for 30 s, and each row adds up six seeds, half under each rule of finality. In the *distant* job a record usually waits 300 ms, and at worst 640 to 820 ms across a crash.
In the *near* job a crash costs under 100 ms. Rebuilding standbys is free in both, which flatters evictions.

| bursts on all twelve hosts | job | evictions before | after | p99 wait before, ms | after | worst before | after |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Links stall for 100 to 900 ms | distant | 49 | 9 | 970 | 886 | 2,424 | 1,699 |
| | near | 34 | 11 | 502 | 582 | 747 | 785 |
| Links stall for 650 to 700 ms | distant | 94 | 9 | 1,072 | 964 | 2,134 | 1,510 |
| | near | 136 | 9 | 603 | 664 | 745 | 725 |
| Event loops hang for 200 to 1,400 ms | distant | 106 | 12 | 1,428 | 1,388 | 2,319 | **2,464** |
| | near | 97 | 25 | 824 | **983** | 1,277 | 1,233 |
| Machines pause for 50 to 800 ms | distant | 56 | 26 | 986 | 953 | 2,404 | 1,850 |
| | near | 66 | 22 | 460 | 555 | 650 | 811 |

**Where takeovers are nearly free, the old evictions did shorten waits,** by up to a fifth at the p99. We give that up, since each also leaves the job unprotected. Where takeovers are dear they lengthened waits. The worse worst wait with hangs was not traced.

Some rows show one part nearly alone.

| part | row | evictions |
| --- | --- | --- |
| Stalls that two hosts have had | The near job, where the cost adds nothing: links, 650 to 700 ms | 136 to 9 |
| The cost, with the longer probation | The distant job with one host that hangs | 26 to 13. In the near job, 20 and 21 |
| A worker's own gaps | One host that pauses for 50 to 440 ms | 12 to 3 near, and 10 to 2 distant |
| Waiting beyond `silence` after two evictions in vain | The pauses above | 49 to 22 near, and 50 to 26 distant |

Another 27,500 seeds passed: 10,000 under each rule of finality, 4,500 drills, 2,000 in zones and 1,000 with an operator.

## With real processes

These are single runs on four cores of a machine whose load was about 100, far below the peak rate. Every answer was right. The old rule was not run beside them.

| run | outcome |
| --- | --- |
| `calm`, for a minute, while simulator seeds filled the same cores | No takeover |
| `soak`, for eight minutes, beside those seeds | Passed its 58 faults |
| `silence`, twelve faults | Twelve takeovers, and a worst wait of 1.38 s |
| `cut-between-two`, nine cuts | A worst wait of 1.26 s. It was 2.17 s before stalls had to stay away ([below](#wrong-guesses)), at a higher load. The case takes 281 s in place of about 160, since it waits out each probation |

No real run had a machine that loses half its time, or a leader that is cut off gradually.

## Options that were not taken

| option | why not |
| --- | --- |
| A higher constant price, or the whole `silence` always | Every real fault on punctual machines would pay for it |
| Doubling the price at each eviction of a living worker | Ten real gray faults in a row look the same. An eviction now counts for only 4 to 8 s. That is needed where all bursts are equally long, so that none ends below the price |
| The worst host's stalls, or the median's | The worst host would excuse itself. The median sees nothing when 4 machines of 200 are noisy |
| No upper bound | One outage of the network would make the next gray fault cost over two seconds |

**What it costs.** At the top price, a link that is really cut goes after about 1.3 s in place of 0.5, and a hang after about 1.6 in place of 0.8. A new leader knows the gaps and the lag, but not the old one's takeovers or stalls. And learning takes a mistake or two.

## Coming back

A worker that was evicted alive now waits two seconds for primaries, and ten if it was evicted for slowness or broken links. Both double. It still relays and holds standbys meanwhile, so a host that stays noisy is evicted again, but with no takeover.

## A machine that loses half its time

[One such machine](the-target.md#b-local-finality-and-global) was not evicted. By reading the code, it used about as much of a core as the others, and that excused it, as it must excuse the busiest worker on a shared core.
Two things tell them apart. Its queue grows from report to report, and the median worker gets two thirds of the time that it asks for, so an heir would do better. A worker that is working a backlog off fails the first, and crowded cores fail the second.

## A leader that is cut off gradually

Machines fail at the same moment, or independently. Silence that spreads is the leader's own. So hosts that have only just gone quiet count against the ration, and while more than `tolerate` are following, the leader waits for up to a second.
A spare used to wait until most workers missed the leader, which took 2 s at the target. It now bids once more than `tolerate` hosts do, if it hears every member. In the simulator it leads within 450 ms of the first lost worker, and nobody is evicted.

A cut that takes over 125 ms from one host to the next looks like separate failures, and still costs the first host its place.

## What stays

- **`brokers.rs`** gathers evidence for the one rule. Nothing else can tell a worker that has lost a broker from a broker that is away.
- **The workers' tallies** carry a last copy's half minute across leaders. The record could hold that count, but would then count outages too, which `scenarios/troubles.rs` forbids.
- **Balancing waits until the whole job is protected,** since its copies would take time from the missing standbys. At the target that was 93% of the calm time. The moves that cannot wait, which relieve an heir or an overworked worker, ask task by task.

## Wrong guesses

- **That `silence` could stay the upper bound.** With pauses of up to 800 ms, everything else together took 56 evictions only to 50.
- **That a stall whose evidence lapses has ended.** A host whose links fail just before it falls silent looks the same, so real faults raised the price (`real_faults_are_not_taken_for_noise`). A stall must now stay away for a second, with no eviction.
- **That a zone needed only to be counted as one host.** A zone that had lost its stores still cost 2.14 s. Each worker's stall named the last store that it missed, and began again with that store's inquiry.

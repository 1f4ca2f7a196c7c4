# A short manual

**Problem.** At 72ae7e51 the README had 23,374 bytes. An earlier review found that 43% of its words were 22 open bugs and 23% were runs at five other commits, and that 107 of the last 437 commits had edited it.
An earlier trial built a job from the tutorials, but found no page that started a cluster. `operations.md` had 36 KB, and opened with the rules of probation. The design defined 45 words before it showed one record.

| option | outcome |
| --- | --- |
| Shorten each page where it stands | It would have dropped limits that still hold, or made the sentences denser, and density was the complaint |
| Move each rule's details into the module that holds it | The review's proposal. Rules 4, 6, 9 and 13 each span several crates, so no one module could take them |
| **One reader for each page** | Chosen. Text moved to the page of whoever needs it, and runs moved out of `docs/` |

| what | where it is now |
| --- | --- |
| The README's open bugs | [Known issues](../docs/known-issues.md), each with its test's name |
| The README's runs, and those of `scaling.md` | [`bench/results/up-to-72ae7e51.md`](../bench/results/up-to-72ae7e51.md) and [`bench/results/scaling.md`](../bench/results/scaling.md), with their text unchanged |
| `operations.md` | [Operations](../docs/operations.md), [upgrading](../docs/upgrading.md), [troubleshooting](../docs/troubleshooting.md) and [Kubernetes](../docs/kubernetes.md) |
| The rules' details, the table of failures and the rarer words | [Mechanisms](../docs/mechanisms.md). The design keeps one record, one takeover, 20 entries in its glossary and the rules |

**Why the bugs that were open at 72ae7e51 had stayed open** was a list in the README. No fix was thought possible for operators-41, kafka-4, kafka-32, operators-35 and audit-58. That was a wrong guess for the first four, which
[one rule for hash order](hash-order.md) and [tripwires](tripwires.md) have since ended. A fix had been built, had done harm and had been taken out for known-19, kafka-37 and protocol-6. The known fixes for known-10, tables-12, operators-19 and known-40
needed a redesign, or would have stopped sound jobs. For the rest there had been no time.

**What running the commands showed.** The [first cluster](../docs/first-cluster.md)'s blocks were extracted from the page and run in one shell. One wait ended too soon: it looked for `worker-2` in the status, and found that name in the line about the worker's death.
No test runs those blocks, or checks the pages' links.

**What it did not do.** `docs/` as a whole is no shorter, since the known issues and two new pages have moved in. The topic pages kept their prose.

The manual has since been [rewritten for a newcomer](a-manual-for-newcomers.md).

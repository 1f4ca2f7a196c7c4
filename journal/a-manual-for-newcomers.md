# A manual for someone who knows Flink

**Problem.** At 35f61899 the manual was too dense to learn from. A review counted 87 terms of its own, and found that 7% of it was examples. "Launcher" was used everywhere and defined nowhere, and "cut" meant both a snapshot and a network partition.
Each fixed bug had left a sentence about its corner case, and earlier attempts to shorten the pages had compressed those sentences until they were riddles. Only the tutorials' code, three examples and the list of settings were tested.

The aim was 250 KB for the README and `docs/`, in whole sentences, with every promise, limit, format and upgrade step kept.

## Options

| option | outcome |
| --- | --- |
| Compress the sentences further | That had caused the problem. Plain sentences are longer: the Python tutorial, which lost almost nothing, grew by 8% |
| Move the old pages into the journal as appendices | The size would only have moved, and a second manual would go stale. The old text is in the history, at 35f61899 |
| Count `design.md` and `mechanisms.md` as the journal's | It would have met the figure without helping any reader |
| **Leave out what a user does not need, and say each thing once** | Chosen |

## Sizes

These are kilobytes, by `wc -c`, when this page was written. `known-issues.md` is not counted.

| pages | before | after |
| --- | --- | --- |
| The README, the index, concepts, both tutorials, the first cluster, coming from Flink, guarantees | 73 | 61 |
| Guides to the API | 114 | 77 |
| Operations and stores | 173 | 100 |
| Reference: settings and HTTP | 31 | 22 |
| Internals: design and mechanisms | 43 | 33 |
| **All of those** | **434** | **294** |
| SQL, and the new pages on Debezium and a whole pipeline, which were not rewritten | 11 | 22 |
| The README alone | 8.3 | 6.7 |
| The changelog | 45.9 | 42.0 |

**The aim was missed by about 44 KB,** without counting the three pages that were not rewritten. What remains is mostly settings, fields, formats, limits and promises, and a further cut would have to drop some of those.
The changelog shrank little, because nine tenths of it were steps for upgrading. It will shrink when a release stops opening the oldest formats.

## What left the manual

| what | where it is now |
| --- | --- |
| The test behind each promise | [`bench/tests-of-promises.md`](../bench/tests-of-promises.md). That moved 15 KB, and is the only text that was moved whole |
| Three tables of error messages in `troubleshooting.md`, and one in `kafka.md` | In the messages. About twenty were read in the source, and nearly all name their remedy, or a cause that implies it. The page now has the kinds of failure, and the three procedures |
| Lists of what a backfill, an import, an edit or a change of Python classes refuses | In the refusals, which name the row or the flag. The manual gives the rule behind them |
| How the Kafka client batches and retries, how tripwires are probed, the shares of background work, how lenders fail | On the journal pages that already had them: [the client](kafka-client.md), [tripwires](tripwires.md), [slack](slack.md), [lenders](lenders.md) |
| A tour of the console's panels, rarely used flags, and the chart's ordinary values | In the console, `--help` and `values.yaml` |
| The README's figures for large jobs | Only in [sizing](../docs/scaling.md#what-has-been-shown), beside their method |
| The changelog's lists of features and fixes, and steps that a later release had undone | Nowhere. A changed behaviour that users must allow for stayed, as a row of a table |

[The concepts](../docs/concepts.md) define fifteen terms. Words that only the engine needs, such as frame, frontier and seal, now appear only in the design and the mechanisms. "Cut", "ledger" and "vertex" stayed, because the status, the settings and the errors use them.

## Checking that nothing was lost

Each page was written with the old one open. A script then listed every name in backquotes, and every number, that an old page had and no new page has. That found eight things to restore, among them the cargo feature that old state needs, and the size at which a reject is cut short.
A second reading of the old pages, for promises alone, found about twenty more that no script could see. One was that the admin token cannot start a program, and another that a key's messages keep their order when an output gains partitions.
So the first draft did lose facts, and a third reading by someone else may find more. The old pages are `git show 35f61899:docs/NAME.md`.

## What is tested

`python/tests/test_manual.py` takes the example that a guide opens with, runs its commands, and compares what they print with what the page shows. It does that for fifteen guides, and runs the first cluster as pasted, on real Kafka and etcd.
It also checks that each flag which the manual names exists. `scripts/check-docs` checks every link and anchor in the repository in under a second. Together they take about 25 s on four crowded cores.

The examples of `formats.md` and `kubernetes.md` are not run, since they need a registry and a cluster. Rust fragments outside the tutorial are not compiled, so the guides open with Python or the command line.

## What following the pages showed

The README, both tutorials and the first cluster were followed command by command, by their writer and not yet by a stranger.

- The README started its Python job, and then gave nothing to send or to see.
- The tutorial had the reader print a window before it could have closed, and did not explain a key in Base64.
- Starting the first cluster a second time printed an exception, because its topic existed. Its status also says `not protected` just after the kill, which looked like a fault.
- The README still named two losses of data that 993e25f6 had mended.

**A wrong guess.** The new example of an upgrade passed its test, and failed when it was pasted. The test had started the README's job in its own way, without the README's `--dir`. It now takes those commands from the README.

## A second attempt at 250 KB

At f3504233 the README, the changelog and all of `docs/` had 403 KB by `wc -c`. Of those, 42 were the changelog, 36 the known issues, and 34 the design and the mechanisms. The attempt took out about 6 KB, so **the aim is still missed by far.**

| what was tried | what it gave |
| --- | --- |
| Drop what is said twice | Almost nothing. A script ranked all pairs of sentences by the rare words that they share. Nearly all of the closest were a table's row beside its explanation, or a rule that a second page needs in one line |
| Replace tables of past runs by their conclusions | The tables of features and of Kubernetes are now on their journal pages. Nexmark's went back, since someone who chooses between Tarn and Flink needs it, and needs to know which queries do not run |
| Leave to `/metrics` what its `# HELP` lines say | The manual names the main metrics, and those of the workers |
| Keep the rule, and leave its cases to the refusal | About ten passages. Their cases are kept on the journal page of each subject, under "Details of the behaviour" |
| Move the mechanisms, or the steps for older releases, to another folder | Not done. That would take 45 KB off the count, and no reader would have less to read |

The guess that the pages still held much repetition was wrong. They are nearly all settings, formats, limits and promises, so the manual will shrink only when Tarn has fewer of those.

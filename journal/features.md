# Features that answer at once

## The problem

An authorisation needs 30 days of a card's history within 100 ms. In an earlier trial at 72ae7e51, two `rolling` stages had a median wait of 300 ms, because each record waits in a sort, and
daily buckets in a `process` stage had 22 ms. `rolling` also keeps every record, and a distinct count in it cost 0.4 ms a payment at 1,000 values and 4 ms at 10,000. Those buckets had the faults that such
code usually has: a range was off by up to a day, and one payment dated next year wiped the card.

## How buckets are laid out

Only the last option was built. The others' figures are computed, for ranges of a minute, an hour, a day and 30 days, and an error of 5%.

| option | buckets of a busy key | a record changes | why not |
| --- | --- | --- | --- |
| A ring for each range | 84 | 4 buckets | A new range starts empty. Even a card with two payments gets approximate answers |
| One list, with a width for each range | about 145 | 1 | A record that is five minutes late would have its minute answered from the next range's buckets, which may span days |
| One list, with a width of 5% of the age. A bucket counts if it touches the range | about 330 | 1 | It never misses a record, but costs twice as much, and is biased |
| **The same with 10%. A bucket counts if its middle is in the range** | about 170 | 1 | |

In the chosen list, widths do not depend on the ranges between the shortest and the longest. So a range that an upgrade adds has its whole history, and one sentence bounds the error at any lateness.

A record is appended as a bucket of its own, and every sixteenth record compacts the list. Cuts compare rows word by word, so a change of length in the middle of a row ships all that follows it. Appending ships
one bucket. Lists of up to 32 buckets are not merged, which makes most cards exact.

The history is a plain typed value of `process_with_timers`. Savepoints, imports, rescaling, dead letters and `tarn state` therefore needed next to no code. The price is that a key's whole list is decoded and encoded once in each step that it is in.

## Whose time ages the buckets

- **The key's newest record** lets one mistaken time wipe the key.
- **The job's clock** wipes every key in a backfill. As a cap on the newest record, it does not help there either.
- **The lesser of the last two records' times** fails for a terminal with a wrong clock that tries twice, and stands still if payments and old chargebacks alternate.
- **The eighth newest bucket** needs no state and no order of arrival. But times in 2099 never expire, so the eighth of them in a key's life would wipe it. Buckets ahead of the job's clock are therefore compacted as a list of their own. This is the choice.

An idle key goes in two steps. With one timer, a job that starts from last week's savepoint would remove all its keys before it read the week's backlog. The second timer is set when the first fires, so it counts only from the job's return.

## Sketches

Both come from Apache's `datasketches`. Its HyperLogLog is exact for small counts, and has a form that the Java and C++ libraries share. Its DDSketch has a form of its own that is marked as experimental, so Tarn stores Datadog's.
That DDSketch also has a linear mapping, which takes no logarithm of a value. `sketches-ddsketch` has only the logarithmic one, whose last bit may differ on a standby's host. The dense sketch of `hyperloglockless` is not exact for three terminals.
`golden/features.bin` is a stored key that must always open, and another test pins the bytes that the same records make today.

A sketch for each of 170 buckets is some 500 kB for the two features, too much to decode for each record. So a bucket keeps up to 16 values as they are, and beyond that its sketch has a row of its own. Each range keeps the union of its sketches in another row.
A sum of checksums says whether that union still has just the range's buckets, so a wrong guess about it costs a rebuild and never a wrong answer.

## Figures

These are µs a record in the stage, from `crates/tarn/benches/features.rs`, for four features over four ranges, and then with a distinct count and a quantile too. The three builds ran side by side, once, on four crowded cores of an AMD EPYC.
Other runs of one build differed by up to a factor of two. The last build also has the engine's other changes of that day.

| keys, and records of each in a month | first | a decoded union is kept for the step, and one chained loop serves all aggregates | a loop for each aggregate, and 4 loose values once there are sketches |
| --- | --- | --- | --- |
| 50,000 × 3 | 1.1, 1.8 | 1.9, 2.5 | 1.2, 2.5 |
| 5,000 × 90 | 4.5, 9.9 | 6.3, 12.1 | 5.0, 10.7 |
| 200 × 2,000 | 6.2, 58 | 9.4, 54 | 7.6, 48 |
| 10 × 40,000 | 5.1, 66 | 8.2, 43 | 2.9, 32 |
| 1 × 400,000 | 4.2, 94 | 10.4, 54 | 4.1, 32 |

In the first build, decoding DDSketches took about a third of all the time. The chained loop was a loss, since the compiler did not inline it.

This is not the hardware's limit. Scanning 170 buckets of packed integers would take under 1 µs, and updating dense sketches in place a few more. That needs a packed row, which a savepoint could not show as columns, and sketches of Tarn's own.

## Wrong guesses

- **That a record could be added first and the list compacted after.** A property test found a count of zero: a record two hours late had been merged into a bucket whose middle was outside its own minute.
- **That sketches alone could take in buckets just after a late record,** so as to go on using their union. Each feature stayed within its bound, but the comparison with DuckDB failed, because a quantile covered other records than the count beside it. All features now take the same buckets.
- **That Python's bytecode could stand for a feature's meaning.** It differs between versions of Python, so an upgrade of Python would have been refused. Even the names, constants and operators in it differ, so they now [come from the source](bugs/features-meanings-differed-between-pythons.md).

## The cost of a record

The table shows µs for each record, for a count, a sum, a mean and a maximum over four ranges, and then with a distinct count and a quantile too. The figures are from one or two runs of `cargo bench --workspace --bench features` and `bench/features.py` on a crowded AMD EPYC.

| keys | records of each in a month | Rust | with sketches | Python | with sketches | bytes in cuts, with sketches |
| --- | --- | --- | --- | --- | --- | --- |
| 50,000 | 3 | 1 to 2 | 3 | 10 to 13 | 10 to 14 | 154 |
| 5,000 | 90 | 5 to 7 | 11 to 15 | 12 to 16 | 19 to 26 | 384 |
| 200 | 2,000 | 6 to 8 | 48 to 99 | 19 to 25 | 59 to 91 | 773 |
| 10 | 40,000 | 3 to 7 | 31 to 32 | 18 | 56 | 208 |
| 1 | 400,000 | 3 to 4 | 29 to 32 | 15 | 51 | 47 |

With sketches, records that are out of order cost far more. In one Python run, a key with 100 records a second took 42 µs for each record in order, 535 µs if they were up to 3 s late, and 1,487 µs if up to ten minutes late.

## Details of the behaviour

In a backfill, a key withstands up to seven such mistaken times.

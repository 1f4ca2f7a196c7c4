# operators-41: a hash set no longer matched a list that was written beside it

**Ended** by [one rule for hash order](../hash-order.md). Nothing but keys is sorted any more. What follows is how it stood before, with the files and tests of that time.

**Showed.** A record's own `Serialize` wrote a `HashSet` of ids, and then a list with a code for each, in the set's order. The output had the ids sorted and the codes not,
so a reader that matches them by place got wrong pairs. That came with the sorting of [tables-12](tables-12-protobuf-maps.md).

**Cause.** A whole set is sorted as it is written, and the type's own code cannot know. [operators-36](operators-36-keys-apart-from-values.md) mended this for a map's keys and values.

**Fix.** Where a value's own code makes something beside a set, copies of that very value show whether the set's order matters. If it does, a key, a record that
leaves its task or output fails the job by name, before it is sent. State and dead letters are written unsorted.

- *What was made* is told by where it lies (`encoding/survey.rs`). Derived code hands over each field in place. A part on the stack below the walk, or a bare text or slice, is new.
- *A copy* is the value read again, which gives its sets other orders (`encoding/copies.rs`). Every such value is copied until each of its sets has had another order, and passes if each copy is written as it is.
  A list whose entries differ cannot pass that. An index, or a list with equal entries, can pass one copy about every other time at worst. So a thread's first value of each size gets up to 32 copies.
- *A value that does not pass so* fails only if its copies differ from each other. To vary a fixed hasher, some are read with repeated entries. To rule out a clock or a counter, some have sets of one.
  A large value gets eight, and up to 32 while one of its sets has had only one order. If they show nothing, that size is not tried again.
- *A value that cannot be read* fails only if its code makes a list right beside a set that it holds, and just as long.
- *What is written as `tag`, `untagged` or `transparent` would write it* may have been made on the heap. Its first values of each size are copied too, until that size has had 32 copies, and one fails only if its copies have the same bytes in other orders.

Most such types are still refused sooner, as the job is built. Each sample is made many times (`encoding/hash_order.rs`), and a type is refused if a set's order can be told from what is written,
or if it reads itself back from its unsorted form alone. A sound type may panic at every sample or copy, so the process's panic hook is wrapped once, and does not hear of those.

| rule that was not built | why not |
| --- | --- |
| Samples alone, which was the first fix | None reaches a set under `tag`, `untagged` or `flatten`, and none has a large set or a rare value |
| Leave every set unsorted that has a computed part beside it | Sound records, such as all that serde's `into` makes, would fail at a takeover again |
| Refuse whatever copies do not prove, which was the second fix | It stopped sound jobs, even derived ones, in the middle of a run |
| Copy every value that has a hash map | Derived output need not read what it writes, and a fixed hasher gives no other order. So it would stop sound derived types, or prove nothing |

**What cannot be fixed.** A list that was made in a set's order and then lies beside it, as data, is still parted from it. A stage can do that, or a format of the job's own before it calls `Json`, or a `Serialize` that builds both in a `Vec`.
The calls, the types and the places are then those of a sound derived value, whose list only happens to be in that order. That value must be sorted, or its job fails at a takeover, and it may have neither samples nor copies.
So no rule can sort the one and spare the other. Nor is a text, an index or a list of another length found if it has no samples and cannot be read, or an index under a fixed hasher. Each such case relies on a hash set's order, which the one rule forbids.

**Test.** The suites `copies` and `hash_order`. The rest is `known_issues::a_hash_set_still_matches_a_list_beside_it_in_what_passes_for_derived_data`, which is expected to fail.

**Cost.** A sound key or record fails its job if its own `Serialize` makes a list that happens to be as long as the set beside it, and it cannot read what it writes. A `Deserialize` that does so mends that, and changes no output.
Such state is stored unsorted. A replay accepts that, but `TestRun::with_faults` and the sample of a running job may report it. A `BTreeSet` may have another order than the sorted set had, which a replay of earlier records would report.
A job is refused for its samples even if its own values never have two elements in that set. A `BTreeSet` has the same shape, so its state can go on.

There is more code for each type of record. Unoptimized, the same `jobs` tests have 11% more code than with the first fix, and took 11% longer to compile.

Nanoseconds for a record in a `TestRun`, the best step of three runs in turn on a crowded machine. The runs' own bests differed by up to 80%. Each map has ten entries. They were taken before the last review's changes.

| | before | after |
| --- | --- | --- |
| JSON in and out: no map; a flattened `BTreeMap` | 205; 1,503 | 198; 1,497 |
| The same with a `HashMap`: derived; beside a computed field | 1,552; 1,587 | 1,652; 7,285 |
| State: a number; ten structs with text | 128; 490 | 129; 558 |
| State with a `HashMap`: derived; beside a computed field | 1,231; 1,265 | 1,293; 6,490 |

**Checked.** An independent review of the first fix built jobs of 41 types, most of them hundreds of times, and none was refused only now and then. It found that an output type that cannot be read printed 1,024 panics at each start,
and that a type with a counter in its `Deserialize` was refused. Both are mended. It also found [slow samples](operators-42-slow-samples.md).

A review of the second fix ran 34 sound jobs, each with a random and a fixed hasher. Of those 68 runs 50 failed in the middle or lost records to dead letters, and none had before: with `into`, a `SmallVec`,
a flattened `BTreeMap` or tagged enum, or output that does not read back. A refused key became a dead letter, by chance, so a replay could have differed. All this is mended, and the runs give the keys and output that they gave before.
Python jobs, Protobuf types and the recovery of a job that was stopped here were only read.

A review of those mends, by reading, found one more way past the copies. A record of over about 14 KiB got only eight, and a set of two has one order in all of them up to twice in a hundred times.
That thread then checked no more values of that size. Now such a value is copied further if something was seen to be made beside its set (`a_large_record_is_copied_until_its_set_has_had_another_order`).
If not, it can still pass by that luck, but the next three are copied too (`the_few_copies_of_one_large_record_do_not_excuse_the_next`). Both tests have a hasher that is unlucky on purpose.
So a large sound value can cost 24 more copies, and one of middling size 31, once for each size and thread (`copies_that_show_nothing_come_to_an_end`).

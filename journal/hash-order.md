# Hash order

**The problem.** A `HashMap` or `HashSet` has another order in each process, and a replay must repeat the original. Tarn used to sort them wherever it wrote them, and to guess, by the names
of types, stack addresses, samples and copies, where sorting was safe and which orders a replay could ignore. Every guess had a wrong side:

| case | what happened |
| --- | --- |
| [operators-41](bugs/operators-41-list-beside-a-set.md) | A list that was written beside a set no longer matched it, once the set was sorted |
| [known-19](bugs/known-19-replay-checks-state.md) | A `transparent` queue in a set's order waited in a lookup. A replay rebuilt it in another order, unnoticed, and a card got another card's risk |
| A key with `#[serde(into = "Vec<_>")]` | Three equal keys were counted 1, 1, 1, with no fault at all |
| A record with a set, in a lookup | `ask` saw one order and `finish` another, since the waiting record had been read back. Answers by place went to the wrong elements, again with no fault |
| [tables-12](bugs/tables-12-protobuf-maps.md), [operators-35](bugs/operators-35-sets-in-converted-types.md) | Sound jobs were stopped, some of them only at a takeover |

**The choice** is one rule. Tarn reorders nothing but keys. A replay may differ in the order of a whole map or set, and any other difference in its state, frames, requests or output stops the job.

## The options

| design | why not |
| --- | --- |
| Give each step's hash maps logged seeds, so that even a list in their order repeats | An earlier trial built it, and it passed every case. It finds and overwrites two private thread-local words of the standard library, and does nothing for other hashers or for a table that is built at its first use |
| Refuse hash maps and sets | It breaks documented jobs, and does not see under `tag` or `flatten` |
| Ignore all order in a replay | It is known-19, for every type |
| Log the order as a decision | Serde does not say which lists come from sets, so whole values would be logged |

## How it works

- **Fingerprints** (`encoding/fingerprint.rs`) hash a value without the order of its whole maps and sets. A value that has none, which the measuring of its size already tells, is compared by its bytes.
- **Stand-ins** (`checksum.rs` in the protocol) put a record's fingerprint in the step's checksum in place of its bytes. Their number still counts, since frames are read in parts and divided by size. A dead letter that is cut short is padded for that.
  A job's own format may wrap `Json` in any way, so for a record with a hash map it is called twice, and the second time `Json` and `Avro` write only the fingerprint. The message's real key always counts.
- **Keys** are sorted as before, so stored keys keep their bytes. The first eight keys of each size that might hold a hash table are read and written again 48 times, and later ones once. To vary a fixed hasher, some copies have their lists repeated,
  which makes the table larger. Only PostgreSQL knows a table's primary key, so an upsert's row travels with a sorted twin, from which those columns are taken.
- **Reports.** A type with a reader of its own is read back at each write anyway, so one that comes back in a random order is named at once. All else is found by the trials of sampled steps. Those used to clone the record,
  which keeps its order, so they missed every stage that iterates over its input. Now they read it afresh. A set of two keeps its order about three times in five, so a task's first trials run up to 48 times. `TestRun::with_faults` runs the trials too.

## Where the line is

*What is a whole map?* Under `flatten` or `tag`, and from `serde_json::Value`, serde hands over entries one by one, and a `HashMap` makes the same calls as an ordered map. To count that order would stop the common
`#[serde(flatten)] rest: HashMap<..>`, which state was already allowed. So every map that comes entry by entry passes in any order. An ordered map that says what it is, as `IndexMap` does outside `flatten`, is held to its order.

*Heaps and Python's dictionaries* pass in any order in state, and not in frames or output. An order that is only kept has told nobody anything, and is compared as soon as it is sent.

*Protobuf's maps in Python* are seeded by an address. No trial within one process can see that, so holding a `ListState`, a `MapState` or a request to its order would have stopped such jobs first at a takeover.
Exempting Python's `MapState` was built first, and left the other two. In a stage those maps are now iterated and serialized by key, as `PYTHONHASHSEED` is fixed, and the exemption is gone.

*Requests* were first put in the checksum of the output. That broke three tests of a documented way out: a request that hangs its service is mended by asking something else, and fixed code is held to the output.
So a request is compared with the stage's state, under the same code. Under any code, an answer that is used at once is vouched for by that step's output, and the request of an answer that waits counts as output.

*An answer may go by the order of a whole map* in its request or record, which no replay repeats and no fingerprint sees. So where either may have one, an answer is kept out of the log until the step that finishes its record.
After a takeover the others are asked again, about the record as it then is. And if the record that was read back asks in another order than the original, the original is what waits.

*An unchanged `HashMap` in state* would have other bytes at each write, and so be in every cut, and a default that has one would never be let go. So bytes of the same length and sum are decoded and compared by fingerprint.
That leaves out only tables that are known by their types, since a skipped write of a reordered `IndexMap` would lose a change.

## What it costs

Nanoseconds for a record through a whole small job in a `TestRun`: the best of 100 steps of 2,000 records, as the median and range of three runs in turn, on four cores of a busy machine.
"After" also has the other changes of its day. Each map has ten entries, with text for keys.

| job | 72ae7e51 | after |
| --- | --- | --- |
| Keeps a number | 168 (105 to 169) | 149 (108 to 181) |
| Keeps `[u64; 32]` | 239 (220 to 345) | 221 (165 to 236) |
| Keeps a `Vec` of 256 numbers | 962 (928 to 976) | 648 (500 to 898) |
| Keeps ten pairs with text | 477 (460 to 843) | 348 (335 to 533) |
| Changes a `HashMap` in state | 1,021 (971 to 1,030) | 582 (569 to 606) |
| Only reads one | 940 (933 to 984) | 953 (949 to 1,000) |
| Sends one across a `key_by` | 1,206 (1,149 to 1,217) | 883 (846 to 890) |
| Outputs one as JSON | 1,083 (956 to 1,267) | 781 (780 to 822) |
| Outputs a plain struct as JSON | 198 (195 to 201) | 230 (169 to 277) |
| Outputs a `serde_json::Value` of four fields | 289 (281 to 305) | 506 (494 to 746) |

The last row is the price of letting maps pass that come entry by entry: each such record has two fingerprints and a second call of its format. Kestrel's speed and compile time were not measured.
`encoding/` lost 1,235 lines and gained 721.

**Checked.** Of the 36 tests in `hash_order.rs`, `hash_keys.rs`, `requests.rs` and `replays.rs`, 19 fail at 72ae7e51. A job that 72ae7e51 stopped, with hash maps and sets in its keys, `MapState` keys and default, went on
with every count. A Python job that zips a lookup's answers with a Protobuf map gave each of 11,900 records rightly and once, through four kills.

## What is left

- A stage whose order shows only on rare records is reported only once such a record is sampled. The same holds for a type with a handwritten `Serialize` and a derived `Deserialize`.
- With a fixed hasher, a stage that iterates over a map which has waited in `reorder` can stop a replay unreported, since a standby has read that map once more. So can one that iterates over broadcast values, if they take over 3 ms to copy.
- A key that joins a set into a text is checked once, and not 48 times, if eight sound keys of its length came first.

# Showing keys, and finding them again

## The problem

A trial of the console at 519d9e4a found three faults with one cause: a key's type was worked out from something other than the key.

| id | what happened | what the type was taken from |
| --- | --- | --- |
| console-22 | The key 3544952156018063160 was shown as `12345678`. In the demo, 5 of 6,358 keys were garbage | Whether the message's bytes looked like text |
| console-23 | After 2.5, the key 3 was shown as `1.5e-323`, and `true` as `01` | The last key that had become eight bytes |
| console-24 | The card `"4000"` had "no state" when it was typed as 4000, and an erasure of 4000 left it | A fixed order: JSON first in Python, text first in Rust |

Reading the code showed more of the third kind. In a Python stage with no hint, no UUID, date, `Decimal`, enum or dataclass could be looked up or erased. Bytes were shown in Base64 and read as UTF-8. Rust's NaN was shown as `null`.

## From a message back to its key

| option | why not, or what it costs |
| --- | --- |
| Ask the type before trying text | Mends console-22 in Rust. A Python stage has no one type, and eight bytes are an integer, a float or `bytes` |
| Remember each step's keys, and match the committed bytes against them | `True` and `b"\x01"` have the same bytes, and it costs for each record |
| Put the type in the frame | Changes what is checksummed and stored, for the sake of a sample |
| **The sink picks the sample, with the stored key (kept)** | One test of a counter for each message. It replaces a store for each key, and in Python a copy of each numeric key |

A pick waits until the store has confirmed its frame. The leader spells it only when somebody asks for `/history`, so no worker runs Python for the console any more.
Dead letters have a count of their own, which is what gives them their own list.

## From text to a key

Typed text has *readings*: all the keys of the stage that it could stand for. The question was what to do with more than one.

| option | why not, or what it costs |
| --- | --- |
| A better fixed order | Some order is wrong for each job, and a wrong erasure is a leak that reports "found no state" |
| Refuse whenever there are two | Most Python keys are made by a lambda with no hint. Every erasure of a number would be refused there |
| Erase every reading, always | It destroys the text `"1"` of somebody who meant the number |
| Show keys in Python's own notation, such as `UUID('…')` | Exact, but the id that an operator pastes from a request would still miss |
| **Go by which have state, and ask if several do (kept)** | One more query to each task concerned, before the edit |

A query does not see timers, sorts, broadcast state or collections that are not `queryable`. So at first an erasure took two keys with one text, unless both had state that could be shown.

| option for that | why not, or what it costs |
| --- | --- |
| Ask wherever a stage could have hidden state | It refuses every number in a Python stage with timers and no hint |
| A dry run of the erasure | Operators erase from their memory too, so one that forgot to check a flag would lose state outside any logged step |
| Scan the task's rows | Minutes for a large task, and timers are in memory |
| **`Operator::find`, which takes `&self` (kept)** | The primary looks through its timers once more, and answers pings meanwhile. One request to each task covers all stages |

A setting changes which keys have state, so its ticket carries the reading that was chosen. Otherwise a repeat at a new leader could set another key.

Spelling uses the same reader. Text is bare if that reads back as the key, then JSON is tried, and last the stored bytes. So nothing is shown that cannot be looked up.

**A wrong first plan** was to quote all text that is also JSON. But a stage that is keyed by `str` would then show every card in quotes, and `--keys-from` refuses such lines.

**Tests.** `crates/tarn-cli/tests/cli/spelling.rs` and `python/tests/test_spelling.py`.

# Reading what other people's producers write

Public bug reports about other stream processors were tried on Tarn, each with a small input of our own. These were misread or refused. Figures for the
faults are from those earlier trials.

## Protobuf of another type

A `Refund` of 900 came out as a `Payment`, since fields go by number and the source never looked at the schema id or the message indexes.

| option | two types in one file | types in separate files | the writer's file is reordered |
| --- | --- | --- | --- |
| Compare the indexes with the type's place in the job's own file | Right | Misread | All refused |
| Remember the first indexes under each id, and refuse others | Right if the job's type comes first, and else backwards | Misread | Right |
| **Fetch the writer's schema, and compare names** | Right | Right | Right |

The last is `Protobuf::reader`. Its schemas are [logged answers](schema-registry.md), like Avro's. A source that is given no registry takes the first
row, because that is all it can know. Rust's types do not know their place, so there it is the file's first. That breaks a Rust job whose type is a later
one, with a reason that names the remedy. Leaving it unchecked would have kept the reported fault as the default, and removing it would have broken every
Protobuf source. Taking the registry from the environment was rejected too: a Rust type's name is not its message's, so the source would have had to guess.

A registry may give a schema as text, or as the descriptor in base64 that a client registered. Clients also differ on whether a map's entry type counts among
the nested types. Both counts are tried, and a message is read only if they do not name two types.

## Protobuf with no indexes

The first field's tag was taken for a count of indexes, and the field was skipped: card `"4000"` came out as `""`. A tag is 8 or more, which as a count means
a type nested four deep. So indexes are believed only if they name a type of the schema. Otherwise the message is read whole, if the schema has one type. Taking
the first of several, as the producer probably did, would be a guess.

## Avro in Python

fastavro converted logical types by the writer's schema, and defaults not at all. It also lost the name of a union's branch. Mending that in Python would
have been a second implementation of resolution. Now the engine resolves, and builds Python's objects as it walks the job's schema. Having the engine write the resolved value again for
fastavro to read was considered, and would have decoded each message twice.

fastavro's way had one merit: a writer in milliseconds and a job in microseconds agreed, where Rust refused the message. So that no Python job loses that, resolution now converts
units and scales, in both languages. A time is cut to the job's precision, and a decimal that would lose a digit is refused.

A record in a union with other records is a dictionary with `"-type"`, and not fastavro's pair of a name and a value, so code that indexes it keeps working. msgspec refuses any
class that holds a union of untagged classes, so for such a schema `_avro_values.py` makes the classes itself, and msgspec checks the leaves.

## Flaws in a writer's schema

A default of `null` on a `string` made every message undecodable, though no writer's default is ever used. A writer's schema is now cut down to what decides its bytes before
the library sees it. Names go by the library's own hooks. Escaping them instead would have broken sinks, which match a field's name with serde's. One trap: for a decimal with an impossible precision
the library drops the logical type, scale and all, and the number would then be taken for one of the job's scale. So the precision is replaced.

## JSON times that round up

msgspec rounds `23:59:59.9999999` into the next day, and has no option for it.

| option | why not |
| --- | --- |
| Cut the digits in the whole message | It changes text that only looks like a time |
| Correct the decoded value | The digits are gone by then, and the year 9999 has overflowed |
| **Cut them only where the type has a time** | Chosen. One regular expression decides whether a message needs it |

| CPU µs for a record of four fields, through a `TestRun` | 72ae7e51 | now |
| --- | --- | --- |
| Avro | 7.4, 8.0, 7.3 | 5.8, 5.6, 6.0 |
| JSON, a time with three decimals | 2.2, 2.6, 2.9 | 3.1, 2.7, 2.6 |
| JSON, a time that would round up | 3.0, 2.2, 3.6 | 6.2, 5.9, 6.0 |

Each is the best of six rounds of 20,000 records, in three alternating runs on a crowded machine, so only the ratios mean much. A type with no time is decoded as before.

## Keys that can never be equal

A Python stream keyed by `42` found nothing in a table keyed by `"42"`. Converting keys would make `1`, `1.0` and `"1"` one key in every job, and move stored state. So a stage that
brings two such inputs together is refused if hints show it. A `union` alone is not, since its keys meet only in a later stage with state. Where hints show nothing, each `key_by` and changelog shows
its first 1,024 keys to `_keys.py`, and then one in 1,024, and the status warns while no pair of types can match. Samples differ in a replay, so they can only warn. Each process
compares what it has seen itself, so two inputs without hints that are never read by one worker go unnoticed.

## False schema ids

A producer put its schema's GUID in a header, and its values began with a zero byte. For ids of 2^31 and more the registry's 404 had no error code, and was waited out as an outage: nothing
came out in 100 s. Smaller ids cost 30 s each, and 4 of 20 were set aside in that time. Now such a large id is undecodable at once, and the header is read.

| how a run of unknown ids waits | a backlog of junk | a sound message amid live junk, whose schema is a second late |
| --- | --- | --- |
| Each id for 30 s | For good | Read |
| Ask for all the ids that have been fetched at once | 30 s for each fetch | Read |
| After the first, not at all | 30 s | Set aside |
| **After the first, until the message is 30 s old** | 30 s | Read |

The price is that live junk keeps its partition 30 s behind. The 20 messages now take 31 s with a registry that knows no GUIDs. Its 404 counts as a denial only if the same URL
properly denies an unused number, so a wrong URL is still waited out. Reading by GUID was tested only against a stand-in.

## `5M` and `~`

`5M` was five months. Reading it as minutes would shorten the `retention` of anyone who meant months, and so delete messages, so it is refused. `~/data` made a folder named `~`. It now means the
home folder, but is refused while that old folder exists, since the job would otherwise start afresh.

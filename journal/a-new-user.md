# Writing jobs from the manual alone

This trial used no knowledge of the engine. It started from the README in a fresh clone with a warm build cache, on four cores of a
shared 32-core Xeon VM. It ran `make demo` and `tarn new`, and from the tutorial and rustdoc wrote a job unlike any example:
orders and scans of parcels in an interval join, an HTTP lookup, a stage that panics on one parcel in a thousand, dead
letters, and a sliding window by region. It tested the job with `TestRun`, ran it on the embedded log, killed a worker, drained one,
added one, took a checkpoint, stopped, and went on with a new stage at another parallelism. Then it ran the job on Kafka with TLS and
tokens, and killed a worker there.

The job compiled the first time. On Kafka, 3,000 parcels gave 2,997 pickups and three dead letters, and nothing was late.

| what tripped | what was done |
| --- | --- |
| `tarn scale` after `tarn drain` never returned: it counted the drained process, which takes no task | It restarts drained workers |
| The first records had `skip_serializing_if` and a tagged enum, as JSON types often do. The tutorial said that any serde type would do, and the job failed with "unexpected end of file" | The tutorial and the error say which attributes cannot cross a `key_by`, and what to do. The limit stays |
| With the variables that `tarn certs` prints exported, `tarn status` still wanted a token | The commands use those variables |
| The console said "The job does not answer" when its address had the token in it | It leaves that out of its own requests |
| Nothing ever left the embedded log | [Retention](local-log.md#retention) |
| A new project lacked the setting that gives RocksDB its fast checksum | `tarn new` copies it |
| The README's `cargo doc` was not `--release`, so it would have built every dependency again | Corrected |
| The tutorial never mentioned `tarn new`, nor what Flink calls things | It does |
| A numeric key arrived in Kafka as eight little-endian bytes, which Java's `LongDeserializer` reads backwards | The tutorial says so |
| `JOB-BINARY check --dir DIR` was refused, for a job of `tarn run` | The guide says that it is for clusters; `tarn run` checks by itself |
| Lines without a key, from one `tarn send`, all went to one partition | Nothing: that keeps their order, and [is documented](../docs/http.md) |

Still missing, for someone who comes from Flink: there is no `tarn list`, since a coordinator has one job,
and `tarn send` and `tarn tail` do not speak to Kafka.

## A second trial, with a fraud job

This trial assumed a knowledge of Flink and Kafka Streams. It started from `tarn new`, the docs and rustdoc, at commit `752f301`, and wrote a job that
looks for stolen accounts, on Kafka 4.2 and Apicurio. It loads Protobuf history first. Then it reads Avro logins, with headers and
tombstones and a schema that changes midway, from a consumer group's offsets. It has rolling aggregates by address and by user, a table
with deletions, broadcast rules that are `serde_json::Value`s, a window, and a sort followed by event-time timers. It writes Avro with
headers, and Protobuf with tombstones. Confluent's Python client was at both ends.

The job compiled the first time. Of its three workers, one was killed just after the start, another under load, and then two together,
which made it roll back. From 150,000 logins it gave 119,812 scores, 181,803 updates and deletions in each key's order, and 1,096 windows.
All matched a batch computation in Python, and none was missing or repeated. State queries, lag, watermarks, late records and the other
starting offsets were as the docs say.

| what tripped | what was done |
| --- | --- |
| A `Totals`' count is a `u64`, which the Avro library does not write as a `long`. The error listed the whole schema, and then asked for `org.apache.avro.rust.u64` | The error names the field and says to use `i64`. [The docs](../docs/formats.md) have a table of types |
| So in the first run every score became a dead letter, while the status said "running, protected" and no log had a word of it | Each task warns at a stage's first dead letter, its tenth and so on |
| An Avro `decimal` could not be read as `Vec<u8>`, a string or a `Value`, and the docs did not mention it | The table says how |
| With a map in the schema, the reason why a message does not fit was withheld everywhere, to keep dead letters repeatable | The worker logs it once |
| An `Envelope`'s event time is Kafka's timestamp, and nothing said how to have headers and a time from the value | `WithMetadata` shows a format that does |
| The example of a timer seemed to find every gap. Even after a sort, a later record came before the timer in 9,893 of 31,991 gaps | The page says so, and what to do |
| "To start afresh, give it another `--name`": `tarn run` has no such flag, and a worker's `--name` is not the job's | Corrected |
| Nothing said to depend on `prost`, or on which version | [The docs](../docs/formats.md) do |

Still open: dead letters have no count in the status or the metrics. A type that does not fit its Avro schema is found at the first
record, and not before the job starts. While a sink waits for its schema's id, a source in the same task shows its lag as unknown. And
after a one-line change, this job took 79 s to build again, on one core of a busy machine. Without the template's
`codegen-units = 1` it took 29 s, under another load; the template now mentions that.

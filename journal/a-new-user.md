# A trial by a new user

Someone who had written none of Tarn started from the README in a fresh clone with a warm build cache, on four cores of a
shared 32-core Xeon VM. They ran `make demo` and `tarn new`, and from the tutorial and rustdoc wrote a job unlike any example:
orders and scans of parcels in an interval join, an HTTP lookup, a stage that panics on one parcel in a thousand, dead
letters, and a sliding window by region. They tested it with `TestRun`, ran it on the embedded log, killed a worker, drained one,
added one, took a checkpoint, stopped, and went on with a new stage at another parallelism. Then they ran it on Kafka with TLS and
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

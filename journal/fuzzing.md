# Fuzzing the decoders

## The problem

Nearly everything that Tarn reads has a checksum, so damaged bytes stop there, and tests that flip bits never reach the
decoder behind it. But a checksum is also right on bytes from another build, from a misplaced write, or from a stranger.

## How

`crates/tarn-fuzz` is a seeded mutator that runs as an ordinary unit test. So it reaches private decoders, and needs
neither a nightly compiler nor a second, instrumented build, which is why cargo-fuzz was not tried. Each target puts a
right checksum on its input. It fails on any panic, even one that is caught, and if one input takes more than 8 MiB and
512 bytes for each of its own. Targets with a state are allowed 32 MiB, and Kafka's decompression twice its limit of
256 MiB. `make test` gives each target 20,000 inputs, or fewer if it is slow, and `make fuzz` ten million.

At first it bred from whatever was accepted, and in 20,000 inputs missed a panic planted three levels deep in its own
test. It now keeps inputs apart by how often the decoder allocated, and finds that panic.

## What was found

| what | how | fix |
| --- | --- | --- |
| A lookup's memo asked the allocator for a petabyte, since `SmallVec` believes a length and bincode passes it on | the tenth input | it is read as a `Vec` |
| A small Snappy block could have 256 MiB allocated and zeroed for it | the column of most memory | a block may claim 22 times its size, which is all that the format can do |
| A step's choices, or a task's memo, that did not decode made the worker panic, and would have each standby too | writing the target | the job stops, and says why |
| An archive block with a right checksum but too few frames made the worker panic | writing the target | it counts as a failed disk |
| A standby panics on a cut that does not decode, though each slice came in a sound packet | forged messages in the simulator | a cut is checked against the one before as it arrives, and a bad one stops the job |
| A memo could claim four billion runs of timers, and a restore would look for each | writing the target | a spent run leaves a one-byte row, so a missing one is an error |
| Forged links could make a collection or a join's bucket loop for ever, and two timers with one turn could spin | writing the target | each entry must link back to the last; a tie fires |
| A timer with the highest serial number was due for ever and never fired, so that inheriting it spun | the target for a stopped job's rows hung | that number is read as the one below |

## The counts

Seed 0, ten million inputs each, on a shared 32-core Xeon VM. Every target ran at 4259a3c, and those whose decoders then
changed, or that were new, ran again at e2a8ed1, 3c293b9 or cd7a0d5. There was no panic, and nothing was over its allowance.

| target | accepted | most memory for one |
| --- | --- | --- |
| HTTP bodies of JSON lines | 12.5% | 1732 KiB |
| lookups' logged answers | 88.5% | 5124 KiB |
| frames between tasks | 9.5% | 3587 KiB |
| stages' memos | 59.1% | 6146 KiB |
| etcd's answers | 17.2% | 503 KiB |
| Kafka responses | 59.4% | 2640 KiB |
| SCRAM challenges | 46.5% | 1107 KiB |
| positions and pins in Kafka | 71.3% | 32 KiB |
| Kafka record batches | 37.0% | 512 KiB |
| Kafka's four codecs | 16.2% | 1024 KiB |
| packed messages | 31.0% | 63 KiB |
| the local store's replies | 73.7% | 8909 KiB |
| the local store's requests | 80.0% | 4352 KiB |
| sinks' frames | 14.2% | 0 KiB |
| rows for tables | 17.6% | 2045 KiB |
| messages in shorthand | 75.3% | 1537 KiB |
| cuts | 77.9% | 6341 KiB |
| cuts, each completed from the last | 44.5% | 8268 KiB |
| ledger entries | 79.3% | 3973 KiB |
| messages between workers | 72.9% | 4160 KiB |
| orders | 60.3% | 5833 KiB |
| packet headers | 49.4% | 0 KiB |
| the control store's record | 61.9% | 5961 KiB |
| reports | 60.4% | 2304 KiB |
| greetings and welcomes | 75.0% | 586 KiB |
| HTTP headers | 32.5% | 574 KiB |
| notices | 73.7% | 981 KiB |
| saved plans | 13.7% | 2424 KiB |
| what a coordinator tells a worker | 63.3% | 6174 KiB |
| what a worker tells a coordinator | 78.1% | 3312 KiB |
| archive blocks | 32.1% | 8746 KiB |
| a link's bytes, split anywhere | 83.8% | 136 KiB |
| steps' choices, and tasks' memos | 58.8% | 3073 KiB |
| messages, as a worker handles them | 43.1% | 4266 KiB |
| reports, as the leader handles them | 62.1% | 2048 KiB |
| checkpoint parts and names | 56.0% | 5418 KiB |
| differences' questions and answers | 67.3% | 2816 KiB |
| snapshot streams and listings | 58.6% | 5575 KiB |
| spools | 66.8% | 448 KiB |
| state chunks | 43.7% | 4513 KiB |
| dumps | 42.4% | 4257 KiB |
| whole snapshots, received and opened | 23.2% | 4096 KiB |
| RocksDB's manifests | 45.4% | 486 KiB |
| the same, inherited from a stopped job | 87.8% | 1474 KiB |
| rows of timers, windows, joins, shelves and collections | 30.3% | 3361 KiB |

## Not covered

- It has no guidance from coverage, so it is weaker than libFuzzer for each input.
- The long runs above were of builds that wrap on overflow. `make fuzz` now checks it: see [overflow checks](overflow-checks.md).
- The last two targets hand forged messages to the simulator's running workers and leader. They leave out the records in
  frames and the changes in cuts. Forged orders, and forged calls to the local store, are decoded but not carried out.
- A decoder that spins shows only as a test that never ends.
- The launcher's store is fuzzed at its port, and not by forging rows in its database or its `job.json`. Nor are the answers
  to a job's HTTP lookups, which go straight to serde_json.
- One row or memo of a task is forged at a time, among sound ones.
- RocksDB's own files, and what hyper, rustls, tokio-postgres and the S3 client parse. The counting allocator does not
  see memory that C libraries take, zstd's among them.
- Memory is bounded in proportion to the input, and the factor can be large: a byte of a Kafka response may stand for a
  whole structure.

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

## The counts

Seed 0, after those fixes, on a shared 32-core Xeon VM. There was no panic, and nothing was over its allowance.

| target | inputs | accepted | most memory for one |
| --- | --- | --- | --- |
| HTTP bodies of JSON lines | 10,000,000 | 12.5% | 1732 KiB |
| lookups' logged answers | 10,000,000 | 88.5% | 5124 KiB |
| frames between tasks | 10,000,000 | 9.5% | 3651 KiB |
| stages' memos | 10,000,000 | 58.9% | 6146 KiB |
| rows of timers, windows, joins and collections | 10,000,000 | 34.4% | 3273 KiB |
| etcd's answers | 10,000,000 | 17.2% | 503 KiB |
| Kafka responses | 10,000,000 | 57.8% | 7793 KiB |
| SCRAM challenges | 10,000,000 | 46.5% | 1107 KiB |
| positions and pins in Kafka | 10,000,000 | 64.8% | 24 KiB |
| Kafka record batches | 10,000,000 | 37.0% | 512 KiB |
| Kafka's four codecs | 10,000,000 | 16.2% | 1024 KiB |
| packed messages | 10,000,000 | 31.0% | 63 KiB |
| the local store's replies | 10,000,000 | 75.3% | 4370 KiB |
| the local store's requests | 10,000,000 | 79.6% | 5940 KiB |
| sinks' frames | 10,000,000 | 14.2% | 0 KiB |
| rows for tables | 10,000,000 | 17.6% | 2045 KiB |
| cuts | 10,000,000 | 77.9% | 3238 KiB |
| cuts, each completed from the last | 10,000,000 | 52.2% | 4100 KiB |
| ledger entries | 10,000,000 | 79.6% | 2073 KiB |
| messages between workers | 10,000,000 | 72.8% | 4145 KiB |
| orders | 10,000,000 | 60.1% | 5796 KiB |
| packet headers | 10,000,000 | 49.4% | 0 KiB |
| the control store's record | 10,000,000 | 61.6% | 4223 KiB |
| reports | 10,000,000 | 60.4% | 2304 KiB |
| greetings and welcomes | 10,000,000 | 72.8% | 584 KiB |
| HTTP headers | 10,000,000 | 32.5% | 574 KiB |
| notices | 10,000,000 | 72.2% | 584 KiB |
| saved plans | 10,000,000 | 13.7% | 2424 KiB |
| what a coordinator tells a worker | 10,000,000 | 62.4% | 6208 KiB |
| what a worker tells a coordinator | 10,000,000 | 77.8% | 1616 KiB |
| archive blocks | 10,000,000 | 24.4% | 8704 KiB |
| a link's bytes, split anywhere | 10,000,000 | 73.7% | 136 KiB |
| steps' choices, and tasks' memos | 10,000,000 | 65.5% | 3073 KiB |
| checkpoint parts and names | 10,000,000 | 56.0% | 5418 KiB |
| differences' questions and answers | 10,000,000 | 67.3% | 2816 KiB |
| snapshot streams and listings | 10,000,000 | 58.6% | 5575 KiB |
| spools | 10,000,000 | 66.8% | 448 KiB |
| state chunks | 10,000,000 | 45.1% | 5178 KiB |
| dumps | 10,000,000 | 45.3% | 4258 KiB |
| whole snapshots, received and opened | 10,000,000 | 29.0% | 9152 KiB |
| RocksDB's manifests | 10,000,000 | 50.8% | 405 KiB |
| messages, as a worker handles them | 10,000,000 | 42.7% | 1173 KiB |
| reports, as the leader handles them | 10,000,000 | 62.6% | 2048 KiB |

## Not covered

- It has no guidance from coverage, so it is weaker than libFuzzer for each input. Release builds wrap on overflow, and
  that is what was run.
- The last two targets hand forged messages to the simulator's running workers and leader. They leave out the records in
  frames and the changes in cuts. Forged orders, and forged calls to the local store, are decoded but not carried out.
- One row or memo of a task is forged at a time, among sound ones.
- RocksDB's own files, and what hyper, rustls, tokio-postgres and the S3 client parse. The counting allocator does not
  see memory that C libraries take, zstd's among them.
- Memory is bounded in proportion to the input, and the factor can be large: a byte of a Kafka response may stand for a
  whole structure.

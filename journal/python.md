# Jobs in Python

**Problem.** Fraud teams' features and models are in Python, and no Python stream processor is both exactly-once and quick to
recover. Python had to get the same operators and promises, without a second implementation of any.

**Choice.** The engine is an extension module, with one interpreter in each worker. Each Python stage is a Rust operator whose
closure calls a function. A task takes the GIL once for a step (`tarn::interpreter`), and the threads that answer heartbeats never take it.

## What a record is between stages

Only the last option was built. The figures of the others are from a bare loop on one core, in payments a second.

| option | outcome |
| --- | --- |
| Live objects | Two branches share one object, a dead letter shows a changed record, and a primary sees other objects than a standby decodes |
| Pickle | 195,000. It runs code, and equal values give different bytes |
| MessagePack, decoded by type hints | 560,000. But a lambda has no hints, a union of two classes needs tags, and a wrong type is found one stage late |
| **Bytes that name their types** | Every value comes back exactly, so hints are needed only at sources and for initial state. It is a codec of our own, of 200 lines |

Every stage decodes its own copy. A key function or a sink reuses the object just made, since it only reads. In a profile of the
card job Python took 46%, the engine with the codec 36% and msgspec's JSON 5%, and no function had more than 6%.

Within a task, records are [now copied and not encoded](second-look-at-speed.md#python).

## Batches

A batch is a step's records, because a replay has the same steps and would not have the same timing. Steps shrink when they
take over 8 ms, so a model with a large cost for each call would end up with one record a call. `map_batch` therefore reports its
quickest call as a fixed cost, which the step's budget leaves out. That needs no threshold, as a floor on the batch would.

## Repeatability

Wrappers make the clock and randomness safe, an audit hook refuses files and connections, and a reading of the bytecode finds
`datetime.now` and writes to globals, which neither can see. The rest is left to a replay in a fresh process. That replays the
last cut's steps first, since a replay from the start would rebuild a global cache just as it was.

## Figures

At commit `1969e81`, on a 32-core EPYC VM, with Debian's Python 3.11. [The card job](../bench/peers/python/README.md) ran in
turn on the same four cores, while Kestrel ran on others. No verdict was wrong, missing or repeated.
[The log](../bench/results/python.txt) has each run.

| engine | payments a core-second, in three rounds |
| --- | --- |
| **Tarn, exactly-once, with standbys** | 151,135; 122,882; 128,926 |
| Quix Streams 3.28.1, exactly-once | 19,877; 15,633; 18,134 |
| Bytewax 0.21.1, at-least-once | 12,871; 13,287; the third figure was lost |
| PyFlink 2.2.1, exactly-once, thread mode | 10,804; 10,442; 7,595 |

That is 7.6, 7.9 and 7.1 times the best peer's, and short of the ten that was the aim.

Python's Kestrel had eight workers on eight cores, at 35,114 payments a second, which is 60% of its saturated rate.

| scenario | faults | worst wait |
| --- | --- | --- |
| `crash` | 10 | 1.52 s |
| `silence` | 12 | 1.98 s, with the cores 87% full. That leaves no margin |
| `rollback` | | The run was cut off after seven minutes, before its check. The last rollback held output up for 23 s |
| `rollback`, with four workers on a busy VM, 3,000 a second and checkpoints every 10 s | 10 | 7.0 s, and every verdict was right |
| The same at `2557af4`, on four cores at 5,000 a second | 10 | 2.6 s, and every verdict was right |

## Wrong guesses

- That Python 3.11 raises an audit event when a thread starts. The build that was tested does not, so `Thread.start` is wrapped.
- That an Avro reference could be matched by its schema's short or full name. A short name is in the namespace around it, so a sound message
  was undecodable. The first test with references, against a real registry, showed it.
- That a slow run of the model's test was the stream's batches shrinking. It was scikit-learn's training threads, on shared cores.

# Overflow checks

## The problem

Everything is built in the release profile, so that RocksDB is compiled once, and that profile lets arithmetic wrap. A
counter that a forged message or a rare schedule pushed past its end went unseen by the fuzzers and the simulator.

## The options

Only the last was tried.

| option | why not |
| --- | --- |
| Check overflow in the release profile | The shipped engine would pay for it on each record |
| A second profile | It has a folder of its own, so RocksDB would be compiled again |
| Check the simulator's package alone | The arithmetic that matters is in `tarn-protocol`, which ships |
| **A settings file, given with `--config`, for the workspace's own crates** | Chosen. Cargo keeps both builds side by side, and reuses every dependency |

## What it found

| run | result |
| --- | --- |
| 30,000 seeds each: plain, with event time, and with an operator | No overflow |
| Every fuzz target, with four seeds of 200,000 inputs | One: a collection whose stored length is 0 but which has entries |
| The `tarn` crate's targets after the fix, with eight seeds of 400,000 inputs | No overflow |

That collection is now reported as damaged. Dependencies still wrap, and so does the engine that the fault suite runs.
A checked build of `tarn-sim` replaces `target/release/tarn-sim` until the next ordinary build.

# python-56: state that was filled from a Protobuf map stopped a takeover

**Ended** by [one rule for hash order](../hash-order.md). A stage now sees a Protobuf map in the order of its keys, and a test with faults compares state as a takeover does. What follows is how it stood before, with the files and tests of that time.

**Showed.** A stage that copies a message's map into a dictionary in its state keeps other bytes in each process. With the second fix of
[known-19](known-19-replay-checks-state.md), which was never released, that stopped its replay though no output depended on the order.

**Cause.** A Python value was hashed as its bytes, and Protobuf lists a map in an order of each process's own.

**Fix.** A Python value has a fingerprint of its own (`codec::fingerprint`), which leaves out the order of dictionaries, as equality does. All other order counts.
A `TestRun` with faults still compares the bytes, and so still reports such a stage.

**Test.** `test_a_replay_is_held_to_all_of_a_state_but_the_order_of_its_dictionaries`.

**Cost.** The hash follows the value's parts, without calling Python. It was not measured.

**Checked.** An independent review saw its test fail with the fix undone. Nested dictionaries and a `Counter` in another order passed a replay in a fresh process.
An `OrderedDict` in another order, values that had changed keys, and a difference behind a dictionary stopped it.

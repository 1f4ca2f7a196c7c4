# lifecycle-5: mending one entry of a `dict` changed the types of the others

**Found by** the test of savepoints at dd40b911.

**Showed.** `Decimal('12.50')` became `['12.50']`, and the key `7` became `'7'`.

**Cause.** A value that is exported as JSON was rebuilt from that JSON alone.

**Fix.** The new JSON is walked beside the stored value, as in [lifecycle-4](lifecycle-4-a-mend-erased-a-neighbour.md), for Python's values and for Rust's `SelfDescribing`. A name that is added among numeric keys becomes a number.

**Cost.** A list that stands for an object must keep its length.

**Test.** `test_one_changed_leaf_changes_no_other`, over 300 random states. For Rust, `mending_a_self_describing_value_keeps_its_bytes_and_its_keys`.

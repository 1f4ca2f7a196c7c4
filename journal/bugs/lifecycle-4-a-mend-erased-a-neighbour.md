# lifecycle-4: mending one field of a nested class erased its neighbour

**Found by** the test of savepoints at dd40b911.

**Showed.** Changing `profile.limit` made `profile.blocked_until` `None`.

**Cause.** Only a value's own fields were compared with what had been exported. A changed one was rebuilt from its columns, in which a time with a named zone is null.

**Fix.** Mending descends through classes, options, tuples, lists and maps, in Rust's types too. A map's entries are found by key. A list's are found by their columns, and the changed ones by their order.
If items were both changed and added or removed, and one of the candidates is not exact in its columns, the import is refused.

That null was [a bug of its own](named-zone-exported-as-null.md).

**Cost.** A changed row is projected once for each level of its depth.

**Test.** `test_one_changed_leaf_changes_no_other`, over 300 random states.

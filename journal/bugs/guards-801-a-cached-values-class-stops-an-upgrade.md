# guards-801: an upgrade stops the job if it changes the class of a cached value

This bug is open. It came with the fix of [user-513](user-513-a-cached-property.md), and that of [tools-801](tools-801-a-cached-value-outlives-an-edit.md) left it.

**Found by** a reading of the code and a test of a Python job on the real programs, at 1e43b01c.

**Showed.** A card's state had a `cached_property` that gave a dataclass, `Terms`. Version 2 added a field to `Terms`, or renamed it, and left the state's own class alone. The upgrade passed its check, stopped the old version, and failed, since "a stored object's class is gone, or has other fields now". One such row among 4,000 was enough. The stopping point was kept, but the job was down.
[The manual](../../docs/python.md) says that such a value is computed again under another version. With a plain `property` the upgrade goes through.

**Cause.** `build_all` in `python/tarn/_layouts.py` drops another version's entry only after the decoder in `tarn-python/src/codec.rs` has made objects of it.

**The likely fix.** The decoder, and the check of saved state, pass over an entry with another version's label, and never look for its classes.

**Test.** [`test_known_issues_cached_values_8.py`](../../python/tests/test_known_issues_cached_values_8.py).

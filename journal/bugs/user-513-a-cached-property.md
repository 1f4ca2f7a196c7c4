# user-513: a `cached_property` was computed again in each stage

Found by a test of Python jobs against the same functions in plain Python, at f3504233.

**Showed.** One payment got two case ids.

**Cause.** Cached values were left out of an object's parts.

**Fix.** They are kept like any other attribute, unless they cannot be stored or lead back to their owner.

**Test.** `test_a_cached_property_keeps_its_value_unless_that_cannot_be_stored` in `test_plain_python.py`.

**Cost.** A cached value is encoded twice, once as a trial, and takes room in state.

# admin-12: a Python upgrade could change its state's type with no migration

**Found by** the test of the operator's tools at dd40b911.

**Showed.** `seen: list[int]` became `list[str]`, and a known terminal was called new.

**Cause.** An upgrade asked only whether a row decodes.

**Fix.** The plan has the hints of states, windows' values, tables, broadcast state, collections and waiting records, down to each field. While reshaping, each stored value is held against those that have changed (`python/tarn/_fitting.py`). A job that was not stopped refuses a hint that has not just become wider.

**Not chosen.** Holding values against every hint. Python does not enforce hints, so that would refuse jobs that run well, as in fixes-3.

**Cost.** A call of Python for each row while reshaping, which has not been measured. A plan of dd40b911 has no hints, so a higher version holds its values against all of them, though any number passes for any other and `None` for anything.

**Test.** `test_another_type_is_refused_and_the_same_is_found`, in `python/tests/test_changed_hints.py`.

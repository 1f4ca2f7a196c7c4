# upgrades-704: a number of NumPy's cannot be read before its import

**Found by** a test of Python's values with real processes, at 28064712. It was in no release.

**Showed.** A stage imported NumPy within its function, and kept the result of `numpy.mean` in a field of type `float`. After a worker was killed, or after a stop, the job failed with "a stored object's class is gone". Under f3504233 it goes on after a stop, and so it does if the script imports NumPy at its top.

**Cause.** `_of_scalar` in `python/tarn/_layouts.py` now stores such a number with its class. `find` in `_classes.py` looks only among the classes that exist, and state is decoded before the function runs.

**Fix.** Import NumPy when a stored id is that of one of its classes.

**Test.** `test_a_stored_number_of_numpys_is_read_before_numpy_has_been_imported` in `python/tests/test_known_issues_edits_and_values.py`.

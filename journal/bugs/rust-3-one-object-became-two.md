# rust-3: an object that a Python state held in two places became two

**Found by** the test of operators and state at dd40b911.

**Showed.** A state kept each order in a queue and in an index. Its totals were 10, 10, 10, where plain Python gives 10, 20, 30.

**Cause.** Values were written as trees.

**Fix.** They still are, so that savepoints can make columns of them. A value that holds a changeable object twice begins with a list of those places, and decoding makes one object of them. Only objects with a spare reference, or inside a tuple or a frozen object, are looked for. A mend of a savepoint keeps the list, or is refused if it has parted such objects.

**Not chosen.** Failing the record. `state.last = payment` beside `state.recent.append(payment)` is ordinary.

**Cost.** A look at the reference count of each list, dictionary and object that is encoded or copied. With a state of eight records, a record took 5.3 to 7.8 µs, against 6.8 to 8.4 before (three runs each, on crowded cores). Code that relied on the copies, such as `state.before = state.now`, must now copy.

**Test.** `test_objects_that_are_one_stay_one`, in `python/tests/test_shared_objects.py`.

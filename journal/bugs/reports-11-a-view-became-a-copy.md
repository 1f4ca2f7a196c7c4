# reports-11: a NumPy view in a Python state became a copy

**Showed.** A state had an array and a slice of it, through which the stage wrote. Its sums were 1, 1, 1, where plain Python gives 1, 11, 111.

**Cause.** Each array was stored by itself. [rust-3](rust-3-one-object-became-two.md) kept only objects that are one.

**Fix.** Arrays that have a byte in common come back in one block of memory, with their offsets and strides (`_views.py`). That covers slices, reshapes, transposes, views of another type,
broadcasts, `as_strided`, and arrays over a `bytearray` of the same value. Each is still stored whole, so savepoints show it as before, and it has one more part that says where it lies.
If a mend makes two of them disagree, the job fails as it takes that state on.

| option | why not |
| --- | --- |
| Refuse a value in which two arrays overlap | `Sample(window, head=window[:3])` is an ordinary record, and nothing need ever write to it |
| Give a block to all arrays whose ranges of addresses meet | The columns of a matrix would come back strided, and some libraries take only contiguous arrays. They are now stored byte for byte as before |
| Store the block once | Savepoints could not show or mend an array by itself |

Arrays that are all read-only stay copies, since nothing could tell.

**Cost.** Only a value with a view in it is looked into. These are the best of nine timings of one encoding, on crowded cores. The new extension was not optimised, which the first row shows.

| value | 519d9e4a | now |
| --- | --- | --- |
| Two arrays of their own | 2.7 µs | 4.6 µs |
| An array and its slice | 2.7 µs | 24 µs |
| 100 rows of a matrix | 70 µs | 590 µs |
| 100 columns of a matrix, of which each pair must be compared | 87 µs | 3,500 µs |

The last two pay only once, since they come back as copies. Code that relied on the copies must now call `copy()`. A view that an earlier release has stored is already a copy, and stays one.

**Tests** are in `python/tests/test_views.py`. The first compares 300 random sets of views with plain Python, in a record, a state and a collection.

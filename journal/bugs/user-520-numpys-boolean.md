# user-520: NumPy's boolean became Python's, so `~flag` was always true

Found by a test of Python jobs against the same functions in plain Python, at f3504233.

**Showed.** A fraud was approved.

**Cause.** A scalar was stored as its Python value.

**Fix.** A number or a boolean is stored as an object of its class, whose one part is that value. A key has only the value, as before, and a savepoint's columns show only the value. Times and texts still become Python's.

**Test.** Three tests in `test_plain_python.py`.

**Cost.** Each such scalar takes 14 more bytes, and its row in a savepoint has `_exact`.

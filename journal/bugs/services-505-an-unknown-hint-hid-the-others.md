# services-505: one hint from under `TYPE_CHECKING` hid all the others

Found by a test of ordinary Python jobs, at f3504233.

**Showed.** A stage was told to give its state a hint that it had. On Python 3.14 the script ended with a `NameError` (services-506), and a name from a `type` statement could not be a state's hint (services-507).

**Cause.** A function's or a class's hints were evaluated all at once, and an alias was called as if it were a class.

**Fix.** `_hints.py` evaluates each hint by itself, asks 3.14 for forward references, and unwraps aliases in one place.

**Test.** Two tests in `test_plain_python.py`. The suite runs on 3.11, and the cases for 3.14 were run by hand.

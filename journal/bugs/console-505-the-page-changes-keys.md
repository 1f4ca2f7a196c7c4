# console-505: the console's page changes keys and dictionaries

Found by a test of the console in a browser, at f3504233.

**Showed.** The key `a  b` was shown with one space, `{"10":1,"2":2}` in another order, and only one of the keys `-7` and `"-7"`. The same test saw seven lesser faults:

- From two minutes on, the lag is rounded to minutes.
- When another job starts on the same port, the old job's state stays on the page.
- With one busy key, the advice after a takeover is at times to add workers.
- A failed job listed a checkpoint as under way.
- The time at which a model was set has no date.
- Pressing Kill by keyboard drops the focus.
- `tarn-bench demo -- --http ADDRESS` is refused for a repeated flag.

**Cause.** The style `.key` collapsed spaces. A JavaScript object sorts names that look like numbers, and keeps one of two that are alike.

**Fix.** Keys keep their spaces, and each name in an answer gets a number before it is parsed. The first, second, fourth and fifth of the lesser faults are mended too.

**Test.** `a_state_is_shown_as_the_job_has_it` in `bench/tests/watching/troubles.rs`, in Chromium. Of the lesser faults it covers the lag and the other job.

## What is left

The advice for a busy key, the focus after Kill, and the flag of `tarn-bench demo`.

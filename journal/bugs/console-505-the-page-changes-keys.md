# console-505: the console's page changes keys and dictionaries

**Open.** Found by a test of the console in a browser, at f3504233.

**Showed.** The key `a  b` was shown with one space, `{"10":1,"2":2}` in another order, and only one of the keys `-7` and `"-7"`. The same test saw seven lesser faults:

- From two minutes on, the lag is rounded to minutes.
- When another job starts on the same port, the old job's state stays on the page.
- With one busy key, the advice after a takeover is at times to add workers.
- A failed job listed a checkpoint as under way.
- The time at which a model was set has no date.
- Pressing Kill by keyboard drops the focus.
- `tarn-bench demo -- --http ADDRESS` is refused for a repeated flag.

**Cause.** The style `.key` collapses spaces. The rest looks like the work of `JSON.parse`, but that has not been checked.

**The likely fix.** Set `white-space: pre-wrap`, and show the server's own text of a value.

**Test.** None yet. It belongs in `bench/tests/watching/console.rs`.

# ci-401: the tests of saved jobs stalled every other suite

**Found by** runs of the whole suite. It is a bug of the tests, and not of Tarn.

**Showed.** Python's tests timed out together, 7 in one run and 13 in another, as did one of `resuming.rs`. In that second run a launcher took five seconds to elect a leader. A third run filled a disk that had about 25 GB free before its build.

**Cause.** About ten tests in `cli/saved` each started a cluster for every stored format at once, and there are now seven formats. The 13 timeouts all began in the 100 seconds in which those tests ran, and the full disk was met by one that unpacks a fixture. That the disk was what they waited for is inferred, since its delays were not being recorded.

**Fix.** In each test the formats take turns. Python's tests remove their folders as they pass. No assertion, limit or fixture has changed.

**Cost.** Those tests take longer, and no longer run under each other's load.

# fixes-1 and fixes-2: named numbers in a feature's helpers

The test of the fixes at 9ba9b581 found it. dd40b911 does not have it.

The checksum that mended known-105 took in the value of every number that a feature's helpers name. A process id in a log line gave each process another plan, so the job never ran (fixes-1).
`inf` was replaced by its own name for ever (fixes-2).

A helper's numbers now count [by their source](numbers-in-helpers-went-unseen.md), and `inf` and `nan` by their names. The tests are in `python/tests/test_feature_checksums.py`.

# record-214: a stage that draws a UUID was said not to be repeatable

**Found by** the check of clients' requests at 0ad24a04.

**Showed.** Within seconds, any Python stage that called `uuid.uuid4` got a warning that it would fail at a takeover. It would not.

**Cause.** A task draws a new secret after each cut. A spot check's second run comes in a later step, and had that step's.

**Fix.** The check keeps its first run's secret, as it does its clock.

**Cost.** None.

**Test.** `test_a_stage_that_draws_a_uuid_is_not_called_unrepeatable`, in `python/tests/test_figures.py`.

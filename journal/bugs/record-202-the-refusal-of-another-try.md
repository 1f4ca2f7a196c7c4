# record-202: a try that was scored got the 409 of an earlier one

**Found by** the check of clients' requests at 0ad24a04.

**Showed.** An id was used again just before `remember` ended, while the workers stood still. Its retry came just after, was scored, and got 409.

**Cause.** A gateway gave each refusal, unless it was for staleness, to all callers with that body.

**Fix.** Every refusal repeats the stamp of the try that it judged, in the header `tarn-sent`, and goes to that try alone.

**Cost.** One header on each refusal.

**Test.** The first in `python/tests/test_gateways.py`.

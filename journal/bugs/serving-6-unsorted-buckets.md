# Imported buckets were not sorted

**Found by** the test of endpoints and features at dd40b911.

**Showed.** After a savepoint was mended, a quiet key's count was 1 and not 4. And `tarn state` showed an imported key as of an arbitrary record (serving-7).

**Cause.** Buckets were sorted only if the features' meanings differed, and `tarn state` took the last bucket's time before that.

**Fix.** A history is sorted whenever it is found out of order, before anything reads it.

**Cost.** One more pass over a key's buckets for each record.

**Test.** `test_imported_buckets_may_be_in_any_order`, in `python/tests/test_forgetting.py`.

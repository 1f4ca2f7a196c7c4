# reports-505: Kafka Connect's envelope was read as a row of nulls

Found by a test of faults that users of other systems have reported, at f3504233.

**Showed.** A SQL rule gave none of 100 alerts, and no warning.

**Cause.** An object with none of the table's fields passed for one whose fields were all missing.

**Fix.** In SQL and Python such a message is refused, live and in a backfill, with its fields and the job's. An empty object still passes, since many writers leave nulls out.

**Test.** `test_one_reader.py`.

**Cost.** A stream that mixes kinds of messages needs a column that all have, or dead letters.

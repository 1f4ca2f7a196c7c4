# services-508: `tarn tail --key 256` also prints key 65536

Found by a test of the commands on Kafka, at f3504233.

**Showed.** Both customers' messages were printed, with their keys in base64.

**Cause.** A number is sought in both orders of bytes at once.

**Fix.** It is sought in Kafka's order, and with `--little-endian` in the other. A key of four or eight letters still has the bytes of some number, which no reader of a topic can tell apart.

**Test.** `test_a_number_is_sought_in_one_order_of_bytes` in `python/tests/test_tail.py`.

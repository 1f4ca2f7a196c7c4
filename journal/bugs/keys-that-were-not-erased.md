# Keys in a file were not erased

A review gave `tarn erase --keys-from` a file with CRLF, a header, two plain keys, one with a trailing space and one in
quotes. On `totals` and on `cards.py` it said "done: erased 5 keys", and the last two kept their state. Any text is a valid key, and a
task reported only whether it found any key at all.

| option | verdict |
| --- | --- |
| Trim each line | If `"b "` really is a key, that keeps it and destroys `"b"` |
| Erase both spellings | It may destroy a key that was not meant |
| Refuse a line with invisible characters at either end | Chosen. `--key` still takes such a key |
| Refuse a line with quotes or a delimiter, unless it is a JSON list or object | Chosen too |
| Strip quotes | `"4000"` is how text is told from a number in a Python stage with no hint |
| Count the keys that were found | Chosen too, as the general remedy |

A lone CR now ends a line, a byte order mark is dropped from any line, and UTF-16 without a mark, which can be valid UTF-8, is refused.

A task's receipt has a flag for each key, where it had one for each stage. The answer counts the keys that had state, and names those that no stage had.
That costs a byte for each key and stage in the task's row of receipts, so older receipts are forgotten beyond a million.
The tests are `test_an_erasure_does_not_claim_keys_that_it_did_not_find` and `an_erasure_of_several_keys_tells_of_each_kind_of_stage_which_it_had`.

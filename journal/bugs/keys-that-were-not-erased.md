# Keys in a file were not erased

A review gave `tarn erase --keys-from` a file with CRLF, a header, two plain keys, one with a trailing space and one in
quotes. On `totals` and on `cards.py` it said "done: erased 5 keys", and the last two kept their state. Any text is a valid key, and a
task reports only whether it found any key at all.

| option | verdict |
| --- | --- |
| Trim each line | If `"b "` really is a key, that keeps it and destroys `"b"` |
| Erase both spellings | It may destroy a key that was not meant |
| Refuse a line with invisible characters at either end | Chosen. `--key` still takes such a key |
| Refuse a line with quotes or a delimiter, unless it is a JSON list or object | Chosen too |
| Strip quotes | `"4000"` is how text is told from a number in a Python stage with no hint |
| Count the keys that were found | The general remedy, and not built: tasks would have to report each key |

A lone CR now ends a line, a byte order mark is dropped from any line, and UTF-16 without a mark, which can be valid UTF-8, is refused.
The count in the answer is still that of the keys given, so a misspelt key goes unnoticed if another is found.

# backfill-1: backfills that were wrong without a word

These showed when the shipped examples were backfilled as a new user would.

| showed | cause | fix |
| --- | --- | --- |
| After `authorise` was backfilled from CSV, card `"4000"` had no history, and card `4000` had it | An `Id` takes text or a number, and the reader guessed | The cell is refused, as it was for Python. |
| With an `--until` in the future, as in the manual's own example, `rides` skipped every live record | Nothing checked the time | It is refused with `--save` |
| An open quote in a CSV header gave no rows, and success | Only later rows were checked | It is refused |
| A column named `"note, long"` had all cells trimmed, which merged two keys | Quoted text counted in guessing the layout | It is left out |
| In `1, "a"` the quotes became a part of the key | The parser knows a quote only at a cell's start | It is refused |

Reading showed one more: outputs were marked unfinished one by one, so a kill could leave a later one empty and unmarked. All are now marked first.

The text reader still has no fuzzer. `tarn-fuzz` and `tarn` each set the global allocator, so a test of `tarn-backfill` cannot link both.

A timed source whose every time is in the far future, as with nanoseconds, is refused too. [known-135](known-135-rows-between-two-quotes.md) has the quotes that merge rows.

Under `flatten`, `tag` and `untagged`, serde reads a cell before it knows the field's type, so the reader must guess. The first cell of each column that looks like a number is therefore tried as text too,
and is refused if that makes another record. The test is `a_flattened_or_tagged_id_that_could_be_text_or_a_number_is_refused`.

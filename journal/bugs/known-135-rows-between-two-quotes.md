# known-135: two open quotes dropped the rows between them

**Found by** the test of the manual's caveats at dd40b911.

**Showed.** A backfill of 100 rows gave 20, and succeeded.

**Cause.** The parser goes on after a closing quote, and the check looked only for one mark of that.

**Fix.** Each cell is split by `csv-core`, quoted again, and compared with the bytes that it came from. Stray quotes at one cell's start and a later one's end are valid CSV, so a cell that has the exact shape of whole rows is refused too.

**Cost.** Text after a closing quote is refused. Such a valid pair still merges two neighbouring rows, and the rows of a file with fewer than three columns.

**Test.** `stray_quotes_swallow_no_rows`, and `any_text_in_sound_quotes_is_read_as_it_was_written`.

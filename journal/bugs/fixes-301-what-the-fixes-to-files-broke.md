# fixes-301 to fixes-314: what the fixes to files and formats broke or left

**Found** by the test of those fixes at 66097328. dd40b911 was right in each case of the first table.

| id | showed | cause | fix | test |
| --- | --- | --- | --- | --- |
| fixes-301 | A table's stale rows won, if its files were named in hexadecimal, or by UUIDv7 or ULID | clients-203's fix compared every run of digits as a number | Only names that show a counter sort so | `test_the_tenth_file_comes_after_the_ninth` |
| fixes-302 | A JSON column that was read as text lost its strings' quotes, and its numbers were refused | clients-206's fix parsed scalars before the job's type was known | It is parsed only for a type that takes anything | `test_a_column_of_json_stays_as_it_is_for_text` |
| fixes-303 | `**/*.csv` counted `x.csv/part-0.csv.bak` | clients-208's fix took in every folder that fitted | A pattern with `**` reaches into folders itself | `test_a_pattern_that_reaches_into_folders_takes_only_what_fits_it` |
| fixes-305 | An import dropped `_b.parquet` in silence, took `b.parquet.old`, and refused a folder with a checksum's file | clients-209's fix had no way to say what it passed over, and went by contents alone | The first two are refused, and the last is left out | `test_an_import_examines_its_folder_as_a_backfill_does` |
| fixes-307 | A savepoint with a `list[datetime]` was refused after pandas had mended it | pandas drops the zone of nested times, and clients-224's fix refused those | Nested times are in UTC in a file with `_exact` | None in the suite |
| fixes-310 | A JSON sink refused the key `inf` beside a time | Keys were checked as values | Only their times are checked | `test_sound_values.py` |
| fixes-311 | An integer went to a union's decimal, and not its timestamp | The new writer's ranks | The decimal comes last | None in the suite |

[fixes-309 and fixes-314](fixes-309-deletions-and-escapes.md) and [fixes-312](clients-214-rows-of-one-column.md) have pages of their own. This was left:

| id | shows | in dd40b911 |
| --- | --- | --- |
| fixes-313 | With references at two versions, a NaN makes two readings differ that agree. Five types that each differ make over 16 readings, so every message is undecodable | No |

Two changes are meant, and are in the changelog. An empty `value` beside other columns deletes a key of text too (fixes-308). A dictionary that does not fill a union's record goes to its map (fixes-311).

fixes-304 was no bug of a release: an erasure could not read the list of disks that 0ad24a04 had stored, while format 24 was still changing.

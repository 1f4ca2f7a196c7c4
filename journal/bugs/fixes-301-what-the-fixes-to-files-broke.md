# fixes-301 to fixes-305: what the fixes to files broke

**Found** by the test of those fixes at 66097328. dd40b911 was right in each case. The tests are in `python/tests/test_backfill_exports.py`.

| id | showed | cause | fix | test |
| --- | --- | --- | --- | --- |
| fixes-301 | A table's stale rows won, if its files were named in hexadecimal, or by UUIDv7 or ULID | clients-203's fix compared every run of digits as a number | Only names that show a counter sort so | `test_the_tenth_file_comes_after_the_ninth` |
| fixes-302 | A JSON column that was read as text lost its strings' quotes, and its numbers were refused | clients-206's fix parsed scalars before the job's type was known | It is parsed only for a type that takes anything | `test_a_column_of_json_stays_as_it_is_for_text` |
| fixes-303 | `**/*.csv` counted `x.csv/part-0.csv.bak` | clients-208's fix took in every folder that fitted | A pattern with `**` reaches into folders itself | `test_a_pattern_that_reaches_into_folders_takes_only_what_fits_it` |
| fixes-305 | An import dropped `_b.parquet` in silence, took `b.parquet.old`, and refused a folder with a checksum's file | clients-209's fix had no way to say what it passed over, and went by contents alone | The first two are refused, and the last is left out | `test_an_import_examines_its_folder_as_a_backfill_does` |

fixes-304 was no bug of a release: an erasure could not read the list of disks that 0ad24a04 had stored, while format 24 was still changing.

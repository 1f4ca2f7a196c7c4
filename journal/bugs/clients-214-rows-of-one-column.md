# clients-214: rows of a file with one column vanished

**Found** by the test of files and Kafka at 0ad24a04.

**Showed.** A null, empty text and a space were all taken for blank lines.

**Cause.** Any row without text was passed over.

**Fix.** With one column, a cell in quotes is a row, and a blank line before another row is refused.

**Cost and limits.** Blank lines at the end are still passed over, as typed files have them. So a null as the last row of such a file is not seen.

**Test.** In `python/tests/test_backfill_exports.py`: cases of both tests of cells.

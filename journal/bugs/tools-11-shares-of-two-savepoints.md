# tools-11: a shared import mixes two savepoints of one URL

**Found** by the test of savepoints at dd40b911.

**Showed.** A savepoint was taken anew between two shares. Of 100 cards, 36 lost a payment and 23 counted one twice.

**Cause.** An attempt was named by the URL and the plan, and receipts had only counts of rows.

**Fix.** The name includes the saved run, checkpoint and clock reading, which are checked again after the files are read. Receipts have a sum of the rows' hashes, so files that are mended between two shares are refused too.

**Cost and limits.** An import hashes every row; the time was not measured. Files that change after all their readers have run go unseen, since a coordinator need not be able to read them.

**Tests.** `a_share_of_a_savepoint_that_has_been_taken_anew_is_awaited_again`, `files_that_were_mended_between_two_shares_are_not_mixed`.

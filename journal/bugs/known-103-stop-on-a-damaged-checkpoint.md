# known-103: `tarn stop` succeeded on a damaged checkpoint

**Found by.** The test of the manual's caveats at dd40b911.

**How it showed.** A bit flipped in a checkpoint's file, whose time did not change. After a plain stop and a start on empty disks, that task's state was gone.

**Cause.** Only `--verify` read everything back.

**Fix.** Every stop that is no upgrade verifies, also over HTTP and in `tarn savepoint --stop`. `--no-verify` skips it.

**Cost.** A stop takes as long as a download of the state. A plain stop does not vouch for one that was begun without verifying, and says so.

**Test.** `a_file_whose_bytes_have_changed_in_the_store_is_uploaded_again_before_a_stop_ends`, which no longer gives a flag. The test of what an unverified stop reads now gives `--no-verify`.

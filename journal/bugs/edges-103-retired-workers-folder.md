# edges-103: a retired worker's folder kept erased keys

**Found by.** The test of edits at dd40b911.

**How it showed.** After `tarn scale` or a start with fewer workers, `worker-3` in the launcher's own folder had the keys, after "done".

**Cause.** Nothing looked after such a folder.

**Fix.** During an erasure the launcher removes the folders of workers that it no longer runs, and the leader [waits until they are gone](known-120-absent-disks.md).

**Turned down.** Removing them at the start: one may have the only sound copy of a damaged checkpoint.

**Cost.** If those workers return, they copy everything.

**Test.** `an_erasure_removes_the_folder_of_a_retired_worker`.

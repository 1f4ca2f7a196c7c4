# A cluster's revert took whichever version waited

**Found** by reading the code at 52b77b7e.

**Showed.** On a cluster, `tarn upgrade --revert-if` rejected a version while the processes of a third were waiting with `--upgrade`. The third took over, unwatched. The old version's processes were refused, and the command said that the old version was running again.

**Cause.** Going back was the same request as any upgrade, and the leader prefers a version that has never had the job.

**Fix.** Going back is a request of its own, `/admin/revert`. The leader takes only the logic that last ran before the present version, and names it in the path of each further request. If another upgrade comes first, the command says that going back has failed.

**Cost.** The old code, built again, is another binary. It is gone back to only with `--same-logic-as`, and the command waits until then.

**Tests.** `a_revert_goes_back_to_the_replaced_version_whatever_else_waits` and `nor_does_it_take_another_upgrade_for_its_own`, in `cli/successors.rs`. Both failed with the old request.

# tools-512: an edit of broadcast state can leave its copies different

**This bug is open.** **Found by** a test of the operator's tools on real processes, at f3504233.

**Showed.** `tarn state set` changed eight entries of broadcast state while the topic had one change of each, and one of two tasks was busy. The command said that it was done. The cards of one task then saw the operator's value and those of the other the topic's, even after a checkpoint.
It showed in every run, mostly in the first round. With each change sent after its edit had ended, the copies agreed.

**Cause.** `by_task` in the coordinator's `operations/edit.rs` gives the edit to every copy, and each makes it in its own next step. The topic's changes come in one order, but the edit has no place in it. `tarn erase` of such an entry takes the same path.

**The likely fix.** Make the edit in the one task that orders the changes, and send it on as a change.

**Test.** There is none, since it takes a race that a test cannot force.

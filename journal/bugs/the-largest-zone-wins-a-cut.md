# A zone that has most workers wins a cut from two others (open)

**Found** in the simulator at 52b77b7e, while looking whether [fixes-501](storm-1-resets-from-the-wrong-side.md) had opened storm-1 again. It had not: with that change undone, the same cuts rolled back.

**Showed.** Nine hosts are in zones of five, two and two, at `tolerate` 1. The largest is cut off from the others, and all still reach the stores. It goes on, and six of eight seeds roll back, whether the cut resets connections or drops packets. No answer is wrong.
With two zones, or where the largest has only half of the hosts, no cut rolled back. Nor did one if the largest zone lost the stores too, though output then stood still for 3 s if it had the leader.

**With real processes** it did not show. In 14 cuts of a zone that had most workers, of two zones or three, output stood still for 0.77 s at most, and nothing rolled back. In all eight with three zones, the largest did go on in place of the other two.

**Cause.** Which side of a cut goes on is decided by counting members. So the job loses two zones where it could have lost one, and with them any task that has no copy in the largest.

**Why it is not fixed.** Neither of these was built.

- A copy of every task in the largest zone. That is not enough, since decisions may be carried from one of the other two zones to the other.
- Weights, so that no one of three zones is a majority. About nine counts in elections and in `health` would change, in rules that the simulator's seeds seldom reach with such zones.

**Tests.** `so_do_two_zones_that_are_cut_from_a_third_with_most_workers`, in the simulator's `resets.rs`, is expected to fail. The test above it has two zones.

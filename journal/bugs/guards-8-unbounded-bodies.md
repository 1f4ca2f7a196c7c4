# guards-8: bodies for `/state` and edits had no bound in time or in total

**Found by.** The test of guards at dd40b911.

**How it showed.** 600 unfinished bodies took 1,380 MiB, and were still held after 45 s.

**Cause.** Each route read its own body, and only two bounded it.

**Fix.** `http/body.rs` receives every body, within 30 s and the port's 64 MiB, before any route sees it. Endpoints call it with their own room. The body of a `GET` is never read, so a probe or the read token cannot fill the room.

**Cost.** While the room is full, an edit or a query gets 429. Requests without a body are not affected.

**Test.** `unfinished_bodies_share_one_room_whatever_their_routes`. No test in the repository waits out the 30 s.

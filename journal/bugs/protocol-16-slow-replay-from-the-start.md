# protocol-16: a replay from the very start missed the simulator's deadline

**Found by** the simulator, in seeds 40039357 and 40175343 under local finality.

**Showed.** Both ended with "the output lacks". A rollback to the very start took 12 and 31 s to replay, and the sinks were still committing at the deadline. Nothing was lost.

**Cause.** A task asked for a page of its ledger only once the last had come, and reads the ledger twice, or three times if a seal voids some steps. These seeds drew slow reads of hundreds of small pages.

**Fix.** Sixteen pages are asked for at once, and used in order.

**How it was checked.** The fix changes what a seed plays, so that both pass shows little. A throwaway build therefore read ahead only from about each seed's last rollback on.
The replays then took 1.0 and 2.7 s, and both met the deadline. Seed 40039357 had only 2.7 s to spare, since it draws commits of 100 bytes, and its sink needs 52 s for the backlog.
So another seed with so slow a sink may still miss the deadline.

**Cost.** Up to 4 MiB of pages for each task that is being restored. Real pages have 256 KiB and come from memory or the local disk, so the gain there is probably small. It was not measured.

**Test.** `a_rollback_to_the_very_start_does_not_wait_for_each_page_of_the_ledger_in_turn`, in the simulator's `long_logs.rs`, fails if one page is read at a time.

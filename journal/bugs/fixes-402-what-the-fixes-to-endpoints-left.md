# fixes-402 to fixes-405: what the fixes to calls, features and restarts broke or left (open)

**Found** by the test of those fixes at f791e1a9. The causes come from reading the code. No fix has been tried, and none has a test yet.

| id | shows | cause | a cure to try |
| --- | --- | --- | --- |
| fixes-402 | A savepoint is mended by copying timers' rows to other keys. Their calls share an `Idempotency-Key`: 2 ids for 4 calls. dd40b911 is right | record-1's fix put the copied `root` in place of the key | Export the root mixed with the key, or refuse a repeated lineage |
| fixes-403 | After `lag` is raised, a late record gets a count of 2 for 7, unmarked | What was dropped is judged by the present lag | That of [fixes-401](fixes-401-none-without-a-loss.md) |
| fixes-404 | A stopped or cancelled job runs and commits, if one of three workers is restarted while the others are paused | core-1's fix takes any one new worker for a restart | Have the restart say so |
| fixes-405 | A gateway that is ten minutes slow is paused for 130 s, hears an old reply first, and says `stored` of a request that becomes a dead letter. It was run once | Any reply counts as showing the job's time | Trust only a prompt reply to its own caller |

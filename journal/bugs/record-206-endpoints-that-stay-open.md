# record-206, record-207, record-211 and record-212: four bugs of endpoints (open)

**Found by** the check of clients' requests at 0ad24a04. No fix has been tried.

| id | showed | cause | a fix would need |
| --- | --- | --- | --- |
| 206 | An upgrade made the id a `UUID`. Retries with capitals were scored again | Ids are remembered as the job's type writes them | A second key for each id, or a refusal of that upgrade |
| 207 | Ten payments of one card, each sent once the last was `stored`, were scored in another order | Requests are partitioned and admitted by id | A sort by stamp, which would make every request wait for the read mark |
| 211 | A timer that sets itself again never answered a later request with the id that began it | Each timer has that first request's cause, so its answer passes for a second one | Matching such answers by id, which would give [second answers](record-201-another-endpoints-id.md) to the wrong caller. The fallback is at least marked |
| 212 | A longer `remember` did not hold for ids from before the upgrade | State has the end of an id's time, and not its admission | The time of admission in both stages' state |

**Tests.** Those of the last three are in `known_issues` of `crates/tarn/tests/serving.rs`, and are expected to fail. That of record-206 is in `python/tests/test_known_issues_endpoints.py`.

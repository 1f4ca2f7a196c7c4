# record-206 and record-207: two bugs of endpoints (open)

**Found by** the check of clients' requests at 0ad24a04. The cures below were worked through by reading the code, and none was built.

## record-206

An upgrade made the id a `UUID`, and retries with capitals were scored again. Ids are remembered as the job's type writes them, since answers have them in that form.

| cure | what it would break |
| --- | --- |
| Remember every id that looks like a UUID in one spelling | The ids that jobs have now would be lost once, unless they moved between tasks. `tarn erase` and `tarn state` would miss an id as its caller writes it |
| Admit by the id as it was sent | Two spellings of one UUID would both be scored, and share one answer |
| Refuse that upgrade | It is sound for callers who write UUIDs in the usual form, and the only way past would be another URL |

Refusing only where a remembered id would change does not work either. From `UUID` to text, state has only the usual spelling, and says nothing of how callers write.

Its test is in `python/tests/test_known_issues_endpoints.py`.

## record-207

Ten payments of one card, each sent once the last was `stored`, were scored in another order. Requests are partitioned and admitted by id, since a gateway does not know the job's keys.

| cure | what it would break |
| --- | --- |
| Sort requests by their stamps | Each would wait for the read mark, which moves twice a second. Two gateways' stamps do not show their order anyway |
| One partition, and one task that admits | An endpoint could not grow beyond one core |

Two requests that went through two gateways into two partitions leave the same bytes in the store in either order, but for stamps from two clocks. So only one partition could keep their order.

Its test is in `known_issues` of `crates/tarn/tests/serving.rs`.

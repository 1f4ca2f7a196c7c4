# record-206 and record-207: a new type of id, and the order of requests

**Found by** the check of clients' requests at 0ad24a04.

## record-206

**Showed.** An upgrade made the id a `UUID`, and retries with capitals were scored again.

**Cause.** Ids are remembered as the job's type writes them, since answers have them in that form.

**Fix.** The plan has the id's type. Text, integers and `Id` count as one, and any other change is refused while the job runs on. Rust finds the type by offering the request only that field, and noting which type asks for its value. A shape would not do: a `Decimal` and a time have that of text.

A plan of stored format 25 or earlier lacks the type. A review proposed to refuse every such upgrade to a type that rewrites ids, until the user confirms the old one. That would stop each unchanged job with UUIDs, so facts come first:

| language | what is done |
| --- | --- |
| Python | Each remembered id is held against the new type, and the upgrade fails only if one would be written otherwise |
| Rust | The old plan has the layout of the requests, which tells a UUID and a float from text. Where that leaves it open, as from a savepoint, a type that rewrites ids needs `confirm_layouts` |

| turned down | what it would break |
| --- | --- |
| Remember every id that looks like a UUID in one spelling | The ids that jobs have now would be lost once, unless they moved between tasks. `tarn erase` and `tarn state` would miss an id as its caller writes it |
| Admit by the id as it was sent. Built | A retry has the same body, so no type or code could then hide it. But an answer has the id as the job writes it, and no longer finds its request: in `several_streams_may_answer_and_the_first_answer_counts`, a UUID in capitals got the fallback. With answers sent by the written id, two spellings of one UUID would both be scored and share one answer. And each job that has rewritten ids until now would miss its remembered ones at this very upgrade |
| Look for each id under both spellings | They belong to different tasks, and admission must be one decision, so every request of every job would pay one more shuffle. Ids from before that change have only one spelling, so the row would stay |

**What it cannot see.** Code of the job's own that rewrites an id, as it cannot see a changed function for keys. And a change from `UUID` to text in the very upgrade that leaves format 25, in Python or from a savepoint. State then has only the usual spelling, as has that of most jobs with text.
State keeps a digest of each body, and not the body, so new code cannot be tried on the requests that the old code read. To ask at every upgrade of a type that has code of its own would stop the ordinary ones, which only validate.

**Tests.** `an_upgrade_may_change_the_type_of_the_id_unless_either_rewrites_it` tries each pair of eight types, in `crates/tarn/tests/serving.rs` and in `python/tests/test_endpoint_order.py`.

## record-207

Ten payments of one card, each sent once the last was `stored`, were scored in another order. [Requests now keep their order](../order-of-requests.md).

This page once turned down one partition, because an endpoint could then not grow beyond one core. That took for granted that one task must also admit.

**Tests.** `each_key_gets_its_requests_in_the_order_of_the_store_among_retries_and_refusals` in `crates/tarn/tests/serving.rs`, and `requests_that_two_gateways_stored_for_a_paused_job_keep_their_order` in `crates/tarn-cli/tests/cli/serving.rs`.

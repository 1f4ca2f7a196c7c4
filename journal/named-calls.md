# A write after state is named by its author

## The problem

A call's id came of its record's lineage. After a stage with state or a `flat_map`, the job's code chooses which message releases a record, and at what place among its results.
[Settling](settled-calls.md) keeps that choice through any failure. It cannot keep it where the user asks for records to be handled afresh, by going back to a savepoint or by `tarn recover`.
There 11 payments had 21 keys once a stage had been added ([record-205](bugs/record-205-a-stage-changed-call-ids.md)). Each repair of the lineage left another case, since Tarn cannot see that two results mean one payment.

## Options

| option | why not |
| --- | --- |
| Hash the request | Two equal charges would be one, and a clock reading would make one charge two |
| Offer names, and keep derived ids as the default | The default would stay wrong |
| Demand a name for every write | A record that comes straight from its message has a perfect id already |
| Names, with nothing remembered | Two records with one name lose a charge with no failure, which derived ids never did. The tutorials posted a bare bike number, and that would have lost each second booking |
| Make a dead letter of the second record | A name that is too coarse would set every later charge aside, while the job said that it was running |
| Keep the names in the lookup's own rows | It would need its own expiry, rescaling, export, import and erasure |
| **Keep them in a map of a stage before the lookup** | Chosen. A collection with a time to live has all that. The price is that `ask` and the name's function run twice |

## Details that matter

- The id hashes the job's salt, the lookup's name, the record's key and the name. With the key in it, the check for a second record needs no shuffle.
- A waiting call stores its named id. A bit would have told it from a call with a derived id, but not kept it through a change of the function.
- Whether a call writes shows only in its request, so a Rust job or a POST is stopped at its first unnamed write. A failed job cannot otherwise gain a stage with state, so the stage of names is let through. It starts empty, and rightly, since no write had been made.
- `Service::only_reads` has no default. Either default is wrong for someone: one makes writes early, and the other stops a job that only reads, after its upgrade.
- At first a second record stopped a job that has an endpoint too. But a caller may use a request's id again after `remember`, and chooses every other field, so anyone could stop such a job with two requests. There it is a dead letter, as every other failure is, and the fallbacks show it.
- A backfill draws a new salt each time, so a second run has other derived ids. Named ids now [go by the job's name](bugs/core-507-named-keys-went-by-the-run.md). A salt that came of the job's name would give two backfills of different files the same derived ids, and so lose charges.

## What is left

Three cases remain in which a service and the output can disagree. In each, the facts that would settle it are gone.

| case | what was tried | what is left |
| --- | --- | --- |
| A call is made again after going back, with another clock reading or random word | [Waiting until the step is settled](settled-calls.md) ends this for every failure. Going back is a request to handle records afresh, and their logged choices have been pruned or given up. A random word could come of the lineage, but a clock reading cannot | `--from` and `tarn recover` now say so before they ask |
| The job goes back to before a lookup's id was added or changed | The plans of the savepoint, of the running job and of the new code are compared. If a lookup has an id in only some, `--yes` is not enough | A change within the id's function is invisible. Refusing every other build would refuse the usual reason to go back, which is mended code |
| A name is used again after a day, or after an erasure | Names were not remembered at all at first, and then for a day, as services commonly keep keys | For good would be a row for every write without bound, and an erasure must forget them |

## Tests

`crates/tarn/tests/jobs/call_names.rs` draws graphs, names, takeovers and rollbacks. `python/tests/test_charges.py` has real processes, mends and savepoints.

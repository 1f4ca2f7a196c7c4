# What Tarn cannot see, and what it assumes of other systems

Three ways to a wrong answer had no row among the known issues. They have one now, and none is mended. Eight assumptions about other systems were found by reading.

## unseen-meaning

An upgrade makes a key of another field with the same type, or stores cents where it stored euros. SQL is refused, since its compiler knows what each column is made of. A closure in Rust shows nothing but its types.
A hash of the code would refuse nearly every upgrade, since a meaning can change in any stage before the state. To try the new code on old records would need those records, and could only find some changes. So no check can tell this upgrade from a sound one.

## lent-record

A filter or a key function is [lent its record](fewer-copies.md) if its bytecode cannot change that. An operator or a property of a global object runs code that the bytecode does not show, and which could reach the record by looking into its caller's frame. No ordinary code does.
The cure is known: copy the record for any function that names a global whose class is the job's own or a library's. That has not been built, since each filter that compares with an enum's member or a `Decimal` would then pay for a copy.

## zone-rules

Rules are compiled in, so they change only with a release. A window's row goes by the local clock, and its timer by the instant. If the end moves later, the window could be set again when its timer fires. If it moves earlier, all timers must be read at the upgrade. Neither has been built.
Records that the old rules have put in the wrong window cannot be moved in any case, since a window keeps only its value.

## Other systems

| assumption | now |
| --- | --- |
| DataFusion prints operators and literals alike in each release, since stored meanings hashed that text | Tarn spells them, with the same words. `test_the_meanings_of_operators_and_literals_are_those_that_released_jobs_have_stored` pins them |
| Any `AWS_` variable with `ENDPOINT` in its name means a private store. EKS sets one for its tokens | Only the variables that say where a bucket is count |
| Only a name with `--x-s3` is in one zone | So is one with `--xa-s3`. Azure's local redundancy does not show in a name, and the manual says so |
| A topic that `tarn tail` follows gains no partitions | It looks every ten seconds |
| Of `uuid`, only `uuid1` keeps a clock | `uuid6` and `uuid7` are refused too. That has no test, since they need Python 3.14 |
| `Optional[X]` and `X \| None` differ | Both were already unwrapped for keys |
| A broker knows the session's timeout | Open. It is the controller's value that counts, and clients are seldom let through to one |
| A frozen process's machine acknowledges every packet | Open, and not tried. A handshake that a full queue has dropped counts as a loss |

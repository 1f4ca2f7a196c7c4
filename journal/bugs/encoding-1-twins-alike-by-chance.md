# encoding-1: a type was refused at random, if its writer went by hash order

**Found by** a run of the whole suite, where `nor_is_one_whose_own_code_writes_a_list_or_a_text` failed one time in two.

**Showed.** A type that writes the distinct elements of its list, through a `HashSet`, was sometimes said not to "write all of a part of its value". Each thread judged for itself, so a job could pass its start and fail later.

**Cause.** [Twins](rust-4-a-writer-that-loses-a-part.md) were compared by their bytes, once. Lists of 256 and 257 samples have the same four elements, which came in the same order one time in 24. The opposite could happen too: a writer that rounds a field and writes a `HashMap` was found only if the twins' maps had one order.

**Fix.** Twins are compared without the order of whole hash maps and sets. A pair that seems alike is made 48 more times, and counts only if it is always written in that one way (`encoding/twins.rs`).

The other checks were read for the same mistake. Their samples are seeded, and where they look for a hash order they already make 48 copies.

**Not chosen.** Taking twins for alike if their bytes are a permutation. Different values can have the same bytes in another order.

**Cost.** One fingerprint for each twin. A writer that drops repeated elements *and* lists the rest in hash order is never refused for the loss. It is still refused as a key, and in state the job warns of its order.

**Test.** `a_writer_that_goes_by_hash_order_gets_the_same_verdict_in_every_thread`, in `crates/tarn/tests/jobs/encoding.rs`.

# tables-12: the documented recipe for Protobuf types failed the job at a takeover, if a message had a map

**Ended** by [one rule for hash order](../hash-order.md). A whole map now passes a replay in any order, however it is written, and only keys are sorted. What follows is how it stood before, with the files and tests of that time.

**Showed.** A type that `prost-build` made by the recipe was copied from a source to a sink. The first kill failed the job with "gave different output".

**Cause.** `prost-build` makes each map a `HashMap` unless it is told otherwise, and a replay cannot repeat that order.

**Fix.** A job is refused if the records of a Protobuf sink have a `HashMap` at any depth, which the walk that finds shapes can tell. The refusal, the recipe and
the rustdoc all ask for `.btree_map(["."])`. A source may still read such a type, since a stage may well use it soundly.

Everywhere else a hash map or set is now sorted as it is written (`encoding/sorted.rs`): between tasks, in keys, state and a `SelfDescribing`, and as JSON,
Avro, a table's row or a dead letter. Serde's `collect_map` and `collect_seq` are told the collection's type, so those of `std` and `hashbrown` can be told from a list.

Under `flatten` Tarn is given bare entries, just as for a struct's fields or a map that keeps its order, and sorting those would change sound values. So a thread's first such record of each size is read again 32 times, or its first few share those copies if they are large
(`encoding/copies.rs`). If the copies have the same bytes in other orders, the job fails before the record is sent, and is told to use a `BTreeMap`. A small record with two such entries passes about once in 10^8 times.

Not fixed: a map whose entries are handed over one by one with their number, by a type's own `Serialize` or as a whole variant under `tag`. Copies would find it, but would also stop a sound type that writes an ordered
list so, is only output, and has a `Deserialize` that goes through a `HashMap`. Nor is a flattened map found whose record cannot read what it writes, and a dead letter is never refused. Such a record still stops a replay.

**Test.** `registries::a_protobuf_sink_refuses_a_hash_map_whose_order_no_replay_could_repeat`, `replays::hash_maps_and_sets_are_written_alike_by_every_replay` and
`copies::a_flattened_hash_map_fails_the_job_before_it_is_sent_and_not_at_a_takeover`. The rest is `known_issues::a_hash_map_that_is_written_entry_by_entry_can_cross_a_key_by`, which is expected to fail.

**Cost.** A job that sends a flattened `HashMap` of several entries now fails at once, where it ran until a takeover. A job whose Protobuf output has a `HashMap` must change that field's type, even if it is always empty. Each writing of a hash map sorts it. With text for keys, ten entries took
376 ns instead of 46, and a thousand 63 µs instead of 6, which is less than their decoding. With this change and those to [known-19](known-19-replay-checks-state.md) and
[operators-4](operators-4-uneven-types.md), Kestrel did 84,200 to 106,900 payments a core-second in three runs on four cores of a busy machine, and 100,600 to 111,500 without. The medians are within 1%.

**Checked.** An independent review found that only the documents had changed, and added the refusal. Its test failed without it.
A second review found that the sorting [parted keys from their values](operators-36-keys-apart-from-values.md), and mended that. It also traced what `flatten` hands over: a `HashMap`, a `BTreeMap` and an
`IndexMap` make the same calls with the same types, so whatever sorts the first would change the last.
A third found that a sound record failed if its `Deserialize` had a counter, whose digits two copies happened to share. Now no copy may have other bytes (`copies::output_need_not_read_back_what_it_writes`).
A fourth, by reading, found that a record's size counts its fixed fields too, and that sizes from 32 on are grouped by powers of two. So a record whose flattened map had one entry or none
could use up the check of its size. Serde names a field by a bare `str` and a map's key by a reference, so records with two such keys in a row now have checks of their own, which at most doubles the copies
(`copies::a_record_whose_flattened_map_has_no_order_does_not_excuse_another_of_its_size`).
A record with a flattened `BTreeMap` still uses up the check for a later one of its type and size that has a `HashMap` instead. Only copies of every record would find that
(`known_issues::a_flattened_hash_map_is_found_after_a_flattened_ordered_map_of_its_size`, which is expected to fail).

**Checked.** A review of the last change wrote 600 records, with and without optional fields and with up to 299 entries, three times over. With a flattened `BTreeMap` or `serde_json::Map` none was refused, and only the first round made copies.
A `HashMap` of one entry passed, and one of four was refused after a record of four fields. A type with two flattened `HashMap`s is refused though each has one entry, since each reads both back. By reading, that was so before.

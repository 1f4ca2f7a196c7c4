# Wrong answers that the manual admits

A list of all known bugs found these in the manual, but not among the known issues. They were judged by reading, and no fix was built.

## debezium-defaults

A connector that skips truncations writes what one does whose table was never truncated. A null that the converter has replaced is, byte for byte, a row that was given the default, and a NaN that became null is a null.
So the messages are those of a sound table, and no reader of them can do better. To refuse each value that equals its column's default would stop nearly every table. Only Kafka Connect's own API has the settings, and Tarn is not given its address.

## debezium-deletes

Once a change cannot be read, the key's row is unknown. The job can stop, which it does by default. With dead letters it has asked to go on, and can have the old row or none. The old row would pass for the present one, while a missing row is a case that each join has to handle.

## more-partitions

Kafka orders and compacts each partition by itself. To keep each key in its old partition, a sink would have to remember every key that it has written, or never use the new partitions. Either would break readers that find a key's partition as Java's producer does.
A tombstone in the old partition would end the stale message, but a consumer that read it last would delete a key that exists.

## unchecked-proto

A source with `one_type` has been told that there is no other type, and [the bytes cannot tell](bugs/inputs-3-protobuf-schemas-and-files.md).
For a sink in Rust a fix is possible. Python compares its class's descriptor with the file, and a type that `prost` made has none. Trying each of the file's fields on the type [shows its wire type and width](bugs/clients-604-a-widened-protobuf-number.md). But the usual mistake is two numbers that have changed places, and only serde's names show that, which a job may choose freely. An exact check needs the descriptor that `prost-build` can write, which is a new interface.

## backfill-calls

A write without an `id` is known only by its place in the input. Two backfills of different files have the same places, so a key that did not go by the run [would lose charges](named-calls.md).
A key that also went by a hash of the files would be the same only if the files, the code, the parallelism and the clock were, and would swallow a second run that is meant. A write with an `id` has the same key in every run.

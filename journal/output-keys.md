# The bytes of a key in a message

## The problem

A sink wrote the bytes by which tasks know a key, in which numbers are little-endian. In an earlier trial Java's `LongDeserializer` read the key 42 as 3026418949592973312.
The bytes also choose the partition, so such a topic was not co-partitioned with one that a Java producer writes. By reading, a newtype around text had eight bytes of length in front,
a `Uuid` was binary, and a dead letter of a Python job had a key in Tarn's private form.

## Options

| option | outcome |
| --- | --- |
| Store keys in Kafka's form, so that tasks, state and messages all agree | Rejected. It changes every row of a saved job, and null has no such form |
| Decode each key, and write it through a serde serializer of its own | Rejected. It costs a decoding for each message, and reading keys back would need a deserializer as well |
| **Look at the type once, and convert the stored bytes** | Chosen. There are six forms, such as "reverse them" and "drop the length". Each has an inverse, which is the format `KafkaKey` |

Python's keys name their types, so there the value decides. An `int` is a `Long` and a `float` a `Double`. Kafka's `ListSerializer` is left out, since its layout depends on settings of the reader's.

The encoding belongs to the job and not to each sink, because dead letters have keys too, and a format can already set any bytes for one sink.

## Saved jobs

New bytes would move a running job's keys to other partitions, out of order, and split them in a compacted topic. So the default follows the stored format in which the job was first started, which the
control record keeps for good. A mark in the plan would not do, since each upgrade makes the plan anew, and one in the memo would miss a sink that an upgrade adds.

## What it costs

Tasks still divide keys by their stored bytes. With a number for a key, a Rust sink task used to write only its own partitions, and now writes them all, as a Python one always did. That multiplies
the brokers' appends by the parallelism (by reading; not measured), and the status warns once that matters. Keying by `id.to_be_bytes()` gives both Kafka's bytes and one partition for each task. Text and bytes are not affected.

Dividing by the message's bytes would remove the cost. It was not done, because the division must then never change while the encoding may, and because the stored floors of watermarks name shares of the keys by the present rule.

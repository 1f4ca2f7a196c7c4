# inputs-3: Protobuf schemas that could not be read, and types that cannot be told apart

**Showed.** A source with a registry found every message undecodable if the writer's `.proto` file began with a byte order mark, had `edition = '2023'` in single quotes, or reserved a name as editions do, without quotes.
A stand-in for a registry served those texts. A Python source that was given a registry had not read schemas before, so an upgrade would have turned its input into dead letters.

**Cause.** The parser knows neither the mark nor editions.

**Fix.** The mark is skipped, for a sink's schema too. Only [the file's outline](formats-20-protobuf-editions.md) is read.

**Another file's type.** A source with no registry read the first type of another file as its own, if their fields did not contradict each other.
Python now refuses a field of another wire type, as Rust did (`test_a_protobuf_field_may_be_unknown_but_not_of_another_type`). A message of three fields takes 1.2 µs for that, and took 0.4.
No rule can do more: such a message has the very bytes of a newer version of the job's type, with a new id, and that must be read.

**The bytes cannot tell.** Take two registries. In one, id 7 is the job's `Payment` with a comment added. In the other it is `Refund`, the first type of another file, with the same fields. A message has a zero byte, the id, the index 0 and the fields' numbers and values, and no name.
So both streams have the same bytes, and a source that asks no registry does the same with both. It must read the first and refuse the second.

| option | why not |
| --- | --- |
| Refuse a second schema id | Every new version of the job's own type has one |
| Refuse fields that the job's type lacks | So has a newer version, and a refund may have exactly a payment's fields |
| Demand a registry | Some jobs cannot reach one |
| Learn the first id | A partition may have only refunds |

**So the job says.** This page once concluded that no fix was possible, but the job's author knows what the bytes do not. A source now needs a registry, the ids of its type's schemas, or the statement that its stream has one type (`without_registry.rs`).
An id that is neither listed nor rejected stops the job. As a dead letter or a reject, a whole new version would be set aside while the job seemed well.
In Rust the bare `Protobuf` is no format, and the compiler's note names the three. A check in the plan would have needed every wrapping format to pass it on.

**A limit.** If two nested types follow a map field, the indexes of the first are ambiguous, since clients differ on whether the map counts. A source with a registry then refuses such a message, and names both types.
No rule can read them all. One client's `Item` and another's `Note` have the same id and the same indexes, and an empty one of either has the same bytes. To take the message if it cannot be decoded as the other type would pass some messages of a topic and refuse others, by their values.

**Tests.** `a_schema_may_have_a_byte_order_mark_or_an_editions_reserved_names`, `without_a_registry_each_schema_id_is_read_set_aside_or_stops_the_job_as_the_source_says`, and Python's `test_without_a_registry_a_protobuf_source_must_say_which_ids_are_its_own`.

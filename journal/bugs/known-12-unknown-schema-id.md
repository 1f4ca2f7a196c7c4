# known-12: five bytes of junk held up a partition of Avro until new code was deployed

**Showed.** After `\0junk`, none of ten good messages came out, though the job had dead letters and the registry said that it had no such id.

**Cause.** A 404 was tried again for ever, since it may come from a replica that lags.

**Fix.** Once the registry has said "schema not found" (40403), and nothing else, for 30 s, the next step reads the message without a schema, and finds it
undecodable. So does a replay, since no schema was logged. Nothing is kept of the denial but that the wait is over: a later message asks again, so the id may
still come into use. An outage, or any other 404, is waited out as before. `SchemaRegistry::unknown_id_timeout` sets the time.

**Test.** `registries::a_message_whose_id_the_registry_denies_is_set_aside_and_the_id_may_still_come_into_use`.

**Cost.** A sound message whose schema is registered over 30 s late is now a dead letter, or fails a job that has none. Each new id of junk still held its
partition up for that long, until [a run of them came to share one wait](../reading-what-others-write.md#false-schema-ids).

**Checked.** An independent review ran the first case again, which passed, and read how an id is denied, excused and asked for again. It found nothing.

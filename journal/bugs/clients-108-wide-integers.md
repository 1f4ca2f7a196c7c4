# A Rust `Json` source rounds integers beyond 64 bits

It is open. It was found by the test of clients and connectors at dd40b911.

**Promise.** Output is what a run without failures gives for the input. The job follows `SelfDescribing`'s documentation.

**Trigger.** Ids of 20 digits in a `serde_json::Value`.

1. Read `SelfDescribing<Value>` with `Json`, key by `visit["user"].to_string()`, and count.
2. Send `{"user": 89445001021983048260}` and `{"user": 89445001021983048261}`.

Both came out as 8.944500102198305e19, with the counts 1 and 2. Python keeps them exact.

**Cause,** by reading. `Json::decode` follows serde_json's own rule, which makes a float of such a number. It should keep the number, or refuse it.

**Test.** None yet.

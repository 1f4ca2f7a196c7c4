# clients-108: a Rust `Json` source rounded integers beyond 64 bits

**Found by** the test of clients and connectors at dd40b911.

**Showed.** In a `serde_json::Value`, the ids 89445001021983048260 and 89445001021983048261 became one key.

**Cause.** serde_json makes a float of such a number for a type that takes anything.

**Fix.** `format/json.rs` looks at every 19th byte for such an integer. If there is one, it watches the decoding, and refuses the message if the number goes to such a type. An `i128`, an `f64`, a `RawValue` and an ignored field take it as before. A lookup's answer is read the same way.

**Turned down.** serde_json's `arbitrary_precision`, which changes how every `Value` is stored.

**Cost.** Under `flatten`, `tag` or `untagged` serde takes anything first, so such a number is refused there even in a field that is ignored. Five fields take 30 to 70 ns more than their 210 to 350.

**Test.** `an_integer_is_rounded_only_for_a_float`.

# operators-44: a header whose size followed a hash order was not reported

**Showed.** A review wrapped `Json` in a format that adds a checksum of the text as a header, in decimal digits. For a record with a hash map the header's length varied, and a replay stopped.
By reading, a running job would not have warned of that.

**Cause.** A replay must repeat the size of a whole message, since a sink's output is divided by size. The [trials](../hash-order.md) compared only the size of its value.

**Fix.** They compare the size of the whole message. Such a format still stops a replay, as does one that compresses the JSON. To let those pass, output would have to be divided by something other than its size.

**Test.** `hash_order::a_format_whose_headers_size_follows_the_order_is_reported_at_its_first_record`.

# clients-308 and clients-309: an answer that was cut off, and Python's spelling in URLs

**Found by** the test of clients and connectors at 3acd9cf2.

| showed | cause | fix |
| --- | --- | --- |
| A server that ends its bodies by closing was cut off. The answer was `None` or a refusal | Any empty body was null, and any bad JSON was final | If nothing framed the body and its JSON ends too soon, the request is sent again. The same length twice is taken to be meant |
| An answer with over 100 headers, a folded one, or a space before a colon, timed out | It could not be parsed, which counted as a broken connection | Those are read, up to 1,024 headers |
| A POST whose answer was only a line end was sent twice | That passed for JSON that ends too soon | It counts as empty |
| A server compressed its answers, and all were refusals | No `Accept-Encoding` was sent | It is `identity` |
| A service was asked about `b'4000'`, `Currency.EUR` and `None` | `Request` called `str` on everything | Bytes are decoded, an enum gives its value, and a parameter that is `None` is left out. Anything else with no text of its own fails its record |

**What is left,** as a contract with a test that pins it, are bare numbers, and empty answers to calls that write. A whole `12` and a `123` that was cut off are the same bytes, and so are "done" and a body that was lost. Only asking again can tell them apart.
That was tried for empty answers with a `Content-Type`, and it sent every such POST twice (fixes-603). A server that is so simple is unlikely to heed an `Idempotency-Key`, so the cure is worse. To refuse those answers would refuse all that such a server says.

For reads it was built for numbers too, and the longer of two answers counted. That doubled the calls to any plain `http.server`: at a limit of 50 calls a second, 98 of 150 records timed out (fixes-902).
Keeping the first answer when the second call fails would still halve both the rate and the time that the service has. So it was undone.

**Cost.** An answer to a read that has no length is asked for twice, if it is empty.

**Tests.** `test_a_url_has_no_value_as_python_would_show_it` and those after it, in `python/tests/test_lookups.py`.

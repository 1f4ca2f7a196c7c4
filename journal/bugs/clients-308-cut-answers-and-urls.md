# clients-308 and clients-309: an answer that was cut off, and Python's spelling in URLs

**Found by** the test of clients and connectors at 3acd9cf2.

| showed | cause | fix |
| --- | --- | --- |
| A server that ends its bodies by closing was cut off. The answer was `None` or a refusal | Any empty body was null, and any bad JSON was final | If nothing framed the body and its JSON ends too soon, the request is sent again. The same length twice is taken to be meant |
| A bare number was cut short, and was still a number | Nothing in the bytes shows that | A read is made twice if nothing framed its number and no line end follows it. The longer answer counts |
| An answer with over 100 headers, a folded one, or a space before a colon, timed out | It could not be parsed, which counted as a broken connection | Those are read, up to 1,024 headers |
| A POST whose answer was only a line end was sent twice | That passed for JSON that ends too soon | It counts as empty |
| A server compressed its answers, and all were refusals | No `Accept-Encoding` was sent | It is `identity` |
| A service was asked about `b'4000'`, `Currency.EUR` and `None` | `Request` called `str` on everything | Bytes are decoded, an enum gives its value, and a parameter that is `None` is left out. Anything else with no text of its own fails its record |

**What is left** are calls that write, and a number that is cut off both times. A whole `12` and a `123` that was cut off are the same bytes, and so are "done" and a body that was lost. Only asking again can tell them apart.
That was tried for empty answers with a `Content-Type`, and it sent every such POST twice (fixes-603). A server that is so simple is unlikely to heed an `Idempotency-Key`, so the cure is worse. To refuse those answers would refuse all that such a server says.

**Cost.** An answer to a read that has no length is asked for twice, if it is empty or a bare number.

**Tests.** `test_a_url_has_no_value_as_python_would_show_it` and those after it, in `python/tests/test_lookups.py`.

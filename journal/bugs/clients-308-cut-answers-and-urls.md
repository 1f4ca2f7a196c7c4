# clients-308 and clients-309: an answer that was cut off, and Python's spelling in URLs

**Found by** the test of clients and connectors at 3acd9cf2.

| showed | cause | fix |
| --- | --- | --- |
| A server that ends its bodies by closing was cut off. The answer was `None` or a refusal | Any empty body was null, and any bad JSON was final | If nothing framed the body and its JSON ends too soon, the request is sent again. The same length twice is taken to be meant |
| A server compressed its answers, and all were refusals | No `Accept-Encoding` was sent | It is `identity` |
| A service was asked about `b'4000'`, `Currency.EUR` and `None` | `Request` called `str` on everything | Bytes are decoded, an enum gives its value, and a parameter that is `None` is left out. Anything else with no text of its own fails its record |

**What is left.** An empty answer to a POST that writes is taken as it is, since that is how simple servers say "done". At first it was asked for again if it had a `Content-Type`. The test of that fix found that this sent every such POST twice (fixes-603). A bare number that is cut short is still a number.

**Cost.** An answer to a read that is empty and has no length is asked for twice.

**Tests.** `test_an_answer_that_seems_cut_off_is_asked_for_again` and `test_a_url_has_no_value_as_python_would_show_it`, in `python/tests/test_lookups.py`.

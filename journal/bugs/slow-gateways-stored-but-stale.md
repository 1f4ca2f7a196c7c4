# A slow gateway called a request stored that the job then refused

**Found by** reading, after 0ad24a04's rule for stale requests.

**Showed.** The job refuses a request whose stamp is over two minutes old. A gateway whose clock was that far behind learned so only from the first refusal. If that came after the deadline, callers had been told `stored`.

**Fix.** Every reply has the job's time, and each gateway reads all replies. It stamps no request earlier than that time, and says `stored` only of requests that it stamped after it had heard one. Before that it says `unconfirmed`. `tarn run` shares its job's clock, and need not wait.

**Not chosen.** Sending a refused request again: the gateway may be gone by then.

**Cost.** One header on each reply. A gateway that starts while the job is down says `unconfirmed` until the job is back.

**Tests.** The second in `python/tests/test_gateways.py`, and that in `gateway/line/stamper.rs`.

# rust-21: a job was refused for a circle that its tables did not have

**Found by** the test of graphs and types at dd40b911.

**Showed.** Payments were joined with countries, and then with shops that had been joined with countries.

**Cause.** A stream's sources were those of its vertex, with the tables that it had met.

**Fix.** They are found port by port, and not through a changelog.

**Cost.** None. Tables that do not depend on each other now load together.

**Tests.** `python/tests/test_punctuality.py`.

# clients-303: behind a pooler, a frozen writer held up its successor

**Found by** the test of clients and connectors at 3acd9cf2.

**Showed.** With PgBouncer's `application_name_add_host`, the next row came after 30.9 s.

**Cause.** A successor ends the sessions that have its own name, and the pooler added to each name.

**Fix.** A session sets its name once it has logged in.

**Cost.** None.

**Test.** `a_session_has_its_name_whatever_a_pooler_...` in `tarn-connectors/tests/postgres/errors.rs`.

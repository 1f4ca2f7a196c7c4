# An audit of snapshots, columns, writes and failovers

The clients and connectors of ab14c33d were tried on `tarn run`, with PostgreSQL 15, Debezium 3.4 and Kafka. Nine bugs are open, from [clients-801](bugs/clients-801-a-repeat-after-a-snapshot.md) to 809.
Each showed at least twice, and not without its trigger. The first came with the fix of tables-701, and 805 is a case that the fix of tables-702 does not reach.

## What held

- **Writes.** A named and an unnamed lookup each wrote 2,544 records, in 10,650 attempts, to a bank that failed some, lost answers, said 409 while at work, and truly refused a few.
  There were 16 faults and stops, with kills of workers, the leader and the launcher, and pauses of the broker and the coordinators that outlasted the timeout. Each receipt showed what the bank had done, in its key's order, and none was a timeout.
  Three earlier runs at twice the rate and with a timeout of 4 s had up to 111 timeouts or wrong refusals. In those that were traced, the test's own bank had closed a connection unannounced, or had taken longer than the timeout on crowded cores.
- The steps that had shown writes-701, with a backfill and with a fresh start, and those of tables-701, each passed once.
- **Failovers.** A synchronous standby was promoted under load, after a kill of the primary, after a freeze, and after the sessions that waited for it had been ended. All 4,988 rows were written once, and equalled Kafka's. The freeze cost about 30 s.
- **Endpoints.** 58 odd requests stopped no job. They had deep and huge keys, answers of up to 70 MB, NULs, times out of range and wrong zones.
- **Debezium's types.** A SQL job joined 25 columns rightly, from a snapshot and from a change, in JSON and Avro. The exception was the null that Apicurio's converter replaces by its default, as the manual says.
  An incremental snapshot gave a timed source no new version for any of 26 unchanged values, and its as-of join was right while the connector was behind.
- **Large columns.** Of 25 types without `REPLICA IDENTITY FULL`, 17 were filled in and three were refused. The other five became null, as [clients-502](bugs/clients-502-a-large-array-became-null.md) allows, though the messages had schemas.
  Those were arrays of `citext`, `oid`, `macaddr` and ranges, and a domain over `text[]`. Under `decimal.handling.mode=string`, a `numeric[]` did so too.
- A script's `decimal` context reached its stages in a live job, a test run and a backfill.

## Leads

- `pg_cancel_backend` on a commit that waits for its standby makes the server confirm it with only a warning, which Tarn ignored. After a failover to that standby, the job stopped for lost transactions. That was run once, and [has been mended](bugs/clients-810-a-cancelled-wait-for-the-standby.md).
- By reading the code, clients-801 can last, if a snapshot has brought a column that no change has, and Kafka Connect then repeats an older change but not the snapshot.
- By reading the code, an export's row has another digest than a snapshot's. So an incremental snapshot after a backfill may move commits as in clients-802.
- A NaN in a `float8` from Debezium cannot be read as a Python `float`, nor a `numeric(10, 3)` of 5 as an `int`.
- The sink drops trailing spaces that do not fit a `varchar`, and gives a time with no zone the server's.
- `POST /streams`, Protobuf and the registry's client were only read. Rust jobs, TLS and OAuth were not tried.

"""The job of the fixture in tests/saved_debezium: a table from Debezium, read with and without times."""

import tarn


class Customer(tarn.Record):
    level: int
    notes: str


class Ask(tarn.Record):
    id: int
    at: int


job = tarn.Job("customers")
table = job.source("in", tarn.Debezium(int, Customer, columns="", tables="one"), name="now")
table.sink("changes")
asks = job.source("asks", Ask, name="ask").key_by("id")
asks.join_table(table, lambda ask, row: [ask.id, row], name="join").sink("out")
versions = job.source("in", tarn.Debezium(int, Customer, columns="", tables="one"), name="then", time="time_us")
versions.map(lambda it: [it.key, it.value, it.time_us]).sink("versions")

if __name__ == "__main__":
    job.main()

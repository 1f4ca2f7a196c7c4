"""Looks a number up among keys of text, where no type hint shows it."""

import tarn

job = tarn.Job("key-types")
names = job.source("names", tarn.Changelog(tarn.Text(), int))
payments = job.source("in", dict).key_by("customer")
payments.join_table(names, lambda _, name: [name], name="join").sink("joined")
payments.process_with_broadcast(
    names.broadcast("all"), lambda it, _, names: [names.get(it["customer"])], state=list, name="look"
).sink("looked")
job.main()

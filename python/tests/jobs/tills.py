"""An endpoint that soon forgets its ids."""

import tarn


class Payment(tarn.Record):
    id: int
    cents: int


job = tarn.Job("tills")
job.serve("pay", Payment, remember=5).key_by("id").reply("pay")
job.main()

# faults-402: a coordinator's open files grew in the soak

**Open.** No fix has been tried.

**Found by** the soak at 12dd8b33, with the default sink and seed 3052001410.

**Showed.** After 235 faults, the median of a coordinator's open files had gone from 54 in the second quarter to 83 in the last, where 71 were allowed. No other measure grew past its limit. The case ends at that check, so the run does not show that every verdict was right.

**Cause.** Not proven. In a second run of about five minutes, on crowded cores, that coordinator's files were listed every twelve seconds. They went from 31 to about 80, and nearly all the new ones were connections to Kafka's three brokers. They came in three bursts, and fell only a little between those.
That fits clients that are kept and connect to each broker when they first need it, which would be bounded. It does not rule out a leak.

**Test.** The fault case `soak`, which takes half an hour and is not in `make test`.

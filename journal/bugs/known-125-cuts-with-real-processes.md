# known-125 and known-134: two cuts, tried with real processes

Both were found by reading the documents of dd40b911. Neither showed, and nothing was changed. The job had 200 records a second, on four cores.

| id | the fault | outcome | test in the simulator |
| --- | --- | --- | --- |
| known-125 | One of three zones is cut from the others, one way or both, by drops or resets. It still reaches the coordinators | In 9 cuts that zone was evicted, with no rollback and waits of 1.37 to 1.56 s | `a_zone_that_is_cut_from_the_other_workers_costs_under_two_seconds` |
| known-134 | The leader's host is cut from Kafka, which had cost 2.0 to 2.3 s on a crowded machine | The first two cuts cost 1.06 and 0.53 s. Eight more cost under 0.2 s, probably since that host was then kept from primaries | `a_leaders_host_that_loses_kafka_costs_under_two_seconds` |

# kafka-33: a test gave a sink a minute to open, and a broker used it up in starting

**Showed.** On a crowded machine, `a_transaction_that_is_aborted_while_its_partition_has_no_leader_stays_aborted` twice "waited in vain until the sink opens".

**Cause.** The test's. The sink cannot open until the partition's only broker is back, and its minute began as that broker was launched. A broker is allowed two minutes to start.
With four copies of the test on one core, all four failed so. Each sink had been told all along that Kafka was still finishing the transaction, and no broker had yet logged a line.
On three cores the restart took about 25 s, and each test ended within five seconds of it.

The first two failures left no logs. A marker that Kafka has dropped gives the same message, but no run on 4.2.0 showed one.

**Fix.** The sink still tries from the moment that the broker has stopped, and its minute begins once that broker is up. `Outsider::await_in_sync` had the same flaw, though it was not seen to fail, and now waits for the brokers first.

**Test.** That one. It passed 20 times of 20 on a crowded machine, four of them on two cores together, and still fails on Kafka 4.3.0, as it should.
With four copies on one core the restart then took about two minutes: two passed, and two met that limit on any server's start.

At a load of 450, `nothing_is_lost_or_doubled_while_each_of_three_brokers_fails_in_its_own_way` once missed its first wait, before any fault, and its brokers logged no trouble. That wait asks for 21 transactions of each sink in a minute.
Three copies on two cores took about 40 s for those, at a steady rate, so the cause is likely to be slowness alone. That is not proven, and the wait is unchanged.

**Checked.** An independent review found that the new wait in `await_in_sync` would also start a broker that had died by itself. That now fails the test, as it did before.

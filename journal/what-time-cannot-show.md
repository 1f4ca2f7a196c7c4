# Wrong answers for want of a time

These cases were found by reading the guides for what they admit. None has been mended. For each, this page says whether a fix is possible. The arguments are on paper, and nobody has yet tried to refute them.

## as-of-compacted

Kafka has removed a version before the job has read it, so no job can give the right row. A job could stop instead, since a source sees gaps in a compacted topic's offsets.
But a gap does not say which key or which times are missing, and every first start on such a topic has gaps. So that would refuse ordinary jobs whose records are all later than what was compacted.
The right check would hold each record's time against the newest timestamp before which its table had a gap. That needs the gap to travel with the watermark, and is not built.

## requests-unmerged

A request has a caller that waits, so it is never held for another partition. Requests that have waited through a stop have mostly lost their callers, and could be merged.
But the live requests behind them would wait too, and miss their deadlines. So either those answers are late, or these counts are low. The first is a loss for certain, and was not chosen.

## features-by-clock

A job that asks for features by arrival gets the job's clock. In a backlog, only the message's timestamp says when a record came, and [that may be anything](bugs/time-701-old-timestamps-in-a-backlog.md) before a first start.
After a stop it is bounded by the stop and the start, so a fix is possible there. It would have to merge such a job's backlog, and give each record its arrival through every stage. A job can ask for that today, by making the timestamp its time.

## reorder-gives-up

After a dead letter, a missing number is either that record's or still to come. The dead letter could not be decoded, or has no key, so nothing tells the two apart. To wait for ever would stop the key for good in the first case. No fix is possible without the record.

## idle-tick

A partition is idle because its store has said so, and a word of that may be delayed for any time. [The lease](bugs/record-301-a-held-source-stayed-idle.md) rests on a bound of 250 ms for a tick.
A fix is possible: each watermark would carry the time of the oldest answer that it rests on. That changes the protocol, and is not built.

## operators-19

A timer may set another for its own instant, so the timers of one instant need never end. A step must end, and its records must come in the end. Any bound lets a record pass a timer, and no bound lets a loop stop the job. The same holds of [record-303](overdue-timers.md).

## filling-ahead

A new feature counts as full one range after the upgrade. It lacks each earlier record whose time was later than the upgrade. A fix is possible, since a key's history knows its newest time when the feature is added to it.
But one wrong date would then withhold that key's feature until that date, where now it spoils the answers of one range around it. The feature would have to be withheld only for that range. That is not built.

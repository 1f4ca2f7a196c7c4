# rust-14: what a timer for its record's own time gave was late

It has the same finder, cause, fix and tests as [rust-9](rust-9-dates-of-timers.md).

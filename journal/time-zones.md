# Windows by time zone

**The problem.** In an earlier trial, days in Copenhagen began at 01:00, and the day on which summer time starts had 24 hours. Windows knew only UTC.

**Whose rules.** A replay must close the same windows as the first run did, on any host.

| option | why not, or why |
| --- | --- |
| The host's `/usr/share/zoneinfo`, or Python's `zoneinfo` | Hosts differ, and an update changes a running job |
| Log the rules, or keep them in the plan | A new kind of decision, for something that changes a few times a year |
| Rules compiled in, by `jiff` | Processes with different binaries already refuse each other, and so do different wheels. **Built** |

**What a window is when the clocks jump.** The first idea was to round a record's local time down, and have the library turn that back into an instant. But a local
time may be missing or come twice, and then windows overlap or leave a gap. So the local clock is made monotone: where it would go back, it stands still. Windows are stretches of its
readings, and the arithmetic of UTC applies unchanged. A test compares days with the library's own dates in zones where midnight is skipped, late or repeated, and where a whole day was skipped.

Two things followed that were not foreseen:

- The sliding windows that end at two and at three both end when the clocks jump from two to three. So a window's row goes by its reading, and only its timer by the instant. In UTC
  those are the same, so stored windows are as they were.
- A clock that stands still for an hour makes one window of a minute last 61. So windows of an hour or less follow only the part of an offset that is less than their step.

**Cost.** A record takes 217 to 222 ns in a daily window by Copenhagen's clocks, against 98 to 103 ns in UTC (three runs in turn, on a crowded VM).

**Limits.** If new rules move the end of an open window, its timer stays at the old instant. Weeks start on Thursdays, as 1970 did, and there are no months.

## Details of the behaviour

A window whose start is skipped begins at the jump, and a window whose start occurs twice begins the first time. Windows of an hour or less keep their length, unless the clocks change by a fraction of a step.

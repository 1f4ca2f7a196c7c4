# One number fences every letter

## The problem

Rule 1 wants each message to name its sender's epoch and the incarnations at both ends. At parallelism 512 a frame holds
about one record, so each field in its header is paid for each record.

## What was chosen

The incarnations are implied. An incarnation *is* the epoch of an appointment, and a letter is opened only once the
receiver has read the assignment of the letter's epoch or a later one. So:

> a letter of epoch e stands if the present role at each end was appointed at or before e.

That is `worker/gate.rs`, and it replaces a table of fences for each task. Asking a consumer to "fence the old incarnation"
needs no code either: to open the request, its worker must already have read the assignment that does so.

Two more things were dropped from frames by the same kind of argument:

- **"All standbys have this much."** A consumer keeps carried steps until they are at or below the frontier, which it hears
  anyway, and which implies it.
- **Record counts.** A channel numbers frames, not records, and a frame is exactly what one step put in it. A replayed step
  makes the same frame, so the protocol never has to look inside one. A step's order of arrival is one small number for
  each frame.

## Early letters are held, not dropped

The first letters of a takeover race the assignment that caused it. Dropping those that win would put a 250 ms probe on
the path of the takeover, so they wait in a bounded queue instead.

# The launcher's store

On one machine Tarn needs input, output, a ledger and a control store with no other server. They must be as safe as
Kafka and etcd are, and cheap enough not to hide the engine's own cost.

## The design

- **RocksDB, one key for each run of messages.** A request or a commit is sorted into partitions before it reaches the
  one thread that writes, and each partition's share is one value, in the layout that HTTP's binary bodies use. Large
  values go to blob files, which compaction does not copy. Readers that keep up are served from memory.
- **Group commit with no timer.** Whatever arrives during one sync shares the next.
- **A commit names an opening, not an incarnation.** A sink that reopens after a commit of unknown outcome has the same
  incarnation, and must still void that commit if it is on its way.
- **The control store is a second database**, so that a takeover's swap does not wait behind a large commit.
- **A used sequence with other bytes is 409.** Confirming it as a duplicate would lose the messages of a client that had
  restarted with its old id.

These were reasoned out; their alternatives were not built.

## Telling damage from a crash

RocksDB's recovery modes either drop a bad end of the log in silence, which loses confirmed messages if the file was
damaged later, or refuse it, which blocks a restart after an ordinary power cut. So each write is numbered, and the
number goes to a 16-byte witness file after the sync and before the answer. A store that recovers to less than its
witness is refused, from a read-only open, so the damaged files stay as they are.

A test deletes, empties, shortens and corrupts each file of a live store in turn; every case is refused, or still has
everything. The witness is synced about once a second while writes flow. So one hole remains: a power cut, and also
damage to the writes made since that sync.

A 300 MB disk was filled by hand while `tarn send` sent 5 million lines. Appends were refused, the store took writes
again by itself 4 s after room was made, and after a kill and a restart every line was there once, in order.

## Cost

`cargo test --release --test cli -- --ignored --nocapture` sends 500 requests a second for 10 s, with 96-byte values, to
four partitions. Four stand-ins for workers read them, and about every 10 ms write the ledger and commit 200 bytes for
each. Four HTTP readers follow the output. All of it had five cores of a shared 32-core Xeon VM, with a busy disk, and each
figure is from one run: two runs of the first build differed by up to a quarter.

| messages/s, in and out | launcher's cores: first build | with one Tokio thread | with hardware CRC (kept) | append p50 / p99 ms (kept) |
| --- | --- | --- | --- | --- |
| 0 | 0.003 | 0.002 | 0.003 | |
| 10,000 | 0.47 | 0.25 | 0.41 | 1.9 / 5.8 |
| 100,000 | 0.72 | 0.43 | 0.52 | 2.6 / 6.3 |
| 400,000 | 1.28 | 1.05 | 0.86 | 2.4 / 8.6 |
| 1,000,000 offered | 2.27, 69% copied | 1.88, 51% copied | 1.81, 90% copied | 23 / 164 |

- At 400,000/s, a profile put 24% of the time in RocksDB's CRC. The crate builds it without SSE 4.2, so
  `.cargo/config.toml` now asks for that.
- One Tokio thread used less CPU, but its append p99 was 43 to 126 ms at the three middle rates, against 5 to 9 ms with
  two. One run cannot rule out the neighbours as the cause; two threads stay.
- Low rates are dearer than expected. At 10,000/s, two thirds of the time is in the kernel, mostly waking threads: the
  cost follows requests and syncs, not messages. Between 100,000 and 400,000/s each further message costs 1.1 µs.
  Answering all of a worker's partitions in one reply is the next thing to try.

## Retention

It is off unless asked for, since it deletes output that nobody may have read. These choices were reasoned out too.

- **What input may go is read back from a complete checkpoint**, by the leader, as a rollback would read it. The offsets that
  sources publish every second are ahead of that, and so unsafe. The store forgets what was released when it restarts, because
  new code may bring a new source, which starts at the start.
- **Marks, not timestamps.** About 32 times in each limit the store notes where all partitions end, and it later deletes up to
  such a mark. Messages and their write path stay as they were.
- **The size is of all streams together.** They share blob files, and a file goes only when all that is in it has. With a limit
  for each stream, a trickle of dead letters would keep every file.

In one run, in memory, six million sales of about 250 bytes went through `totals` at `--retention-size 100MB` with a checkpoint
every 2 s, and every worker was killed half-way. The folder held 261 to 372 MiB at each of seven looks, and the totals were exact.

## What it does not do

It has one copy of everything, on one disk.

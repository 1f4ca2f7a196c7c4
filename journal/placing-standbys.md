# Placing standbys, and catching up

After a takeover on a busy cluster, waits went on climbing, and on 200 machines almost any second failure took some task's last copy.
Four changes answer that. **They are tested by tables, in the simulator and in one process. None has been measured on a cluster.**

## No failure should overload a worker

A standby used to be refused only if its one task would take the worker over a whole core. But a host's tasks fail together, and a worker
at 100% never catches up. Now all that a worker holds for one host is added to its own work, and the limit is 85%. With several standbys
each counts in full, since any may be the one that is left.

A standby that breaks the limit is moved, the heaviest first, but only to where it stays under 80%, so that noise does not move it back.
If the job has been steady for 21 s and one is still left, the status names the worst. Without the rule, two tables in
`placement_tests.rs` and a scenario in `placement.rs` fail.

## Groups of hosts

The chance that a second failed host takes a last copy is the share of hosts with which the first shares a task.

| option | why not |
| --- | --- |
| Groups stored in the assignment | They need rules for joining, splitting and merging, and a wider record |
| Hashing each host to one of N groups | Sizes vary a lot, and N changes with the cluster |
| **Stretches of the hosts in the order of their names' hashes** | Chosen. It stores nothing, and a host that goes shifts each edge by a place or so |

The group is preferred only while the worker has less than its share of all standbys, of the vertex's copies, and of that host's standbys.
So with one worker on each host and many tasks, most standbys are scattered as before. Under twelve hosts there are no groups.

| hosts × workers, and tasks | hosts that each shares a task with: scattered | in groups | most standbys less fewest: scattered | in groups |
| --- | --- | --- | --- | --- |
| 120 × 5, 2,560 | 30.8 | 5.5 | 1 | 2 |
| 60 × 3, 512 | 12.1 | 4.8 | 2 | 1 |
| 24 × 4, 384 | 15.6 | 6.0 | 0 | 0 |
| 60 × 3, after 30 hosts have gone and come back | 12.0 | 8.8 | | |

Two things went wrong. The last host of a group to choose found room only on itself, and counts differed by 4; now a host that has many
standbys still to place is filled first. And with other takeovers than before, a scenario left two sources apart from their partners, since
no exchange between two workers kept the counts even; now a third may help. Groups blur as hosts come and go, since nothing is moved for them.

## The oldest input first

With equal turns, a promoted task gets only the time that its neighbours leave. Now a task gives way to one whose input is half a silence
older. A frame's age is its tick's, so it counts the time that it waited at its producer. A source's is its next message's timestamp.

Strict order was turned down without being built. A source that reads history would always win, and fill every queue behind it, so only
sources give way to a source. A slow stage's frames can be minutes old, so no task gives way for longer than an eighth of a silence.
A replay never does.

## A lookup's timeout

Each waiting record keeps the clock reading of its step, and a new primary gives its call what is left. Calls beyond the lookup's
`concurrency` had not begun, and get a whole timeout. Kestrel's is 1 s, about as long as a takeover from a silent host. So a strict deadline
would time out calls that a sound service had answered, and each gets at least a tenth of the timeout again.

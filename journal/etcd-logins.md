# Logging in to etcd, and keeping it from filling up

## Logins

**The problem.** Every call that had no token logged in by itself, gave up after 2 s, and was repeated within 200 ms. etcd checks a password with
bcrypt, which took 70 ms of a core here, and it goes on when the caller has left. So once a login waited for over 2 s, nobody got a token, and the
work only grew. In earlier trials, against etcd 3.6.17 on one core, Kestrel on 24 workers was still starting after 50 s, and 30 workers
were all still locked out 60 s after a restart of etcd. The tests had missed it, since they logged in one client at a time.

| option | outcome |
| --- | --- |
| One login at a time in each process, with a long timeout | Built. It always ends, but 600 logins that arrive together take a core for 42 s (computed), and the leader's swap competes with all of them |
| Also have each worker wait for a random part of 0.1 s times `--workers` | Built. It is what keeps etcd free for the leader |
| Have every call wait for that turn | Turned down: a takeover of a sink reads the record, and would wait for up to a minute |
| Keep a token alive by calling each member now and then | Turned down: it does nothing for JWT tokens, which lapse anyway. Renewing every two to four minutes covers both kinds |
| Let only coordinators use etcd, or have them hand workers their token | Not built. Workers find the coordinators through etcd, so they would log in at their start all the same, and a token would cross links that may have no TLS |

**The choice.** `etcd/login.rs` decides, without I/O, and the gateway acts.

- A login is a task of its own, so a call that is given up does not lose it. It goes only to a member that has just answered, since a silent one would
  hold it for its two minutes. That is why the first call is made with no token.
- Only the reading of the coordinators' notices waits for its turn. It is the one call that every worker makes all the time.
- While a worker waits, that reading gives the notices that it last saw, provided that etcd has just answered. An error would have the leader take
  the worker for cut off from etcd, and replace it.
- A refused token is kept, and tried at the next member. Only a member that has restarted has forgotten it.
- A wrong password costs etcd as much as the right one, so the pause after a failure grows.

**Measured** once each against etcd 3.6.17 on one core of a crowded machine.

| processes | event | outcome |
| --- | --- | --- |
| 30 workers with no coordinator | etcd is killed and started | None was locked out after 15 s |
| 200 such workers | They start within seconds of each other; then the same | None was locked out after the start. After the restart all warned at 15 s, and none at 30 s |
| 600 clients that read the notices every 2 s, in one process with a leader's client | They start together | 601 logins. The leader's read and swap took 23 ms in the median, and 0.62 s at worst, its own login included |
| The same | etcd is restarted | 601 logins; 9 ms and 0.80 s |

Workers that have never met a coordinator keep reading the record, so those 200 did not take turns after the restart. They show the first option
by itself. The last two rows are the ignored test `six_hundred_workers_log_in_once_at_their_start_and_once_after_a_restart`. No job of 600 real workers was run.

**What it costs.** With a password, a worker that starts alone in a job of 600 also waits for up to a minute, since it cannot know that it is alone. A
worker that waits for its turn learns of a new coordinator only afterwards. Renewals take a third of a core at 600 workers (computed at 0.1 s each).

**A wrong guess.** That a worker's first call to etcd is for the notices. Two tasks read the record first, which would have logged in at once.
Both now begin with `admission::await_login`.

## Compaction

**The problem.** Since 3.4.42, 3.5.28 and 3.6.9 only root may compact. The tests had 3.4.23 and logged in as root. With the documented rights only the log
warned, and etcd would be full in about 42 days (computed in earlier trials). Reads then still worked, so the status said "running, protected" while no swap
succeeded and a killed worker was not replaced.

| option | outcome |
| --- | --- |
| Ask for the root role | Turned down: it would let a job read and change every other user's keys |
| Warn whenever compaction is refused | Turned down: the warning would stand for ever on an etcd that compacts by itself, which is the right set-up |
| Compare etcd's size with its quota | Not tried: the warning would come only weeks after the mistake |
| **After a refusal, read an old revision, and warn if it is still there** | Chosen. It needs only the documented rights |

The revision is the job's first, or the millionth before the newest. So a new job on an etcd that never compacts warns after ten minutes, and one whose
etcd has stopped compacting warns within three days. A longer retention than five minutes gives a warning until etcd's first compaction.
Apart from that, swaps that fail for two seconds are a warning, whatever the control store.

With a quota of 500 kB and cuts every 10 ms, the status warned of compaction by revision 3,030, and of the swaps once etcd was full at 3,967.

## A current etcd for the tests

conda-forge had only 3.4.16. `go install` refuses etcd's module, which has `replace` lines, so `scripts/servers` builds it from an empty module
that depends on it. That took 43 s on a busy machine. Debian's 3.4.23 stays the default, as it is the oldest release that Tarn supports.

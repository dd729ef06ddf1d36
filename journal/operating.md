# Backups are logical, stops are graceful, and a monitor costs no thread

All figures are from one shared machine with a load of 40 to 90, each measured once.

## Backup

**Problem.** One snapshot, while loads go on, restored into a cluster of another size.

**Options**, reasoned; only the last was built.

- Copy the segments of a pinned snapshot. It is the fastest, and every worker could write its share. But each needs the backup's directory,
  SQL would name a server's files, and the backup would die with the segment format: the catalog's records changed twice on the day this was written.
- Have the client read the definitions from `pg_catalog`, as `pg_dump` does. Each new kind of constraint would be lost silently until
  somebody taught the client of it.
- A client that copies each table out in one `REPEATABLE READ` transaction, with definitions that the server prints (`system.definitions`).
  There a new kind of rule does not compile until it is printed. It is also the way between releases that cannot be mixed.

Atlas at 0.00025 (1,044,844 rows) took 6.7 s to back up, into 25 MiB, and 6.6 s to restore from five workers into three, the JVM's start
included. `bench check` then passed 10 of 10. **At that rate production's four billion rows would take seven hours each way**, through one
connection; many-writer loads would shorten a restore, and were not used.

A backup relies on text giving every value back, so the fuzzer checks that for every type. It did not hold for long intervals, nor for
an array element that is a Unicode space: see [fuzzing](fuzzing.md).

I first assumed that whatever exists can be created again. A view is kept as text, and a column added later can make it ambiguous, so one
forgotten view made a whole backup impossible to restore. Each view is now planned when its definition is printed.

Users cannot share a transaction with tables, so they are restored first, and only if missing; a restore that failed can then simply be
run again. Labels are not restored: that could only follow the commit, and a crash between the two would leave them half there.

## Restarts

A killed worker was already survived by retries, so a graceful stop matters for a gateway's own clients. What the other gateways need
is that the next node does not go too early. "Up" was not enough, twice: a worker that is up may lack the loads that it missed, so `settle` asks for
every replica; and a coordinator could join through another's ZooKeeper before its own voted, so it now waits for a write through its own.

Nine clients, three on each gateway, repeated four queries with known answers and inserted rows:

| | took | right answers | wrong | loads, all present once | errors on other gateways | longest statement |
|---|--:|--:|--:|--:|--:|--:|
| `restart`: 5 workers, 3 coordinators | 68 s | 470 | 0 | 588 | 0 | 6.6 s; 6.3 s before it began |
| by hand, from the release archive, with TLS: add a worker, remove one, replace a coordinator, restart 2 workers and 3 coordinators | 90 s | 1,412 | 0 | 1,132 | 0 | 4.3 s |

A coordinator that was replaced under its name at a new address was ready after 27 s, which is about how long Java remembers a name.
Calls to an old address that stays silent, rather than refusing, look the name up again; that is reasoned and not tested.

Later (b76312d), the instructions for several machines were followed to the letter in four `systemd-nspawn` containers under systemd 252, from the
release archive and with TLS. The loop in operations.md restarted four workers and three coordinators in 90 s, while the fourth machine's gateway served the mix and
inserts: none of 11,935 queries failed, and each of 580 inserts was there once. A killed worker came back by itself; a coordinator was replaced and
a worker removed; and a backup, restored from three workers into six, gave the same ten answers.

## Versions

Records already began with a fingerprint of their shape, but it was checked by whoever decoded. A handler could run, and commit, and then give an answer
that its caller could not read; and no fingerprint shows that a hash or a key has changed. So each call names the protocol and both
shapes, and a mismatch makes the peer count as unreachable, which everything already handles.

A segment's version was read only after its footer had passed, so a format with another footer would have been set aside as damaged, and later
deleted, as would any file of an unknown name. Refusing to start was considered. But one flipped bit looks the same as a newer version, and
should not stop a worker. The file is left alone and its rows count as missing.

## The monitor

A thousand workers share a machine, so the pages are served by Netty on the event loop that gRPC has already. The JDK's server would have added threads
that wake every second. Idle workers with a 256 MiB heap:

| | threads | proportional memory | CPU in a minute |
|---|--:|--:|--:|
| no monitor | 20 | 83 MiB | 607 ms |
| a monitor that nobody asks | 20 | 82 MiB | 586 ms |
| asked every 15 s | 20 | 84 MiB | 610 ms |

A hand-started node has no monitor unless it is given an address, since a default port could take that of the next worker on its machine.
A query adds one entry to a histogram and one to a counter; its cost to the main job was not measured.

`promtool` accepts the rules and the metrics. With a real Prometheus and three of four workers killed, TilesUnavailable and StatementsFailing fired, and
TilesOnLastReplica, WorkerDown and NodeNotReady were counting down.

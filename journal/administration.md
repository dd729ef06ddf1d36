# Seeing, stopping and limiting users

In release 0.1 a reader could kill two coordinators with one aggregate, fill their disks with held cursors, and be neither named nor stopped.
Any local account could `reset-password`. What holds now is in [administration](../docs/administration.md) and [security](../docs/security.md).
Figures are from 3 coordinators, 3 gateways and 3 workers on three cores of a busy machine.

## Gateways leave ZooKeeper's process

A budget inside one process is only as good as its least careful function, so gateways became processes ("Run gateways apart from ZooKeeper, and have
the nodes of up authenticate each other"). The same commit put ZooKeeper's connections under TLS. Calls begin with a handshake and then stay plain,
since TLS on them had [cost 2%](security.md#what-it-costs-the-main-job) of the Atlas mix.

A trivial spatial count from pgbench, by turns of 4,000 after 10,000 to warm up; ms of CPU a query, in coordinators and gateways together:

| commit | before | with it |
|---|---|---|
| that one | 2.98, 2.52, 2.63 | 2.89, 2.96, 2.93 |
| "Let an administrator see, stop and limit every user, at all gateways" | 3.02, 3.05, 2.83 | 3.04, 3.13, 2.89 |

So about 0.2 ms and 0.05 ms, where a query of the Atlas mix takes about 35. The three more JVMs raised the memory of these nodes from 1,144 to 1,682 MiB.

## That did not protect the catalog

The guess was that it would, with a reserve on the gateways' disks. Attacks on a running cluster found four more ways:

| attack | before | now |
|---|---|---|
| `INSERT`s into a cluster of `up` on a disk of 900 MiB | the workers took it to 0 free; the coordinators lived by luck | 112 MiB stay free |
| views with constants of 800 kB, for 15 s | 307 views; a coordinator grew from 250 to 840 MiB of memory and to 1.6 GB of disk | 54000 at 16 million characters |
| with that quota, replacing one such view for 20 s | 512 old versions, and the same growth | a token bucket at each gateway; 53400 |
| one view of 20 MiB | ZooKeeper hung up on the gateway, and so on all its users; 08007 | 54000 before anything is sent |

## Sessions are not in the catalog

Ephemeral nodes for sessions would give an exact connection limit, at a write for each login and each change of state. It was not built.
A gateway keeps its own and asks the others, which costs nothing until somebody looks, and works while ZooKeeper does not. The price: with one gateway paused, a
listing, a signal and the login of a user with a limit each took 2.0 s, and its sessions were not counted.

For 30 s, 18 clients of a user with `CONNECTION LIMIT 6` sent cross joins and cursors to three gateways, while an administrator terminated them about once a second.
No more than 6 were seen active, and 2,030 logins were refused. Terminating all, with the wait for their end, took 0.31 s (median) and 0.87 s (worst).
Another user's 379 counts were right, and took 0.06 s and at worst 1.06 s. A second after the last, no worker used CPU.

`pg_terminate_backend` is a function with an effect, in an engine that computes values ahead of a `LIMIT` and skips those that nothing reads.
Rather than teach every operator, the plan is refused unless the call is where both engines evaluate it for the same rows.

## Ceilings are for a user, not a session

PostgreSQL's `temp_file_limit` is for each process, so 500 connections get 500 times as much. Here a node adds up all of a user's queries.
A first version applied `ALTER ROLE ALL` to administrators too, so that a time limit of 1 ms, typed or restored, could have stopped its own undoing.

## Guessing

A delay after a failure is useless if the right password is answered at once: the guesser just hangs up. So after five failures every answer waits.
A first version never refused anyone on loopback, so that no local account could lock a user out. But 2,000 connections that wait 3 s each make 660 guesses a second,
more than the [floods](security.md#floods) had reached without a throttle. Now at most 100 wait. With 60 guessers, 247 guesses were answered in about 13 s,
the victim logged in after 3.1 s, and another user in 0.1 s.

## Definitions

The gateway's parser judges a manifest's SQL (`system.define`); a check in the client would need a second parser, and their differences would be the hole.

Refusing `set_config` in `CREATE VIEW` and while expanding a view looked complete. A directory of release 0.1 with such a view still broke
its backup: `system.definitions` plans each view's text as a query of its own.

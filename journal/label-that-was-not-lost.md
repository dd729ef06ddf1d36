# A label that was not lost

**Problem.** Release 0.4 once broke the promise "label lost" in `outages/stalls --seed 48162 zone-frozen`. The record was not kept. The judge says that when an acknowledged write has no row in `system.loads`, which it reads once, at the end.

**Cause.** It is very probably the script's own race. Its `finish` sets a flag, sleeps for a second, waits for the open requests, and then reads the rows and the labels.
But each thread that makes requests still sends the one that it is waiting for. Corrections come twice a second at random, so in one run of seven the last comes after that second.
If it commits just after `system.loads` was read, and is acknowledged before the record is closed, the judge finds a write without a label. It does not also say "lost", since the last read of the rows began before that write.

| experiment | result |
|---|---|
| The script's own clients, `finish` and judge, against a dictionary that cannot lose a label and answers in 0.15 s | "label lost" in 4 of 600 runs, each a correction that was stored |
| The same, when `finish` first joins those threads | 0 of 600 |
| Release 0.4 with that seed and three frozen zones | No promise was broken. A read did arrive after the "last" one, and so the judge missed one of its forgeries |

**What reading excluded.**

- *A real loss.* A load's record is created in the transaction that replaces the head. Without that commit the judge would also have found the rows missing.
- *A lagging coordinator.* `system.loads` is read after a pin, which either proves its position by a majority or writes. It was read many seconds after the fault had ended.
- *The cache of records.* It holds only records that were read, which never change. The list of versions is read anew each time.
- *Trimming.* Labels are archived 8,000 at a time, and the run had about 2,000. A reader looks among the recent loads first, and labels move only away from those.
- *A commit without its label.* Each request sets its label on the connection that then writes. An `UPDATE` or `DELETE` binds the label whether or not it finds a row, and again when it restarts after a wait.

**Not proven.** Without the record, nobody can show that this race was the one. The script must join those threads before it finishes; it then judges the same writes by the same rules.

**No replacement in this repository.** One as strict needs the script's open loop, its load balancer, its zones with gateways of their own, and its 39 faults. The harness in `faults` has none of those, so it would be the script written again.
The promise itself is judged there without the race. `faults/feed` joins its clients before it reads `system.loads`, and `faults/check` judges only what was acknowledged before such a read began.
The feed now also has the episode `zone_is_paused`, and passed three of them with seed 8105. If `stalls` reports a lost label, give it `--record`, and see whether that write was due after the last read.

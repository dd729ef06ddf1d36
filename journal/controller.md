# The controller looks, and remembers nothing

**Problem.** Moves, repair, compaction and clean-up must survive the controller's death at any moment,
and must neither starve loads nor be starved by them. The choices below were reasoned, and their rivals
not built, except where figures are given. All figures are from a heavily shared machine.

**No record of moves.** A state machine for each move, kept in the catalog, would need recovery code for
each state. Instead each step compares the catalog with the workers' inventories. Copies that a dead
controller ordered are either used by the next one or cleaned up. Announced samples and the time for
which a worker has been down live in memory; losing them costs balance, or delays a rebuild.

**Weights are measured, not added up.** Adding each load's weights to the tiles goes wrong with aborts,
deletions and loads too small to announce, and cannot say where inside a tile its rows lie, which a split
needs. Workers read every n-th row of their sorted segments instead (`Survey`). The tiling is then a pure
function of a sample, and splitting and merging are the same code.

**A flip is per tile.** One flip for the whole layout would let one lost tile block every move. `Flip`
takes the target wherever two of the new replicas, and no fewer than before, hold every part. A partial
flip could leave a tile on too few workers with nothing to notice it, so `Drift` checks that too.

**Loads give way.** A flip must cover every load committed before it, so a stream of small loads wins the
race for ever. The rival was a joint layout that both kinds of replica must acknowledge; it would have
changed the quorum of loads. Instead, after losing once, the move asks loads to wait, for two seconds at
first ([longer if it loses again](dead-links.md#why-a-move-was-slow)). Safety does not depend on their doing so.

**Late orders.** An order to discard may arrive after a later move has counted on the rows. A move
therefore begins by making a new catalog version, and a worker that has given its inventory for that
version ignores older orders.

**Three threads.** At first repair shared the thread of the moves. A throttled move would then leave a
replica that missed a load stale for as long as it ran, one crash away from failing queries. Repair only
adds copies, so it now runs beside moves and waits for no worker. Moves and the decisions of clean-up still share a thread,
but [a move that waits](bugs/no-repair-during-a-move.md) lets clean-up run, and gives way to a rebuild.

## Compaction

Parts merge when none is more than twice the smaller ones together. In a model of 2,000 loads of 5,000
rows the table never has 14 parts, and rows are rewritten under 8 times (`DecisionsTest`).

- A merge that a move overtook was given up, and its table rested for 10 s. Under constant small loads and
  a drain, 140 parts piled up. The merged part now follows the tiles, and the rest is in proportion to the
  time that was wasted.
- After 2,000 real loads of 250 rows on 9 workers, a worker never had more than 26 files, but a warm join
  took 480 to 560 ms of CPU against 335 to 400 for the same rows loaded at once: about 1.4 times, too near
  the limit of 1.5. I took the remaining tiers for the cause. A table that is left alone now merges parts
  of any size, paying 16,384 rows a worker for each quiet second. Ten seconds after the same loads it
  was one part, and the last six of twelve joins took 359 to 427 ms against 369 to 405. The join itself
  had changed between the two measurements, and the first had only six runs to warm up.
- With join indexes, what is left is their cost. Three runs of 2,000 loads of 2,000 rows, on an overloaded machine: the first join afterwards took 768, 1,469 and 566 ms of CPU
  against 43 to 63, since the newest parts have no index, and each later merge of them made the next few joins dear again. A plain scan never took over 1.3 times as long.
  In the last run the table was one part after 39 s, and all three queries then cost the same as on the other table. Merging everything at the first pause would
  shorten that, but a table that gets a load every half minute would then be rewritten whole each time. That was not built.

## Seen on real processes

Six workers, 10,000 tiles, 4 million points, a join repeated throughout. The controller was killed 0.7 s
into a drain, which returned after 19 s. A worker was then killed; every tile had three healthy replicas
again 102 s later (90 of them are patience), and the worker was given tiles again when it returned. All 234
answers were the same.

**The throttle** at first only limited how many workers fetch at a time: a quarter, or half if someone waits. Each of them
now also keeps to a rate, 32 MiB a second unless `system.throttle` says otherwise. The fetcher paces itself, and the stream's flow control slows
the source. That default is reasoned, not tuned. Repairs, catching up and making room for a load are not slowed, since something is at risk or waiting.

## Faults, measured for release 0.3

Through psql, on three coordinators and nine worker processes with Atlas at scale 0.001 (438 MiB), on a machine
that was shared and heavily overloaded. Each was run once, unless two figures are given. Through the first five
rows one client repeated two joins and another made small loads: 1,126 answers, all the same, and 696 loads, all there. None failed, or took over 2.4 s.

| what | result |
|---|---|
| 8 to 9 workers | tiles moved unasked within 9 s; after a drain, taking the ninth back copied 1.03 times its share |
| 2 million points on one spot, in 40 loads | the spot was split into 426 tiles unasked, and the busiest worker read 1.05 of the mean; 20 s after the `DROP` it had 2 |
| the controller killed 5 s into a drain at 1 MiB/s | the call, on another gateway, returned after 43 s with the worker empty |
| a worker left down, and the controller killed 40 s later | every tile had three healthy replicas after 107 s, of which 90 are patience |
| a worker paused, or back with a damaged, old or empty disk; a coordinator with an old or empty one | every tile had three healthy replicas within 6 s of the return |
| two of three workers on 20 MiB disks | a load of 1.5 million rows failed with 53100 after 14 s and left nothing; a small one then succeeded |
| four bytes overwritten in a stopped worker's segment (4 workers, no queries) | the scrub found them 29 s after its start; mended 1 s later |
| 100 truncations beside three writers that never paused (4 workers) | no conflict |
| space given back, without history | 4 s after a `DROP`; 12 s after the gateway of an open load was killed |

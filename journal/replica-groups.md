# Replica groups: three workers mirror one region

*The first sections are the design, in which "today" means halos. Their counts come from the placement code, and their waits from a queueing model. [What was built](#what-was-built) follows them.*

**Problem.** Today each of 400 workers reads one share, and holds two more as a halo. A wide query therefore makes 400 calls. On 400 machines
a call cost a worker about 7 ms and a gateway 0.4 ms, whatever its task did. Four hundred queries a second leave a worker 3.5 ms for a wide query in all.
Besides, tiles move one by one, so a repair of 2 workers in 32 rewrote 91% of all bytes, and a worker with an odd label is given every tile.
The layout decides the cost of all three, and the [new segments](versioned-segments.md) are cut along its borders, so it is settled first.

## The options

| | who answers a wide query | replicas |
|---|---|---|
| **halos** (today) | all 400, one share each | on the neighbours |
| **zones** | the 133 workers of one zone, three shares each | each zone has a whole copy, in a layout of its own |
| **mirrors** | one of the three workers of each of 133 regions | the three zones have the same layout |

## What the borders cost

Atlas at scale 1, seed 70118, through `Placement.plan` of cab2c210. Every burn and reserve was counted, and one parcel in 61; giants were left out.
The balance is judged on rows that the placement had not seen. A *rim* is the shapes that a worker does not hold, and whose boxes meet
the box of a shape that it reads. It is given as a part of the mean region's own shapes, with the worst region in brackets.

| | 400 regions with halos | 400 without | 133 without |
|---|--:|--:|--:|
| tiles; seconds to place them | 60,712; 7.0 | the same | 20,062; 3.5 |
| busiest / mean | 1.046 | 1.046 | 1.047 |
| shapes in several regions: reserves, burns, parcels | 1.75, 1.82, 0.63% | the same | 0.99, 0.51, 0.35% |
| rim of burns for burns | 0.01% (2%) | 16% (103%) | 5.0% (30%) |
| rim of reserves for burns | 0.00% (0.3%) | 0.8% (3.5%) | 0.4% (1.0%) |
| rim of parcels for reserves | 0.4% (59%) | 3.6% (94%) | 2.0% (33%) |
| workers with a rim of burns for burns; their peers | 8 | 351; 2.6 | 123; 3.2 |

- A join of points with shapes needs no rim, because a shape is stored wherever its box reaches. Shapes are a small part of the bytes, so rims
  of a few percent of the shapes cost next to nothing. Halos spend two whole replicas on the same end.
- Without halos nearly every worker has a rim. **Mirrors must not land before rims do**, or every join of shapes asks three neighbours.
- With halos only 4 to 12 workers in 400 lack a partner among the burns and reserves, yet `reburns` made 3.5 tasks a worker on 400 machines.
  So those tasks hardly come from ordinary shapes at a fresh border. Giants, and patches that stand-ins read at the edge of what they hold, are the suspects; that is not measured.

A region is cut into *shards*, which are the unit of files and moves. A shape that crosses a shard's border is stored in both. The same code, asked for more regions, counts that:

| shards in a region | extra copies: reserves | burns | parcels |
|--:|--:|--:|--:|
| 1 | 1.0% | 0.5% | 0.3% |
| 3 | 1.8 | 1.8 | 0.6 |
| 6 | 2.6 | 3.2 | 0.9 |
| 12 | 3.6 | 6.5 | 1.3 |

## What the calls cost

The model has 399 workers with one queue each, whose speeds are drawn evenly from 2/3 to 4/3. Queries arrive at random, and seven in ten are wide.
A task costs a fixed time plus the work of its shares. The work varies by kind of query as in the profile of cab2c210, and by a fifth between shares.
Eight gateways choose by the backlog that they were told up to 100 ms before, plus what they have sent since. The table has the p99 of wide queries in ms,
as the range of three seeds of 12,000 queries. *Levelled* is a bound that no system reaches: every worker's work is in exact proportion to its speed.

| queries a second | work of a share | fixed | fault | halos | halos, levelled | zones | mirrors, at random | mirrors, by backlog |
|--:|--:|--:|---|--:|--:|--:|--:|--:|
| 200 | 1.5 ms | 0.7 ms | | 23 to 25 | 14 to 16 | 41 to 43 | 58 to 66 | 41 to 46 |
| 400 | 1.5 | 0.7 | | 91 to 138 | 29 to 31 | 68 to 71 | 127 to 151 | 61 to 68 |
| 500 | 1.5 | 0.7 | | overload | 55 to 87 | 111 to 124 | 239 to 337 | 75 to 108 |
| 400 | 1.5 | 2 | | overload | overload | 114 to 140 | 263 to 379 | 79 to 117 |
| 400 | 0.8 | 2 | | overload | overload | 36 to 38 | 63 to 71 | 35 to 39 |
| 200 | 1.5 | 7 | | overload | overload | 114 to 119 | 254 to 317 | 90 to 110 |
| 200 | 1.5 | 0.7 | a worker dead | 22 to 25 | 15 | 41 to 48 | 60 to 64 | 40 to 49 |
| 400 | 1.5 | 0.7 | a worker dead | 110 to 179 | 27 to 35 | 69 to 384 | 139 to overload | 57 to 383 |
| 200 | 1.5 | 0.7 | a zone lost | 44 to 48 | 25 to 28 | 53 to 55 | 81 to 86 | 53 to 58 |
| 200 | 1.5 | 2 | a zone lost | 116 to 198 | 51 to 57 | 69 to 73 | 125 to 131 | 67 to 74 |

The column *zones* uses mirrored layouts too, and only chooses a whole zone for each query. The model has no network, no collector and no gateway's CPU.

**Wrong guess.** I expected groups to win everywhere. They lose by a factor of two whenever the cluster has room, since a task is three times as long,
and perfectly levelled halos beat them if the fixed cost really falls to 0.7 ms. But 40 ms against 20 is far inside every target, and halos
reach 400 queries a second only if *both* tenfold gains arrive. Mirrors carry Peak's 200 even at today's 7 ms a call, and they cut the gateway's calls to a third.
Their weak spot is a dead worker at full load, whose two mirrors each take half as much again until its shards are repaired.

## The choice: mirrors, chosen by backlog for each region

1. **Regions.** Gain and loss place the tiles in one region for each *group* of three workers, as they place them on workers today. `RStarSplit` cuts each region into
   twelve shards of equal weight. The catalog stores shards (an id, key ranges, replicas), and a gateway routes by the sets of replicas, not by 60,000 tiles.
2. **Groups.** Each takes its workers from three failure domains, as far as their sizes allow: repeatedly, one from each of the three domains with the most workers left.
   A domain with over a third of the workers is then used twice in some groups, and an odd label is one worker's share and no more. One or two workers that are
   left over join a group, whose region is larger in proportion, and whose shards are dealt round its four or five workers. So clusters of 4, 5 or 8 stay even.
   With three zones of nearly equal size, a shard keeps one replica in each, even if a spare worker then idles.
3. **Dispatch.** For each set of replicas the gateway takes the one that should finish first. That needs no cutting of keys and no extra task, so it replaces patches and stand-ins.
   A hedge is the same task on a mirror, which is warm because it serves a third of the region's traffic. A window goes to one worker.
4. **Repair.** A dead worker's shards go to a spare in its zone, or else to the neighbouring regions' workers in that zone, two or three each. They copy whole files,
   half from each mirror, so the bytes written are the bytes lost. A new or returning worker takes them back, and the layout is the fresh one again.
   When a whole zone is lost nothing is rebuilt, but for a shard on its last replica.
5. **Growth and drift.** Gain and loss move whole shards between regions, and split one that has doubled. Only a split rewrites rows.
6. **Rims.** A worker pulls the rim of a neighbour's segment once, and keeps it as derived data. Later changes next door reach it with the table's change log.

There are 133 sets of replicas. Two dead workers share a tile in 0.5% of cases (399 of 79,401 pairs). With halos a worker shares tiles with at least its nine or so takers, which makes that over 2%.

**What it costs.** All three of a worker's shares are hot. A share is about 365 MB of segments and 34 MB of join indexes, so three fit in 4 GiB, but derived data
must be bounded for three. A task must handle twelve segments of each table for about the price of one; today it cannot.

## The order of building, and what would overturn this

Rims come first, on today's layout, where they can be checked by the count of tasks. Then shards with the new segments, and then groups with their dispatch, in one change that deletes
`ReplicaPlacer`'s halos, `Patches` and `PatchAssignment`. Frames gain by themselves on any layout. A tree of merges is worth trying only if a gateway still spends over 10 ms on 133 answers.

Measure mirrors against halos on one machine, with a production share, by CPU for a query and tasks for a worker. Keep halos if a task's fixed cost is by then
under a fifth of its work, or if three hot shares do not fit. Take six shards if twelve cost a task over a tenth more than one.


## What was built

Mirrors replaced halos in 22e3b3d1, whose parent has `ReplicaPlacer`. `MirrorGroups` and `FailureDomains` have the rules. Four things differ from the design.

- **Spares, not groups of four or five.** On paper, a worker that leaves a group of four to fill a hole costs three shares: its own copy, its old shards, and the shrinking of its old region.
  So all regions are equal, and a worker that is left over stands in for mirrors of several groups. With a full share it would still cost exactly twice the lost weight. In a large cluster it
  holds half a share and reads two thirds of that. The price is more sets of replicas: 21 for 32 workers, where 30 have 10.
- **Groups are not stored.** They are the heaviest disjoint sets of replicas, which also works for a layout with halos, after an urgent repair, and after half a move. Two spares can outweigh
  the mirrors beside them and be taken for mirrors. One more small move then follows; in the tests it never took two.
- **Files are not cut at shards.** A taker fetches the moved keys, so a task does not pay for twelve segments of each table.
- **A shard is also halved** when whole ones cannot bring its region under 1.07 of the mean.

### Counts

These are plans for one sample of Atlas (scale 0.08, seed 7). *Copied* is weight, over the least that the change needs. *Cut* is the shapes of a second sample that a worker at their start
does not hold whole, over those of a fresh layout. Losses are ten random pairs. The rows with three zones predate the floor of 0.7 that is described below.

| change | copied: mean (worst) | cut |
|---|--:|--:|
| lose 2 of 32, one domain | 1.43 (1.50) | the regions stay |
| drain 2 of 32, one after the other | 1.45 (1.48) | the regions stay |
| lose 2 of 32, three zones | 1.57 (2.04) | |
| lose 2 of 31; of 33 | 1.73 (2.07); 1.82 (2.17) | |
| grow 24 to 30; 36 to 45; 48 to 60, three zones | 1.20; 1.15; 1.09 | 1.08; 1.24; 1.17 |
| grow 32 to 40, one domain; three zones | 1.37; 1.32 | 1.25; 1.35 |
| 60 random single steps near 33, three zones, by twenties | 1.59, 1.41, 1.38 (running mean) | 1.23, 1.16, 1.39 |

So **a changed cluster is not quite as compact as a fresh one.** It has as many groups, but a border of whole shards is a staircase. Only the fresh placement at 1.5 times the cut bounds that.

| tried | result |
|---|---|
| Choosing a new region's place with three times the price on its inner ties | Kept. On the seen sample the cut of five growths fell from 1.20 to 1.64 to 1.10 to 1.48, at about the same copying |
| A price of 0.2 for moving a shard, in place of 0.5 | Dropped. I expected tidier regions. The 60 steps copied 1.85 in place of 1.44, and cut no less |
| Reinserting single tiles after the shards have moved | Dropped. The cut was 1.13 to 1.29 for the growths and 1.14 to 1.38 for the steps, which is too little gain for shards that do not last |
| Half the price on the giver's load while a region is carved | Dropped. Growth from 32 to 40 copied 1.6 |
| Counting a shard on two spares for a third of its weight | With three zones the remaining mirror came to hold 1.8 regions. It now counts for 0.7 there, and the busiest reader reached 1.13 with uneven zones |

The step that completes a group is dear: 32 to 33 workers copied 6.8 shares on the tests' data, since three workers start afresh and the neighbours are levelled.

### The last replica

Two dead workers that shared a tile stopped all loads for 97 s. With `UrgentRepair` the longest gap was 4.4 s with halos and 4.7 s with mirrors, in one run each of six workers with little data.
It copies before it changes the layout, because an acknowledged load may lie on the two dead workers alone. A large cluster will take longer: the controller asks 400 workers only every 10 s,
and each taker then copies a few shards.

### Not measured

Mirrors and halos were not timed against each other on one build, by CPU for a query. Nor were the bytes that a repair writes on a cluster, or the waits during one. The rebuild's 64 MiB a second is half a gigabit link, and not a tuned figure.

## What a change copied in release 0.3

These are counts of weight in the plans for a sample of Atlas, not bytes on a cluster. `ShardMovesTest` checks such counts on other data.

| change | weight copied |
|---|---|
| a worker is replaced by a new one in its domain | what it held |
| 2 of 32 workers are lost or drained | 1.5 times what they held; about twice if that leaves the zones uneven |
| growth by a quarter | 1.1 to 1.4 times the new workers' share |
| one more worker, which completes a group with two spares | up to 7 times its share |

A changed cluster always has as many groups as a fresh one. Its regions are made of whole shards, so they cut 1.1 to 1.4 times as many shapes.

The rule of `FailureDomains` gave these spreads:

| workers in each domain | domains of a tile, at least | the fullest worker over the mean, about |
|---|--:|--:|
| 4, 4, 4 | 3 | 1 |
| 3, 3, 2 | 3 | 1.33 |
| 2, 2, 1 | 3 | 1.67 |
| 4, 4, 1 | 2 | 1 |
| 8, 1 | 1 | 1 |

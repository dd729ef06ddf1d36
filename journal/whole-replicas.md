# A load counts only whole replicas

## The problem

The review of 7e613a31 saw a load acknowledged while its tiles had one healthy replica. With C down, load 1 went to A and B. B died, C returned, and load 2 went to A and C.
Each load had two copies, but only A had the table. Had A died then, acknowledged rows would have been unreadable until A or B came back, and lost for good if neither did.
`healthy_replicas`, a repair and a cutover all counted whole replicas. Only the quorum counted single loads.

## The rule

A replica counts for a load in a tile if it has synced all the load's parts there, and has answered a probe that shows every committed change of that tile.
Each worker that gets rows is therefore probed, and one that is behind is asked again four times a second. The load waits for the repair for up to 18 s, and then fails with 58000, naming the replicas that are behind.
If all the tile's replicas answer and their probes show the copy advancing, it waits for up to an hour. The first version lacked that, and so brought back [the refusals while a single worker gets a second](bugs/loads-while-a-second-worker-joins.md), for tables too large to copy in 18 s.

| option | verdict |
|---|---|
| Keep the weaker rule, and document it. | This was the first answer. It lost because one further crash made acknowledged rows unreadable. |
| Demand the committed rows only at the load's own keys. | A feed's loads are single points, so a replica would nearly always pass, whatever it had missed. |
| Demand them of every replica that a load needs during a joint cutover. | A new replica gets loads before it has the older rows, precisely so that loads need not wait. So it must still sync the load, and two of the *old* replicas must be whole. |
| Exempt a cluster's second worker while it gets its first copy. | The gateway cannot tell that worker from one that lost its disk, and the tile has one copy in either case. |
| Probe again at the commit point. | Under a feed the head always moves first. The probe therefore covers what had committed when it was sent. |

Two loads that commit at the same moment can thus still each miss another replica. That takes two faults at once, and the two replicas then complete each other.

**A wrong guess.** The stricter rule was expected to stop loads during every move, which is why it was first left unbuilt. It stops none, once the old replicas are told from the new.

## Tests

`ReplicaTallyTest` has a replica with a gap elsewhere in the tile, and a shared tile. The simulation's referee demands two replicas with the load and all that the load's snapshot had.
Without the fix both unit tests failed, and the simulation failed at seed 1. `QuorumWriterTest` checks how long a load waits. An independent reading found that `system.append` gave up after 8 s; it now waits like any load.

## Cost

- While one replica of a tile is away and another is catching up, loads into that tile wait, and fail after 18 s. All loads wait while a cluster of one worker copies its rows to a second.
- A small load's call to a worker now always carries the tables' abridged logs; before, about a third of the calls did. A bulk load makes one more call to those workers. That was not timed.

# Replicas that had missed different loads could not repair each other

**Mended.** The simulation's seed 1326 never became tidy, after a change to epochs had shifted its random draws. No worker held one key, although the disks together had every row.

One replica had missed version 17, another version 22, and the third had lost both. Each load had been on two disks, as promised. But a peer gave a gap only if it had all of it,
and a checkpoint likewise takes all of a gap or nothing. So neither survivor could give or take anything, and the tile stayed unreadable for good.

| option | verdict |
|---|---|
| fetch the missing loads' own parts | not built: a part may already be in a layer, and an appended table's rows are in layers of their own |
| ask for one change at a time | not built: a replica that was down for a minute would make a thousand layers |
| always let a peer give the beginning of a gap | not built: any peer that is behind has one, so ordinary moves would copy in more pieces |
| **the longest beginning, only after all peers and the salvage have failed** | built |

The replica whose unbroken history is longer extends the other's, which then reaches further, and so on in turn. That takes a round of repair for each pair of holes.
`SegmentFetchTest` has two replicas with alternate loads.

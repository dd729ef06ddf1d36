# What the hard cases changed

[hard-case-runs.md](hard-case-runs.md) has the cases and the final figures. The machine was
shared and overloaded throughout. Giants and blow-up met their targets as they were.

**Skew.** The median join's busiest worker had 1.43, 1.49, 1.57 and 1.58 times the mean CPU after
the four loads, though weights were level. A worker's CPU followed the weight that it read of the hot
coordinate, whose points have four partners each: that went from 10,000 to 148,000, and CPU from 405
to 925 ms. Anchors spread the slices, but do not keep them even.

| option | |
|---|---|
| correct weights by measured CPU | not built: the first query is still uneven, and the next may have other partners |
| deal the slices evenly, and let gain and loss move only the other tiles (`DealtSlices`) | 1.37, 1.36, 1.27, 1.30; again 1.36, 1.32, 1.32, 1.27 |

Dealing makes every worker hold the shapes at that coordinate, so it is only for one with an eighth
of all the weight. Added up over 50 joins the busiest has 1.09 to 1.19, so much of what is left in a
single join is probably the machine. A quiet machine confirmed that: the median warm join had 1.14 to 1.23,
and 1.19 to 1.26 in a second run, during which the host withheld four times as much CPU.

The first joins after a load have 1.3 to 2.0, once 2.7. In a smaller run a later load made them cost up to twelve times a
warm one, and the cost rose again after each compaction, so this is the building of indexes for rows
that have moved or merged, which no weight foresees. Handing a straggler's remaining keys to other
replicas might level it, but would have them build the same indexes; it was not tried.

**Stopping.** A chain went on for 2.4 s after a cancel, a disconnect or a timeout. Nothing checked
for cancellation while a branch's lists were multiplied out and tested. `PairJoin` now checks for
each slice, and paces a costly condition: 42 to 206 ms. Before that change, 32 workers at a load of
210 took up to 3.7 s, and over a second in four of the five joins; that run was not repeated.
On a quiet machine 32 workers now stop within 202 ms.

**A giant in a predicate about its whole.** `ST_Contains` of a million vertices with 20,000 parcels took
11 s and 15 to 21 s of CPU on 16 workers each time, and the benchmark did not end in 90 s on 32: every
task had JTS index the giant again. Now `Stance` says from the outlines whether a small shape is clearly
inside or astride, and JTS gets only pairs with a vertex on or very near an edge. On six workers the
same join then took 1.1 s, 5.6 s and 0.2 s, of which only the second fetched the giant, and roads
crossing countries fell from 20 s of CPU to 1.

# Placement: R* splits, then gain against loss

*The figures here are for one region a worker, weighed by rows. [Equal work](equal-work.md) has the later ones.*

**Problem.** Every worker needs equal work, and a shape should lie on one worker. The target: at 400
and 1,000 workers the busiest is within 1.05 of the mean, and fewer shapes of each table lie on
several workers than with ranges of the Hilbert curve.

## What was taken from the R*-tree

I read summaries of Beckmann et al. (1990), not the paper: choose the subtree whose box gains least
overlap, then least area; split along the axis of least margin; on overflow take entries out and let
them choose again. Here a worker is a subtree and a tile an entry.

- `RStarSplit` is the split, from the top down, with whole shares of weight on each side. It picks the
  cut by margin alone, since disjoint tiles leave almost no overlap to compare.
- `GainLoss` is the choice of subtree and the reinsertion: colocated work gained, less load, overlap,
  spread and bytes moved.
- `Levelling` is ours. The load term is a weak slope, so I expected reinsertion to stall before a new
  worker had its share (reasoned, not measured). Excess is pushed along the shortest path of
  neighbours instead. `Placement` computes both the amended and a fresh layout, and takes the cheaper.

## Figures

`./geoquilt bench placement`: Atlas at scale 1, seed 1, every worker on its own host, the same tiles in
each column. The layout is made from one half of a sample, and shapes are counted in the other half, so
it gets no credit for remembering shapes. Hot coordinates and giants are included. The Hilbert ranges
are copied to the next two workers on the curve. Only the times depend on the machine, which was shared.

400 workers, 57,001 tiles, placed in 4.7 s:

| | random | Hilbert ranges | gain-loss |
|---|--:|--:|--:|
| busiest / mean, replica 1 | 1.263 | 1.010 | 1.030 |
| busiest / mean, replica 1, unseen rows | 1.264 | 1.025 | 1.037 |
| busiest / mean, replicas 2 and 3 | 1.188 | 1.005 | 1.048 |
| busiest / mean, all replicas | 1.188 | 1.003 | 1.022 |
| reserves on several workers, replica 1 | 15.186% | 2.495% | 2.119% |
| reserves on several workers, replica 2 | 15.194% | 2.495% | 5.321% |
| reserves on several workers, replica 3 | 15.199% | 2.495% | 6.767% |
| reserves that their reader does not hold whole | 15.119% | 1.664% | 0.079% |
| burns on several workers, replica 1 | 16.441% | 1.605% | 0.779% |
| burns on several workers, replica 2 | 16.454% | 1.605% | 3.969% |
| burns on several workers, replica 3 | 16.450% | 1.605% | 4.950% |
| burns that their reader does not hold whole | 16.401% | 1.059% | 0.010% |
| parcels on several workers, replica 1 | 6.139% | 0.757% | 0.628% |
| parcels on several workers, replica 2 | 6.140% | 0.757% | 1.653% |
| parcels on several workers, replica 3 | 6.141% | 0.757% | 2.222% |
| parcels that their reader does not hold whole | 6.107% | 0.481% | 0.003% |
| one dead: workers that take over its tiles, mean | 117.2 | 2.0 | 9.2 |
| one dead: busiest / mean, worst | 1.080 | 1.143 | 1.080 |
| one hot region: greatest part on one worker, mean | 1.5% | 35.7% | 7.5% |

1,000 workers, 141,472 tiles, placed in 11.9 s:

| | random | Hilbert ranges | gain-loss |
|---|--:|--:|--:|
| busiest / mean, replica 1 | 1.271 | 1.013 | 1.030 |
| busiest / mean, replica 1, unseen rows | 1.278 | 1.022 | 1.044 |
| busiest / mean, replicas 2 and 3 | 1.251 | 1.006 | 1.072 |
| busiest / mean, all replicas | 1.152 | 1.004 | 1.049 |
| reserves on several workers, replica 1 | 26.397% | 3.837% | 3.122% |
| reserves on several workers, replica 2 | 26.391% | 3.837% | 8.177% |
| reserves on several workers, replica 3 | 26.388% | 3.837% | 10.505% |
| reserves that their reader does not hold whole | 26.350% | 2.563% | 0.172% |
| burns on several workers, replica 1 | 27.807% | 2.547% | 1.331% |
| burns on several workers, replica 2 | 27.806% | 2.547% | 6.335% |
| burns on several workers, replica 3 | 27.803% | 2.547% | 8.837% |
| burns that their reader does not hold whole | 27.762% | 1.667% | 0.021% |
| parcels on several workers, replica 1 | 10.038% | 1.195% | 1.057% |
| parcels on several workers, replica 2 | 10.036% | 1.195% | 2.661% |
| parcels on several workers, replica 3 | 10.035% | 1.195% | 3.526% |
| parcels that their reader does not hold whole | 10.019% | 0.779% | 0.004% |
| one dead: workers that take over its tiles, mean | 131.5 | 2.0 | 10.8 |
| one dead: busiest / mean, worst | 1.080 | 1.147 | 1.080 |
| one hot region: greatest part on one worker, mean | 1.4% | 35.7% | 7.4% |

One more worker copies 0.61 and 0.63 times its share. On a real cluster with Atlas at 0.0025, going
from 8 to 9 workers copied 0.87 times the share; the new worker read a full share but stored only 0.65
of the mean, since nobody else was then more than 5% above it.

Hilbert ranges balance better (1.01), because reinsertion spends the 3% that it is allowed. Replicas 2
and 3 are *less* colocated than Hilbert's on purpose: see [replicas.md](replicas.md). The 1.080 with one
dead is the point at which `ReplicaChoice` stops passing work on, not a limit of the layout.

## Settings that were tried

100 workers, Atlas at 0.25, shapes on several first replicas, one run each. Commit 72f8fb1 has these as
system properties. A shape then weighed 16 points, and the sample was smaller.

| setting | busiest | parcels | burns | reserves |
|---|--:|--:|--:|--:|
| Hilbert ranges | 1.008 | 0.725% | 1.670% | 2.571% |
| R* splits alone | 1.007 | 0.581% | 1.857% | 2.088% |
| with reinsertion; plain borders tie as much as sampled shapes | 1.029 | 0.655% | 0.594% | 2.104% |
| borders tie 1/4 as much | 1.024 | 0.831% | 0.520% | 2.424% |
| borders tie 4 times as much | 1.023 | 0.594% | 1.002% | 2.035% |
| no overlap and spread terms | 1.028 | 0.723% | 0.605% | 2.128% |
| those terms 4 times as strong | 1.025 | 0.629% | 0.645% | 2.011% |
| load term 1 instead of 4 | 1.029 | 0.631% | 0.633% | 2.083% |
| splits as uneven as 1 to 4 | 1.028 | 0.643% | 0.732% | 2.205% |

R* splits alone lose to Hilbert on burns. Reinsertion that leans on the sampled shapes loses on parcels:
it bends borders around the shapes that it saw, and longer borders cut more of the rest. So borders
themselves are ties, at twice the weight of the shapes, between the two best rows. Reinsertion earns its
place on clustered shapes (the fire zones) and costs a little on even ones.

## What went wrong

- The first `Levelling` scored a worker's whole border again for each tile that it moved. The placement
  tests took 52 s; moving the best quarter of a border at a time brought them to about 4 s.
- With one sample of 16,384 sightings a worker, the unseen half gave 1.071 at 1,000 workers. Hilbert
  ranges gave 1.053 where they planned 1.013, so most of that was sampling noise. The benchmark now draws
  twice as many rows, in four loads. A running cluster does not depend on that luck: it weighs every
  n-th row of sorted segments, and places again above 1.06.

## Weight is not yet work

A full join of 6 million points with 90,000 parcels, on 32 workers; 40% of the points in three moving hot
spots, and a third on one corner of four parcels. Weights were within 1.03 in the first run. CPU time of
the busiest worker over the mean, summed over 20 warm runs, on a machine with a load of 60 to 90 on 32
cores, where the busiest worker was a different one almost each time:

| | busiest / mean |
|---|--:|
| slices of the hot coordinate kept together, on 8 workers | 1.29 |
| slices thinned out over all (`HotCoordinates`) | 1.39, 1.30, 1.30 |
| and a shape weighs 32 points and its vertices, not 16 | 1.19, 1.16, 1.32 |

Thinning did not show in that figure. I kept it for the groups behind it: before, the workers with only
slices took 53 to 59 ms and those with only a hot spot 29 to 38, against a mean of 46; afterwards the
heaviest group, those with many parcels, took about 46 against 41. That group gave the new weight of a
shape. It is fitted to this one join. Single runs were between 1.23 and 1.61, so the target of 1.25 is
**not shown**, and wants a quiet machine. Correcting weights by measured CPU time is not built.

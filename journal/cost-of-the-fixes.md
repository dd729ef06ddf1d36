# What the fixes cost

Release 0.3 (7e613a31) and b66e18e1 ran by turns, three times each, on an otherwise idle AMD EPYC with 32 cores. Each run made a new cluster of six workers, with three threads and 3 GiB each.
It loaded Atlas at scale 0.005 with seed 4177, and saved the join of all 20 million sightings with their parcels. It then ran the mix for 20 s after 15 s of warming, and Peak for 25 s with `--rate 50 --feed 200`.

| | release 0.3 | with the fixes |
|---|--:|--:|
| the bulk load, in seconds | 33.8, 22.5, 22.3 | 21.7, 22.3, 22.1 |
| saving the join, in seconds | 7.1, 6.0, 5.9 | 15.2, 15.7, 15.6 |
| the workers' CPU for a query of the mix, in ms | 6.1, 5.7, 5.5 | 5.4, 5.5, 5.5 |
| Peak: the p99 of a viewport, in ms | 74, 67, 60 | 54, 61, 56 |
| of the other queries | 140, 149, 163 | 166, 213, 125 |
| of the feed's loads | 898, 784, 595 | 799, 765, 699 |
| of corrections | 907, 857, 633 | 753, 835, 790 |

Saving a join takes 2.6 times as long, because [its rows are sorted](bugs/load-order-reveals-hidden-places.md). The new locks and snapshots cost this feed less than the runs differ. No request failed, and no checked answer or write was wrong.
The first run of release 0.3 waited most for its host's processors. The mix's rate was not recorded, and the feed was not driven to its limit, so a lower ceiling at the gateways would not show here.

## After every INSERT took a table lock

5756d7e3 ran by turns with release 0.3 on the same kind of machine and cluster, with seed 5309. The mix ran for 15 s after 12 s of warming, and Peak for 20 s.

| | release 0.3 | 5756d7e3 |
|---|--:|--:|
| the bulk load, in seconds | 35, 22, 23 | 25, 24, 25 |
| the mix, in queries a second | 1,366, 1,808, 1,860 | 1,640, 1,859, 1,814 |
| Peak: the p99 of a viewport, in ms | 169, 74, 61 | 92, 63, 49 |
| of the other queries | 233, 190, 192 | 194, 190, 174 |
| of the feed's loads | 909, 510, 668 | 698, 648, 504 |
| of corrections | 741, 356, 583 | 494, 474, 354 |

The first run of release 0.3 again waited most for its host. Without it, the load takes about a tenth longer, and the rest differs less than the runs do. No request failed, and no checked answer or write was wrong.

## One worker

`bench/one-worker --seed 6121 --traffic-seed 7703` ran by turns for release 0.3 and 91ec5abb, on an otherwise idle AMD EPYC. All answers were equal.

| | release 0.3 | 91ec5abb |
|---|--:|--:|
| the mix, in queries a second | 521, 455, 499 | 496, 488, 493 |
| with a late load every 2 s | 375, 297, 321 | 353, 317, 337 |
| the held-out joins' geometric mean, in ms | 5.0, 5.7, 4.8 | 4.3, 5.0, 3.9 |

The fixes cost a worker less than the runs differ. Before release 0.3, with the seeds 8317 and 9611, release 0.2 gave 100 to 120, 67 to 90, and 16.0 to 18.6 ms.
The build beside it then gave 492 to 556, 406 to 432, and 4.5 to 5.0 ms, and the last runs of release 0.3 gave 5.5 times the mix of 0.2.

## After exports were sorted

bd6a6e5b ran by turns with release 0.3 on six workers as above, with seed 8053. The copy sent 5 million sightings to one client. The mix ran for 12 s after 10 s of warming, and Peak for 15 s.

| | release 0.3 | bd6a6e5b |
|---|--:|--:|
| the time that the machine's processors waited for its host, in seconds | 231, 1, 71 | 519, 0, 139 |
| the bulk load, in seconds | 33, 23, 23 | 46, 23, 34 |
| `COPY TO`, in seconds | 3.5, 3.9, 4.0 | 6.9, 3.5, 4.2 |
| the mix, in queries a second | 665, 1,642, 1,192 | 790, 1,790, 1,245 |
| Peak: the p99 of a viewport, in ms | 104, 81, 93 | 81, 85, 68 |
| of the other queries | 207, 171, 205 | 123, 179, 188 |
| of the feed's loads | 1,887, 548, 944 | 1,408, 764, 997 |
| of corrections | 1,163, 487, 784 | 1,223, 539, 910 |

The host was busy in the first and third turn, and more so for the newer build, so these runs say little. In the quiet turn only the feed was clearly slower. No request failed, and no checked answer or write was wrong.

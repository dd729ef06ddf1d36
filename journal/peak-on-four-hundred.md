# Peak on 400 machines, on a new seed

**Problem.** [The last runs](four-hundred-machines.md) missed every target for speed, were mended with their seed in view, and had no answer checked independently.
One machine cannot hold 400 production shares, and the hot regions and the cost of an epoch did not show on 60. So one more run, on seed 91207, which nobody has looked at, asks these questions.

1. Are sampled answers of all ten kinds right at full size, under Peak and under faults? Is every write there exactly once, also at the full rate?
2. Does the bulk load still finish within 15 minutes, and how long is the cluster cold after it?
3. Do 40 analysts get 400 queries a second, with a p99 of 0.3 s and 0.05 s for `viewport`? Was the last p99 of `viewport`, 0.51 s, the client's doing?
4. How many tasks does each kind of query make, and how far is the busiest worker from the mean?
5. What fraction of Peak does the cluster carry, also when a server is destroyed and repaired, the leader is lost, or a zone is cut off?
6. Is each question of Fieldwork answered within 90 s, and half of them within 9?
7. Does the throughput hold with 400 analysts?
8. Does a late load take 3 s, and a load of the feed 0.25 s, when nothing else runs?

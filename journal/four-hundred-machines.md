# The redesign on 400 machines

**Problem.** Storage, placement, the calls between nodes and the commit have been redesigned, and none of it has run on more than 32 workers.
One machine of 32 cores cannot hold 400 production shares, so only a cluster of that size can answer these questions.

1. Does a bulk load of 4 billion rows onto 133 groups of mirrors finish within 15 minutes, evenly, and with every tile in three zones?
2. Do 40 analysts get 400 queries a second, with a p99 of 0.3 s and 0.05 s for `viewport`? How long is the cluster cold? Is the limit at the workers or the gateways?
3. What does each kind of query cost in CPU, tasks and bytes at 133 regions, and how even is it?
4. Does the throughput hold with 400 analysts?
5. Does a late load of 4 million rows, which reaches every worker, take 3 s? Does one committer carry 200 small loads a second to 400 workers?
6. How much of Peak does the cluster carry, also when a server is destroyed and repaired, the leader is lost, or a zone is cut off?
7. What grows with the cluster in the catalog, the membership and the controller?
8. Is each question of Fieldwork answered within 90 s, and half of them within 9?

The first run was held back by one hot region, and by commits that read all members again. Neither shows below a few hundred workers, and both hid the rest.
So a second run asks questions 2 to 6 again, on the same rows, after the mends.

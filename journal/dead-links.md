# Repair when some link is always dead

**Problem.** On [400 machines](scale-of-earlier-releases.md), 6 to 52 workers at a time had silent links. The controller had none to
one worker, which kept its session with the catalog. So it was neither repaired nor given up, and `system.rebalance()` never
returned. And moving a dead worker's tiles took 6 minutes, against 161 s among 10 workers, patience included.
No log of that run was kept, so the causes below come from the code, and each was then shown by a test or a count.

## Going round

- *Give up whoever the controller cannot reach.* One dead link would move a worker's whole share, each election would pick
  other victims, and it does nothing for a worker that cannot reach the two peers that have its rows. Not built.
- *Let workers fetch their orders from the catalog.* Everyone reaches that, but the inventories would have to pass through it
  too, and it still leaves the links between workers. Not built.
- **Relay** (`Routes`). A short question goes directly, and after two seconds also through three workers drawn at random. The
  longer calls that follow take the way that answered first. The controller's calls, copies between workers and a gateway's
  `rebalance` use it. Queries and loads do not: they have other replicas.

A worker that no route reaches now counts as down, and is given up after the same patience. Without the relays and that rule, both tests in
`DeadLinksTest` fail, and so does the simulation at seed 3; one seed in eight now ends with such a worker. The relays themselves are not simulated.

A worker that answers, but can fetch from nobody even through a relay, was not covered at first. It is now
[repaired around](bugs/worker-whose-reads-fail.md).

## Why a move was slow

My first guess was that placement moved far too much. It does not. Atlas's sample, placed and then placed again from a fresh sample without one worker:

| workers | tiles | copied, in workers' shares | workers that fetch | most fetched by one | workers that lose a tile |
|--:|--:|--:|--:|--:|--:|
| 10 | 1,549 | 0.99 | 9 | 0.14 | 9 |
| 50 | 8,122 | 1.33 | 49 | 0.10 | 48 |
| 400 | 56,650 | 3.26 | 280 | 0.14 | 375 |

Planning took under 5 s. But the last column matters, and so did five other things:

1. **Nearly every worker then rewrote all its rows** to drop a tile or two, unthrottled, and lost its join indexes. A part of over 16 MiB on a worker
   now keeps a surplus of up to a sixteenth (`Surplus`), and a rewrite gives way to queries. Both limits are reasoned.
2. **The next move waited for that**, on the controller's thread. It no longer does; a move voids older orders anyway.
3. **One worker that failed its survey cancelled the move**, after up to 30 s, which among 400 is likely. Its share is now asked of another replica.
4. **The patience began again with each election.** The controller had been destroyed 40 s after the worker. Every coordinator now keeps count.
   With that same sequence on 9 workers, three replicas were back 107 s after the worker died.
5. **Loads gave way for two seconds**, and a round of catching up can take longer. With rounds of 2.5 s and steady loads, a move lost
   all six (`SlowWorkersTest`). The claim now grows with the cluster, and doubles with each lost round, up to 16 s.
6. **A worker fetched its parts one by one**, and waited for a dead peer again for each. The black-box check found that: on starved cores, a drain of
   six small workers took 116 s, and `system.reserve` waited behind such moves for over three minutes. A worker now fetches three parts at a time, and `reserve` goes on after two minutes.
   With 100 small tables on 6 workers, three drains took 4.1 to 5.9 s against 11.8 to 15.3, one run after the other on an overloaded machine.

A fresh sample alone moves 1.7 shares at 400 workers, when a placement is made. That is not mended.

# Choosing among mirrors, and going round sick ones

The rules for cutting a region have since been replaced by [routing in milliseconds](routing-by-milliseconds.md).

**Problem.** With [replica groups](replica-groups.md), any of three workers can answer for a region. Patches, which moved single tiles between neighbours, no longer fitted.
A sick worker cost 4 to 22 s, because every node found it out alone, after a second or more. A restarted worker got its whole share at once.

## One mirror, or all three

The design said: always the one mirror that should finish first. That leaves two thirds of the cores idle when a large query runs alone.
So a region is cut among its mirrors unless they are *contended*, which a worker says when over four queries a second have found its cores taken.
A worker's momentary backlog would not do, since at half load it is 0 half the time. Nor would a gateway's own count of queries, since it cannot see the other gateways'.

A backlog used to be the last report plus all that was sent since. Among mirrors that is wrong: a worker that reports a long queue gets no tasks, and so sends no better news.
It is now this node's own unfinished tasks, which it knows exactly, plus the rest of the last report, which fades in 200 ms.

A window passed a worker's queue only after it had waited 200 ms. Letting windows always go first would let a flood of them starve wide queries. So they have an express lane with at most half of the time.

## Sick workers

- Silence counts after 200 ms, not 1 s. It must be seen twice, 20 ms apart, since the node that judges may itself have been paused.
- A gateway's word about a worker makes others avoid and hedge it, but leaves it usable. Otherwise a gateway that is cut from half the cluster would stop everybody's questions to that half.
- A dead link is reported by both its ends. So only a worker with two dead links to usable workers counts as isolated.
- Hedges for lateness have a budget. An [earlier rule](stragglers.md) without one made 20 extra attempts for a query on an overloaded machine.

Six workers, three coordinators and two gateways ran on four cores, at a load average of 30 to 40 on 32. Three analysts ran the mix at scale 0.00025, beside two writers, and every answer was checked.
The table has the longest wait of a query in seconds, for each time that the fault was made. Without a fault it was 0.1 to 0.3. No statement failed.

| fault | halos, before the two changes below |
|---|---|
| a worker killed | 0.15 |
| paused | 0.66, 0.93 |
| stopped for 90 ms in every 100 | 0.80, 0.31, at half the rate |
| cut from the other workers | 0.55, 0.89 |
| started again | 0.38 |
| ZooKeeper's leader paused | 2.8, 4.2, 2.5 |
| a follower paused | 3.6 |

**Wrong guess.** I thought that a worker's own measure of its speed would find the one that keeps stopping. Its tasks were so short that the stops mostly fell between them. A gateway now measures
how much longer a call took than its worker had it. The whole time of a task would not do, since a worker that had only windows would look fast.
The second change is that a worker hedges its open questions to a peer as soon as a gateway names that peer. At first it only chose others for new questions.

## A paused coordinator

ZooKeeper's followers waited 4 s for a silent leader, and its client waits two thirds of the session, 6.7 s, for a silent server. A shorter session would show workers as down after every long collection.
A time limit on requests would turn slow commits into doubtful ones. So followers were made to wait 1.5 s, which was [taken back](bugs/slow-sync-costs-the-quorum.md), and a client whose requests stall knocks at every server: a live one hangs up at once, and a paused one does not.
The client then sleeps for up to a second before it connects again, which cannot be configured. Without TLS, closing its socket did not wake its thread, which probably explains the 4.2 and 3.6 s; it is now sent a request as well.

## Cold workers

A worker's handicap starts at 16, and halves every 7.5 s. Warmth by tasks done was rejected: after a restart of all, the first worker to get ahead would draw all its mirrors' work.
The clock starts when the store has grown by half, which covers restarts, new workers and bulk loads with one rule. A gateway has no slow start, since clients choose it. It only warms its planner up before it listens.

**A rolling restart under 40 analysts still misses its limit**, which is five times the usual longest wait. All nodes shared four cores with builds and tests, on a layout with halos. No answer was wrong.

| longest wait in seconds, one run each | usual | while workers and coordinators restart | while gateways do |
|---|--:|--:|--:|
| a gateway listens at once | 1.25 | 4.9 | 13.3 |
| it warms up first (load average 100) | 1.18 | 7.4 | 4.9 |

The rate stayed above a fifth of the usual, where it used to fall to a tenth. A gateway's start took 25 to 30 s there, in place of 9. The 7.4 s came just after the last worker's return, when no worker
had run for more than two minutes, so there was hardly a warm mirror to go to. A cache of compiled profiles that survives restarts is the next thing to try.

## The cost of looking

Under overload, looking for stragglers took an eighth of a gateway, since each waiting query built several sets every 25 ms. The usual look is now one pass, and it is made less often when tasks take long.
Neither this nor the two changes for sick workers has been measured since.

# A mirror that returns must help soon, and do no harm

**Problem.** On 96 machines the full Peak held with workers 43% idle. But a group with two mirrors has hardly any time to spare, so what counts in a fault is how soon the third helps again.

## What the machines showed, at 3ff2fc71

| | the waits | what the workers' logs and `/proc` say |
|---|---|---|
| A worker came back with an empty disk | 4 to 6 s, for 25 s | It never asked to be spared, since only a worker with rows did. It was sent tasks for the whole repair, which waited there for up to 5 s and were then answered as *missing*. Its copy got a tenth of its core, and it took its first real tasks cold. |
| A zone came back after a loss of power | 2 to 5 s, for 85 s | Its workers were ready after 25 s. Then most began the [dress rehearsal](dress-rehearsal.md), for 55 to 90 s. One got under 10 s of real tasks in 50 s, while both its mirrors had no idle time. |

The second is a circle. The rehearsal gives way to real tasks, but it makes the worker look slow, so the gateways send few.

## What changed

- An empty worker to which the layout gives many rows asks to be spared from before it joins. When it has its rows, it builds its indexes and replays its mirrors' tasks like any other. The wait for rows has a limit of its own, ten minutes.
- A worker whose mirrors have tasks to replay does not rehearse. Its paths for writing then stay cold until they are used.

One of three workers was wiped under 40 queries and 10 loads a second, once with each build, on a busy machine. The gateway logged 25 tasks that were lost to it before, and none now. It was ready after 29 s. Four answers and all writes of each run were checked.
That cluster had time to spare, so its waits show nothing. The new run had one stall of 2 s, in loads too, half a minute later, whose cause was not sought. **Neither change has been timed under Peak.**

## What is left

- The compilers take 30 to 40% of a returning worker's core for over a minute, even with the ahead-of-time cache. Its first 25 s go to reading indexes and to 12 to 70 replayed tasks.
- With one mirror of three, a group cannot carry Peak, and every wide query waits for it. That was the 10 to 16 s when a zone was cut off while the rebuilt worker was still cold.
- In the first 15 s after a bulk load, waits were 4 to 8 s. Each worker then builds the rollups and rims of queries that nobody could guess, and passes three times its usual packets until the rims exist. Nothing was changed for that.

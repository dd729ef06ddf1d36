# An overloaded region is relieved within seconds

**Problem.** On 96 machines Peak collapsed from its first seconds. One group of mirrors was last in 90% of the slow queries and had no idle time, while the median worker was half idle.
The [first move by measured work](measured-work.md) came after about 180 s, and did not end the collapse.

## What the machines showed

These are parts of a core, in 50 s of the first two minutes.

| | idle | the JVM | the tunnel | taken by the host |
|---|--:|--:|--:|--:|
| the three hot mirrors | 0 | 50 to 65% | 10 to 12% | 14 to 25% |
| the median worker | 45% | about 37% | 5% | about 4% |

- **CPU time hid the overload.** The hot mirrors' tasks used 0.27 to 0.44 of a core against a mean of 0.15, so their debt grew by about 0.15 a second. Calls, the collector, the compiler and the host had the rest.
- **They also sent twice the messages,** mostly remote probes after loads of burns.
- **The move was slow.** A busy giver copies for a third of the time, and then shares its core with a task, so its copies had 2 to 6% of the core for over a minute.

## What changed

| | before | now |
|---|---|---|
| utilisation | the tasks' CPU time | the time for which a core has a task, which is 1 whenever tasks always wait |
| hot | above 1.1 times the mean, and 0.2 | above 1.15 times the mean, and 0.3, since that measure is larger and noisier |
| the delay | 90 s | 15 s if all of a set's replicas have over four tasks waiting for each core, and it has 1.5 times the mean; otherwise 90 s |
| a late or missing report | forgets all debts and traces | does so only the second time in a row |
| the survey of 400 workers | every 10 s | every 4 s |
| capacity | cores times speed | also times the CPU time that a task gets for each second on a core, within 1.5 of the median |
| a plan during an overload | levels to 1.05 | levels to 1.2, and so copies less |
| copies from an overloaded giver | rest two thirds of the time | do not rest |

**Why two delays.** The 90 s keep one dear statement from moving a fifth of all rows. Such a statement has a task or two on a worker, and short queries pass it. A crowd means that many queries wait, and then each second of watching costs several of catching up.
Analysts without think time always crowd some group, hence the 1.5 times the mean. The numbers are reasoned from that one run, and were not tuned.

**The capacity is bounded** because an overloaded worker loses part of its core to its own queue. By the raw ratio the hot group looked four times the mean, where its share of busy time was two.

## Fewer tasks

The [routing](routing-by-milliseconds.md) priced a further task by its worker's queue, and a worker that is half idle has none. So on 96 machines any region of over 5 ms could be cut in three.
Yet half of a query's tasks were back in 25 ms and the last took far longer, as each worker pauses for 20 to 110 ms about once a second. A cut there buys nothing, and triples the messages and the chances of a pause.
Each kind of plan now keeps a moving average of its slowest task's time beyond CPU time. No region is cut that costs less than half of that. On a quiet cluster that time is about a millisecond, and nothing changes.

## The heap

A worker began with a quarter of its heap, and the serial collector grows only in a full collection. Several workers still had 130 MB for young objects after minutes, and the others had paid a full collection for more.
A node that has its machine to itself now starts with its whole heap, up to 2 GiB for each of three cores. Nodes under `up` start as before.

# What a restart of everything waits for

**Problem.** `outages/restart-of-all` kills and starts eleven nodes that share six cores. The first answer should come within 10 s, and the script demands half the usual rate from the 30th second on.
[Earlier runs](faults-within-two-seconds.md#what-stands-in-the-way-of-a-quicker-restart-of-everything) took 9.0 to 11.2 s, and none had that rate. The cores are 1% idle until the first answer, so only less work can help.

## The launcher's first JVM

The launcher starts a small JVM that prints the node's options. That cost 0.55 to 0.7 s of CPU, where an empty JVM costs 0.04. Nearly all of it went into loading the parser of arguments, and into its reflection.
`JvmOptionsQuery` now reads the two arguments that matter, and gives them to the same rules. Anything unusual goes to the parser as before, and a test compares the two.

| | before | after |
|---|--:|--:|
| that JVM's CPU time, three runs each | 0.64 to 0.76 s | 0.17 to 0.20 s |
| the same for eleven nodes, in a restart | 8.1 s, one run | 2.4 to 2.7 s, five runs |

Keeping the printed options in a file was dropped on paper. They depend on the container's limits, which the launcher cannot see.

## What is left

These are single runs by turns on one cluster, with the script's nodes and clients. The six cores had priority over other work on a busy machine. CPU times are the sums over all nodes.

| the nodes' options | first answer | CPU until then | of that, C2 | C1 | queries a second, 30 to 40 s |
|---|--:|--:|--:|--:|--:|
| as they are | 9.3 s | 51 s | 15 s | 11 s | 112 |
| without the cache's profiles | 9.2 s | 51 s | 11 s | 10 s | 121 |
| with the JDK's delay for lukewarm methods | 10.3 s | 57 s | 15 s | 12 s | 139 |
| without C2 | 7.7 s | 38 s | | 11 s | 251 |
| as they are | 10.6 s | 56 s | 14 s | 12 s | 163 |

The script itself, after its three minutes of traffic, had a usual rate of 530. Its first answer came after 11.1 s, and it had about 115 at the 35th second. **So both targets are still missed.**

- **The compilers take half of all CPU time,** before the first answer and for the next 35 s. Eleven processes compile the same code, and C2 had used 77 s by the 45th second, with no end in sight.
- **Even without C2 the rate stays below the 265 that the script demands,** and it would never pass that. The demand has grown with the warm engine's speed.
- While methods wait for C2 they run with profiling, at half the speed of C1's plain code. The JVM has no way to put C2 off and take it up later. A lower priority for its thread cannot be undone without privileges.
- The main threads take 11 s. Each spends 0.85 s linking the ahead-of-time cache's 15,600 classes, and under 0.2 s on any other step. A cache for each kind of node would shorten that, and treble the training.

What would help is a cache of compiled code, which JDK 25 does not have. Nodes on machines of their own do not compete in this way.

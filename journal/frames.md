# Frames in place of gRPC

**Problem.** On 400 machines a fifth of each worker's core went to calls and packets. Each task was an HTTP/2 stream with headers and trailers, and it cost its worker two writes.
All calls to a peer shared one window of 512 KiB. Every task repeated its plan and its tables. The aims were 300 µs of a worker's CPU outside a task, and 40 µs of the gateway's.

## The options

| option | |
|---|---|
| one lasting gRPC stream to each peer, with our frames inside | Not built. Each call would need its own flow control all the same, on top of HTTP/2's, and only tasks would gain. |
| blocking sockets, with a virtual thread each | Not built. It needs a second set-up of TLS, and a writer can block on a paused peer. |
| **our own frames on Netty, under the unchanged `RpcClient` and `RpcServer`** | Loads and copies gain too. ZooKeeper brings Netty anyway, so a node now loads one copy of it and not two. |

The event loop writes when it has run the commands that are already queued. So frames share a write when the node is busy, and wait for nothing when it is not.
A connection takes about two frames of direct memory, and all else waits on the heap. That made the admission control for network buffers unnecessary.

## What frames gained by themselves

Six workers and a gateway shared four cores of a busy machine, with Atlas at 0.005 and no TLS. The query was a wide count that finds nothing, so it makes six tasks.
The figures are µs of threads' CPU for one task, from `/proc`. Each is **one run** of 6 s after 70 s of warming, and the builds did not run by turns.

| | d9f37060 | cfe1a3bf |
|---|--:|--:|
| 16 clients: the gateway's event loop | 44 | 26 |
| the worker's event loop | 131 | 96 |
| the worker, all outside the task | 152 | 130 |
| 1 client: the gateway's event loop | 97 | 71, and 56 some minutes later |
| the worker's event loop | 267 | 249, and then 181 |
| the worker, all outside the task | 320 | disturbed by the JIT warm-up, and then 235 |

The gateway's figure leaves out the query's own thread, which encodes each task and decodes its answer. So **the aim of 40 µs is not shown**, and one client misses it.

**Wrong guess.** I expected a tenfold gain, from the 7 ms that a call cost on 400 machines. On one machine gRPC cost only 0.15 to 0.3 ms, so most of those 7 ms must have been the tunnels' packets.
What is left is a third kernel and two thirds Java, spread thinly over many methods. A task cannot cost less than a read, a write and two switches of thread, about 75 µs of kernel time here.
The gain on real networks, which should follow the number of packets, has not been measured.

## One write for each task

A worker used to say that it had begun a task, so that its death would count against a task that kills. That was a second write, and a second wake-up at both ends.
But the first death has no consequence, so it now counts for every task that had been sent. Only a task whose keys have already lost a worker asks for the message. Its gain was not measured alone.

## Plans and tables are sent once

| option | |
|---|---|
| split a plan into a shape and constants, and bind them on the worker | Not built. All decoding is about 1% of a worker's profile under the mix, and binding would rebuild the same tree. |
| deflate against the last version | Not built. Setting a deflater up costs more than sending the bytes. |
| **name each block, and send the stretches that differ from the last block of that name** | It needs nothing from the planner. Plans of one length over the same tables share a name. |

An unchanged block costs 10 bytes, and each changed constant about 20 more. A table that a feed changes is resent from the first place where its length differs.
A worker still decodes each task's plan; a table is decoded once for each version. This saves bytes and packets. Its gain in CPU was not measured alone.

# What to build on

**Problem.** Geoquilt's own idea is tile placement, a 2-of-3 acknowledgement and snapshots. All else
should come from existing software, and 1,000 nodes must fit one machine: about 100 MiB and 25 threads
each.

## The base

| option | figures | verdict |
|---|---|---|
| Spark | an empty 400-task job takes 156 ms, and 40 submitters get 8.2 a second; 134 threads an executor | owns placement and scheduling; its fixed cost is five times our whole budget for a query |
| Ignite | 33 threads idle | owns placement and replication |
| libraries: ZooKeeper, gRPC, JTS, Calcite | 20 threads and 43 MiB for an almost empty worker | **chosen** |

Those figures come from the design study, on 8 cores, and were not repeated. The real worker is below.

## Messages: records, not Protocol Buffers

Plans, batches and catalog values are already trees of Java records. With `.proto` files each would
be declared twice and converted twice. `RecordCodec` derives the binary form from the declarations
instead, and gRPC carries the bytes. That was reasoned, not measured.

The price: a record cannot gain a field and stay readable. Each message starts with a fingerprint of
its declarations, so another version is refused with a clear error, but there is no rolling upgrade, and
changing a record that the catalog stores needs a migration. None exists yet.

## ZooKeeper's own client, without Curator

The design named Curator. Its main service is to retry after a lost connection, and for a commit that
is just what must not be hidden: a retried transaction that is refused may have succeeded the first
time. Its election gives no fence that a transaction can check without reaching into the recipe. What
was left, starting a new session, is a few lines. Election is one ephemeral node, so consensus and failure
detection are still ZooKeeper's. Reasoned, not measured.

## A small worker

30 idle workers at once, each with a 256 MiB heap and one processor, on a 32-core machine that was
shared and overloaded (load 85 to 135), so wall times meant nothing and CPU time is given. One run each.

| JVM | CPU to start | memory (proportional set) | threads |
|---|---|---|---|
| **plain** | 2.7 s | 73 MiB | 20 |
| AOT cache | 1.6 s | 71 MiB | 21 |
| AOT cache, without address randomisation | 1.7 s | 58 MiB | 21 |

The cache took 11 s to train and is 35 MiB. I expected it to halve the memory; it saves none unless
the archive's addresses are fixed. It saves a second of CPU per worker, which on 32 cores repays its
training at about 320 workers. Without it, 1,000 workers should need about 85 s of all 32 cores and 73 GiB,
inside the targets, so it is not used. That is extrapolated: the largest cluster started here had 64 workers.
Those had larger starting heaps and took 112 MiB and 20 threads each, and 7 ms of CPU a second when idle,
mostly to answer the controller, which asks less often as the cluster grows. Real crowds later needed
[an archive after all](thousand.md).

Workers use the serial or parallel collector, and gateways G1, because ZooKeeper takes a long pause for a
crash. That choice was not measured.

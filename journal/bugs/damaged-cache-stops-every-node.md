# A damaged start-up cache stopped every node

**Found by** an independent test of deployment.

**How it showed.** One bit was flipped a megabyte before the end of the nodes' ahead-of-time cache. No node started any more, and the same damage in the client's cache stopped `load`, `query`, `backup` and `restore`.

**Cause.** We relied on the JDK's own checksums. It goes on without a cache whose classes are damaged, but exits if the archived heap is, which is about the last twentieth of the file.
`AotCacheTest` had damaged each eighth at its beginning, and so never reached that part.

**Fix.** The JDK is no longer given a cache that we have not checked. Whoever makes one writes its `cksum` beside it, and the launcher compares that before each use. It deletes a cache that differs, so that it is made again.

| option | |
|---|---|
| start a trial JVM with the cache | It finds every kind of refusal, but took 0.5 s for each start on a busy machine |
| start again without the cache after a failure | The launcher would have to stay as each node's parent, and could not tell this failure from others |
| **a checksum of our own** | 11 ms for the client's 55 MB |

**Cost.** About 10 ms for a command, and 25 for the start of a node. A cache that is copied without its `.sum` is made again.

**Test.** `faults/cases/starts-with-any-cache-and-options`, in CI. On release 0.5 it failed with "Unable to use AOT cache".

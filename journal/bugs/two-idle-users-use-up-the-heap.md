# Two idle users used up a small heap

**Found by** an independent test of the fixes of rights.

**How it showed.** At a gateway with 512 MiB, two users prepared statements within their shares. An administrator's `INSERT` of 500 kB then failed with 53200.

**Cause.** The shares go by estimates, and know nothing of what else is in the heap. `HeapGuard` goes by what is really free, and refused everybody first.

**Fix.** Once all users together keep more than one may, a user beyond the assured part grows only while three eighths of the heap are really free.

**Test.** The case of this name in `faults/cases` showed the bug without the fix. `SessionMemoryTest.testSecondLargeUserStopsWhenTheHeapIsReallyShort` checks the rule, and needs the fix to compile.

**Cost.** In that state, a large user's statement may wait for a full collection.

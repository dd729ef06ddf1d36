# A start that hangs (finding 17; the cause is not known)

**Shown by** one run of `faults/check`, in which a coordinator never logged a status; see [guarantees](../../docs/guarantees.md#what-it-found). It did not recur in 1,297 starts, so no test shows it.

**Cause.** Not found. One guess: the coordinator asked the others on virtual threads, and waited for them without a limit. A virtual thread that initialises a class, or waits for that, keeps its carrier, and there were two.

**Fix.** Not a fix, but a net. Those questions are asked on platform threads, with a limit, and a coordinator gives a status at once. `StartWatchdog` looks at the start of every node: if its thread has used no processor time for a minute,
or no virtual thread has run, the node prints all threads and exits with 1. Waiting for other nodes is polling, so it has no limit.

**Test.** `StartWatchdogTest`.

**Cost.** A start that one call to a disk holds up for a minute now ends, and must be made again.

**Attacked.** Someone who did not write the watchdog left a coordinator, a worker and a gateway waiting for the others for about 90 s: none was taken for stuck, and all then started.

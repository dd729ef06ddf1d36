# A start that hangs (finding 17; the cause is not known)

**Shown by** one run of `faults/check`, in which a coordinator never logged a status; see [guarantees](../fault-check-runs.md#what-it-found). It did not recur in 1,297 starts, so no test shows it.

**Found by** a developer or a checker while the bugs of 2ac506ec were mended; who it was is recorded only as far as this file says.

**Cause.** Not found. One guess: the coordinator asked the others on virtual threads, and waited for them without a limit. A virtual thread that initialises a class, or waits for that, keeps its carrier, and there were two.
A second look, at the jars of 2ac506ec, left that guess standing and unproved. The JVM's log shows those two threads waiting for each other's classes up to ten times in a start. But the static initialisers of the 956 classes that other threads than
the main one initialise call each other in no circle, anonymous subclasses aside, so two threads alone should not deadlock; it would take a third that holds a lock and has no carrier. Over 300 fresh processes that only asked, on two to eight virtual threads, did not hang.

**Fix.** Not a fix, but a net. Those questions are asked on platform threads, with a limit, and a coordinator gives a status at once. `StartWatchdog` looks at the start of every node: if its thread has used no processor time for a minute,
or no virtual thread has run, the node prints all threads and exits with 1. Waiting for other nodes is polling, so it has no limit.

**Test.** `StartWatchdogTest`.

**Cost.** A start that one call to a disk holds up for a minute now ends, and must be made again.

**Attacked.** Someone who did not write the watchdog left a coordinator, a worker and a gateway waiting for the others for about 90 s: none was taken for stuck, and all then started.

**Tried again at release 0.5.** The guessed mechanism is real on JDK 25.0.3, in a program of ten lines. One virtual thread holds a `ReentrantLock` and parks. A second wants that lock in a static initialiser, and a third waits for that class.
With two carriers the first never runs again, and with three the program ends. It has still not been seen in Geoquilt. To make it likelier, three coordinators were started together 52 times with one carrier each, where two threads would do, on two busy cores. All 156 served.

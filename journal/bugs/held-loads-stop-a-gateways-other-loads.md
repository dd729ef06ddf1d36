# Held loads stopped a gateway's other loads

**Found by** a review of the design, and proved by a dump of threads.

**How it showed.** Twelve loads of 0.9 MiB waited for a stalled region. A single row for a healthy region then took 8 s, under a `statement_timeout` of 1 s.

**Cause.** All of a gateway's small loads took their bytes from one semaphore of 8 MiB until their verdicts, and nothing could end the wait for it.

**Fix.** In `LoadAllowance`, a load that has had no verdict for 250 ms gives those bytes back as soon as another waits, and counts among the held ones. Each user's loads of over 16 KiB have a quarter of the room for those, so one user cannot fill it.
The wait comes before anything is sent, so it obeys cancellation and `statement_timeout`, and its error truly says that nothing is stored.
The committer could instead have told the sender that it holds a load. That needs a new message, and would miss a committer that is merely slow.

**Cost.** A committer may have up to five times 8 MiB from each gateway, and more from one with a heap above 512 MiB.

**Not mended.** A user's further loads of over 16 KiB still wait behind that user's held ones, and five users together can fill all the room. A large load still waits for merges before it releases its locks.

**Test.** `LoadAllowanceTest`. It tests the new class, so it could not be run without the fix.

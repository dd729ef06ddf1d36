# Plans and prepared definitions were in no budget

**Shown by** `cursors-kill-gateway`: one reader's cursors, each with a folded constant of 750 kB, left a gateway deaf for good. And `prepared-statements-fill-gateway`: 8 MiB of prepared `CREATE VIEW` filled the heap.

**Found by** the review of 2ac506ec.

**Cause.** A cursor counted as its tokens, not its plan; a prepared statement that is no query counted as its message. Threads that died of the full heap were not replaced.

**Fix.** The plan of every open query counts against its user, with its constants and rows, and is let go when the query ends. A prepared statement counts as all the tokens of its text. For the threads, see [FailStop](stack-overflow-breaks-gateway-for-good.md).

**Test.** `SessionMemoryTest`.

**Cost.** A Parse message is scanned twice, and a plan walked once more; not measured.

**Attacked.** Someone who did not write the fix opened cursors with constants of 700 kB as a reader, up to the limit of 100, on a gateway with a large heap: it went on serving.

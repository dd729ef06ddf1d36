# Loads during a long move filled the coordinators' heaps

**Shown by** `catalog-grows-during-a-move`: coordinators of 384 MiB ran out of memory within 300 loads during a throttled drain.

**Found by** the review of 2ac506ec.

**Cause.** Old versions were trimmed, and garbage collected, only between moves, on the same thread.

**Fix.** Trimming has a thread of its own. Garbage is collected while a move waits for copies, on the same thread as before, and those orders spare all that the move's
target gives to a worker. So nothing is thrown away between being copied and being counted on. The simulation now collects in the middle of its moves, and trims beside them.

**Test.** `ChangingWorkersTest.oldVersionsAreForgottenDuringAMove`, `HealingTest.garbageIsCollectedDuringAMoveButNotWhatItHasCopied`.

**Cost.** One more thread on each coordinator.

**Attacked.** Someone who did not write the fix read the collection of garbage beside a move, and ran a throttled drain under loads, a wiped worker and a paused one: no row was lost. With a coordinator down the catalog [still grew](absent-coordinator-keeps-every-layout.md), which is mended.

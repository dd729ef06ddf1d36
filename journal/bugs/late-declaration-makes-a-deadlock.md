# The keeper took back locks that had been given up

**Found by** the check of the promises, in which a lone `INSERT` got 40P01 once, just after its gateway had restarted. No later run repeated that, so this cause was found by reading, and is not proved to be that run's.

**Cause.** A gateway that doubts a grant forgets it, and asks again. A declaration of the forgotten claim may still be on its way, and the keeper then held it until the transaction ended. Two such claims close a cycle that does not exist.

**Fix.** The keeper remembers which claims an open transaction has released, and passes over them in a declaration. A claim's number is never used again.

**Test.** `LockTableTest.testLateDeclarationOfReplacedClaimsCausesNoDeadlock` got a deadlock without the fix.

**Cost.** One range of numbers for each run of released claims.

# A member that came back could stay listed as down

**Shown by** reading, and then by the test.

**Found by** a developer or a checker while the bugs of 2ac506ec were mended; who it was is recorded only as far as this file says.

**Cause.** `Members.named` compared what it read with what was known before it took the lock. If another thread had listed the member as down meanwhile, that list was kept.

**Fix.** It compares with what is known under the lock.

**Test.** `MembersTest`.

**Cost.** None.

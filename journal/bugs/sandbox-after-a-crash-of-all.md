# A query that was running when all workers crashed took three minutes

**Shown by** the [check of the promises](../promise-check.md): three lookups by id took 114 to 172 s, with up to 1,992 retries. Their answers were right.

**Cause.** Every running query had lost two workers on the same keys, so after 30 s each sent those keys to sandboxes. They stayed marked when the replicas were back.
A sandbox takes few tasks at once, and refused the others again and again.

**Fix.** When a sandbox refuses some keys, `CrashLimit` asks again whether their tile has a replica to spare. If it has, they run as ordinary tasks, and their losses still count.

**Test.** `DispatchTest.testKeysLeaveABusySandboxWhenReplicasAreBack`.

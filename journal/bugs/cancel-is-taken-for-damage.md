# A cancelled query failed with XX001

**Shown by** run 84 of [the check of the promises](../promise-check.md), once: `a Batch is damaged: ... canceling statement due to user request`. That breaks P33, and would set off the alert for damaged disks.

**Found by** that check.

**Cause.** A checkpoint may throw from any loop, also one that decodes a batch. `RecordCodec` took every failure but 53200 for damage.

**Fix.** Failures of the classes 53, 57 and 58 pass unchanged.

**Test.** `RecordCodecTest.aStopIsNoDamage`.

**Cost.** None: only the path of a failure has changed.

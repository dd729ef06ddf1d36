# A coordinator could keep old versions for as long as one write was open

**Shown by** reading only: the window is microseconds, and no cluster was seen to hit it.

**Found by** a reviewer of the [pins of copies](absent-coordinator-keeps-every-layout.md).

**Cause.** A write took its id and then listed itself, in one transaction whose steps ZooKeeper applies one by one. A coordinator that read its own copy between them took the write for ended.
Its later readings seemed to go back, so its pin stood still until that write did end, and the catalog grew meanwhile.

**Fix.** The write is listed first.

**Test.** `CopyPinsTest.aWriteIsListedBeforeItsIdIsTakenSinceACopyIsReadBetweenTheSteps`.

**Cost.** None: the transaction has the same steps.

**Attacked** by an independent test, at 0a74dcbe. The window itself was not hit. Writes at three gateways went on correctly for 70 s while one coordinator was killed and another paused.
